"""Draws batches from stored examples, in one native call."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from turncoat.kernels.buffers import Span, byte_span, call, span
from turncoat.kernels.isa import native
from turncoat.spec.layout import Floats

ffi, lib = native("batches")

WORD_BYTES = 8
Array = NDArray[Any]


class BatchArrays:
    """Arrays for one batch, with the pointers that filling them takes."""

    def __init__(self, x: Array, y: Array) -> None:
        self.x, self.y = x, y
        self.spans = *byte_span(x, writable=True), *byte_span(y, writable=True)


class ExampleTable:
    """Examples and labels. Bytes are standardised if there is a `scaling`, which is a mean and a gain."""

    def __init__(
        self, x: Array, y: Array, order: NDArray[np.int64] | None, scaling: tuple[Floats, Floats] | None
    ) -> None:
        self._buffers: list[Span] = []
        self._table = table = ffi.new("Table *")
        self._describe(table.x, x)
        self._describe(table.y, y)
        if len(x) != len(y) or (order is not None and not np.all((order >= 0) & (order < len(x)))):
            raise ValueError("the examples, their labels and their order do not fit together")
        if order is not None:
            table.order, table.order_end = self._hold(span(order.astype(np.int64, copy=False)))
        if scaling is not None and x.dtype == np.uint8:
            mean, gain = (
                np.broadcast_to(part, (1, *x.shape[1:])).astype(np.float32, "C") for part in scaling
            )
            table.x.mean, table.x.mean_end = self._hold(span(mean))
            table.x.gain, table.x.gain_end = self._hold(span(gain))
        self._shapes = x.shape[1:], y.shape[1:]
        self._dtypes = [
            np.float32 if each.mean or each.is_float32 else np.int64 for each in (table.x, table.y)
        ]

    def room(self, size: int) -> BatchArrays:
        (x_shape, y_shape), (x_dtype, y_dtype) = self._shapes, self._dtypes
        return BatchArrays(np.empty((size, *x_shape), x_dtype), np.empty((size, *y_shape), y_dtype))

    def draw(self, first: int, count: int, words: bytes, room: BatchArrays) -> None:
        """Fill a room of this table's making with one of the `count` rows from `first` on, for each word."""
        call(lib.draw, self._table, first, count, len(room.x), *byte_span(words), *room.spans)

    def _describe(self, column: Any, array: Array) -> None:
        if array.dtype != np.float32 and array.dtype.kind not in "iu":
            raise ValueError(f"expected float32 values or whole numbers, not {array.dtype}")
        little_endian = array.astype(array.dtype.newbyteorder("<"), copy=False)
        column.values, column.values_end = self._hold(byte_span(little_endian))
        column.width, column.value_bytes = int(np.prod(array.shape[1:])), array.itemsize
        column.is_float32 = array.dtype == np.float32

    def _hold(self, held: Span) -> Span:
        self._buffers.append(held)
        return held
