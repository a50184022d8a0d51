"""What the scenarios of `faults.py` share: their runs, their stretches of steps, and their targets."""

import random
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from watched_run import COMMAND, Line, Pace, WatchedRun

HEADLINE = Path(__file__).parents[1] / "examples" / "headline.toml"
BASE = ("attack=[]", "audit.expel=true", "steps=3000")
WARM_STEPS = 15
CALM_S = 8.0
AWAY_S = 3.0  # for which a paused machine stays so
PAUSED_SHARE, FLOODED_SHARE = 0.9, 0.85  # of calm speed, at least
TURNS, TURN_S, SETTLE_STEPS = 15, 2.5, 4


@dataclass
class Bench:
    folder: Path
    records: Path
    workers: int
    sets: list[str]
    random: random.Random
    machines: int | None = 4  # None: as `run` has them by default
    missed: bool = False

    def run(self, name: str, *sets: str, machines: int | None = None) -> WatchedRun:
        sets = (*BASE, f"workers={self.workers}", *sets, *self.sets)
        return WatchedRun(HEADLINE, self.folder / name, sets, machines or self.machines, self.records / name)

    def target(self, is_met: bool, text: str) -> None:
        self.missed |= not is_met
        print(f"{'met   ' if is_met else 'MISSED'} {text}", flush=True)

    def speed_target(self, disturbed: Pace, control: Pace, least: float) -> None:
        speed = disturbed.steps_per_s / control.steps_per_s
        self.target(speed >= least, f"{speed:.1%} of calm speed; at least {least:.0%}")


def during(run: WatchedRun, action: Callable[[], object]) -> list[Line]:
    """The commits from the last before an action to the first after it."""
    first = len(run.steps())
    action()
    ended_at = time.time()
    run.until(lambda: run.steps()[-1]["time"] > ended_at, "another commit")
    lines = run.steps()[first - 1 :]
    print(f"  steps {first} to {len(run.steps())}, in cores: {run.usage.between(lines[0]['time'], ended_at)}")
    return lines


def calm(run: WatchedRun) -> list[Line]:
    return during(run, lambda: time.sleep(CALM_S))


def compare_turns(bench: Bench, turns: list[tuple[list[Line], list[Line]]], least: float) -> None:
    disturbed, control = (Pace(*stretches) for stretches in zip(*turns, strict=True))
    shares = sorted(Pace(one).steps_per_s / Pace(other).steps_per_s for one, other in turns)
    print(f"calm: {control}\ndisturbed: {disturbed}\nsingle turns: {shares[0]:.0%} to {shares[-1]:.0%}")
    bench.speed_target(disturbed, control, least)


def verify(bench: Bench, run: WatchedRun) -> None:
    verdict = subprocess.run([*COMMAND, "verify", str(run.out)], capture_output=True, text=True)
    bench.target(verdict.returncode == 0, f"verify: {verdict.stdout.strip().splitlines()[-1]}")


def honest_target(bench: Bench, run: WatchedRun, least: float) -> None:
    share = run.read("summary")["honest_included"]
    bench.target(share >= least, f"{share:.2%} of honest inputs are admitted; at least {least:.1%}")
