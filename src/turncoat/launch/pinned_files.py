"""Tells when a job's process keeps the room of deleted files that its machine needs.

A sandbox has a rule for each entry beside the way to a hidden folder. A rule holds its file as an open
descriptor does, and cannot be taken back. So the process must start again.
"""

import os
import shutil
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from contextlib import suppress
from heapq import nlargest
from pathlib import Path

from turncoat.system.hung_mounts import mount_points
from turncoat.system.sandbox import Sandbox, landlock_version

MOST_FILES = 256  # the largest are watched
LEAST_BYTES = 1 << 20
LEAST_SHARE = 0.25  # of the room that is free, for which a restart pays
FIRST_SPARED_S = 60.0  # of a process that follows such a restart. It doubles with each further one
MOST_SPARED_S = 3600.0  # and so long without a need for one ends the doubling


class _Held:
    """One descriptor for all the sandboxes of this process. Only through it can a deleted file be weighed."""

    def __init__(self, path: str) -> None:
        self._descriptor = os.open(path, os.O_PATH | os.O_NOFOLLOW)
        weakref.finalize(self, os.close, self._descriptor)

    def wasted_bytes(self) -> int:
        found = os.fstat(self._descriptor)
        return 0 if found.st_nlink else 512 * found.st_blocks


_lock = threading.Lock()
_held = weakref.WeakValueDictionary[tuple[int, int], _Held]()
_restarts: dict[Path, tuple[float, float]] = {}  # by disk: the last one's time, and how long to spare


def watch_pinned(sandbox: Sandbox, disk: Path) -> Callable[[], bool]:
    """For a process that is about to start in that sandbox, on the machine whose folder is `disk`."""
    files = _files_beside(sandbox, disk) if landlock_version() else ()
    held = []
    for path, found in nlargest(MOST_FILES, files, key=lambda each: each[1].st_blocks):
        with suppress(OSError):
            file = _Held(path)
            with _lock:
                held.append(_held.setdefault((found.st_dev, found.st_ino), file))

    began = time.monotonic()
    restarted_at, spared_s = _restarts.get(disk, (began, 0.0))
    if began - restarted_at > MOST_SPARED_S:
        spared_s = 0.0

    def wastes_room() -> bool:
        now = time.monotonic()
        if (watched_s := now - began - spared_s) < 0:
            return False
        with suppress(OSError):
            wasted = sum(file.wasted_bytes() for file in held)
            if wasted >= LEAST_BYTES and wasted >= LEAST_SHARE * shutil.disk_usage(disk).free:
                doubled_s = 2 * spared_s if watched_s < MOST_SPARED_S else 0.0
                _restarts[disk] = now, min(max(FIRST_SPARED_S, doubled_s), MOST_SPARED_S)
                return True
        return False

    return wastes_room


def _files_beside(sandbox: Sandbox, disk: Path) -> Iterator[tuple[str, os.stat_result]]:
    """Only those on the file system of `disk`. Any other may hang."""
    devices = mount_points()

    def device_of(path: Path) -> str | None:
        return next((devices[each] for each in (path, *path.parents) if each in devices), None)

    own, mounts = device_of(disk.resolve()), set(map(str, devices))
    for folder in (each for each in sandbox.split_folders() if device_of(each) == own):
        with suppress(OSError), os.scandir(folder) as entries:
            for entry in entries:
                with suppress(OSError):
                    if entry.path not in mounts and entry.is_file(follow_symlinks=False):
                        yield entry.path, entry.stat(follow_symlinks=False)
