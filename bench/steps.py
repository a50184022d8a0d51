"""Time the main job and its variants with the Python that runs this, and print one line for each.

    python bench/steps.py [CASE ...] [--steps N] [--seed N]

It needs nothing but the `turncoat` command, so an earlier release's Python can run it too. Each run has an
uneven split, and its first steps and its chain are verified. Runs go in a temporary folder in this one.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path
from typing import Any

EXAMPLES = Path(__file__).resolve().parent.parent / "examples"
WARM_UP_STEPS, VERIFIED_STEPS = 10, 12
# Each has its share of the steps, and its flags or changes to main.toml.
CASES = {
    "default": (1, ()),
    "four": (1, ("--machines=4",)),
    "odd": (1 / 3, ("defense.iterations=3", "workers=509", "model.hidden=[1021, 1031, 127]")),
    "jitter": (1 / 3, ("attack.0.jitter=0.1",)),
    "workers_2048": (1 / 8, ("workers=2048",)),
    **{name: (1 / 6, (f"defense={{name='{name}'}}",)) for name in ("median", "trimmed_mean", "krum")},
    "nnm": (1 / 12, ("defense.before=['nnm']",)),
    "nnm_trimmed": (1 / 12, ("defense={name='trimmed_mean', before=['nnm']}",)),
    "simulate": (1 / 3, ()),
    "first": (1, ()),
}


def command(*words: object) -> list[str]:
    return [sys.executable, "-m", "turncoat", *map(str, words)]


def lines_of(path: Path) -> list[Any]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def usage() -> tuple[float, int, int, int]:
    """The time, these processors' busy and idle ticks, and the computer's memory in use in KiB."""
    names = {f"cpu{number}" for number in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    ticks = [sum(int(row[column]) for row in rows if row[0] in names) for column in range(1, 8)]
    memory = {row[0]: int(row[1]) for row in map(str.split, Path("/proc/meminfo").read_text().splitlines())}
    idle = ticks[3] + ticks[4]
    return time.time(), sum(ticks) - idle, idle, memory["MemTotal:"] - memory["MemAvailable:"]


def time_verify(out: Path, steps: int) -> str:
    began = time.monotonic()
    subprocess.run(command("verify", out, f"--steps=1-{steps}"), check=True, capture_output=True)
    return f"{steps} in {time.monotonic() - began:.1f} s"


def measure(name: str, out: Path, steps: int, seed: int, more: list[str]) -> str:
    share, changes = CASES[name]
    sets = [f"seed={seed}", "data.split=dirichlet", "data.alpha=0.5", *changes, *more]
    sets += [] if name == "first" else [f"steps={WARM_UP_STEPS + max(round(share * steps), 10)}"]
    flags = [word if word.startswith("--") else f"--set={word}" for word in sets]
    verb, spec = "simulate" if name == "simulate" else "run", "first.toml" if name == "first" else "main.toml"
    samples = [usage()]
    with subprocess.Popen(
        command(verb, EXAMPLES / spec, "--out", out, *flags),
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    ) as run:
        while run.poll() is None:
            time.sleep(0.1)
            samples.append(usage())
    if run.returncode:
        return f"FAILED with code {run.returncode}: {subprocess.getoutput(' '.join(command('status', out)))}"

    times = [line["time"] for line in lines_of(out / "steps.jsonl")]
    gaps = sorted(1000 * (after - before) for before, after in pairwise(times[WARM_UP_STEPS - 1 :]))
    first, *_, last = (each for each in samples if times[WARM_UP_STEPS - 1] <= each[0] <= times[-1])
    busy, idle = last[1] - first[1], last[2] - first[2]
    phases = [
        line["ms"] for path in sorted(out.glob("machines/**/phases.jsonl"))[:1] for line in lines_of(path)
    ]
    split = "/".join(f"{statistics.median(each[key] for each in phases):.0f}" for key in (phases or [{}])[0])
    counts = (1, 50) if name == "default" else (VERIFIED_STEPS,)
    verified = ", ".join(time_verify(out, min(len(times), count)) for count in counts)
    return (
        f"{1000 / statistics.mean(gaps):.2f}/s, median {statistics.median(gaps):.0f} ms, "
        f"p99 {gaps[99 * (len(gaps) - 1) // 100]:.0f}, busy {busy / (busy + idle):.0%}, "
        f"{(max(each[3] for each in samples) - samples[0][3]) / 2**20:.1f} GiB, "
        f"honest {json.loads((out / 'summary.json').read_text())['honest_included']:.2%}, "
        f"all {samples[-1][0] - samples[0][0]:.1f} s, "
        f"verify {verified}; {split}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--steps", type=int, default=300, help="timed, in the longest cases")
    parser.add_argument("--seed", type=int, default=77)
    parser.add_argument("--set", action="append", default=[], dest="sets", metavar="KEY=VALUE")
    given = parser.parse_args()
    if unknown := set(given.cases) - set(CASES):
        parser.error(f"no such case: {', '.join(sorted(unknown))}")
    failed = False
    for name in given.cases or CASES:
        with tempfile.TemporaryDirectory(prefix="bench-", dir=".") as folder:
            line = measure(name, Path(folder).resolve() / "run", given.steps, given.seed, given.sets)
        failed |= line.startswith("FAILED")
        print(f"{name}: {line}", flush=True)
    sys.exit(failed)


if __name__ == "__main__":
    main()
