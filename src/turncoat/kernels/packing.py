"""Arrays in fewer bytes for the links between machines, with no bit lost (c/packing.c).

Partial sums seldom need their 32 bits, nor inputs their 8. Of floats, only rounded rows can be packed.
"""

from collections.abc import Sequence
from contextlib import suppress
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from turncoat.kernels.buffers import Malformed, byte_span, call, span, strided_span, with_end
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


def pack_rows(values: Array, like: Like | None = None) -> tuple[Bytes, NDArray[np.int64]]:
    """The bytes of (rows, width) values, and the offsets at which each row begins and the last ends."""
    job, rows = _job(values, like), len(values)
    room = lib.row_room(job)
    offsets = np.empty(rows + 1, np.int64)
    given = rows, *byte_span(np.empty(rows * room, np.uint8)), room, *span(offsets)
    call(lib.pack_rows, job, *given)
    call(lib.join_rows, *given, *byte_span(out := np.empty(offsets[-1], np.uint8)))
    return out, offsets


def unpack_rows(
    buffers: Sequence[Bytes], places: Sequence[range], targets: Sequence[tuple[Array, Like | None]]
) -> None:
    """Each buffer has the rows at its place for each of the targets in turn, and nothing else."""
    given = [(*byte_span(each), place.start, place.stop) for each, place in zip(buffers, places, strict=True)]
    cursors = ffi.new("struct packed[]", given)
    with suppress(Malformed):
        for out, like in targets:
            call(lib.unpack_rows, _job(out, like), *with_end(cursors), len(cursors))
        if all(each.bytes == each.bytes_end for each in cursors):
            return
    raise ValueError(f"{sum(map(len, buffers))} bytes are not a packed array of the expected shape")


def _rows(array: Array) -> tuple[Any, ...]:
    if array.dtype not in _KINDS or (array.size and array.strides[1] != array.itemsize):
        raise ValueError("expected contiguous rows of int8, int32 or float32")
    return *strided_span(array), _KINDS[array.dtype], array.strides[0]


def _job(values: Array, like: Like | None) -> Any:
    fields: tuple[Any, ...] = *_rows(values), values.shape[1]
    if like is not None:
        if (len(like.rows), like.values.shape[1]) != values.shape:
            raise ValueError(f"expected a like row for each of {values.shape}")
        fields += *_rows(like.values), *span(like.rows)
    return ffi.new("struct packing *", fields)
