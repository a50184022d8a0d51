"""How fast each keeper has lately sent large files, and when one is better left for another.

A host that reads from a keeper which is no quicker than the run would chase the head for good.
"""

import math
import time
from collections.abc import Mapping

from turncoat.ledger.errors import Unavailable
from turncoat.ledger.network.wire import Progress

AMPLE_BYTES_PER_S = 100e6  # quicker keepers count as equal, and so does one that was not timed
LATENCY_S = 0.05
LARGE_BYTES = 1 << 20
MEMORY_S = 10.0
TRIAL_S = 0.25  # from a file's first bytes, before its keeper may be left
MARGIN = 2  # by which another keeper must promise to be quicker


class TooSlow(Unavailable):
    """The keeper was left in mid-answer."""


class Speeds:
    """Thread-safe."""

    def __init__(self) -> None:
        self._seen: dict[int, tuple[float, float]] = {}  # bytes a second, and when

    def bytes_per_s(self, keeper: int) -> float:
        rate, seen_at = self._seen.get(keeper, (0.0, -math.inf))
        return rate if time.monotonic() - seen_at < MEMORY_S else AMPLE_BYTES_PER_S

    def watch(self, keeper: int, others: Mapping[int, float]) -> Progress:
        """Time an answer from now on. `others` could give it too, each after a wait of so many seconds."""
        asked_at, first_at = time.monotonic(), math.inf
        rivals = [(wait_s, self.bytes_per_s(other)) for other, wait_s in others.items()]

        def on_progress(received: int, size: int) -> None:
            nonlocal first_at
            now = time.monotonic()
            first_at = min(first_at, now)
            if size < LARGE_BYTES or (received < size and now - first_at < TRIAL_S):
                return
            rate = received / max(now - asked_at - LATENCY_S, received / AMPLE_BYTES_PER_S)
            self._seen[keeper] = rate, now
            if any(wait_s + MARGIN * size / theirs < (size - received) / rate for wait_s, theirs in rivals):
                raise TooSlow(f"keeper {keeper} sends only {rate / 1e6:.1f} MB/s")

        return on_progress
