"""Makes weighted sums of 8-bit pieces again, more finely, until their error is small beside their result."""

from collections.abc import Callable
from typing import TypeVar

import numpy as np

from turncoat.defenses.pieces import Doubles, Pieces, add_in_order
from turncoat.defenses.rounding import ERROR, MOST_ERROR, Rounding, Twins
from turncoat.spec.layout import Floats

T = TypeVar("T")

DIGITS = (0, 1, 4, 16)  # the last spans the range of float32


def grid_for(pieces: Pieces, start: Floats, plain: Rounding, sums: int) -> Rounding | None:
    """How so many sums in a row are rounded at first, if on the grid. Few workers gain nothing by it."""
    if plain.precision != "grid" or pieces.layout.group < 2:
        return None
    return plain._replace(variances=ERROR**2 / (sums * pieces.layout.width) * pieces.lengths_of_start(start))


def refined(
    pieces: Pieces,
    plain: Rounding,
    grid: Rounding | None,
    twins: Twins,
    make: Callable[[Rounding], T],
    vector_of: Callable[[T], Floats],
) -> T:
    roundings = [plain._replace(digits=digits) for digits in DIGITS]
    if grid:
        roundings.insert(0, grid._replace(twins=_as_told(pieces, twins)))
    for rounding in roundings:
        errors: list[Doubles] = []
        vector = vector_of(made := make(rounding._replace(errors=errors)))
        if not errors:  # a first stage has made them float32
            break
        measured = pieces.squared_lengths(vector), pieces.layout.width * add_in_order(errors)
        length, error = pieces.judge(vector, np.column_stack(measured))
        if not error > MOST_ERROR**2 * length:
            break
    return made


def _as_told(pieces: Pieces, twins: Twins) -> Twins:
    """An owner cannot see from one slice which inputs are equal."""
    if pieces.link is None:
        return twins
    labels = np.zeros(len(pieces), np.int64)
    for label, each in enumerate(twins, 1):
        labels.put(each, label)
    labels = pieces.link.tell(labels)
    return tuple(tuple(np.flatnonzero(labels == label + 1).tolist()) for label in range(labels.max()))
