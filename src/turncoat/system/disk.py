"""Trials of a disk. Each raises OSError on one that fails, and waits for one that hangs."""

import errno
import os
import tempfile
from pathlib import Path

from turncoat.system.room import require_disk

BLOCK = bytes(4096)
FULL = (errno.ENOSPC, errno.EDQUOT)
UNREADABLE = (errno.EIO, errno.EBADMSG, errno.EUCLEAN)  # a bad sector, or a file system's own checks
OF_A_PATH = (errno.EISDIR, errno.ENOTDIR, errno.EEXIST, errno.ENAMETOOLONG, errno.ELOOP)  # and of no machine


def sync_block(path: Path) -> None:
    """Written in place, so that it does not wait for the file system's journal and all that is in it."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600)
    try:
        os.write(descriptor, BLOCK)
    finally:
        os.close(descriptor)


def add_block(folder: Path) -> None:
    """Unlike a count of free bytes, this also meets quotas and a lack of inodes."""
    with tempfile.TemporaryFile(dir=folder) as file:
        file.write(BLOCK)


def require_working(folder: Path) -> None:
    """Call it before an error counts against a researcher's code."""
    require_disk(folder, 0)
    add_block(folder)
