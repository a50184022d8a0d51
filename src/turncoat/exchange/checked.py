"""A host's pieces on the stripes exchange, which compute again whatever the owners must take on its word.

Distances of 8-bit pieces come from two kernels, and anything else from the same code twice. A difference is
only noted in the ticket's `Balance`, since a plug-in may be the caller.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import TypeVar

import numpy as np

from turncoat.defenses import LocalPieces, Pieces
from turncoat.defenses.pieces import Array, Doubles, Scope
from turncoat.exchange.group import Group
from turncoat.kernels.sums import Rows
from turncoat.spec.layout import Floats

T = TypeVar("T", bound=Array | Sequence[Array])


class CheckedLocal(LocalPieces):
    """On the stripes exchange owners repeat everything but the decisions on whole vectors."""

    def distances(self, point: Floats | None) -> Doubles:
        if (block := self.block).is_float:
            first, again = block.distances(point), block.distances(point)
        else:
            first, again = Rows(block.values, block.slots, block.scales, np.arange(len(self))).distances(
                point
            )
        _doubt(self, (plain(first) != plain(again)).any(axis=1))
        return first

    def decide_on_distances(
        self, scope: Scope, point: Callable[[], Floats | None], choose: Callable[[Doubles], Array]
    ) -> Array:
        return self.decide(scope, self.distances(point()), partial(twice, self, choose))

    def decide_on_runs(
        self, scope: Scope, measure: Callable[[range], Doubles], choose: Callable[[Doubles], Array]
    ) -> Array:
        return super().decide_on_runs(
            scope, measure, choose if scope == "slice" else partial(twice, self, choose)
        )

    def agree(self, measure: Callable[[], Sequence[Doubles]], choose: Callable[[Doubles], Array]) -> Array:
        return super().agree(partial(twice, self, measure), choose)


def twice(pieces: Pieces, compute: Callable[..., T], *arguments: object) -> T:
    first, again = compute(*arguments), compute(*arguments)
    pairs = zip(first, again, strict=True) if isinstance(first, list | tuple) else [(first, again)]
    if any(np.asarray(one).tobytes() != np.asarray(other).tobytes() for one, other in pairs):
        _doubt(pieces, [True] * len(pieces.slices))
    return first


def _doubt(pieces: Pieces, by_position: Array | Sequence[bool]) -> None:
    assert isinstance(pieces.link, Group)
    pieces.link.balance.doubt(pieces.slices.start + np.flatnonzero(by_position))


def plain(distances: Doubles) -> Doubles:
    """With one value for all that are not finite, whose bits may depend on the code."""
    return np.where(np.isfinite(distances), distances, np.inf)
