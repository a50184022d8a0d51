"""What makes another experiment although the spec is the same, and what does not although it differs."""

import os
import shutil

import numpy as np
import pytest

from tests.lab.small_runs import simulated, small_spec
from tests.plugins.test_files_by_seed import places
from tests.plugins.test_frozen_folder import AT_THE_TOP, IN_A_STEP, finished, make, outcome
from tests.service.made_runs import make_run
from turncoat.bundle.changes import Changes
from turncoat.bundle.identity import differences
from turncoat.bundle.mended import mended_in
from turncoat.replay.branching import Fork
from turncoat.report.runs import read_run
from turncoat.simulate.command import simulate
from turncoat.spec import SpecError

TINY = {"workers": 4, "steps": 1}


def changed(folder):
    spec, run = small_spec(folder, **TINY, defense={"file": "d.py"}), read_run(folder / "run")
    return Changes(run.spec, run.folder / "bundle", spec, folder).first()


@pytest.mark.parametrize(
    ("scale", "counts"),
    [
        ("max(Path('tables').glob('*.txt'), key=os.path.getmtime).read_text()", False),
        ("sum(it.endswith('.txt') for it in os.listdir('tables'))", False),
        ("len(os.listdir('tables'))", True),
    ],
)
def test_an_editors_files_count_only_for_a_plug_in_that_takes_any(tmp_path, scale, counts):
    *_, swap = make(tmp_path, dict.fromkeys(["tables/old/a.txt", "tables/a.txt", "tables/.a.txt.swp"], "1"))
    os.utime(tmp_path / "tables/old", (1e9, 1e9))
    finished(tmp_path, AT_THE_TOP.format(scale))
    swap.rename(tmp_path / "tables/old/.DS_Store")
    assert bool(changed(tmp_path)) == counts


def test_the_date_of_a_folder_counts_for_a_plug_in_that_may_take_it(tmp_path):
    make(tmp_path, dict.fromkeys(["saved/1/k.txt", "saved/2/k.txt", "saved/0"], "1"))
    os.utime(tmp_path / "saved/1", (1e9, 1e9))
    finished(tmp_path, IN_A_STEP.format("max(Path('saved').iterdir(), key=os.path.getmtime).name"))
    os.utime(tmp_path / "saved/1", (4e9, 4e9))
    assert changed(tmp_path)


@pytest.mark.parametrize(
    ("count", "lost"),
    [
        ("len(os.listdir('ok'))", ["ok/1"]),
        ("len(os.listdir('ok'))", ["ok/1", "ok/2"]),
        ("len([it.read_text() for it in HERE.glob('*.ok')])", ["1.ok"]),
        ("len([*HERE.glob('*.ok')])", ["1.ok", "2.ok"]),
    ],
)
def test_a_listed_folder_has_changed_if_it_has_lost_an_entry_and_not_if_it_is_gone(tmp_path, count, lost):
    make(tmp_path, dict.fromkeys(["ok/1", "ok/2", "1.ok", "2.ok"], ""))
    finished(tmp_path, source := AT_THE_TOP.format(count))
    for name in lost:
        (tmp_path / name).unlink()
    assert f"{lost[0]}: is read by a plug-in" in str(outcome(tmp_path, source))
    shutil.rmtree(tmp_path / "ok")
    (only_code := tmp_path / "moved").mkdir()
    finished(only_code if "HERE" in count else tmp_path, source, tmp_path / "run")


def test_a_path_counts_by_where_it_leads(tmp_path):
    def ran(name, path):
        return simulated(tmp_path, name, 1, **TINY, data={"name": "arrays", "path": path})[0]

    runs = [ran("1", "data.npz"), ran("2", f"{tmp_path}/data.npz"), ran("1", "./data.npz")]
    assert ran("2", "data.npz") and len(set(places(runs))) == 1
    with pytest.raises(SpecError, match=r"data\.path"):
        ran("1", "other/data.npz")
    (tmp_path / "other").mkdir()
    np.savez(tmp_path / "other/data.npz", x=np.eye(40), y=np.arange(40) % 2)
    assert len(set(places([*runs, ran("3", "other/data.npz")]))) == 2


@pytest.mark.parametrize(
    ("part", "table", "key", "default", "other"),
    [
        ("model", {}, "dropout", 0, 0.5),
        ("model", {"name": "cnn"}, "hidden", [576], [1024, 1024, 128]),
        ("data", {"name": "arrays", "path": "d.npz"}, "normalize", True, False),
        ("data", {"file": "d.py"}, "tokens", False, True),
        ("defense", {"name": "dnc"}, "iterations", 1, 2),
        ("attack", {"name": "alie", "count": 2}, "from_step", 1, 2),
    ],
)
def test_a_default_may_be_written_out(tmp_path, part, table, key, default, other):
    def made(name, **more):
        tables = {part: [table | more] if part == "attack" else table | more}
        return make_run(tmp_path / name, files={"d.py": bytes(32)}, **tables)

    runs = [made("unset"), made("written", **{key: default}), made("other", **{key: other})]
    one, same, another = places(runs)
    assert one == same != another
    for stored in runs:
        for given in runs:
            found = any(differences(read_run(stored).spec, stored, read_run(given).spec))
            assert found == ((stored == runs[2]) != (given == runs[2]))


def test_so_may_one_of_a_branchs_origin(tmp_path):
    def branch(origin, name):
        spec = small_spec(tmp_path, **TINY, **plain)
        simulate(spec, tmp_path, tmp_path / name, cores=1, fork=Fork(origin, 1))
        return tmp_path / name

    plain = {"data": {"name": "arrays", "path": "data.npz"}, "defense": {"name": "dnc", "fraction": 0.0}}
    spelt = {"name": "arrays", "path": "./data.npz", "normalize": True}
    origins = [
        plain,
        {"data": spelt, "defense": {"name": "dnc", "fraction": 0, "iterations": 1}},
        plain | {"defense": {"name": "dnc", "fraction": 0.0, "iterations": 2}},
    ]
    runs = [
        branch(simulated(tmp_path, f"origin {at}", 1, **TINY, **tables)[0], f"branch {at}")
        for at, tables in enumerate(origins)
    ]
    one, same, another = places(runs)
    assert one == same != another
    assert len(set(places([branch(run, f"of {run.name}") for run in runs[:2]]))) == 1


@pytest.mark.parametrize(("shift", "bears"), [(0, False), (0.5, False), (-128.0, True)])
def test_a_crops_flaw_bears_only_on_centred_pictures(tmp_path, shift, bears):
    x = np.random.default_rng(0).integers(0, 256, (60, 3, 8, 8), np.uint8)
    np.savez(tmp_path / "d.npz", x=x + shift, y=np.arange(60) % 2)
    run, _ = simulated(
        tmp_path, cores=1, **TINY, data={"name": "arrays", "path": "d.npz", "augment": ["crop"]}
    )
    assert bool(mended_in(read_run(run).manifest, run / "bundle", ["zero_as_black"])) == bears


@pytest.mark.parametrize("clients", [4, 20])
def test_that_of_dealing_bears_only_with_a_client_for_each_worker(tmp_path, clients):
    np.savez(tmp_path / "d.npz", x=np.eye(100), y=np.arange(100) % 3, group=np.arange(100) % clients)
    data = {"name": "arrays", "path": "d.npz", "split": "groups"}
    run, _ = simulated(tmp_path, cores=1, **TINY, data=data, attack=[{"name": "sign_flip", "count": 1}])
    assert bool(mended_in(read_run(run).manifest, run / "bundle", ["redealt_clients"])) == (clients == 4)
