"""Typed access to the kernels that defenses are made of (c/combine.c, order.c and pairs.c).

A `Block` points at pieces where they lie. Its methods spread slices over the thread pool, and a
slice's result never depends on which others are computed with it. Shapes are checked here, because
the kernels trust them.
"""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import DTypeLike, NDArray

from turncoat.kernels.isa import native
from turncoat.kernels.parallel import lend_threads, parallel
from turncoat.spec.layout import ALIGN, Floats
from turncoat.spec.schema import MAX_WORKERS

Array = NDArray[Any]
Doubles = NDArray[np.float64]
Marks = NDArray[np.bool_]

WORD_BITS = 32
AT_RANDOM = -np.inf  # in place of a least unit

ffi, lib = native("combine")
lend_threads(ffi, lib)
order_ffi, order_lib = native("order")
pairs_ffi, pairs_lib = native("pairs")
_POINTER_TYPES = {
    np.dtype(dtype): ffi.typeof(f"{name}[]")
    for dtype, name in [
        (np.float32, "float"),
        (np.float64, "double"),
        (np.int8, "int8_t"),
        (np.int16, "int16_t"),
        (np.int32, "int32_t"),
        (np.int64, "int64_t"),
        (np.uint32, "uint32_t"),
        (np.uint64, "uint64_t"),
        (np.bool_, "uint8_t"),
    ]
}


def _pointer(array: Array) -> Any:
    return ffi.from_buffer(_POINTER_TYPES[array.dtype], array)


def _input(array: Array | None, dtype: DTypeLike, *shape: int) -> Any:
    if array is None:
        return ffi.NULL
    if array.shape != shape:
        raise ValueError(f"expected an array of shape {shape}, not {array.shape}")
    return _pointer(np.ascontiguousarray(array, dtype))


def _output(array: Array, dtype: DTypeLike, *shape: int) -> Any:
    if (array.shape, array.dtype) != (shape, dtype):
        raise ValueError(f"expected {shape} values of {np.dtype(dtype)}, not {array.shape} of {array.dtype}")
    return _pointer(array)


def _call(kernel: Callable[..., int | None], *arguments: Any) -> None:
    if kernel(*arguments):
        raise MemoryError("a defense's kernel could not allocate its working space")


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
        last = values if tail is None else tail
        self._struct = ffi.new(
            "struct block *",
            (
                *(ffi.cast("char *", values.ctypes.data), *values.strides[:2]),
                *(ffi.cast("char *", last.ctypes.data), len(values), *last.strides[:2]),
                *(_pointer(self.slots), _input(self.scales, np.float64, self.slices, self.rows)),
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
        if self.rows > MAX_WORKERS or (self.rows and self.slots.view(np.uint64).max() >= values.shape[1]):
            raise ValueError(f"expected at most {MAX_WORKERS} slots, each below {values.shape[1]}")

    def part(self, index: int, count: int) -> "Block":
        """Up to `count` of the slices."""
        end, before = index + count, len(self.values)
        tail = None if self.tail is None else self.tail[max(0, index - before) : max(0, end - before)]
        return Block(self.values[index:end], self.slots, self.scales[index:end], tail)

    def _seen_by(self, module: Any) -> Any:
        """Each native module has a type of its own for the same struct."""
        return module.cast("struct block *", self._struct)

    def _run(
        self, kernel: Callable[..., int | None], *arguments: Any, long: bool = False, module: Any = ffi
    ) -> None:
        block = self._seen_by(module)

        def work(first: int, end: int) -> None:
            _call(kernel, block, first, end, *arguments)

        parallel(work, self.slices, self.slices * self.rows * self.width, long or self.is_float)

    def _per_row(self, array: Array, dtype: DTypeLike) -> Any:
        return _input(array, dtype, self.slices, self.rows)

    def _vector(self) -> Floats:
        return np.empty((self.slices, self.width), np.float32)

    def _expect(self, is_float: bool) -> None:
        if self.is_float != is_float:
            raise ValueError(f"this kernel does not take {self.values.dtype} pieces")

    def decode(self, index: int, take: Callable[..., Floats] = np.empty) -> Floats:
        """(rows, width): the values of one slice."""
        out = take((self.rows, self.width), np.float32)
        lib.decode(self._struct, range(self.slices)[index], _pointer(out))
        return out

    def _pass(self, **arrays: Any) -> None:
        """Fill the fields of `struct pass` with these, and run it."""
        _call(
            lib.run_pass, ffi.new("struct pass *", {"block": self._struct, "slices": self.slices, **arrays})
        )

    def _point(self, point: Floats | None) -> Any:
        return _input(point, np.float32, self.slices, self.width)

    def distances(self, point: Floats | None) -> Doubles:
        out = np.empty((self.slices, self.rows))
        self._pass(point=self._point(point), distances=_pointer(out))
        return out

    def float_sum(self, weights: Doubles, point: Floats | None, keep: Doubles | None) -> Floats:
        self._expect(is_float=True)
        out = self._vector()
        spread = self._per_row(np.broadcast_to(weights, self.scales.shape), np.float64)
        self._pass(float_weights=spread, float_sum=_pointer(out), **_kept(point, keep, *out.shape))
        return out

    def float_moments(self) -> tuple[Floats, Floats]:
        self._expect(is_float=True)
        mean, deviation = self._vector(), self._vector()
        self._pass(mean=_pointer(mean), deviation=_pointer(deviation))
        return mean, deviation

    def extremes(self) -> tuple[Floats, Floats]:
        lowest, highest = self._vector(), self._vector()
        self._run(order_lib.extremes, _pointer(lowest), _pointer(highest), module=order_ffi)
        return lowest, highest

    def middle_mean(self, keep: int, by_value: bool, subsets: NDArray[np.uint32] | None = None) -> Floats:
        """In each column, the mean of the `keep` values nearest to the median in rank, or in value.

        With `subsets` the values are those of `subset_means`, which are then never stored.
        """
        rows = self.rows if subsets is None else subsets.shape[2]
        if not 1 <= keep <= rows:
            raise ValueError(f"cannot keep {keep} of {rows} rows")
        out = self._vector()
        arguments = *self._subsets(subsets), keep, by_value, _pointer(out)
        self._run(order_lib.middle_mean, *arguments, long=True, module=order_ffi)
        return out

    def pair_distances(self, indexes: range, fine: bool = False) -> Doubles:
        """The lower triangle of squared distances between rows, summed over these slices in order.

        If `fine`, float32 rows that lie far apart are measured in doubles, as 8-bit ones always are.
        """
        run = range(self.slices)[indexes.start : indexes.stop]
        pairs = np.empty(self.rows * (self.rows - 1) // 2)
        _call(pairs_lib.pair_distances, self._seen_by(pairs_ffi), run.start, run.stop, fine, _pointer(pairs))
        return pairs

    def subset_means(self, subsets: NDArray[np.uint32], out: Floats) -> None:
        """(slices, count, width) means of the subsets that `pack_subsets` made, per slice or for all."""
        if out.shape != (self.slices, subsets.shape[2], self.width):
            raise ValueError(f"these means do not fill an array of shape {out.shape}")
        self._run(order_lib.subset_means, *self._subsets(subsets), _pointer(out), long=True, module=order_ffi)

    def _subsets(self, subsets: NDArray[np.uint32] | None) -> tuple[Any, int, int]:
        """The words, their stride from slice to slice, and the number of subsets."""
        if subsets is None:
            return ffi.NULL, 0, 0
        count, shared = subsets.shape[2], len(subsets) == 1
        if count > MAX_WORKERS:
            raise ValueError(f"expected at most {MAX_WORKERS} subsets")
        words = _input(subsets, np.uint32, 1 if shared else self.slices, -(-self.rows // WORD_BITS), count)
        return words, 0 if shared else subsets[0].size, count


def _kept(point: Floats | None, keep: Doubles | None, slices: int, width: int) -> dict[str, Any]:
    if point is None or keep is None:
        return {}
    each = keep if len(keep) == slices else keep.repeat(slices)
    return {"point": _input(point, np.float32, slices, width), "keep": _input(each, np.float64, slices)}


def add_runs(values: Doubles, runs: Sequence[range]) -> Doubles:
    """For each of consecutive runs along the first axis, its entries added from first to last."""
    borders = np.array([*(run.start for run in runs), runs[-1].stop], np.int64)
    if borders[0] < 0 or borders[-1] > len(values) or (np.diff(borders) < 1).any():
        raise ValueError(f"expected runs that are not empty, within {len(values)} entries")
    out = np.empty((len(runs), *values.shape[1:]))
    given = _input(values, np.float64, *values.shape)
    lib.add_runs(given, out[0].size, _pointer(borders), len(runs), _pointer(out))
    return out


def scale_and_add(factor: float, values: Floats, addends: Floats, out: Floats | None = None) -> Floats:
    """`factor * values + addends` with NumPy's bits, in one pass on all threads."""
    out = np.empty_like(values) if out is None else out
    given = (_input(each, np.float32, len(values)) for each in (values, addends))
    lib.scale_and_add(factor, *given, _output(out, np.float32, len(values)), len(values))
    return out


def copy(source: Array, out: Array) -> None:
    """Between contiguous arrays, on all threads."""
    if (source.shape, source.dtype) != (out.shape, out.dtype):
        raise ValueError(f"{source.shape} of {source.dtype} do not fill {out.shape} of {out.dtype}")
    lib.copy(ffi.from_buffer(source), ffi.from_buffer(out, require_writable=True), out.nbytes)


def _finish(parts: NDArray[np.int32], sets: int, units: Doubles, **fields: Any) -> Floats:
    count, slices, _, width = parts.shape
    out = np.empty((slices, width), np.float32)
    fields |= {"sums": _input(parts, np.int32, count, slices, sets, width), "out": _pointer(out)}
    fields |= {"parts": count, "slices": slices, "width": width, "units": _input(units, np.float64, slices)}
    lib.finish(ffi.new("struct finish *", fields))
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
    fields = _kept(point, keep, *shape) | {"least_units": _input(least_units, np.float64, len(units))}
    if terms:
        fields["terms"] = count = len(terms.values)
        fields["term_values"] = _input(terms.values, np.int8, count, *shape)
        fields["term_factors"] = _input(terms.factors, np.float64, count, len(units))
    return _finish(parts, 1, units, **fields)


def finish_moments(
    parts: NDArray[np.int32], units: Doubles, squares: Doubles, rows: int
) -> tuple[Floats, Floats]:
    """The mean and sample deviation from (parts, S, 2, width) sums, and the units of both sets."""
    deviation = np.empty(parts.shape[1::2], np.float32)
    square_units = _input(squares, np.float64, len(deviation))
    mean = _finish(parts, 2, units, square_units=square_units, rows=rows, deviation=_pointer(deviation))
    return mean, deviation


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
        self._base, self._width = ffi.from_buffer("char[]", memory), width
        self._result = np.zeros(width, np.float32)
        self._out = _pointer(self._result)

    def add(self, position: int, additions: Sequence[Addition]) -> Floats:
        """The result holds until the next call."""
        for addition in additions:
            lib.finish_slice(self._base, position, self._width, self._out, *addition)
        return self._result


def unfold(pairs: Doubles, rows: int) -> Doubles:
    """The symmetric matrix whose lower triangle is `pairs`."""
    matrix = np.empty((rows, rows))
    pairs_lib.unfold(_input(pairs, np.float64, rows * (rows - 1) // 2), rows, _pointer(matrix))
    return matrix


def nearest(matrix: Doubles, count: int) -> tuple[Marks, Doubles]:
    """Mark the `count` smallest distances of each row, and sum them. Ties go to the first."""
    rows = len(matrix)
    if not 1 <= count <= rows:
        raise ValueError(f"cannot mark {count} of {rows} rows")
    marks, sums = np.empty((rows, rows), np.bool_), np.empty(rows)
    pairs_lib.mark_nearest(
        _input(matrix, np.float64, rows, rows), rows, count, _pointer(marks), _pointer(sums)
    )
    return marks, sums


def select_in_turn(matrix: Doubles, neighbours: int, count: int) -> Marks:
    """Mark `count` rows, each Krum's winner among those left, with one neighbour fewer each time."""
    rows = len(matrix)
    if not (0 <= neighbours < rows and count <= rows):
        raise ValueError(f"cannot choose {count} of {rows} rows by {neighbours} neighbours")
    chosen = np.empty(rows, np.bool_)
    given = _input(matrix, np.float64, rows, rows), _input(np.argsort(matrix), np.int64, rows, rows)
    _call(pairs_lib.select_in_turn, *given, rows, neighbours, count, _pointer(chosen))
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
