"""The mean of the inputs, each shortened to at most a radius (Sun et al., 2019)."""

from typing import ClassVar

import numpy as np

from turncoat.defenses.context import Context
from turncoat.defenses.pieces import Doubles, Pieces, Scope
from turncoat.defenses.rule import Combined, Honest, Length, Rule
from turncoat.defenses.stages.clipping import NormClipping
from turncoat.defenses.suspicion import suspected
from turncoat.spec.layout import Floats


class NormClip(Rule, frozen=True):
    weighted_mean: ClassVar[bool] = True
    follows_shift: ClassVar[bool] = False

    radius: Length = "auto"

    def apply(self, pieces: Pieces, start: Floats, f: int, scope: Scope, context: Context) -> Combined:
        factors, radius, lengths = NormClipping(radius=self.radius).factors(pieces, f, scope)
        weights = factors / len(pieces)
        aggregate = pieces.weighted_sum(weights, rounding=context.rounding, scope=scope)
        return Combined(aggregate, weights, radius, suspicion=suspected(pieces, scope, lengths, factors < 1))

    def bound(self, honest: Honest, f: int, combined: Combined) -> Doubles:
        """What is clipped off the honest inputs, and what the bad ones pull."""
        assert combined.radius is not None
        share = honest.bad / honest.inputs
        clipped = (
            np.maximum(np.sqrt(honest.norm**2 + honest.spread**2) - combined.radius, 0) + honest.spread / 2
        )
        return (1 - share) * clipped + share * (honest.norm + combined.radius)
