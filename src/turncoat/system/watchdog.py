"""Ends a computing process that hangs.

The process writes into shared memory how long its current block may take, and whoever waits for its
answer keeps the time. A timer of its own could not tell a pause from a hang, and a thread of its own
would not run while a plug-in holds the GIL.
"""

import contextlib
import mmap
import os
import signal
from collections.abc import Iterator

from turncoat.system.hangs import HangClock

_BLOCKS, _LIMIT_S, _PARTS = range(3)
_BYTES = 24

own: "Watchdog | None" = None  # by which this process is watched


def note_progress() -> None:
    """A model has returned, so the block that calls it many times does not sleep for good."""
    if own:
        own.shared[_PARTS] += 1


class Watchdog:
    """Both sides have one: on the same `file`, or without one by a fork."""

    def __init__(self, file: int = -1) -> None:
        if file >= 0:
            os.ftruncate(file, _BYTES)
        self.shared = memoryview(mmap.mmap(file, _BYTES)).cast("d")
        self._block, self._part = (0.0, 0.0), 0.0
        self._clock = HangClock(0.0)
        self.verdict = ""  # how the process hung
        self.is_held_up = False  # by its machine, so that no signal may end it

    @contextlib.contextmanager
    def limit(self, limit_s: float) -> Iterator[None]:
        """In the watched process."""
        outer_s = self.shared[_LIMIT_S]
        self._begin(limit_s)
        try:
            yield
        finally:
            self._begin(outer_s)

    def look(self, pid: int) -> None:
        """In the waiting process, every `TICK_S`. One that is overdue gets SIGALRM."""
        block, limit_s, part = self.shared
        if part != self._part:
            self._part = part
            self._clock.on_progress()
        if (block, limit_s) != self._block or not limit_s:  # the limit may be new before the count is
            self._block, self._clock = (block, limit_s), HangClock(limit_s)
        elif verdict := self._clock.look(pid):
            self.verdict, self.is_held_up = verdict, self._clock.is_held_up
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGALRM)

    def _begin(self, limit_s: float) -> None:
        self.shared[_LIMIT_S] = limit_s
        self.shared[_BLOCKS] += 1
