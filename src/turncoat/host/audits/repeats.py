"""How often a host's referees repeat a plug-in's disputed computations before anybody is convicted.

If a plug-in is wrong in a share p of its calls, an honest worker's one odd result against two referees
who agree looks exactly like a lie. K repeats miss such a plug-in with a probability of (1 − p)^K. All
disputes of a step pay into one count, which outlasts a new seal, and none is decided until it is paid.
"""

from typing import NamedTuple


class Quota(NamedTuple):
    least: int
    most: int
    time_s: float  # after which `least` is enough


FIRST = Quota(least=512, most=8192, time_s=5.0)  # for a host's first dispute
LATER = Quota(least=16, most=8192, time_s=0.25)  # for each later step that has one


class Repeats:
    def __init__(self) -> None:
        self._quota = FIRST
        self._done = 0
        self._spent_s = 0.0

    @property
    def owed(self) -> bool:
        quota = self._quota
        return self._done < (quota.most if self._spent_s < quota.time_s else quota.least)

    def on_repeat(self, took_s: float) -> None:
        """`took_s` is the repeat's share of the time, when several run at once."""
        self._done += 1
        self._spent_s += took_s

    def on_commit(self) -> None:
        if not self.owed:
            self._quota, self._done, self._spent_s = LATER, 0, 0.0
