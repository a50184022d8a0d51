"""Sample a run of the main job with `perf`, and say where its steps' time goes.

    python bench/where_time_goes.py [--steps N] [--seed N] [--set KEY=VALUE]...

It needs nothing but the `turncoat` command and `perf`, so an earlier release's Python can run it too. A step
is counted from the end of one pass over all inputs to the end of the next. Figures are medians over steps.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import numpy as np

MAIN = Path(__file__).resolve().parent.parent / "examples" / "main.toml"
SAMPLE_MS, WARM_UP_STEPS = 0.5, 20
PAUSE_MS = 20  # between two requests to one worker
SAMPLE = re.compile(r"\s*(.*?)\s+(\d+)\s+([\d.]+):\s+\w+ (.*) \((.*)\)")
STAGES = {  # the first pattern that a sample's "library symbol" matches
    "forward": r"_linear.* forward",
    "backward": r"_linear",
    "worker's hash": r"_codec.* compress",
    "encode": r"_codec",
    "host's hash": r"_examine.* compress",
    "notes": r"_examine",
    "sums": r"_sums.* (add_up|close_tile|check_prints)",
    "pairs": r"_pairs",
    "order": r"_order",
    "short passes": r"turncoat/kernels",
    "signatures": r"_sodium",
    "PyTorch": r"libtorch",
    "system": r"kernel\.kallsyms",
    "etcd": r"/etcd ",
    "Python": r"",
}
OF_WORKERS, OF_INTAKE = ("forward", "backward", "encode", "worker's hash"), ("host's hash", "notes")
OF_PASS = ("sums", "pairs", "order")


class Sample(NamedTuple):
    ms: float
    process: int
    thread: str
    stage: str


def record(folder: Path, sets: list[str]) -> tuple[list[float], list[Sample]]:
    """The times of the commits after the warm-up, and the samples between them."""
    perf = ["perf", "record", "-q", "-e", "cpu-clock", "-c", str(int(1e6 * SAMPLE_MS)), "-k", "realtime"]
    run = [sys.executable, "-m", "turncoat", "run", MAIN, "--out", folder / "run"]
    subprocess.run(
        [*perf, "-o", folder / "perf", *run, *(f"--set={each}" for each in sets)],
        check=True,
        capture_output=True,
    )
    lines = (folder / "run" / "steps.jsonl").read_text().splitlines()[WARM_UP_STEPS:]
    commits = [1000 * json.loads(line)["time"] for line in lines]
    script = ["perf", "script", "-i", folder / "perf", "-F", "comm,pid,time,ip,sym,dso"]
    samples, stages = [], {}
    for found in filter(None, map(SAMPLE.match, subprocess.check_output(script, text=True).splitlines())):
        thread, process, seconds, symbol, library = found.groups()
        if (place := f"{library} {symbol}") not in stages:
            stages[place] = next(stage for stage, pattern in STAGES.items() if re.search(pattern, place))
        if commits[0] <= 1000 * float(seconds) < commits[-1]:
            samples.append(Sample(1000 * float(seconds), int(process), thread, stages[place]))
    return commits, sorted(samples)


def bursts(times: list[float]) -> list[np.ndarray]:
    return np.split(np.array(times), np.flatnonzero(np.diff(times) > PAUSE_MS) + 1)


def print_phases(samples: list[Sample], steps: int) -> None:
    hosts, by_worker = {each.process for each in samples if each.thread == "switchboard"}, defaultdict(list)
    for each in samples:
        if each.stage in OF_WORKERS and each.process not in hosts:
            by_worker[each.process].append(each.ms)
    runs, cores = [run for times in by_worker.values() for run in bursts(times)], len(os.sched_getaffinity(0))
    most_samples = 1.7 * np.median([len(run) for run in runs])  # more are several requests in a row
    requests = np.array([(run[0], run[-1]) for run in runs if len(run) < most_samples])
    passed = np.array([each.ms for each in samples if each.stage in OF_PASS and each.process in hosts])
    passed = passed[cores:][passed[cores:] - passed[:-cores] < 4 * SAMPLE_MS]  # on a quarter of all cores
    passes = np.split(passed, np.sort(np.diff(passed).argsort()[1 - steps :]) + 1)
    taken_in = [each.ms for each in samples if each.stage in OF_INTAKE and each.thread == "switchboard"]
    everything = np.array([each.ms for each in samples])
    phases = {"inputs and audits": requests[:, 1], "intake": np.array(taken_in), "pass": passed}
    for name, times in phases.items():
        rows = []
        for before, after in pairwise(run[-1] for run in passes):
            if len(within := times[(before < times) & (times <= after)]) > cores:
                first, half, most, last = np.quantile(within, (0, 0.5, 0.9, 1))
                busy = np.ptp(everything.searchsorted((first, most))) * SAMPLE_MS / (most - first) / cores
                rows.append((first - before, half - before, most - before, last - before, 100 * busy))
        print(
            name,
            "first {:.0f} ms, half {:.0f}, 90% {:.0f}, last {:.0f}; busy to 90%: {:.0f}%".format(
                *np.median(rows, 0)
            ),
        )
    lengths = requests[:, 1] - requests[:, 0] + SAMPLE_MS
    latest = [np.argmax(requests[:, 1] * (requests[:, 1] <= run[-1])) for run in passes[1:]]
    typical, slowest, last = *np.quantile(lengths, (0.5, 0.99)), np.median(lengths[latest])
    print(f"one input {typical:.1f} ms, the slowest 1% {slowest:.1f}, a step's last {last:.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--steps", type=int, default=60, help="sampled")
    parser.add_argument("--seed", type=int, default=77)
    parser.add_argument("--set", action="append", default=[], dest="sets", metavar="KEY=VALUE")
    given = parser.parse_args()
    sets = [
        f"seed={given.seed}",
        f"steps={WARM_UP_STEPS + given.steps + 1}",
        "data.split=dirichlet",
        "data.alpha=0.5",
    ]
    with tempfile.TemporaryDirectory(prefix="bench-", dir=".") as folder:
        commits, samples = record(Path(folder).resolve(), sets + given.sets)
    steps = np.searchsorted(commits, [each.ms for each in samples])
    counts = Counter(zip(steps.tolist(), (each.stage for each in samples), strict=True))
    core_ms = {
        stage: SAMPLE_MS * np.median([counts[step, stage] for step in range(1, len(commits))])
        for stage in STAGES
    }
    in_all = SAMPLE_MS * np.median(np.bincount(steps)[1:])
    print(f"step {np.median(np.diff(commits)):.0f} ms, core-ms {in_all:.0f}:")
    print(", ".join(f"{stage} {ms:.0f}" for stage, ms in core_ms.items() if ms))
    print_phases(samples, len(commits) - 1)


if __name__ == "__main__":
    main()
