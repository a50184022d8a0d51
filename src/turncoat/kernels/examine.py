"""Hashes arrays, and copies, measures and hashes an input in one pass (c/examine.c)."""

from typing import Any, NamedTuple

from numpy.typing import NDArray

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
    check = ffi.new("Check *", (shape, *_inputs(layout, source, copy)))
    _expect_memory(lib.examine(check))
    return Examined(source if copy is None else copy, bytes(ffi.buffer(check.digest)), check.norm)


def hash_rows(rows: NDArray[Any]) -> list[bytes]:
    """BLAKE3 of each entry along the first axis of a contiguous array, on all threads."""
    digests = bytearray(DIGEST_BYTES * len(rows))
    given = ffi.from_buffer("uint8_t[]", rows), len(rows), rows.nbytes // max(1, len(rows))
    _expect_memory(lib.hash_rows(*given, ffi.from_buffer("uint8_t[]", digests)))
    return [bytes(digests[at : at + DIGEST_BYTES]) for at in range(0, len(digests), DIGEST_BYTES)]


def shape_of(layout: Layout, notebook: Notebook | None = None) -> Any:
    """A buffer that tells a switchboard how to examine inputs. Copies must lie among the notebook's."""
    return ffi.buffer(ffi.gc(_shape(layout, notebook), lambda _: notebook))  # which so lasts as long


def _shape(layout: Layout, notebook: Notebook | None) -> Any:
    sizes = layout.slices, layout.scales_bytes, layout.width * layout.dtype.itemsize
    return ffi.new(
        "Shape *", (*sizes, layout.encoding == "float32", notebook.struct if notebook else ffi.NULL)
    )


def _inputs(layout: Layout, source: Bytes | None, copy: Bytes | None) -> tuple[Any, Any]:
    for each in source, copy:
        if each is not None and each.nbytes < layout.input_bytes:
            raise ValueError(f"an input takes {layout.input_bytes} bytes, not {each.nbytes}")
    return (
        ffi.NULL if source is None else ffi.from_buffer("uint8_t[]", source),
        ffi.NULL if copy is None else ffi.from_buffer("uint8_t[]", copy, True),
    )


def _expect_memory(status: int) -> None:
    if status:
        raise MemoryError("no memory to examine an input")
