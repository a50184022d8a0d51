"""Typed access to the kernels that defenses are made of (c/combine.c, order.c and pairs.c).

A `Block` points at pieces where they lie. Its methods spread slices over the thread pool, and a
slice's result never depends on which others are computed with it.
"""

import os
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from turncoat.kernels.buffers import (
    NO_SPAN,
    Span,
    byte_span,
    call,
    fields,
    input_span,
    output_span,
    span,
    strided_span,
)
from turncoat.kernels.isa import native
from turncoat.kernels.parallel import lend_threads, parallel, runs_for
from turncoat.spec.layout import ALIGN, Floats
from turncoat.system.right_of_way import lending

Array = NDArray[Any]
Doubles = NDArray[np.float64]
Marks = NDArray[np.bool_]

WORD_BITS = 32
AT_RANDOM = -np.inf  # in place of a least unit

ffi, lib = native("combine")
lend_threads(ffi, lib)
order_ffi, order_lib = native("order")
lend_threads(order_ffi, order_lib)
pairs_ffi, pairs_lib = native("pairs")


class Block:
    """The pieces `values[:, slots]`, each times its scale. `tail` holds further slices, if any."""

    def __init__(self, values: Array, slots: Array, scales: Array, tail: Array | None = None) -> None:
        self.values, self.tail = values, tail
        self.slots = np.ascontiguousarray(slots, np.int64)
        self.scales: Doubles = np.ascontiguousarray(scales, np.float64)
        self.slices: int = len(values) + (0 if tail is None else len(tail))
        self.rows: int = len(self.slots)
        self.width: int = values.shape[2]
        self.is_float: bool = values.dtype == np.float32
        self._check()
        last = (ffi.NULL,) * 3 if tail is None else strided_span(tail)
        self._struct = ffi.new(
            "struct block *",
            (
                *(*strided_span(values), *values.strides[:2]),
                *(*last, len(values), *((0, 0) if tail is None else tail.strides[:2])),
                *(*span(self.slots), *input_span(self.scales, np.float64, self.slices, self.rows)),
                *(self.rows, self.width, self.is_float),
            ),
        )

    def _check(self) -> None:
        values = self.values
        for part in (values,) if self.tail is None else (values, self.tail):
            alike = part.dtype == values.dtype and part.shape[1:] == values.shape[1:]
            if not alike or (part.size and part.strides[2] != part.itemsize) or self.width % ALIGN:
                raise ValueError(f"each piece must be a contiguous multiple of {ALIGN} values")
        if not self.is_float and values.dtype != np.int8:
            raise ValueError(f"pieces are int8 or float32, not {values.dtype}")
        if self.rows and self.slots.view(np.uint64).max() >= values.shape[1]:
            raise ValueError(f"expected slots below {values.shape[1]}")

    def part(self, index: int, count: int) -> "Block":
        """Up to `count` of the slices."""
        end, before = index + count, len(self.values)
        tail = None if self.tail is None else self.tail[max(0, index - before) : max(0, end - before)]
        return Block(self.values[index:end], self.slots, self.scales[index:end], tail)

    def _seen_by(self, module: Any) -> Any:
        """Each native module has a type of its own for the same struct."""
        return module.cast("struct block *", self._struct)

    def _run(
        self, kernel: Callable[..., int], *arguments: Any, long: bool = False, module: Any = ffi
    ) -> None:
        block = self._seen_by(module)

        def work(first: int, end: int) -> None:
            call(kernel, block, first, end, *arguments)

        parallel(work, self.slices, self.slices * self.rows * self.width, long or self.is_float)

    def _vector(self) -> Floats:
        return np.empty((self.slices, self.width), np.float32)

    def _expect(self, is_float: bool) -> None:
        if self.is_float != is_float:
            raise ValueError(f"this kernel does not take {self.values.dtype} pieces")

    def decode(self, index: int, take: Callable[..., Floats] = np.empty) -> Floats:
        """(rows, width): the values of one slice."""
        out = take((self.rows, self.width), np.float32)
        call(lib.decode, self._struct, range(self.slices)[index], *span(out))
        return out

    def _pass(self, **spans: Span) -> None:
        """Fill the fields of `struct pass` with these, and run it."""
        given = {"block": self._struct, "slices": self.slices, **fields(**spans)}
        call(lib.run_pass, ffi.new("struct pass *", given))

    def distances(self, point: Floats | None) -> Doubles:
        out = np.empty((self.slices, self.rows))
        self._pass(point=input_span(point, np.float32, self.slices, self.width), distances=span(out))
        return out

    def float_sum(self, weights: Doubles, point: Floats | None, keep: Doubles | None) -> Floats:
        self._expect(is_float=True)
        out = self._vector()
        spread = input_span(np.broadcast_to(weights, self.scales.shape), np.float64, self.slices, self.rows)
        self._pass(float_weights=spread, float_sum=span(out), **_kept(point, keep, *out.shape))
        return out

    def float_moments(self) -> tuple[Floats, Floats]:
        self._expect(is_float=True)
        mean, deviation = self._vector(), self._vector()
        self._pass(mean=span(mean), deviation=span(deviation))
        return mean, deviation

    def extremes(self) -> tuple[Floats, Floats]:
        lowest, highest = self._vector(), self._vector()
        self._run(order_lib.extremes, *span(lowest), *span(highest), module=order_ffi)
        return lowest, highest

    def middle_mean(self, keep: int, by_value: bool, subsets: NDArray[np.uint32] | None = None) -> Floats:
        """In each column, the mean of the `keep` values nearest to the median in rank, or in value.

        With `subsets` the values are those of `subset_means`, which are then never stored.
        """
        rows = self.rows if subsets is None else subsets.shape[2]
        if not 1 <= keep <= rows:
            raise ValueError(f"cannot keep {keep} of {rows} rows")
        out = self._vector()
        arguments = *self._subsets(subsets), keep, by_value, *span(out)
        runs = runs_for(self.slices, self.slices * self.rows * self.width, long=True)
        with lending():
            call(order_lib.middle_mean, self._seen_by(order_ffi), self.slices, runs, *arguments)
        return out

    def pair_distances(self, indexes: range, fine: bool = False, again: Doubles | None = None) -> Doubles:
        """The lower triangle of squared distances between rows, summed over these slices in order.

        If `fine`, float32 rows that lie far apart are measured in doubles, as 8-bit ones always are.
        For 8-bit rows, `again` gets the same bits by a second way (c/pairs_checks.h), unless one errs.
        """
        run = range(self.slices)[indexes.start : indexes.stop]
        pairs = np.empty(self.rows * (self.rows - 1) // 2)
        second_way = *NO_SPAN, *NO_SPAN
        if again is not None:
            keys = np.frombuffer(os.urandom(2 * pairs_lib.PAIR_KEYS * self.rows), np.int16)
            second_way = (
                *span(keys >> 16 - pairs_lib.PAIR_KEY_BITS),
                *output_span(again, np.float64, len(pairs)),
            )
        given = self._seen_by(pairs_ffi), run.start, run.stop, fine
        call(pairs_lib.pair_distances, *given, *span(pairs), *second_way)
        return pairs

    def subset_means(self, subsets: NDArray[np.uint32], out: Floats) -> None:
        """(slices, count, width) means of the subsets that `pack_subsets` made, per slice or for all."""
        if out.shape != (self.slices, subsets.shape[2], self.width):
            raise ValueError(f"these means do not fill an array of shape {out.shape}")
        self._run(order_lib.subset_means, *self._subsets(subsets), *span(out), long=True, module=order_ffi)

    def _subsets(self, subsets: NDArray[np.uint32] | None) -> tuple[Any, Any, int, int]:
        """The span of the words, their stride from slice to slice, and the number of subsets."""
        if subsets is None:
            return *NO_SPAN, 0, 0
        count, shared = subsets.shape[2], len(subsets) == 1
        words = input_span(
            subsets, np.uint32, 1 if shared else self.slices, -(-self.rows // WORD_BITS), count
        )
        return *words, 0 if shared else subsets[0].size, count


def _kept(point: Floats | None, keep: Doubles | None, slices: int, width: int) -> dict[str, Span]:
    if point is None or keep is None:
        return {}
    each = keep if len(keep) == slices else keep.repeat(slices)
    return {
        "point": input_span(point, np.float32, slices, width),
        "keep": input_span(each, np.float64, slices),
    }


def add_runs(values: Doubles, runs: Sequence[range]) -> Doubles:
    """For each of consecutive runs along the first axis, its entries added from first to last."""
    borders = np.array([*(run.start for run in runs), runs[-1].stop], np.int64)
    out = np.empty((len(runs), *values.shape[1:]))
    given = input_span(values, np.float64, *values.shape)
    call(lib.add_runs, *given, out[0].size, *span(borders), len(runs), *span(out))
    return out


def scale_and_add(factor: float, values: Floats, addends: Floats, out: Floats | None = None) -> Floats:
    """`factor * values + addends` with NumPy's bits, in one pass on all threads."""
    out = np.empty_like(values) if out is None else out
    given = *input_span(values, np.float32, len(values)), *input_span(addends, np.float32, len(values))
    call(lib.scale_and_add, factor, *given, *output_span(out, np.float32, len(values)), len(values))
    return out


def copy(source: Array, out: Array) -> None:
    """Between contiguous arrays, on all threads."""
    if (source.shape, source.dtype) != (out.shape, out.dtype):
        raise ValueError(f"{source.shape} of {source.dtype} do not fill {out.shape} of {out.dtype}")
    call(lib.copy, *byte_span(source), *byte_span(out, writable=True), out.nbytes)


def _finish(
    parts: NDArray[np.int32], sets: int, units: Doubles, spans: dict[str, Span], **counts: int
) -> Floats:
    count, slices, _, width = parts.shape
    out = np.empty((slices, width), np.float32)
    sums = input_span(parts, np.int32, count, slices, sets, width)
    given = fields(sums=sums, units=input_span(units, np.float64, slices), out=span(out), **spans)
    given |= {"parts": count, "slices": slices, "width": width, **counts}
    call(lib.finish, ffi.new("struct finish *", given))
    return out


class Terms(NamedTuple):
    """8-bit pieces that a sum takes as they are."""

    values: Array  # (terms, S, width)
    factors: Doubles  # (terms, S)


def finish_sum(
    parts: NDArray[np.int32],
    units: Doubles,
    point: Floats | None,
    keep: Doubles | None,
    least_units: Doubles | None = None,
    terms: Terms | None = None,
) -> Floats:
    """Any `terms` + units * (the total of (parts, S, 1, width) sums) + keep * point, as float32.

    With `least_units`, each 0 or a power of two, a slice is rounded to 16 bits or to that if it is coarser.
    With `AT_RANDOM` it is rounded to 16 bits, up or down, and with minus a power of two likewise to that.
    """
    shape = parts.shape[1::2]
    spans = _kept(point, keep, *shape) | {"least_units": input_span(least_units, np.float64, len(units))}
    count = len(terms.values) if terms else 0
    if terms:
        spans["term_values"] = input_span(terms.values, np.int8, count, *shape)
        spans["term_factors"] = input_span(terms.factors, np.float64, count, len(units))
    return _finish(parts, 1, units, spans, terms=count)


def finish_moments(
    parts: NDArray[np.int32], units: Doubles, squares: Doubles, rows: int
) -> tuple[Floats, Floats]:
    """The mean and sample deviation from (parts, S, 2, width) sums, and the units of both sets."""
    deviation = np.empty(parts.shape[1::2], np.float32)
    spans = {"square_units": input_span(squares, np.float64, len(deviation)), "deviation": span(deviation)}
    return _finish(parts, 2, units, spans, rows=rows), deviation


class Addition(NamedTuple):
    """The arguments of a `finish_sum`, with each array as its offset in shared memory."""

    sums: int
    parts: int
    slices: int
    units: int
    keep: int  # one for each slice
    point: int  # or one of the two below
    least_units: int  # or the first of them
    terms: int
    term_values: int
    term_factors: int


NO_ARRAY: int = lib.NO_ARRAY
LAST_RESULT: int = lib.OWN_POINT


class SliceAdder:
    """Repeats a chain of `finish_sum` for one slice, at the cost of one native call for each."""

    def __init__(self, memory: memoryview, width: int) -> None:
        self._base, self._width = byte_span(memory), width
        self._result = np.zeros(width, np.float32)
        self._out = span(self._result)

    def add(self, position: int, additions: Sequence[Addition]) -> Floats:
        """The result holds until the next call."""
        for addition in additions:
            call(lib.finish_slice, *self._base, position, self._width, *self._out, *addition)
        return self._result


def unfold(pairs: Doubles, rows: int) -> Doubles:
    """The symmetric matrix whose lower triangle is `pairs`."""
    matrix = np.empty((rows, rows))
    call(pairs_lib.unfold, *input_span(pairs, np.float64, rows * (rows - 1) // 2), rows, *span(matrix))
    return matrix


def nearest(matrix: Doubles, count: int) -> tuple[Marks, Doubles]:
    """Mark the `count` smallest distances of each row, and sum them. Ties go to the first."""
    rows = len(matrix)
    if not 1 <= count <= rows:
        raise ValueError(f"cannot mark {count} of {rows} rows")
    marks, sums = np.empty((rows, rows), np.bool_), np.empty(rows)
    given = input_span(matrix, np.float64, rows, rows)
    call(pairs_lib.mark_nearest, *given, rows, count, *span(marks), *span(sums))
    return marks, sums


def add_within(matrix: Doubles, marks: Marks) -> Doubles:
    """For each of (sets, rows) marks, the total over the pairs of marked rows."""
    (count, rows), sums = marks.shape, np.empty(len(marks))
    given = *input_span(matrix, np.float64, rows, rows), rows

    def add(first: int, end: int) -> None:
        some = input_span(marks[first:end], np.bool_, end - first, rows)
        call(pairs_lib.add_within, *given, *some, end - first, *span(sums[first:end]))

    parallel(add, count, count * rows * rows // 8)
    return sums


def select_in_turn(matrix: Doubles, neighbours: int, count: int) -> Marks:
    """Mark `count` rows, each Krum's winner among those left, with one neighbour fewer each time."""
    rows = len(matrix)
    if not (0 <= neighbours < rows and count <= rows):
        raise ValueError(f"cannot choose {count} of {rows} rows by {neighbours} neighbours")
    chosen = np.empty(rows, np.bool_)
    given = *input_span(matrix, np.float64, rows, rows), *input_span(np.argsort(matrix), np.int64, rows, rows)
    call(pairs_lib.select_in_turn, *given, rows, neighbours, count, *span(chosen))
    return chosen


def pack_subsets(marks: Marks) -> NDArray[np.uint32]:
    """(count, rows) marks as (words, count) bits."""
    count, rows = marks.shape
    padded = np.zeros((count, -(-rows // WORD_BITS) * WORD_BITS), np.bool_)
    padded[:, :rows] = marks
    return np.ascontiguousarray(np.packbits(padded, axis=1, bitorder="little").view(np.uint32).T)


def pack_buckets(buckets: NDArray[np.int64], count: int) -> NDArray[np.uint32]:
    """(S, words, count) bits, from the one subset that each of (S, rows) rows is in."""
    slices, rows = buckets.shape
    words, bits = np.divmod(np.arange(rows, dtype=np.uint32), WORD_BITS)
    packed = np.zeros((slices, -(-rows // WORD_BITS), count), np.uint32)
    np.add.at(packed, (np.arange(slices)[:, None], words, buckets), 1 << bits)
    return packed


def unpack_subsets(subsets: NDArray[np.uint32], rows: int) -> Marks:
    as_bytes = np.ascontiguousarray(subsets.T).view(np.uint8)
    return np.unpackbits(as_bytes, axis=1, count=rows, bitorder="little").view(np.bool_)
