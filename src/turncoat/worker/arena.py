"""The host's shared memory: the host writes it, and its workers map it read-only.

A block is a plain array, and goes back to the arena when its last view is gone. A request keeps
views of all that it refers to, so nothing under a live request can change.
"""

import itertools
import math
import mmap
import os
import threading
import weakref
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Hashable, Iterable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import DTypeLike, NDArray

from turncoat.kernels._switchboard import address_of
from turncoat.spec.layout import Bytes, Layout, aligned
from turncoat.worker.memory import HUGE_PAGE_BYTES, ask_for_huge_pages, map_shared, seal, shared_file
from turncoat.worker.slate import SLATE_BYTES

ADDRESS_FACTOR = 64  # address space, in whole steps of inputs; only blocks in use take memory
OTHER_ADDRESSES = 1 << 36  # for what does not follow the model's size: a defense's answers and its state
MOST_ADDRESSES = 1 << 43  # a sixteenth of a process's. A machine has only a few of very many workers
INPUTS_PER_WORKER = 3  # a committed momentum, the input being committed, and the next
SPARE = "spare"  # the user of prepared blocks, which anybody may take


class Ref(NamedTuple):
    """Where a contiguous array lies in the arena."""

    offset: int
    dtype: str
    shape: tuple[int, ...]
    edition: int = 0  # tells this use of its block from every other


class _Lease(weakref.ref[Bytes]):
    """Gives a block back when its last view is gone."""

    __slots__ = ("edition", "free", "offset")
    free: deque[int]
    offset: int
    edition: int


class Arena:
    def __init__(self, layout: Layout) -> None:
        self._input_bytes = layout.input_bytes
        size = ADDRESS_FACTOR * (layout.workers + 64) * layout.input_bytes + OTHER_ADDRESSES
        size = aligned(min(size, MOST_ADDRESSES), mmap.PAGESIZE)
        descriptor = shared_file("turncoat-arena", size)
        self._memory = map_shared(descriptor, writable=True)
        seal(descriptor)
        self.read_only_descriptor = os.open(f"/proc/self/fd/{descriptor}", os.O_RDONLY)
        os.close(descriptor)
        self._address = address_of(self._memory)
        self.slots = input_slots(self._memory, layout)
        self._free: dict[tuple[int, Hashable], deque[int]] = defaultdict(deque)
        self._leases: dict[int, _Lease] = {}  # by offset
        self._gone: set[Hashable] = {SPARE}
        self._end = 0  # of the blocks
        self._backed_end = 0  # of the memory for which huge pages were asked
        self._inputs = 0  # blocks made for them
        self._most_workers = 0  # that it was prepared for
        self._editions = itertools.count(1)
        self._lock = threading.Lock()
        self.on_fresh_memory: Callable[[], None] = lambda: None  # on the thread that has waited for some

    def take(self, shape: tuple[int, ...], dtype: DTypeLike, at_least: int = 0) -> NDArray[Any]:
        """An array with any contents, in a block of `at_least` bytes. Fresh memory can take a while."""
        size = math.prod(shape) * np.dtype(dtype).itemsize
        block = self._block(size, _room(max(size, at_least)), mmap.PAGESIZE, None)
        return block.view(dtype).reshape(shape)

    def take_input(self, user: Hashable) -> Bytes:
        """Room for an encoded input. One `user` gets the same few, so a worker seldom maps new pages."""
        return self._block(self._input_bytes, self._input_bytes, self._input_bytes, ("input", user))

    def on_placed(self, come: Collection[Hashable], gone: Collection[Hashable]) -> None:
        """Others may take the blocks of users who have gone, since a sealed file can give no memory back."""
        with self._lock:
            self._gone = self._gone.difference(come).union(gone)

    def reserve(self, size: int, count: int) -> None:
        """Get blocks now, so that `take` has them at once when asked for this size. Blocks."""
        _held_together = [self.take((size,), np.uint8) for _ in range(count)]

    def prepare(self, workers: int) -> None:
        """Get the memory that this many workers will need, which would else slow the first steps. Blocks."""
        size, before = self._input_bytes, self._most_workers
        self._most_workers = max(before, workers)
        wanted = (self._inputs if before else 0) + INPUTS_PER_WORKER * (workers - before)
        while self._inputs < wanted:
            with self._lock:
                offset = self._extend(size, size, is_input=True)
            self._back(offset, offset + size)
            self._free[size, ("input", SPARE)].append(offset)

    def share(self, array: NDArray[Any]) -> NDArray[Any]:
        block = self.take(array.shape, array.dtype)
        block[...] = array
        return block

    def offset(self, array: NDArray[Any]) -> int:
        """Of a contiguous array."""
        return address_of(array) - self._address

    def ref(self, array: NDArray[Any]) -> Ref:
        lease = self._leases.get(self.offset(array.base)) if isinstance(array.base, np.ndarray) else None
        return Ref(self.offset(array), array.dtype.str, array.shape, lease.edition if lease else 0)

    def slot(self, data: Bytes) -> int:
        """The row of `slots` that holds this input."""
        return self.offset(data) // self._input_bytes

    def slots_of(self, inputs: Iterable[Bytes]) -> NDArray[np.int64]:
        return (np.fromiter(map(address_of, inputs), np.int64) - self._address) // self._input_bytes

    def _block(self, size: int, room: int, alignment: int, user: Hashable) -> Bytes:
        with self._lock:
            free = self._free[room, user]
            offset = free.pop() if free else self._find(room, alignment, user)
        self._back(offset, offset + size)
        block: Bytes = np.ndarray(size, np.uint8, self._memory, offset)
        lease = self._leases[offset] = _Lease(block, _give_back)
        lease.free, lease.offset, lease.edition = free, offset, next(self._editions)
        return block

    def _find(self, room: int, alignment: int, user: Hashable) -> int:
        """The offset of a block for a user who has none free. The caller holds the lock."""
        for other in self._gone if user is not None else ():
            if spare := self._free[room, ("input", other)]:
                return spare.pop()
        return self._extend(room, alignment, is_input=user is not None)

    def _extend(self, room: int, alignment: int, is_input: bool) -> int:
        """The offset of a new block. The caller holds the lock."""
        offset = aligned(self._end, alignment)
        if offset + room > len(self._memory):
            raise MemoryError("the host's shared memory is used up")
        self._end, self._inputs = offset + room, self._inputs + is_input
        return offset

    def _back(self, start: int, end: int) -> None:
        if end > self._backed_end:
            with self._lock:
                start = max(self._backed_end, start - start % HUGE_PAGE_BYTES)
                self._backed_end = max(start, aligned(end, HUGE_PAGE_BYTES))
                fresh = self._memory[start : self._backed_end]
            ask_for_huge_pages(fresh)
            self.on_fresh_memory()


def _give_back(lease: _Lease) -> None:
    lease.free.append(lease.offset)


def _room(size: int) -> int:
    """A power of two, so that blocks get reused."""
    return max(mmap.PAGESIZE, 1 << (size - 1).bit_length())


class ArenaView:
    """The arena as a worker sees it."""

    def __init__(self, descriptor: int) -> None:
        self.memory = map_shared(descriptor, writable=False)

    def array(self, ref: Ref) -> NDArray[Any]:
        return np.ndarray(ref.shape, ref.dtype, self.memory, ref.offset)


def input_slots(memory: memoryview, layout: Layout) -> Bytes:
    """Every input lies on this grid, so that kernels can take any set of them as rows of one array."""
    return np.ndarray((len(memory) // layout.input_bytes, layout.input_bytes), np.uint8, memory)


def outbox_bytes(layout: Layout) -> int:
    """Each worker has one outbox. With its slate, that is the only shared memory that it can write."""
    is_large = layout.input_bytes > HUGE_PAGE_BYTES // 2
    return aligned(layout.input_bytes, HUGE_PAGE_BYTES if is_large else mmap.PAGESIZE)


def slate_offset(layout: Layout, worker: int) -> int:
    """The slates follow the outboxes in their file."""
    return layout.workers * outbox_bytes(layout) + worker * SLATE_BYTES


def map_matched_calls(descriptor: int, layout: Layout) -> memoryview:
    """The repeaters' count, which follows the last slate. No worker maps it."""
    return map_shared(descriptor, writable=True, size=8, offset=slate_offset(layout, layout.workers)).cast(
        "q"
    )


def free_outbox(descriptor: int, layout: Layout, worker: int) -> None:
    size = outbox_bytes(layout)
    with mmap.mmap(descriptor, size, offset=worker * size) as outbox:
        outbox.madvise(mmap.MADV_REMOVE)
