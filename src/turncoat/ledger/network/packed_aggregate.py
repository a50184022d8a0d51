"""An aggregate on its way to a keeper on another computer. It is stored as it was before."""

from typing import Any

import numpy as np
from msgspec import Struct

from turncoat.ledger.network.parcels import pack_parcels, unpack_parcels


class Packing(Struct, frozen=True, array_like=True):
    """A payload begins with a parcel of `size` bytes, of floats of this shape. The rest is as it was."""

    shape: tuple[int, int]
    size: int


def pack_aggregate(data: memoryview, shape: tuple[int, int]) -> tuple[Packing | None, list[Any]]:
    """The payload's parts, for bytes that begin with such floats."""
    floats = np.frombuffer(data, np.float32, shape[0] * shape[1]).reshape(shape)
    [parcel] = pack_parcels([(floats, None)], [0, len(floats)])
    if len(parcel) >= floats.nbytes:
        return None, [data]
    return Packing(shape, len(parcel)), [parcel.data, data[floats.nbytes :]]


def unpack_aggregate(packing: Packing | None, payload: memoryview) -> memoryview:
    """May raise `Spoilt`."""
    if packing is None:
        return payload
    packed, rest = np.split(np.frombuffer(payload, np.uint8), [packing.size])
    end = 4 * packing.shape[0] * packing.shape[1]
    data = np.empty(end + len(rest), np.uint8)
    floats = data[:end].view(np.float32).reshape(packing.shape)
    unpack_parcels([packed], [range(len(floats))], [(floats, None)])
    data[end:] = rest
    return data.data
