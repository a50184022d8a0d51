"""The stripes exchange: every piece travels to the host that holds its stripe.

Pieces are read from the socket straight into a matrix that the owners can map. The matrix lasts for
one step of one attempt, so what was sent for the lab's preview is not sent again for the seal.

Every frame costs turns at the GIL, so a host's inputs get consecutive rows and travel together. Its
inputs that are equal, as attackers' often are, travel once and share a row. All hosts work out the
same rows from the same announcements.

Between computers 8-bit pieces travel packed. With momentum a worker's input is much like its last, so they
are packed against what the exchange before gathered, if the announcements show that all hosts have that.
"""

import threading
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from turncoat.defenses import LocalPieces
from turncoat.defenses.local import each_of
from turncoat.defenses.pieces import Array
from turncoat.exchange.checked import CheckedLocal
from turncoat.exchange.group import Group, as_sections, sections_in
from turncoat.exchange.interface import PiecesExchange
from turncoat.kernels.parallel import parallel
from turncoat.ledger.network.parcels import Like, Spoilt, pack_parcels, unpack_parcels
from turncoat.spec.layout import Bytes, Layout
from turncoat.system.room import free_memory_bytes
from turncoat.worker.arena import Arena

FRAME_BYTES = 1 << 26
BATCH_BYTES = 1 << 24  # of inputs that are packed together
SAMPLED_BYTES = 128
MATRICES = 2  # the last is packed against, or if abandoned lasts for as long as a frame for it is under way
RESERVED_SHARE = 1 / 32  # of the free memory, at most, since many hosts may share it
KEPT = -1  # in place of a source: the input is the one that was gathered last time
NO_NAME = (-1, -1)

Ids = NDArray[np.int64]


class Gathered(NamedTuple):
    """What a finished gather has left on one host."""

    name: tuple[int, int]  # the `Group.position` at its end
    inputs: Mapping[int, Bytes]  # those here, by worker
    matrix: Array
    row_of: Ids  # by worker


def reserved_bytes(layout: Layout, slices: int) -> int:
    """The size of the blocks to get in advance for matrices of up to this many slices, or 0 for none."""
    size = layout.workers * slices * layout.width * layout.dtype.itemsize
    return size if MATRICES * size <= RESERVED_SHARE * free_memory_bytes() else 0


class Stripes(PiecesExchange):
    def __init__(
        self, layout: Layout, arena: Arena, slices: range, reserved: int = 0, before: Gathered | None = None
    ) -> None:
        """`before` is from an exchange of the same attempt that gathers no more."""
        super().__init__(layout, arena)
        self._slices, self._reserved, self._before = slices, reserved, before
        self.gathered: Gathered | None = None  # for the next exchange. None while a gather is under way
        self._matrix: Array | None = None
        self._lock = threading.Lock()
        self._row_of = np.zeros(layout.workers, np.int64)  # for each worker of the last gather
        self._scales = np.empty((len(slices), layout.workers), np.float32)
        self._sent: dict[int, Bytes] = {}

    @property
    def matrix(self) -> Array:
        """Taken by the first gather, since a host whose loop waited for memory would fall silent."""
        with self._lock:
            if self._matrix is None:
                shape = self.layout.workers, len(self._slices), self.layout.width
                self._matrix = self.arena.take(shape, self.layout.dtype, self._reserved)
            return self._matrix

    def gather(self, group: Group, inputs: Mapping[int, Bytes]) -> LocalPieces:
        layout, mine, before, self.gathered = self.layout, sorted(inputs), self._before, None
        sources = self._sources({w: inputs[w] for w in mine if self._sent.get(w) is not inputs[w]})
        self._sent = dict(inputs)
        columns = [before.name if before else NO_NAME, *((w, sources.get(w, KEPT)) for w in mine)]
        told = group.all_gather(np.array(columns, np.int64).T)
        if len({tuple(each[:, 0]) for each in told}) > 1:
            before = None
        announced = [each[:, 1:] for each in told]
        new_rows = self._assign_rows(announced)
        travelling = {worker: inputs[worker] for worker, source in sources.items() if worker == source}

        if packs := group.packs and layout.dtype == np.int8:
            self._trade_packed(group, travelling, announced, new_rows, before)
        else:
            self._trade_plainly(group, list(travelling.values()), new_rows)

        workers = np.sort(np.concatenate([each[0] for each in announced]))
        if packs:
            self.gathered = Gathered(group.position, self._sent, self.matrix, self._row_of.copy())
        values, rows = self.matrix.swapaxes(0, 1), self._row_of[workers]
        return CheckedLocal(layout, group.held[group.rank], values, self._scales, rows, workers, group)

    def _trade_plainly(self, group: Group, travelling: Sequence[Bytes], new_rows: Sequence[Ids]) -> None:
        layout, frames = self.layout, [list(self._frames(rows)) for rows in new_rows]
        first_call = group.next_call(max(map(len, frames)))
        for rank in group.others:
            for call, frame in enumerate(frames[rank], first_call):
                rows = new_rows[rank][frame]
                group.expect(rank, call, self.matrix[rows[0] : rows[-1] + 1])
        # This exchange also tells each sender that the receiver is ready for its pieces.
        scales = np.array([layout.scales(data) for data in travelling], np.float32).reshape(-1, layout.slices)
        for rows, part in zip(
            new_rows, group.all_to_all([scales[:, cut] for cut in group.cuts]), strict=True
        ):
            self._scales[:, rows] = part.T

        pieces = [layout.pieces(data) for data in travelling]
        for rank in group.others:
            for call, frame in enumerate(frames[group.rank], first_call):
                parts = [each[group.cuts[rank]] for each in pieces[frame]]
                group.send(rank, call, parts, (len(parts), *parts[0].shape))
        self._copy_own(group, travelling, new_rows[group.rank])
        for rank in group.others:
            for call in range(first_call, first_call + len(frames[rank])):
                group.receive([rank], call)

    def _trade_packed(
        self,
        group: Group,
        travelling: Mapping[int, Bytes],
        announced: Sequence[Ids],
        new_rows: Sequence[Ids],
        before: Gathered | None,
    ) -> None:
        """A frame has a few inputs' scales and then their parcels. It travels while the next are packed."""
        layout, count = self.layout, len(self._slices)
        batch = max(1, BATCH_BYTES // layout.input_bytes)
        firsts = range(0, max(map(len, new_rows)), batch)
        calls = list(enumerate(firsts, group.next_call(len(firsts))))
        mine, last = list(travelling.items()), before.inputs if before else {}
        for call, first in calls:
            if some := mine[first : first + batch]:
                scales = np.array([layout.scales(data) for _, data in some])
                parcels = each_of(lambda each: self._packed(group, each[1], last.get(each[0])), some)
                for rank in group.others:
                    arrays = [scales[:, group.cuts[rank]], *(each[rank] for each in parcels)]
                    group.send_sections([rank], call, "pieces", as_sections(arrays))
                self._scales[:, new_rows[group.rank][first : first + batch]] = scales.T[
                    group.cuts[group.rank]
                ]
        self._copy_own(group, list(travelling.values()), new_rows[group.rank])

        like = None
        if before:  # a piece whose sender had none like it ignores its row here
            workers, sources = np.concatenate(announced, axis=1)
            senders, old_rows = workers[workers == sources], np.zeros(layout.workers, np.int64)
            old_rows[self._row_of[senders]] = before.row_of[senders]
            like_rows = old_rows[:, None] * count + np.arange(count)
            like = Like(before.matrix.reshape(-1, layout.width), like_rows.ravel())
        loads = [(self.matrix.reshape(-1, layout.width), like)]
        for call, first in calls:
            due = {rank for rank in group.others if len(new_rows[rank]) > first}
            while due:
                arrived, parts, places = group.receive_some(due, call, "pieces", 1), [], []
                for rank, frame in arrived.items():
                    rows, (their_scales, *theirs) = new_rows[rank][first : first + batch], sections_in(frame)
                    self._scales[:, rows] = their_scales.view(np.float32).reshape(-1, count).T
                    parts += theirs
                    places += [range(row * count, (row + 1) * count) for row in rows.tolist()]
                    due.remove(rank)
                try:
                    unpack_parcels(parts, places, loads)
                except Spoilt:
                    group.refuse(arrived)

    def _packed(self, group: Group, data: Bytes, last: Bytes | None) -> dict[int, Bytes]:
        """A parcel for each of the other ranks."""
        layout, parcels = self.layout, dict[int, Bytes]()
        like = None if last is None else Like(layout.pieces(last), np.arange(layout.slices))
        for ranks in filter(None, (range(group.rank), range(group.rank + 1, group.size))):
            borders = [group.held[ranks.start].start, *(group.held[rank].stop for rank in ranks)]
            packed = pack_parcels([(layout.pieces(data), like)], borders)
            parcels |= zip(ranks, packed, strict=True)
        return parcels

    def _copy_own(self, group: Group, travelling: Sequence[Bytes], rows: Ids) -> None:
        def copy(first: int, end: int) -> None:
            for row, data in zip(rows[first:end], travelling[first:end], strict=True):
                self.matrix[row] = self.layout.pieces(data)[group.cuts[group.rank]]

        parallel(copy, len(travelling))

    def _sources(self, inputs: Mapping[int, Bytes]) -> dict[int, int]:
        """For each worker, the first with the same sample if its whole input is the same, or else itself."""
        stride = self.layout.input_bytes // SAMPLED_BYTES | 1
        first_with: dict[bytes, int] = {}
        sources = {
            worker: first_with.setdefault(data[::stride].tobytes(), worker) for worker, data in inputs.items()
        }
        alike = [worker for worker, source in sources.items() if worker != source]

        def compare(first: int, end: int) -> None:
            for worker in alike[first:end]:
                if not np.array_equal(inputs[worker].view(np.int64), inputs[sources[worker]].view(np.int64)):
                    sources[worker] = worker

        parallel(compare, len(alike), len(alike) * self.layout.input_bytes)
        return sources

    def _assign_rows(self, announced: Sequence[Ids]) -> list[Ids]:
        """Give each host's travelling inputs the lowest rows that no kept input has, and return those."""
        workers, sources = np.concatenate(announced, axis=1)
        is_kept, travels = sources == KEPT, sources == workers
        free = np.setdiff1d(np.arange(len(self.matrix)), self._row_of[workers[is_kept]])
        self._row_of[workers[travels]] = free[: travels.sum()]
        self._row_of[workers[~is_kept]] = self._row_of[sources[~is_kept]]
        return [self._row_of[its[its == its_sources]] for its, its_sources in announced]

    def _frames(self, rows: Ids) -> Iterator[slice]:
        """Positions of consecutive rows, which lie together in the matrix and so travel as one frame."""
        longest = max(1, FRAME_BYTES // self.layout.input_bytes)
        first = 0
        for end in range(1, len(rows) + 1):
            if end == len(rows) or rows[end] != rows[end - 1] + 1 or end - first == longest:
                yield slice(first, end)
                first = end
