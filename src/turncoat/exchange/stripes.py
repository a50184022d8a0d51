"""The stripes exchange: every piece travels to the host that holds its stripe.

Pieces are read from the socket straight into a matrix that the owners can map. The matrix lasts for
one step of one attempt, so what was sent for the lab's preview is not sent again for the seal.

Every frame costs turns at the GIL, so a host's inputs get consecutive rows and travel together. Its
inputs that are equal, as attackers' often are, travel once and share a row. All hosts work out the
same rows from the same announcements.

Between computers 8-bit pieces travel packed. With momentum a worker's input is much like its last, so they
are packed against what the exchange before gathered. They leave with the announcement, and wait for no slower
host's. Only if the announcements show that hosts have kept different things do all begin again with nothing.

So a gather may be abandoned at any point, and may begin on a guess. Its matrix is then never written again.
"""

import threading
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from turncoat.defenses import LocalPieces
from turncoat.defenses.local import each_of
from turncoat.defenses.pieces import Array
from turncoat.exchange.checked import CheckedLocal
from turncoat.exchange.group import Group, as_sections, sections_in
from turncoat.exchange.interface import Copies, PiecesExchange
from turncoat.exchange.mailbox import Abandoned
from turncoat.kernels.parallel import parallel
from turncoat.ledger.network.parcels import Like, Spoilt, pack_parcels, unpack_parcels
from turncoat.spec.layout import Bytes, Floats, Layout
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
    scales: Floats  # (S, rows)


def reserved_bytes(layout: Layout, slices: int) -> int:
    """The size of the blocks to get in advance for matrices of up to this many slices, or 0 for none."""
    size = layout.workers * slices * layout.width * layout.dtype.itemsize
    return size if MATRICES * size <= RESERVED_SHARE * free_memory_bytes() else 0


class Stripes(PiecesExchange):
    def __init__(
        self,
        layout: Layout,
        arena: Arena,
        slices: range,
        reserved: int = 0,
        before: Gathered | None = None,
        may_last: bool = True,
    ) -> None:
        """`before` is from an exchange of the same attempt that gathers no more."""
        super().__init__(layout, arena)
        self._slices, self._reserved, self._before, self._may_last = slices, reserved, before, may_last
        self.gathered: Gathered | None = None  # for the next exchange, if it `may_last` on all hosts
        self._last: Gathered | None = None  # for the next gather. Both are None while one is under way
        self._lock, self._ticket = threading.Lock(), -1  # the latest, whose work alone may change those

    def matrix_of(self, pieces: LocalPieces) -> Array:
        return pieces.block.values.swapaxes(0, 1)

    def gather(self, group: Group, inputs: Mapping[int, Bytes]) -> LocalPieces:
        with self._as_latest(group):
            last, self._last, self.gathered = self._last, None, None
        gathering = _Gathering(self, group, inputs, last, self._before)
        if not gathering.run():
            (gathering := _Gathering(self, group, inputs, None, None)).run()
        gathered = gathering.gathered._replace(name=group.position)
        with self._as_latest(group):
            self._last, self.gathered = gathered, gathered if gathering.lasts else None
        return self._pieces(group, gathered, gathering.workers, gathered.row_of[gathering.workers])

    def with_copies(
        self, group: Group, pieces: LocalPieces, inputs: Mapping[int, Bytes], copies: Copies
    ) -> LocalPieces:
        """All hosts have those, so nothing travels. They get rows that the next gather takes for free."""
        layout, cut, taken = self.layout, group.cuts[group.rank], pieces.block.slots
        vectors = {id(data): data for _, data in copies.values()}
        row_of = dict(zip(vectors, np.setdiff1d(np.arange(layout.workers), taken).tolist(), strict=False))
        with self._as_latest(group):
            last = self._last
            assert last, "the pieces are those of the last gather"
            for key, data in vectors.items():
                last.matrix[row_of[key]] = layout.pieces(data)[cut]
                last.scales[:, row_of[key]] = layout.scales(data)[cut]
        workers = np.append(pieces.workers, np.array(list(copies), np.int64))
        rows = np.append(taken, np.array([row_of[id(data)] for _, data in copies.values()], np.int64))
        return self._pieces(group, last, np.sort(workers), rows[np.argsort(workers)])

    def _pieces(self, group: Group, gathered: Gathered, workers: Ids, rows: Ids) -> LocalPieces:
        values = gathered.matrix.swapaxes(0, 1)
        return CheckedLocal(
            self.layout, group.held[group.rank], values, gathered.scales, rows, workers, group
        )

    @contextmanager
    def _as_latest(self, group: Group) -> Iterator[None]:
        with self._lock:
            if group.position[0] < self._ticket:
                raise Abandoned
            self._ticket = group.position[0]
            yield

    def _nothing_gathered(self) -> Gathered:
        """Not for the loop's thread, since a host whose loop waited for memory would fall silent."""
        layout, count = self.layout, len(self._slices)
        matrix = self.arena.take((layout.workers, count, layout.width), layout.dtype, self._reserved)
        row_of, scales = np.zeros(layout.workers, np.int64), np.empty((count, layout.workers), np.float32)
        return Gathered(NO_NAME, {}, matrix, row_of, scales)


class _Gathering:
    """One try. It adds to the `last` gather of its exchange, and packs against the one `before` that."""

    def __init__(
        self,
        stripes: Stripes,
        group: Group,
        inputs: Mapping[int, Bytes],
        last: Gathered | None,
        before: Gathered | None,
    ) -> None:
        self.layout, self._group, self._before = stripes.layout, group, before
        self._packs = group.packs and self.layout.dtype == np.int8
        last, mine = last or stripes._nothing_gathered(), sorted(inputs)
        self.gathered = last._replace(inputs=dict(inputs), row_of=last.row_of.copy())
        _, _, self.matrix, self._row_of, self._scales = self.gathered
        sources = self._sources({w: inputs[w] for w in mine if last.inputs.get(w) is not inputs[w]})
        self._travelling = {worker: inputs[worker] for worker, source in sources.items() if worker == source}
        heads = last.name, before.name if before else NO_NAME, (self._packs and stripes._may_last, 0)
        self._announcement = np.array([*heads, *((w, sources.get(w, KEPT)) for w in mine)], np.int64)

    def run(self) -> bool:
        """Whether all hosts had kept the same."""
        group, travelling = self._group, list(self._travelling.values())
        hear = group.begin_gather("", [self._announcement])
        first_call = self._send_packed() if self._packs else 0
        told = [each.view(np.int64).reshape(-1, 2) for [each] in hear()]
        if len({each[:2].tobytes() for each in told}) > 1:
            return False
        announced, self.lasts = [each[3:].T for each in told], all(each[2, 0] for each in told)
        self.workers = np.sort(np.concatenate([each[0] for each in announced]))
        new_rows = self._assign_rows(announced)
        if self._packs:
            self._receive_packed(first_call, announced, new_rows)
        else:
            self._trade_plainly(group, travelling, new_rows)
        return True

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

    @property
    def _batch(self) -> int:
        return max(1, BATCH_BYTES // self.layout.input_bytes)

    def _send_packed(self) -> int:
        """A frame has a few inputs' scales and then their parcels. It travels while the next are packed."""
        layout, group, batch = self.layout, self._group, self._batch
        mine, last = list(self._travelling.items()), self._before.inputs if self._before else {}
        first_call = group.next_call(-(-layout.workers // batch))
        for call, first in enumerate(range(0, len(mine), batch), first_call):
            some = mine[first : first + batch]
            scales = np.array([layout.scales(data) for _, data in some])
            parcels = each_of(lambda each: self._packed(group, each[1], last.get(each[0])), some)
            for rank in group.others:
                arrays = [scales[:, group.cuts[rank]], *(each[rank] for each in parcels)]
                group.send_sections([rank], call, "pieces", as_sections(arrays))
        return first_call

    def _receive_packed(self, first_call: int, announced: Sequence[Ids], new_rows: Sequence[Ids]) -> None:
        layout, group, batch, before = self.layout, self._group, self._batch, self._before
        count, travelling = len(self._scales), list(self._travelling.values())
        calls = enumerate(range(0, max(map(len, new_rows)), batch), first_call)
        for row, data in zip(new_rows[group.rank], travelling, strict=True):
            self._scales[:, row] = layout.scales(data)[group.cuts[group.rank]]
        self._copy_own(group, travelling, new_rows[group.rank])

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
                arrived, parts, places = group.receive_some(due, call, "pieces", -(-len(due) // 2)), [], []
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
