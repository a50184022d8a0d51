"""Tells which files a plug-in has named to the kernel, from any code, thread or program.

The thread of c/file_calls.c notes them in memory, for each process that makes a plug-in's calls. It finds the
notes by the caller's limit on locks, which Linux ignores and hands on to every fork and program. A process
can have only one such thread above it, so a plug-in that is started by another's process shares that one.
"""

import mmap
import os
import resource
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from turncoat.system import _file_calls, linux
from turncoat.system.os_calls import outlast_signals, sort_listings
from turncoat.system.scratch import FORKS

READ, LOOK, LIST, WRITE, FOUND_FOLDER, READ_LINKED, AMEND = "rldwfha"
_LINKS, _TARGET = "/.turncoat-links", "/.target"  # as in c/links.h
_THREAD = b"%10d\0"
SEES_NO_PROCESSES, IN_FIRST_LINES = 1, 2  # marks, as in c/asked.h
_RLIMIT_LOCKS = 10
_NO_NOTES = 0, resource.RLIM_INFINITY


class FileCall(NamedTuple):
    use: str
    is_there: bool
    path: str
    name: str  # as it was given


class Shadow(NamedTuple):
    """Each change to a path that is not among the process's `own` is made below this folder instead."""

    folder: str
    own: list[Path]
    diverted: Sequence[str] = ("/",)  # a change anywhere else is left to Landlock
    barred: Sequence[str] = ()  # and so is one there, or a new entry of a folder above
    is_for_first_lines: bool = False  # any other call changes the real files


class FileCalls:
    def __init__(
        self,
        root: str,
        unwatched: Iterable[str],
        absent: Iterable[str],
        is_replay: bool,
        shadow: Shadow | None = None,
        is_ordered: bool = False,
    ) -> None:
        """For good. A file's copy below `root` takes its place, and a replay finds no other file.

        The sticky bit marks a file there that only stands in for one, and a folder that lacks no entry.
        """
        self._root, self._pid, self._is_ordered = root, 0, is_ordered
        limits = resource.getrlimit(_RLIMIT_LOCKS)
        folder, own, diverted, barred, is_for_first_lines = shadow or Shadow("", [])
        paths = _joined([Path(root).parent, *unwatched]), _joined(absent)
        self.is_watching = limits == _NO_NOTES or (
            limits[1] == resource.RLIM_INFINITY
            and _file_calls.start(
                *paths,
                is_replay,
                os.fsencode(folder),
                is_for_first_lines,
                _joined(own),
                *map(_joined, (diverted, barred)),
            )
        )
        self._marks = 0
        self.claim()
        if is_ordered:
            sort_listings(self._sorting_here)
        outlast_signals()

    def mark(self, mark: int, is_set: bool = True) -> None:
        """Tell the thread something of this process, and of those that it starts from now on."""
        self._marks = self._marks & ~mark | mark * is_set
        self.claim()
        if self.is_watching:
            os.pwrite(self._notes, bytes([self._marks]), self._marks_at)

    @contextmanager
    def _sorting_here(self) -> Iterator[None]:
        """Meanwhile Linux itself answers this thread's listings. All others are sorted for their callers."""
        self._name_sorter(threading.get_native_id())
        try:
            yield
        finally:
            self._name_sorter(0)

    def _name_sorter(self, thread: int) -> None:
        if self._pid == os.getpid():
            os.pwrite(self._notes, _THREAD % thread, self._sorter_at)

    def claim(self) -> None:
        """From now on the calls of this process, and of all that it starts, are told only here."""
        if self.is_watching and self._pid != (pid := os.getpid()):
            notes = linux.memory_file("turncoat-file-calls", sealable=True)
            linux.add_seals(notes, linux.SEAL_SHRINK)
            of_fork = f"{self._root}/{FORKS}/{pid}-{time.monotonic_ns():x}" if self._pid else ""  # c/forks.h
            head = os.fsencode(f"{self._root}\0{of_fork}\0")
            self._sorter_at = len(head)
            head += _THREAD % 0 if self._is_ordered else b"\0"
            self._marks_at = len(head)
            head += bytes([self._marks])
            self._at, self._notes, self._pid = os.write(notes, head), notes, pid
            self._lock = threading.Lock()
            resource.setrlimit(_RLIMIT_LOCKS, (pid << 32 | notes, resource.RLIM_INFINITY))

    def lately(self) -> list[FileCall]:
        """Each once. Left out are those that only looked at a held file, or wrote in the copy."""
        if self._pid != os.getpid():
            return []
        with self._lock:
            if (end := os.lseek(self._notes, 0, os.SEEK_END)) == self._at:
                return []
            with mmap.mmap(self._notes, end) as memory:
                *notes, unfinished = memory[self._at :].split(b"\0")
                self._at = end - len(unfinished)
                if (pages := self._at // mmap.PAGESIZE - 1) > 0:
                    memory.madvise(mmap.MADV_REMOVE, mmap.PAGESIZE, pages * mmap.PAGESIZE)
        return [
            FileCall(note[0], note[1] == "1", os.path.normpath(note[2:]), note[2:].split("/./", 1)[-1])
            for note in map(os.fsdecode, dict.fromkeys(notes))
        ]


def mark_link(root: str, place: str, text: str) -> list[str]:
    """Native code can then read that place of a copy as a link. Returns the places that this has taken."""
    mark = Path(_LINKS + place + _TARGET)
    Path(f"{root}{mark.parent}").mkdir(parents=True, exist_ok=True)
    Path(f"{root}{mark}").write_bytes(os.fsencode(text))
    return [*map(str, (mark, *mark.parents[:-1]))]


def _joined(paths: Iterable[str | Path]) -> bytes:
    return b"".join(bytes(Path(each)) + b"\0" for each in paths)


def leave_unnoted() -> None:
    """In a fork that is to become one of Turncoat's own programs."""
    if resource.getrlimit(_RLIMIT_LOCKS)[0] >= 1 << 32:
        resource.setrlimit(_RLIMIT_LOCKS, _NO_NOTES)
