"""The plain mean: the control that one bad input can move anywhere."""

import math
from typing import ClassVar

import numpy as np

from turncoat.defenses.context import Context
from turncoat.defenses.pieces import Doubles, Pieces, Scope
from turncoat.defenses.rule import Combined, Honest, Rule
from turncoat.spec.layout import Floats


class Mean(Rule, frozen=True):
    weighted_mean: ClassVar[bool] = True
    per_coordinate: ClassVar[bool] = True

    def tolerated(self, inputs: int) -> int:
        return 0

    def apply(self, pieces: Pieces, start: Floats, f: int, scope: Scope, context: Context) -> Combined:
        return Combined(pieces.mean(context.rounding), np.full((1, len(pieces)), 1 / len(pieces)))

    def first_weights(self, distances: Doubles) -> Doubles:
        return np.full(distances.shape, 1 / distances.size)

    def bound(self, honest: Honest, f: int, combined: Combined) -> Doubles:
        return honest.times(math.inf if honest.bad else 0)
