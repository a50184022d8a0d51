"""Leads the files that a plug-in's first lines have left open in a shadow (c/shadow.h) to the real ones."""

import fcntl
import os
import shutil
from contextlib import suppress
from pathlib import Path

folder = ""  # this process's shadow, if only the first lines write there


def reopen_for_good() -> None:
    """Before a call whose writes are the run's own. Each real file gets what was written so far."""
    reopened: dict[tuple[Path, int, int], int] = {}  # copies of a descriptor share their position
    for link, real in _open_in_shadow():
        file = int(link.name)
        flags, position = fcntl.fcntl(file, fcntl.F_GETFL), os.lseek(file, 0, os.SEEK_CUR)
        if flags & os.O_ACCMODE == os.O_RDONLY:
            continue
        if (key := (real, flags, position)) not in reopened:
            with link.open("rb") as so_far, real.open("wb") as emptied:
                shutil.copyfileobj(so_far, emptied)
                reopened[key] = os.dup(emptied.fileno())  # only for writing: the real file may not be read
            fcntl.fcntl(reopened[key], fcntl.F_SETFL, flags)
            os.lseek(reopened[key], position, os.SEEK_SET)
        os.dup2(reopened[key], file, os.get_inheritable(file))
    for file in reopened.values():
        os.close(file)


def _open_in_shadow() -> list[tuple[Path, Path]]:
    found = []
    for link in Path("/proc/self/fd").iterdir() if folder else ():
        with suppress(FileNotFoundError):  # as for the listing's own
            if (path := link.readlink()).is_relative_to(folder) and link.is_file() and link.stat().st_nlink:
                found.append((link, "/" / path.relative_to(folder)))
    return found
