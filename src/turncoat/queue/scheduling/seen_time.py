"""How much time a cluster has seen pass. Keepers that share a clock agree on any date, however wrong.

The scheduler looks at the date every minute. What the date has gained beyond its own stopwatch, or while
nobody looked, is a *gap*: the cluster was down or the clock jumped. No job ages in a gap. It does no I/O.
"""

import secrets
import time

from msgspec import Struct

from turncoat.queue.job import FORMAT

SLACK_S = 5.0  # the date comes from the keepers' last reports
LONGEST_LOOK_AWAY_S = 600.0
MAX_GAPS = 256
_THIS_PROCESS = secrets.token_bytes(8)


class Calendar(Struct, frozen=True):
    format: int
    date: float  # at the last look, in Unix seconds
    gaps: list[tuple[float, float]] = []  # from and to, in order, and none after `date`
    witness: bytes = b""  # the process that looked
    stopwatch_s: float = 0.0  # and its time.monotonic()

    def after_look(self, date: float) -> "Calendar":
        now, seen_s = time.monotonic(), 0.0
        if self.witness == _THIS_PROCESS:
            seen_s = min(now - self.stopwatch_s, LONGEST_LOOK_AWAY_S) + SLACK_S
        gaps = [(start, min(end, date)) for start, end in self.gaps if start < date]
        if date - self.date > seen_s:
            gaps.append((self.date, date))
        if len(gaps) > MAX_GAPS:
            k = min(range(len(gaps) - 1), key=lambda k: gaps[k + 1][0] - gaps[k][1])
            gaps[k : k + 2] = [(gaps[k][0], gaps[k + 1][1])]
        return Calendar(FORMAT, date, gaps, _THIS_PROCESS, now)

    def date_before(self, seen_s: float) -> float:
        """The date since which so much time has been seen to pass."""
        then = self.date - seen_s
        for start, end in reversed(self.gaps):
            if then < end:
                then -= end - start
        return then
