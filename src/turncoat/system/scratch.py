"""Folders for processes that may be killed. Each is locked while in use, and a later process tidies it."""

import fcntl
import os
import shutil
import tempfile
import time
from contextlib import suppress
from pathlib import Path

UNTOUCHED = (0, 0)  # the times of a file that we have put there
DYING_S = 1.0


def temporary_root() -> Path:
    """`tempfile` would try to read a file there, which a plug-in's process may not."""
    usable = (each for each in (os.environ.get("TMPDIR", ""), "/tmp") if os.access(each, os.W_OK))
    root = Path(next(usable, "/var/tmp")).resolve() / f"turncoat-scratch-{os.getuid()}"
    root.mkdir(mode=0o700, exist_ok=True)
    if root.lstat().st_uid != os.getuid():
        raise PermissionError(f"{root} is another user's. Set TMPDIR to a folder of your own.")
    return root


def new_scratch(root: Path, prefix: str = "") -> tuple[Path, int]:
    """A folder, and the descriptor that keeps it."""
    tidy(root)
    while True:
        root.mkdir(exist_ok=True)
        with suppress(FileNotFoundError, BlockingIOError):  # another process has taken it for an old one
            folder = Path(tempfile.mkdtemp(prefix=prefix, dir=root))
            descriptor = lock(folder)
            if folder.exists():
                return folder, descriptor


def lock(folder: Path, kind: int = fcntl.LOCK_SH) -> int:
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        fcntl.flock(descriptor, kind | fcntl.LOCK_NB)
    except OSError:
        os.close(descriptor)
        raise
    return descriptor


def tidy(root: Path, patience_s: float = 0.0) -> None:
    """Remove the folders that nobody uses. Outside the temporary root, what was written in them stays."""
    deadline = time.monotonic() + patience_s
    with suppress(OSError):
        for folder in root.iterdir():
            while not _tidied(folder) and time.monotonic() < deadline:
                time.sleep(0.02)
        if patience_s:
            root.rmdir()


def _tidied(folder: Path) -> bool:
    try:
        descriptor = lock(folder, fcntl.LOCK_EX)
    except OSError as error:
        return not isinstance(error, BlockingIOError)
    if folder.parent.name.startswith("turncoat-scratch-"):
        shutil.rmtree(folder, ignore_errors=True)
    for above, _, names in os.walk(folder, topdown=False):
        with suppress(OSError):
            for file in (Path(above, name) for name in names):
                if file.lstat().st_mtime_ns == UNTOUCHED[1]:
                    file.unlink()
                elif not os.access(file, os.R_OK):
                    file.chmod(0o600)
            Path(above).rmdir()
    os.close(descriptor)
    return True
