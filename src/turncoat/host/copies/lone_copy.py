"""The rolling copy of a run's only host, which writes to the disks of the keepers on its computer.

The commits wait for the same device, so every step copies an equal share, and quick steps a smaller one.
A worker's copies go to the disks in turn. So whichever disk is lost, one of its last two copies is left.
"""

import contextlib
import time
from collections import defaultdict, deque
from collections.abc import Collection, Sequence
from typing import Any

from turncoat.host.copies.momentum_copies import Copy, CopyFolder
from turncoat.host.copies.rolling_copy import RollingCopy
from turncoat.protocol.record import COPY_PERIOD, ChainState
from turncoat.spec.layout import Bytes

ROUND_S = 10.0  # for a copy of every momentum, if that is between one period and two


class LoneCopy(RollingCopy):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._disks = self._folder.beside
        self._shared_at = time.monotonic()
        # For each worker, the steps of its last two copies and the disk of the last.
        self._steps: dict[int, deque[int]] = defaultdict(lambda: deque([0, 0], maxlen=2))
        self._last_disk: dict[int, int] = {}
        # A host that keeps dying must not keep copying the same first workers.
        for copy, disk in sorted((c, disk) for disk, each in enumerate(self._disks) for c in each.copies()):
            self._steps[copy.worker].append(copy.step)
            self._last_disk[copy.worker] = disk

    def place(self, workers: Collection[int]) -> None:
        self._copied = {worker: self._steps[worker][-1] for worker in workers}

    def oldest(self, chain_state: ChainState) -> int:
        """A record keeps one period before this, which must reach each worker's last copy but one."""
        expelled = chain_state.expelled(self._spec)
        before = min((self._steps[w][0] for w in self._copied if w not in expelled), default=chain_state.step)
        return min(chain_state.step, before + COPY_PERIOD)

    def _share(self) -> float:
        before, self._shared_at = self._shared_at, time.monotonic()
        return min(max((self._shared_at - before) / ROUND_S, 0.5 / COPY_PERIOD), 1 / COPY_PERIOD)

    def _fresh_from(self, step: int) -> int:
        return max(1, step + 1 - COPY_PERIOD)

    def _crafted_folders(self, step: int) -> list[CopyFolder]:
        return [self._disks[step % len(self._disks)], self._folder]

    def _on_copied(self, worker: int, step: int) -> None:
        super()._on_copied(worker, step)
        self._steps[worker].append(step)

    def _send(self, holder: int, due: Sequence[tuple[Copy, Bytes]]) -> None:
        synced = [copy for copy, data in due if self._write(copy, data)]
        self._inbox.post(self._on_sent, synced, len(due) - len(synced))

    def _write(self, copy: Copy, data: Bytes) -> bool:
        last = self._last_disk.get(copy.worker, copy.worker)
        for turn in range(1, len(self._disks) + 1):
            with contextlib.suppress(OSError):
                self._disks[disk := (last + turn) % len(self._disks)].write(copy, data)
                self._last_disk[copy.worker] = disk
                return True
        return False
