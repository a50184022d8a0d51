"""Who takes part in a step, when `worker.participation` is below 1.

Each step has a *line* of all workers, which follows from the manifest's seed and the step alone. So nothing
that a worker sends moves anybody in it. The first `spec.drawn` in line who are not expelled are drawn. If
they yield no quorum, the leader *tops up* with the next in line. A record's `entries` and `left_out` are
together those drawn.

An experiment may have some workers go first in a step's line. Nothing but the draw learns of that order.
"""

from collections.abc import Callable, Collection
from functools import lru_cache
from itertools import islice

from turncoat.protocol.draw import shuffled
from turncoat.protocol.record import quorum
from turncoat.spec.schema import Spec
from turncoat.spec.seeds import derive

First = Callable[[int], Collection[int]]  # who goes first in a step


def nobody(step: int) -> Collection[int]:
    return ()


def line(spec: Spec, step: int, first: First = nobody) -> tuple[int, ...]:
    """A branch goes on with its origin's lines."""
    usual = _line(spec.seed, spec.workers, step + (spec.origin.steps_before if spec.origin else 0))
    return tuple(sorted(usual, key=ahead.__contains__, reverse=True)) if (ahead := first(step)) else usual


@lru_cache(maxsize=4)
def _line(seed: int, workers: int, step: int) -> tuple[int, ...]:
    return tuple(shuffled(range(workers), derive(seed, "participation", step), "line"))


def undrawn(spec: Spec, first: First, step: int, expelled: Collection[int], topped_up: int = 0) -> set[int]:
    """The workers who sit this step out, although they were not `expelled` before it."""
    if not spec.is_partial:
        return set()
    waiting = (worker for worker in line(spec, step, first) if worker not in expelled)
    return set(islice(waiting, spec.drawn + topped_up, None))


def least_top_up(
    spec: Spec, first: First, step: int, expelled: Collection[int], usable: Collection[int]
) -> int | None:
    """That which draws a quorum of the `usable`, if they are one."""
    waiting = (worker for worker in line(spec, step, first) if worker not in expelled)
    places = (place for place, worker in enumerate(waiting, start=1) if worker in usable)
    last = next(islice(places, quorum(spec.drawn) - 1, None), None)
    return None if last is None else max(0, last - spec.drawn)
