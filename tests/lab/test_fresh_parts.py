"""A part that a branch changes begins with no state, and at step 1."""

import pytest

from tests.lab.small_runs import simulated, verdict
from tests.lab.test_inheritance import branched, models
from turncoat import Run
from turncoat.protocol.manifest import read_manifest

OWN = """
import numpy as np
from rules import RULE

def update(model, gradient, slots, rate, step):
    assert slots[0][0] == RULE * (step - 1)
    slots[0] += RULE
    return model - rate * gradient

def defend(norms, state):
    assert state.setdefault("rule", RULE) == RULE
    return np.full(len(norms), 1 / len(norms))

def send(gradient, slots, step):
    gradient[:2] = step, slots[0][0]
    slots[0] = RULE
"""


@pytest.mark.parametrize("folder", ["first", "second"])
def test_a_plug_in_has_changed_if_what_it_imports_has(tmp_path, folder):
    def version(folder, rule):
        (tmp_path / folder).mkdir(exist_ok=True)
        (tmp_path / folder / "own.py").write_text(OWN)
        (tmp_path / folder / "rules.py").write_text(f"RULE = {rule}")
        own = {"file": f"{folder}/own.py"}
        optimizer = own | {"slots": 1, "worker_momentum": 0}
        return {
            "workers": 4,
            "steps": 2,
            "defense": own,
            "worker": own | {"slots": 1},
            "optimizer": optimizer,
        }

    run, _ = simulated(tmp_path, **version("first", 1))
    branch = branched(tmp_path, run, 2, **version(folder, 20))
    origin = read_manifest(branch / "bundle")[0].spec.origin
    assert (origin.updates_before, origin.defenses_before) == (0, 0)
    assert Run(branch).inputs(1, [0])[0][:2].tolist() == [1, 0]
    if folder == "second":
        moved = branched(tmp_path, branch, 2, "moved", **version("third", 20))
        assert Run(moved).inputs(1, [0])[0][:2].tolist() == [3, 20] and verdict(moved)[0]


def test_an_expelled_worker_returns_without_momentum_in_a_branch_of_a_branch_too(tmp_path):
    def attack(step):
        return [{"name": "sign_flip", "ids": [0], "from_step": step}]

    tables = {"workers": 4, "data": {"name": "arrays", "path": "data.npz", "among": "all"}}
    first, _ = simulated(tmp_path, steps=2, **tables)
    second = branched(tmp_path, first, 2, steps=3, attack=attack(2), **tables)
    whole, summary = simulated(tmp_path, "whole", steps=5, attack=attack(4), **tables)
    assert summary.convicted and models(second) == models(whole)[2:]
    one = branched(tmp_path, second, 3, "one", steps=1, **tables)
    assert models(one) == models(branched(tmp_path, whole, 5, "other", steps=1, **tables))
