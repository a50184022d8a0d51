"""oracle.py FOLDER FIRST LAST [simulate|run]: random specs against training written from the manual alone.

Each worker holds one example, so its batches are known. The run tells who was drawn and who struck.
"""

import json
import math
import os
import random
import shutil
import subprocess
import sys
from pathlib import Path
from statistics import NormalDist

import numpy as np
import tomli_w
import torch
from numpy.linalg import norm

import turncoat

torch.set_num_threads(1)
STEPS, CLASSES = 9, 4
LION = """import numpy as np
def update(model, gradient, slots, rate, step, mix=0.5):
    slots[0] = mix * slots[0] + gradient
    return model - rate * slots[0] / (1 + 1 / step)
"""
SEND = """def send(gradient, slots, step, worker):
    slots[0] += gradient
    sent = slots[0] * (0.5 + 0.01 * worker + 0.02 * step)
    slots[0] -= sent
    return sent
"""
TRUST = """import numpy as np
def defend(rows, workers, state, start, step, f):
    for w, row in zip(workers, rows):
        state[int(w)] = 0.5 * state.get(int(w), 1.0) + float(np.linalg.norm(row - start))
    trust = np.array([1 / (state[int(w)] + 0.1 * f + 0.01 * step) for w in workers])
    return trust @ rows / trust.sum()
"""
MODEL = """from torch import nn
class Net(nn.Sequential):
    pass
def build(shape, classes, width):
    return Net(nn.Linear(shape[0], width), nn.ReLU(), nn.Linear(width, classes))
"""
RULES = "mean centered_clip norm_clip median trimmed_mean mean_around_median geometric_median krum multi_krum"
RULES += " bulyan fltrust foolsgold dnc caf own own"


def draw(r):
    n = r.randint(13, 22)
    spec = {"workers": n, "steps": STEPS, "seed": r.randrange(99), "evaluate_every": 1}
    spec["data"] = {"name": "arrays", "path": "d.npz", "split": "groups", "normalize": False}
    spec["data"]["batch"] = r.choice([1, 3, 70])
    width = r.choice([7, 90, 300])
    spec["model"] = r.choice([{"hidden": [width]}] * 2 + [{"file": "model.py", "width": width}])
    spec["audit"] = {"expel": False, "key": "k", "peers": 1, "spot": 1}
    spec["exchange"] = {"late": "wait", "encoding": "float32"}
    o = r.choice(
        [
            {},
            {"momentum": 0.6},
            {"momentum": 0.6, "nesterov": True},
            {"name": "adamw", "eps": 1e-3},
            {"file": "opt.py", "slots": 1},
        ]
    )
    o |= {"rate": 0.01 if "name" in o else 0.1, "worker_momentum": r.choice([0, 0.5, 0.9])}
    if "file" not in o and r.random() < 0.4:
        o["weight_decay"] = 0.05
    if r.random() < 0.6:
        o |= {
            "schedule": r.choice(["linear", "cosine", "step"]),
            "decay_steps": 12,
            "floor": r.choice([0, 0.2]),
        }
    elif r.random() < 0.5:
        o["warmup"] = 6
    spec["optimizer"], w = o, {}
    for more in (
        {"local_steps": 3, "local_rate": 0.02},
        {"clip": 1.5},
        {"participation": 0.8},
        {"file": "send.py", "slots": 1},
    ):
        if r.random() < 0.3:
            w |= more
    spec["worker"] = w
    name = r.choice(RULES.split())
    d = ({"file": "trust.py"} if name == "own" else {"name": name}) | {
        "f": r.choice([1, 2]) if name != "bulyan" else 1
    }
    if name == "fltrust":
        d["root_size"] = n
    if name == "geometric_median":
        d |= {"iterations": 100, "tolerance": 1e-9, "smoothing": 1e-6}
    if name.endswith("clip") and r.random() < 0.5:
        d["radius"] = 0.2
    stages = ["nnm", "arc", "norm_clip"]
    if name in ("mean", "median", "trimmed_mean", "centered_clip", "norm_clip"):
        stages.append({"name": "bucketing", "shuffle": False})
    d["before"] = r.sample(stages, r.choice([0, 0, 1, 2]))
    spec["defense"] = d
    a = r.choice(
        [
            {"name": "alie", "z": 1.2},
            {"name": "alie"},
            {"name": "ipm"},
            {"name": "sign_flip", "factor": 2},
            {"name": "label_flip"},
            {"name": "label_flip", "via": "data"},
            {"name": "mimic", "victim": 3},
            {"name": "mimic", "victim": "farthest"},
            {"name": "min_max", "direction": "mean"},
            {"name": "min_sum"},
            {"name": "rop", "z": 0.3, "angle": 120, "relocation": 0.5},
            {"name": "backdoor", "portion": 1.0, "target": 1, "factor": 2},
            {"name": "backdoor", "portion": 1.0, "target": 1, "via": "data"},
        ]
    )
    a["count"] = 3
    if "via" not in a:
        a |= r.choice(
            [
                {},
                {},
                {"from_step": 3, "to_step": 7},
                {"period": 3, "burst": 2},
                {"chance": 0.6},
                {"strikers": 2},
            ]
        )
    spec["attack"] = [a] if r.random() < 0.8 else []
    return spec


def shorten(x, to):
    return x * np.minimum(1, to / norm(x, axis=1).clip(1e-300))[:, None]


def squares(x):
    return ((x[:, None] - x[None]) ** 2).sum(2)


def scores(x, k):
    return np.sort(squares(x), 1)[:, 1 : k + 1].sum(1)


def around(x, k):
    x = np.sort(x, 0)
    return np.take_along_axis(x, np.argsort(abs(x - np.median(x, 0)), 0, kind="stable")[:k], 0).mean(0)


def defend(d, x, ids, start, state, root, step):
    f = d["f"]
    for stage in d["before"]:
        m = len(x)
        if stage == "nnm":
            x = x[np.sort(np.argsort(squares(x), 1, kind="stable")[:, : m - f], 1)].mean(1)
        elif stage == "arc":
            x = shorten(x, np.sort(norm(x, axis=1))[m - 1 - 2 * f * (m - f) // m])
        elif stage == "norm_clip":
            x = shorten(x, np.median(norm(x, axis=1)))
        else:
            x = np.array([x[i : i + 2].mean(0) for i in range(0, m, 2)])
    m = len(x)
    match d.get("name"):
        case None:
            exec(TRUST, own := {})
            return own["defend"](x, ids, state, start, step, f)
        case "mean":
            return x.mean(0)
        case "median":
            return np.median(x, 0)
        case "trimmed_mean":
            return np.sort(x, 0)[f : m - f].mean(0)
        case "mean_around_median":
            return around(x, m - f)
        case "norm_clip":
            return shorten(x, d.get("radius", np.median(norm(x, axis=1)))).mean(0)
        case "centered_clip":
            radius = d.get("radius", np.median(norm(x - start, axis=1)))
            for _ in range(3):
                start = start + shorten(x - start, radius).mean(0)
            return start
        case "geometric_median":
            v = np.median(x, 0)
            for _ in range(100):
                w = 1 / norm(x - v, axis=1).clip(1e-6)
                v = w @ x / w.sum()
            return v
        case "krum":
            return x[scores(x, m - f - 2).argmin()]
        case "multi_krum":
            return x[scores(x, m - f - 2).argsort(kind="stable")[: m - f]].mean(0)
        case "bulyan":
            left, taken = list(range(m)), []
            for _ in range(m - 2 * f):
                taken.append(left.pop(scores(x[left], max(1, len(left) - f - 2)).argmin()))
            return around(x[taken], m - 4 * f)
        case "fltrust":
            r = root()
            unit = x / norm(x, axis=1)[:, None].clip(1e-300)
            w = (unit @ r).clip(0)
            return w @ unit * norm(r) / (w.sum() or 1)
        case "foolsgold":
            for i, row in zip(ids, x, strict=True):
                state[i] = state.get(i, 0) + row
            h = np.array([state[i] / norm(state[i]) for i in ids])
            c = h @ h.T * (1 - np.eye(m))
            v = c.max(1)
            a = 1 - np.where(v[None] > v[:, None], c * v[:, None] / v[None].clip(1e-300), c).max(1)
            a[a < 1e-6] = 0
            with np.errstate(all="ignore"):
                a /= a.max() or 1
                w = (np.log(a / (1 - a)) + 0.5).clip(0, 1)
            return w @ x / (w.sum() or 1)
        case "dnc":
            c = x - x.mean(0)
            return x[np.argsort(abs(np.linalg.eigh(c @ c.T)[1][:, -1]))[: m - f]].mean(0)
        case "caf":
            w, best = np.ones(m), (np.inf, None)
            while w.sum() >= m - 2 * f:
                mean = w @ x / w.sum()
                _, s, v = np.linalg.svd((x - mean) * np.sqrt(w / w.sum())[:, None], full_matrices=False)
                best = min(best, (s[0], mean), key=lambda each: each[0])
                tau = ((x - mean) @ v[0]) ** 2
                w = (w * (1 - tau / tau[w > 1e-12].max())).clip(0)
            return best[1]


def craft(a, seen, start, n, f):
    mu, sigma = seen.mean(0), seen.std(0, ddof=1)
    match a["name"]:
        case "alie":
            share = max((n - n // 2 - 1) / (n - f), 0.5 + 0.5 / (n - f))
            return mu - a.get("z", NormalDist().inv_cdf(share)) * sigma
        case "ipm":
            return -2 * mu
        case "mimic":
            return seen[3 if a["victim"] == 3 else norm(seen - mu, axis=1).argmax()]
        case "rop":
            r = 0.9 * start + 0.1 * mu
            p, angle = 1 - r * r.sum() / (r @ r), math.radians(120)
            return (start + mu) / 2 + 0.3 * (math.sin(angle) * p / norm(p) + math.cos(angle) * r / norm(r))
    way, how = (-mu, np.max) if a["name"] == "min_max" else (-sigma, np.sum)
    limit, low, high = how(squares(seen), 1).max(), 0, 1e4
    for _ in range(60):
        mid = (low + high) / 2
        low, high = (mid, high) if how(((seen - mu - mid * way) ** 2).sum(1)) <= limit else (low, mid)
    return mu + low * way


def rate(o, step):
    t, floor = (step - 1) / 12, o.get("floor", 0)
    shares = {
        None: 1,
        "linear": floor + (1 - floor) * (1 - t),
        "step": max(floor, 0.1 ** ((step > 6) + (step > 9))),
        "cosine": floor + (1 - floor) * (1 + math.cos(math.pi * t)) / 2,
    }
    return o["rate"] * shares[o.get("schedule")] * min(1, step / o.get("warmup", 1))


def train(spec, first, lines, attackers, data):
    """Yields each step's model and figures."""
    o, w, n = spec["optimizer"], spec["worker"], spec["workers"]
    a = (spec["attack"] or [{"name": ""}])[0]
    x, y = data["train_x"].astype(float), data["train_y"]

    def logits(p, x):
        parts = [v.view(t.shape) for v, t in zip(p.split([t.numel() for t in first]), first, strict=True)]
        return (torch.tensor(x) @ parts[0].T + parts[1]).relu() @ parts[2].T + parts[3]

    def gradient(x, y):
        p, total, losses = model.detach().clone(), 0, []
        for _ in range(w.get("local_steps", 1)):
            loss = torch.nn.functional.cross_entropy(logits(p.requires_grad_(), x), torch.tensor(y))
            [g] = torch.autograd.grad(loss, p)
            p, total = p.detach() - 0.02 * g, total + g.numpy()
            losses.append(loss.item())
        return total / len(losses), np.mean(losses)

    model = torch.cat([t.flatten() for t in first]).double()
    beta, size = o["worker_momentum"], len(model)
    if "name" in o:
        opt = torch.optim.AdamW(
            [model], betas=(0.0 if beta else 0.9, 0.999), eps=1e-3, weight_decay=o.get("weight_decay", 0.01)
        )
    else:
        opt = torch.optim.SGD(
            [model], **{k: o[k] for k in ("momentum", "nesterov", "weight_decay") if k in o}
        )
    exec(LION + SEND, own := {})
    sent, slots, kept, start, state = (
        np.zeros((n, size)),
        np.zeros((n, 1, size)),
        np.zeros((1, size)),
        np.zeros(size),
        {},
    )
    for step, line in enumerate(lines, 1):
        ids, liars, losses = sorted(line.get("drawn") or range(n)), [], []
        for i in ids:
            name = a["name"] if i in line["struck"] else ""
            if name not in ("", "sign_flip", "label_flip", "backdoor"):
                liars.append(i)
                continue
            xi, yi = x[[i]], y[[i]]
            if name == "label_flip":
                yi = CLASSES - 1 - yi
            if name == "backdoor":
                xi[:, :4], yi[:] = 3, 1
            g, loss = gradient(xi, yi)
            losses += [loss] * (i not in attackers)
            if "clip" in w:
                g = shorten(g[None], 1.5)[0]
            if "file" in w:
                g = own["send"](g, slots[i], step, i)
            if name:
                g = g * a.get("factor", 1) * (-1 if name == "sign_flip" else 1)
            sent[i] = beta * sent[i] + (1 - beta) * g
        if liars:
            sent[liars] = craft(
                a,
                sent[[i for i in ids if i not in attackers]],
                start,
                len(ids),
                len(set(ids) & set(attackers)),
            )
            slots[liars] = 0
        start = defend(spec["defense"], sent[ids], ids, start, state, lambda: gradient(x, y)[0], step)
        if "file" in o:
            model = torch.tensor(own["update"](model.numpy(), start, kept, rate(o, step), step))
        else:
            opt.param_groups[0]["lr"], model.grad = rate(o, step), torch.tensor(start)
            opt.step()
        tx, ty = data["test_x"].astype(float), torch.tensor(data["test_y"])
        figures = {
            "train_loss": np.mean(losses),
            "distance": norm(start - sent[[i for i in ids if i not in attackers]].mean(0)),
            "loss": torch.nn.functional.cross_entropy(logits(model, tx), ty).item(),
            "accuracy": (logits(model, tx).argmax(1) == ty).double().mean().item(),
        }
        if a["name"] == "backdoor":
            tx[:, :4] = 3
            figures["backdoor_rate"] = (logits(model, tx).argmax(1) == 1)[ty != 1].double().mean().item()
        yield model, figures


def case(number, command):
    r, g = random.Random(number), np.random.default_rng(number)
    spec = draw(r)
    n = spec["workers"]
    y = np.arange(n + 301) % CLASSES
    x = (g.normal(size=(len(y), 12)) + g.normal(size=(CLASSES, 12))[y]).astype("f4")
    data = {"train_x": x[:n], "train_y": y[:n], "train_group": np.arange(n), "test_x": x[n:], "test_y": y[n:]}
    np.savez("d.npz", **data)
    for name, text in {
        "opt.py": LION,
        "send.py": SEND,
        "trust.py": TRUST,
        "model.py": MODEL,
        "s.toml": tomli_w.dumps(spec),
    }.items():
        Path(name).write_text(text)
    way = r.choice(["whole", "whole", "extend"]) if spec["attack"] else "branch"
    calls = {
        "whole": ["a"],
        "extend": ["a --set steps=4", "a"],
        "branch": ["a --set steps=4", "b --from a@4 --set steps=5"],
    }[way]
    for call in calls:
        words = (
            f"turncoat {command} s.toml {'--machines 3' if command == 'run' else '--cores 1'} --out {call}"
        )
        done = subprocess.run(words.split(), capture_output=True, text=True)
        if done.returncode:
            return f"EXIT {done.returncode} {way} {(done.stderr + done.stdout)[-400:]} {spec}"
    folders = "ab" if way == "branch" else "a"
    lines = [json.loads(each) for f in folders for each in Path(f, "metrics.jsonl").read_text().splitlines()]
    run = turncoat.Run("a")
    first = list(run.state_dict(0).values())
    for step, (line, (_, figures)) in enumerate(
        zip(lines, train(spec, first, lines, run.summary.attackers, data), strict=True), 1
    ):
        if line["bound"] is not None and line["distance"] > line["bound"]:
            return f"OVER BOUND {spec}"
        for key, mine in figures.items():
            if abs(line[key] - mine) > (
                0.005 if key in ("accuracy", "backdoor_rate") else 1e-4 * abs(mine) + 2e-6
            ):
                return f"DIFFERS {way} step {step} {key} {line[key]} {mine} " + str(
                    {k: spec[k] for k in ("workers", "optimizer", "worker", "defense", "attack")}
                )
    return f"ok {way}"


for number in range(int(sys.argv[2]), int(sys.argv[3])):
    (folder := Path(sys.argv[1], str(number))).mkdir(parents=True)
    os.chdir(folder)
    print(number, verdict := case(number, (sys.argv[4:] or ["simulate"])[0]), flush=True)
    if verdict.startswith("ok"):
        shutil.rmtree(folder)
