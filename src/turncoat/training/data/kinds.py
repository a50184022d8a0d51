"""What examples are. Their type and shape say so, or else the spec must. No value chooses a reading."""

from typing import Literal

import numpy as np

from turncoat.spec.errors import SpecError
from turncoat.training.data.names import Array, blocks_of
from turncoat.training.data.pictures import COLOUR_COUNTS, LEAST_SIDE, Channels, place_of_channels
from turncoat.training.stored import IGNORED

Kind = Literal["images", "series", "vectors", "tokens", "tags"]

FIELD = "data.kind"
ADD = "Add one of these lines to [data]:"
BYTE_VALUES = 256
DROWNED = 1 / 4  # of the deviation of all values


def kind_of_values(x: Array, channels: Channels | None, is_changed: bool, doubts_squares: bool) -> Kind:
    """For a spec that names none. `is_changed` says whether the values are standardised or augmented."""
    shape, place = x.shape[1:], place_of_channels(x.shape[1:], channels if x.ndim == 4 else None, False)
    if len(shape) == 1:
        return "vectors"
    *counts, height, width = (shape[2], *shape[:2]) if place == "last" else shape
    has_pixels = x.dtype in (np.uint8, np.bool_) or (place and counts[0] in COLOUR_COUNTS[1:])
    is_picture = has_pixels and (height == width or min(height, width) >= LEAST_SIDE)
    if is_picture or (place and channels):
        return "images"
    if counts == [1] and height == width and not (doubts_squares and _scale_matters(x, height)):
        return "images"
    if not (is_changed or place == "last"):
        return "vectors"  # every reading leaves them as they are
    raise SpecError(
        FIELD,
        f"is missing, and {x.dtype} examples of shape {shape} can be read in several ways. {ADD}\n"
        '  kind = "images"   # each colour has one scale\n'
        '  kind = "series"   # with channels = "first" or "last", each channel has its own\n'
        '  kind = "vectors"  # each value has its own',
    )


def _scale_matters(squares: Array, side: int) -> bool:
    """Whether one scale would drown a row or a column, which may be a channel. Bytes had one scale anyway."""
    some = next(blocks_of(squares)).reshape(-1, side, side).astype(np.float64)
    lines = np.concatenate([some.std((0, 1)), some.std((0, 2))])
    return bool(((lines > 0) & (lines < DROWNED * some.std())).any()) and len(np.unique(some)) > BYTE_VALUES


def scaled_axes(kind: Kind, axes: int, channels: Channels | None) -> tuple[int, ...]:
    """Those along which each place has its own scale, for examples of so many `axes`, counted from 1.

    A series whose time may be either axis has a scale for each value, so that no channel is drowned.
    """
    every = tuple(range(1, 1 + axes))
    if kind == "images":
        return (1,) if axes == 3 else ()
    if kind == "series" and (channels or axes == 1):
        return every[:-1] if channels == "first" else every[1:]
    if channels:
        raise SpecError("data.channels", "applies only to images and series.")
    return every


def refuse_copied_tokens(x: Array, y: Array, ignore_label: int | str) -> None:
    """Of a training or a test set. A model would score perfectly by copying."""
    if x.shape == y.shape and y.dtype.kind not in "US" and _agree(x, y, ignore_label):
        raise SpecError(
            "data",
            "has labels that equal their tokens, and labels are never shifted for you. To predict the next "
            "token, give x = ids[:, :-1] and y = ids[:, 1:]. If the model masks or compresses its own input, "
            "add this line to [data]:\n  labels_equal_tokens = true",
        )


def are_labels_tokens(
    x: Array, y: Array, kind: Kind | None, ignore_label: int | str, classes: int | None
) -> bool:
    """Whether tokens with several labels each are a language model's, and have no tags."""
    if y.dtype.kind in "US":
        return False
    if kind:
        return kind == "tokens"
    if classes and classes <= x.max():
        return False
    if x.shape == y.shape and _agree(x[:, 1:], y[:, :-1], ignore_label):
        return True
    raise SpecError(
        FIELD,
        f"is missing, and the labels of these tokens are not the next tokens. {ADD}\n"
        '  kind = "tokens"  # they are ids of the same vocabulary, as of masked tokens\n'
        '  kind = "tags"    # they are classes of their own',
    )


def _agree(x: Array, y: Array, ignore_label: int | str) -> bool:
    counts = (y != IGNORED) & (y != (ignore_label if isinstance(ignore_label, int) else IGNORED))
    return bool(counts.any() and (x == y)[counts].all())
