"""The rolling copy of a run whose hosts hold the window (`ledger/files/window.py`), to spare the keepers.

Each step's files are synced from memory by the three holders whose turn it is. Nothing waits for that, and
a crash may prevent it. So the first holder lists what all have, sends what lacks a copy, and only then notes
in the ledger how far the window is held. Keepers drop nothing beyond that note.
"""

import contextlib
import threading
from collections.abc import Collection, Sequence
from itertools import takewhile
from typing import Any

import numpy as np

from turncoat.exchange.threads import start_thread
from turncoat.host.copies.momentum_copies import AGGREGATE, SNAPSHOT, Copy, Holders, Put
from turncoat.host.copies.rolling_copy import RollingCopy
from turncoat.ledger.client import Ledger
from turncoat.ledger.errors import NoSuchRun, Unavailable
from turncoat.ledger.files.items import Item
from turncoat.ledger.files.window import COPIES, WINDOW_STEPS
from turncoat.protocol.manifest import FormatError
from turncoat.protocol.ports import Version
from turncoat.protocol.record import ChainState, kept_from, snapshot_parts, stores_snapshot
from turncoat.protocol.statements import hash_of
from turncoat.spec.layout import Bytes
from turncoat.spec.memory import logged

CONFIRM_EVERY = 5  # steps
WRITING_STEPS = 3  # the newest, whose holders may still be at work
RETRY_S = 2.0
FEWEST_FREE = 16  # aggregates. With less room, a host holds no longer window for workers who are away


def in_turn(step: int, holders: Sequence[int]) -> list[int]:
    """The first `COPIES` of them sync the step's files."""
    first = COPIES * step % len(holders)
    return [*holders[first:], *holders[:first]]


class Confirmer:
    """Works on a thread of its own, and tries again unasked, since full keepers would commit no more."""

    def __init__(self, ledger: Ledger, holders: Holders) -> None:
        self._ledger, self._history, self._holders = ledger, ledger.history(), holders
        self._wanted: tuple[range, Sequence[int]] | None = None
        self._asked = threading.Event()

    def ask(self, steps: range, machines: Sequence[int]) -> None:
        is_first, self._wanted = self._wanted is None, (steps, machines)
        self._asked.set()
        if is_first:
            start_thread("confirm", self._work)

    def confirm(self, steps: range, machines: Sequence[int]) -> bool:
        """Whether all these steps are now noted as held. None before them may be needed."""
        held = noted = self._ledger.held()
        self._holders.look()
        machines = [machine for machine in machines if machine in self._holders.answered]
        for step in range(max(steps.start, noted + 1), steps.stop) if machines else ():
            _, *items = self._history.outline(step).replay_items
            if not all(self._complete(item, machines) for item in items):
                break
            held = step
        if held > noted:
            self._ledger.note_held(held)
        return held + 1 >= steps.stop

    def _complete(self, item: Item, machines: Sequence[int]) -> bool:
        copy = Copy(item.step, AGGREGATE if item.kind == "aggregate" else SNAPSHOT, item.step, item.hash)
        found = self._holders.copies.get(item.hash, ())
        without = [machine for machine in in_turn(item.step, machines) if (copy, machine) not in found]
        if (lacking := COPIES - (len(machines) - len(without))) <= 0:
            return True
        data = fetched[1] if (fetched := self._holders.fetch(item.hash)) else self._history.read(item)
        if data is None:  # it was thinned when no replay needed it
            return True
        for machine in without:
            if not (lacking := lacking - bool(self._holders.call(machine, Put(copy), data))):
                return True
        return False

    def _work(self) -> None:
        is_done = True
        while True:
            self._asked.wait(None if is_done else RETRY_S)
            self._asked.clear()
            is_done = False
            with contextlib.suppress(Unavailable, NoSuchRun, FormatError, LookupError):
                is_done = self._wanted is None or self.confirm(*self._wanted)


class WindowCopy(RollingCopy):
    def __init__(self, *arguments: Any, keepers: Collection[int], confirmer: Confirmer) -> None:
        super().__init__(*arguments)
        self._keepers, self._confirmer = keepers, confirmer
        self._aggregate_bytes = 0
        self._receivers: Sequence[int] = ()  # of the copies that are being sent

    def on_version(self, version: Version, members: Sequence[int]) -> None:
        def write() -> None:
            files = {AGGREGATE: logged(version.state)}
            if stores_snapshot(self._spec, step):
                parts = snapshot_parts(version.chain_state, version.state)
                files[SNAPSHOT] = np.concatenate([np.frombuffer(part, np.uint8) for part in parts]).data
            for kind, data in files.items():
                with contextlib.suppress(OSError):
                    self._folder.write(Copy(step, kind, step, hash_of(data)), data)

        step, self._aggregate_bytes = version.chain_state.step, version.state[0].nbytes
        has_turn = self._machine in in_turn(step, self._holding(members))[:COPIES]
        if has_turn and self._machine not in self._keepers:
            self._aggregate_writer.submit(write)

    def on_committed(self, chain_state: ChainState, replay_from: int, members: Sequence[int]) -> None:
        super().on_committed(chain_state, replay_from, members)
        step, plain = chain_state.step, [machine for machine in members if machine not in self._keepers]
        if plain[:1] == [self._machine] and step % CONFIRM_EVERY == WRITING_STEPS:
            first = self._snapshot_before(kept_from(step, replay_from))
            self._confirmer.ask(range(max(1, first), step + 1 - WRITING_STEPS), plain)

    def _holding(self, members: Sequence[int]) -> Sequence[int]:
        plain = [machine for machine in members if machine not in self._keepers]
        return plain if len(plain) >= COPIES else members

    def _snapshot_before(self, step: int) -> int:
        return step - step % self._spec.storage.snapshot_every

    def _thin(self, chain_state: ChainState, replay_from: int) -> None:
        if self._folder.free_bytes() < FEWEST_FREE * self._aggregate_bytes:
            replay_from = max(replay_from, chain_state.step - WINDOW_STEPS)
        at_most = kept_from(chain_state.step, replay_from)
        self._folder.thin(replay_from, at_most, chain_state.momenta, self._snapshot_before(at_most))

    def _send_due(self, chain_state: ChainState, members: Sequence[int]) -> None:
        self._receivers = self._holding(members)
        super()._send_due(chain_state, sorted({self._machine, *self._receivers}))

    def _send(self, holder: int, due: Sequence[tuple[Copy, Bytes]]) -> None:
        """A keeper's copies go to all holders alike, or some would get twice their share."""
        if self._machine in (receivers := self._receivers):
            return super()._send(holder, due)

        def put(each: tuple[Copy, Bytes]) -> bool:
            receiver = receivers[(receivers.index(holder) + each[0].worker) % len(receivers)]
            return bool(self._holders.call(receiver, Put(each[0]), each[1]))

        synced = [copy for copy, _ in takewhile(put, due)]
        self._inbox.post(self._on_sent, synced, len(due) - len(synced))
