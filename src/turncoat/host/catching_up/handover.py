"""Gets a host that is far behind the committed version of one that is not.

That is one state over the link, where the keepers would send an aggregate for every missed step, each
while the run moves on. What arrives is only a claim until `restoring` has held it against the ledger.
"""

import queue
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import msgspec
import numpy as np
from msgspec import Struct

from turncoat.exchange.mesh import Mesh
from turncoat.exchange.threads import Inbox
from turncoat.protocol.ports import Version
from turncoat.protocol.record import ChainState
from turncoat.protocol.timing import Timing
from turncoat.worker.arena import Arena


class Wanted(Struct, frozen=True, tag=True, array_like=True):
    """Asks a host for its committed version."""


class Handed(Struct, frozen=True, tag=True, array_like=True):
    """The header of that version's state."""

    chain_state: ChainState
    record_hash: bytes
    shape: tuple[int, int]


class Handover:
    def __init__(
        self,
        mesh: Mesh,
        arena: Arena,
        inbox: Inbox,
        timing: Timing,
        donors: Callable[[int], list[int]],
        has_peers: bool = True,
    ) -> None:
        """`donors` lists the machines that have reached a step. It is called on the loop's thread."""
        self._mesh, self._arena, self._inbox, self._timing = mesh, arena, inbox, timing
        self._donors, self._has_peers = donors, has_peers
        self._awaited: tuple[int, threading.Event, queue.SimpleQueue[Version]] | None = None
        self._tries = 0
        self._next_try_at = 0.0

    def await_donor(self, step: int) -> None:
        """A host that has just started may read the ledger a moment before it hears the others."""
        until = time.monotonic() + self._timing.silence_s
        while self._has_peers and not self._list_donors(step) and time.monotonic() < until:
            time.sleep(Timing.tick_s)

    def fetch(self, step: int) -> Version | None:
        """Another host's version, if one has reached `step` and answers in time. Blocks."""
        if time.monotonic() < self._next_try_at:
            return None
        if not (donors := self._list_donors(step)):
            return None
        self._awaited = donor, begun, arrived = (
            donors[self._tries % len(donors)],
            threading.Event(),
            queue.SimpleQueue[Version](),
        )
        self._mesh.send_bulk(donor, msgspec.msgpack.encode(Wanted()))
        try:
            with suppress(queue.Empty):
                if begun.wait(self._timing.silence_s):
                    return arrived.get(timeout=self._timing.handover_s)
            self.give_up()
            return None
        finally:
            self._awaited = None

    def give_up(self) -> None:
        """Leave the link to the keepers for a while, and then ask another host."""
        self._tries += 1
        self._next_try_at = time.monotonic() + self._timing.handover_s

    def _list_donors(self, step: int) -> list[int]:
        return self._inbox.ask(self._donors, step)

    def on_wanted(self, machine: int, version: Version | None) -> None:
        if version:
            header = Handed(version.chain_state, version.record_hash, version.state.shape)
            self._mesh.send_bulk(machine, msgspec.msgpack.encode(header), [version.state])

    def allocate(self, machine: int, handed: Handed) -> Any:
        if (awaited := self._awaited) and awaited[0] == machine:
            awaited[1].set()
        return self._arena.take(handed.shape, np.float32)

    def on_handed(self, machine: int, handed: Handed, state: Any) -> None:
        if (awaited := self._awaited) and awaited[0] == machine:
            awaited[2].put(Version(handed.chain_state, state, handed.record_hash))
