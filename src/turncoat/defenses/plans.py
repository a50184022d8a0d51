"""How an owner runs the whole defense on one slice.

What the defense needs from other slices is answered from the plans that the holders agreed on, in order.
"""

from collections.abc import Callable, Iterable

import numpy as np

from turncoat.defenses import Context, Defense, LocalPieces, combine
from turncoat.defenses.pieces import Array, Chooser, Doubles, Measure, add_in_order
from turncoat.spec.layout import Floats
from turncoat.spec.schema import MAX_WORKERS


class Planning:
    """The `Link` of a holder of all slices, which notes its plans."""

    def __init__(self) -> None:
        self.plans: list[Array] = []

    def agree(self, measure: Measure, choose: Callable[[Doubles], Array]) -> Array:
        self.plans.append(choose(add_in_order(measure())))
        return self.plans[-1]

    def collect(self, part: Callable[[], Array], choose: Chooser, copies: int) -> list[Array]:
        parts = [part()]
        plans = [choose(parts) for _ in range(copies)]
        self.plans.append(plans[0])
        return plans

    def tell(self, known: Array) -> Array:
        self.plans.append(known)
        return known

    def all_gather(self, array: Array) -> list[Array]:
        return [array]


class _Agreed:
    def __init__(self, plans: Iterable[Array]) -> None:
        self._plans = iter(plans)

    def agree(self, measure: Measure, choose: Callable[[Doubles], Array]) -> Array:
        return next(self._plans)

    def collect(self, part: Callable[[], Array], choose: Chooser, copies: int) -> list[Array]:
        return [next(self._plans)] * copies

    def tell(self, known: Array) -> Array:
        return next(self._plans)

    def all_gather(self, array: Array) -> list[Array]:
        raise TypeError("an owner has only its own slices")


def redo_slice(
    defense: Defense, pieces: LocalPieces, start: Floats, step: int, plans: Iterable[Array]
) -> Floats:
    """The flat aggregate of pieces of one slice or a few, which take the plans as their link."""
    pieces.link = _Agreed(plans)
    context = Context(
        step, examples=lambda: np.ones(MAX_WORKERS, np.int64)
    )  # the plans have the true weights
    aggregate: Floats = combine(defense, pieces, start, context).aggregate.reshape(-1)
    return aggregate
