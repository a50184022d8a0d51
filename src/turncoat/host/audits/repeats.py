"""How often a host's referees repeat a plug-in's disputed computations.

If a plug-in is wrong in a share p of its calls, an honest worker's one odd result against two referees
who agree looks exactly like a lie. K repeats miss such a plug-in with a probability of (1 − p)^K. All
disputes of a step pay into one count, which outlasts a new seal. None is decided until it is paid, or has
reached its least number and held the step for `HOLD_S`. The rest is paid beside the next steps, unless the
host restarts. So the stated bound rests only on repeats that are made before the conviction.

A call whose result a repeater has matched is one of the K too, since an odd one would have ended the run. So
the first dispute's are mostly made beside the steps before it (journal/repeats-paid-ahead.md).
"""

from collections import deque
from collections.abc import Callable
from typing import NamedTuple


class Quota(NamedTuple):
    least: int
    most: int
    time_s: float  # after which `least` is enough


FIRST = Quota(least=512, most=8192, time_s=5.0)  # for a host's first dispute
LATER = Quota(least=16, most=8192, time_s=0.25)  # for each later step that has one
HOLD_S = 1.0


class Repeats:
    def __init__(self, matched_calls: Callable[[], int] = int) -> None:
        self._matched_calls = matched_calls
        self._unpaid: deque[Quota] = deque()
        self._done, self._spent_s = 0, 0.0  # on the first of those
        self._step = 0  # of the latest dispute
        self._hold_s = 0.0  # that is left of its time
        self._least = 0  # likewise

    @property
    def owed(self) -> bool:
        return bool(self._unpaid)

    @property
    def is_overdue(self) -> bool:
        return self._hold_s <= 0 and self._least <= 0

    def on_dispute(self, step: int) -> None:
        if step != self._step:
            lacking = FIRST.least - self._matched_calls()
            is_paid = lacking <= LATER.least
            self._unpaid.append(quota := LATER if self._step or is_paid else FIRST._replace(least=lacking))
            self._step, self._least = step, quota.least
            self._hold_s = 0.0 if is_paid else min(HOLD_S, quota.time_s)

    def on_repeat(self, took_s: float) -> None:
        """`took_s` is the repeat's share of the time, when several run at once."""
        if not self._unpaid:
            return
        self._done += 1
        self._spent_s += took_s
        self._hold_s -= took_s
        self._least -= 1
        quota = self._unpaid[0]
        if self._done >= (quota.most if self._spent_s < quota.time_s else quota.least):
            self._unpaid.popleft()
            self._done, self._spent_s = 0, 0.0
