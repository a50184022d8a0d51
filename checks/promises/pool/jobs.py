"""The specs that the pool's researchers submit. All plug-ins but one are those of examples/."""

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
NOTING = "noting_worker.py"
PHASES = ["send", "seal", "audit", "combine", "commit", "apply"]
HOST_FAULTS: list[dict[str, Any]] = [
    {"action": "kill", "target": "host", "seconds": 6},
    {"action": "pause", "target": "host", "seconds": 2},
    {"action": "terminate", "target": "host"},
    {"action": "kill", "target": "leader"},
]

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


def _noting(spec: Tables) -> Tables:
    return spec | {"outputs": ["notes"], "worker": {"file": NOTING}}


def long_job(name: str) -> Tables:
    spec = _spec(16, ENDLESS, [32], {"name": "median"}, {"name": "alie", "share": 0.1}, "drop")
    return _noting(spec) | {"name": name, "optimizer": {"rate": 0.002}, "storage": {"inputs_every": 100}}


def _script(steps: int, draw: random.Random) -> list[Tables]:
    def at(first: int, last: int) -> Tables:
        return {"step": draw.randint(first, last), "phase": draw.choice(PHASES)}

    where = draw.choice([{}, {}, {"machine": "all"}, {"machine": "leader"}])
    others = {"target": draw.choice(["worker", "worker", "referee"]), "count": draw.choice([1, 3])}
    return [
        {"action": "kill", "target": "host", **where, **at(5, steps // 2)},
        draw.choice(HOST_FAULTS) | at(steps // 2 + 1, steps),
        {"action": "kill", "every": draw.choice([7, 19]), **others, **at(2, 11)},
    ]


def varied_job(name: str, draw: random.Random, number: int) -> Tables:
    """By its number it has no liar, strikes its own hosts, or has outputs. Most checkpoints are thinned."""
    spec = small_job(name, draw)
    spec["storage"] = {
        "snapshot_every": 5,
        "keep_every": 20,
        "inputs_every": draw.choice([10, 25]),
        "ended_mb": 0,
    }
    if number % 4 == 0:
        spec |= {"attack": [], "exchange": {"late": "wait"}}
    if number % 3 == 1:
        spec["fault"] = _script(spec["steps"], draw)
    return _noting(spec) if number % 2 else spec


def plugins_of(spec: Tables) -> dict[str, bytes]:
    paths = [EXAMPLES / name] if (name := spec["defense"].get("file")) else []
    paths += [Path(__file__).with_name(NOTING)] if "outputs" in spec else []
    return {path.name: path.read_bytes() for path in paths}
