"""Which of a run's files stay in the page cache.

In a virtual machine, a page that has never been used costs more than writing it to disk. So older
files give up their pages for the next to take. The allowance grows slowly until it covers all the kept
aggregates, because writing over a thinned file that is still cached is fastest of all.
"""

import contextlib
import os
import threading
from collections import deque
from pathlib import Path

FIRST_BYTES = 128 << 20  # the newest steps, which the scorer and returning hosts read
GROWTH_SHARE = 1 / 8  # of what is written
SMALL_BYTES = 1 << 18  # a smaller file is left to the kernel


class RecentFiles:
    """Thread-safe."""

    def __init__(self, most_growth_bytes: int) -> None:
        self._most_growth_bytes = most_growth_bytes
        self._files: deque[tuple[Path, int]] = deque()
        self._cached_bytes = self._written_bytes = 0
        self._lock = threading.Lock()

    def add(self, path: Path, size: int) -> None:
        """Call this once the file is synced, since the kernel drops only clean pages."""
        if size < SMALL_BYTES:
            return
        with self._lock:
            self._files.append((path, size))
            self._cached_bytes += size
            self._written_bytes += size
            allowed = FIRST_BYTES + min(self._most_growth_bytes, GROWTH_SHARE * self._written_bytes)
            while self._cached_bytes > allowed and len(self._files) > 1:
                oldest, freed = self._files.popleft()
                self._cached_bytes -= freed
                with contextlib.suppress(OSError), oldest.open("rb", buffering=0) as file:  # or it is thinned
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
