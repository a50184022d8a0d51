"""Copies a machine's logs, as they grow, to a disk that the faults spare.

A copy is never cut short or written over. Each start of the mirror, and each log that shrinks or is
replaced, begins a new one, so what a power loss or a new disk erased stays in the evidence. A worker cuts
off a torn entry and writes on at once, so a log may have shrunk and grown again between two looks.
"""

import os
import threading
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from turncoat.worker.adoptions import REJOINS_FILE

POLL_S = 0.1
TAIL_BYTES = 64  # more than a torn entry


@dataclass
class _Copy:
    path: Path
    inode: int
    size: int = 0
    tail: bytes = b""

    def extend(self, log: Path) -> bool:
        """Append what is new, unless the log no longer goes on from where this copy ends."""
        with log.open("rb") as source:
            source.seek(self.size - len(self.tail))
            data = source.read()
        if not data.startswith(self.tail):
            return False
        with self.path.open("ab") as target:
            self.size += target.write(data[len(self.tail) :])
        self.tail = data[-TAIL_BYTES:]
        return True


class Mirror:
    def __init__(self, folder: Path, into: Path, job: str, with_keepers: bool = True) -> None:
        # A job that leaves a machine has its logs moved. A rejoin is written before its adoption.
        places = (f"runs/{job}-*", f"logs/{job}-*", f"logs/{job}-*/stay-*")
        names = ("*.log", "adopted/*.log", f"adopted/{REJOINS_FILE}")
        self._patterns = ["*.log"] * with_keepers + [f"{place}/{name}" for place in places for name in names]
        self._folder, self._into = folder, into
        self._copies: dict[Path, _Copy] = {}

    def catch_up(self) -> None:
        fresh = self._into / str(time.time_ns())
        for log in (log for pattern in self._patterns for log in self._folder.glob(pattern)):
            with suppress(FileNotFoundError):
                self._follow(log, log.stat(), fresh / log.relative_to(self._folder))

    def _follow(self, log: Path, status: os.stat_result, fresh: Path) -> None:
        copy = self._copies.get(log)
        if copy and copy.inode == status.st_ino and (copy.size == status.st_size or copy.extend(log)):
            return
        fresh.parent.mkdir(parents=True, exist_ok=True)
        copy = self._copies[log] = _Copy(fresh, status.st_ino)
        copy.extend(log)

    def run(self, stop: threading.Event) -> None:
        while not stop.wait(POLL_S):
            self.catch_up()
