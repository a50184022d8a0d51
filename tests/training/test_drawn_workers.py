"""Drawn ways to compute an input give one model with a crash and in a simulation. Only liars are caught."""

import json
import random
import tomllib

import numpy as np
import pytest
import tomli_w

from tests.training.bundles import clouds

SEED = 37
STEPS = 8
DRAWS = 3
LIAR = 5
FEATURES = {
    "local_steps": {"worker": {"local_steps": 3, "local_rate": 0.05}},
    "resnet": {"model": {"name": "resnet", "depth": 8}, "data": {"path": "images.npz"}},
    "no_momentum": {"optimizer": {"worker_momentum": 0}},
}


def drawn():
    """Each feature is missing from one draw."""
    missing = {name: random.Random(f"{SEED} {name}").randrange(DRAWS) for name in FEATURES}
    return [(draw, [name for name in FEATURES if missing[name] != draw]) for draw in range(DRAWS)]


@pytest.mark.cluster
@pytest.mark.parametrize(
    ("draw", "features"), drawn(), ids=lambda each: "+".join(each) if isinstance(each, list) else None
)
def test_a_run_that_loses_a_host_and_a_simulation_give_one_model(experiment, draw, features):
    tables = tomllib.loads(experiment.spec.read_text()) | {
        "steps": STEPS,
        "seed": draw,
        "defense": {"name": ["centered_clip", "fltrust", "median"][draw]},
        "exchange": {"late": "wait", "encoding": ["int8", "int8", "float32"][draw]},
        "attack": [{"name": ["alie", "sign_flip", "gaussian"][draw], "ids": [LIAR], "from_step": 6}],
        "fault": [{"action": "kill", "target": "host", "machine": 1, "step": 4}],
    }
    tables["audit"]["spot"] = tables["workers"]
    for feature in features:
        for name, keys in FEATURES[feature].items():
            tables[name] = keys if name == "model" else tables.get(name, {}) | keys
    np.savez(experiment.spec.with_name("images.npz"), **clouds())
    experiment.spec.write_text(tomli_w.dumps(tables))

    experiment.run("--machines", 3)
    summary = experiment.read("summary")
    assert any(event["kind"] == "fault" for event in experiment.lines("events"))
    assert summary["model_hash"] == experiment.simulated_hash()
    simulated = json.loads(experiment.out.with_name("simulated").joinpath("summary.json").read_text())
    for each in (summary, simulated):
        assert [(found["worker"], found["step"]) for found in each["convicted"]] == [(LIAR, 6)]
    experiment.turncoat("verify", experiment.out, "--steps", f"1-{STEPS}", "--cores", 2)
