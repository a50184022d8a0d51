"""Which steps must have a score, and on whose scores a run's summary rests."""

from collections.abc import Iterator, Sequence
from itertools import pairwise

from msgspec.structs import replace

from turncoat.ledger.files.history import FolderHistory
from turncoat.results.evaluations import is_due
from turncoat.results.files import Metrics, Summary
from turncoat.results.lifespan import LIVING_RATE
from turncoat.spec import Spec


def blanked_steps(
    spec: Spec, ends: Sequence[int], test_count: int, metrics: Sequence[Metrics], history: FolderHistory
) -> Iterator[int]:
    """Those that were due under each of the run's planned `ends`, and have no score.

    Lines that were lost are written again without one if the model is gone by then. A backdoor's lifespan
    cannot do without it even so.
    """
    specs = [replace(spec, steps=end) for end in ends]
    has_backdoor = any(line.backdoor_rate is not None for line in metrics)
    needed_from = min((it.to_step for it in spec.attack if it.to_step and has_backdoor), default=spec.steps)
    snapshots = set(history.snapshots())
    for line in metrics:
        step = line.step
        if not line.is_scored and all(is_due(it, test_count, step) for it in specs if it.steps >= step):
            start = max((each for each in snapshots if each <= step), default=0)
            if step >= needed_from or all(map(history.has_aggregate, range(start + 1, step + 1))):
                yield step


def deciding_steps(spec: Spec, summary: Summary | None, metrics: Sequence[Metrics]) -> set[int]:
    """Besides the last: where an attack ended, and on both sides of its backdoor's rise and fall."""
    steps: set[int] = set()
    if summary and summary.backdoor_lifespan is not None:
        lives = [(it.step, it.backdoor_rate >= LIVING_RATE) for it in metrics if it.backdoor_rate is not None]
        for end in {table.to_step for table in spec.attack if table.to_step}:
            later = [each for each in lives if each[0] >= end]
            turns = [(one[0], other[0]) for one, other in pairwise(later) if one[1] != other[1]]
            steps.update((step for step, _ in later[:1]), *turns[:2])
    return steps
