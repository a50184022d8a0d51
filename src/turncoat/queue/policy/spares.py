"""When a spare should take a machine's place in a running job. It does no I/O.

A job's hosts move an absent machine's workers to the others by themselves, and take them back when it
returns. A spare is for good, and restarts the hosts of a job that has one machine or plays faults. So it
comes only when it pays: the job has had its chance to mend itself, or has long to go. Never while machines
are coming back, as they do one by one after a partition or a power loss.
"""

import math
from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

from turncoat.protocol.timing import Timing
from turncoat.queue.job import Pace
from turncoat.queue.policy.demand import START_S
from turncoat.queue.policy.pool import PAYBACK, ScheduledJob

STEADY_S = 8.0  # since a machine came back, by when any that were away with it have reported too
AWAY_S = Timing.away_s  # for a job that has lost one of two, and must now replay half of its momenta anyway
ALONE_S = 8.0  # for one that has lost its only machine, which is back sooner if it merely restarts
STALLED_S = 30.0  # for any other that stalls, which may still be replaying momenta
UNMISSED_S = 60.0  # for a job that goes on
GOES_ON_S = 4.0  # since its last commit
QUICK_RESTART_S = 4.0  # as estimated, which is sure to stay under the 10 s that a job may go without a commit
LONGEST_RESTART_S = 7.0  # for a job that the next lost machine would stall
RESTART_STEPS = 12  # what a restart takes beyond a bare start, in steps at the job's present speed
SAFE_WIDTH = 4  # the fewest machines of which any one has under a third of the workers


class Swap(NamedTuple):
    lost: Sequence[int] = ()  # those first that most need a spare
    barred: Collection[int] = ()  # from being spares


class Absences:
    """What one scheduler has seen, without a break, of machines that are silent or too slow to work."""

    def __init__(self) -> None:
        self._now = 0.0
        self._silent_since: dict[int, float] = {}
        self._returned_at: dict[int, float] = {}
        self._benched_since: dict[tuple[str, int], float] = {}  # by job and machine
        self._benched_at: dict[int, float] = {}  # when last, in any job

    def note(self, now: float, silent: dict[int, float], benched: Iterable[tuple[str, int]]) -> None:
        """`silent` has for how long each such machine has been so, at least."""
        self._now = now
        self._returned_at.update(dict.fromkeys(self._silent_since.keys() - silent, now))
        self._silent_since = {m: self._silent_since.get(m, now - for_s) for m, for_s in silent.items()}
        self._benched_since = {each: self._benched_since.get(each, now) for each in benched}
        self._benched_at.update((machine, now) for _, machine in self._benched_since)

    def swap(self, task: ScheduledJob, pace: Pace, ailing: Collection[int]) -> Swap:
        """The machines to replace now. All that have been away for a while go together, in one restart."""
        unsteady = {m for m, at in self._returned_at.items() if self._now - at < STEADY_S}
        away_s = {machine: s for machine in task.machines if (s := self._away_s(task, machine)) >= 0}
        lost = sorted(away_s, key=lambda machine: machine not in self._silent_since)
        if not lost or min(away_s.values()) < AWAY_S or not unsteady.isdisjoint(task.machines):
            return Swap()
        longest_s = max(away_s.values())
        if pace.state != "running":
            patience_s = {(1, 1): ALONE_S, (1, 2): AWAY_S}.get((len(lost), len(task.machines)), STALLED_S)
            return Swap(lost, unsteady) if min(longest_s, pace.silent_s) >= patience_s else Swap()
        if pace.silent_s < GOES_ON_S and longest_s >= UNMISSED_S and _restart_pays(task, pace, len(lost)):
            slow = {m for m, at in self._benched_at.items() if self._now - at < UNMISSED_S}
            return Swap(lost, {*unsteady, *ailing, *slow})
        return Swap()

    def _away_s(self, task: ScheduledJob, machine: int) -> float:
        """Negative for a machine that works."""
        silent, benched = self._silent_since, self._benched_since
        return self._now - min(silent.get(machine, math.inf), benched.get((task.id, machine), math.inf))


def _restart_pays(task: ScheduledJob, pace: Pace, lost: int) -> bool:
    restart_s = (
        max(task.restart_s, START_S + RESTART_STEPS / pace.steps_per_s) if pace.steps_per_s else math.inf
    )
    limit_s = LONGEST_RESTART_S if len(task.machines) - lost < SAFE_WIDTH else QUICK_RESTART_S
    follows = task.scaling is not None and len(task.machines) > 1  # then only the spare's host starts
    return (follows or restart_s <= limit_s) and task.remaining_s * lost / len(
        task.machines
    ) >= PAYBACK * restart_s
