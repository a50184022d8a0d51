"""Workers that have been moved off a lost machine, and whose momenta are still being replayed.

If that machine came back empty and took them home at once, the replay would begin again there.
"""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from turncoat.protocol.entries import EntryTable
from turncoat.protocol.messages import Ping
from turncoat.protocol.timing import Timing

LAST_S = 0.5  # for the inputs of workers whose momenta have only just come


class _Move(NamedTuple):
    workers: set[int]
    boot: int  # of the host that had their momenta
    until: float


class Moves:
    def __init__(self, timing: Timing, pings: Mapping[int, Ping]) -> None:
        self._timing, self._pings = timing, pings
        self._from: dict[int, _Move] = {}  # by machine
        self.recovering: set[int] = set()  # the machines that lack a momentum

    def on_gone(self, gone: Collection[int], before: Sequence[int], now: float) -> None:
        """`before` is the placement that is being replaced."""
        for machine in self._pings.keys() & gone:
            if workers := {worker for worker, was in enumerate(before) if was == machine}:
                self._from[machine] = _Move(workers, self._pings[machine].boot, now + self._timing.move_s)

    def on_arrived(self, host: int, recovering: int, now: float) -> None:
        """A replay takes as long as the model needs, and may have to be tried again."""
        if not recovering:
            self.recovering.discard(host)
            return
        self.recovering.add(host)
        until = now + self._timing.move_s
        self._from = {
            machine: move._replace(until=until) for machine, move in self._from.items() if now < move.until
        }

    def on_committed(self, entries: EntryTable, now: float) -> None:
        for machine, move in list(self._from.items()):
            if (back := len(entries.among(move.workers))) == len(move.workers) or now >= move.until:
                del self._from[machine]
            elif 2 * back >= len(move.workers) and not self.recovering:  # the others may be silent
                self._from[machine] = move._replace(until=min(move.until, now + LAST_S))

    def too_early(self, now: float) -> set[int]:
        """The machines that should not come back yet."""
        return {m for m, move in self._from.items() if now < move.until and self._pings[m].boot != move.boot}
