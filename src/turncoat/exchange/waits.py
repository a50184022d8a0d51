"""Whom a host's exchanges have waited for. The leader charges machines by that (protocol/relief.py)."""

import math
from collections import defaultdict
from collections.abc import Callable, Collection

from turncoat.protocol.messages import Waited

DRIFT = 0.002  # that two machines' clocks may have, in seconds a second


class Waits:
    def __init__(self, now: Callable[[], float]) -> None:
        self._now, self._since = now, now()
        self._stragglers: Collection[int] = ()
        self._awaits_workers = False
        self._stragglers_s = defaultdict[int, float](float)
        self._workers_s = 0.0
        self._transits_s = defaultdict[int, float](float)
        self._last: dict[int, tuple[float, float]] = {}  # by sender: when its frame came, and its clock's lag
        self._coming: set[int] = set()  # senders of a frame that has begun to arrive

    def on_header(self, machine: int, sent_at: float) -> None:
        self.on_frame(machine, sent_at)
        self._coming.add(machine)

    def on_frame(self, machine: int, sent_at: float) -> None:
        """`sent_at` is by the sender's clock, so its quickest frame counts as having taken no time."""
        now = self._now()
        came_at, lag_s = self._last.get(machine, (now, math.inf))
        lag_s = min(now - sent_at, lag_s + DRIFT * (now - came_at))
        self._transits_s[machine] += now - max(came_at, sent_at + lag_s)
        self._last[machine] = now, lag_s
        self._coming.discard(machine)

    def forget(self, machine: int) -> None:
        """It may come back with another clock."""
        self._last.pop(machine, None)
        self._coming.discard(machine)

    def on_change(self, stragglers: Collection[int], awaits_workers: bool) -> None:
        """`stragglers` are still missing from a round in which at least as many have been heard."""
        self._book()
        self._stragglers, self._awaits_workers = stragglers, awaits_workers

    def take(self) -> Waited:
        """Since the last call. A wait that is still open counts as it stands."""
        self._book()
        for machine in self._coming:
            came_at, lag_s = self._last[machine]
            self._transits_s[machine] += self._since - came_at
            self._last[machine] = self._since, lag_s
        waited = Waited(dict(self._stragglers_s), dict(self._transits_s), self._workers_s)
        self._stragglers_s.clear()
        self._transits_s.clear()
        self._workers_s = 0.0
        return waited

    def _book(self) -> None:
        now = self._now()
        spell_s, self._since = now - self._since, now
        for machine in self._stragglers:
            self._stragglers_s[machine] += spell_s / len(self._stragglers)
        self._workers_s += spell_s * self._awaits_workers
