"""Hashes arrays, and copies, measures and hashes an input in one pass (c/examine.c)."""

from typing import Any, NamedTuple

from numpy.typing import NDArray

from turncoat.kernels.buffers import NO_SPAN, byte_span, call
from turncoat.kernels.isa import native
from turncoat.kernels.notebook import Notebook
from turncoat.kernels.parallel import lend_threads
from turncoat.spec.layout import Bytes, Layout

ffi, lib = native("examine")
lend_threads(ffi, lib)

DIGEST_BYTES = 32


class Examined(NamedTuple):
    """An int8 piece is malformed if its scale is negative or could overflow, or is above zero while the
    integers have a norm below 64. A float32 piece is if its scale is not 1 or a value is not finite.
    """

    data: Bytes
    digest: bytes
    norm: float  # Euclidean, or NaN if a piece is malformed


def examine(
    layout: Layout, source: Bytes, copy: Bytes | None = None, notebook: Notebook | None = None
) -> Examined:
    """With `copy`, everything is judged from that, so the source may change meanwhile."""
    shape = _shape(layout, notebook)
    target = NO_SPAN if copy is None else byte_span(copy, writable=True)
    check = ffi.new("Check *", (shape, *byte_span(source), *target))
    call(lib.examine, check)
    return Examined(source if copy is None else copy, bytes(ffi.buffer(check.digest)), check.norm)


def hash_rows(rows: NDArray[Any]) -> list[bytes]:
    """BLAKE3 of each entry along the first axis of a contiguous array, on all threads."""
    digests = bytearray(DIGEST_BYTES * len(rows))
    given = *byte_span(rows), len(rows), rows.nbytes // max(1, len(rows))
    call(lib.hash_rows, *given, *byte_span(digests))
    return [bytes(digests[at : at + DIGEST_BYTES]) for at in range(0, len(digests), DIGEST_BYTES)]


def shape_of(layout: Layout, notebook: Notebook | None = None) -> Any:
    """A buffer that tells a switchboard how to examine inputs. Copies must lie among the notebook's."""
    return ffi.buffer(ffi.gc(_shape(layout, notebook), lambda _: notebook))  # which so lasts as long


def _shape(layout: Layout, notebook: Notebook | None) -> Any:
    sizes = layout.slices, layout.scales_bytes, layout.width * layout.dtype.itemsize
    return ffi.new(
        "Shape *", (*sizes, layout.encoding == "float32", notebook.struct if notebook else ffi.NULL)
    )
