"""What makes another experiment although the spec is the same, and what does not although it differs."""

import shutil

import numpy as np
import pytest

from tests.lab.small_runs import simulated, small_spec, verdict
from tests.plugins.files import write
from tests.plugins.test_files_by_seed import places
from tests.plugins.test_frozen_folder import AT_THE_TOP, IN_A_STEP, finished, make, outcome
from tests.service.made_runs import make_run
from turncoat.bundle.changes import Changes
from turncoat.bundle.identity import differences, experiment_of
from turncoat.bundle.mended import mended_in
from turncoat.bundle.variables import values_in
from turncoat.report.runs import read_run
from turncoat.spec import SpecError
from turncoat.training.arithmetic import KEPT_HEAP, NUMPY_KERNELS, PINNED

TINY = {"workers": 4, "steps": 1}
SCALED = IN_A_STEP.format("os.environ.get('OWN_SCALE', 1)")


def test_a_variable_that_a_plug_in_names_counts(tmp_path, monkeypatch):
    finished(tmp_path, SCALED, "1")
    monkeypatch.setenv("OWN_SCALE", "2")
    assert "variable OWN_SCALE: is read by a plug-in" in str(outcome(tmp_path, SCALED, "1", steps=2))
    finished(tmp_path, SCALED, "2", seed=2)
    monkeypatch.setenv("UNREAD", "2")
    finished(tmp_path, SCALED, "2", seed=2), finished(tmp_path, SCALED, "3", seed=3)
    one, other, same = places([tmp_path / name for name in "123"])
    assert one != other == same
    monkeypatch.setenv("OWN_SCALE", "3")
    spec, run = small_spec(tmp_path, **TINY, defense={"file": "d.py"}), read_run(tmp_path / "2")
    assert [*Changes(run.spec, run.folder / "bundle", spec, tmp_path).by_part()] == ["defense"]


def test_no_secret_does_and_nothing_that_differs_between_processes(tmp_path):
    names = [*PINNED, *NUMPY_KERNELS, *KEPT_HEAP, "PYTHONHASHSEED", "SLURM_JOB_ID", "WANDB_API_KEY", "K"]
    file = write(tmp_path, "d", "\n".join(f"os.getenv({name!r})" for name in names))
    assert [*values_in([tmp_path / file])] == ["K"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only names in the code are known")
def test_a_variable_counts_whose_name_is_computed(tmp_path):
    assert [*values_in([tmp_path / write(tmp_path, "d", "os.getenv('k'.upper())")])] == ["K"]


@pytest.mark.xfail(strict=True, reason="a run holds only the hashes of variables")
def test_a_run_verifies_under_another_value(tmp_path, monkeypatch):
    finished(tmp_path, SCALED)
    monkeypatch.setenv("OWN_SCALE", "2")
    assert verdict(tmp_path / "run")[0]


@pytest.mark.parametrize(
    ("count", "lost"),
    [
        ("len(os.listdir('ok'))", ["ok/1"]),
        ("len(os.listdir('ok'))", ["ok/1", "ok/2"]),
        ("len([it.read_text() for it in HERE.glob('*.ok')])", ["1.ok"]),
        pytest.param(
            "len([*HERE.glob('*.ok')])",
            ["1.ok", "2.ok"],
            marks=pytest.mark.xfail(strict=True, reason="it looks as if only the code had been copied"),
        ),
    ],
)
def test_a_listed_folder_has_changed_if_it_has_lost_an_entry_and_not_if_it_is_gone(tmp_path, count, lost):
    make(tmp_path, dict.fromkeys(["ok/1", "ok/2", "1.ok", "2.ok"], ""))
    finished(tmp_path, source := AT_THE_TOP.format(count))
    for name in lost:
        (tmp_path / name).unlink()
    assert f"{lost[0]}: is read by a plug-in" in str(outcome(tmp_path, source))
    shutil.rmtree(tmp_path / "ok")
    for file in tmp_path.glob("*.ok"):
        file.unlink()
    finished(tmp_path, source)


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stored branches have a hash of the text")
def test_so_may_one_of_a_branchs_origin(tmp_path):
    runs = [make_run(tmp_path / "unset", model={}), make_run(tmp_path / "written", model={"dropout": 0})]
    assert len({experiment_of(read_run(run).manifest, run / "bundle") for run in runs}) == 1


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


def test_settings_count_as_variables_and_secrets_and_a_schedulers_do_not(tmp_path):
    settings = {"TUKEY_C", "TOKENIZER", "MAX_TOKENS", "NUM_USERS", "GHOST_BATCH"}
    others = {
        "WANDB_API_KEY",
        "OPENAIKEY",
        "API_KEY2",
        "MY_TOKEN2",
        "API_TOKENS",
        "PGUSER",
        "PGHOST",
        "SLURM_RESTART_COUNT",
    }
    (tmp_path / "d.py").write_text("\n".join(f"os.getenv({name!r})" for name in settings | others))
    assert values_in([tmp_path / "d.py"]).keys() == settings
