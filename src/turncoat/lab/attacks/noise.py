"""Random numbers whose bits depend on a seed alone: BLAKE3's output, looked up in a table of quantiles.

A library's generator may change between releases, and an attack must replay years later.
"""

from functools import lru_cache
from math import prod
from statistics import NormalDist

import numpy as np
from blake3 import blake3
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from turncoat.spec.layout import Floats

WORDS = 1 << 16
LEVELS = 1 << 12  # so normal draws end at 3.67 deviations
GRID = 1 << 16  # quantiles are rounded to this, which hides the last bits of the platform's logarithm


def normal(seed: bytes, shape: tuple[int, ...], mean: float = 0.0, deviation: float = 1.0) -> Floats:
    return _quantiles(mean, deviation).take(_words(seed, shape))


def quick_normal(seed: bytes, shape: tuple[int, ...], mean: float, deviation: float) -> Floats:
    """Like `normal`, but each row is a run at a random place in one fixed sequence, and costs only a copy."""
    rows, width = shape
    return _runs(width, mean, deviation)[run_starts(seed, rows)]


def run_starts(seed: bytes, rows: int) -> NDArray[np.uint16]:
    return _words(seed, (rows,))


@lru_cache(maxsize=8)
def fixed_sequence(width: int, mean: float, deviation: float) -> Floats:
    return normal(b"runs", (WORDS + width,), mean, deviation)


def uniform(seed: bytes, shape: tuple[int, ...]) -> Floats:
    """Draws from [0, 1)."""
    return _words(seed, shape) * np.float32(1 / WORDS)


def stand_ins(seed: bytes, rows: Floats, mean: Floats, count: int) -> Floats:
    """Rows as far from the mean as these, in other directions. Copies would be each other's neighbours."""
    offsets = rows[np.arange(count) % len(rows)] - mean
    return np.where(_words(seed, offsets.shape) & 1, mean + offsets, mean - offsets)


def fractions(seed: bytes, count: int) -> NDArray[np.float64]:
    """Draws from [0, 1) that are fine enough for the rarest chance."""
    words = np.frombuffer(blake3(seed).digest(8 * count), "<u8")
    return np.asarray((words >> 11) * 2.0**-53, np.float64)


def stratified(seed: bytes, size: int, count: int) -> NDArray[np.int64]:
    """One index from each of `count` equal runs of range(size), or all of them if there are fewer."""
    count = min(count, size)
    borders = np.arange(count + 1) * size // max(count, 1)
    return np.add(borders[:-1], (fractions(seed, count) * np.diff(borders)).astype(np.int64), dtype=np.int64)


def _words(seed: bytes, shape: tuple[int, ...]) -> NDArray[np.uint16]:
    return np.frombuffer(blake3(seed).digest(2 * prod(shape)), "<u2").reshape(shape)


@lru_cache(maxsize=8)
def _runs(width: int, mean: float, deviation: float) -> Floats:
    return sliding_window_view(fixed_sequence(width, mean, deviation), width)


@lru_cache(maxsize=8)
def _quantiles(mean: float, deviation: float) -> Floats:
    """A value for each 16-bit word."""
    unit = [round(NormalDist().inv_cdf((level + 0.5) / LEVELS) * GRID) / GRID for level in range(LEVELS)]
    return np.repeat((mean + deviation * np.array(unit)).astype(np.float32), WORDS // LEVELS)
