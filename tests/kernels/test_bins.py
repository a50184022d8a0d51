"""Middle means of many 8-bit pieces, which are counted into bins, against a sort in NumPy."""

import numpy as np
import pytest

from turncoat.kernels import isa
from turncoat.kernels.combine import Block

SLICES, WIDTH = 2, 704
KINDS = ("plain", "twins", "two twins", "all twins", "close", "sparse", "large", "uneven", "few", "extreme")


def pieces_of(kind, rows):
    random, some = np.random.default_rng([rows, KINDS.index(kind)]), slice(1, rows // 4)
    values = random.normal(0, 40, (SLICES, rows, WIDTH)).clip(-128, 127).astype(np.int8)
    scales = random.uniform(0.5, 2, (SLICES, rows))
    if kind in ("twins", "two twins", "close"):
        values[:, some], scales[:, some] = values[:, :1] // 2, 1
    if kind == "two twins":
        values[:, -9:], scales[:, -9:] = values[:, -1:] // 8, 0.75
    elif kind == "all twins":
        values[:], scales[:] = values[:, :1], [[0.3], [0]]
    elif kind == "close":
        values[:, some] += random.integers(0, 2, values[:, some].shape, np.int8)
    elif kind == "sparse":
        values *= random.random(values.shape) < random.random(WIDTH)
        scales[:, some] = 0
    elif kind == "large":
        values[:, some], scales[:, some] = abs(values[:, some]), 1e25
    elif kind == "uneven":
        scales *= 2.0 ** random.integers([[-25], [-110]], 1, scales.shape)
    elif kind == "few":
        values, scales = np.sign(values), scales.round()
    elif kind == "extreme":
        scales[0, 3], scales[1] = 2e36, scales[1] * 1e-41
    return values, scales.astype(np.float32)


@pytest.mark.parametrize("rows", [96, 131, 512, 1025])
@pytest.mark.parametrize("kind", KINDS)
def test_a_middle_mean_is_the_sum_of_its_ranks_in_order(kind, rows):
    values, scales = pieces_of(kind, rows)
    block, ranked = Block(values, np.arange(rows), scales), np.sort(values * scales[..., None], axis=1)
    for trim in (0, 1, rows // 10, rows // 4, rows // 2 - 2, (rows - 1) // 2):
        sums = ranked[:, trim : rows - trim].cumsum(axis=1, dtype=np.float64)[:, -1] + 0
        wanted = (sums / (rows - 2 * trim)).astype(np.float32)
        for name in isa.available():
            with isa.forced(name):
                found = block.middle_mean(rows - 2 * trim, by_value=False)
            assert np.array_equal(found.view(np.int32), wanted.view(np.int32)), (trim, name)
