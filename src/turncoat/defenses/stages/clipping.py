"""Shortening the inputs: to a radius, or adaptively (ARC; Allouah et al., 2025).

Shortening brings no two inputs further apart, so it cannot raise their spread. It only moves their
mean, by at most the average length that it takes off.
"""

import math
from typing import ClassVar

import numpy as np

from turncoat.defenses.context import Context
from turncoat.defenses.local import LocalPieces
from turncoat.defenses.pieces import Doubles, Pieces, Scope
from turncoat.defenses.rule import Honest, Length, Stage, Staged, radius_for, shortening
from turncoat.defenses.store import Store
from turncoat.spec.layout import Floats


class Clipping(Stage, frozen=True):
    follows_shift: ClassVar[bool] = False

    def limit(self, lengths: Doubles, f: int) -> Doubles:
        """The radius for each row of lengths."""
        raise NotImplementedError

    def factors(self, pieces: Pieces, f: int, scope: Scope) -> tuple[Doubles, Doubles, Doubles]:
        """What each input is multiplied by, the radius, and the inputs' lengths."""

        def choose(norms: Doubles) -> Doubles:
            lengths = np.sqrt(norms)
            radius = self.limit(lengths, f)
            return np.concatenate((shortening(lengths, radius), lengths, radius[:, None]), axis=1)

        decision = pieces.decide_on_distances(scope, lambda: None, choose)
        factors, lengths = np.hsplit(decision[:, :-1], 2)
        return factors, decision[:, -1], lengths

    def apply(
        self, pieces: LocalPieces, start: Floats, f: int, scope: Scope, context: Context, store: Store | None
    ) -> Staged:
        factors, _, _ = self.factors(pieces, f, scope)
        return Staged(pieces.scaled(factors), lambda weights: weights * factors)


class NormClipping(Clipping, frozen=True):
    """To a set radius, or to the median length."""

    radius: Length = "auto"

    def limit(self, lengths: Doubles, f: int) -> Doubles:
        return radius_for(lengths, self.radius)

    def bound(self, honest: Honest, f: int) -> tuple[Doubles, Doubles]:
        if self.radius == "auto":
            excess = honest.times(honest.median_factor(honest.inputs))
        else:
            excess = np.maximum(honest.norm - self.radius, 0)
        return excess + honest.spread, honest.spread


class AdaptiveClipping(Clipping, frozen=True):
    """The ⌊2f(m − f)/m⌋ longest, to the length of the next."""

    def limit(self, lengths: Doubles, f: int) -> Doubles:
        inputs = lengths.shape[1]
        return np.sort(lengths)[:, inputs - 1 - _clipped(inputs, f)]

    def bound(self, honest: Honest, f: int) -> tuple[Doubles, Doubles]:
        """The honest lengths deviate by at most σ, and the radius is above all but `clipped` of them."""
        clipped = _clipped(honest.inputs, f)
        share = clipped / honest.count
        factor = math.sqrt(share) + share * honest.subset_factor(honest.count - clipped)
        return honest.times(factor), honest.spread


def _clipped(inputs: int, f: int) -> int:
    return 2 * f * (inputs - f) // inputs
