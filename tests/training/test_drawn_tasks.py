"""Drawn data and metrics give one result with a crash, as a job and simulated. Only liars are convicted."""

import random

import numpy as np
import pytest
import tomli_w

import turncoat
from tests.service.lasting import lasting_cluster

pytestmark = pytest.mark.cluster

SEED = 37
STEPS, LIAR, LIES_AT = 8, 5, 6
OWN_METRIC = """
import pathlib, torch
def metric(outputs, labels):
    return float(pathlib.Path(__file__).with_name("gain.txt").read_text()) * outputs.std() + torch.rand(())
"""
OWN_MODEL = """
from torch import nn
class Model(nn.Sequential):
    def forward(self, x):
        return {"logits": super().forward(x)}
def build(shape, classes):
    return Model(nn.Embedding(classes, 8), nn.Dropout(0.1), nn.Linear(8, classes))
"""
OWN_ATTACK = """
from turncoat.lab.attacks.poison import Poisoning
class attack(Poisoning):
    def poison(self, x, y, classes):
        return x, -y
"""


def with_the_workers_features(folder):
    (folder / "mirror.py").write_text(OWN_ATTACK)
    (folder / "root.py").write_text(
        "def loss(outputs, labels): return (outputs - labels).square().mean().sqrt()"
    )
    liar = {"file": "mirror.py", "ids": [LIAR], "from_step": LIES_AT}
    return drawn(folder, "regression") | {
        "workers": 10,
        "model": {"name": "resnet", "depth": 8},
        "loss": {"file": "root.py"},
        "worker": {"local_steps": 2, "participation": 0.8, "clip": 1, "noise": 0.001},
        "compute": {"dtype": "bfloat16"},
        "attack": [liar, {"file": "mirror.py", "via": "data", "ids": [2]}],
    }


def drawn(folder, kind):
    if kind == "everything":
        return with_the_workers_features(folder)
    draws, values = random.Random(f"{SEED} {kind}"), np.random.default_rng(SEED)
    x, y = values.integers(256, size=(400, 3, 8, 8), dtype=np.uint8), values.integers(3, size=400)
    np.savez(folder / "d.npz", x=x, y=y + 0.5 * (kind == "regression"), group=values.integers(11, size=400))
    values.integers(40, size=4000, dtype=np.uint16).tofile(folder / "t.bin")
    for name, text in {"spread.py": OWN_METRIC, "gain.txt": "2", "net.py": OWN_MODEL}.items():
        (folder / name).write_text(text)
    images = {"name": "arrays", "path": "d.npz", "split": "groups", "augment": ["crop", "flip"]}
    tokens = {"name": "tokens", "path": "t.bin", "context": 8, "classes": 50, "ignore_label": 0}
    data, metric = {
        "classes": (images | {"classes": 5}, "accuracy_by_class"),
        "regression": (
            images | {"task": "regression", "augment_keeps_targets": True},
            draws.choice(["mae", "r2"]),
        ),
        "tokens": (tokens | {"split": draws.choice(["sorted", "dirichlet"])}, "perplexity"),
    }[kind]
    poisoner = [{"name": draws.choice(["label_flip", "backdoor"]), "via": "data", "ids": [2]}]
    liar = {"name": draws.choice(["alie", "sign_flip", "ipm"]), "ids": [LIAR], "from_step": LIES_AT}
    return {
        "workers": 8,
        "steps": STEPS,
        "evaluate_every": 2,
        "seed": draws.randrange(100),
        "model": {"file": "net.py"}
        if kind == "tokens"
        else {"name": draws.choice(["mlp", "cnn"]), "hidden": [9]},
        "data": data,
        "worker": {"local_steps": draws.choice([1, 2])},
        "metric": [{"name": metric}, {"file": "spread.py"}],
        "defense": {"name": {"classes": "centered_clip"}.get(kind, "fltrust")},
        "audit": {"peers": 3, "spot": 8, "key": "the same everywhere"},
        "exchange": {"late": "wait", "encoding": draws.choice(["auto", "int8", "float32"])},
        "attack": [liar, *poisoner * (kind != "regression")],
    }


@pytest.mark.parametrize("kind", ["classes", "regression", "tokens", "everything"])
def test_a_run_that_loses_a_host_a_job_a_simulation_and_a_branch_give_one_result(tmp_path, kind):
    with lasting_cluster(tmp_path, "--machines", 3) as cluster:
        cluster.spec.write_text(tomli_w.dumps(drawn(cluster.spec.parent, kind)))
        job = cluster.on("submit", cluster.spec, "--machines", 3).split()[-1]
        ended = cluster.admin.wait(job)
        assert ended.state == "finished", ended.reason
        fetched = turncoat.Run(cluster.admin.fetch(job, tmp_path / "job"))
    experiment = turncoat.Experiment.load(cluster.spec)
    kill = {"action": "kill", "target": "host", "machine": 1, "step": 4}
    run = experiment.set(fault=[kill]).run(tmp_path / "run", 3)
    assert "fault" in set(run.events.kind)
    simulated = experiment.simulate(tmp_path / "simulated", 2)
    later = experiment.set({"attack.0.from_step": LIES_AT - 2}, steps=STEPS - 2)
    branch = later.simulate(tmp_path / "branch", 2, start=(run, 2))

    def result(each):
        convicted = [found.worker for found in each.summary.convicted]
        return each.summary.state, convicted, each.summary.model_hash, each.summary.metrics

    assert None not in simulated.summary.metrics.values()
    for each in (run, fetched, simulated, branch):
        assert result(each) == ("finished", [LIAR], *result(simulated)[2:])
    for each in (run, fetched):
        cluster.turncoat("verify", each.folder, "--steps", f"1-{STEPS}", "--cores", 2)
    if kind == "tokens":
        copies = [path for each in (run, simulated, branch) for path in each.folder.rglob("train_x.npy")]
        assert len(copies) >= 3 and len({path.stat().st_ino for path in copies}) == 1
