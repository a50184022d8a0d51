"""The plain mean: the control that one bad input can move anywhere."""

import math
from typing import ClassVar

import numpy as np

from turncoat.defenses.context import Context
from turncoat.defenses.pieces import Doubles, Pieces, Scope
from turncoat.defenses.rule import Combined, Honest, Rule, Weights, shares_of
from turncoat.spec.layout import Floats


class Mean(Rule, frozen=True):
    weighted_mean: ClassVar[bool] = True
    per_coordinate: ClassVar[bool] = True

    weights: Weights = "equal"

    @property
    def by_examples(self) -> bool:
        return self.weights == "examples"

    def tolerated(self, inputs: int) -> int:
        return 0

    def apply(self, pieces: Pieces, start: Floats, f: int, scope: Scope, context: Context) -> Combined:
        if not self.by_examples:
            return Combined(pieces.mean(context.rounding), np.full((1, len(pieces)), 1 / len(pieces)))
        weights = shares_of(context.examples()[pieces.workers].astype(np.float64))[None]
        weights = weights if pieces.link is None else pieces.link.tell(weights)
        return Combined(pieces.weighted_sum(weights, rounding=context.rounding), weights)

    def first_weights(self, distances: Doubles) -> Doubles | None:
        return None if self.by_examples else np.full(distances.shape, 1 / distances.size)

    def bound(self, honest: Honest, f: int, combined: Combined) -> Doubles:
        """With any weights it lies no further from the plain mean than the furthest input."""
        return honest.times(math.inf if honest.bad else self.by_examples * honest.subset_factor(1))
