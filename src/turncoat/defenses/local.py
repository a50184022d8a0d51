"""Pieces that lie in this process's memory, and what only those can answer.

Besides sums and distances from a point, they give order statistics, distances between inputs, and
new inputs made from them. Nothing is copied unless a method says so.
"""

import copy
from collections.abc import Callable, Iterator, Sequence
from functools import cache, partial
from typing import Self, TypeVar

import numpy as np
from numpy.typing import NDArray

from turncoat.defenses import old_sums
from turncoat.defenses.pieces import Array, Doubles, Link, Pieces, Scope, Summed
from turncoat.defenses.rounding import EXACT, Rounding, Scales
from turncoat.defenses.store import Store
from turncoat.kernels.combine import Block, add_runs, unfold
from turncoat.kernels.parallel import parallel, thread_count
from turncoat.kernels.sums import Adding, Rows, add_up
from turncoat.spec.layout import Bytes, Floats, Layout
from turncoat.spec.memory import Take

T = TypeVar("T")
Item = TypeVar("Item")

SLICE_WIDTH = 4096  # into which plain rows are cut
FEW_TRIANGLES_BYTES = 1 << 27  # of distances between pairs, measured at once on any number of threads
MOST_TRIANGLES_BYTES = 1 << 31  # likewise, however many threads there are


class LocalPieces(Pieces):
    def __init__(
        self,
        layout: Layout,
        slices: range,
        values: Array,
        scales: Floats,
        rows: Array | Sequence[int],
        workers: Array | Sequence[int],
        link: Link | None = None,
        tail: Array | None = None,
    ) -> None:
        """The inputs of `workers`, which lie at `rows` of (S, slots, width) values and (S, slots) scales.

        If `values` ends before the last slice, `tail` has the rest.
        """
        self.layout, self.slices, self.link = layout, slices, link
        self.workers = np.asarray(workers, np.int64)
        slots = np.asarray(rows, np.int64)
        self.scales = np.ascontiguousarray(scales.T[slots].T)  # input by input, which is how they lie
        self._block = Block(values, slots, self.scales, tail)

    @classmethod
    def of_inputs(cls, layout: Layout, inputs: Bytes, rows: Sequence[int], workers: Sequence[int]) -> Self:
        """All slices of the inputs of `workers`, which lie at `rows` of (slots, input_bytes) `inputs`."""
        values, scales = layout.pieces(inputs).swapaxes(0, 1), layout.scales(inputs).T
        return cls(layout, range(layout.slices), values, scales, rows, workers)

    @classmethod
    def of_rows(cls, rows: Floats) -> Self:
        """Plain (m, d) vectors. Only the last few slices, which need padding, are copied."""
        count, size = rows.shape
        rows, layout = np.ascontiguousarray(rows), Layout(-(-size // SLICE_WIDTH), size, "float32")
        full = size // layout.width * layout.width
        tail = np.zeros((count, layout.padded - full), np.float32)
        parallel(lambda a, b: np.copyto(tail[a:b, : size - full], rows[a:b, full:]), count, tail.nbytes)

        def sliced(part: Floats) -> Floats:
            return part.reshape(count, part.shape[1] // layout.width, layout.width).swapaxes(0, 1)

        everyone, scales = np.arange(count), np.ones((layout.slices, count), np.float32)
        values = sliced(rows[:, :full])
        return cls(layout, range(layout.slices), values, scales, everyone, everyone, tail=sliced(tail))

    @property
    def block(self) -> Block:
        return self._block

    def _with(self, block: Block) -> Self:
        pieces = copy.copy(self)
        pieces._block, pieces.scales = block, block.scales.astype(np.float32)
        return pieces

    def select(self, rows: NDArray[np.int64]) -> Self:
        block = self._block
        pieces = self._with(
            Block(block.values, block.slots[rows], block.scales.take(rows, axis=1), block.tail)
        )
        pieces.workers = self.workers[rows]
        return pieces

    def scaled(self, factors: Doubles) -> Self:
        """The pieces times (S or 1, m) factors."""
        block = self._block
        return self._with(Block(block.values, block.slots, block.scales * factors, block.tail))

    def replaced(self, values: Floats) -> Self:
        """The same workers with (S, m, width) other values."""
        return self._with(Block(values, np.arange(len(self)), np.ones(values.shape[:2])))

    def mixed(self, subsets: NDArray[np.uint32], store: Store | None) -> "LocalPieces":
        """New float32 inputs, each the mean of one of the (S or 1, words, count) packed subsets.

        Without a `store` they take no memory, and can give nothing but order statistics.
        """
        if store is None:
            return _Unstored(self, subsets)
        rows = slots = np.arange(subsets.shape[2])
        if len(subsets) == 1:  # equal subsets share a slot
            seen: dict[bytes, int] = {}
            slots = np.array([seen.setdefault(each.tobytes(), len(seen)) for each in subsets[0].T])
            subsets = subsets[:, :, np.unique(slots, return_index=True)[1]]
        values = store.take((len(self.slices), subsets.shape[2], self.layout.width))
        self._block.subset_means(subsets, values)
        pieces = self._with(Block(values, slots, np.ones((len(values), len(rows)))))
        pieces.workers = rows
        return pieces

    def part(self, index: int, count: int = 1) -> Self:
        """The slice at this position, or up to `count` from there."""
        pieces = self._with(self._block.part(index, count))
        pieces.slices = self.slices[index : index + count]
        return pieces

    def each_slice(self, work: Callable[[int], T], stride: int = 1) -> list[T]:
        """`work` of every position along the slice axis, or of every `stride`-th, on the thread pool."""
        return each_of(work, range(0, len(self.slices), stride))

    def decode(self, index: int) -> Floats:
        """(m, width): a copy of the values of the slice at this position."""
        return self._block.decode(index)

    def unpadded(self, index: int, take: Take = np.empty) -> Floats:
        """As `decode`, without the zeros that pad the vector. Only a full slice uses `take`."""
        size = self.layout.size - self.slices[index] * self.layout.width
        return self._block.decode(index, take) if size >= self.layout.width else self.decode(index)[:, :size]

    def copy_with_spare_slots(self, spare: int) -> tuple[Array, Floats]:
        """The (S, m + spare, width) encoded values and (S, m + spare) scales."""
        block = self._block
        values = np.empty((block.slices, len(self) + spare, block.width), block.values.dtype)
        self.each_slice(lambda at: np.copyto(values[at, : len(self)], block.values[at, block.slots]))
        return values, np.pad(self.scales, ((0, 0), (0, spare)))

    def slices_of(self, vectors: Floats) -> Floats:
        """(S, ..., width): a copy of the slices here of (..., d) vectors."""
        width = self.layout.width
        part = vectors[..., self.slices.start * width : self.slices.stop * width]
        padded = np.zeros((*part.shape[:-1], len(self.slices) * width), np.float32)
        padded[..., : part.shape[-1]] = part
        return np.moveaxis(padded.reshape(*part.shape[:-1], -1, width), -2, 0)

    def distances(self, point: Floats | None) -> Doubles:
        return self._block.distances(point)

    @property
    def identity(self) -> object:
        return (self.part(0).distances(None) if self._block.is_float else self.scales).tobytes()

    def adding(self, weights: Doubles, sets: int, inputs: int) -> Adding:
        """These pieces' part of a sum of so many `inputs`."""
        rows = Rows(self._block.values, self._block.slots, self.scales, np.arange(len(self)))
        return Adding(rows, self.workers // self.layout.group, weights, sets, inputs)

    def integer_sums(self, weights: Doubles, scope: Scope, sets: int, rounding: Rounding) -> Summed:
        rows = (adding := self.adding(weights, sets, len(self))).rows
        scales = cache(lambda: Scales(rows.summarise_scales(), len(self)))
        known = weights if scope == "whole" else None
        limits = rounding.limits(known, sets, self.groups, scales, adding.largest)
        sums = np.empty((rows.slices, sets, rows.width), np.int32)
        units, largest = rounding.aim(adding, limits, sums)
        add_up([adding], range(rows.slices))
        return Summed(sums[None], units, largest)

    def pieces_of(self, rows: Sequence[int]) -> tuple[Array, Floats]:
        return self._block.values.swapaxes(0, 1)[self._block.slots[rows]], self.scales.T[rows]

    def weighted_sum(
        self,
        weights: Doubles,
        point: Floats | None = None,
        keep: Doubles | None = None,
        rounding: Rounding = EXACT,
        scope: Scope = "whole",
    ) -> Floats:
        if self._block.is_float:
            return self._block.float_sum(weights, point, keep)
        if not self.layout.group:
            scaled = np.multiply(weights, self.scales, dtype=np.float64)
            return old_sums.weighted_sum(self._block, scaled, point, keep, rounding)
        return super().weighted_sum(weights, point, keep, rounding, scope)

    def moments(self, rounding: Rounding = EXACT) -> tuple[Floats, Floats]:
        if self._block.is_float:
            return self._block.float_moments()
        if not self.layout.group:
            return old_sums.moments(self._block, self.scales, rounding)
        return super().moments(rounding)

    def extremes(self) -> tuple[Floats, Floats]:
        """Each coordinate's lowest and highest value."""
        return self._block.extremes()

    def trimmed_mean(self, trim: int) -> Floats:
        """Each coordinate's mean without its `trim` lowest and `trim` highest values."""
        return self._middle_mean(len(self) - 2 * trim, by_value=False)

    def median(self) -> Floats:
        return self.trimmed_mean((len(self) - 1) // 2)

    def mean_around_median(self, keep: int) -> Floats:
        """Each coordinate's mean of the `keep` values nearest to its median. Ties go to the lower."""
        return self._middle_mean(keep, by_value=True)

    def _middle_mean(self, keep: int, by_value: bool) -> Floats:
        return self._block.middle_mean(keep, by_value)

    def decide_on_distances(
        self, scope: Scope, point: Callable[[], Floats | None], choose: Callable[[Doubles], Array]
    ) -> Array:
        """Whoever is told the choice computes neither the point nor the distances."""
        if scope == "slice":
            return choose(self.distances(point()))
        return self.decide_on_totals(lambda: self.distances(point()), lambda whole: choose(whole[None]))

    def decide_on_totals(self, measure: Callable[[], Doubles], choose: Callable[[Doubles], Array]) -> Array:
        """`choose` of the whole vector's total of (S, ...) measurements, which only holders make."""
        return self.agree(lambda: list(add_runs(measure(), self.stripes())), choose)

    def totals(self, measure: Callable[[Block, range], Doubles]) -> Doubles:
        def of_stripe(run: range) -> Doubles:
            return measure(self._block.part(run.start, len(run)), self.slices[run.start : run.stop])

        return self.agree(lambda: each_of(of_stripe, self.stripes()), np.asarray)

    def decide_on_pairs(self, scope: Scope, choose: Callable[[Doubles], Array], fine: bool) -> Array:
        """(S or 1, ...): `choose` of the (m, m) squared distances between inputs, as in `decide`."""
        measure = partial(self._block.pair_distances, fine=fine)
        return self.decide_on_runs(scope, measure, lambda pairs: choose(unfold(pairs, len(self))))

    def decide_on_runs(
        self, scope: Scope, measure: Callable[[range], Doubles], choose: Callable[[Doubles], Array]
    ) -> Array:
        """(S or 1, ...): as `decide`, for what is measured over a run of positions along the slice axis."""
        if scope == "slice":
            return np.stack(self.each_slice(lambda index: choose(measure(range(index, index + 1)))))
        return self.agree(partial(self.by_stripes, measure), choose)[None]

    def by_stripes(self, measure: Callable[[range], Doubles]) -> Iterator[Doubles]:
        """A few at a time, since each may have a figure for every pair, and stripes grow with the inputs."""
        stripes, size = self.stripes(), max(1, 4 * len(self) ** 2)
        count = max(FEW_TRIANGLES_BYTES // size, min(thread_count(), MOST_TRIANGLES_BYTES // size), 1)
        for first in range(0, len(stripes), count):
            yield from each_of(measure, stripes[first : first + count])


class _Unstored(LocalPieces):
    def __init__(self, inputs: LocalPieces, subsets: NDArray[np.uint32]) -> None:
        self.workers, self._unmixed, self._subsets = np.arange(subsets.shape[2]), inputs._block, subsets

    def _middle_mean(self, keep: int, by_value: bool) -> Floats:
        return self._unmixed.middle_mean(keep, by_value, self._subsets)


def local(pieces: Pieces) -> LocalPieces:
    """`pieces`, for a rule that the sums exchange cannot serve."""
    if not isinstance(pieces, LocalPieces):
        pieces.lack_values()
    return pieces


def each_of(work: Callable[[Item], T], items: Sequence[Item]) -> list[T]:
    runs = parallel(lambda first, end: [work(item) for item in items[first:end]], len(items))
    return [result for run in runs for result in run]
