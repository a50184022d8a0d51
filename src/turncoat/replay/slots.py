"""Where an engine's inputs lie: in memory, and in a file as far as they do not fit (journal/verify.md)."""

import os
import tempfile
import weakref
from pathlib import Path
from typing import NamedTuple

import numpy as np

from turncoat.process.fork_pool import shared
from turncoat.spec.layout import Bytes
from turncoat.system.room import require_disk
from turncoat.worker.memory import HUGE_PAGE_BYTES, ask_for_huge_pages, map_over, shared_zeros


class Spill(NamedTuple):
    folder: Path  # of a file without a name, whose pages the kernel writes out at need
    resident_bytes: int = 0  # of the first slots, which lie in memory all the same
    batch: int = 0  # how many workers a sum takes at a time, so that it reads the file in order. 0 is all


class Slots:
    """Rows of zeros that later forks share. Only those that are written take memory or disk."""

    def __init__(self, count: int, size: int, spill: Spill | None) -> None:
        self.descriptor, self.memory = shared_zeros(count * size)
        self.rows: Bytes = np.frombuffer(self.memory, np.uint8, count * size).reshape(count, size)
        self._size, self._spill, self._resident = size, spill, len(self.memory)
        self._is_ready = shared((len(self.memory) // HUGE_PAGE_BYTES,), np.bool_)  # by huge page
        if spill and spill.resident_bytes < len(self.memory):
            self._resident = spill.resident_bytes // HUGE_PAGE_BYTES * HUGE_PAGE_BYTES
            self._file = tempfile.TemporaryFile(dir=spill.folder)  # noqa: SIM115
            weakref.finalize(self, self._file.close)
            self._file.truncate(len(self.memory) - self._resident)
            map_over(self.memory[self._resident :], self._file.fileno())

    def to_write(self, slot: int) -> Bytes:
        """Raises `OSError` on a full disk, where the writing itself would kill with SIGBUS."""
        first, end = slot * self._size // HUGE_PAGE_BYTES, -(-(slot + 1) * self._size // HUGE_PAGE_BYTES)
        for page in range(first, end):
            if self._is_ready[page]:
                continue
            if (at := page * HUGE_PAGE_BYTES) >= self._resident:
                self._reserve(at, end * HUGE_PAGE_BYTES)
            else:  # any process may write any slot, and each would take a fault for every small page
                self._is_ready[page] = True
                ask_for_huge_pages(self.memory[at : at + HUGE_PAGE_BYTES])
        row: Bytes = self.rows[slot]
        return row

    def reserve_all(self) -> None:
        """On a disk that others need too."""
        if self._spill and (size := len(self.memory) - self._resident):
            require_disk(self._spill.folder, size)
            self._reserve(self._resident, len(self.memory))

    def _reserve(self, start: int, end: int) -> None:
        os.posix_fallocate(self._file.fileno(), start - self._resident, end - start)
        self._is_ready[start // HUGE_PAGE_BYTES : end // HUGE_PAGE_BYTES] = True
