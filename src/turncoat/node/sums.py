"""The sums exchange: pieces stay with their workers' host, and only distances and sums travel.

A slice's holder gets every piece's scale and distance, sends back integer weights, and adds up one
partial sum from each machine. Integer sums are exact, so the bits are those of the stripes exchange.
"""

import copy
from collections.abc import Mapping, Sequence
from typing import Self

import numpy as np
from numpy.typing import NDArray

from turncoat.defenses import Pieces
from turncoat.defenses.pieces import Array, Doubles
from turncoat.kernels.combine import Block
from turncoat.node.arena import Arena
from turncoat.node.group import Group
from turncoat.spec.layout import Bytes, Floats, Layout

Slots = NDArray[np.int64]  # inputs, by their rows in the arena


class Sums:
    """This host's passes over its own inputs on top of one state.

    A pass is as slow as memory. So distances from the start are measured during any earlier pass, such
    as the lab's, and only once for bytes that several workers sent.
    """

    def __init__(self, layout: Layout, arena: Arena, start: Floats, wants_distances: bool) -> None:
        """`start` is the whole last aggregate, from which the defense may want distances."""
        self.layout, self.start, self._arena, self._wants_distances = layout, start, arena, wants_distances
        self._kept: dict[int, Bytes] = {}  # by slot, so that no other input takes it
        self._nothing: tuple[Slots, Doubles] = np.empty(0, np.int64), np.empty((layout.slices, 0))
        self._measured = self._nothing  # some inputs, and their distances from the start

    def gather(self, group: Group, inputs: Mapping[int, Bytes], sealed: bool) -> "SpreadPieces":
        """Contribute this host's inputs, and return its slices of everyone's."""
        workers = sorted(inputs)
        here = np.array(workers, np.int64), self._keep([inputs[worker] for worker in workers])
        return SpreadPieces(self, group, *here, with_distances=sealed and self._wants_distances)

    def expect(self, inputs: Sequence[Bytes]) -> None:
        """Use a wait to measure inputs that are likely to be sealed. It may overlap the seal's own calls."""
        if self._wants_distances:
            self.distances(self._keep(inputs), self.start)

    def scales(self, slots: Slots) -> Floats:
        return self.layout.scales(self._arena.slots)[slots].T

    def distances(self, slots: Slots, point: Floats | None) -> Doubles:
        known, distances = self._measured if point is self.start else self._nothing
        if fresh := sorted(set(slots.tolist()).difference(known.tolist())):
            known = np.concatenate([known, fresh])
            distances = np.concatenate([distances, self._block(np.array(fresh)).distances(point)], axis=1)
        if point is self.start:
            self._measured = known, distances
        column = {slot: index for index, slot in enumerate(known.tolist())}
        return distances.take(np.array([column[slot] for slot in slots.tolist()], np.int64), axis=1)

    def add_up(self, slots: Slots, weights: NDArray[np.int16]) -> NDArray[np.int32]:
        """The sum for (1, slices, inputs) weights, or the moments for (2, slices, inputs)."""
        block = self._block(slots)
        if self._wants_distances and self._measured is self._nothing:
            sums, distances = block.sums_and_distances(self.start, *weights)
            self._measured = slots, distances
            return sums
        return block.integer_sum(*weights) if len(weights) == 1 else block.integer_moments(*weights)

    def _keep(self, inputs: Sequence[Bytes]) -> Slots:
        slots = [self._arena.slot(data) for data in inputs]
        self._kept.update(zip(slots, inputs, strict=True))
        return np.array(slots, np.int64)

    def _block(self, slots: Slots) -> Block:
        return Block(self.layout.pieces(self._arena.slots).swapaxes(0, 1), slots, self.scales(slots))


class SpreadPieces(Pieces):
    """This host's slices of all inputs, although it has all slices of only its own workers' inputs."""

    def __init__(self, sums: Sums, group: Group, workers: Array, slots: Slots, with_distances: bool) -> None:
        """`workers` are those here, ascending. `with_distances` from the start saves an exchange later."""
        self.layout, self.slices, self.link = sums.layout, group.held[group.rank], group
        self._sums, self._group, self._slots = sums, group, slots
        self.answers: list[Array] = []  # everything that came from the exchange, for the owners

        # Each holder gets a table with a column for each input: its worker, its scales and its distances.
        parts: list[Array] = [
            sums.scales(slots),
            *([sums.distances(slots, sums.start)] if with_distances else []),
        ]
        sent = [np.concatenate([workers[None], *(part[cut] for part in parts)]) for cut in group.cuts]
        tables = group.all_to_all(sent)
        everyone = np.concatenate([table[0] for table in tables]).astype(np.int64)
        order = np.argsort(everyone)
        self.workers = everyone[order]
        self._ranks = np.repeat(np.arange(group.size), [table.shape[1] for table in tables])[order]
        scales, distances = np.split(self._by_worker(tables)[1:], [len(self.slices)])
        self.scales = scales.astype(np.float32)
        self._from_start = distances if with_distances else None

    def select(self, rows: NDArray[np.int64]) -> Self:
        if len(rows) == len(self):
            return self
        pieces, is_here = copy.copy(self), self._ranks == self._group.rank
        pieces.workers, pieces._ranks = self.workers[rows], self._ranks[rows]
        pieces.scales, pieces._from_start = self.scales.take(rows, axis=1), None
        pieces._slots = self._slots[(is_here.cumsum() - 1)[rows[is_here[rows]]]]
        return pieces

    def distances(self, point: Floats | None) -> Doubles:
        group, whole = self._group, self._whole(point)
        distances = self._from_start if whole is self._sums.start else None
        if distances is None:
            here = self._sums.distances(self._slots, whole)
            distances = self._by_worker(group.all_to_all([here[cut] for cut in group.cuts]))
        self.answers.append(distances)
        return distances

    def integer_sum(self, weights: NDArray[np.int16]) -> NDArray[np.int32]:
        return self._add_up(weights[None])

    def integer_moments(self, first: NDArray[np.int16], second: NDArray[np.int16]) -> NDArray[np.int32]:
        return self._add_up(np.stack([first, second]))

    def _by_worker(self, by_rank: Sequence[Array]) -> Array:
        """Join each host's columns, in the order of the workers."""
        joined, order = np.concatenate(by_rank, axis=1), np.argsort(self._ranks, kind="stable")
        return joined if (np.diff(order) > 0).all() else joined.take(np.argsort(order), axis=1)

    def _whole(self, point: Floats | None) -> Floats | None:
        """All slices of a point, of which each holder has its own."""
        start = self._sums.start
        if point is None:
            return None
        if point.ctypes.data == start[self.slices.start :].ctypes.data:
            return start
        whole = np.empty_like(start)
        self._group.join(point, whole)
        return whole

    def _add_up(self, weights: NDArray[np.int16]) -> NDArray[np.int32]:
        """Weights are (sets, S, m)."""
        group = self._group
        parts = group.all_to_all(
            [weights.compress(self._ranks == rank, axis=2) for rank in range(group.size)]
        )
        partial = self._sums.add_up(self._slots, np.concatenate(parts, axis=1))
        total, *others = group.all_to_all([partial[cut] for cut in group.cuts])
        for other in others:
            total += other
        self.answers.append(total)
        return total
