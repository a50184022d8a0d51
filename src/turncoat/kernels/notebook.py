"""What a host notes of each 8-bit input while it has the bytes in cache (c/notes.h).

That is its distance from the last aggregate, by two kernels, and fingerprints of its pieces. A wrong sum
passes a key of b random bits with a chance of 2^-b. Sums have two keys of 16 bits, and squares three of 11.
"""

import itertools
import mmap
import os
from collections.abc import Iterable

import numpy as np

from turncoat.kernels.buffers import byte_span, call, input_span, span, with_end
from turncoat.kernels.combine import Doubles, Marks
from turncoat.kernels.sums import Ids, ffi, lib
from turncoat.spec.layout import Bytes, Floats, Layout

SQUARE_KEY_BITS = 11
MAP_NORESERVE = 0x4000


class Pages:
    """Room for notes on each of (slots, input_bytes) inputs. Only pages in use take memory."""

    def __init__(self, layout: Layout, inputs: Bytes) -> None:
        prints = "prints", np.int64, (layout.slices, lib.KEYS)
        page = np.dtype([("tag", np.int64), ("distances", np.float64, (2,)), prints])
        memory = mmap.mmap(-1, len(inputs) * page.itemsize, mmap.MAP_PRIVATE | MAP_NORESERVE)
        self.layout, self.inputs, self.array = layout, inputs, np.frombuffer(memory, page)
        self.keys = np.frombuffer(mmap.mmap(-1, ffi.sizeof("struct keys"), mmap.MAP_PRIVATE), np.int16)
        self.keys[:] = np.frombuffer(os.urandom(self.keys.nbytes), np.int16)
        self.keys[lib.SUM_KEYS * lib.SPAN : lib.KEYS * lib.SPAN] >>= 16 - SQUARE_KEY_BITS
        self.tags = itertools.count(1)

    def forget(self, slots: Iterable[int]) -> None:
        """For bytes that have not come there by `examine`."""
        self.array["tag"][list(slots)] = 0


class Notebook:
    """The notes of one step. A page counts only with this one's tag, which is written last."""

    def __init__(self, pages: Pages, point: Floats | None, has_squares: bool) -> None:
        layout, self._array = pages.layout, pages.array
        self.pages, self.point, self.has_squares, self._tag = pages, point, has_squares, next(pages.tags)
        slices = 0 if point is None else layout.slices
        rounded, units = np.empty((slices, layout.width), np.int16), np.empty(slices)
        self._fields = (
            *(*byte_span(pages.inputs), *byte_span(self._array)),
            *(layout.input_bytes, self._array.itemsize, layout.scales_bytes),
            *(layout.slices, layout.width, layout.stripes, self._tag),
            lib.KEYS if has_squares else lib.SUM_KEYS,
            *with_end(ffi.from_buffer("struct keys[]", pages.keys)),
            *input_span(point, np.float32, slices, layout.width),
            *(*span(rounded), *span(units), *span(np.empty(slices, np.int64))),
        )
        self.struct = ffi.new("struct notebook *", self._fields)
        if point is not None:
            call(lib.round_for_notes, self.struct)

    def complete(self, slots: Ids) -> None:
        """Note those that were not examined for this notebook."""
        for slot in set(slots[self._array["tag"][slots] != self._tag].tolist()):
            call(lib.fill_page, self.struct, slot)

    def changed_slices(self, slot: int) -> Marks:
        """Where an input no longer has the fingerprints that were noted."""
        noted = self._array["prints"][slot, :, : lib.SUM_KEYS].copy()
        call(lib.fill_page, self.struct, slot)
        return np.asarray((noted != self._array["prints"][slot, :, : lib.SUM_KEYS]).any(axis=1))

    def distances(self, slots: Ids) -> Doubles:
        """(2, inputs), squared."""
        return self._array["distances"][slots].T

    def spoilt_slices(self) -> Marks:
        """Where the point that both kernels have used is not what rounding gives now."""
        out = np.empty(self.pages.layout.slices, np.bool_)
        call(lib.check_rounded, self.struct, *span(out))
        return out
