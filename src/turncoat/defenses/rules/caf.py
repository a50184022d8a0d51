"""The covariance-bound agnostic filter (CAF; Allouah, Guerraoui and Stephan, 2025).

Every input starts with weight 1. While the weights add up to m − 2f or more, each loses the share τ/max τ
of its weight, where τ is its squared offset along the direction of most variance. The result is the
weighted mean at which that variance was least.
"""

import math
from functools import partial
from typing import ClassVar

import numpy as np

from turncoat.defenses.context import Context
from turncoat.defenses.local import local
from turncoat.defenses.pieces import Doubles, Pieces, Scope, total
from turncoat.defenses.rule import Combined, Honest, Rule
from turncoat.defenses.spectrum import widest_spread
from turncoat.defenses.suspicion import suspected_by_weight
from turncoat.spec.layout import Floats


class CovarianceFilter(Rule, frozen=True):
    whole_only: ClassVar[bool] = True

    def apply(self, pieces: Pieces, start: Floats, f: int, scope: Scope, context: Context) -> Combined:
        weights = local(pieces).decide_on_pairs(scope, partial(_filter, f), context.fine_pairs)
        return Combined(pieces.weighted_sum(weights), weights, suspicion=suspected_by_weight(pieces, weights))

    def bound(self, honest: Honest, f: int, combined: Combined) -> Doubles:
        """The honest lose less weight than the bad until the variance is under 2hσ²/(h − b).

        The result has no more variance than that, and at least `kept` of its weight is honest.
        """
        kept = honest.inputs - 2 * f - honest.bad
        if honest.bad > f or kept <= 0:
            return honest.times(math.inf)
        variance = 2 * honest.count / (honest.count - honest.bad)
        return honest.times(math.sqrt(variance * honest.bad / kept) + honest.subset_factor(kept))


def _filter(f: int, distances: Doubles) -> Doubles:
    inputs = len(distances)
    left, weights = np.arange(inputs), np.ones(inputs)
    least, best = math.inf, np.zeros(inputs)
    while len(left) and (weight := total(weights)) >= inputs - 2 * f:
        variance, offsets = widest_spread(distances, weights / weight)
        if variance < least:
            least, best = variance, np.bincount(left, weights / weight, inputs).astype(np.float64)
        if not offsets.any():
            break
        weights = weights * (1 - offsets / offsets.max())
        kept = weights > 0
        left, weights, distances = left[kept], weights[kept], distances[kept].compress(kept, axis=1)
    return best
