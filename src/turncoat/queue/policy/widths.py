"""How many machines a job gets, once jobs of its kind have been timed on this cluster. It does no I/O.

The estimate in `demand.py` knows nothing of the links, and a round costs more with every machine. So the
measured width that did best is taken. Half or twice that is tried if the share of the step in which workers
computed says that it may do better.
"""

from collections import defaultdict
from collections.abc import Iterable

import msgspec

from turncoat.queue.access import hash_of_text
from turncoat.queue.job import Job, Speed
from turncoat.spec import Spec

REMEMBERED_JOBS = 50  # of each kind, so that a width that lost is tried again some day
TIMED_STEPS = 20  # at least
# Powers of the width in a cost: twice as many must be 1.07 times as fast, or 1.41 beyond the estimate.
TIE, POOL = 0.1, 0.4
WAITING_SHARE, COMPUTING_SHARE = 1 / 3, 0.6


def kind_of(spec: Spec, size: int) -> str:
    """Jobs of one kind have steps of about one cost."""
    parts = spec.workers, spec.drawn, size, spec.data.batch, spec.model, spec.worker, spec.compute
    return hash_of_text(msgspec.json.encode([*parts, spec.defense, spec.exchange]).decode())[:16]


class Widths:
    """For one submission, of which one job of each kind at most is a trial."""

    def __init__(self, jobs: Iterable[Job]) -> None:
        self._speeds: dict[str, list[Speed]] = defaultdict(list)
        self._asked: set[str] = set()
        for job in sorted(jobs, key=lambda job: job.closed):
            if job.speed:
                self._speeds[job.kind].append(job.speed)

    def choose(self, kind: str, estimated: int, allowed: range) -> int:
        def cost(speed: Speed) -> float:
            return float(speed.step_s * speed.width**TIE * max(1, speed.width / estimated) ** POOL)

        speeds = [speed for speed in self._speeds[kind][-REMEMBERED_JOBS:] if speed.width in allowed]
        if not speeds or estimated not in allowed:
            return estimated
        best, timed = min(speeds, key=cost), {speed.width for speed in speeds}
        share = best.inputs_s / best.step_s
        factor = 0.5 if share < WAITING_SHARE else 2 if share > COMPUTING_SHARE else 1
        further = min(max(round(factor * best.width), allowed[0]), allowed[-1])
        trials = [] if kind in self._asked else [each for each in (estimated, further) if each not in timed]
        self._asked.add(kind)
        return trials[0] if trials else best.width
