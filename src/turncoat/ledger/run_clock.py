"""The clock that dates a run's commits, so that the time between two is true under any leaders.

Machines' dates may differ, and may be set while a run goes on. So a leader counts on its own steady clock,
and keeps in etcd how far the run's time is ahead of each keeper's date. The next leader asks the keepers for
their dates, and goes on from there. The first takes the keepers' median. A date may be set just then, so
each keeper also has a steady clock, which shows that for as long as its computer is not booted again.

A reading is exact only to within its round trip. Where that allows clocks to agree, they are taken to.
"""

import contextlib
import statistics
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

from blake3 import blake3

from turncoat.ledger.errors import Unavailable

MEASURE_EVERY_S = 10.0
AWAIT_ALL_S = 0.1  # after which one keeper's answer will do
BOOT_ID, CLOCK_OFFSETS = Path("/proc/sys/kernel/random/boot_id"), Path("/proc/self/timens_offsets")
EXACT_S = 0.1  # a steady clock is read to within this, and overrules dates that differ by more

Span = tuple[float, float]


def _steady() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def _nearest(wanted: float, low: float, high: float) -> float:
    return min(max(wanted, low), high)


def steady_clock() -> Callable[[], dict[int, float]]:
    """A keeper's, which gives its reading under a negative number that lasts as long as the clock."""
    offsets = CLOCK_OFFSETS.read_bytes() if CLOCK_OFFSETS.exists() else b""  # a container may have its own
    number = ~int.from_bytes(blake3(BOOT_ID.read_bytes() + offsets).digest(6))
    return lambda: {number: _steady()}


class RunClock:
    """For one epoch. `leads_s` and `not_before` are from the epoch before.

    `ask` gives a keeper's date under the keeper's number, and the reading of its steady clock.
    """

    def __init__(
        self,
        keepers: Sequence[int],
        ask: Callable[[int], Mapping[int, float]],
        leads_s: Mapping[int, float],
        not_before: float,
    ) -> None:
        self._keepers, self._ask = keepers, ask
        self._known_s = {keeper: lead_s for keeper, lead_s in leads_s.items() if keeper >= 0}
        self._inherited_s = dict(leads_s) or dict.fromkeys(keepers, 0.0)
        self._began_at, self._not_before = _steady(), not_before
        self._origin: float | None = None  # the run's time when the steady clock was at zero
        self._changed = threading.Condition()  # guards these:
        self._origins: dict[int, Span] = {}  # the same by each of the keepers' clocks
        self._asking = 0
        self._measure()

    def now(self) -> float:
        """The first call may wait for a keeper's answer."""
        origin = self._settled_origin()
        if _steady() - self._measured_at > MEASURE_EVERY_S:
            self._measure()
        return origin + _steady()

    def leads_s(self) -> dict[int, float]:
        """For the next epoch."""
        origin = self._settled_origin()
        with self._changed:
            measured = {
                k: origin - (a + b) / 2 if k < 0 else _nearest(0.0, origin - b, origin - a)
                for k, (a, b) in self._origins.items()
                if k >= 0 or b - a <= EXACT_S
            }
        return self._known_s | measured

    def _settled_origin(self) -> float:
        with self._changed:
            if self._origin is None:
                self._changed.wait_for(lambda: not self._asking, self._began_at + AWAIT_ALL_S - _steady())
                self._changed.wait_for(lambda: not self._asking or self._origins.keys() & self._inherited_s)
                own = time.time() - _steady()
                known = self._origins.keys() & self._inherited_s
                by_clock = {
                    k: _nearest(own, *(end + self._inherited_s[k] for end in self._origins[k])) for k in known
                }
                found = [each for k, each in by_clock.items() if k >= 0]
                # Of two that differ, the one nearer to this machine's date is likelier to be right.
                middle = statistics.median_low(found or [own]), statistics.median_high(found or [own])
                origin = min(middle, key=lambda each: abs(each - own))
                steady = [each for k, each in by_clock.items() if k < 0]
                if steady and all(abs(each - origin) > EXACT_S for each in steady):
                    origin = statistics.median(steady)
                self._origin = max(origin, self._not_before - self._began_at)
            return self._origin

    def _measure(self) -> None:
        with self._changed:
            self._measured_at = _steady()
            self._asking += len(self._keepers)
        for keeper in self._keepers:
            threading.Thread(target=self._read, args=[keeper], name="clock", daemon=True).start()

    def _read(self, keeper: int) -> None:
        found, asked_at = {}, _steady()
        try:
            with contextlib.suppress(Unavailable):
                for k, read in self._ask(keeper).items():
                    # Clones of a virtual machine have one boot id, and different clocks.
                    found[k if k >= 0 else k - (keeper << 48)] = read - _steady(), read - asked_at
        finally:
            with self._changed:
                self._origins |= found
                self._asking -= 1
                self._changed.notify_all()
