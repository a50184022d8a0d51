"""In an empty folder: the mean of `Run.inputs` must be the step between two `Run.state_dict`s."""

import sys
import traceback

import numpy as np
import torch

import turncoat

x = np.random.default_rng(0).normal(size=(1000, 12)).astype("float32")
np.savez("data.npz", x=x, y=(x[:, 1] > 0) * 1 + (x[:, 2] > 0))
BASE = turncoat.Experiment(
    workers=12,
    steps=14,
    model={"hidden": [40]},
    data={"name": "arrays", "path": "data.npz"},
    optimizer={"rate": 0.1},
    defense={"name": "mean"},
    audit={"expel": False, "key": "k"},
    storage={"inputs_every": 5},
)


def attack(name, **more):
    return {"attack": [{"name": name, "share": 0.25, "from_step": 3, **more}]}


CASES = {
    "no-momentum": {"optimizer.worker_momentum": 0, **attack("alie")},
    "partial": {"worker.participation": 0.5, **attack("ipm")},
    "partial-expelled": {"worker.participation": 0.5, "audit.expel": True, **attack("sign_flip")},
    "eight-bits": {"exchange.encoding": "int8", **attack("mimic")},
    "local": {"worker.local_steps": 2, "worker.noise": 0.01, **attack("label_flip")},
    "equivocate": attack("equivocate"),
    "rush": attack("rush"),
    "thinned": {"storage.ended_mb": 0, **attack("alie")},
}


def check(run, steps):
    for step in steps:
        before, after = (torch.cat([*map(torch.ravel, run.state_dict(k).values())]) for k in (step - 1, step))
        inputs = run.inputs(step)
        mean = torch.stack([*inputs.values()]).mean(0)
        off = float(((before - after) / 0.1 - mean).norm() / mean.norm())
        some = run.summary.attackers[:1]
        same = all(torch.equal(each, inputs[k]) for k, each in run.inputs(step, some).items())
        is_right = off < 1e-3 and same and len(inputs) == run.metrics.inputs[step]
        print(run.folder.name, step, f"{off:.1e}", same, "" if is_right else "WRONG", flush=True)


for name in sys.argv[1:] or CASES:
    try:
        check(run := BASE.set(CASES[name]).simulate(name), (3, 5, 14))
        check(BASE.set(CASES[name]).simulate(f"{name}-branch", start=(run, 7)), (1,))
    except Exception:
        print(name, traceback.format_exc()[-500:], flush=True)
