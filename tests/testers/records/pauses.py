#!/usr/bin/env python
"""A job is paused for newcomers again and again, and a machine fails at each pause. At the last it is
cancelled. Exits 1 unless it commits nothing while paused, always resumes, and has `simulate`'s models."""

import json
import signal
import sys
import time

import jobs as kinds
import net

FAULTS = sys.argv[1:] or ["kill", "cut", "remove", "killall", "pause"]


def models(run):
    return [json.loads(row)["model_hash"] for row in (run / "steps.jsonl").read_text().splitlines()]


def deal(cluster, kind):
    """Returns what ends the fault."""
    if kind == "cut":
        cluster.net("cut", [cluster.drop(*pair) for k in range(3) for pair in ((k, 3), (3, k))])
        return lambda: cluster.net("cut")
    if kind == "pause":
        cluster.signal(3, signal.SIGSTOP)
        return lambda: cluster.signal(3, signal.SIGCONT)
    if kind == "remove":
        cluster.ask(0, "PUT", "/api/machines/3/removal")
        return lambda: [
            cluster.ask(0, "DELETE", "/api/machines/3/removal"),
            cluster.kill(3),
            cluster.start(3),
        ]
    for k in range(4) if kind == "killall" else [3]:
        cluster.kill(k)
    for k in range(3) if kind == "killall" else []:
        cluster.start(k)
    return lambda: cluster.start(3)


def main(cluster, tmp):
    kinds.write_data(tmp)
    spec = {
        "workers": 8,
        "steps": 100_000,
        "model": {"name": "resnet", "depth": 8},
        "data": {"name": "arrays", "path": str(tmp / "images.npz"), "batch": 4},
        "exchange": {"late": "wait"},
        "audit": {"key": "pauses", "expel": False},
        "attack": [{"name": "alie", "ids": [0, 7]}],
        "storage": {"aggregates_mb": 0, "inputs_every": 100},
    }
    [job], holds = cluster.submit(spec, token=cluster.token("first"), machines=4), []
    for turn, kind in enumerate(FAULTS):
        cluster.until(job, lambda seen: seen["state"] == "running", 60)
        [rival] = cluster.submit(spec, token=cluster.token(f"new{turn}"), machines=4)
        cluster.until(job, lambda seen: seen["state"] == "paused", 60)
        heal = deal(cluster, kind)
        step = cluster.until(job, lambda seen: seen["state"] == "paused", 60)["step"]
        time.sleep(4)
        holds.append(cluster.until(job, lambda seen: seen["step"] > 0)["step"] == step)
        is_last = turn == len(FAULTS) - 1
        for each in [job, rival] if is_last else [rival]:
            assert cluster.cli("cancel", each).returncode == 0
        time.sleep(2)
        heal()
        if not is_last:
            holds.append(
                cluster.until(job, lambda seen, s=step: seen["step"] > s, 30, must=False)["step"] > step
            )
        print(time.strftime("%T"), kind, "at step", step, holds)
    assert cluster.cli("fetch", job, "--out", tmp / "run").returncode == 0
    kinds.write_spec(spec | {"steps": step}, tmp / "spec.toml")
    cluster.cli("simulate", tmp / "spec.toml", "--out", tmp / "sim")
    holds += [models(tmp / "run") == models(tmp / "sim"), cluster.cli("verify", tmp / "run").returncode == 0]
    print(holds)
    return int(not all(holds))


net.show(main, 4, cores=0.2)
