"""The momenta that a run's only host left in its shared memory when it died, so that none is replayed.

The launcher holds both ends of a socket, the *shelf*. Each host sends its arena's descriptor into it, and
while that is unread the kernel keeps the memory. The next host takes it out. Nothing in it is believed:
every slot is hashed, and only bytes that the committed chain_state names are taken.
"""

import os
import socket
from collections import defaultdict
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import chain
from typing import BinaryIO

from turncoat.host.catching_up.admissions import last_admissions
from turncoat.host.requests.inputs import Inputs
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.files.history import History
from turncoat.protocol.record import last_momentum_checkpoint
from turncoat.protocol.statements import hash_of
from turncoat.spec.schema import Spec
from turncoat.system.room import free_memory_bytes, usable_cores
from turncoat.worker.arena import Arena
from turncoat.worker.hooks import Sent

ROOM_FACTOR = 2  # times the old arena must be free: for the new one, the outboxes and the workers
STAT_BLOCK_BYTES = 512


class LeftMomenta:
    def __init__(
        self, spec: Spec, shelf: Sequence[int], arena: Arena, inputs: Inputs, history: History
    ) -> None:
        """Without a `shelf` none are ever found."""
        self._input_bytes, self._inputs, self._history = arena.slots.shape[1], inputs, history
        self._spec = spec
        self._old: BinaryIO | None = None
        if not shelf:
            return
        with socket.socket(fileno=shelf[0]) as taken, socket.socket(fileno=shelf[1]) as given:
            taken.setblocking(False)
            with suppress(BlockingIOError):
                self._old = os.fdopen(socket.recv_fds(taken, 1, 1)[1][0], "rb")
            with suppress(OSError):  # then the next host replays
                socket.send_fds(given, [b"a"], [arena.read_only_descriptor])
        old_bytes = os.fstat(self._old.fileno()).st_blocks * STAT_BLOCK_BYTES if self._old else 0
        if old_bytes and ROOM_FACTOR * old_bytes > free_memory_bytes():
            self.let_go()

    def let_go(self) -> None:
        old, self._old = self._old, None
        if old:
            old.close()

    def take(self, step: int, wanted: Mapping[int, bytes]) -> list[tuple[int, Sent]]:
        """Some of these momenta after a step, each with the step that admitted it. Blocks, and works once."""
        old, self._old = self._old, None
        if not old:
            return []

        def take_slot(slot: int) -> list[tuple[int, Sent]]:
            digest = hash_of(data := os.pread(old.fileno(), self._input_bytes, slot * self._input_bytes))
            return [(at, self._inputs.take(worker, digest, data)) for worker, at in senders.pop(digest, ())]

        with old, suppress(Unavailable), ThreadPoolExecutor(usable_cores()) as pool:
            senders = self._senders(step, wanted)
            return [*chain(*pool.map(take_slot, self._used_slots(old.fileno())))]
        return []

    def _senders(self, last: int, wanted: Mapping[int, bytes]) -> dict[bytes, list[tuple[int, int]]]:
        """By digest, each with its step. All steps before the last momentum checkpoint count alike."""
        senders, before_checkpoint = (
            defaultdict(list),
            max(1, last_momentum_checkpoint(self._spec, last + 1) - 1),
        )
        admitted = last_admissions(self._history, wanted, before_checkpoint, last)
        for worker, digest in wanted.items():
            senders[digest].append(
                (worker, admitted[worker].step if worker in admitted else before_checkpoint)
            )
        return senders

    def _used_slots(self, descriptor: int) -> list[int]:
        slots, end = set[int](), 0
        with suppress(OSError):  # there is no more data
            while True:
                start = os.lseek(descriptor, end, os.SEEK_DATA)
                end = os.lseek(descriptor, start, os.SEEK_HOLE)
                slots.update(range(start // self._input_bytes, -(-end // self._input_bytes)))
        return sorted(slots)
