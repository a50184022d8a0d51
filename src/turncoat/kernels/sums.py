"""Typed access to c/sums.c: weighted sums of 8-bit pieces, and what a host checks them with.

In each slice the weights, times the scales, become integers of up to 20 bits. Each group of inputs is added
up exactly, and then rounded once, at random, to the slice's unit. The rounded integers add up alike however
the groups are shared among machines. journal/group-sums.md has the figures.
"""

from collections.abc import Sequence
from functools import lru_cache
from typing import Any

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from turncoat.kernels.buffers import Making, call, input_span, output_span, span, strided_span, with_end
from turncoat.kernels.combine import Array, Doubles, Marks
from turncoat.kernels.isa import native
from turncoat.kernels.parallel import lend_threads
from turncoat.spec.layout import ALIGN, Floats
from turncoat.system.right_of_way import lending

Checksums = NDArray[np.uint64]  # they add up as their values do, modulo 2^64
Ids = NDArray[np.int64]
Integers = NDArray[np.int32]

ffi, lib = native("sums")
lend_threads(ffi, lib)
SCALE_ROOM: int = lib.SCALE_ROOM
WEIGHT_BITS, MOST_SHIFT = 20, 16  # a weight has the first many of the largest, and the second below the unit


class Rows:
    """The 8-bit pieces `values[:, slots]`, with the scales `scales[:, scale_slots]`. Nothing is copied."""

    def __init__(self, values: Array, slots: Ids, scales: Array, scale_slots: Ids) -> None:
        self.slices, self.count, self.width = len(values), len(slots), values.shape[2]
        if values.dtype != np.int8 or (values.size and values.strides[2] != 1) or self.width % ALIGN:
            raise ValueError(f"each piece must be a contiguous multiple of {ALIGN} values of 8 bits")
        if len(scales) != self.slices or scales.dtype not in (np.float32, np.float64):
            raise ValueError(f"expected scales for {self.slices} slices")
        for places, array in (slots, values), (scale_slots, scales):
            if (places.view(np.uint64) >= array.shape[1]).any():
                raise ValueError(f"expected slots below {array.shape[1]}")
        spans = input_span(slots, np.int64, self.count), input_span(scale_slots, np.int64, self.count)
        self._holds, self._scales = (values, spans), (scales, scale_slots)
        self.struct = ffi.new(
            "struct rows *",
            (
                *(*strided_span(values), *values.strides[:2], *spans[0]),
                *(*strided_span(scales), *scales.strides, *spans[1]),
                *(scales.dtype == np.float64, self.slices, self.count, self.width),
            ),
        )

    def copy_slice(self, index: int, out: Array) -> None:
        """Fill (count, width + SCALE_ROOM) with each piece of a slice, and then its float32 scale."""
        room = output_span(out.view(np.int8), np.int8, self.count, self.width + SCALE_ROOM)
        call(lib.copy_slice, self.struct, range(self.slices)[index], *room)

    def scales(self) -> Array:
        """(slices, count), as a copy."""
        scales, slots = self._scales
        return np.ascontiguousarray(scales[:, slots])  # `np.take` would first copy those of all slots

    def summarise_scales(self) -> Integers:
        """(2, slices): the bits of the largest scale as a float32, and the total of all scales' upper 16."""
        out = np.zeros((2, self.slices), np.int32)
        call(lib.summarise_scales, self.struct, *span(out))
        return out

    def distances(self, point: Floats | None, runs: Sequence[range] | None = None) -> Doubles:
        """(2, runs, count): `Block.distances` by two kernels, added over runs of slices if any are given."""
        borders = np.array([*(run.start for run in runs), runs[-1].stop] if runs else range(self.slices + 1))
        out = np.zeros((2, len(borders) - 1, self.count))
        given = *input_span(point, np.float32, self.slices, self.width), *span(borders), len(borders) - 1
        with lending():
            call(lib.measure_twice, self.struct, *given, *span(out))
        return out


class Adding:
    """The sums of rows times (slices or 1, count) weights. A second set is that of their squares."""

    def __init__(self, rows: Rows, groups: Ids, weights: Doubles, sets: int, inputs: int) -> None:
        """A group's rows are consecutive. `inputs` counts those on other machines too."""
        self.rows, self._shape = rows, (sets, rows.slices)
        self._groups = input_span(groups, np.int64, rows.count)
        fields = {
            "rows": rows.struct,
            "inputs": inputs,
            "sets": range(1, 3)[sets - 1],
        }
        self._job = ffi.new("struct adding *", fields)
        self._job.groups, self._job.groups_end = self._groups
        self.weigh(weights)

    def weigh(self, weights: Doubles) -> None:
        rows, is_shared = self.rows, len(weights) == 1
        self._job.weights, self._job.weights_end = self._held = input_span(
            weights, np.float64, 1 if is_shared else rows.slices, rows.count
        )
        self._job.weight_stride, self.weights = 0 if is_shared else rows.count, weights

    def largest(self) -> Doubles:
        """(sets, slices): the largest weight times its scale, or times the square of that."""
        out = np.zeros(self._shape)
        self._job.largest, self._job.largest_end = self._largest = span(out)
        call(lib.find_largest, self._job)
        return out

    def aim(self, largest: Doubles, coarsest: Doubles, out: Integers, leading: int = 0) -> Doubles:
        """`add_up` will fill (slices, sets, width), from the slice `leading` on and then round to it.

        It also fills the units that this returns: the `coarsest` that are allowed, or the finest with which
        the `largest` overflow nothing.
        """
        job, (sets, slices), units = self._job, self._shape, np.empty(self._shape)
        self._limits = [input_span(each, np.float64, sets, slices) for each in (largest, coarsest, units)]
        (job.largest, job.largest_end), (job.coarsest, job.coarsest_end) = self._limits[:2]
        job.units, job.units_end = self._limits[2]
        job.sums, job.sums_end = output_span(out, np.int32, slices, sets, self.rows.width)
        job.leading = leading % slices
        return units

    def check_with(self, notebook: Any) -> tuple[Checksums, Marks]:
        """`add_up` will fill these: each slice's checksum, and whether it contradicts the fingerprints."""
        job, (sets, slices) = self._job, self._shape
        self._found = np.zeros(slices, np.uint64), np.zeros(slices, np.bool_)
        self._keys = keys(sets * self.rows.width)
        job.notebook = notebook
        job.checksum_keys, job.checksum_keys_end = span(self._keys)
        (job.checksums, job.checksums_end), (job.is_wrong, job.is_wrong_end) = map(span, self._found)
        return self._found


def add_up(addings: Sequence[Adding], places: range) -> None:
    """Make the sums at these places of each one's `out`, in one reading of the rows that they share."""
    jobs = ffi.new("struct adding *[]", [each._job for each in addings])
    with lending():
        call(lib.add_up, ffi.new("struct addings *", (*with_end(jobs), len(jobs))), places.start, places.stop)


def adding_up(addings: Sequence[Adding]) -> Making:
    """`add_up`, for another kernel to do place by place."""
    jobs = ffi.new("struct adding *[]", [each._job for each in addings])
    call(lib.plan_adding, all_ := ffi.new("struct addings *", (*with_end(jobs), len(jobs))))
    return Making(ffi.addressof(all_, "making"), (addings, jobs, all_))


@lru_cache(maxsize=16)
def keys(count: int) -> Checksums:
    """Odd, so that no one wrong value leaves a checksum as it was. Every process has the same."""
    return np.frombuffer(blake3(b"checksums").digest(8 * count), np.uint64) | np.uint64(1)


def checksums(rows: Array, with_keys: Checksums | None = None) -> Checksums:
    """Of the bits of each row, with one key for each 32."""
    count, words = rows.shape[0], np.ascontiguousarray(rows).view(np.int32)
    out, width = np.empty(count, np.uint64), words.shape[1]
    given = input_span(keys(width) if with_keys is None else with_keys, np.uint64, width)
    call(lib.checksums, *input_span(words, np.int32, count, width), count, width, *given, *span(out))
    return out
