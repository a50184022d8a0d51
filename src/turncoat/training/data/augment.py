"""Random crops and flips of a batch of images. They follow from its seed, so an auditor repeats them."""

import numpy as np
from blake3 import blake3
from numpy.lib.stride_tricks import sliding_window_view

from turncoat.spec.errors import SpecError
from turncoat.training.data.names import Array
from turncoat.training.stored import Form, Handling

FIELD = "data.augment"
SIDES_PER_BORDER = 8  # which gives the usual 4 pixels at 28 or 32


def black_of(form: Form, y: Array, black: Array | None) -> tuple[float, ...]:
    """The border's value in each channel, given that of an all-black example. Refuses all but images."""
    if black is None or len(form.shape) not in (2, 3):
        raise SpecError(FIELD, f"takes images, and this data's examples have shape {form.shape}.")
    if y.ndim > 1 and not form.regression:
        raise SpecError(FIELD, "needs one label for each image, since it would not move the labels.")
    if np.ptp(black, (-2, -1)).any():
        raise SpecError(FIELD, "takes images, and this data's rows or columns are channels of unlike ranges.")
    return tuple(black[..., 0, 0].ravel().tolist())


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
