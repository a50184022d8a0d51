"""An aggregate on its way to a keeper on another computer. It is stored as it was before."""

from typing import Any

import numpy as np
from msgspec import Struct

from turncoat.kernels.packing import pack, unpack


class Packing(Struct, frozen=True, array_like=True):
    """A payload begins with `size` bytes that stand for floats of this shape. The rest is as it was."""

    shape: tuple[int, int]
    size: int


def pack_aggregate(data: memoryview, shape: tuple[int, int]) -> tuple[Packing | None, list[Any]]:
    """The payload's parts, for bytes that begin with such floats."""
    floats = np.frombuffer(data, np.float32, shape[0] * shape[1]).reshape(shape)
    packed = pack(floats)
    if packed is floats:
        return None, [data]
    return Packing(shape, packed.nbytes), [packed.data, data[floats.nbytes :]]


def unpack_aggregate(packing: Packing | None, payload: memoryview) -> memoryview:
    if packing is None:
        return payload
    packed, rest = np.split(np.frombuffer(payload, np.uint8), [packing.size])
    end = 4 * packing.shape[0] * packing.shape[1]
    data = np.empty(end + len(rest), np.uint8)
    unpack(packed, data[:end].view(np.float32).reshape(packing.shape))
    data[end:] = rest
    return data.data
