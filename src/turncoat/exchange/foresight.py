"""Lets a defense's first sum travel with the lab's moments, before the crafted vectors are known.

The other inputs' weights depend only on the side of the radius on which the copies of those vectors fall, and
the copies are added as terms of their own. A foreseen sum is used only if the defense asks for exactly that
one, so a wrong guess costs time and never a bit.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from turncoat.defenses.pieces import Doubles
from turncoat.defenses.rounding import Rounding
from turncoat.exchange.summing import Summing
from turncoat.kernels.sums import Ids

NEAR, FAR, UNKNOWN = 0.0, math.inf, math.nan  # guesses of the copies' distance from the start


@dataclass
class Foresight:
    workers: Ids  # without those who will send copies
    weigh: Callable[[float], Doubles]  # their weights, if the copies lie at this distance
    rounding: Rounding
    side: float
    made: tuple[Doubles, Summing] | None = None

    def to_make(self) -> Doubles:
        """The weights, or none."""
        return np.zeros((1, 0)) if self.made or math.isnan(self.side) else self.weigh(self.side)

    def serves(self, weights: Doubles, rounding: Rounding) -> Summing | None:
        """Also learns which guess would have been right."""
        if not (self.made and np.array_equal(self.made[0], weights)):
            sides = (side for side in (NEAR, FAR) if np.array_equal(self.weigh(side), weights))
            self.side = next(sides, UNKNOWN)
        return self.made_for(weights, rounding)

    def made_for(self, weights: Doubles, rounding: Rounding) -> Summing | None:
        variances = {np.asarray(each.variances).tobytes() for each in (rounding, self.rounding)}
        return (
            self.made[1]
            if self.made and np.array_equal(self.made[0], weights) and len(variances) == 1
            else None
        )
