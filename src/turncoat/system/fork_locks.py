"""Each fork has its own file for what it writes from the start (c/forks.h). But a lock needs one for all."""

import fcntl
import os
import stat
import threading
from contextlib import suppress
from pathlib import Path
from typing import Any

FORKS = ".forks"  # in a copy's root
LOCKING = frozenset({"fcntl.flock", "fcntl.lockf"})


def share_lock_files(root: str, event: str, arguments: tuple[Any, ...]) -> None:
    """An audit hook. An empty file that is about to be locked gives way to the first locked by that name."""
    if event in LOCKING:
        with suppress(OSError):  # it is closed or deleted, or links fail, and then forks share all files
            _share(Path(root), arguments[0])


def _share(root: Path, descriptor: int) -> None:
    mine, found = Path(f"/proc/self/fd/{descriptor}").readlink(), os.fstat(descriptor)
    if found.st_size or not (stat.S_ISREG(found.st_mode) and mine.is_relative_to(root)):
        return
    is_of_fork = mine.is_relative_to(root / FORKS)
    place = mine.relative_to(root).parts[2 if is_of_fork else 0 :]
    common = root.joinpath(FORKS, "locked", *place)
    common.parent.mkdir(parents=True, exist_ok=True)
    with suppress(FileExistsError):
        common.hardlink_to(mine)
    # One with contents may be a draft that has been renamed since.
    if is_of_fork and not (first := common.stat()).st_size and not os.path.samestat(found, first):
        flags = fcntl.fcntl(descriptor, fcntl.F_GETFL) & (os.O_ACCMODE | os.O_APPEND)
        shared = os.open(common, flags)
        os.dup2(shared, descriptor, os.get_inheritable(descriptor))
        os.close(shared)
        for name in (root.joinpath(*place), mine):
            (draft := Path(f"{mine}.{threading.get_native_id()}")).hardlink_to(common)
            draft.replace(name)
            draft.unlink(missing_ok=True)  # which stays if both were one file
