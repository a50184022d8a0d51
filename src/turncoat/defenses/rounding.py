"""How coarsely the groups' sums of 8-bit pieces may be rounded (kernels/sums.py), to take few bits.

Each group adds a variance of about a sixth of a squared unit to a value, or less. So on the grid a
defense's unit follows the length of the last aggregate, slice by slice, and a step whose own turns out much
shorter is combined again exactly. Together that keeps the error below 0.1%.
"""

from typing import NamedTuple

import numpy as np

from turncoat.kernels.combine import AT_RANDOM, Doubles
from turncoat.spec.schema import Precision

ERROR = 3.5e-4  # of the last aggregate's length
LEAST_SHARE = 0.4  # of that length, for a result that stands
# The coarsest units, as shares of the largest weight times its scale. The last is for squares. A variance
# takes off the squared mean, so the mean's error counts by how far that lies from zero.
DEFENSE_SHARE, MOMENTS_SHARES = 1 / 4, np.array([[1 / 256], [1 / 4]])


class Rounding(NamedTuple):
    precision: Precision = "exact"
    of_moments: bool = False  # the lab's, whose results never travel
    flaws: tuple[str, ...] = ()  # the spec's
    variances: Doubles | None = None  # (S,) that a defense's sum may add to each value

    def coarsest(self, largest: Doubles, groups: int) -> Doubles:
        """(sets, S) units, for the largest weights."""
        if self.precision == "grid" and self.of_moments:
            return np.asarray(largest * MOMENTS_SHARES[: len(largest)])
        if self.variances is None:
            return np.zeros_like(largest)
        return np.minimum(np.sqrt(6 / groups * self.variances), DEFENSE_SHARE * largest)

    def least_units(self, slices: int) -> Doubles | None:
        """For `finish_sum`."""
        return np.full(slices, AT_RANDOM) if self.precision == "short" and not self.of_moments else None


EXACT = Rounding()
