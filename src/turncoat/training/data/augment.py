"""Random crops and flips of a batch of images. They follow from its seed, so an auditor repeats them."""

import numpy as np
from blake3 import blake3
from msgspec.structs import replace
from numpy.lib.stride_tricks import sliding_window_view

from turncoat.spec.errors import SpecError
from turncoat.training.data.names import Array
from turncoat.training.stored import Form, Handling

FIELD = "data.augment"
SIDES_PER_BORDER = 8  # which gives the usual 4 pixels at 28 or 32
TRIED_IMAGES, LEAST_WITNESSES, GRID = 500, 30, 8
ROUNDING = 1e-12  # of a squared distance, as a share of the squared norm


def black_of(form: Form, y: Array, black: Array | None) -> tuple[float, ...]:
    """The border's value in each channel, given that of an all-black example. Refuses all but images."""
    if black is None or len(form.shape) not in (2, 3):
        raise SpecError(FIELD, f"takes images, and this data's examples have shape {form.shape}.")
    if y.ndim > 1 and not form.regression:
        raise SpecError(FIELD, "needs one label for each image, since it would not move the labels.")
    if np.ptp(black, (-2, -1)).any():
        raise SpecError(FIELD, "takes images, and this data's rows or columns are channels of unlike ranges.")
    return tuple(black[..., 0, 0].ravel().tolist())


def refuse_places(x: Array, y: Array, handling: Handling) -> None:
    """Refuse a regression whose own examples show that a moved image has another target.

    Those are the moved images that are about as like some other example as they were before. Each such pair
    is held against an unmoved pair that is no more alike, since frames of one subject share their target too.
    """
    if len(x) < LEAST_WITNESSES:
        return
    plain = _coarse(x)
    _, distances = _nearest(plain, plain)
    for kind in handling.augment:
        augment(moved := x.copy(), replace(handling, augment=(kind,)), b"trial")
        others, theirs = _nearest(_coarse(moved), plain)
        changed = (moved != x).reshape(len(x), -1).any(1)
        usual = changed & (theirs <= 2 * np.median(distances))
        if usual.sum() < max(LEAST_WITNESSES, changed.sum() / 2):
            continue
        as_far, _ = _nearest(plain, plain, theirs - ROUNDING * np.square(plain).sum(1))
        before, after = (np.square(y - y[each])[usual].mean(0) for each in (as_far, others))
        if len(places := np.flatnonzero((after > 4 * before) & (after > y.var(0)))):
            raise SpecError(
                FIELD,
                f'"{kind}" would not move the targets, and the data shows that target {places[0] + 1} '
                "changes when an image is moved so. Leave it out, or add moved examples to the data.",
            )


def _coarse(x: Array) -> Array:
    """Each image as a row of the sums over a grid's cells."""
    for axis in (-2, -1):
        starts = np.unique(np.arange(GRID) * x.shape[axis] // GRID)
        x = np.add.reduceat(x, starts, axis, np.float64)
    return x.reshape(len(x), -1)


def _nearest(rows: Array, among: Array, least: Array | None = None) -> tuple[Array, Array]:
    """For each row, the nearest of another number, and its squared distance, from any `least` up."""
    squares = np.square(rows).sum(1)[:, None] + np.square(among).sum(1) - 2 * np.einsum("ik,jk", rows, among)
    np.fill_diagonal(squares, np.inf)
    if least is not None:
        squares[squares < least[:, None]] = np.inf
    return squares.argmin(1), np.square(rows - among[squares.argmin(1)]).sum(1)


def augment(x: Array, handling: Handling, seed: bytes) -> None:
    """In place. Each image gets a black border and is cut back to its size, and is mirrored half the time."""
    words = blake3(b"augment" + seed).digest(3 * 8 * len(x))
    down, across, coins = np.frombuffer(words, "<u8").reshape(3, -1)
    images = x if x.ndim == 4 else x[:, None]
    if "crop" in handling.augment:
        count, channels, height, width = images.shape
        border = -(-min(height, width) // SIDES_PER_BORDER)
        framed = np.empty((count, channels, height + 2 * border, width + 2 * border), np.float32)
        framed[:] = np.array(handling.black, np.float32).reshape(-1, 1, 1)
        framed[..., border:-border, border:-border] = images
        crops, places = sliding_window_view(framed, (height, width), (2, 3)), 2 * border + 1
        images[:] = crops[np.arange(count), :, down % places, across % places]
    if "flip" in handling.augment:
        images[coins % 2 == 1] = images[coins % 2 == 1, ..., ::-1]
