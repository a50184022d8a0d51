"""Has a plug-in that a loader serves loaded again, by ending that. Its caller then repeats the call."""

import fcntl
import os
import signal
from pathlib import Path
from typing import NamedTuple


class Loader(NamedTuple):
    pid: int
    shadow: Path | None = None  # if only its first lines write there
    mark: Path | None = None  # once this exists, they write for good

    def end(self) -> None:
        """In a fork of it, which ends too."""
        if os.getppid() == self.pid:
            for pid in (self.pid, os.getpid()):
                os.kill(pid, signal.SIGKILL)

    def leave_shadow(self) -> None:
        """Before a call whose writes are the run's own, and might go through what those lines have opened."""
        if self.shadow and self.mark and any(map(_is_open_for_writing, self.shadow.rglob("*"))):
            self.mark.touch()
            self.end()

    def writes_for_good(self) -> bool:
        return bool(self.mark and self.mark.exists())


def _is_open_for_writing(path: Path) -> bool:
    """By any process or mapping. Linux then gives no lease on it (fcntl(2))."""
    if path.is_symlink() or not path.is_file():
        return False
    try:
        with path.open("rb") as file:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
    except OSError:
        return True
    return False
