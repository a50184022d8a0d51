"""Tells when the cores are *crowded*: most hosts keep standing still, though nothing is wrong with them.

Any of them may then be late with a ping, a beat or a step. To put it out would only add elections and
replays to the load, and make the next one late. So all get a *grace* on top of the usual limits.
"""

from collections.abc import Sequence
from statistics import median_low

from turncoat.protocol.timing import Timing

HALF_LIFE_S = 10.0
ONE_PAUSE_S = 1.0  # the most that a pause counts, so that one of all machines earns no grace


class Crowding:
    def __init__(self, machines: Sequence[int], timing: Timing) -> None:
        self._timing = timing
        self._told_s: dict[int, float] = {}  # for which each host has stood still, in all
        self._lately_s = dict.fromkeys(machines, 0.0)
        self._since_s = 0.0  # the grace was last set
        self.grace_s = 0.0

    def on_lineup(self, machines: Sequence[int]) -> None:
        self._lately_s = {machine: self._lately_s.get(machine, 0.0) for machine in machines}

    def on_told(self, machine: int, still_s: float) -> None:
        more_s, self._told_s[machine] = still_s - self._told_s.get(machine, still_s), still_s
        if more_s > 0 and machine in self._lately_s:
            self._lately_s[machine] += min(more_s, ONE_PAUSE_S)

    def on_tick(self, gap_s: float) -> None:
        self._since_s += gap_s
        if self._since_s >= self._timing.ping_s:
            kept, self._since_s = 0.5 ** (self._since_s / HALF_LIFE_S), 0.0
            self._lately_s = {machine: kept * still_s for machine, still_s in self._lately_s.items()}
            excess_s = median_low(self._lately_s.values()) - ONE_PAUSE_S * self._timing.scale
            self.grace_s = min(max(0.0, excess_s), self._timing.most_grace_s) * (len(self._lately_s) > 1)

    def holds_up(self, machine: int) -> bool:
        """Whether the cores are crowded, or at least that machine's."""
        return self.grace_s > 0 or self._lately_s.get(machine, 0.0) > ONE_PAUSE_S * self._timing.scale
