"""Tells which of some files have been opened, by any code or program (inotify(7)).

No event is ever read, so all forks of a process share one instance, and none takes another's news. Each watch
fires once and then leaves the kernel's list of them. A file for which the user's limits leave no watch is
judged by its time of access, which takes a call for each.
"""

import ctypes
import errno
import fcntl
import os
import re
import termios
from collections.abc import Collection
from pathlib import Path

from turncoat.system.scratch import UNTOUCHED

_IN_OPEN, _IN_ONESHOT = 0x20, 1 << 31
_libc, _stat = ctypes.CDLL(None), os.stat


class Openings:
    def __init__(self, files: Collection[str]) -> None:
        """Their times must be `UNTOUCHED`."""
        self._descriptor: int = _libc.inotify_init1(os.O_CLOEXEC) if files else -1
        mask = ctypes.c_uint32(_IN_OPEN | _IN_ONESHOT)
        self._watches = {f: _libc.inotify_add_watch(self._descriptor, os.fsencode(f), mask) for f in files}
        self._unwatched = [file for file, watch in self._watches.items() if watch < 0]
        self._queued = bytes(4)
        if self._unwatched and os.statvfs(self._unwatched[0]).f_flag & os.ST_NOATIME:
            raise OSError(errno.EMFILE, "fs.inotify.max_user_instances or max_user_watches is too low")

    def lately(self) -> list[str]:
        """Has each that was opened since the last call. Some may be older, or were removed instead."""
        found = [file for file in self._unwatched if _was_read(file)]
        if self._descriptor >= 0:
            before, self._queued = self._queued, fcntl.ioctl(self._descriptor, termios.FIONREAD, bytes(4))
            if before != self._queued:
                listed = Path(f"/proc/self/fdinfo/{self._descriptor}").read_text()
                left = {-1, *(int(watch, 16) for watch in re.findall(r"inotify wd:(\w+)", listed))}
                found += [file for file, watch in self._watches.items() if watch not in left]
        return found


def _was_read(file: str) -> bool:
    try:
        return _stat(file).st_atime_ns != UNTOUCHED[0]
    except OSError:
        return False
