"""The point with the least sum of distances to the inputs, by Weiszfeld's smoothed iteration.

Each iteration takes the mean weighted by 1 / max(smoothing, distance), as in Pillutla, Kakade and
Harchaoui (2022). No iteration raises the smoothed sum, so starting from the coordinate-wise median
gives a bound however few there are. The automatic smoothing starts wide and narrows, so that inputs
lying on the starting point cannot hold the iteration there.
"""

import math
from collections.abc import Callable
from functools import partial
from typing import Annotated, Literal

import numpy as np
from msgspec import Meta

from turncoat.defenses.context import Context
from turncoat.defenses.local import local
from turncoat.defenses.pieces import Doubles, Pieces, Scope, total
from turncoat.defenses.rule import Combined, Honest, Length, Rule, median_of
from turncoat.defenses.suspicion import suspected
from turncoat.spec.layout import Floats

MAX_ITERATIONS = 1000
NARROWING = 0.25  # of the automatic smoothing, per iteration
NARROWEST = 1e-7  # as a share of the median distance
LEAST_SMOOTHING = 1e-100  # for when most inputs lie on the point


class GeometricMedian(Rule, frozen=True):
    iterations: Annotated[int, Meta(ge=1, le=MAX_ITERATIONS)] = 8
    smoothing: Length = "auto"
    tolerance: Annotated[float, Meta(ge=0, lt=1)] = 1e-6  # stop once no weight changes by a larger share
    start: Literal["median", "previous"] = "median"

    @property
    def uses_start(self) -> bool:
        return self.start == "previous"

    def apply(self, pieces: Pieces, start: Floats, f: int, scope: Scope, context: Context) -> Combined:
        here = local(pieces)
        # Each point is made when it is needed. An owner who is told the weights needs only the last.
        point: Callable[[], Floats] = (lambda: start) if self.uses_start else here.median
        decision = np.full((1, len(pieces) + 1), math.inf)
        share, widest, has_ended = 1.0, None, np.zeros((1, 1), np.bool_)
        for _ in range(self.iterations):
            share = max(share * NARROWING, NARROWEST)
            before = decision
            decision = here.decide_on_distances(scope, point, partial(self._weigh, before, share))
            if "slices_at_hand" not in context.flaws:  # a slice ends where it would alone
                decision = np.where(has_ended, before, decision)
            if (has_ended := (decision == before).all(axis=1, keepdims=True)).all():
                break
            widest = decision[:, -1] if widest is None else widest
            point = partial(here.weighted_sum, decision[:, :-1])
        weights = decision[:, :-1]
        return Combined(point(), weights, widest, suspicion=suspected(pieces, scope, 0 - weights, None))

    def _weigh(self, before: Doubles, share: float, distances: Doubles) -> Doubles:
        """The weights, and the smoothing as one more column. A row that has settled stays as it was."""
        lengths = np.sqrt(distances)
        if self.smoothing == "auto":
            smoothing = np.minimum(before[:, -1], share * median_of(lengths))
        else:
            smoothing = np.full(len(lengths), self.smoothing)
        pulls = 1 / np.maximum(lengths, np.maximum(smoothing, LEAST_SMOOTHING)[:, None])
        weights = pulls / total(pulls)[:, None]
        settled = (np.abs(weights - before[:, :-1]) <= self.tolerance * weights).all(axis=1, keepdims=True)
        return np.where(settled, before, np.concatenate((weights, smoothing[:, None]), axis=1))

    def bound(self, honest: Honest, f: int, combined: Combined) -> Doubles:
        """The exact median's bound, plus what the start and the smoothing can add to the sum."""
        assert combined.radius is not None
        lead = honest.count - honest.bad
        if lead <= 0 or self.uses_start:
            return honest.times(math.inf)
        from_start = honest.times(honest.median_factor(honest.inputs)) + combined.radius / 2
        return (honest.times(2 * honest.count) + honest.inputs * from_start) / lead
