"""Hands arrays to the kernels, each with its end, and turns their statuses into errors (c/bounds.h).

The wrappers check types and shapes. The kernels check every size, offset and index against the ends.
"""

from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import DTypeLike, NDArray

from turncoat.kernels.isa import native

Array = NDArray[Any]
Span = tuple[Any, Any]  # a pointer, which keeps its array alive, and its end. A struct keeps nothing alive

_ffi, _lib = native("threads")  # all modules have the same plain types and statuses

NO_SPAN: Span = _ffi.NULL, _ffi.NULL
_BYTES = _ffi.typeof("uint8_t[]")
_TYPES = {
    np.dtype(dtype): _ffi.typeof(f"{name}[]")
    for dtype, name in [
        (np.float32, "float"),
        (np.float64, "double"),
        (np.int8, "int8_t"),
        (np.int16, "int16_t"),
        (np.int32, "int32_t"),
        (np.int64, "int64_t"),
        (np.uint16, "uint16_t"),
        (np.uint32, "uint32_t"),
        (np.uint64, "uint64_t"),
        (np.bool_, "uint8_t"),
    ]
}


class Making(NamedTuple):
    """Work that one kernel has checked, and another does (c/status.h)."""

    struct: Any
    holds: Any  # all that it points to


class Misfit(ValueError):
    """A kernel has refused to go past a buffer or a limit."""


class Malformed(ValueError):
    """A kernel has refused what a buffer holds."""


def call(kernel: Callable[..., int], *arguments: Any) -> None:
    if not (status := kernel(*arguments)):
        return
    name = f"the kernel `{kernel.__name__}`"
    if status == _lib.NO_MEMORY:
        raise MemoryError(f"{name} could not allocate its working space")
    if status == _lib.MALFORMED:
        raise Malformed(f"{name} was given malformed data")
    raise Misfit(f"{name} was given a size, an offset or an index beyond its arrays or its limits")


def with_end(items: Any) -> Span:
    """Of an array of cffi's."""
    return items, items + len(items)


def span(array: Array) -> Span:
    """Of a contiguous array."""
    return with_end(_ffi.from_buffer(_TYPES[array.dtype], array))


def byte_span(buffer: Any, writable: bool = False) -> Span:
    return with_end(_ffi.from_buffer(_BYTES, buffer, writable))


def input_span(array: Array | None, dtype: DTypeLike, *shape: int) -> Span:
    """Of a copy, if need be."""
    if array is None:
        return NO_SPAN
    if array.shape != shape:
        raise ValueError(f"expected an array of shape {shape}, not {array.shape}")
    return span(np.ascontiguousarray(array, dtype))


def output_span(array: Array, dtype: DTypeLike, *shape: int) -> Span:
    if (array.shape, array.dtype) != (shape, dtype):
        raise ValueError(f"expected {shape} values of {np.dtype(dtype)}, not {array.shape} of {array.dtype}")
    return span(array)


def strided_span(array: Array) -> tuple[Any, Any, Any]:
    """The first value, and the end and the start of all. They do not keep the array alive."""
    first = _ffi.cast("char *", array.ctypes.data)
    if not array.size:
        return first, first, first
    above, below = array.itemsize, 0
    for count, stride in zip(array.shape, array.strides, strict=True):
        if stride > 0:
            above += (count - 1) * stride
        else:
            below += (count - 1) * stride
    return first, first + above, first + below


def fields(**spans: Span) -> dict[str, Any]:
    """NAME and NAME_end of a struct, for each."""
    both = {}
    for name, (pointer, end) in spans.items():
        both[name], both[name + "_end"] = pointer, end
    return both
