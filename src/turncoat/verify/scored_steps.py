"""Which steps must have a score, and on whose scores a run's summary rests."""

from collections.abc import Iterator, Sequence
from itertools import pairwise

from msgspec.structs import replace

from turncoat.protocol.manifest import Manifest
from turncoat.results.due_steps import is_due
from turncoat.results.files import Metrics, Summary
from turncoat.results.lifespan import LIVING_RATE, counted_rates
from turncoat.spec import Spec


def blanked_steps(
    manifest: Manifest, ends: Sequence[int], test_count: int, metrics: Sequence[Metrics]
) -> Iterator[int]:
    """Those that were due under each of the run's planned `ends`, and have no score.

    Thinning is no excuse, since no step is thinned before its line is safe.
    """
    specs = [replace(manifest.spec, steps=end) for end in ends]
    for step in (line.step for line in metrics if not line.is_scored):
        if all(is_due(it, manifest.planters, test_count, step) for it in specs if it.steps >= step):
            yield step


def deciding_steps(spec: Spec, summary: Summary | None, metrics: Sequence[Metrics]) -> set[int]:
    """Besides the last: where an attack ended, and on both sides of its backdoor's rise and fall."""
    steps: set[int] = set()
    if summary and summary.backdoor_lifespan is not None:
        for end in {table.to_step for table in spec.attack if table.to_step}:
            later = [(step, rate >= LIVING_RATE) for step, rate in counted_rates(spec, end, metrics).items()]
            turns = [(one[0], other[0]) for one, other in pairwise(later) if one[1] != other[1]]
            steps.update((step for step, _ in later[:1]), *turns[:2])
    return steps
