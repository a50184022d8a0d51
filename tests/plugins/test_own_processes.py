"""A model shares its processes only with its loss, and a data plug-in shares its process with nobody."""

import os

import pytest

from tests.lab.small_runs import CORES, simulated, small_spec, verdict
from tests.plugins.files import SOURCES, write
from turncoat import Experiment, PluginError
from turncoat.process.clean_process import Crashed, run_apart
from turncoat.queue.machine.bundle_builder import check_all
from turncoat.system.files import salvage_lines
from turncoat.training.forked import in_fork
from turncoat.worker.adoptions import REJOINS_FILE, Rejoin, begin_logs, log_rejoin

MODEL = SOURCES["model"]
ALONE = "import colorsys; assert vars(colorsys).setdefault('owner', __file__) == __file__, 'it has company'"
NO_OPTIMIZER = "from turncoat.training.optimizers import Sgd; Sgd.update = None"
FLTRUST = {"name": "fltrust", "root_size": 77}


@pytest.mark.cluster
def test_a_model_is_loaded_in_no_process_that_applies_the_steps(experiment):
    model = write(experiment.spec.parent, "m", MODEL, NO_OPTIMIZER)
    flags = f"--set=model={{file='{model}'}}", "--set=defense.name=fltrust", "--set=exchange.late=wait"
    experiment.run(*flags, "--set=steps=3", "--machines=1")
    assert experiment.read("summary")["model_hash"] == experiment.simulated_hash(*flags, "--set=steps=3")
    assert verdict(experiment.out, [1, 2, 3])[0]
    rejoins = salvage_lines(next(experiment.out.rglob(REJOINS_FILE)), Rejoin)
    assert {each.worker for each in rejoins} >= set(range(8))  # which workers write though they are bound


def test_a_rejoin_is_logged_after_a_torn_line(tmp_path):
    (tmp_path / REJOINS_FILE).write_bytes(b'{"step":1}\n{"st')
    begin_logs(tmp_path), log_rejoin(tmp_path, Rejoin(2, 3))
    assert salvage_lines(tmp_path / REJOINS_FILE, Rejoin) == [Rejoin(1), Rejoin(2, 3)]


def test_a_branch_has_neither_its_origins_model_nor_its_data(tmp_path):
    tables = {name: {"file": write(tmp_path, name, SOURCES[name], ALONE)} for name in ("model", "data")}
    experiment = Experiment(tmp_path, workers=4, steps=2, **tables)
    origin = experiment.simulate(tmp_path / "origin", cores=1)
    assert experiment.simulate(tmp_path / "branch", cores=1, start=(origin, 1)).summary.state == "finished"


def test_the_checks_of_a_sweep_and_of_a_submission_carry_nothing_from_one_model_to_the_next(tmp_path):
    small_spec(tmp_path)
    (tmp_path / "beside.txt").touch()  # which every trial must find
    files = [write(tmp_path, name, MODEL, ALONE, "open('beside.txt')") for name in ("first", "second")]
    data, sweep = {"name": "arrays", "path": "data.npz"}, {"model.file": files}
    experiment = Experiment(tmp_path, workers=4, steps=1, data=data, model={"file": files[0]}, sweep=sweep)
    run_apart(check_all, experiment.specs, tmp_path)
    assert [run.summary.state for run in experiment.sweep(tmp_path / "out", CORES)] == ["finished"] * 2


def test_more_seeds_of_a_submission_load_its_model_no_more_often(tmp_path, capfd):
    loads = []
    model = {"file": write(tmp_path, "m", MODEL, "print('loaded')")}
    for seeds in (1, 3):
        run_apart(
            check_all, [small_spec(tmp_path, model=model, seed=seed) for seed in range(seeds)], tmp_path
        )
        loads.append(capfd.readouterr().out.count("loaded"))
    assert loads[0] == loads[1] > 0


def test_no_process_builds_a_model_twice_and_scores_build_none(tmp_path, capfd, monkeypatch):
    source = MODEL.replace("    return", "    os.write(1, b'%d\\n' % os.getpid())\n    return")
    model, builders = {"file": write(tmp_path, "m", source)}, []
    for steps in (1, 4):
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / f".state {steps}"))  # so each makes its trial
        simulated(tmp_path, f"run {steps}", 1, workers=4, steps=steps, evaluate_every=1, model=model)
        builders.append(capfd.readouterr().out.split())
    assert len(builders[0]) == len(builders[1]) == len(set(builders[1])) > 0


def test_a_fork_that_is_killed_begins_again_if_it_may(tmp_path):
    def work():
        (tmp_path / str(os.getpid())).touch()
        if (tries := len(list(tmp_path.iterdir()))) < 3:
            os.kill(os.getpid(), 9)
        return tries

    assert in_fork(work, int, kills=2) == 3


def test_the_root_gradient_outlives_its_process(tmp_path):
    source = f"""
class Net(nn.Linear):
    def forward(self, x):
        is_step = any(each.filename.endswith("/root.py") for each in __import__("traceback").extract_stack())
        if len(x) == 77 and is_step and not os.path.isdir({str(tmp_path / "killed")!r}):
            os.mkdir({str(tmp_path / "killed")!r}), os.kill(os.getpid(), 9)
        return super().forward(x)
def build(shape, classes):
    return Net(shape[0], classes)
"""
    model = {"file": write(tmp_path, "m", source)}
    run, summary = simulated(tmp_path, steps=2, model=model, defense=FLTRUST, outputs=[tmp_path])
    assert (tmp_path / "killed").exists() and summary.state == "finished"
    assert verdict(run, [1, 2])[0]


@pytest.mark.parametrize(
    ("line", "error", "said"),
    [
        ("raise KeyError('no weights')", PluginError, "(?s)in build.*no weights"),
        ("import ctypes; ctypes.string_at(0)", Crashed, "(?s)signal 11.*in build"),
        ("os._exit(0)", Crashed, "exit code 0"),
        ("while True: pass", Crashed, "(?s)hung.*in build"),
    ],
    ids=["raises", "crashes", "exits", "hangs"],
)
def test_a_build_that_goes_wrong_in_its_fork_is_told_with_its_place(tmp_path, monkeypatch, line, error, said):
    monkeypatch.setenv("TURNCOAT_HANG_LIMIT_S", "1" if "while" in line else "120")
    model = write(tmp_path, "m", f"def build(shape, classes):\n    {line}")
    with pytest.raises(error, match=said):
        simulated(tmp_path, model={"file": model})
