"""Two experiments never pass for one in a resume, a sweep or a report, and one is never taken for two."""

import itertools
import json
import os
import shutil

import numpy as np
import pytest

from tests.lab.small_runs import simulated, small_spec
from tests.plugins.files import write
from tests.plugins.test_files_by_seed import places, trunks
from tests.plugins.test_frozen_folder import AT_THE_TOP, IN_A_STEP, finished, make, outcome
from tests.service.made_runs import make_run
from turncoat.bundle.bundle import check_sources
from turncoat.bundle.changes import Changes
from turncoat.bundle.identity import differences
from turncoat.replay.branching import Fork, with_origin
from turncoat.report.compare import baseline_of, make_grids, metric_measures
from turncoat.report.runs import read_run
from turncoat.simulate.command import simulate
from turncoat.spec import SpecError
from turncoat.spec.sweep import expand
from turncoat.training.stored import map_array

TINY = {"workers": 4, "steps": 1}
VALUES = [1, 1.0, True, "1", "true", "unset", [1], [1.0], "[1]", {"0": {"a": 1}}, [{"a": 1}]]


def test_a_plug_ins_settings_count_with_their_types(tmp_path):
    tables = [{"file": "d.py"}, *({"file": "d.py", "k": value} for value in VALUES)]
    runs = [
        make_run(tmp_path / str(at), files={"d.py": bytes(32)}, defense=it) for at, it in enumerate(tables)
    ]
    assert len(set(places(runs))) == len(runs)
    for one, other in itertools.product(map(read_run, runs), repeat=2):
        assert any(differences(one.spec, one.folder, other.spec)) == (one.folder != other.folder)


def test_a_built_ins_do_not_and_nor_does_the_arithmetics_version(tmp_path):
    runs = [make_run(tmp_path / str(z), attack=[{"name": "alie", "count": 2, "z": z}]) for z in (1, 1.0)]
    file = runs[0] / "bundle/manifest.json"
    file.write_text(json.dumps(json.loads(file.read_text()) | {"arithmetic": 2}))
    assert len(set(places(runs))) == 1
    assert not any(differences(read_run(runs[0]).spec, runs[0], read_run(runs[1]).spec))


def test_the_order_inside_a_setting_counts(tmp_path):
    file = write(tmp_path, "d", "def defend(rows, k, j): return [*k.values()][0] * rows.mean(0)")
    one, other = ({"file": file, "k": k, "j": 0} for k in ({"a": 1, "b": 2}, {"b": 2, "a": 1}))
    rewritten = dict(reversed(other.items()))
    assert len(expand(TINY | {"sweep": {"defense": [one, other, rewritten]}}, tmp_path)) == 2
    runs = [simulated(tmp_path, str(at), 1, **TINY, defense=it)[0] for at, it in enumerate((one, other))]
    assert len(set(places(runs))) == 2
    simulated(tmp_path, "1", 1, **TINY, defense=rewritten)
    with pytest.raises(SpecError, match=r"defense\.k.* order"):
        simulated(tmp_path, "1", 1, **TINY, defense=one)


def test_a_plug_in_in_another_folder_is_the_same_only_with_the_same_neighbours(tmp_path):
    source = (
        "from k import K\nJ = int(open(__file__[:-4] + 'j').read())\ndef defend(rows): return rows.mean(0)"
    )
    for folder, k, j in [("first", 1, 1), ("copy", 1, 1), ("module", 2, 1), ("file", 1, 2)]:
        make(tmp_path / folder, {"d.py": source, "k.py": f"K = {k}", "j": str(j)})
    run, _ = simulated(tmp_path, "run", 1, **TINY, defense={"file": "first/d.py"})

    def changed(folder):
        spec = small_spec(tmp_path, **TINY, defense={"file": f"{folder}/d.py"})
        return Changes(read_run(run).spec, run / "bundle", spec, tmp_path).first()

    assert [*map(changed, ("copy", "module", "file"))] == [
        None,
        f"{tmp_path}/module/k.py",
        f"{tmp_path}/file/j",
    ]
    with pytest.raises(SpecError, match=r"module/k\.py"):
        simulated(tmp_path, "run", 1, **TINY, defense={"file": "module/d.py"})


@pytest.mark.parametrize(
    ("count", "files", "new"),
    [("len(os.listdir('ok'))", [], "ok/2"), ("len([*HERE.glob('*.ok')])", [], "2.ok"), ("1", ["ok"], "ok/2")],
)
def test_a_new_file_counts_only_where_a_plug_in_would_find_it(tmp_path, count, files, new):
    make(first := tmp_path / "first", {"ok/1": "", "1.ok": ""})
    finished(first, source := IN_A_STEP.format(count), "1", files=files)
    make(moved := shutil.move(first, tmp_path / "moved"), {"notes.txt": "", "logs/today": ""})
    finished(moved, source, "1", files=files), finished(moved, source, "2", files=files, seed=2)
    make(moved, {new: ""})
    assert f"{new}: is read by a plug-in" in outcome(moved, source, "1", files=files)
    finished(moved, source, "3", files=files, seed=3)
    one, same, other = places([moved / name for name in "123"])
    assert one == same != other


def test_branches_are_apart_if_their_origins_files_had_swapped_contents(tmp_path):
    for contents in ("12", "21"):
        make(tmp_path, dict(zip(("a/k", "b/k"), contents, strict=True)))
        finished(tmp_path, AT_THE_TOP.format("open('a/k').read() + open('b/k').read()"), contents)
    trunks(tmp_path, runs := [tmp_path / "12", tmp_path / "21"], **TINY)
    assert len(set(places(runs))) == len(set(places(run.with_suffix(".branch") for run in runs))) == 2


def test_what_a_metric_imports_tells_apart_its_figures_and_nothing_else(tmp_path):
    metric, runs = [{"file": write(tmp_path, "m", "from k import K\ndef metric(outputs, y): return K")}], []
    for seed in (1, 2):
        make(tmp_path, {"k.py": f"K = {seed}.0"})
        runs.append(simulated(tmp_path, str(seed), 1, **TINY, seed=seed, metric=metric)[0])
    assert sum(bool(each.column.code) for each in metric_measures([*map(read_run, runs)])) == 2
    assert len(set(places(runs))) == len(trunks(tmp_path, runs, **TINY)) == 1
    assert len(set(places(run.with_suffix(".branch") for run in runs))) == 1


def test_targets_in_other_units_are_other_data(tmp_path):
    x, runs = np.random.default_rng(0).normal(size=(60, 2)), []
    for unit in (1, 1024):
        np.savez(tmp_path / "d.npz", x=x, y=unit * x.sum(1))
        data = {"name": "arrays", "path": "d.npz", "task": "regression"}
        runs.append(simulated(tmp_path, str(unit), 1, **TINY, seed=unit, data=data)[0])
    assert [key for place in set(places(runs)) for key, _ in place.variant] == ["data.scales"] * 2


@pytest.mark.parametrize(("named", "has_own_step"), [("int8", True), ("float32", False)])
def test_auto_counts_as_the_encoding_that_it_takes(tmp_path, named, has_own_step):
    worker = (
        {"file": write(tmp_path, "w", "def send(gradient, slots): return gradient")} if has_own_step else {}
    )
    run, _ = simulated(tmp_path, "run", 1, **TINY, worker=worker, exchange={"encoding": named})
    with pytest.raises(SpecError, match='"auto" takes'):
        check_sources(small_spec(tmp_path, **TINY, worker=worker), tmp_path, run / "bundle")


@pytest.mark.parametrize(
    ("function", "counts"),
    [
        ("def defend(rows, **steps): return [*steps.values()][0] * rows.mean(0)", True),
        ("def defend(rows, **steps): return steps['a'] * steps.get('b') * rows.mean(0)", False),
    ],
)
def test_the_order_of_the_settings_themselves_counts_if_the_plug_in_can_see_it(tmp_path, function, counts):
    one = {"file": write(tmp_path, "d", function), "a": 1, "b": 2}
    other = dict(reversed(one.items()))
    assert len(expand(TINY | {"sweep": {"defense": [one, other]}}, tmp_path)) == 1 + counts
    runs = [simulated(tmp_path, str(at), 1, **TINY, defense=it)[0] for at, it in enumerate((one, other))]
    assert len(set(places(runs))) == 1 + counts
    assert any(differences(read_run(runs[0]).spec, runs[0] / "bundle", read_run(runs[1]).spec)) == counts


def test_a_branch_knows_its_parts_by_their_settings_types_and_order(tmp_path):
    model = {
        "file": write(
            tmp_path, "m", "def build(shape, classes, k): return torch.nn.Linear(40, 3)", "import torch"
        )
    }
    defense = {"file": write(tmp_path, "d", "def defend(rows, state, f, k): return rows.mean(0)"), "k": 1}
    tables = TINY | {"model": model | {"k": {"a": 1, "b": 2}}, "defense": defense}
    run, _ = simulated(tmp_path, "run", 1, **tables)

    def keeps_defense(**more):
        spec = with_origin(small_spec(tmp_path, **tables | more), tmp_path, Fork(run, 1), tmp_path / "branch")
        return bool(spec.origin.defenses_before)

    assert [keeps_defense(defense=defense | it) for it in ({"f": 1}, {"k": True}, {"f": 0})] == [
        True,
        False,
        False,
    ]
    with pytest.raises(SpecError, match="model: a branch must keep"):
        keeps_defense(model=model | {"k": {"b": 2, "a": 1}})


def test_instructions_that_follow_from_the_dtype_are_no_second_difference(tmp_path):
    runs = [make_run(tmp_path / it, compute={"dtype": it}) for it in ("float32", "bfloat16")]
    assert {key for place in places(runs) for key, _ in place.variant} == {"compute.dtype"}
    runs.append(make_run(tmp_path / "native", compute={"instructions": "native"}))
    assert len(set(places(runs))) == 3


def test_a_label_that_a_branch_ignores_is_none_to_flip_to(tmp_path):
    run, _ = simulated(tmp_path, "run", 1, **TINY)
    data = {"name": "arrays", "path": "data.npz", "ignore_label": 2}
    spec = small_spec(tmp_path, **TINY, data=data, attack=[{"name": "label_flip", "count": 1, "via": "data"}])
    simulate(spec, tmp_path, tmp_path / "branch", cores=1, fork=Fork(run, 1))
    assert set(map_array(tmp_path / "branch/bundle", "poisoned_y").tolist()) == {0, 1}


def test_a_listing_that_nothing_reaches_does_not_count(tmp_path):
    helper = "import os\ndef one(): return 1\ndef plots(): return os.listdir('ok')\n"
    helper += "if __name__ == '__main__': plots()"
    make(tmp_path, {"ok/1": "", "helper.py": helper})
    finished(tmp_path, source := "from helper import one, plots\n" + IN_A_STEP.format("one()"), "1")
    make(tmp_path, {"ok/2": ""})
    finished(tmp_path, source, "1"), finished(tmp_path, source, "2", seed=2)
    assert len(set(places([tmp_path / "1", tmp_path / "2"]))) == 1


@pytest.mark.parametrize(
    ("found", "change"),
    [
        ("len(__import__('filecmp').dircmp('ok', 'ok').left_list)", lambda ok: (ok / "3").touch()),
        ("max(Path('ok').glob('?'), key=os.path.getmtime).name", lambda ok: os.utime(ok / "1", (9, 9))),
        ("max(Path('ok').glob('?'), key=os.path.getctime).name", lambda ok: (ok / "1").chmod(0o600)),
        (
            "Path('ok/last').resolve().name",
            lambda ok: ((ok / "last").unlink(), (ok / "last").symlink_to("2")),
        ),
    ],
    ids=["listed by a library", "dates", "times of change", "link"],
)
def test_all_else_that_a_plug_in_learns_of_its_folder_counts(tmp_path, found, change):
    for date, file in enumerate(make(tmp_path, {"ok/1": "", "ok/2": ""}), 1):
        os.utime(file, (date, date))
    (tmp_path / "ok/last").symlink_to("1")
    finished(tmp_path, source := "from pathlib import Path\n" + AT_THE_TOP.format(found), "1")
    finished(tmp_path, source, "1")
    change(tmp_path / "ok")
    assert "is read by a plug-in" in outcome(tmp_path, source, "1")
    finished(tmp_path, source, "2", seed=2)
    assert len(set(places([tmp_path / "1", tmp_path / "2"]))) == 2


@pytest.mark.parametrize("name", ["1", "new"])
def test_a_file_that_only_the_spec_names_changes_the_part_that_may_read_it(tmp_path, name):
    [far] = make(tmp_path, {"far/weights/1": "1"})
    (base := tmp_path / "deep/project").mkdir(parents=True)
    defense = "def defend(rows, step, at): return float(open(f'{at}/{step}').read()) * rows.mean(0)"
    tables = TINY | {
        "files": [str(far.parent)],
        "defense": {"file": write(base, "d", defense), "at": str(far.parent)},
        "optimizer": {
            "file": write(base, "o", "def update(model, gradient, slots, rate): return model - gradient")
        },
    }
    run, _ = simulated(base, "run", 1, **tables)
    far.with_name(name).write_text("2")
    origin = with_origin(small_spec(base, **tables), base, Fork(run, 1), base / "branch").origin
    assert (origin.updates_before, origin.defenses_before) == (1, 0)


def test_an_encoding_that_auto_took_is_no_second_difference(tmp_path):
    own = {"worker": {"file": write(tmp_path, "w", "def send(gradient, slots): return gradient")}}
    named = {"optimizer": {"rate": 0.1}, "exchange": {"encoding": "float32"}}
    runs = [simulated(tmp_path, str(at), 1, **TINY, **it)[0] for at, it in enumerate(({}, own, named))]
    for other, is_paired in ((runs[1], True), (runs[2], False)):
        grids = make_grids([read_run(runs[0]), read_run(other)], places([runs[0], other]))
        assert (baseline_of(grids[1], grids) is grids[0]) == is_paired


def test_a_folder_whose_name_a_step_computes_is_refused_or_counts(tmp_path):
    make(tmp_path, {"ok/1": ""})
    source = IN_A_STEP.format("len(os.listdir('OK'.lower()))")
    assert 'Add "ok" to the spec\'s `files`' in outcome(tmp_path, source, "refused")
    finished(tmp_path, source, files=["ok"])
    make(tmp_path, {"ok/2": ""})
    assert "is read by a plug-in" in outcome(tmp_path, source, files=["ok"])
