"""What a process prints, on its way to a log or a terminal.

The process writes to a file in memory, which neither fails nor waits, whatever becomes of the disk and
of whoever started it. Threads of that one pass it on, and drop what its destination does not take.
"""

import mmap
import os
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from turncoat.system import linux

NAME = "turncoat-output"
PASS_EVERY_S, QUIET_EVERY_S = 0.1, 0.5
FLUSH_S = 1.0
MAX_BEHIND_BYTES = 16 << 20
KEPT_BYTES = 2000  # of what has been passed on, for the last line


class Output:
    def __init__(self, write: Callable[[bytes], object]) -> None:
        self._write = write
        with os.fdopen(linux.memory_file(NAME), "rb") as made:
            self.descriptor = os.open(f"/proc/self/fd/{made.fileno()}", os.O_RDWR | os.O_APPEND)
        self._passed = self._freed = 0
        self._lock, self._closed = threading.Lock(), threading.Event()
        self._writer: threading.Thread | None = None
        self._last_line = ""
        threading.Thread(target=self._follow, name="output", daemon=True).start()

    def last_line(self) -> str:
        with self._lock:
            if not self._closed.is_set():
                tail = os.pread(self.descriptor, KEPT_BYTES, max(0, self._size() - KEPT_BYTES))
                self._last_line = tail.decode(errors="replace").strip().rpartition("\n")[2]
            return self._last_line

    def flush(self) -> None:
        for _ in range(2):  # a write may have been under way
            self._pass_on()
            if writer := self._writer:
                writer.join(FLUSH_S / 2)

    def close(self) -> None:
        self.flush()
        self.last_line()
        with self._lock:
            if not self._closed.is_set():
                self._closed.set()
                os.close(self.descriptor)

    def _size(self) -> int:
        return os.fstat(self.descriptor).st_size

    def _follow(self) -> None:
        gap_s = PASS_EVERY_S
        while not self._closed.wait(gap_s):
            before = self._passed
            self._pass_on()
            gap_s = min(2 * gap_s, QUIET_EVERY_S) if self._passed == before else PASS_EVERY_S

    def _pass_on(self) -> None:
        with self._lock, suppress(OSError, ValueError):
            if self._closed.is_set() or (size := self._size()) == self._passed:
                return
            if size < self._passed:  # it was opened anew, as /dev/stdout
                self._passed = self._freed = 0
            self._passed = max(self._passed, size - MAX_BEHIND_BYTES)
            if not (self._writer and self._writer.is_alive()):
                data = os.pread(self.descriptor, size - self._passed, self._passed)
                self._passed += len(data)
                self._writer = threading.Thread(target=self._try, args=[data], name="output", daemon=True)
                self._writer.start()
            if (spent := (self._passed - KEPT_BYTES) // mmap.PAGESIZE * mmap.PAGESIZE) > self._freed:
                _free(self.descriptor, self._freed, spent)
                self._freed = spent

    def _try(self, data: bytes) -> None:
        with suppress(OSError):
            self._write(data)


def drop_backlog(descriptor: int = 1) -> None:
    """For a process that goes on while whoever started it is stopped. That one would skip these bytes."""
    with suppress(OSError, ValueError):
        excess = (os.fstat(descriptor).st_size - 2 * MAX_BEHIND_BYTES) // mmap.PAGESIZE * mmap.PAGESIZE
        if excess > 0 and Path(f"/proc/self/fd/{descriptor}").readlink() == Path(f"/memfd:{NAME} (deleted)"):
            _free(descriptor, 0, excess)


def _free(descriptor: int, start: int, end: int) -> None:
    with mmap.mmap(descriptor, end - start, offset=start) as pages:
        pages.madvise(mmap.MADV_REMOVE)
