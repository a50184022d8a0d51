"""What a pool does for 40 researchers' sweeps of small cells, on the cores that this process may use.

    taskset -c 0-7 python bench/queue/cells.py              # every row
    taskset -c 0-7 python bench/queue/cells.py idle listing

The cells are those of examples/study.toml, each with a seed of its own. Every part ends by the clock, however
slow the pool is. Parts may run side by side on separate cores. It runs on release 0.7.0 too.
"""

import argparse
import math
import os
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import cache
from pathlib import Path
from typing import Any

import tomli_w
from harness import PATIENCE_S, TURNCOAT, admin_of, local_cluster, turncoat

from turncoat import Client
from turncoat.ledger.cluster import reserve_ports, write_local_cluster
from turncoat.spec import spec_from_dict

DEFENSES = ["mean", "trimmed_mean", "centered_clip", "geometric_median", "multi_krum"]
ATTACKS: list[dict[str, Any]] = [
    {"name": "alie", "z": 1.5},
    {"name": "ipm", "factor": 10},
    {"name": "min_max"},
    {"name": "sign_flip", "factor": 5},
    {"name": "label_flip", "via": "data"},
]
MAIN = Path(__file__).parents[2] / "examples" / "main.toml"
WIDE = {"workers": 256, "steps": 20_000, "model": {"hidden": [512]}, "data": {"batch": 32}}
CORES = sorted(os.sched_getaffinity(0))
RESEARCHERS = 40
TIMED_S, REFRESH_S = 15.0, 2.0
NEWCOMER_S = 30.0  # for which a newcomer's first step is awaited at least
WAITING_JOBS = 2000

Row = tuple[str, str, str]  # what, its figure, and the target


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


@cache
def simulated_an_hour() -> float:
    """One on each core, without the ragged end."""
    with tempfile.TemporaryDirectory() as scratch:

        def took_s(number: int) -> float:
            (spec := Path(scratch, f"{number}.toml")).write_text(tomli_w.dumps(cell(number)))
            began = time.monotonic()
            turncoat("simulate", spec, "--out", spec.with_suffix(""), "--cores", 1).check_returncode()
            return time.monotonic() - began

        with ThreadPoolExecutor(len(CORES)) as pool:
            return 3600 * len(CORES) / statistics.fmean(pool.map(took_s, range(25)))


def researcher(folder: Path, name: str) -> Client:
    return Client(folder, admin_of(folder).add_token(name), patience_s=PATIENCE_S)


def submit_sweeps(folder: Path, count: int, researchers: int) -> list[list[str]]:
    def submit(k: int) -> list[str]:
        specs = [spec_from_dict(cell(n), Path()) for n in range(k, count, researchers)]
        return people[k].submit_all(specs)

    people = [researcher(folder, f"r{k}") for k in range(researchers)]
    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(submit, range(researchers)))


def first_step_at(admin: Client, job: str) -> float:
    return next(update.steps[0].time for update in admin.follow(job) if update.steps)


def steps_per_s(admin: Client, job: str) -> float:
    before, began = admin.job(job).step, time.monotonic()
    time.sleep(TIMED_S)
    return (admin.job(job).step - before) / (time.monotonic() - began)


def until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.5)


def sweeps(flags: argparse.Namespace, researchers: int, limit_s: float) -> Iterator[Row]:
    """A newcomer submits once every researcher has a step and a few cells have ended, or near the end."""
    simulated = simulated_an_hour()
    with local_cluster(None) as folder:
        admin, late = admin_of(folder), researcher(folder, "late")
        cells = submit_sweeps(folder, flags.cells, researchers)
        began = min(job.submitted for job in admin.queue())
        newcomer, sent_at, ahead, paused = "", 0.0, 0, set[str]()
        while True:
            jobs = {job.id: job for job in admin.queue()}
            paused.update(key for key, job in jobs.items() if job.state == "paused")
            ended = sum(job.state in ("finished", "diverged") for job in jobs.values())
            took_s, stepless = time.time() - began, sum(not jobs[own[0]].step for own in cells)
            if newcomer:
                is_over = took_s > limit_s and time.time() - sent_at > NEWCOMER_S
                if is_over or (newcomer in jobs and all(job.over for job in jobs.values())):
                    break
            elif (not stepless and ended > 2) or took_s > limit_s - NEWCOMER_S:
                sent_at, ahead, [newcomer] = time.time(), stepless, late.submit(cell(flags.cells))
            time.sleep(1)
        firsts = {key: first_step_at(admin, key) if job.step else math.inf for key, job in jobs.items()}
    rate, worth = 3600 * ended / took_s, sum(job.step / job.steps for job in jobs.values())
    said = f"{rate / simulated:.0%}: {rate:.0f} against {simulated:.0f}"
    said += f", or {3600 * worth / took_s / simulated:.0%} with the steps of those under way"
    said += f". {ended} of {len(jobs)} ended in {took_s:.0f} s, {len(paused)} paused"
    target = "67%" if researchers == 1 else "60%"
    yield f"Cells an hour from {researchers}, as a share of simulate's", said, target
    if researchers > 1:
        last_first = max(firsts[own[0]] for own in cells)
        early = sum(firsts[key] < last_first for own in cells for key in own[1:])
        said = f"{early}. {researchers - stepless} of {researchers} had a step"
        yield "Later cells that had a step before somebody's first", said, "0"
    waited_s = firsts[newcomer] - sent_at
    said = f"{waited_s:.1f} s" if waited_s < math.inf else f"Over {began + took_s - sent_at:.0f} s"
    said += f", behind {ahead} who had no step yet" if ahead else ""
    yield f"A newcomer's first step beside those of {researchers}", said, "10 s"


def beside_the_main_job(flags: argparse.Namespace) -> Iterator[Row]:
    with local_cluster(None) as folder:
        admin, spec = admin_of(folder), tomllib.loads(MAIN.read_text()) | {"storage": {"aggregates_mb": 256}}
        [main] = researcher(folder, "ann").submit(spec)
        until(lambda: admin.job(main).step > 20)
        alone = steps_per_s(admin, main)
        submit_sweeps(folder, 2 * RESEARCHERS, RESEARCHERS)
        before, began, states = admin.job(main).step, time.monotonic(), Counter[str]()
        while time.monotonic() - began < flags.limit_s / 2:
            states[admin.job(main).state] += 1
            time.sleep(1)
        kept = (admin.job(main).step - before) / (time.monotonic() - began) / alone
        others = [job for job in admin.queue() if job.id != main]
    lost = (states["paused"] + states["starting"]) / states.total()
    said = f"{kept:.0%} of {alone:.1f} steps/s, and paused or starting for {lost:.0%} of the time"
    yield (
        "The main job beside 40 researchers",
        said,
        "Its owner's fair share (1/41), and a tenth lost at most",
    )
    yield "... and their cells meanwhile", f"{sum(job.step for job in others) / 300:.1f} cells' steps", ""


def idle_machines(_: argparse.Namespace) -> Iterator[Row]:
    """Each machine has one core to itself."""
    with tempfile.TemporaryDirectory(prefix="turncoat-") as scratch, ExitStack() as nodes:

        def start(machine: int, *more: object) -> None:
            flags = ["node", "--cluster", file, "--folder", Path(scratch, f"disk{machine}"), *more]
            command = ["taskset", "-c", CORES[machine], *TURNCOAT, *flags]
            node = nodes.enter_context(subprocess.Popen(list(map(str, command)), stderr=subprocess.DEVNULL))
            nodes.callback(node.wait)
            started.append(node)

        def timed(job: str) -> float:
            until(lambda: admin.job(job).step > 20)
            return steps_per_s(admin, job)

        file, started = (
            write_local_cluster(Path(scratch, "cluster"), 3, cores=3),
            list[subprocess.Popen[bytes]](),
        )
        try:
            for machine in range(3):
                start(machine, "--machine", machine)
            admin = admin_of(file)
            [job] = admin.submit(WIDE)
            narrow = timed(job)
            for machine, port in enumerate(reserve_ports(len(CORES) - 3), 3):
                start(machine, "--join", f"127.0.0.1:{port}", "--cores", 1)
            until(lambda: sum(machine.up for machine in admin.machines()) == len(CORES))
            time.sleep(60 - TIMED_S)
            later, width = timed(job), len(admin.job(job).machines)
            admin.cancel(job)
            wide = timed(admin.submit(WIDE, machines=len(CORES))[0])
        finally:
            for node in started:
                node.terminate()
    said = f"{later / wide:.0%}: from {narrow:.1f} to {later:.1f} steps/s on {width}, against {wide:.1f}"
    yield f"A job on 3 machines, 45 to 60 s after {len(CORES) - 3} more fall idle", said, "90%"


def listing(_: argparse.Namespace) -> Iterator[Row]:
    with local_cluster(None) as folder:
        submit_sweeps(folder, WAITING_JOBS, RESEARCHERS)
        url, token = admin_of(folder).machines()[0].url, (folder / "admin.token").read_text().strip()
        request = urllib.request.Request(
            f"{url}/api/jobs?ended=50", headers={"Authorization": f"Bearer {token}"}
        )
        opener, deadline = urllib.request.build_opener(urllib.request.ProxyHandler({})), time.monotonic() + 30

        def dashboard(number: int) -> list[float]:
            time.sleep(REFRESH_S * number / RESEARCHERS)
            times_s = []
            while (began := time.monotonic()) < deadline:
                with opener.open(request, timeout=PATIENCE_S) as answer:
                    answer.read()
                times_s.append(time.monotonic() - began)
                time.sleep(REFRESH_S)
            return times_s

        with ThreadPoolExecutor(RESEARCHERS) as pool:
            times_s = sorted(each for own in pool.map(dashboard, range(RESEARCHERS)) for each in own)
    said = f"{statistics.median(times_s):.2f} s, and {times_s[len(times_s) * 95 // 100]:.2f} s at p95"
    yield "A listing with 2,000 waiting jobs and 40 dashboards on one node", said, "0.3 s"


def first_commit(_: argparse.Namespace) -> Iterator[Row]:
    with local_cluster(None) as folder:
        admin = admin_of(folder)
        for spec in MAIN.with_name("first.toml"), MAIN:
            began, sets = time.time(), "--set=storage.aggregates_mb=256"
            job = turncoat("submit", spec, sets, "--cluster", folder).stdout.split()[-1]
            took_s = first_step_at(admin, job) - began
            yield f"From `submit {spec.name}` to its first commit", f"{took_s:.1f} s", "6 s"
            admin.cancel(job) if spec == MAIN else admin.wait(job)


PARTS: dict[str, Callable[[argparse.Namespace], Iterator[Row]]] = {
    "one": lambda flags: sweeps(flags, 1, flags.limit_s),
    "forty": lambda flags: sweeps(flags, RESEARCHERS, 2 * flags.limit_s),
    "main": beside_the_main_job,
    "idle": idle_machines,
    "listing": listing,
    "start": first_commit,
}


def show(row: Sequence[str]) -> None:
    print(f"| {' | '.join(row)} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("parts", nargs="*", default=list(PARTS), help=", ".join(PARTS))
    parser.add_argument("--cells", type=int, default=80)
    parser.add_argument("--limit-s", type=float, default=90.0, help="for one sweep. Forty get twice that")
    flags = parser.parse_args()
    show([f"On {len(CORES)} cores", "Measured", "Target"])
    show(["---"] * 3)
    for part in flags.parts:
        began = time.monotonic()
        for row in PARTS[part](flags):
            show(row)
        print(f"{part} took {time.monotonic() - began:.0f} s", file=sys.stderr)


if __name__ == "__main__":
    main()
