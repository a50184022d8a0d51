"""How long a host's workers take over an input. A new leader has no other measure of silence."""

from collections.abc import Iterable

from turncoat.protocol.timing import Timing


class AnswerTimes:
    def __init__(self) -> None:
        self._asked_at: dict[int, float] = {}  # by worker
        self._took_s: dict[int, float] = {}  # by worker, the last time that it was on time
        self._step, self._latest_s, self._earlier_s = 0, 0.0, 0.0

    @property
    def longest_s(self) -> float:
        """In the last two steps that had an answer. 0 before the first."""
        return max(self._latest_s, self._earlier_s)

    def on_asked(self, workers: Iterable[int], now: float) -> None:
        self._asked_at.update(dict.fromkeys(workers, now))

    def on_answer(self, worker: int, step: int, now: float) -> None:
        if step != self._step:
            self._step, self._latest_s, self._earlier_s = step, 0.0, self._latest_s
        self._took_s[worker] = now - self._asked_at[worker]
        self._latest_s = max(self._latest_s, self._took_s[worker])

    def within_their_time(self, workers: Iterable[int], now: float) -> set[int]:
        """Those who would not be late yet by their own pace."""
        return {
            worker
            for worker in workers
            if now < self._asked_at[worker] + Timing.deadline_factor * self._took_s.get(worker, 0)
        }
