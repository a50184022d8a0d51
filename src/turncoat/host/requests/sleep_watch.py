"""Finds a worker whose model sleeps for good. A referee may never meet the batch on which it does."""

import math

from turncoat.spec.errors import Hindered, Unanswered
from turncoat.system.failures import Failure
from turncoat.system.hangs import HangClock
from turncoat.worker.slate import Slate

LOOK_S = 0.5


class SleepWatch:
    """Only for a worker without a script, so no attack can end a run this way."""

    def __init__(self, worker: int, slate: Slate) -> None:
        self._worker, self._slate = worker, slate
        self._seen, self._unseen_s = (0, 0), 0.0
        self._clock = HangClock(math.inf)

    def on_tick(self, gap_s: float, pid: int | None) -> Failure | str:
        """Why the run must end, if it must."""
        self._unseen_s += gap_s
        if self._unseen_s < LOOK_S or pid is None:
            return ""
        self._unseen_s, number = 0.0, self._slate.computed
        if (pid, number) != self._seen or not number:
            self._seen, self._clock = (pid, number), HangClock(math.inf)
        elif verdict := self._clock.look(pid):
            kind = Hindered if self._clock.is_held_up else Unanswered
            return Failure.of(kind(f"the model or the loss, in worker {self._worker}, {verdict}"))
        return ""
