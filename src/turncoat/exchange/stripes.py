"""The stripes exchange: every piece travels to the host that holds its stripe.

Pieces are read from the socket straight into a matrix that the owners can map. The matrix lasts for
one step of one attempt, so what was sent for the lab's preview is not sent again for the seal.

Every frame costs turns at the GIL, so a host's inputs get consecutive rows and travel together. Its
inputs that are equal, as attackers' often are, travel once and share a row. All hosts work out the
same rows from the same announcements.
"""

import threading
from collections.abc import Iterator, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from turncoat.defenses import LocalPieces
from turncoat.defenses.pieces import Array
from turncoat.exchange.checked import CheckedLocal
from turncoat.exchange.group import Group
from turncoat.exchange.interface import PiecesExchange
from turncoat.kernels.parallel import parallel
from turncoat.spec.layout import Bytes, Layout
from turncoat.system.room import free_memory_bytes
from turncoat.worker.arena import Arena

FRAME_BYTES = 1 << 26
SAMPLED_BYTES = 128
MATRICES = 2  # an abandoned one lasts for as long as a frame for it is under way
RESERVED_SHARE = 1 / 32  # of the free memory, at most, since many hosts may share it
KEPT = -1  # in place of a source: the input is the one that was gathered last time

Ids = NDArray[np.int64]


def reserved_bytes(layout: Layout, slices: int) -> int:
    """The size of the blocks to get in advance for matrices of up to this many slices, or 0 for none."""
    size = layout.slices * slices * layout.width * layout.dtype.itemsize
    return size if MATRICES * size <= RESERVED_SHARE * free_memory_bytes() else 0


class Stripes(PiecesExchange):
    def __init__(self, layout: Layout, arena: Arena, slices: range, reserved: int = 0) -> None:
        super().__init__(layout, arena)
        self._slices, self._reserved = slices, reserved
        self._matrix: Array | None = None
        self._lock = threading.Lock()
        self._row_of = np.zeros(layout.slices, np.int64)  # for each worker of the last gather
        self._scales = np.empty((len(slices), layout.slices), np.float32)
        self._sent: dict[int, Bytes] = {}

    @property
    def matrix(self) -> Array:
        """Taken by the first gather, since a host whose loop waited for memory would fall silent."""
        with self._lock:
            if self._matrix is None:
                shape = self.layout.slices, len(self._slices), self.layout.width
                self._matrix = self.arena.take(shape, self.layout.dtype, self._reserved)
            return self._matrix

    def gather(self, group: Group, inputs: Mapping[int, Bytes]) -> LocalPieces:
        layout, mine = self.layout, sorted(inputs)
        sources = self._sources({w: inputs[w] for w in mine if self._sent.get(w) is not inputs[w]})
        self._sent = dict(inputs)
        announced = group.all_gather(np.array([mine, [sources.get(w, KEPT) for w in mine]], np.int64))
        new_rows = self._assign_rows(announced)
        frames = [list(self._frames(rows)) for rows in new_rows]
        travelling = [inputs[worker] for worker, source in sources.items() if worker == source]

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

        def copy(first: int, end: int) -> None:
            for row, each in zip(new_rows[group.rank][first:end], pieces[first:end], strict=True):
                self.matrix[row] = each[group.cuts[group.rank]]

        parallel(copy, len(pieces))
        for rank in group.others:
            for call in range(first_call, first_call + len(frames[rank])):
                group.receive([rank], call)

        workers = np.sort(np.concatenate([each[0] for each in announced]))
        values, rows = self.matrix.swapaxes(0, 1), self._row_of[workers]
        return CheckedLocal(layout, group.held[group.rank], values, self._scales, rows, workers, group)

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
