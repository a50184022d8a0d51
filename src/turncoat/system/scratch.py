"""Folders for processes that may be killed. Each is locked while in use, and a later process tidies it."""

import fcntl
import os
import shutil
import stat
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

UNREAD = 0  # the time of access of a file that we have put there
DYING_S = 1.0
TEMPORARY_NAME = "turncoat-scratch-"
OWNER_VARIABLE = "TURNCOAT_SCRATCH_OF"  # how the names of a sandbox's folders begin, in the temporary root
RECORD = ".placed-by-turncoat"  # in a folder: each thing that we have put there
FORKS = ".forks"  # likewise, as in c/locks.h: each fork's version of a file whose latest is in its place


def temporary_root() -> Path:
    """`tempfile` would try to read a file there, which a plug-in's process may not."""
    usable = (each for each in (os.environ.get("TMPDIR", ""), "/tmp") if os.access(each, os.W_OK))
    root = Path(next(usable, "/var/tmp")).resolve() / f"{TEMPORARY_NAME}{os.getuid()}"
    root.mkdir(mode=0o700, exist_ok=True)
    if root.lstat().st_uid != os.getuid():
        raise PermissionError(f"{root} is another user's. Set TMPDIR to a folder of your own.")
    return root


def new_scratch(root: Path, prefix: str = "") -> tuple[Path, int]:
    """A folder, and the descriptor that keeps it."""
    tidy(root)
    if root.name.startswith(TEMPORARY_NAME):
        prefix = os.environ.get(OWNER_VARIABLE, "") + prefix
    while True:
        root.mkdir(exist_ok=True)
        with suppress(FileNotFoundError, BlockingIOError):  # another process has taken it for an old one
            folder = Path(tempfile.mkdtemp(prefix=prefix, dir=root))
            descriptor = lock(folder)
            if folder.exists():
                return folder, descriptor


@contextmanager
def recording(folder: str) -> Iterator[Callable[[str], object]]:
    """Gives a function to call with each path below the folder at which something has been put."""
    with Path(folder, RECORD).open("ab", buffering=0) as record:
        yield lambda place: record.write(_entry(os.fsencode(place), os.lstat(folder + place)) + b"\0")


def _entry(place: bytes, found: os.stat_result) -> bytes:
    return place if stat.S_ISDIR(found.st_mode) else b"%d %d %s" % (found.st_size, found.st_mtime_ns, place)


def lock(folder: Path, kind: int = fcntl.LOCK_SH) -> int:
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        fcntl.flock(descriptor, kind | fcntl.LOCK_NB)
    except OSError:
        os.close(descriptor)
        raise
    return descriptor


def tidy(root: Path, patience_s: float = 0.0) -> None:
    """Remove the folders that nobody uses. Outside the temporary root, only what their records name."""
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
    if folder.parent.name == f"{TEMPORARY_NAME}{os.getuid()}":
        remove_tree(folder)
    else:
        with suppress(OSError):
            _remove_recorded(folder)
    os.close(descriptor)
    return True


def remove_tree(folder: Path, ignore_errors: bool = True) -> None:
    """Also if a plug-in has left read-only folders there. No link is followed."""
    shutil.rmtree(folder, ignore_errors=True)
    if os.path.lexists(folder):
        _open_up(str(folder), None)
        with suppress(OSError):
            for _, names, _, above in os.fwalk(folder):
                for name in names:
                    _open_up(name, above)
        shutil.rmtree(folder, ignore_errors)


def _open_up(name: str, above: int | None) -> None:
    with suppress(OSError), ExitStack() as held:
        held.callback(os.close, it := os.open(name, os.O_PATH | os.O_DIRECTORY | os.O_NOFOLLOW, dir_fd=above))
        Path(f"/proc/self/fd/{it}").chmod(0o700)


def written_in(folder: Path) -> dict[str, str]:
    """The plain files that a plug-in has left there, by their paths below it."""
    recorded, written = _recorded(folder) if (folder / RECORD).is_file() else set(), {}
    for file in map(str, folder.rglob("*")):
        with suppress(FileNotFoundError):
            place, found = file.removeprefix(str(folder)), os.lstat(file)
            if stat.S_ISREG(found.st_mode) and _entry(os.fsencode(place), found) not in recorded:
                written[place] = file
    written.pop(f"/{RECORD}", None)
    return written


def _recorded(folder: Path) -> set[bytes]:
    return set((folder / RECORD).read_bytes().split(b"\0"))


def _remove_recorded(folder: Path) -> None:
    """Not what a plug-in has written over. No link is followed, since a plug-in may have made it."""
    recorded = _recorded(folder)
    remove_tree(folder / FORKS)
    for above, folders, files, descriptor in os.fwalk(os.fsencode(folder), topdown=False):
        place = above.removeprefix(os.fsencode(folder))
        for name in (*files, *folders):
            with suppress(OSError):
                found = os.lstat(name, dir_fd=descriptor)
                if _entry(b"%s/%s" % (place, name), found) in recorded:
                    (os.rmdir if stat.S_ISDIR(found.st_mode) else os.unlink)(name, dir_fd=descriptor)
    (folder / RECORD).unlink()
    folder.rmdir()
