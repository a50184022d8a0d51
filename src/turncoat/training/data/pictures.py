"""Where a picture's channels lie, and which value is black."""

from typing import Literal

import numpy as np

from turncoat.spec.errors import SpecError
from turncoat.training.data.names import Array

COLOUR_COUNTS = (1, 3, 4)
LEAST_SIDE = 8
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


def stored_black(x: Array) -> Array:
    """It is 0, unless the pictures were centred before they were saved. Then it is their darkest value."""
    if (least := x.min()) >= 0 or least in CENTRED_BLACKS:
        return np.full((1,) * x.ndim, min(float(least), 0))
    darkest: Array = x.min(tuple(axis for axis in range(x.ndim) if axis != 1 or x.ndim != 4), keepdims=True)
    return darkest.astype(np.float64)
