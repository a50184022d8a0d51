"""Arrays in fewer bytes for the links between machines, with no bit lost (c/packing.c).

Partial sums seldom need their 32 bits, nor inputs their 8. Of floats, only rounded rows can be packed.
"""

from collections.abc import Sequence
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from turncoat.kernels.buffers import Making, Malformed, byte_span, call, span, strided_span, with_end
from turncoat.kernels.isa import native
from turncoat.kernels.parallel import lend_threads
from turncoat.spec.layout import Bytes

Array = NDArray[Any]

ffi, lib = native("packing")
lend_threads(ffi, lib)
_KINDS = {np.dtype(np.int8): lib.BYTES, np.dtype(np.int32): lib.INTEGERS, np.dtype(np.float32): lib.FLOATS}


class Like(NamedTuple):
    """Values that both ends have. A row takes less room if it is near a multiple of its own."""

    values: Array
    rows: NDArray[np.int64]  # of those, for each row that travels


Set = tuple[Array, Like | None]  # (rows, width) values. They may be like the same row of an earlier set


def pack_rows(
    sets: Sequence[Set], borders: Sequence[int], making: Making | None = None, more: int = 0
) -> list[Bytes]:
    """A parcel of all sets' rows between each two borders. The `making` fills those and some `more` first."""
    jobs = ffi.new("struct packing[]", [_job(*each) for each in sets])
    parcels = ffi.new("struct parcel[]", list(pairwise(borders)))
    maker = ffi.cast("struct making *", making.struct) if making else ffi.NULL
    try:
        call(
            lib.pack_rows,
            *with_end(jobs),
            len(jobs),
            *with_end(parcels),
            len(parcels),
            maker,
            borders[-1] + more,
        )
    finally:
        owned = [(ffi.gc(each.bytes, lib.free_bytes), each.size) for each in parcels]
    return [np.frombuffer(ffi.buffer(*each), np.uint8) for each in owned]


def unpack_rows(parcels: Sequence[Bytes], places: Sequence[range], sets: Sequence[Set]) -> None:
    """Each parcel has the sets' rows at its place, and nothing else."""
    jobs = ffi.new("struct packing[]", [_job(*each) for each in sets])
    given = [(*byte_span(each), place.start, place.stop) for each, place in zip(parcels, places, strict=True)]
    try:
        call(
            lib.unpack_rows,
            *with_end(jobs),
            len(jobs),
            *with_end(ffi.new("struct packed[]", given)),
            len(given),
        )
    except Malformed:
        size = sum(map(len, parcels))
        raise ValueError(f"{size} bytes are not a packed array of the expected shape and checksum") from None


def _rows(array: Array) -> tuple[Any, ...]:
    if array.dtype not in _KINDS or (array.size and array.strides[1] != array.itemsize):
        raise ValueError("expected contiguous rows of int8, int32 or float32")
    return *strided_span(array), _KINDS[array.dtype], array.strides[0]


def _job(values: Array, like: Like | None) -> tuple[Any, ...]:
    fields: tuple[Any, ...] = *_rows(values), values.shape[1]
    if like is not None:
        if (len(like.rows), like.values.shape[1]) != values.shape:
            raise ValueError(f"expected a like row for each of {values.shape}")
        fields += *_rows(like.values), *span(like.rows)
    return fields
