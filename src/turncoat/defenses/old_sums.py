"""Sums of 8-bit pieces as arithmetic version 1 made them, for the runs that began with it (c/old_sums.c).

Weights have 15 bits. On the grid each term is rounded before it is added, to a share of the median weight.
"""

import math

import numpy as np

from turncoat.defenses.rounding import Rounding
from turncoat.kernels.buffers import call, input_span, span
from turncoat.kernels.combine import Array, Block, Doubles, finish_moments, finish_sum
from turncoat.kernels.isa import native
from turncoat.spec.layout import Floats

MOST_ERROR = 1 / 2  # in each value of a mean of three or more inputs, of their median scale

ffi, lib = native("old_sums")


def weighted_sum(
    block: Block, weights: Doubles, point: Floats | None, keep: Doubles | None, rounding: Rounding
) -> Floats:
    """The (S, m) weights include the scales."""
    sums, [units] = _sums(block, [weights], rounding)
    return finish_sum(sums, units, point, keep, _least_units(weights, rounding))


def moments(block: Block, scales: Floats, rounding: Rounding) -> tuple[Floats, Floats]:
    weights = np.multiply(1 / block.rows, scales, dtype=np.float64)
    sums, (units, square_units) = _sums(block, [weights, weights * scales], rounding)
    return finish_moments(sums, units, square_units, block.rows)


def median_size(values: Doubles) -> Doubles:
    """The lower median of the magnitudes in each row."""
    sizes, middle = np.abs(values, dtype=np.float64), (values.shape[1] - 1) // 2
    sizes.partition(middle)
    return sizes[:, middle]


def _sums(block: Block, sets: list[Doubles], rounding: Rounding) -> tuple[Array, Doubles]:
    """A weight on the grid has a fraction, whose last bit says whether terms go to the nearest."""
    shape, on_grid = (block.slices, block.rows), rounding.precision == "grid"
    integers = np.empty((len(sets), *shape), np.int32 if on_grid else np.int16)
    units = np.array([_grid(weights, rounding, index) for index, weights in enumerate(sets)])
    for index, weights in enumerate(sets):
        given = *input_span(weights, np.float64, *shape), *shape, 128 ** (index + 1)
        quantise = lib.quantise_for_grid if on_grid else lib.quantise
        call(quantise, *given, *span(integers[index]), *span(units[index]))
    if on_grid and "biased_grid" not in rounding.flaws:
        integers &= ~1
    sums = np.zeros((1, block.slices, len(sets), block.width), np.uint32)
    arguments = *input_span(integers, np.int32, *integers.shape), block.slices, len(sets), on_grid
    block._run(lib.old_sums, *arguments, *span(sums), long=True, module=ffi)
    return sums.view(np.int32), units


def _grid(weights: Doubles, rounding: Rounding, index: int) -> Doubles:
    shares = 1 / 256 if rounding.of_moments and "coarse_moments" not in rounding.flaws else 1 / 4, 1.0
    return ((1 / 2, 4.0) if "biased_grid" in rounding.flaws else shares)[index] * median_size(weights)


def _least_units(weights: Doubles, rounding: Rounding) -> Doubles | None:
    if rounding.of_moments or f"biased_{rounding.precision}" not in rounding.flaws:
        return rounding.least_units(len(weights))
    if rounding.precision == "short":
        return np.zeros(len(weights))
    grid = _grid(weights, rounding, 0)
    return np.ldexp(np.sign(grid) / 2, np.frexp(grid * math.sqrt(weights.shape[1]))[1])
