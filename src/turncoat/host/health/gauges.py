"""Reads how busy and how robbed this machine's cores are, and how long its disk takes to sync."""

import contextlib
import math
import os
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import psutil

from turncoat.exchange.threads import start_thread
from turncoat.protocol.ports import Readings
from turncoat.protocol.timing import Timing
from turncoat.system.disk import sync_block

PROBE_FILE = "sync-probe"


class RecoveryWork:
    """Whether this machine has just worked for a recovery, which must not make it seem slow."""

    def __init__(self, scale: float = 1.0) -> None:
        self._lasts_s = 2 * Timing.vitals_s * scale
        self._until = self._reads_until = -math.inf

    def note(self, reads_history: bool = False) -> None:
        self._until = time.monotonic() + self._lasts_s
        if reads_history:
            self._reads_until = self._until

    def read(self) -> tuple[bool, bool]:
        return time.monotonic() < self._until, time.monotonic() < self._reads_until


class Gauges:
    """Its thread does all that can block."""

    def __init__(self, folder: Path, scale: float = 1.0) -> None:
        self.recovery = RecoveryWork(scale)
        self._probe = folder / PROBE_FILE
        self._busy = self._stolen = self._sync_s = 0.0
        self._syncing_since: float | None = None
        start_thread("gauges", self._measure)

    def read(self) -> Readings:
        since = self._syncing_since
        sync_s = max(self._sync_s, time.monotonic() - since if since else 0.0)
        return Readings(self._busy, sync_s, self._stolen, *self.recovery.read())

    def _measure(self) -> None:
        while True:
            before = psutil.cpu_times(percpu=True)
            loads = psutil.cpu_percent(Timing.vitals_s, percpu=True)
            self._busy, self._stolen = _mean_of_own(loads) / 100, _stolen_since(before)
            self._syncing_since = began_at = time.monotonic()
            with contextlib.suppress(OSError):  # a full disk is reported by whoever needs it
                sync_block(self._probe)
            self._sync_s, self._syncing_since = time.monotonic() - began_at, None


def _mean_of_own(by_core: Sequence[float]) -> float:
    own = [by_core[core] for core in os.sched_getaffinity(0) if core < len(by_core)] or by_core
    return sum(own) / len(own)


def _stolen_since(before: Sequence[Any]) -> float:
    pairs = list(zip(before, psutil.cpu_times(percpu=True), strict=False))
    all_s = _mean_of_own([sum(new) - sum(old) for old, new in pairs])
    return _mean_of_own([new.steal - old.steal for old, new in pairs]) / max(all_s, Timing.vitals_s)
