"""Drawn ways to compute an input give one model with a crash and in a simulation. Only liars are caught."""

import json
import random
import shutil
import tomllib

import numpy as np
import pytest
import tomli_w

from tests.service.lasting import lasting_cluster
from tests.training.bundles import EXAMPLES, clouds

SEED = 37
STEPS = 8
DRAWS = 3
LIAR = 5
FEATURES = {
    "local_steps": {"worker": {"local_steps": 3, "local_rate": 0.05}},
    "resnet": {"model": {"name": "resnet", "depth": 8}, "data": {"path": "images.npz"}},
    "clip": {"worker": {"clip": 0.5, "noise": 0.001}},
    "top_k": {"worker": {"file": "top_k.py", "slots": 1, "share": 0.2}},
    "bfloat16": {"compute": {"dtype": "bfloat16"}},
    "no_momentum": {"optimizer": {"worker_momentum": 0}},
}
OWN_ATTACK = """
from turncoat.kernels.codec import encode_input
from turncoat.lab.attacks import Attack

class attack(Attack):
    def write_input(self, job, turn):
        gradient, loss = job.task.gradient(job.model, job.step, job.worker)
        encode_input(job.task.layout, -gradient, job.out, turn.seed)
        return loss
"""


def drawn():
    """Each feature is missing from one draw."""
    missing = {name: random.Random(f"{SEED} {name}").randrange(DRAWS) for name in FEATURES}
    return [(draw, [name for name in FEATURES if missing[name] != draw]) for draw in range(DRAWS)]


def write_spec(experiment, draw, features, **more):
    tables = tomllib.loads(experiment.spec.read_text()) | {
        "steps": STEPS,
        "seed": draw,
        "defense": {"name": ["centered_clip", "fltrust", "median"][draw]},
        "exchange": {"late": "wait", "encoding": ["int8", "int8", "float32"][draw]},
        "attack": [{"name": ["alie", "sign_flip", "gaussian"][draw], "ids": [LIAR], "from_step": 6}],
        **more,
    }
    tables["audit"]["spot"] = tables["workers"]
    for feature in features:
        for name, keys in FEATURES[feature].items():
            tables[name] = keys if name == "model" else tables.get(name, {}) | keys
    shutil.copy(EXAMPLES / "top_k.py", experiment.spec.parent)
    np.savez(experiment.spec.with_name("images.npz"), **clouds())
    experiment.spec.write_text(tomli_w.dumps(tables))


@pytest.mark.cluster
@pytest.mark.parametrize(
    ("draw", "features"), drawn(), ids=lambda each: "+".join(each) if isinstance(each, list) else None
)
def test_a_run_that_loses_a_host_and_a_simulation_give_one_model(experiment, draw, features):
    write_spec(
        experiment, draw, features, fault=[{"action": "kill", "target": "host", "machine": 1, "step": 4}]
    )
    experiment.run("--machines", 3)
    summary = experiment.read("summary")
    assert any(event["kind"] == "fault" for event in experiment.lines("events"))
    assert summary["model_hash"] == experiment.simulated_hash()
    simulated = json.loads(experiment.out.with_name("simulated").joinpath("summary.json").read_text())
    for each in (summary, simulated):
        assert [(found["worker"], found["step"]) for found in each["convicted"]] == [(LIAR, 6)]
    experiment.turncoat("verify", experiment.out, "--steps", f"1-{STEPS}", "--cores", 2)


@pytest.mark.cluster
def test_a_job_and_a_sweep_give_one_model_with_all_of_them(experiment, tmp_path_factory):
    experiment.spec.with_name("own_attack.py").write_text(OWN_ATTACK)
    attack = [{"file": "own_attack.py", "ids": [LIAR], "from_step": 3, "period": 2}]
    audit = {"peers": 1, "spot": 1, "expel": False, "key": "the same"}
    write_spec(experiment, 0, FEATURES.keys() - {"no_momentum"}, attack=attack, audit=audit)
    with lasting_cluster(tmp_path_factory.mktemp("cluster"), "--machines", 3) as cluster:
        job = cluster.on("submit", experiment.spec, "--machines", 3).split()[-1]
        assert cluster.admin.wait(job).state == "finished"
        cluster.on("fetch", job, "--out", experiment.out)
    experiment.turncoat("verify", experiment.out, "--steps", f"1-{STEPS}", "--cores", 2)
    experiment.turncoat(
        "sweep", experiment.spec, "--out", swept := experiment.out.with_name("sweep"), "--cores", 2
    )
    [summary] = swept.glob("runs/*/summary.json")
    assert json.loads(summary.read_text())["model_hash"] == experiment.read("summary")["model_hash"]


@pytest.mark.cluster
def test_workers_who_take_part_only_at_times_get_their_slots_back_after_a_crash(experiment):
    fault = [{"action": "kill", "target": "host", "machine": 1, "step": 4}]
    write_spec(experiment, 0, FEATURES, fault=fault, worker={"participation": 0.5})
    experiment.run("--machines", 3)
    summary = experiment.read("summary")
    assert any(event["kind"] == "fault" for event in experiment.lines("events"))
    assert summary["model_hash"] == experiment.simulated_hash()
    assert {found["worker"] for found in summary["convicted"]} == ({LIAR} if summary["strikes"] else set())
    experiment.turncoat("verify", experiment.out, "--steps", f"1-{STEPS}", "--cores", 2)
