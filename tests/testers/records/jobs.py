"""Random specs of every kind that 0.6.0 takes, and their data."""

import base64
import json
from collections import Counter
from pathlib import Path

import numpy as np

PLUGINS = Path(__file__).resolve().parent / "plugins"


def write_data(out):
    r = np.random.default_rng(0)
    x = r.normal(size=(3000, 96)).astype("f4")
    np.savez(out / "data.npz", x=x, y=x[:, :10].argmax(1))
    x = r.normal(size=(1200, 1, 8, 8)).astype("f4")
    np.savez(out / "images.npz", x=x, y=x.sum(3)[:, 0, :4].argmax(1))
    (np.cumsum(r.integers(0, 3, 40000)) % 50).astype("u2").tofile(out / "tokens.bin")
    (out / "text.txt").write_text(" ".join(r.choice(["the", "cat", "sat", "on", "a", "mat."], 6000)))


CRAFTED = [
    {"name": "alie"},
    {"name": "alie", "z": "tuned"},
    {"name": "alie", "z": 1.5, "sees": "coalition"},
    {"name": "alie", "z": 1, "jitter": 0.1},
    {"name": "sleeper", "strikers": [1, 2]},
    {"name": "ipm", "factor": 2},
    {"name": "ipm", "factor": "tuned"},
    {"name": "min_max"},
    {"name": "min_sum"},
    {"name": "fang_trim"},
    {"name": "fang_krum"},
    {"name": "mimic"},
    {"name": "mimic", "victim": "farthest"},
    {"name": "center"},
    {"name": "rop"},
    {"name": "random_direction", "fresh": True, "factor": 2},
    {"name": "delayed", "delay": 7},
    {"file": "sparse_attack.py"},
    {"file": "wary_attack.py"},
]
OWN = [{"name": "sign_flip"}, {"name": "gaussian", "sigma": 0.05}, {"name": "not_finite"}]
LABELS = [
    {"name": "label_flip"},
    {"name": "label_flip", "via": "data"},
    {"name": "backdoor", "size": 2},
    {"name": "backdoor", "via": "data", "size": 2},
]
PROTOCOL = [
    {"name": "bad_owner"},
    {"name": "bad_owner", "error": "bit"},
    {"name": "false_accuser"},
    {"name": "false_accuser", "evidence": "forged"},
    {"name": "false_accuser", "evidence": "replayed"},
    {"name": "cover_up"},
    {"name": "equivocate"},
    {"name": "equivocate", "first": "false"},
    {"name": "flood"},
    {"name": "slow", "lateness": 0.3},
    {"name": "rush"},
]
ABSENT = [{"name": "withhold"}, {"name": "silent"}, {"name": "equivocate", "first": "unsent"}]
DEFENSES = [
    {"name": n}
    for n in [
        "norm_clip",
        "median",
        "trimmed_mean",
        "mean_around_median",
        "geometric_median",
        "krum",
        "multi_krum",
        "bulyan",
        "fltrust",
        "foolsgold",
        "dnc",
        "signguard",
        "caf",
    ]
] + [
    {"name": "trimmed_mean", "before": ["nnm"]},
    {"name": "median", "before": ["arc", "bucketing"]},
    {"scope": "slice"},
    {"file": "winsorized_mean.py"},
    {"file": "foolsgold.py", "features": 64},
    {"file": "fltrust.py"},
]
DEALT = Counter()


def next_attack(rng, pool):
    """One of those dealt least, so that even a short load has every attack."""
    attack = min(rng.sample(pool, len(pool)), key=lambda a: DEALT[a.get("name") or a["file"]])
    DEALT[attack.get("name") or attack["file"]] += 1
    return attack


def make_spec(rng, name, out, steps, wait=0.65, skip=()):
    n = rng.choice([9, 10, 12, 13])
    late = "wait" if rng.random() < wait else "drop"
    s = {
        "name": name,
        "seed": rng.randrange(1000),
        "workers": n,
        "steps": rng.choice(steps),
        "optimizer": {"rate": 0.02},
        "audit": {"peers": 2, "spot": rng.choice([0.1, 1]), "key": name, "expel": rng.random() < 0.5},
        "exchange": {"late": late},
    }

    def arrays(f):
        return {"name": "arrays", "path": str(out / f), "batch": 8}

    kind = rng.choice(
        ["mlp"] * 5 + ["bn", "bn", "resnet", "cnn", "text", "tokens", "plugin", "regression", "spiral"]
    )
    s["model"], s["data"] = {
        "mlp": ({"hidden": [rng.choice([8, 24, 200])]}, arrays("data.npz")),
        "bn": ({"file": "bn_model.py"}, arrays("data.npz")),
        "resnet": (
            {"name": "resnet", "depth": 8},
            arrays("images.npz") | {"batch": 4, "augment": ["crop", "flip"]},
        ),
        "cnn": ({"name": "cnn", "channels": [4], "hidden": [8], "dropout": 0.1}, arrays("images.npz")),
        "text": (
            {"name": "transformer", "width": 16, "layers": 1, "heads": 2},
            {"name": "text", "path": str(out / "text.txt"), "context": 8, "batch": 2},
        ),
        "tokens": (
            {"name": "transformer", "width": 16, "layers": 1, "heads": 2, "dropout": 0.1},
            {"name": "tokens", "path": str(out / "tokens.bin"), "context": 8, "batch": 2, "test_tokens": 512},
        ),
        "plugin": ({"file": "residual_model.py", "width": 16, "depth": 1}, arrays("data.npz")),
        "regression": (
            {"hidden": [16]},
            {"file": "clinics_data.py", "task": "regression", "split": "groups"},
        ),
        "spiral": ({"hidden": [32, 16]}, {"file": "spiral_data.py", "points": 2000}),
    }[kind]
    if kind in ("mlp", "bn") and rng.random() < 0.3:
        s["data"]["split"] = "dirichlet"
    if kind == "plugin" and rng.random() < 0.5:
        s["loss"] = {"file": "focal_loss.py"}
    if kind in ("mlp", "bn", "plugin") and rng.random() < 0.2:
        s["metric"] = [rng.choice([{"file": "calibration_metric.py"}, {"name": "accuracy_by_class"}])]
    w = {}
    if rng.random() < 0.25:
        w |= {"local_steps": 2, "local_rate": 0.01}
    if rng.random() < 0.35:
        w["participation"] = rng.choice([0.5, 0.75])
    if rng.random() < 0.15:
        w |= {"clip": 1.0, "noise": 0.001}
    if rng.random() < 0.12:
        w |= {"file": "top_k.py", "slots": 1, "share": 0.2}
    if w:
        s["worker"] = w
    r = rng.random()
    if r < 0.2:
        s["optimizer"] = {"name": "adamw", "rate": 0.001, "schedule": "cosine", "warmup": 5}
    elif r < 0.3:
        s["optimizer"] = {"file": "lion_optimizer.py", "slots": 1, "rate": 0.0005}
    elif r < 0.4:
        s["optimizer"] |= {"rate": 0.005, "momentum": 0.9, "worker_momentum": 0}
    if rng.random() < 0.55:
        s["defense"] = dict(rng.choice(DEFENSES))
    if rng.random() < 0.5:
        s["exchange"]["encoding"] = rng.choice(["int8", "int8", "float32"])
    pool = CRAFTED + OWN + PROTOCOL + LABELS * (kind != "regression") + ABSENT * 2 * (late == "drop")
    pool = [a for a in pool if a.get("name") not in skip]
    s["attack"] = []
    for count in rng.choice([[], [2], [2], [2], [2], [1, 1], [1, 1]]):
        a = dict(next_attack(rng, pool)) | {"count": count}
        if a.get("via") != "data":
            a |= rng.choice(
                [
                    {},
                    {"from_step": rng.randrange(2, s["steps"])},
                    {"from_step": rng.randrange(2, s["steps"])},
                    {"chance": 0.3},
                    {"period": 40, "burst": 3},
                ]
            )
        if "strikers" in a:
            a["strikers"] = [1, count]
        s["attack"].append(a)
    if (
        "defense" not in s
        and "file" not in w
        and rng.random() < 0.6
        and not any(
            "file" in a
            or "sees" in a
            or "tuned" in a.values()
            or a["name"] in ("mimic", "min_max", "fang_trim")
            for a in s["attack"]
        )
    ):
        s["exchange"] |= {"encoding": "int8", "path": "sums"}
    if rng.random() < 0.6:
        s["storage"] = {
            "aggregates_mb": rng.choice([0, 1, 16]),
            "inputs_every": rng.choice([60, 100, 130, 4000]),
            "snapshot_every": rng.choice([7, 50]),
        }
    if rng.random() < 0.5:
        s["evaluate_every"] = 25
    return s


def crowded(rng, s, out):
    """Four attacks in one job, and each kind of plug-in in turn, so that six jobs have them all."""
    turn = DEALT["jobs"] = DEALT["jobs"] + 1
    for a in s["attack"]:
        DEALT[a.get("name") or a["file"]] -= 1
    s["workers"], s["attack"] = 16, []
    s["exchange"] = {"late": "drop" if turn % 3 == 0 else "wait"}
    s.pop("loss", None)
    s["model"], s["data"] = {"hidden": [16]}, {"name": "arrays", "path": str(out / "data.npz"), "batch": 8}
    if turn % 4 == 1:
        s["model"] = {"file": "bn_model.py"}
    elif turn % 4 == 2:
        s["defense"] = dict(rng.choice([d for d in DEFENSES if "file" in d]))
    elif turn % 4 == 3:
        s["data"] = {"file": "spiral_data.py", "points": 2000}
    pool = CRAFTED + OWN + PROTOCOL + LABELS[: 2 if turn % 4 == 3 else 4] + ABSENT * 4 * (turn % 3 == 0)
    for _ in range(4):
        a = dict(next_attack(rng, pool)) | {"count": 1}
        if a.get("via") != "data":
            a |= rng.choice([{}, {"from_step": rng.randrange(2, s["steps"] // 2)}, {"chance": 0.3}])
        s["attack"].append(a | ({"strikers": [1, 1]} if "strikers" in a else {}))
    return s


def with_faults(rng, s):
    """Scripted faults, so that every job must get momentum back, and more of the features that a replay
    must follow."""
    phases = ["send", "seal", "audit", "combine", "commit", "apply"]

    def at():
        return {"step": rng.randrange(5, s["steps"] + 1), "phase": rng.choice(phases)}

    s["fault"] = [
        {
            "action": "kill",
            "target": "host",
            **rng.choice([{}, {}, {"machine": "all"}, {"machine": "leader"}]),
            **at(),
        },
        rng.choice(
            [
                {"action": "kill", "target": "host", "seconds": 6},
                {"action": "pause", "target": "host", "seconds": 2},
                {"action": "terminate", "target": "host"},
                {"action": "kill", "target": "leader"},
            ]
        )
        | at(),
        {
            "action": "kill",
            "target": rng.choice(["worker", "worker", "referee"]),
            "step": rng.randrange(2, 12),
            "every": rng.choice([7, 19]),
            "count": rng.choice([1, 3]),
            "phase": rng.choice(phases),
        },
    ]
    if rng.random() < 0.4 and s["workers"] >= 9:
        s.setdefault("worker", {})["participation"] = rng.choice([0.5, 0.75])
    if rng.random() < 0.5:
        s["audit"]["expel"] = False
    return s


def packed(rng, s):
    """Aims at what only machines of different addresses do: packed sums, parents and aggregates, at each
    precision."""
    s["exchange"] = {
        "late": s["exchange"]["late"],
        "encoding": "int8",
        "precision": rng.choice(["grid", "grid", "short", "exact"]),
    }
    s["audit"] |= {"peers": 6, "expel": rng.random() < 0.25}
    s["defense"] = rng.choice([{}, {}, {"scope": "slice"}, {"name": "mean"}, {"name": "norm_clip"}])
    if (
        "hidden" in s["model"]
        and "name" not in s["model"]
        and s["data"].get("split") != "groups"
        and "file" not in s.get("worker", {})
    ):
        s["model"]["hidden"] = [rng.choice([64, 600])]
        if rng.random() < 0.6:
            s["workers"] = rng.choice([128, 131])
            for a in s["attack"]:
                a["count"] *= 12
    if not any(
        "file" in a or "sees" in a or "tuned" in a.values() or a["name"] in ("mimic", "min_max", "fang_trim")
        for a in s["attack"]
    ):
        s["exchange"]["path"] = "sums"
    return s


def edges(rng, s):
    """Features that seldom meet, sizes from the least, and values near the ends of their ranges."""
    n = s["workers"] = rng.choice([5, 7, 9, 13, 22])
    s["exchange"].pop("path", None)
    if n < 9:
        s.get("worker", {}).pop("participation", None)
        s["attack"] = [a | {"count": 1} for a in s["attack"][:1] if "strikers" not in a]
        if s.get("defense", {}).get("name") == "bulyan":
            del s["defense"]
    if s["data"].get("split") == "groups":
        del s["data"]["split"]
    if rng.random() < 0.4:
        s.setdefault("worker", {}).update(file="top_k.py", slots=1, share=rng.choice([0.01, 0.2]))
    if s["attack"] and rng.random() < 0.6:
        size = rng.choice([0, 1e-30, 1e-8, 1e6, 1e18, 1e30])
        first = rng.choice(
            [
                {"name": "ipm", "factor": size},
                {"name": "alie", "z": size},
                {"name": "gaussian", "sigma": size},
                {"name": "random_direction", "factor": size},
                {"name": "sign_flip", "factor": size},
                *({"name": k, "sees": "coalition"} for k in ("alie", "ipm", "mimic", "min_max", "fang_trim")),
                {"name": "rop", "sees": "coalition", "jitter": 1e-7},
                {"file": "sparse_attack.py", "sees": "coalition"},
            ]
        )
        when = rng.choice([{}, {"chance": 0.5}, {"period": 5, "burst": 2}, {"to_step": s["steps"] // 2}])
        s["attack"][0] = first | when | {"count": s["attack"][0]["count"]}
        s["audit"]["expel"] = rng.random() < 0.2
    if s["attack"] and rng.random() < 0.4:
        s["attack"].append(rng.choice(PROTOCOL) | {"same_as": 0, "chance": 0.5})
    if rng.random() < 0.15:
        s["compute"] = {"dtype": "bfloat16"}
    s["storage"] = {
        "aggregates_mb": 0,
        "inputs_every": rng.choice([1, 7, s["steps"], 100, 4000]),
        "snapshot_every": rng.choice([1, 7, 50, 170]),
        "keep_every": rng.choice([13, 1000]),
    }
    return s


def files_of(specs):
    text = json.dumps(specs)
    return {
        p.name: base64.b64encode(p.read_bytes()).decode()
        for p in sorted(PLUGINS.glob("*.py"))
        if f'"{p.name}"' in text
    }


def toml(v):
    if isinstance(v, dict):
        return "{" + ", ".join(f"{k} = {toml(x)}" for k, x in v.items()) + "}"
    return "[" + ", ".join(map(toml, v)) + "]" if isinstance(v, list) else json.dumps(v)


def write_spec(spec, file):
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_text("".join(f"{k} = {toml(v)}\n" for k, v in spec.items()))
    for name, data in files_of([spec]).items():
        (file.parent / name).write_bytes(base64.b64decode(data))
