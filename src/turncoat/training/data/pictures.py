"""Which examples are pictures, where their channels lie, and which value is black."""

from typing import Literal

import numpy as np

from turncoat.spec.errors import SpecError
from turncoat.training.data.names import Array

COLOUR_COUNTS = (1, 3, 4)
LEAST_SIDE = 8
DARK = 0.25  # of the range of all values
CENTRED_BLACKS = (-0.5, -1, -127.5, -128)  # of pixels that were all shifted alike

Channels = Literal["first", "last"]


def place_of_channels(shape: tuple[int, ...], given: Channels | None, by_colours: bool) -> Channels | None:
    """As the spec or an example's shape says, if either does. With `by_colours`, sides say nothing."""
    if len(shape) != 3:
        if given:
            raise SpecError("data.channels", f"takes examples of three axes, and these have shape {shape}.")
        return None
    first, middle, last = shape
    if given or first in COLOUR_COUNTS:
        return given or "first"
    if last in COLOUR_COUNTS:
        return "last"
    if by_colours or first < min(middle, last) or first != middle == last:
        return "first"
    return "last" if first == middle >= LEAST_SIDE and middle > last else None


def are_pictures(x: Array) -> bool:
    """Whether they have two sides, and colours or else the values of pixels. Others may be series."""
    if x.ndim not in (3, 4) or min(x.shape[-2:]) < LEAST_SIDE:
        return False
    has_colours = x.ndim == 4 and x.shape[1] in COLOUR_COUNTS[1:]
    return bool(has_colours or x.dtype == np.uint8 or (x.min() >= 0 and x.max() <= 1) or _has_dark_bars(x))


def _has_dark_bars(x: Array) -> bool:
    """Whether all rows, or all columns, have nearly the whole range, but for dark ones at the edges.

    A series may end in small channels, so there must be two bars of one width.
    """
    low, high = (each.astype(np.float64).reshape(-1, *x.shape[-2:]) for each in (x.min(0), x.max(0)))
    darkest, whole = low.min(), high.max() - low.min()
    for others in ((0, 1), (0, 2)):
        lit = np.flatnonzero(high.max(others) - darkest > DARK * whole)
        first, dark = lit.min(initial=len(lit)), len(high.max(others)) - len(lit)
        is_barred = first > 1 and abs(dark - 2 * first) <= 1 and len(lit) == lit[-1] - first + 1
        if (
            is_barred
            and len(lit) >= LEAST_SIDE
            and (high.max(others) - low.min(others))[lit].min() > whole / 2
        ):
            return True
    return False


def stored_black(x: Array) -> Array:
    """It is 0, unless the pictures were centred before they were saved. Then it is their darkest value."""
    if (least := x.min()) >= 0 or least in CENTRED_BLACKS:
        return np.full((1,) * x.ndim, min(float(least), 0))
    darkest: Array = x.min(tuple(axis for axis in range(x.ndim) if axis != 1 or x.ndim != 4), keepdims=True)
    return darkest.astype(np.float64)
