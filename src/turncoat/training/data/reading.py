"""How a run's examples became numbers. A branch reads its data so too, since it inherits the model."""

from typing import NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

Fingerprints = NDArray[np.uint64]  # one for each example: see `overlap.py`


class Feature(Struct, frozen=True):
    """A table's column."""

    name: str
    words: list[str] | None = None  # in the order of their inputs. None if it holds numbers
    fill: float | None = None  # for a missing number


class Scale(Struct, frozen=True):
    shape: tuple[int, ...]  # of both lists
    mean: list[float]
    gain: list[float]
    of_bytes: bool  # which are scaled in float32


class Reading(Struct, frozen=True, kw_only=True):
    labels: list[str] | None = None  # of each class. None if labels keep their ids
    columns: list[Feature] | None = None  # in the order of their inputs
    scale: Scale | None = None  # None if values are taken as they are
    normalize: bool = False


class Precedent(NamedTuple):
    """What a branch must know of its origin's data."""

    reading: Reading
    target_mean: tuple[float, ...]
    target_deviation: tuple[float, ...]
    train: Fingerprints
    test: Fingerprints
    ever_trained: Fingerprints  # there or in any run before it, sorted
