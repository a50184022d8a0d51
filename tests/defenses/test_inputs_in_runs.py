"""A researcher's defense on `inputs` in whole runs: both exchanges, faults, tuned attacks and `verify`."""

import shutil
import signal

import numpy as np
import pytest
import torch

import turncoat
from tests.defenses.test_runs import EXAMPLES, UNAUDITED
from tests.lab.small_runs import simulated, verdict
from turncoat.replay.rebuild import state_after
from turncoat.spec.memory import memory_of, unpack_state

# Later steps ask for more than the sums exchange brings. Each ends on another kind of vector.
CHANGING = """
import os
from pathlib import Path

def defend(inputs, step, workers, start, state, flag="", signal=0):
    def struck(place):
        mark = Path(f"{flag}-{place}")
        if flag and step == 4 + 6 * (place % 3) and not mark.exists():
            mark.touch()
            os.kill(os.getpid(), signal)

    def spread(rows):
        struck(9)
        return rows.max(axis=0) - rows.min(axis=0)

    some = inputs.select(workers < 3)
    struck(0)
    mean = inputs.mean()
    struck(1)
    weights = 1 / (1 + inputs.distances(start) + inputs.distances(mean))
    struck(2)
    state["seen"] = state.get("seen", 0) + some.products(mean, by_layer=True).sum()
    weights[0] /= 1 + abs(state["seen"])
    struck(3)
    if step % 6 == 4:
        weights /= inputs.pair_distances().sum(axis=1)
        struck(4)
        median = inputs.median()
        struck(5)
        result = (median + inputs.mean(weights)) / 2 + some.by_coordinate(spread) / 100
        struck(6)
        return result
    return [
        inputs.median, lambda: inputs.mean(weights), lambda: (inputs.sum(weights), mean)[1],
        lambda: some.mean(), None, lambda: (start + inputs.mean(weights)) / 2,
    ][step % 6]()
"""
STRIKES = (*range(7), 9)


@pytest.mark.cluster
@pytest.mark.parametrize(
    ("machines", "path", "how"),
    [(None, "auto", signal.SIGKILL), (3, "auto", signal.SIGSTOP), (3, "stripes", signal.SIGKILL)],
)
def test_a_run_whose_plugin_is_struck_at_each_operation_has_the_simulations_bits(
    experiment, flag, machines, path, how
):
    (experiment.spec.parent / "mine.py").write_text(CHANGING)
    experiment.add(
        f'[defense]\nfile = "mine.py"\n[exchange]\nlate = "wait"\nencoding = "int8"\npath = "{path}"\n'
    )
    experiment.machines = machines
    experiment.run(f"--set=defense.flag={flag}", f"--set=defense.signal={int(how)}")
    assert sorted(each.name for each in flag.parent.iterdir()) == [f"flag-{place}" for place in STRIKES]
    summary = experiment.read("summary")
    assert not summary["convicted"] and summary["model_hash"] == experiment.simulated_hash()
    experiment.turncoat("verify", experiment.out, "--steps", "1-6,20", "--cores", 2)


@pytest.mark.cluster
def test_its_state_survives_the_loss_of_hosts_that_run_ahead_on_the_sums_exchange(experiment):
    (experiment.spec.parent / "mine.py").write_text(CHANGING)
    experiment.add('[defense]\nfile = "mine.py"\n[exchange]\nlate = "wait"\nencoding = "int8"\n')
    launcher = experiment.launch("--set=steps=40")
    experiment.await_step(10)
    for host in experiment.listed(role="host")[1:]:
        host.kill()
    assert launcher.wait() == 0, experiment.logs()
    assert experiment.read("summary")["model_hash"] == experiment.simulated_hash("--set=steps=40")


@pytest.mark.cluster
@pytest.mark.parametrize(
    "result",
    ["inputs.mean(drawn if step == 5 else None)", "inputs.mean() + (step == 5) * hash(str(drawn)) / 1e22"],
)
def test_hosts_whose_functions_ask_for_different_things_fail_the_run_and_say_so(experiment, result):
    source = "import os\ndef defend(inputs, step):\n    drawn = list(os.urandom(8))\n"
    source += f"    return {result}"
    (experiment.spec.parent / "mine.py").write_text(source)
    experiment.add('[defense]\nfile = "mine.py"\n[exchange]\nlate = "wait"\n')
    experiment.run("--machines=2", code=1)
    summary = experiment.read("summary")
    assert "mine.py has two results for step 5" in summary["reason"]
    assert summary["steps"] < 5 and not summary["convicted"]


def test_centered_clipping_as_a_plugin_trains_as_the_built_in_rule_does(tmp_path):
    shutil.copy(EXAMPLES / "centered_clip.py", tmp_path)
    tables = {
        "audit": UNAUDITED,
        "attack": [{"name": "ipm", "count": 3}],
        "exchange": {"encoding": "float32"},
    }
    runs = [
        simulated(tmp_path, str(index), defense=defense, **tables)[0]
        for index, defense in enumerate([{"name": "centered_clip"}, {"file": "centered_clip.py"}])
    ]
    np.testing.assert_allclose(*(state_after(run, 12)[1] for run in runs), atol=1e-4)
    assert verdict(runs[1])[0]


def test_it_gets_the_model_its_layers_the_examples_and_the_loss_whose_gradient_is_the_root(tmp_path):
    (tmp_path / "mine.py").write_text("""
def defend(inputs, model, sizes, examples, root, root_loss, state):
    slope = (root_loss(model + root / 100) - root_loss(model - root / 100)) * 50
    state.update(model=model, sizes=sizes, examples=examples, slope=slope, squared=root @ root)
    return inputs.mean(examples)
""")
    run, _ = simulated(tmp_path, defense={"file": "mine.py"}, audit=UNAUDITED, steps=2)
    seen = unpack_state(memory_of(state_after(run, 2))["defense"])
    parameters = turncoat.Run(run).state_dict(1).values()
    assert seen["sizes"] == [each.numel() for each in parameters]
    assert seen["model"].tolist() == torch.cat([each.ravel() for each in parameters]).tolist()
    assert seen["examples"].tolist() == np.load(run / "bundle/arrays/shards.npy")[:, 2].tolist()
    assert seen["slope"] == pytest.approx(seen["squared"], rel=0.02)


def test_a_tuned_attack_meets_the_true_loss_and_so_does_the_harm_of_a_fixed_one(tmp_path):
    (tmp_path / "mine.py").write_text("""
import numpy as np

def defend(inputs, f, model, root_loss):
    losses = [root_loss(model - inputs.sum(one) / 2) for one in np.eye(len(inputs))]
    return inputs.mean(np.argsort(np.argsort(losses, kind="stable")) < len(inputs) - f)
""")
    tables = {"defense": {"file": "mine.py", "f": 3}, "audit": UNAUDITED, "steps": 1}
    attacks = {str(z): [{"name": "alie", "z": z, "count": 3}] for z in (1.5, "tuned")}
    runs = [simulated(tmp_path, name, attack=attack, **tables)[0] for name, attack in attacks.items()]
    fixed, tuned = (turncoat.Run(run).metrics["distance"].iloc[0] for run in runs)
    assert tuned >= fixed > 0


def test_a_tuned_attack_aims_at_it_as_at_the_same_rule_on_rows(tmp_path):
    (tmp_path / "inputs.py").write_text("""
def defend(inputs, model, sizes):
    assert len(model) == sum(sizes) and len(sizes) > 1 and model.any()
    distances = inputs.distances(inputs.median())
    return inputs.mean(distances <= sorted(distances)[len(inputs) // 2])
""")
    (tmp_path / "rows.py").write_text("""
import numpy as np

def defend(rows):
    distances = ((rows - np.median(rows, axis=0)) ** 2).sum(axis=1)
    return rows[distances <= sorted(distances)[len(rows) // 2]].mean(axis=0)
""")
    tables = {"audit": UNAUDITED, "steps": 1, "exchange": {"encoding": "float32"}}
    tables["attack"] = [{"name": "alie", "z": "tuned", "count": 3}]
    runs = [
        simulated(tmp_path, name, defense={"file": f"{name}.py"}, **tables)[0] for name in ("inputs", "rows")
    ]
    harms = [turncoat.Run(run).metrics["distance"].iloc[0] for run in runs]
    assert harms[0] == pytest.approx(harms[1], rel=0.02) and verdict(runs[0])[0]


@pytest.mark.cluster
def test_an_attack_plugin_that_extends_a_tuned_one_aims_as_that_does(experiment):
    shutil.copy(EXAMPLES / "centered_clip.py", experiment.spec.parent)
    (experiment.spec.parent / "mine.py").write_text("""
from turncoat.lab.attacks.shifts import Alie

class attack(Alie):
    def craft(self, view):
        return super().craft(view)
""")
    experiment.add('[defense]\nfile = "centered_clip.py"\niterations = 1\n[exchange]\nlate = "wait"\n')
    flags, attack = ("--set=steps=2", "--set=audit.expel=false"), "--set=attack=[{{{},z='tuned',count=2}}]"
    experiment.run("--machines=2", attack.format("file='mine.py'"), *flags)
    built_in = experiment.simulated_hash(attack.format("name='alie'"), *flags)
    assert experiment.read("summary")["model_hash"] == built_in
