"""Measure the cases of journal/earlier-figures.md on this computer, and print one line for each.

    python bench/figures.py [CASE ...] [--set KEY=VALUE]

Each case is a change to examples/headline.toml or examples/coalition.toml, given to the `turncoat`
command. With no case named, all are measured. Runs go in a temporary folder in the current one.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
HEADLINE = HERE.parent / "examples" / "headline.toml"
COALITION = HERE.parent / "examples" / "coalition.toml"
BENCH_STEPS = 30
RUN_STEPS, RUN_WARM_UP_STEPS = 30, 10
DEFENSE_STEPS, DEFENSE_WARM_UP_STEPS = 12, 2
STRIKE_STEP = 30  # of the coalition
SHARES = ("honest_included", "attackers_included", "slices_by_owners", "audits_by_peers")
RULES = (
    *("mean", "centered_clip", "norm_clip", "median", "trimmed_mean", "mean_around_median"),
    *("geometric_median", "krum", "multi_krum", "bulyan"),
)
STAGES = ("nnm", "bucketing", "arc")  # each before the trimmed mean


class Trial:
    """One case's folder, and the commands that it runs there."""

    def __init__(self, out: Path, sets: list[str], limit_s: int) -> None:
        self.out = out
        self._sets = sets
        self._limit_s = limit_s

    def call(self, *words: str | Path) -> str:
        command = ["timeout", str(self._limit_s), sys.executable, "-m", "turncoat", *map(str, words)]
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout

    def start(self, verb: str, spec: Path, *changes: str) -> str:
        """A change is a flag, or a KEY=VALUE of the spec."""
        flags = [word if word.startswith("--") else f"--set={word}" for word in (*changes, *self._sets)]
        return self.call(verb, spec, "--out", self.out, *flags)

    def verify(self, *steps: int) -> str:
        began = time.monotonic()
        self.call("verify", self.out, "--steps", ",".join(map(str, steps)))
        return f"verified in {time.monotonic() - began:.1f} s"

    def summary(self) -> Any:
        return json.loads((self.out / "summary.json").read_text())

    def step_ms(self) -> dict[int, float]:
        lines = map(json.loads, (self.out / "steps.jsonl").read_text().splitlines())
        return {after["step"]: 1000 * (after["time"] - before["time"]) for before, after in pairwise(lines)}

    def median_ms(self, warm_up_steps: int) -> float:
        return statistics.median(ms for step, ms in self.step_ms().items() if step > warm_up_steps)


def shares(figures: dict[str, float | None]) -> str:
    return "shares " + "/".join(f"{share:.2%}" for name in SHARES if (share := figures[name]) is not None)


def bench(trial: Trial, changes: tuple[str, ...] = ()) -> str:
    got = json.loads(trial.start("bench", HEADLINE, "--json", f"steps={BENCH_STEPS}", *changes))
    phases = " ".join(f"{name} {ms:.0f}" for name, ms in got["phase_ms"].items())
    return (
        f"{got['median_step_ms']:.0f} ms, p99 {got['p99_step_ms']:.0f}, {got['steps_per_s']:.2f}/s, "
        f"bare {got['bare_step_ms']:.0f}, {got['cpu_ms_per_input']:.2f} ms/input, "
        f"leader {got['leader_share_of_core']:.1%}, {got['bytes_per_step'] / 1e6:.0f} MB/step, "
        f"{got['memory_bytes'] / 2**30:.1f} GiB, first {got['first_commit_s']:.1f} s, {shares(got)}; {phases}"
    )


def transformer(trial: Trial) -> str:
    text = trial.out.with_name("manual.txt")
    text.write_bytes(b"".join(path.read_bytes() for path in sorted(HERE.parent.glob("docs/**/*.md"))))
    return bench(trial, ("model={name='transformer'}", f"data={{name='text', path='{text}'}}", "steps=12"))


def run(trial: Trial, changes: tuple[str, ...] = (), verb: str = "run") -> str:
    trial.start(verb, HEADLINE, f"steps={RUN_STEPS}", *changes)
    return f"{trial.median_ms(RUN_WARM_UP_STEPS):.0f} ms, {shares(trial.summary())}"


def defense(trial: Trial, table: str) -> str:
    trial.start("run", HEADLINE, f"steps={DEFENSE_STEPS}", f"defense={{{table}}}")
    median_ms = trial.median_ms(DEFENSE_WARM_UP_STEPS)
    return f"{median_ms:.0f} ms, {shares(trial.summary())}, {trial.verify(DEFENSE_STEPS)}"


def coalition(trial: Trial) -> str:
    trial.start("run", COALITION)
    summary, step_ms = trial.summary(), trial.step_ms()
    around = [round(step_ms[step]) for step in range(STRIKE_STEP - 1, STRIKE_STEP + 3)]
    before_ms = statistics.median(step_ms[step] for step in range(RUN_WARM_UP_STEPS + 1, STRIKE_STEP))
    convicted = summary["convicted"]
    return (
        f"accuracy {summary['accuracy']:.2%}, {len(convicted)} of {len(summary['attackers'])} convicted at "
        f"{sorted({entry['step'] for entry in convicted})}, honest {summary['honest_convicted']}, "
        f"median {trial.median_ms(0):.0f} ms ({before_ms:.0f} before), from step {STRIKE_STEP - 1} {around}, "
        f"{shares(summary)}, {trial.verify(STRIKE_STEP, summary['steps'])}"
    )


def control(trial: Trial) -> str:
    trial.start("run", COALITION, "attack=[]")
    summary = trial.summary()
    return (
        f"accuracy {summary['accuracy']:.2%}, {len(summary['convicted'])} convicted, "
        f"median {trial.median_ms(0):.0f} ms, p99 {1000 * summary['p99_step_s']:.0f}, {shares(summary)}"
    )


CASES: dict[str, Callable[[Trial], str]] = {
    "headline": bench,
    "workers_128": partial(bench, changes=("workers=128",)),
    "workers_2048": partial(bench, changes=("workers=2048", "steps=12")),
    "float32": partial(bench, changes=("exchange.encoding=float32", "steps=15")),
    "plain_model": partial(
        bench, changes=(f"model={{file='{HERE / 'plain_model.py'}', hidden=[1024, 1024, 128]}}", "steps=15")
    ),
    "coalition": coalition,
    "control": control,
    "unchanged": run,
    "iterations_3": partial(run, changes=("defense.iterations=3",)),
    "slice": partial(run, changes=("defense.scope=slice",)),
    "jitter": partial(run, changes=("attack.0.jitter=0.1",)),
    "odd": partial(run, changes=("workers=509", "model.hidden=[1021, 1031, 127]")),
    "uneven": partial(run, changes=("--cores=2,2,4,24",)),
    "stripes": partial(run, changes=("exchange.path=stripes",)),
    "no_attack": partial(run, changes=("attack=[]",)),
    "simulate": partial(run, verb="simulate"),
    "cnn": partial(bench, changes=("model={name='cnn'}", "steps=12")),
    "transformer": transformer,
    **{rule: partial(defense, table=f"name='{rule}'") for rule in RULES},
    **{stage: partial(defense, table=f"name='trimmed_mean', before=['{stage}']") for stage in STAGES},
    "nnm_clip": partial(defense, table="name='centered_clip', before=['nnm']"),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--set", action="append", default=[], dest="sets", metavar="KEY=VALUE")
    parser.add_argument("--limit-s", type=int, default=600, help="for each command")
    given = parser.parse_args()
    if unknown := set(given.cases) - set(CASES):
        parser.error(f"no such case: {', '.join(sorted(unknown))}")

    failed = False
    for name in given.cases or CASES:
        with tempfile.TemporaryDirectory(prefix="bench-", dir=".") as folder:
            try:
                line = CASES[name](Trial(Path(folder).resolve() / "run", given.sets, given.limit_s))
            except subprocess.CalledProcessError as error:
                failed = True
                said = " ".join((error.stdout + error.stderr).split())
                line = f"FAILED with code {error.returncode}: {said[-300:]}"
        print(f"{name}: {line}", flush=True)
    sys.exit(failed)


if __name__ == "__main__":
    main()
