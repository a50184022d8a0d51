"""Centered clipping (Karimireddy, He and Jaggi, 2021).

From the last aggregate, repeatedly move by the mean of the differences to the inputs, each shortened
to at most the radius. The automatic radius is the median distance from the start, which the honest
inputs cap while they are the majority.
"""

from functools import partial
from typing import Annotated, ClassVar

import numpy as np
from msgspec import Meta

from turncoat.defenses.context import Context
from turncoat.defenses.pieces import Doubles, Pieces, Scope, total
from turncoat.defenses.rounding import EXACT, Rounding
from turncoat.defenses.rule import Combined, Honest, Length, Rule, radius_for, shortening
from turncoat.defenses.suspicion import suspected
from turncoat.spec.layout import Floats

MAX_ITERATIONS = 1000


class CenteredClip(Rule, frozen=True):
    weighted_mean: ClassVar[bool] = True

    iterations: Annotated[int, Meta(ge=1, le=MAX_ITERATIONS)] = 3
    radius: Length = "auto"

    @property
    def uses_start(self) -> bool:
        return True

    def apply(self, pieces: Pieces, start: Floats, f: int, scope: Scope, context: Context) -> Combined:
        return self.clip(pieces, start, scope, rounding=context.rounding)

    def clip(
        self,
        pieces: Pieces,
        start: Floats,
        scope: Scope,
        radius: Doubles | None = None,
        rounding: Rounding = EXACT,
        known: Doubles | None = None,
    ) -> Combined:
        """Run the rule, with any given `radius` in place of its own, and `known` distances from `start`."""
        point, from_start = start, None
        reach = np.zeros((1, 1))  # each input's weight in `point`
        for iteration in range(self.iterations):
            weigh = partial(self._weigh, radius)
            if iteration or known is None:
                decision = pieces.decide_on_distances(scope, partial(np.asarray, point), weigh)
            else:
                decision = weigh(known)
            (weights, distances), radius = np.hsplit(decision[:, :-1], 2), decision[:, -1]
            from_start = distances if from_start is None else from_start
            keep = 1 - total(weights)
            point = pieces.weighted_sum(weights, point, keep, rounding, scope)
            reach = weights + keep[:, None] * reach if iteration else weights
        lengths = np.sqrt(distances)
        suspicion = suspected(pieces, scope, lengths, lengths > decision[:, -1:])
        return Combined(point, reach, radius, from_start, suspicion=suspicion)

    def first_weights(self, distances: Doubles) -> Doubles:
        return self._weigh(None, distances)[:, : distances.size]

    def _weigh(self, radius: Doubles | None, distances: Doubles) -> Doubles:
        """The weights, the distances themselves, and the radius as one more column."""
        lengths = np.sqrt(distances)
        radius = radius_for(lengths, self.radius) if radius is None else radius
        return np.concatenate(
            (shortening(lengths, radius) / lengths.shape[1], distances, radius[:, None]), axis=1
        )

    def bound(self, honest: Honest, f: int, combined: Combined) -> Doubles:
        """Each iteration leaves what it clips off the honest inputs, and what the bad ones pull."""
        assert combined.radius is not None
        radius, share, offset = combined.radius, honest.bad / honest.inputs, honest.offset
        for _ in range(self.iterations):
            length = np.sqrt(offset**2 + honest.spread**2)  # root mean square, from the point
            clipped = np.divide(length**2, 4 * radius, out=length - radius, where=length < 2 * radius)
            offset = (1 - share) * clipped + share * (offset + radius)
        return offset

    def bound_on_honest_only(self, share: float, radius: Doubles) -> Doubles:
        """2·δ·L·τ: the distance from where the honest inputs alone would end, with the same radius."""
        return 2 * share * self.iterations * radius
