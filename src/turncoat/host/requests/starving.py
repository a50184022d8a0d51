"""Tells a process that is denied the processor, or swaps, from one that computes slowly, or that sleeps."""

import time
from collections.abc import Callable
from dataclasses import dataclass

from turncoat.system.family import is_runnable

WINDOW_S = 3.0
LEAST_SHARE = 0.03  # of one core
BUSY_SHARE = 0.25  # for all of a host's workers together, among whom it then only waits for its turn
NS = 1e9


@dataclass
class _Window:
    began: float
    own_ns: int
    all_ns: int
    looked_s: float = 0.0  # which leaves out a pause of the host


class Starving:
    def __init__(self) -> None:
        self.is_starved = False
        self._window: _Window | None = None  # in which every look has found it runnable, or at a disk

    def on_look(
        self, passed_s: float, pid: int | None, own_ns: int | None, all_ns: Callable[[], int]
    ) -> None:
        """With the processor time that it has had, and that all workers of its host have."""
        window = self._window
        if pid is None or own_ns is None or not is_runnable(pid, or_at_disk=True):
            self.is_starved, self._window = False, None
            return
        if window and own_ns - window.own_ns >= LEAST_SHARE * WINDOW_S * NS:
            self.is_starved = False
        elif window:
            window.looked_s += passed_s
            if min(window.looked_s, time.monotonic() - window.began) < WINDOW_S:
                return
            self.is_starved |= all_ns() - window.all_ns < BUSY_SHARE * WINDOW_S * NS
        self._window = _Window(time.monotonic(), own_ns, all_ns())
