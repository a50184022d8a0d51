"""Ends a computing process that hangs, and none that is only paused.

The process writes into shared memory how long its current block may take, and whoever waits for its
answer keeps the time. A timer of its own could not tell a pause from a hang, and a thread of its own
would not run while a plug-in holds the GIL.
"""

import contextlib
import mmap
import os
import signal
from collections.abc import Iterator

from turncoat.system.family import is_paused
from turncoat.system.stopwatch import Stopwatch

_BLOCKS, _LIMIT_S = 0, 1
_BYTES = 16


class Vigil:
    """Both sides have one: on the same `file`, or without one by a fork."""

    def __init__(self, file: int = -1) -> None:
        if file >= 0:
            os.ftruncate(file, _BYTES)
        self._shared = memoryview(mmap.mmap(file, _BYTES)).cast("d")
        self._block, self._stopwatch = 0.0, Stopwatch()

    @contextlib.contextmanager
    def limit(self, limit_s: float) -> Iterator[None]:
        """In the watched process."""
        outer_s = self._shared[_LIMIT_S]
        self._begin(limit_s)
        try:
            yield
        finally:
            self._begin(outer_s)

    @property
    def limit_s(self) -> float:
        """Of the current block, or of the one in which the process died. It is 0 outside any."""
        return self._shared[_LIMIT_S]

    def look(self, pid: int) -> None:
        """In the waiting process, every `TICK_S`. One that is overdue gets SIGALRM."""
        limit_s, block = self._shared[_LIMIT_S], self._shared[_BLOCKS]
        if block != self._block or not limit_s or is_paused(pid):
            self._block, self._stopwatch = block, Stopwatch()
        elif self._stopwatch.read() > limit_s:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGALRM)

    def _begin(self, limit_s: float) -> None:
        self._shared[_BLOCKS] += 1
        self._shared[_LIMIT_S] = limit_s
