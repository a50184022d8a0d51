"""The specs that the pool's researchers submit. Their plug-ins are those of examples/."""

import os
import random
import tomllib
from pathlib import Path
from typing import Any

EXAMPLES = Path(__file__).parents[3] / "examples"
MAIN_MACHINES = 4
ENDLESS = 20_000  # steps of a job that is cancelled
EVALUATE_EVERY = 25  # steps of a small job
SCRIPTED_EVERY = 8  # small jobs, of which one kills a worker of its own
KEY = "so that a job and its simulation draw alike"
OWN_DEFENSES: list[dict[str, Any]] = [
    {"file": "nearest_mean.py"},
    {"name": "flame"},
    {"file": "centered_clip.py", "iterations": 2},
    {"name": "rlr"},
    {"name": "fldetector"},
]
DEFENSES = [*OWN_DEFENSES, {"name": "median"}, {"name": "multi_krum"}, {"name": "centered_clip"}]
ATTACKS = ["alie", "ipm", "sign_flip", "label_flip", "false_accuser", "bad_owner", "equivocate", "min_max"]

Tables = dict[str, Any]


def _spec(workers: int, steps: int, hidden: list[int], defense: Tables, attack: Tables, late: str) -> Tables:
    return {
        "workers": workers,
        "steps": steps,
        "model": {"hidden": hidden},
        "data": {"batch": 8},
        "optimizer": {"rate": 0.01, "worker_momentum": 0.9},
        "defense": defense,
        "audit": {"peers": 4, "spot": 2, "key": KEY, "expel": "count" in attack},
        "exchange": {"late": late},
        "attack": [attack],
    }


def main_job(steps: int) -> Tables:
    return tomllib.loads((EXAMPLES / "main.toml").read_text()) | {"steps": steps}


def wide_job() -> Tables:
    """Its batch grows with the pool's cores, so that it computes long enough to gain from more."""
    cores = len(os.sched_getaffinity(0))
    spec = _spec(256, ENDLESS, [128], OWN_DEFENSES[0], {"name": "alie", "share": 0.2}, "drop")
    return spec | {
        "name": "wide",
        "data": {"batch": 8 * cores},
        "optimizer": {"rate": 0.002, "worker_momentum": 0.9},
    }


def own_job(number: int) -> Tables:
    """For four machines, so that it outlives the loss of one."""
    defense, late = OWN_DEFENSES[number % len(OWN_DEFENSES)], ("wait", "drop")[number % 2]
    spec = _spec(24, 300, [32], defense, {"name": "alie", "share": 0.2}, late)
    return spec | {"name": f"own-{number}", "seed": number}


def small_job(name: str, draw: random.Random) -> Tables:
    attack = {"name": draw.choice(ATTACKS), "count": 1, "from_step": draw.randint(1, 10)}
    workers, steps, late = draw.choice([16, 24]), draw.randint(30, 120), draw.choice(["wait", "drop"])
    spec, seed = _spec(workers, steps, [16], draw.choice(DEFENSES), attack, late), draw.randrange(1000)
    scripted = [{"action": "kill", "target": "worker", "step": 12}] * (seed % SCRIPTED_EVERY == 0)
    return spec | {"name": name, "seed": seed, "evaluate_every": EVALUATE_EVERY, "fault": scripted}


def plugins_of(spec: Tables) -> dict[str, bytes]:
    name = spec["defense"].get("file")
    return {name: (EXAMPLES / name).read_bytes()} if name else {}
