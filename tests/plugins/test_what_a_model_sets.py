"""What a model or its loss sets holds in their process, and harms neither Turncoat nor another plug-in."""

import subprocess
import sys

import pytest

from tests.lab.small_runs import simulated, verdict
from tests.plugins.files import SOURCES, write
from turncoat import Run

NET = """
class Net(nn.Linear):
    def forward(self, x):
        {}
        return super().forward(x)
def build(shape, classes):
    return Net(shape[0], classes, dtype=torch.float32)
"""
LOSS = "def loss(logits, labels):\n    return nn.functional.cross_entropy(logits, labels)"
UNPATCHED = """
import builtins, io, os, sys, threading, numpy, torch, torch.serialization
def state():
    owners = builtins, io, os, threading, threading.Thread, numpy, torch, torch.nn.Module, torch.serialization
    held = {(owner.__name__, name): id(each) for owner in owners for name, each in vars(owner).items()}
    settings = torch.get_num_threads(), torch.is_grad_enabled(), numpy.geterr(), sys.float_info.min / 2
    return held, (dict(os.environ), sys.path[:], os.getcwd(), settings)
held, settings = state()
import turncoat
assert all(getattr(turncoat, name) for name in turncoat.__all__)
turncoat.aggregate(numpy.ones((4, 2)), "defense.py")
tables = {name: {"file": f"{name}.py"} for name in ("model", "data", "defense")}
run = turncoat.Experiment(workers=4, steps=1, **tables).sweep("out", cores=1)[0]
assert run.state_dict() and run.verify()
now = state()
assert ([key for key in held if now[0].get(key) != held[key]], now[1]) == ([], settings)
"""


def test_the_python_interface_patches_nothing_in_its_callers_process(tmp_path):
    lines = "torch.set_num_interop_threads(1)", "os.environ['OWN'] = '1'", "torch.relu = torch.tanh"
    sources = SOURCES | {"defense": "def defend(rows):\n    return rows.mean(0)"}
    for name in ("model", "data", "defense"):
        write(tmp_path, name, sources[name], *lines)
    subprocess.run([sys.executable, "-c", UNPATCHED], check=True, cwd=tmp_path)


def test_all_first_lines_hold_in_its_calls(tmp_path):
    lines = (
        "torch.set_default_dtype(torch.float64), torch.use_deterministic_algorithms(True)",
        "torch.set_flush_denormal(True), torch.set_num_interop_threads(1), torch.set_grad_enabled(False)",
        "import colorsys, sys; os.chdir('/usr'); os.environ['OWN'] = '1'; colorsys.ONE_THIRD *= 3",
    )
    holding = (
        "assert torch.ones(1).dtype == torch.float64 and torch.are_deterministic_algorithms_enabled()",
        "assert (os.getcwd(), os.environ['OWN'], colorsys.ONE_THIRD) == ('/usr', '1', 1)",
        "assert not sys.float_info.min / 2",
    )
    model = {"file": write(tmp_path, "m", NET.format("; ".join(holding)), *lines)}
    loss = {"file": write(tmp_path, "l", LOSS, "torch.set_num_interop_threads(1)")}
    run, summary = simulated(tmp_path, steps=2, model=model, loss=loss, defense={"name": "fltrust"})
    assert (summary.state, verdict(run, [1, 2])[0]) == ("finished", True)
    assert Run(run).state_dict()


def test_a_loss_that_computes_in_doubles_leaves_the_model_as_it_is(tmp_path):
    loss = {"file": write(tmp_path, "l", LOSS, "torch.set_default_dtype(torch.float64)")}
    assert simulated(tmp_path, cores=1, steps=1, loss=loss)[1].state == "finished"


def test_a_hook_for_all_modules_that_build_adds_acts_once(tmp_path):
    source = """
def build(shape, classes):
    nn.modules.module.register_module_forward_hook(lambda module, x, y: 2 * y)
    assert nn.Identity()(1) == 2
    return nn.Linear(shape[0], classes)
"""
    model = {"file": write(tmp_path, "m", source)}
    assert simulated(tmp_path, cores=1, steps=2, evaluate_every=1, model=model)[1].state == "finished"


def test_an_owner_beside_it_has_the_usual_arithmetic(tmp_path):
    lines = "torch.set_flush_denormal(True)", "np.seterr(all='raise')"
    check = """
from turncoat.lab.conduct import Attacker
def own(self, step, result):
    assert sys.float_info.min / 2 and np.geterr()["over"] != "raise" and torch.get_num_threads() == 1
    return result
Attacker.own = own
"""
    model = write(tmp_path, "m", NET.format("torch.set_num_threads(2)") + check, "import sys", *lines)
    attack = [{"name": "sign_flip", "count": 1}]
    summary = simulated(tmp_path, cores=1, steps=2, model={"file": model}, attack=attack)[1]
    assert (summary.state, summary.reason) == ("finished", "")


def test_an_attack_and_a_defense_that_its_process_starts_lack_its_surroundings(tmp_path):
    model = write(tmp_path, "m", NET.format(""), "os.chdir('/usr'); os.environ['OWN'] = '1'")
    apart = "assert 'OWN' not in os.environ and os.getcwd() != '/usr'"
    defense = write(tmp_path, "d", SOURCES["by_coordinate"], apart)
    source = "from turncoat.lab.attacks.poison import Backdoor\nclass attack(Backdoor):\n    pass"
    attack = [
        {"file": write(tmp_path, name, text, apart), "count": 1}
        for name, text in (("a", SOURCES["solo"]), ("b", source))
    ]
    _, summary = simulated(tmp_path, steps=2, model={"file": model}, defense={"file": defense}, attack=attack)
    assert (summary.state, summary.reason) == ("finished", "")


@pytest.mark.parametrize("pool", ["multiprocessing.Pool", "multiprocessing.pool.ThreadPool"])
def test_its_own_pools_work_and_end(tmp_path, pool):
    source = NET.format(f"with {pool}(1) as pool: assert pool.map(abs, [-1]) == [1]")
    model = {"file": write(tmp_path, "m", source, "import multiprocessing.pool")}
    assert simulated(tmp_path, cores=1, workers=4, steps=1, model=model)[1].state == "finished"
