"""Files that are whole or absent.

A file is written beside its final name and renamed. fsync(2) covers a file's bytes but not its
name, so a durable write also syncs the folder.
"""

import ctypes
import errno
import fcntl
import mmap
import os
import secrets
import shutil
import threading
import time
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any, TypeVar

import msgspec

T = TypeVar("T")

PARTIAL_SUFFIX = ".partial"  # of a file that a crash may leave behind
LOCK_FILE = ".lock"
FOLDER_FLAGS = os.O_RDONLY | os.O_DIRECTORY
MAX_OPEN_FILES = 64
LEAST_DIRECT_BYTES, MOST_COPIED_BYTES = 1 << 20, 4 << 20
LOCK_TRIES = 20
LOCK_PAUSE_S = 0.025


_own = threading.local()


def as_bytes(buffer: Any) -> memoryview:
    view = memoryview(buffer)
    return view.cast("B") if view.nbytes else memoryview(b"")


def names_in(folder: Path) -> list[str]:
    try:
        return os.listdir(folder)  # noqa: PTH208 - a Path for each name would cost more than the listing
    except (FileNotFoundError, NotADirectoryError):
        return []


def sync(path: Path) -> None:
    """Make a file's bytes, or the names in a folder, durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_tree(folder: Path) -> None:
    for path in (*folder.rglob("*"), folder):
        if not path.is_symlink():
            sync(path)


def make_folder(folder: Path) -> None:
    """Create a folder and its parents, durably."""
    if not folder.is_dir():
        make_folder(folder.parent)
        folder.mkdir(exist_ok=True)
        sync(folder.parent)


def remove_folder(folder: Path) -> None:
    """Remove a folder so that a crash never leaves a part of it under its name."""
    doomed = folder.with_name(folder.name + PARTIAL_SUFFIX)
    shutil.rmtree(doomed, ignore_errors=True)
    if folder.exists():
        folder.rename(doomed)
        sync(folder.parent)
        shutil.rmtree(doomed)


def write_atomically(
    path: Path,
    data: bytes | memoryview,
    *,
    durable: bool = True,
    mode: int = 0o666,
    cached: bool = True,
    owner: tuple[int, int] | None = None,
    is_edit: bool = False,
) -> None:
    """Replace `path`, so that a reader sees the old bytes or the new.

    Without `durable` nothing is synced, and a power loss may leave the file empty.
    An edit keeps the old file's mode, and its owner if root makes it.
    """
    old = path.stat() if is_edit and path.exists() else None
    owner = (old.st_uid, old.st_gid) if old and not os.geteuid() else owner
    partial = path.with_name(f".{path.name}.{threading.get_native_id()}{PARTIAL_SUFFIX}")
    try:
        with os.fdopen(os.open(partial, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, mode), "wb") as file:
            if owner:
                os.fchown(file.fileno(), *owner)
            if old:
                os.fchmod(file.fileno(), old.st_mode & 0o777)
            if cached:
                file.write(data)
            else:
                write_past_cache(file.fileno(), as_bytes(data))
            if durable:
                file.flush()
                os.fsync(file.fileno())
        partial.replace(path)
    except BaseException:
        partial.unlink(missing_ok=True)
        raise
    if durable:
        sync(path.parent)


def scratch_path(folder: Path) -> Path:
    return folder / (secrets.token_hex(8) + PARTIAL_SUFFIX)


def write_all(descriptor: int, data: memoryview, offset: int = 0) -> None:
    while data:
        count = os.pwrite(descriptor, data, offset)
        data, offset = data[count:], offset + count


def write_past_cache(descriptor: int, data: memoryview) -> None:
    """For a file that is synced at once and seldom read: its pages would cost more than the disk does.

    O_DIRECT of open(2) takes only whole pages, and not on every file system. The rest is written plainly.
    """
    whole = len(data) - len(data) % mmap.PAGESIZE if len(data) >= LEAST_DIRECT_BYTES else 0
    written = 0
    if whole:
        try:
            fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
            while written < whole:
                written += os.pwrite(descriptor, _on_a_page(data[written:whole]), written)
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
        fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
    write_all(descriptor, data[written:], written)


def _on_a_page(data: memoryview) -> memoryview:
    """These bytes if they begin at a page's border, or else this thread's copy of their first part."""
    import numpy as np  # too slow for the commands that only read a file

    if (address := np.frombuffer(data, np.uint8).ctypes.data) % mmap.PAGESIZE == 0:
        return data
    if not hasattr(_own, "pages"):
        _own.pages = np.frombuffer(mmap.mmap(-1, MOST_COPIED_BYTES, mmap.MAP_PRIVATE), np.uint8)
    ctypes.memmove(_own.pages.ctypes.data, address, size := min(len(data), MOST_COPIED_BYTES))
    return memoryview(_own.pages)[:size]


def write_files(contents: Mapping[Path, Any], scratch: Mapping[Path, Path], cached: bool = True) -> None:
    """Write each file by way of its scratch file, which may exist already if it has the right size.

    All are started before any is awaited, so that the file system can sync them together.
    """
    paths = list(contents)
    try:
        for start in range(0, len(paths), MAX_OPEN_FILES):
            with ExitStack() as stack:
                descriptors = []
                for path in paths[start : start + MAX_OPEN_FILES]:
                    descriptor = os.open(scratch[path], os.O_WRONLY | os.O_CREAT, 0o666)
                    stack.callback(os.close, descriptor)
                    descriptors.append(descriptor)
                    (write_all if cached else write_past_cache)(descriptor, as_bytes(contents[path]))
                    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)  # starts the write-back
                for descriptor in descriptors:
                    os.fdatasync(descriptor)
        for path in paths:
            scratch[path].rename(path)
    except OSError:
        for path in paths:
            scratch[path].unlink(missing_ok=True)
        raise
    for folder in {path.parent for path in paths}:
        sync(folder)


def append_line(path: Path, line: bytes) -> None:
    """Append one line in one write, after ending any line that a crash left torn."""
    with path.open("a+b", buffering=0) as file:
        size = file.tell()
        torn = size > 0 and os.pread(file.fileno(), 1, size - 1) != b"\n"
        data = (b"\n" if torn else b"") + line
        if file.write(data + b"\n") < len(data):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(path))


def cut_zeros(path: Path, header_bytes: int = 0, entry_bytes: int = 1) -> None:
    """A log's length may outlast a power loss without its last bytes. This cuts those entries off."""
    with suppress(OSError), path.open("r+b") as file:
        end = size = file.seek(0, os.SEEK_END)
        while end:
            start = file.seek(max(0, end - mmap.PAGESIZE))
            if (end := start + len(file.read(end - start).rstrip(b"\0"))) > start:
                break
        if (end := end and end + (header_bytes - end) % entry_bytes) < size:
            file.truncate(end)


def end_torn_line(path: Path) -> None:
    """Before a log of text is added to again."""
    cut_zeros(path)
    with suppress(OSError), path.open("r+b") as file:
        file.seek(-1, os.SEEK_END)
        if file.read(1) != b"\n":
            file.write(b"\n")


def salvage_lines(path: Path, cls: type[T]) -> list[T]:
    """What can be read of a log that `append_line` wrote. It may be missing, or have torn lines."""
    items = []
    with suppress(FileNotFoundError):
        for line in path.read_bytes().splitlines():
            with suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
                items.append(msgspec.json.decode(line, type=cls))
    return items


class FolderBusy(Exception):
    """Another process holds the folder."""


@contextmanager
def lock_folder(folder: Path) -> Iterator[None]:
    """Hold `folder` against other processes. The kernel lets go when this one dies, however it dies.

    It locks the folder, which holds whatever is deleted inside, and a file in it, because NFS tells
    other computers only of locks on files. A child made by fork without exec shares both.
    """
    for _ in range(LOCK_TRIES):  # `is_locked` holds them for a moment
        with ExitStack() as held:
            if _take(held, folder, FOLDER_FLAGS, fcntl.LOCK_EX) and _take_file(held, folder / LOCK_FILE):
                yield
                return
        time.sleep(LOCK_PAUSE_S)
    raise FolderBusy(f"{folder} is in use by another turncoat command.")


def is_locked(folder: Path) -> bool:
    with ExitStack() as held:
        is_free = _take(held, folder, FOLDER_FLAGS, fcntl.LOCK_SH)
        return not is_free or is_file_locked(folder / LOCK_FILE, fcntl.LOCK_SH)


def is_file_locked(file: Path, mode: int) -> bool:
    """Whether a holder keeps out a lock of this mode. A file that is missing or unreadable has none."""
    with ExitStack() as held, suppress(OSError):
        return not _take(held, file, os.O_RDONLY, mode)
    return False


def _take_file(held: ExitStack, file: Path) -> bool:
    """A disk that is full or read-only, or has no locks on files, leaves only the folder's lock."""

    def remove() -> None:
        with suppress(OSError):
            if not file.lstat().st_size:  # or it is somebody's file or link of that name
                file.unlink()

    with suppress(OSError):
        if not _take(held, file, os.O_RDWR | os.O_CREAT, fcntl.LOCK_EX):
            return False
        held.callback(remove)
    return True


def _take(held: ExitStack, path: Path, flags: int, mode: int) -> bool:
    """False if another process has the lock, or has just removed the file as it let go."""
    descriptor = os.open(path, flags, 0o666)
    held.callback(os.close, descriptor)
    try:
        fcntl.flock(descriptor, mode | fcntl.LOCK_NB)
        return os.path.samestat(os.fstat(descriptor), path.stat())
    except (BlockingIOError, FileNotFoundError):
        return False
