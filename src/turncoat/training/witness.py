"""A short hash of a gradient, by which two processes compare it without encoding it twice.

A large layer's gradient is two small factors, and equal factors give equal inputs (journal/repeaters.md).
"""

import numpy as np
from blake3 import blake3

from turncoat.kernels.codec import Factors, Parts
from turncoat.spec.layout import Layout

MOST_SHARE = 1 / 4  # of an input's bytes. Both processes hash the parts


def witness_of(parts: Parts, layout: Layout) -> bytes:
    """Of a whole gradient. Empty if it would save nothing."""
    arrays = [it for each in parts.parts for it in (each if isinstance(each, Factors) else [each])]
    if sum(each.nbytes for each in arrays if not isinstance(each, int)) > MOST_SHARE * layout.input_bytes:
        return b""
    form = [each if isinstance(each, int) else each.shape for each in arrays]
    digest = blake3(repr((form, [isinstance(each, Factors) for each in parts.parts])).encode())
    for each in arrays:
        if not isinstance(each, int):
            digest.update(each.reshape(-1).view(np.uint8).data)
    return digest.digest()
