"""Hashes arrays, and examines inputs and signatures on threads that never take the GIL (c/examine.c)."""

import asyncio
import os
from collections.abc import Callable
from typing import Any, NamedTuple

from nacl import _sodium
from numpy.typing import NDArray

from turncoat.kernels.isa import native
from turncoat.kernels.notebook import Notebook
from turncoat.kernels.parallel import lend_threads
from turncoat.spec.layout import Bytes, Layout

ffi, lib = native("examine")
lend_threads(ffi, lib)
lib.open_signed = ffi.cast(
    ffi.typeof(lib.open_signed), _sodium.ffi.addressof(_sodium.lib, "crypto_sign_open")
)

DIGEST_BYTES = 32


class Examined(NamedTuple):
    """An int8 piece is malformed if its scale is negative or could overflow, or is above zero while the
    integers have a norm below 64. A float32 piece is if its scale is not 1 or a value is not finite.
    """

    data: Bytes
    digest: bytes
    norm: float  # Euclidean, or NaN if a piece is malformed


def examine(layout: Layout, source: Bytes, copy: Bytes | None = None) -> Examined:
    """With `copy`, everything is judged from that, so the source may change meanwhile."""
    shape = _shape(layout)
    check = ffi.new("Check *", (shape, *_inputs(layout, source, copy)))
    _expect_memory(lib.examine(check))
    return Examined(source if copy is None else copy, bytes(ffi.buffer(check.digest)), check.norm)


def hash_rows(rows: NDArray[Any]) -> list[bytes]:
    """BLAKE3 of each entry along the first axis of a contiguous array, on all threads."""
    digests = bytearray(DIGEST_BYTES * len(rows))
    given = ffi.from_buffer("uint8_t[]", rows), len(rows), rows.nbytes // max(1, len(rows))
    _expect_memory(lib.hash_rows(*given, ffi.from_buffer("uint8_t[]", digests)))
    return [bytes(digests[at : at + DIGEST_BYTES]) for at in range(0, len(digests), DIGEST_BYTES)]


Verdict = Callable[[bool, Examined | None], None]  # whether the signature is true, and then the input
_Started = tuple[Any, Bytes | None, Verdict, Any]  # the last keeps the memory that is in use


class Checks:
    """Answers that are being checked in the background. Their verdicts are given on the loop."""

    def __init__(self, layout: Layout, loop: asyncio.AbstractEventLoop) -> None:
        self._layout, self._shape, self._loop = layout, _shape(layout), loop
        self._event = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        loop.add_reader(self._event, self._collect)
        self._added: list[tuple[tuple[Any, ...], Bytes | None, Verdict]] = []
        self._started: list[_Started] = []

    def note_in(self, notebook: Notebook) -> None:
        """For all copies from now on, which must lie among its inputs."""
        self._shape = ffi.gc(_shape(self._layout), lambda _: notebook)  # which so lasts as long
        self._shape.notebook = notebook.struct

    def __len__(self) -> int:
        return len(self._added) + len(self._started)

    def add(
        self, signed: bytes, key: bytes, then: Verdict, source: Bytes | None = None, copy: Bytes | None = None
    ) -> None:
        """`signed` is a signature and then its message. Only a true one has `source` examined into `copy`."""
        message = ffi.from_buffer("uint8_t[]", signed), ffi.from_buffer("uint8_t[]", key), len(signed)
        fields = self._shape, *_inputs(self._layout, source, copy), *message, self._event
        if not self._added:
            self._loop.call_soon(self._start)  # with all that this turn of the loop reads
        self._added.append((fields, copy, then))

    def _start(self) -> None:
        added, self._added = self._added, []
        checks = ffi.new("Check[]", [fields for fields, _, _ in added])
        _expect_memory(lib.post_checks(checks, len(added)))
        for index, (fields, copy, then) in enumerate(added):
            self._started.append((checks + index, copy, then, (checks, fields)))

    def _collect(self) -> None:
        os.eventfd_read(self._event)
        started, self._started = self._started, []
        done: list[_Started] = []
        for each in started:
            (done if each[0].is_done else self._started).append(each)
        lib.acquire()
        for check, copy, then, _ in done:
            examined = None if copy is None else Examined(copy, bytes(ffi.buffer(check.digest)), check.norm)
            then(bool(check.is_authentic), examined)


def _shape(layout: Layout) -> Any:
    piece_bytes = layout.width * layout.dtype.itemsize
    return ffi.new("Shape *", (layout.slices, layout.scales_bytes, piece_bytes, layout.encoding == "float32"))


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
