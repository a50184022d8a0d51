"""How coarsely the groups' sums of 8-bit pieces may be rounded (kernels/sums.py), to take few bits.

Each group adds a variance of about a sixth of a squared unit to a value, or less. So on the grid a
defense's unit follows the length of the last aggregate, slice by slice. Every sum notes its error, and a
step whose result turns out too short for that is combined again more finely.
"""

import math
from collections import Counter
from collections.abc import Callable, Hashable, Iterable
from typing import NamedTuple

import numpy as np

from turncoat.kernels.combine import AT_RANDOM, Doubles
from turncoat.kernels.sums import MOST_SHIFT, WEIGHT_BITS, Adding, Integers
from turncoat.spec.schema import Precision

ERROR = 3.5e-4  # of the last aggregate's length
MOST_ERROR = 9e-4  # of a result's own, if it is to stand
# The coarsest units, as shares of the largest weight times its scale. The last is for squares. A variance
# takes off the squared mean, so the mean's error counts by how far that lies from zero.
DEFENSE_SHARE, MOMENTS_SHARES = 1 / 4, np.array([[1 / 256], [1 / 4]])
# Where the inputs' scales differ so do the inputs, and their moments can bear errors up to these: in usual
# scales and their squares, over the root of the count. That is about half of what their own 8 bits add.
MOMENTS_ERRORS, SPREAD_OF_SCALES = np.array([[0.2], [10.0]]), 1.5
MANY_INPUTS = 128  # with fewer, that gains little
EVEN_WEIGHTS = 8  # the ratio up to which the grid takes the largest weight to meet the largest scale
DIGIT_BITS = 9  # of weights, whose sums any number of inputs give with no rounding
MOST_TWINS = 4  # sets

Twins = tuple[tuple[int, ...], ...]  # sets of equal inputs, by their positions


def twins_of(digests: Iterable[Hashable], group: int) -> Twins:
    """Those that are worth adding as one term. Only the grid does, and so only runs with groups."""
    sent = list(digests) if group > 1 else []
    counts = Counter(sent)
    many = [digest for digest, count in counts.items() if count >= group][: min(MOST_TWINS, len(counts) - 1)]
    return tuple(tuple(i for i, each in enumerate(sent) if each == digest) for digest in many)


class Scales(NamedTuple):
    """What the units need to know of the inputs' scales, for each slice."""

    bits: Integers  # as `Rows.summarise_scales` gives them
    inputs: int

    @property
    def largest(self) -> Doubles:
        return np.asarray(self.bits[0].view(np.float32), np.float64)

    @property
    def usual(self) -> Doubles:
        """Near their geometric mean, and so hardly above their root mean square."""
        middle = (self.bits[1] // self.inputs << 16).view(np.float32)
        return np.asarray(np.maximum(middle, self.largest / math.sqrt(self.inputs)))


class Rounding(NamedTuple):
    precision: Precision = "exact"
    of_moments: bool = False  # the lab's, whose results never travel
    flaws: tuple[str, ...] = ()  # the spec's
    variances: Doubles | None = None  # that a defense's sum may add to each value, for each slice added here
    twins: Twins = ()
    digits: int = 0  # of the weights, each of which has a sum of its own before that of the rest
    digit: int = 0  # the one of this sum
    errors: list[Doubles] | None = None  # gets the (S,) variance that each sum has added

    def limits(
        self,
        weights: Doubles | None,
        sets: int,
        groups: int,
        scales: Callable[[], Scales],
        products: Callable[[], Doubles],
    ) -> tuple[Doubles, Doubles]:
        """(sets, slices) each: a limit on the weights times their scales, and the coarsest units.

        Even `weights`, if they are those of all inputs, need not ask for the largest of their `products`.
        """
        sizes = np.abs([0, 1] if weights is None else weights)
        if sizes.max() > sizes.min() * (1 if self.variances is None else EVEN_WEIGHTS):
            largest = products()
        else:
            scale = scales().largest
            largest = np.cumprod([sizes.max() * scale, scale][:sets], axis=0)
        if self.precision == "grid" and self.of_moments:
            return largest, _units_of_moments(largest, scales(), groups)
        if self.variances is None:
            return largest, np.zeros_like(largest)
        return largest, np.minimum(np.sqrt(6 / groups * self.variances), DEFENSE_SHARE * largest)

    def aim(
        self, adding: Adding, limits: tuple[Doubles, Doubles], out: Integers, leading: int = 0
    ) -> tuple[Doubles, Doubles]:
        """`Adding.aim`, for this sum's part of the weights. Returns the units, and the limit on that part."""
        largest, coarsest = limits
        if self.digits:
            above = np.ldexp(1.0, np.frexp(largest)[1] - DIGIT_BITS * self.digit)
            unit, scales = above / 2**DIGIT_BITS, adding.rows.scales()
            products = adding.weights * scales
            part = np.rint(products / unit.T) * unit.T if self.digit < self.digits else products
            part = part - np.rint(products / above.T) * above.T if self.digit else part
            adding.weigh(np.divide(part, scales, out=np.zeros_like(part), where=scales != 0))
            largest, coarsest = above * (largest > 0), unit * (self.digit < self.digits)
        return adding.aim(largest, coarsest, out, leading), largest

    def note_error(self, units: Doubles, largest: Doubles, inputs: int, groups: int) -> None:
        """Of the groups' and the result's rounding, and of the weights' if a third of them err alike."""
        if self.errors is not None:
            step = np.maximum(largest / 2**WEIGHT_BITS, units / 2**MOST_SHIFT)
            self.errors.append(7 / 36 * groups * units**2 + (127 / 6 * (inputs + 8) * step) ** 2)

    def least_units(self, slices: int) -> Doubles | None:
        """For `finish_sum`."""
        return np.full(slices, AT_RANDOM) if self.precision == "short" and not self.of_moments else None

    def result_units(self, units: Doubles, groups: int) -> Doubles | None:
        """Likewise. On the grid a result is rounded to just under its error, so that it can be packed."""
        if self.variances is None:
            return self.least_units(len(units))
        return np.asarray(np.ldexp(-0.5, np.frexp(np.fmax(units * math.sqrt(groups / 6), 2.0**-149))[1]))


def _units_of_moments(largest: Doubles, scales: Scales, groups: int) -> Doubles:
    fine, usual = np.asarray(largest * MOMENTS_SHARES[: len(largest)]), scales.usual
    if scales.inputs < MANY_INPUTS:
        return fine
    spread = np.minimum(usual, np.maximum(scales.largest - usual, 0) / SPREAD_OF_SCALES)
    errors = (MOMENTS_ERRORS * [spread, spread * usual])[: len(largest)]
    return np.asarray(np.maximum(fine, errors * math.sqrt(6 / groups / scales.inputs)))


EXACT = Rounding()
