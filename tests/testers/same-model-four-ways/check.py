"""python check.py SEED [run]: draws a spec, and holds its simulation to an extension, a branch and PyTorch.

With `run` it also runs it on four machines, while hosts, keepers and workers are killed and paused.
Exit 1 if they differ. Written by a model tester of what researchers use.
"""

import random
import sys

import numpy as np
import torch
from lab import TOP, show, write

import turncoat

MODEL = """
    from torch import nn

    def build(shape, classes, kind):
        norm = {"batch": nn.BatchNorm2d(4), "mean": nn.BatchNorm2d(4, momentum=None), "drop": nn.Dropout(0.3),
                "instance": nn.InstanceNorm2d(4, affine=True, track_running_stats=True)}[kind]
        return nn.Sequential(nn.Conv2d(3, 4, 3), norm, nn.Flatten(), nn.Linear(144, 32), nn.Tanh(),
                             nn.Linear(32, classes))
"""
DEFENSE = """
    import numpy as np

    def defend(norms, workers, state, step, start, root_norm):
        for worker, norm in zip(workers, norms):
            state[int(worker)] = 0.5 * state.get(int(worker), 0) + float(norm)
        weights = np.array([state[int(each)] for each in workers]) + np.random.rand(len(norms))
        weights += step % 3 + abs(start).max() + root_norm
        return weights / weights.sum()
"""
SEND = """
    import numpy as np

    def send(gradient, slots, step, worker):
        total = gradient + slots[0]
        sent = total * (np.random.rand(len(total)) < 0.5 + 0.1 * ((step + worker) % 3))
        slots[0] = total - sent
        return sent
"""
RULES = "mean centered_clip norm_clip median trimmed_mean geometric_median multi_krum fltrust foolsgold dnc"
RULES += " signguard caf"
ATTACKS = "alie sleeper ipm min_max min_sum fang_trim fang_krum mimic center rop random_direction delayed"
ATTACKS += " sign_flip gaussian not_finite rush bad_owner false_accuser"
STEPS = 12


def draw(pick):
    rule = pick([{"name": pick(RULES.split())}] * 3 + [{"file": "defense.py"}])
    by_worker = rule.get("name", "foolsgold") == "foolsgold"
    sgd = {
        "name": "sgd",
        "rate": 0.05,
        "momentum": 0.5,
        "nesterov": pick([True, False]),
        "weight_decay": 0.01,
    }
    return {
        "workers": 12,
        "steps": STEPS,
        "seed": pick(range(99)),
        "audit": {"key": "5a"},
        "exchange": {"late": "wait", "encoding": pick(["auto", "int8", "float32"])}
        | pick([{}, {"precision": "short"}]),
        "model": pick(
            [
                {"hidden": [32], "dropout": pick([0, 0.2])},
                {"file": "model.py", "kind": pick(["batch", "mean", "drop", "instance"])},
            ]
        ),
        "data": {
            "name": "arrays",
            "path": "data.npz",
            "split": pick(["iid", "sorted", "dirichlet", "groups"]),
        }
        | pick([{}, {"augment": ["crop", "flip"]}])
        | pick([{}, {}, {"task": "regression"}, {"ignore_label": 2}]),
        "defense": rule | {"before": pick([[], ["nnm"], ["arc"], [] if by_worker else ["bucketing"]])},
        "optimizer": pick([sgd, {"name": "adamw", "rate": 0.01, "beta1": 0.5}])
        | {"worker_momentum": pick([0, 0.9]), "warmup": pick([0, 3, 8]), "decay_steps": STEPS}
        | {"schedule": pick(["constant", "constant", "cosine", "step", "inverse_sqrt"])},
        "worker": pick([{}, {"participation": 0.5}])
        | pick([{}, {"local_steps": 2, "local_rate": 0.01}])
        | pick([{}, {"clip": 0.5, "noise": 0.01}])
        | pick([{}, {"file": "send.py", "slots": 1}]),
        "storage": pick([{}, {"snapshot_every": 2, "ended_mb": 0}]),
    }


def hashes(run):
    return [
        line.split('"model_hash":')[1][:66] for line in (run.folder / "steps.jsonl").read_text().splitlines()
    ]


def main():
    pick, values = random.Random(sys.argv[1]).choice, np.random.default_rng(0)
    x = values.integers(256, size=(600, 8, 8, 3), dtype=np.uint8)
    np.savez("data.npz", x=x, y=x[:, 4, 4, 0] // 64, group=values.integers(20, size=600))
    for name, text in {"model.py": MODEL, "defense.py": DEFENSE, "send.py": SEND}.items():
        write(name, text)
    tables, cut = draw(pick), pick([1, 3, 5])
    if pick([True, True, False]):
        attack = {"name": pick(ATTACKS.split()), "count": 2}
        tables["attack"] = [attack | ({"delay": 3} if attack["name"] == "delayed" else {})]
        if "task" not in tables["data"]:
            poison = {"name": pick(["label_flip", "backdoor"]), "count": 1, "via": pick(["input", "data"])}
            tables["attack"].append(poison)
        tables["audit"] |= {"expel": pick([True, False]), "peers": 1, "spot": 0.3}
    print(tables, cut, flush=True)
    whole, found = turncoat.Experiment(**tables), {}
    run = whole.simulate(TOP / "whole", 1)
    if "run" in sys.argv:
        faults = [
            {
                "action": pick(["kill", "pause"]),
                "target": pick(["machine", "leader", "host", "keeper", "worker"]),
            }
            | {"step": step, "phase": pick(["send", "seal", "commit", "apply"]), "seconds": 1}
            for step in (4, 8)
        ]
        for fault in faults:
            if (fault["action"], fault["target"]) == ("kill", "worker"):
                del fault["seconds"]  # which a spec refuses
        real = whole.set(fault=faults).run(TOP / "real", 4)
        print("faults struck:", (real.events.kind == "fault").sum())
        found = {"run": hashes(real) == hashes(run), "run verifies": real.verify()}
    else:
        whole.set(steps=cut).simulate(TOP / "longer", 1)
        found["extension"] = hashes(whole.simulate(TOP / "longer", 2)) == hashes(run)
        first = whole.set(steps=2).simulate(TOP / "first", 1, (run, cut))
        second = whole.set(steps=STEPS - cut - 2).simulate(TOP / "second", 1, (first, 2))
        if "attack" not in tables:
            found["branches"] = hashes(first) + hashes(second) == hashes(run)[cut:]
        found["extension verifies"] = turncoat.Run(TOP / "longer").verify()
        found["branch verifies"] = second.verify()
    if "file" in tables["model"]:
        exec("if True:" + MODEL, names := {})
        weights, (x, y) = run.state_dict(), run.test_set()
        model = names["build"](None, len(weights["5.bias"]), tables["model"]["kind"]).eval()
        model.load_state_dict(weights)
        loss = torch.nn.MSELoss() if y.is_floating_point() else torch.nn.CrossEntropyLoss()
        found["loss"] = bool(np.isclose(loss(model(x), y).item(), run.summary.loss, rtol=1e-4))
    found["finished"] = run.summary.state == "finished"
    return not all(found.values()), str(found)


if __name__ == "__main__":
    show(main)
