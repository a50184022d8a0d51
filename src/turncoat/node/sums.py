"""The sums exchange: pieces stay with their workers' host, and only distances and sums travel.

A slice's holder gets every piece's scale and distance, sends back integer weights, and adds up one
partial sum from each machine. Integer sums are exact, so the bits are those of the stripes exchange.
"""

import copy
from collections.abc import Callable, Mapping, Sequence
from typing import Self

import numpy as np
from numpy.typing import NDArray

from turncoat.defenses import LocalPieces, Pieces
from turncoat.defenses.pieces import Array, Doubles
from turncoat.node.arena import Arena
from turncoat.node.group import Group
from turncoat.spec.layout import Bytes, Floats, Layout


class SpreadPieces(Pieces):
    """This host's slices of all inputs, although it has all slices of only its own workers' inputs."""

    def __init__(
        self,
        layout: Layout,
        arena: Arena,
        group: Group,
        inputs: Mapping[int, Bytes],
        start: Floats,
        from_start: Mapping[int, Doubles] | None,
    ):
        """`start` is the whole last aggregate. Distances from it are given on every host, or on none."""
        self.layout, self.slices, self.link = layout, group.held[group.rank], group
        self._group, self._start = group, start
        self._inputs = inputs  # keeps their blocks from being used again
        self.answers: list[Array] = []  # everything that came from the exchange, for the owners
        mine = sorted(inputs)
        values = layout.pieces(arena.slots).swapaxes(0, 1)
        slots = [arena.slot(inputs[worker]) for worker in mine]
        self._here = LocalPieces(
            layout, range(layout.slices), values, layout.scales(arena.slots).T, slots, mine
        )

        # Each holder gets a table with a column for each input: its worker, its scales and its distances.
        ids, known = np.array([mine], np.float64), [self._here.scales]
        if from_start is not None:
            known.append(np.array([from_start[worker] for worker in mine]).reshape(-1, layout.slices).T)
        tables = group.all_to_all(
            [np.concatenate([ids, *(rows[cut] for rows in known)]) for cut in group.cuts]
        )
        workers = np.concatenate([table[0] for table in tables]).astype(np.int64)
        ranks = np.repeat(np.arange(group.size), [table.shape[1] for table in tables])
        order = np.argsort(workers)
        self.workers, self._ranks = workers[order], ranks[order]
        table, count = self._by_worker(tables), len(self.slices)
        self.scales = table[1 : 1 + count].astype(np.float32)
        self._from_start = None if from_start is None else table[1 + count :]

    def select(self, rows: NDArray[np.int64]) -> Self:
        if len(rows) == len(self):
            return self
        pieces = copy.copy(self)
        pieces.workers, pieces._ranks = self.workers[rows], self._ranks[rows]
        pieces.scales, pieces._from_start = self.scales.take(rows, axis=1), None
        pieces._here = self._here.select(np.flatnonzero(np.isin(self._here.workers, pieces.workers)))
        return pieces

    def distances(self, point: Floats | None) -> Doubles:
        group, whole = self._group, self._whole(point)  # an exchange, even for a host without inputs
        distances = self._from_start if whole is self._start else None
        if distances is None:
            here = self._here.distances(whole) if len(self._here) else np.empty((self.layout.slices, 0))
            distances = self._by_worker(group.all_to_all([here[cut] for cut in group.cuts]))
        self.answers.append(distances)
        return distances

    def integer_sum(self, weights: NDArray[np.int16]) -> NDArray[np.int32]:
        return self._add_up(weights[:, None], (), lambda mine: self._here.integer_sum(mine[0]))

    def integer_moments(self, first: NDArray[np.int16], second: NDArray[np.int16]) -> NDArray[np.int32]:
        return self._add_up(
            np.stack([first, second], axis=1), (2,), lambda mine: self._here.integer_moments(*mine)
        )

    def _by_worker(self, by_rank: Sequence[Array]) -> Array:
        """Join each host's columns, in the order of the workers."""
        joined, order = np.concatenate(by_rank, axis=1), np.argsort(self._ranks, kind="stable")
        return joined if (np.diff(order) > 0).all() else joined.take(np.argsort(order), axis=1)

    def _whole(self, point: Floats | None) -> Floats | None:
        """All slices of a point, of which each holder has its own."""
        if point is None:
            return None
        if point.ctypes.data == self._start[self.slices.start :].ctypes.data:
            return self._start
        whole = np.empty_like(self._start)
        self._group.join(point, whole)
        return whole

    def _add_up(
        self, weights: Array, shape: tuple[int, ...], work: Callable[[Array], Array]
    ) -> NDArray[np.int32]:
        """Weights are (S, sets, m). `work` gets this host's as (sets, all slices, its inputs)."""
        group = self._group
        parts = group.all_to_all(
            [weights.compress(self._ranks == rank, axis=2) for rank in range(group.size)]
        )
        if len(self._here):
            partial = work(np.ascontiguousarray(np.concatenate(parts).swapaxes(0, 1)))
        else:
            partial = np.zeros((self.layout.slices, *shape, self.layout.width), np.int32)
        total, *others = group.all_to_all([partial[cut] for cut in group.cuts])
        for other in others:
            total += other
        self.answers.append(total)
        return total
