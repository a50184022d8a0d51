"""Divide and conquer (DnC; Shejwalkar and Houmansadr, 2021).

Each iteration draws some coordinates, and there drops the `fraction` × f inputs that lie farthest from the
mean along the direction of most variance. The result is the mean of those that no iteration dropped.

The draw comes from a hash of the inputs' norms, so no attacker knows it before its input is fixed.
"""

import math
from functools import partial
from typing import Annotated, ClassVar

import numpy as np
from blake3 import blake3
from msgspec import Meta
from numpy.typing import NDArray

from turncoat.defenses.context import Context
from turncoat.defenses.local import LocalPieces, local
from turncoat.defenses.pieces import Doubles, Pieces, Scope
from turncoat.defenses.rule import Combined, Honest, Rule, shares_of
from turncoat.defenses.spectrum import ranks_beside_far, widest_spread
from turncoat.defenses.suspicion import suspected
from turncoat.defenses.whole import cosines_of, decide_on_columns, norms_of
from turncoat.spec.layout import Floats
from turncoat.spec.schema import Positive

MAX_ITERATIONS = 100
FAR = 2.0**33  # times the median length. Beyond it, distances keep fewer of the others' digits than cosines


class DivideAndConquer(Rule, frozen=True):
    whole_only: ClassVar[bool] = True

    coordinates: Positive = 10_000
    iterations: Annotated[int, Meta(ge=1, le=MAX_ITERATIONS)] = 1
    fraction: Annotated[float, Meta(ge=0, le=2)] = 1.0

    def apply(self, pieces: Pieces, start: Floats, f: int, scope: Scope, context: Context) -> Combined:
        here, size = local(pieces), pieces.layout.size
        keep = partial(_nearest, len(pieces) - math.floor(self.fraction * f), context)
        if self.coordinates >= size:
            decisions = [keep(here)]
        else:
            norms, decisions = norms_of(here), []
            for iteration in range(self.iterations):
                drawn = partial(draw_coordinates, norms, iteration, size, self.coordinates)
                decisions += decide_on_columns(here, drawn, lambda part: keep(LocalPieces.of_rows(part)))
        marks, offsets = np.swapaxes(decisions, 0, 1)
        kept = marks.all(axis=0)
        weights = shares_of(kept.astype(np.float64))[None]
        suspicion = suspected(pieces, scope, offsets.max(axis=0), ~kept)
        return Combined(pieces.weighted_sum(weights), weights, suspicion=suspicion)

    def bound(self, honest: Honest, f: int, combined: Combined) -> Doubles:
        return honest.times(math.inf)


def draw_coordinates(norms: Doubles, iteration: int, size: int, count: int) -> NDArray[np.int64]:
    """The first `count` different ones in a stream of uniform draws, ascending."""
    stream, draws = blake3(norms.tobytes() + bytes([iteration])), 2 * count
    while True:
        drawn = (np.frombuffer(stream.digest(length=8 * draws), "<u8") % size).astype(np.int64)
        firsts = np.unique(drawn, return_index=True)[1]
        if len(firsts) >= count:
            return np.sort(drawn[np.sort(firsts)[:count]])
        draws *= 2


def _nearest(count: int, context: Context, pieces: LocalPieces) -> Doubles:
    """(2, m): which inputs those are, and the squared offsets."""
    inputs = len(pieces)

    def lowest(offsets: Doubles) -> Doubles:
        return np.stack([np.isin(np.arange(inputs), np.argsort(offsets, kind="stable")[:count]), offsets])

    def by_distances(distances: Doubles) -> Doubles:
        return lowest(widest_spread(distances, np.full(inputs, 1 / inputs))[1])

    if "drowned_offsets" not in context.flaws and (norms := norms_of(pieces)).max() > FAR * np.median(norms):
        return cosines_of(pieces, norms, lambda each: lowest(ranks_beside_far(each * np.outer(norms, norms))))
    return np.array(pieces.decide_on_pairs("whole", by_distances, context.fine_pairs)[0])
