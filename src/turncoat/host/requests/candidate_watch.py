"""Frees a worker from a researcher's code that hangs on a candidate. It may still owe the steps under that.

Its process is replaced. A live request is put off until those are recorded, and a hang then counts.
"""

from turncoat.protocol.statements import Statement
from turncoat.system.hangs import HangClock, hang_limit_s
from turncoat.worker.slate import Slate

LEAST_S = 2.0  # for which it may compute on a candidate while another request waits
USUAL_FACTOR = 10  # or so many times the longest that an input has taken here, if its own is still wanted


class CandidateWatch:
    def __init__(self, slate: Slate) -> None:
        self.slate = slate
        self.in_vain: dict[int, Statement] = {}  # by number: withdrawn in hand, and on no recorded step
        self.put_off: list[int] = []  # the numbers of live requests that its last process did not survive
        self._number, self._taken_s = 0, 0.0  # of the last request that it was seen to compute
        self._seen, self._clock = (0, 0, False), HangClock(0.0)

    def look(self, gap_s: float) -> int:
        """The number of the request that it computes, or 0."""
        if number := self.slate.computed:
            self._number, self._taken_s = number, gap_s + self._taken_s * (number == self._number)
        return number

    def time_of(self, number: int) -> float:
        return self._taken_s if number == self._number else 0.0

    def is_stuck(self, pid: int, longest_s: float) -> bool:
        """After each look at which it computes on a candidate while another request waits."""
        is_in_vain = self._number in self.in_vain
        if (seen := (pid, self._number, is_in_vain)) != self._seen:
            limit_s = LEAST_S if is_in_vain else max(LEAST_S, USUAL_FACTOR * longest_s)
            self._seen, self._clock = seen, HangClock(min(limit_s, hang_limit_s()))
        return bool(self._clock.look(pid))
