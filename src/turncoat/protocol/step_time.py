"""What a run's steps usually take, as the measure of a stall."""

import math
from statistics import median_high
from typing import NamedTuple

GROWTH = 1.5  # with each step
RECENT_STEPS = 31


class StepTime(NamedTuple):
    """A stall must not pass for the usual time of a step, or the next one would go unreported."""

    usual_s: float = 0.0
    shortest_s: float = math.inf
    steps: int = 0
    recent_s: tuple[float, ...] = ()

    @property
    def is_known(self) -> bool:
        return self.steps >= 2  # the first may have waited for anything

    @property
    def typical_s(self) -> float:
        """The usual time, unless only a few of the recent steps took that long."""
        return min(self.usual_s, median_high(self.recent_s or [0.0]))

    def after(self, took_s: float, plausible_s: float) -> "StepTime":
        """Up to `plausible_s` is believed at once, and so is a time that no step has beaten."""
        shortest_s = min(took_s, self.shortest_s)
        most_s = max(GROWTH * self.usual_s, plausible_s, shortest_s if self.steps else 0.0)
        recent_s = (*self.recent_s[1 - RECENT_STEPS :], took_s)
        return StepTime(min(took_s, most_s), shortest_s, self.steps + 1, recent_s)

    def patience_s(self, steps: int) -> float:
        """So many usual steps. A few slow ones excuse the next that is as slow, and no longer gap."""
        return min(steps * self.usual_s, max(steps * median_high(self.recent_s), GROWTH * self.usual_s))
