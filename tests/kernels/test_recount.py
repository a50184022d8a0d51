"""The second kernels agree with the first on every bit, or a sound run would fail."""

import numpy as np
import pytest
from turncoat.kernels.recount import checksums, recount_distances, recount_sums

from tests.kernels.test_combine import SLICES, block_of, instruction_set, random_pieces  # noqa: F401
from turncoat.defenses.rounding import BIASED_GRID, ROUNDINGS

SHAPES = [(0, 64), (1, 64), (9, 576), (70, 4096 + 192)]


@pytest.mark.parametrize("rounding", [*ROUNDINGS.values(), BIASED_GRID])
@pytest.mark.parametrize(("rows", "width"), SHAPES)
def test_sums(rows, width, rounding):
    block, random = block_of(*random_pieces(rows, width, np.int8)), np.random.default_rng(0)
    weights = random.normal(size=(SLICES, 80)) * 10.0 ** random.integers(-6, 3, (SLICES, 80))
    weights[:, 3::5] = 0
    both = np.stack([rounding.quantise(weights**power, power)[0][:, :rows] for power in (1, 2)])
    for given in (both[:1], both):
        sums = block.integer_sums(given).reshape(SLICES, -1)
        np.testing.assert_array_equal(recount_sums(block, given), checksums(sums))


@pytest.mark.parametrize("size", [0, 1e-42, 1e-3, 1, 1e37, np.inf, np.nan])
@pytest.mark.parametrize(("rows", "width"), SHAPES)
def test_distances(rows, width, size):
    block = block_of(*random_pieces(rows, width, np.int8))
    point = np.random.default_rng(0).normal(size=(SLICES, width)).astype(np.float32)
    point[0] *= np.float32(size)
    for given in (point, None):
        np.testing.assert_array_equal(recount_distances(block, given), block.distances(given))
