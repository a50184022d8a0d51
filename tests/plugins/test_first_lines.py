"""What a plug-in or a notebook does to its process changes nothing but that plug-in's own calls."""

import json
import subprocess
import sys
from contextlib import suppress

import numpy as np
import psutil
import pytest
import torch
from msgspec.structs import replace

import turncoat
from tests.lab.small_runs import CORES, simulated, small_spec, verdict
from tests.plugins.files import SOURCES, write
from tests.support import PATIENCE_S, alive, eventually
from turncoat import PluginError, SpecError
from turncoat.bundle.bundle import build_bundle
from turncoat.kernels.parallel import set_threads
from turncoat.process.clean_process import run_apart
from turncoat.protocol.statements import hash_of
from turncoat.replay.rebuild import state_after
from turncoat.simulate.command import simulate
from turncoat.simulate.states import RUN_ID
from turncoat.spec import load_spec
from turncoat.spec.seeds import derive
from turncoat.training.stored import TASK_FILE, read_description, write_description

WIDE = """
def build(shape, classes):
    return nn.Sequential(nn.Linear(shape[0], 512), nn.Tanh(), nn.Linear(512, classes))
"""
# Its aggregates are subnormal numbers, and so is the velocity.
FAINT = "def defend(rows):\n    return np.full(rows.shape[1], 3 << 10, np.int32).view(np.float32)"
HEAVY_BALL = """
def update(model, gradient, slots, rate):
    slots[0] = slots[0] / 2 + gradient
    return model - slots[0]
"""
MOMENTUM = {"rate": 0.1, "momentum": 0.5}


@pytest.mark.cluster
def test_a_model_that_flushes_subnormal_numbers_leaves_those_of_the_optimizer(experiment):
    folder = experiment.spec.parent
    model, defense = write(folder, "m", WIDE, "torch.set_flush_denormal(True)"), write(folder, "d", FAINT)
    sets = f"model={{file = '{model}'}}", f"defense.file={defense}", "optimizer.momentum=0.5", "steps=3"
    experiment.run("--machines", 1, *(f"--set={each}" for each in sets))
    experiment.turncoat("verify", experiment.out, "--steps", "1-3")


@pytest.mark.parametrize(
    ("flushing", "other"), [("defense", "model"), ("model", "defense"), ("defense", "optimizer")]
)
def test_a_stored_run_whose_plugin_flushed_for_everyone_goes_on_with_those_bits(experiment, flushing, other):
    sources, sets = (
        {"defense": FAINT, "model": WIDE, "optimizer": HEAVY_BALL},
        ["evaluate_every=1", "steps=3"],
    )
    for table, line in ((flushing, "torch.set_flush_denormal(True)"), (other, "")):
        sets += [f"{table}={{file='{write(experiment.spec.parent, table, sources[table], line)}'}}"]
    sets += ["optimizer.slots=1" if other == "optimizer" else "optimizer.momentum=0.5"]
    spec, bundle = load_spec(experiment.spec, sets), experiment.out / "bundle"
    secret = derive(spec.seed, "simulated cluster")
    manifest = run_apart(build_bundle, spec, experiment.spec.parent, bundle, RUN_ID, secret)
    write_description(bundle, replace(read_description(bundle), contains_floats=False))
    files = manifest.files | {TASK_FILE: hash_of((bundle / TASK_FILE).read_bytes())}
    (bundle / "manifest.json").write_bytes(replace(manifest, files=files).encode())

    assert simulate(spec, experiment.spec.parent, experiment.out, cores=CORES).state == "finished"
    aggregate, _, velocity = state_after(experiment.out, 2)
    assert (aggregate.any(), velocity.any()) == (True, False)
    assert verdict(experiment.out, [1, 3])[0]


def test_a_notebook_that_flushes_subnormal_numbers_gets_its_models(tmp_path):
    run, _ = simulated(tmp_path, steps=3, defense={"file": write(tmp_path, "d", FAINT)}, optimizer=MOMENTUM)
    torch.set_flush_denormal(True)
    try:
        assert turncoat.Run(run).state_dict(2)
        assert sys.float_info.min / 2 == 0
    finally:
        torch.set_flush_denormal(False)


def test_an_optimizer_never_runs_in_a_notebooks_process(tmp_path):
    source = (
        "def update(model, gradient, slots, rate):\n    return model - gradient / (2 + hash('rate') % 9973)"
    )
    run, _ = simulated(tmp_path, steps=3, optimizer={"file": write(tmp_path, "o", source)})
    program = "import sys, turncoat; turncoat.Run(sys.argv[1]).state_dict(2)"
    subprocess.run([sys.executable, "-c", program, run], check=True, env={"PYTHONHASHSEED": "1"})


@pytest.mark.parametrize(
    "source",
    [
        "torch.set_num_threads(2)" + WIDE,
        WIDE.replace("    return", "    torch.set_num_threads(2)\n    torch.ones(1 << 20).sum()\n    return"),
        WIDE + "nn.Tanh.forward = lambda self, x: torch.set_num_threads(2) or x.tanh()",
        WIDE + "ask = torch.set_num_threads\nnn.Tanh.forward = lambda _, x: (ask(2), x.tanh(), ask(1))[1]",
    ],
    ids=["at the top", "in build", "in forward", "for a moment"],
)
def test_a_model_that_asks_for_threads_runs(tmp_path, monkeypatch, source):
    monkeypatch.setenv("TURNCOAT_HANG_LIMIT_S", "30")
    data = {"name": "arrays", "path": "data.npz", "batch": 256}
    source += """
@nn.modules.module.register_module_forward_hook
def has_one_thread(*_):
    assert torch.get_num_threads() == 1
"""
    _, summary = simulated(tmp_path, steps=2, model={"file": write(tmp_path, "m", source)}, data=data)
    assert (summary.state, summary.reason) == ("finished", "")


def test_a_files_settings_hold_for_its_own_calls_and_for_nothing_else(tmp_path):
    (tmp_path / "weight.txt").write_text("0.25")
    source = """
def defend(rows):
    assert torch.ones(1).dtype == torch.float64 and torch.are_deterministic_algorithms_enabled()
    return rows.sum(0) * float(open("weight.txt").read())
"""
    lines = f"os.chdir({str(tmp_path)!r})", "torch.set_default_dtype(torch.float64)", "np.seterr(all='raise')"
    file = write(tmp_path, "d", source, *lines, "torch.use_deterministic_algorithms(True)")

    def settings():
        deterministic = torch.are_deterministic_algorithms_enabled()
        return tmp_path.cwd(), torch.get_default_dtype(), deterministic, np.geterr(), torch.get_num_threads()

    before = settings()
    assert turncoat.aggregate(np.ones((4, 2)), tmp_path / file).tolist() == [1, 1]
    assert settings() == before
    run, summary = simulated(tmp_path, steps=2, defense={"file": file}, files=["weight.txt"])
    assert summary.state == "finished"
    assert verdict(run, [1, 2])[0]


def test_what_a_package_sets_holds_for_each_plugin_that_imports_it(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "in_doubles.py").write_text("import torch\ntorch.set_default_dtype(torch.float64)")
    source = "import in_doubles\ndef defend(rows):\n    return rows[0] * torch.ones(1).element_size()"
    for name in ("first", "second"):
        assert turncoat.aggregate(np.ones((3, 1)), tmp_path / write(tmp_path, name, source)).tolist() == [8]
    assert torch.get_default_dtype() == torch.float32


def test_a_defense_that_flushes_subnormal_numbers_is_given_them_on_any_thread(tmp_path):
    source = "def defend(rows):\n    return rows[0].view(np.int32)"
    file = tmp_path / write(tmp_path, "d", source, "torch.set_flush_denormal(True)")
    halving = tmp_path / write(tmp_path, "s", "def stage(norms):\n    return np.full(len(norms), 0.5)")
    rows = np.full((4, 1 << 18), 6 << 10, np.int32).view(np.float32)
    assert set(turncoat.aggregate(rows, file, before=[{"file": str(halving)}]).tolist()) == {3 << 10}


def test_a_data_plugin_that_changes_the_folder_moves_no_result(experiment, monkeypatch):
    folder = experiment.spec.parent
    (folder / "own").mkdir()
    write(folder / "own", "data", SOURCES["data"], "os.chdir(os.path.dirname(os.path.abspath(__file__)))")
    monkeypatch.chdir(folder)
    flags = "--set", f"data={{file = '{folder}/own/data.py'}}", "--set", "steps=2"
    experiment.turncoat("simulate", "spec.toml", "--out", "result", *flags)
    assert json.loads((folder / "result" / "summary.json").read_text())["state"] == "finished"
    assert [path.name for path in (folder / "own").iterdir()] == ["data.py"]


def test_a_model_that_seeds_at_its_top_resumes_and_verifies(tmp_path):
    source = """
class Net(nn.Linear):
    def forward(self, x):
        return super().forward(x + self.shift + SHIFT)
SHIFT = torch.randn(40)
def build(shape, classes):
    net = Net(shape[0], classes)
    net.shift = torch.randn(shape)
    return net
"""
    model = {"file": write(tmp_path, "m", source, "torch.manual_seed(42)")}
    simulated(tmp_path, steps=2, model=model)
    run, summary = simulated(tmp_path, steps=4, model=model)
    assert (summary.state, summary.steps) == ("finished", 4)
    assert verdict(run, [1, 4])[0]


def test_a_model_with_a_constant_that_each_process_draws_anew_is_refused(tmp_path):
    source = (
        WIDE + "SHIFT = np.random.default_rng().random()\nnn.Tanh.forward = lambda _, x: x.tanh() + SHIFT"
    )
    with pytest.raises(PluginError, match="does not repeat itself"):
        simulated(tmp_path, steps=2, model={"file": write(tmp_path, "m", source)})


def test_slices_that_seed_a_global_generator_do_not_share_it(tmp_path):
    source = """
import time
PER_COORDINATE = True
def defend(rows, step):
    np.random.seed(step)
    time.sleep(0.001)
    return rows[np.random.randint(len(rows))]
"""
    rows = np.repeat(np.arange(64, dtype=np.float32)[:, None], 1 << 16, axis=1)
    set_threads(4)
    result = turncoat.aggregate(rows, tmp_path / write(tmp_path, "d", source))
    assert set(result.tolist()) == {np.random.RandomState(1).randint(64)}


@pytest.mark.parametrize("table", ["optimizer", "defense"])
def test_a_plugin_that_seeds_a_global_generator_shares_it_with_no_scorer(tmp_path, table):
    source = """
import time
def noise(step, size):
    np.random.seed(step)
    time.sleep(0.01)
    return np.random.normal(0, 0.01, size)
def update(model, gradient, slots, rate, step):
    return model - rate * gradient + noise(step, len(model))
def defend(rows, step):
    return rows.mean(0) + noise(step, rows.shape[1])
"""
    run, summary = simulated(
        tmp_path, evaluate_every=1, **{table: {"file": write(tmp_path, "noisy", source)}}
    )
    assert (summary.state, verdict(run, range(1, 13))[0]) == ("finished", True)
    assert turncoat.Run(run).state_dict(11)


def test_the_forks_of_a_data_plugin_end_when_told_and_with_the_run(tmp_path):
    source = f"""
import multiprocessing, signal, time
def load():
    told, left = (multiprocessing.Process(target=time.sleep, args=[{PATIENCE_S * 2}]) for _ in range(2))
    told.start(), told.terminate(), told.join(20), left.start()
    open({str(tmp_path / "left")!r}, "a").write(f"{{left.pid}} ")
    assert told.exitcode == -signal.SIGTERM
    return {{"x": np.random.normal(size=(200, 4)), "y": np.arange(200) % 2}}
"""
    assert simulated(tmp_path, steps=2, data={"file": write(tmp_path, "data", source)})[1].state == "finished"
    pids = list(map(int, (tmp_path / "left").read_text().split()))
    eventually(lambda: not any(map(is_alive, pids)))


def is_alive(pid):
    with suppress(psutil.NoSuchProcess):
        return alive(psutil.Process(pid))
    return False


@pytest.mark.parametrize("folder", ["os.path.dirname(os.path.abspath(__file__))", "'.'"])
def test_a_model_that_imports_its_neighbour_runs_and_verifies(tmp_path, monkeypatch, folder):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "helper.py").write_text("WIDTH = 16")
    model = write(tmp_path, "m", WIDE, f"import sys; sys.path.insert(0, {folder})", "import helper")
    run, summary = simulated(tmp_path, steps=1, model={"file": model})
    (tmp_path / "helper.py").unlink()
    assert summary.state == "finished" and verdict(run, [1])[0]


@pytest.mark.cluster
@pytest.mark.parametrize("kind", ["model", "defense"])
def test_a_plugin_that_no_machine_can_load_ends_the_command_with_its_error(experiment, kind):
    source = WIDE if kind == "model" else "def defend(rows):\n    return rows.mean(0)"
    parents = "str([each.cmdline() for each in psutil.Process().parents()[:3]])"
    check = f"import psutil; assert 'turncoat.launch' not in {parents}, 'the file has moved'"
    file = write(experiment.spec.parent, "mine", source, check)
    said = experiment.run("--machines", 1, "--set", f"{kind}={{file = '{file}'}}", code=1)
    assert "the file has moved" in said


@pytest.mark.parametrize("kept", ["nn.Parameter(scale, requires_grad=False)", "nn.Buffer(scale.bfloat16())"])
def test_a_run_whose_frozen_weights_have_changed_is_not_shown_as_finished(tmp_path, kept):
    source = f"""
def build(shape, classes):
    net, scale = nn.Linear(shape[0], classes), torch.from_numpy(np.load({str(tmp_path / "frozen.npy")!r}))
    net.scale = {kept}
    net.noise = nn.Buffer(torch.tensor(np.random.default_rng().random()))
    return net
"""
    np.save(tmp_path / "frozen.npy", np.ones(3, np.float32))
    spec = small_spec(tmp_path, steps=2, model={"file": write(tmp_path, "m", source)})
    for _ in range(2):
        assert simulate(spec, tmp_path, tmp_path / "run", cores=CORES).state == "finished"
    np.save(tmp_path / "frozen.npy", np.full(3, 2, np.float32))
    with pytest.raises(SpecError, match=r"frozen\.npy: is read by a plug-in, and has other contents"):
        simulate(spec, tmp_path, tmp_path / "run", cores=CORES)


@pytest.mark.parametrize(
    "line",
    [
        "nn.init.constant_(net.bias, k)",
        "net.scale = nn.Parameter(torch.full([3], k), requires_grad=False)",
        "net.scale = nn.Buffer(torch.full([3], k).bfloat16())",
    ],
)
def test_nor_is_one_whose_model_gets_other_values_from_no_file(tmp_path, monkeypatch, line):
    source = f"""
def build(shape, classes):
    net, k = nn.Linear(shape[0], classes), float(os.environ.copy()["TURNCOAT_TEST_START"])
    {line}
    return net
"""
    spec = small_spec(tmp_path, steps=1, model={"file": write(tmp_path, "m", source)})
    monkeypatch.setenv("TURNCOAT_TEST_START", "1")
    assert simulate(spec, tmp_path, tmp_path / "run", cores=CORES).state == "finished"
    monkeypatch.setenv("TURNCOAT_TEST_START", "2")
    with pytest.raises(SpecError, match="builds another initial model"):
        simulate(spec, tmp_path, tmp_path / "run", cores=CORES)


@pytest.mark.cluster
def test_a_spec_that_no_packet_holds_runs(experiment):
    source = """
def loss(logits, labels, weights):
    return nn.functional.cross_entropy(logits, labels) * weights[-1]
"""
    weights = [0.5] * 30_000
    experiment.add(f"[loss]\nfile = '{write(experiment.spec.parent, 'loss', source)}'\nweights = {weights}")
    experiment.add("[[attack]]\nname = 'sign_flip'\nids = [2]\n[exchange]\nlate = 'wait'")
    experiment.run("--machines", 1, "--set", "steps=3")
    assert experiment.read("summary")["strikes"] > 0
