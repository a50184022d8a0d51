"""What a plug-in does on a seal or a model that the audits discard decides no run."""

import pytest
from msgspec.structs import replace

from tests.lab.small_runs import small_spec, verdict
from tests.test_known_issues import holds, known
from turncoat.launch import local
from turncoat.results.files import read_metrics
from turncoat.simulate.command import simulate

STEPS, STRIKE = 5, 3
LIARS = {"name": "sign_flip", "factor": 1e7, "count": 2, "from_step": STRIKE}
TOP = "import os, time, numpy as np, torch\nfrom turncoat.lab.attacks import Attack\n"
ERR = "def err(values):\n    while not float(abs(values).max()) < 1000:\n        MISCHIEF\n"
SOURCES = {
    "loss": "def loss(logits, labels):\n    err(logits.detach())\n"
    "    return torch.nn.functional.cross_entropy(logits, labels)",
    "defense": "def defend(inputs):\n    err(mean := inputs.mean())\n    return mean",
    "defense by slices": "PER_COORDINATE = True\ndef defend(rows):\n"
    "    err(rows * (rows.shape[1] % 64 > 0))\n    return rows.mean(axis=0)",  # so only on one machine
    "optimizer": "def update(model, gradient, slots, rate):\n"
    "    err(gradient)\n    return model - rate * gradient",
    "attack": "class attack(Attack):\n    def write_input(self, job, turn):\n"
    "        err(job.model)\n        return super().write_input(job, turn)",
    "attack on slices": "class attack(Attack):\n    def own(self, turn, result):\n"
    "        err(result * (turn.step == 3) * (abs(result).max() > 100))\n        return result",
}
MISCHIEF = {
    "raises": "raise ValueError('too large')",
    "spins": "pass",
    "sleeps": "time.sleep(1000)",
    "crashes": "os._exit(3)",
    "bears it": "return",
}


def spec_for(folder, plugin, mischief, **tables):
    folder.mkdir(exist_ok=True)
    (folder / "mine.py").write_text(TOP + ERR.replace("MISCHIEF", MISCHIEF[mischief]) + SOURCES[plugin])
    usual = {"steps": STEPS, "defense": {"name": "mean"}, "exchange": {"late": "wait"}, "attack": [LIARS]}
    if (table := plugin.split()[0]) == "attack":
        usual["attack"] = [LIARS, {"file": "mine.py", "count": 2}]
    else:
        usual[table] = {"file": "mine.py"}
    return small_spec(folder, **usual | tables)


def ended(folder, plugin, mischief, machines=0, **tables):
    spec, out = spec_for(folder, plugin, mischief, **tables), folder / "out"
    return local.run(spec, folder, out, machines) if machines else simulate(spec, folder, out, cores=2)


def assert_unharmed(folder, plugin, mischief, machines=0):
    sound, summary = (
        ended(folder / "sound", plugin, "bears it"),
        ended(folder / "mine", plugin, mischief, machines),
    )
    assert (summary.state, summary.reason) == ("finished", "")
    assert (summary.model_hash, summary.convicted) == (sound.model_hash, sound.convicted)
    assert len(sound.convicted) == LIARS["count"]


@pytest.mark.parametrize("plugin", ["defense", "optimizer", "attack on slices"])
def test_a_simulation_goes_on_after_an_error_on_a_seal_with_false_inputs(tmp_path, plugin):
    assert_unharmed(tmp_path, plugin, "raises")
    assert verdict(tmp_path / "mine" / "out", [STRIKE])[0]


def stories(folder):
    return [replace(step, time=0, step_s=0) for step in read_metrics(folder / "out")]


@pytest.mark.parametrize("plugin", ["defense", "optimizer"])
@known("a seal that fails has no slices to convict by")
def test_owners_fare_alike_whether_or_not_the_discarded_seal_had_slices(tmp_path, plugin):
    for way in (ways := ("bears it", "raises")):
        (tmp_path / way).mkdir()
    attack = [
        {"name": "sign_flip", "factor": 1e7, "ids": [0, 1], "from_step": STRIKE},
        {"name": "bad_owner", "ids": [2], "from_step": STRIKE},
    ]
    sound, summary = (ended(tmp_path / way, plugin, way, attack=attack) for way in ways)
    assert summary.state == "finished"
    assert [sorted(each.worker for each in it.convicted) for it in (sound, summary)] == [[0, 1, 2]] * 2
    holds(summary.model_hash == sound.model_hash)


def test_the_same_error_fails_a_run_whose_seal_stands(tmp_path):
    summary = ended(tmp_path, "defense", "raises", audit={"expel": False})
    assert (summary.state, summary.steps) == ("failed", STRIKE - 1) and "too large" in summary.reason


@pytest.mark.cluster
@pytest.mark.parametrize(
    ("plugin", "mischief", "machines"),
    [("loss", "raises", 1), ("loss", "spins", 1), ("defense by slices", "raises", 2)],
)
def test_a_run_ends_as_if_its_plug_in_had_borne_what_was_discarded(tmp_path, plugin, mischief, machines):
    assert_unharmed(tmp_path, plugin, mischief, machines)
