"""How many small cells of sweeps the queue ends in an hour, beside `simulate` on the same cores.

The cells are those of examples/study.toml, each with a seed of its own. Every one runs to its end.

    taskset -c 0-7 python bench/queue/cells.py --cells 80 --researchers 1 40
"""

import argparse
import os
import statistics
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import psutil
import tomli_w
from harness import PATIENCE_S, admin_of, local_cluster, turncoat

from turncoat import Client

DEFENSES = ["mean", "trimmed_mean", "centered_clip", "geometric_median", "multi_krum"]
ATTACKS: list[dict[str, Any]] = [
    {"name": "alie", "z": 1.5},
    {"name": "ipm", "factor": 10},
    {"name": "min_max"},
    {"name": "sign_flip", "factor": 5},
    {"name": "label_flip", "via": "data"},
]


def cell(number: int) -> dict[str, Any]:
    return {
        "seed": number,
        "workers": 40,
        "steps": 300,
        "model": {"hidden": [32]},
        "data": {"among": "all"},
        "optimizer": {"rate": 0.3, "warmup": 20, "schedule": "cosine"},
        "audit": {"peers": 3, "spot": 1, "key": "study"},
        "storage": {"aggregates_mb": 0},
        "defense": {"name": DEFENSES[number % 5]},
        "attack": [ATTACKS[(number + number // 5) % 5] | {"share": 0.25}],
    }


def simulated_an_hour(count: int) -> float:
    """One on each core, without the ragged end."""
    with tempfile.TemporaryDirectory() as scratch:

        def took_s(number: int) -> float:
            (spec := Path(scratch, f"{number}.toml")).write_text(tomli_w.dumps(cell(number)))
            began = time.monotonic()
            turncoat("simulate", spec, "--out", spec.with_suffix(""), "--cores", 1).check_returncode()
            return time.monotonic() - began

        with ThreadPoolExecutor(cores := len(os.sched_getaffinity(0))) as pool:
            return 3600 * cores / statistics.fmean(pool.map(took_s, range(count)))


def busy_s() -> float:
    times = psutil.cpu_times(percpu=True)
    return sum(times[core].user + times[core].nice + times[core].system for core in os.sched_getaffinity(0))


def queued_an_hour(count: int, researchers: int) -> float:
    with local_cluster(None) as folder:
        admin = admin_of(folder)
        people = [Client(folder, admin.add_token(f"r{k}"), patience_s=PATIENCE_S) for k in range(researchers)]

        def submit(k: int) -> list[str]:
            return [job for n in range(k, count, researchers) for job in people[k].submit(cell(n))]

        began, busy_before_s, paused = time.time(), busy_s(), set[str]()
        with ThreadPoolExecutor(8) as pool:
            submitted = pool.map(submit, range(researchers))
            while len(jobs := admin.queue()) < count or not all(job.over for job in jobs):
                paused.update(job.id for job in jobs if job.state == "paused")
                time.sleep(1)
        took_s, cells = time.time() - began, list(submitted)
        print(f"  {Counter(job.state for job in jobs)}, {len(paused)} paused", end=", ")
        busy = (busy_s() - busy_before_s) / took_s
        print(f"widths {Counter(len(job.machines) for job in jobs)}, {busy:.1f} cores busy")
        by_id = {job.id: job for job in jobs}
        firsts = {key: next(u.steps[0].time for u in admin.follow(key) if u.steps) for key in by_id}
        starts_s = [firsts[job.id] - (job.started or 0) for job in jobs]
        last_first = max(firsts[own[0]] for own in cells)
        early = sum(firsts[key] < last_first for own in cells for key in own[1:])
        print(
            f"  a start took {statistics.median(starts_s):.1f} s; {early} later cells came before a first one"
        )
        return 3600 * sum(job.state == "finished" for job in jobs) / took_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cells", type=int, default=80)
    parser.add_argument("--simulated", type=int, default=25)
    parser.add_argument("--researchers", type=int, nargs="*", default=[1, 40])
    flags = parser.parse_args()
    print(f"simulate: {(simulated := simulated_an_hour(flags.simulated)):.0f} cells an hour", flush=True)
    for researchers in flags.researchers:
        queued = queued_an_hour(flags.cells, researchers)
        print(
            f"from {researchers}: {queued:.0f} cells an hour, {queued / simulated:.0%} of simulate",
            flush=True,
        )


if __name__ == "__main__":
    main()
