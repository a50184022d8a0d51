"""Wakes the node's helpers when they are paused: its starter, scorers, and whatever prepares or draws.

Other machines stand in for a paused host or keeper, but jobs wait for these. Killing the starter would
kill every host that it forked, and waking it loses nothing.
"""

import os
import signal
from collections.abc import Collection
from contextlib import suppress

import psutil

from turncoat.system.family import family, is_paused


class Helpers:
    def __init__(self) -> None:
        self._paused: set[psutil.Process] = set()

    def wake(self, others: Collection[int]) -> None:
        """Those that were paused at the last call too. `others` and their groups are no helpers."""
        paused = set()
        for process in family(os.getpid()):
            with suppress(ProcessLookupError, psutil.NoSuchProcess):
                if (
                    process.pid not in others
                    and os.getpgid(process.pid) not in others
                    and is_paused(process.pid)
                ):
                    paused.add(process)
                    if process in self._paused:
                        process.send_signal(signal.SIGCONT)
        self._paused = paused
