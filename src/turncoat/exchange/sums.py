"""The sums exchange: pieces stay with their workers' host, and only distances and sums travel.

Each host adds up its own groups of inputs, and a slice's holder adds one such sum from each machine. Those
are integers, so the bits are those of the stripes exchange.

Owners repeat only that last adding, so the hosts check the rest. Sums must fit the inputs' fingerprints,
distances come from two kernels, anything else is computed twice, and the ticket's `Balance` ties what was
sent to what was used. A difference is only noted there, since a plug-in may be the caller.
"""

import copy
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Self

import numpy as np

from turncoat.defenses import Pieces
from turncoat.defenses.pieces import Array, Doubles, Scope, squared_distance, total
from turncoat.defenses.rounding import Rounding
from turncoat.exchange.checked import plain, twice
from turncoat.exchange.group import Group
from turncoat.kernels.combine import LAST_RESULT, NO_ARRAY, Addition, finish_sum
from turncoat.kernels.notebook import Notebook
from turncoat.kernels.sums import SCALE_ROOM, Adding, Ids, Integers, Rows, checksums, keys
from turncoat.spec.layout import Bytes, Floats
from turncoat.worker.arena import Arena

Brought = dict[int, tuple[Array, Array, Floats]]  # by slice: its pieces, and the workers' rows and scales

MAX_ADDITIONS = 16  # that owners repeat. Each holds a whole vector of sums, and lengthens every request


class Sums:
    """An `Exchange`. It knows this host's inputs by their slots in the arena."""

    def __init__(self, arena: Arena, start: Floats, notebook: Notebook) -> None:
        """`start` is the whole last aggregate, and the notebook's point if it has one."""
        self.layout, self.start, self.arena, self.notebook = notebook.pages.layout, start, arena, notebook
        self.identity = object()
        self.before_next_pass: list[Callable[[], None]] = []
        self._kept: list[Mapping[int, Bytes]] = []  # so that none may take their slots

    def gather(self, group: Group, inputs: Mapping[int, Bytes]) -> "SpreadPieces":
        workers = sorted(inputs)
        slots = self.arena.slots_of(map(inputs.__getitem__, workers))
        self._kept.append(inputs)
        self.notebook.complete(slots)
        return SpreadPieces(self, group, np.array(workers, np.int64), slots)

    def rows(self, slots: Ids) -> Rows:
        layout, inputs = self.layout, self.arena.slots
        return Rows(layout.pieces(inputs).swapaxes(0, 1), slots, layout.scales(inputs).T, slots)

    def distances(self, slots: Ids, point: Floats | None, runs: Sequence[range] | None = None) -> Doubles:
        """As `Rows.distances`, and only once for bytes that several workers sent."""
        distinct, places = np.unique(slots, return_inverse=True)
        return self.rows(distinct).distances(point, runs)[..., places]

    def totals(self, slots: Ids, point: Floats | None) -> Doubles:
        """(2, inputs): the distances of whole inputs, added in the order of `Pieces.decide`."""
        if point is self.start and self.notebook.point is not None:
            return self.notebook.distances(slots)
        stripes = self.layout.stripes_in(range(self.layout.slices))
        return total(self.distances(slots, point, stripes).swapaxes(1, 2))

    def notes_for(self, slots: Ids, sets: int) -> Notebook:
        notebook = self.notebook
        if sets > 1 and not notebook.has_squares:
            self.notebook = notebook = Notebook(notebook.pages, notebook.point, has_squares=True)
        notebook.complete(slots)
        return notebook


class SpreadPieces(Pieces):
    """This host's slices of all inputs, although it has all slices of only its own workers' inputs."""

    def __init__(self, sums: Sums, group: Group, workers: Ids, slots: Ids) -> None:
        """`workers` are those here, ascending. Their distances from the start go along, if noted."""
        self.layout, self.slices, self.link = sums.layout, group.held[group.rank], group
        self._sums, self._group, self._slots = sums, group, slots
        is_noted = sums.notebook.point is not None
        totals = sums.totals(slots, sums.start)[0] if is_noted else np.zeros(len(slots))
        tables = group.all_gather(np.column_stack((workers, totals)))
        everyone, totals = np.concatenate(tables).T
        order = np.argsort(everyone)
        self.workers = everyone[order].astype(np.int64)
        self._ranks = np.repeat(np.arange(group.size), [len(each) for each in tables])[order]
        self._from_start = totals[order] if is_noted else None
        self.additions: list[Addition] = []  # that led to `result`
        self.result: Floats | None = None  # of the last weighted sum
        self.holds: list[Array] = []  # the blocks that the additions refer to

    @property
    def identity(self) -> object:
        return self._sums.identity, self._slots.tobytes()

    def select(self, rows: Ids) -> Self:
        if len(rows) == len(self):
            return self
        pieces, is_here = copy.copy(self), self._is_here
        pieces.workers, pieces._ranks, pieces._from_start = self.workers[rows], self._ranks[rows], None
        pieces.additions, pieces.holds, pieces.result = [], [], None
        pieces._slots = self._slots[(is_here.cumsum() - 1)[rows[is_here[rows]]]]
        return pieces

    # Distances

    def distances(self, point: Floats | None) -> Doubles:
        group, (here, again) = self._group, self._sums.distances(self._slots, self._whole(point))
        everyone = self._by_worker(group.all_to_all([here[cut].T for cut in group.cuts]))
        distances = np.ascontiguousarray(everyone.T)
        self._enter_by_worker(plain(again), plain(distances))
        return distances

    def decide_on_distances(
        self, scope: Scope, point: Callable[[], Floats | None], choose: Callable[[Doubles], Array]
    ) -> Array:
        """For a decision on whole vectors only each input's total travels."""
        if scope == "slice":
            return twice(self, choose, self.distances(point()))
        group, whole = self._group, self._whole(point())
        here, again = self._sums.totals(self._slots, whole)
        if whole is self._sums.start and self._from_start is not None:
            totals = self._from_start
            group.balance.check(
                lambda: group.balance.doubt(np.flatnonzero(self._sums.notebook.spoilt_slices()))
            )
        else:
            totals = self._by_worker(group.all_gather(here))
        self._enter_by_worker(plain(again[None]), plain(totals[None]))
        group.plans.append(np.asarray(twice(self, choose, totals[None])))
        return group.plans[-1]

    def squared_lengths(self, vector: Floats) -> Doubles:
        lengths = super().squared_lengths(vector)
        self._check(lambda: plain(lengths) != plain(squared_distance(vector, None)))
        return lengths

    def _whole(self, point: Floats | None) -> Floats | None:
        """All slices of a point, of which each holder has its own."""
        start = self._sums.start
        if point is None or self._is_start(point):
            return None if point is None else start
        if self._group.size == 1:
            return point
        whole = np.empty_like(start)
        self._group.join(point, whole, like=start)
        self._group.balance.enter_copies(checksums(whole), checksums(point))
        return whole

    # Sums

    def integer_sums(
        self, weights: Doubles, scope: Scope, sets: int, rounding: Rounding
    ) -> tuple[Integers, Doubles]:
        group, cut = self._group, self._group.cuts[self._group.rank]
        here = weights[:, self._is_here] if scope == "whole" else self._weights_here(weights)
        if scope == "slice":
            self._enter_by_worker(here, weights)
        groups = self.workers[self._is_here] // self.layout.group
        adding = Adding(self._sums.rows(self._slots), groups, here, sets, len(self))
        notebook = self._sums.notes_for(self._slots, sets)
        given, is_wrong = adding.check_with(notebook.struct)
        parts, units = self._exchange_sums(adding, sets, rounding)

        def enter() -> None:
            used = checksums(parts.reshape(group.size * len(self.slices), -1)).reshape(group.size, -1)
            group.balance.doubt(np.flatnonzero(is_wrong))
            group.balance.enter(given, used.sum(axis=0, dtype=np.uint64))
            group.balance.enter_copies(checksums(units.T), checksums(units.T[cut]))

        group.balance.check(enter)
        return parts, units[:, cut]

    def _exchange_sums(self, adding: Adding, sets: int, rounding: Rounding) -> tuple[Integers, Doubles]:
        """The machines' sums arrive where the owners can read them."""
        group, layout, count = self._group, self.layout, len(self.slices)
        # This machine's sums end with the slices here, and the other machines' for those follow.
        sums = self._sums.arena.take((layout.slices + (group.size - 1) * count, sets, layout.width), np.int32)
        parts = sums[layout.slices - count :].reshape(group.size, count, sets, -1)
        call, leading = group.next_call(), self.slices.stop
        receive = group.expect_packed(call, list(parts[1:]))  # none is under way before the limits are known
        limits = self._limits(adding, rounding)
        while self._sums.before_next_pass:
            self._sums.before_next_pass.pop()()
        units = adding.add_up(*limits, sums[: layout.slices], leading)
        for rank in group.others:
            part = sums[(group.held[rank].start - leading) % layout.slices :][: len(group.held[rank])]
            group.send(rank, call, [sent := group.packed(part)], sent.shape)
        receive()
        return parts, units

    def _limits(self, adding: Adding, rounding: Rounding) -> tuple[Doubles, Doubles]:
        """For all slices, the largest weights on any machine and the coarsest units."""
        own, variances, balance = adding.largest(), rounding.variances, self._group.balance
        told = self._group.all_gather(np.append(own, () if variances is None else variances))
        if variances is not None:
            rounding = rounding._replace(variances=np.concatenate([each[own.size :] for each in told]))

        def limits() -> tuple[Doubles, Doubles]:
            largest = np.maximum.reduce([each[: own.size] for each in told]).reshape(own.shape)
            return largest, rounding.coarsest(largest, self.groups)

        balance.check(lambda: balance.doubt(np.flatnonzero((adding.largest() != own).any(axis=0))))
        return twice(self, limits)

    def _weights_here(self, weights: Doubles) -> Doubles:
        """(slices, inputs here), for each holder's weights of its own slices."""
        by_rank = [weights[:, self._ranks == rank] for rank in range(self._group.size)]
        return np.concatenate(self._group.all_to_all(by_rank))

    def finish_sum(
        self,
        parts: Integers,
        units: Doubles,
        point: Floats | None,
        keep: Doubles | None,
        least_units: Doubles | None,
    ) -> Floats:
        arena = self._sums.arena
        given = (0.0 if each is None else each for each in (units, keep, least_units))
        factors = arena.share(np.stack(np.broadcast_arrays(*given)))
        if point is not None and point is self.result and len(self.additions) < MAX_ADDITIONS:
            source = LAST_RESULT
        else:
            self.additions, self.holds = [], []
            if point is not None and not self._is_start(point):
                self.holds.append(point := arena.share(point))
            source = NO_ARRAY if point is None or keep is None else arena.offset(point)
        self.holds += parts, factors
        offsets = arena.offset(factors[0]), arena.offset(factors[1])
        least = NO_ARRAY if least_units is None else arena.offset(factors[2])
        self.additions.append(Addition(arena.offset(parts), len(parts), len(units), *offsets, source, least))
        self.result = result = super().finish_sum(parts, units, point, keep, least_units)
        self._check(
            lambda: checksums(result) != checksums(finish_sum(parts, units, point, keep, least_units))
        )
        return result

    def _check(self, differs: Callable[[], Array]) -> None:
        """Doubt the slices here that this marks."""
        balance = self._group.balance
        balance.check(lambda: balance.doubt(self.slices.start + np.flatnonzero(differs())))

    # For the lab and the owners

    def begin_all(self, holds: bool) -> Callable[[], bool]:
        finish = self._group.begin_all_to_all([np.array([holds])] * self._group.size)
        return lambda: bool(np.all(finish()))

    def begin_bringing(self, indexes: Sequence[int]) -> Callable[[], Brought]:
        """Send these slices' pieces to their holders, and return the function that waits for those here."""
        group, rows, width = self._group, self._sums.rows(self._slots), self.layout.width + SCALE_ROOM
        mine: dict[int, tuple[int, Array]] = {}
        for call, index in enumerate(indexes, group.next_call(len(indexes))):
            if index in self.slices:
                mine[index] = call, (matrix := self._sums.arena.take((len(self), width), np.int8))
                rows.copy_slice(index, self._by_rank(matrix)[group.rank])
            else:
                rows.copy_slice(index, pieces := np.empty((rows.count, width), np.int8))
                holder = next(rank for rank, held in enumerate(group.held) if index in held)
                group.send(holder, call, [pieces], pieces.shape)
        return partial(self._receive_pieces, mine)

    def _receive_pieces(self, mine: Mapping[int, tuple[int, Array]]) -> Brought:
        group, rows, brought = self._group, self._rows(), {}
        for index, (call, matrix) in mine.items():
            parts = self._by_rank(matrix)
            for rank, pieces in zip(group.others, group.receive(group.others, call), strict=True):
                parts[rank][:] = pieces
            brought[index] = (
                matrix[:, None],
                rows,
                matrix.view(np.float32)[None, rows, self.layout.width // 4],
            )
        return brought

    # Where the inputs are

    @property
    def _is_here(self) -> Array:
        return np.equal(self._ranks, self._group.rank)

    def _is_start(self, point: Floats) -> bool:
        return bool(point.ctypes.data == self._sums.start[self.slices.start :].ctypes.data)

    def _by_worker(self, by_rank: Sequence[Array]) -> Array:
        """Join each host's rows, in the order of the workers."""
        return np.concatenate(by_rank)[self._rows()]

    def _by_rank(self, joined: Array) -> list[Array]:
        return np.split(joined, np.bincount(self._ranks, minlength=self._group.size).cumsum()[:-1])

    def _rows(self) -> Array:
        """Where each worker's row lies when those of all hosts are joined."""
        return np.argsort(np.argsort(self._ranks, kind="stable"))

    def _enter_by_worker(self, given: Doubles, used: Doubles) -> None:
        """(slices or 1, inputs here) against (S or 1, m), with each value tied to its worker."""
        by_worker = keys(2 * self.layout.slices).reshape(-1, 2)[self.workers]
        here = by_worker[self._is_here]
        self._group.balance.enter(checksums(given, here.ravel()), checksums(used, by_worker.ravel()))
