"""Which workers are worth waiting for. One who is not awaited is still asked, and is in if on time."""

from collections.abc import Iterable
from dataclasses import dataclass

FIRST_BACKOFF_STEPS = 16
MAX_BACKOFF_STEPS = 512
MEMORY_STEPS = 512  # without a miss after a backoff, before earlier misses are forgotten
FLOOD_STEPS = 64  # after a worker's last flood, for which nothing waits for it
HOPE_STEPS = 3  # after a worker's last input, for which its next is still expected


@dataclass
class _Backoff:
    misses: int
    until_step: int
    missed_step: int
    answered_step: int  # the latest with an input of this worker


class Attendance:
    def __init__(self) -> None:
        self._backoffs: dict[int, _Backoff] = {}
        self._flooding_until: dict[int, int] = {}  # steps, by worker

    def awaited(self, worker: int, step: int) -> bool:
        backoff = self._backoffs.get(worker)
        return (backoff is None or step >= backoff.until_step) and not self._floods(worker, step)

    def expected(self, worker: int, step: int) -> bool:
        """Whether it is likely to come soon, even if not awaited. The lastingly silent or slow are not."""
        backoff = self._backoffs.get(worker)
        if self._floods(worker, step):
            return False
        return backoff is None or backoff.misses == 1 or step <= backoff.answered_step + HOPE_STEPS

    def returning(self, worker: int, step: int) -> bool:
        """Whether it is not awaited, although it has answered since its miss, and lately."""
        backoff = self._backoffs.get(worker)
        if backoff is None or step >= backoff.until_step or self._floods(worker, step):
            return False
        return backoff.missed_step < backoff.answered_step >= step - HOPE_STEPS

    def irregular(self, workers: set[int]) -> set[int]:
        """All others are awaited and expected, and are not returning."""
        return (self._backoffs.keys() & workers) | (self._flooding_until.keys() & workers)

    def backed_off(self, workers: Iterable[int], step: int) -> list[int]:
        """For their misses alone."""
        missing = self._backoffs.keys() & workers
        return [w for w in missing if not self.awaited(w, step) and not self._floods(w, step)]

    def on_flood(self, worker: int, step: int) -> None:
        """Its host reads it only slowly now, and a step that waited for it would go at that pace."""
        self._flooding_until[worker] = step + FLOOD_STEPS

    def _floods(self, worker: int, step: int) -> bool:
        return step < self._flooding_until.get(worker, 0)

    def on_missed(self, worker: int, step: int) -> None:
        if not self.awaited(worker, step):
            return
        earlier = self._backoffs.get(worker)
        misses = earlier.misses + 1 if earlier and step < earlier.until_step + MEMORY_STEPS else 1
        until_step = step + min(FIRST_BACKOFF_STEPS * misses**2, MAX_BACKOFF_STEPS)
        answered_step = earlier.answered_step if earlier else step - 1
        self._backoffs[worker] = _Backoff(misses, until_step, step, answered_step)

    def on_time(self, worker: int, step: int) -> None:
        """A single miss is forgiven at once. More are not, or alternating would slow every other step."""
        if backoff := self._backoffs.get(worker):
            backoff.answered_step = step
            if backoff.misses == 1:
                backoff.until_step = min(backoff.until_step, step)
