"""What a plug-in assigns to a library holds in its own calls, and reaches no other code."""

import colorsys
import fractions

import pytest

import turncoat
from tests.lab.small_runs import simulated
from tests.plugins.files import write
from tests.plugins.test_surroundings import result_of

LOOKING = """
def defend(rows):
    return [3 * getattr(colorsys, "ONE_THIRD", 0) + getattr(fractions.Fraction, "own", 0)]
"""
MODEL = """
def build(shape, classes):
    return nn.Sequential(nn.Linear(shape[0], 16), nn.ReLU(), nn.Linear(16, classes))
"""
DOUBLING = "stock = nn.functional.relu; nn.functional.relu = lambda x, **_: 2 * stock(x)"
RECTIFYING = "def defend(rows):\n    return nn.functional.relu(torch.from_numpy(rows.mean(0))).numpy()"


@pytest.mark.parametrize(
    ("patch", "expected"),
    [
        ("colorsys.ONE_THIRD = 1", 3),
        ("colorsys.ONE_THIRD *= 6", 6),
        ("del colorsys.ONE_THIRD", 0),
        ("setattr(colorsys, 'ONE_THIRD', 3)", 9),
        ("fractions.Fraction.own = 4", 5),
    ],
)
def test_a_patch_holds_for_its_own_calls_alone(tmp_path, patch, expected):
    for _ in range(2):
        assert result_of(tmp_path, "patching", LOOKING, "import colorsys, fractions", patch) == expected
        assert result_of(tmp_path, "other", LOOKING, "import colorsys, fractions") == 1
        assert colorsys.ONE_THIRD == 1 / 3 and not hasattr(fractions.Fraction, "own")


@pytest.mark.cluster
def test_a_run_whose_model_patches_what_its_defense_calls_verifies(experiment):
    folder = experiment.spec.parent
    write(folder, "m", MODEL, DOUBLING), write(folder, "d", RECTIFYING)
    flags = "--set=model={file='m.py'}", "--set=defense={file='d.py'}", "--set=steps=3"
    experiment.run(*flags, "--set=exchange.late=wait", "--machines=1")
    assert turncoat.Run(experiment.out).verify([1, 2, 3])
    assert experiment.read("summary")["model_hash"] == experiment.simulated_hash(*flags)


def test_a_hook_for_all_modules_holds_for_its_own_calls_alone(tmp_path):
    source = "def defend(rows):\n    return nn.Identity()(torch.ones(1)).numpy()"
    hook = "nn.modules.module.register_module_forward_hook(lambda module, x, y: 2 * y)"
    for _ in range(2):
        assert result_of(tmp_path, "hooking", source, hook, hook) == 4
        assert result_of(tmp_path, "other", source) == 1


def test_each_table_of_an_attack_may_set_up_a_library_as_it_is_made(tmp_path):
    source = """
import colorsys
class Mine(CraftedAttack):
    factor: float = 1.0
    def __post_init__(self):
        colorsys.ONE_THIRD *= self.factor
    def craft(self, view):
        assert colorsys.ONE_THIRD == 1 / 3 * self.factor
        return colorsys.ONE_THIRD * view.mean
attack = Mine
"""
    attack = [{"file": write(tmp_path, "a", source), "count": 1, "factor": factor} for factor in (-5, 2)]
    run, summary = simulated(tmp_path, cores=1, steps=5, attack=attack)
    assert summary.state == "finished" and turncoat.Run(run).verify([5])


def test_a_defense_may_set_up_a_library_once_in_a_cached_call(tmp_path):
    source = """
import colorsys, functools
@functools.cache
def set_up():
    colorsys.ONE_THIRD = 2.0
def defend(rows):
    return set_up() or colorsys.ONE_THIRD * rows.mean(0)
"""
    _, summary = simulated(tmp_path, cores=1, steps=2, defense={"file": write(tmp_path, "d", source)})
    assert summary.state == "finished"
