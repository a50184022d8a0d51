"""Gives a plug-in the run's copy of a file that it names by an absolute path. Only its own process has this.

Linux could do it by a mount, but not inside a job's sandbox, nor in most containers.
"""

import _io
import builtins
import errno
import io
import os
import shutil
import stat
import sys
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial, wraps
from importlib.util import source_from_cache
from typing import Any

from turncoat.system.os_calls import Entries, replace_in_os

Redirect = Callable[[str, bool], str]  # from a path, and whether it is opened or only looked at

UNSEEN = "/proc/self/root"  # before a path, for a read of our own

_stat, _os_open = os.stat, os.open


def real_stat(path: str, follow_symlinks: bool = True) -> os.stat_result:
    return _stat(UNSEEN + os.path.abspath(path), follow_symlinks=follow_symlinks)


def real_path(path: str) -> str:
    """As it is, if nothing is there."""
    with suppress(OSError, ValueError), ExitStack() as held:
        held.callback(os.close, place := _os_open(UNSEEN + path, os.O_PATH))
        return os.readlink(f"/proc/self/fd/{place}")
    return path


def source_name(path: str) -> str:
    """Compiled code stands for its source."""
    with suppress(ValueError):
        return source_from_cache(path) if path.endswith(".pyc") else path
    return path


def redirect_reads(redirect: Redirect) -> None:
    """For good. A `partial`, like a built-in function, does not become a method of a class that holds it."""
    _open, plain_open = io.open, os.open

    def moved(path: Any, is_opened: bool) -> Any:
        if not isinstance(path, str | bytes | os.PathLike):
            return path
        return path if (found := redirect(name := os.fsdecode(path), is_opened)) == name else found

    def opening(file: Any, mode: str = "r", *arguments: Any, **named: Any) -> Any:
        try:
            return _open(moved(file, True) if "r" in mode else file, mode, *arguments, **named)
        except PermissionError:
            if "r" in mode or "+" not in mode:
                raise
        return _open(file, mode.replace("+", ""), *arguments, **named)  # as for a log, or a plot of Pillow's

    def opening_plainly(path: Any, flags: int, mode: int = 0o777, *, dir_fd: int | None = None) -> int:
        if dir_fd is None:
            path = os.path.join(os.getcwd(), os.fsdecode(path if flags & os.O_ACCMODE else moved(path, True)))
        return plain_open(path, flags, mode, dir_fd=dir_fd)

    def looking(
        function: Callable[..., Any], call: str, /, path: Any = ".", *arguments: Any, **named: Any
    ) -> Any:
        if named.get("dir_fd") or (found := moved(path, False)) is path:
            return function(path, *arguments, **named)
        named.pop("follow_symlinks", None)  # a link in the copy is not one at the path that was asked for
        return (_stat if call == "lstat" else function)(found, *arguments, **named)

    for module in (builtins, io, _io):
        vars(module)["open"] = partial(opening)
    if readers := sys.modules.get("numpy.lib._datasource"):  # `np.loadtxt` has kept the first `open`
        readers._file_openers._file_openers[None] = builtins.open
    for name in ("stat", "lstat", "access", "listdir", "scandir"):
        replace_in_os(name, partial(looking, getattr(os, name), name))
    replace_in_os("open", partial(opening_plainly))


class _Entry:
    """Stands for one of `os.scandir` and answers as `os.stat` does."""

    __class__ = os.DirEntry  # type: ignore[assignment]

    def __init__(self, entry: os.DirEntry[Any], folder: int | None) -> None:
        self._entry, self._folder, self.name, self.path = entry, folder, entry.name, entry.path
        self._statuses: dict[bool, os.stat_result] = {}

    def __getattr__(self, name: str) -> Any:
        return getattr(self._entry, name)

    def __repr__(self) -> str:
        return repr(self._entry)

    def __fspath__(self) -> Any:
        return self.path

    def inode(self) -> int:
        return self.stat(follow_symlinks=False).st_ino

    def stat(self, *, follow_symlinks: bool = True) -> os.stat_result:
        if follow_symlinks not in self._statuses:
            found = os.stat(self.path, dir_fd=self._folder, follow_symlinks=follow_symlinks)
            self._statuses[follow_symlinks] = found
        return self._statuses[follow_symlinks]


class _Link(_Entry):
    """One that is a link only in the copy, or only for the researcher."""

    def is_symlink(self) -> bool:
        return os.path.islink(self)

    def is_dir(self, *, follow_symlinks: bool = True) -> bool:
        return follow_symlinks and self._entry.is_dir()

    def is_file(self, *, follow_symlinks: bool = True) -> bool:
        return (follow_symlinks or not self.is_symlink()) and self._entry.is_file()


def amended(found: os.stat_result, by_position: dict[int, int], **by_name: float) -> os.stat_result:
    made_from: Any = found.__reduce__()[1]
    fields, more = made_from
    return os.stat_result([by_position.get(at, each) for at, each in enumerate(fields)], more | by_name)


def show_links(text_of: Callable[[str], str | None], redirect: Redirect) -> None:
    """For good. Python finds a link wherever one has a text, and in no other place that is redirected."""

    def name_of(path: Any, named: dict[str, Any]) -> str:
        is_plain = isinstance(path, str | bytes | os.PathLike) and named.get("dir_fd") is None
        return os.fsdecode(path) if is_plain else ""

    def looking(function: Callable[..., Any], follows: bool, /, path: Any, **named: Any) -> Any:
        if named.get("follow_symlinks", follows) or not text_of(name_of(path, named) or "/"):
            return function(path, **named)
        return amended(os.stat(path), {stat.ST_MODE: stat.S_IFLNK | 0o777})

    def reading(function: Callable[..., Any], /, path: Any, **named: Any) -> Any:
        if not (name := name_of(path, named)) or name.startswith("/proc/"):
            return function(path, **named)
        if text := text_of(name):
            return os.fsencode(text) if isinstance(os.fspath(path), bytes) else text
        if redirect(name, False) != name and os.stat(path):
            raise OSError(errno.EINVAL, os.strerror(errno.EINVAL), name)
        return function(path, **named)

    def scanning(function: Callable[..., Any], /, path: Any = ".") -> Any:
        folder = path if isinstance(path, int) else None
        found: list[Any] = []
        for entry in function(path):
            is_link = folder is None and (entry.is_symlink() or text_of(os.fsdecode(entry)))
            found.append((_Link if is_link else _Entry)(entry, folder))
        return Entries(found)

    replace_in_os("stat", partial(looking, os.stat, True))
    replace_in_os("lstat", partial(looking, os.lstat, False))
    replace_in_os("scandir", partial(scanning, os.scandir))
    replace_in_os("readlink", partial(reading, os.readlink))


def copy_through_links() -> None:
    """For good, in a job, which may make none. `copytree` then copies what a link leads to."""

    @wraps(copytree := shutil.copytree)
    def copying(src: Any, dst: Any, symlinks: bool = False, *arguments: Any, **named: Any) -> Any:
        return copytree(src, dst, False, *arguments, **named)

    vars(shutil)["copytree"] = copying


def show_entries(
    status: Callable[[os.stat_result], os.stat_result], skipped_in: Callable[[str], set[str]]
) -> None:
    """For good. Python gets each file's `status`, and lists a folder without the names that are skipped."""

    def looking(function: Callable[..., Any], /, *arguments: Any, **named: Any) -> os.stat_result:
        return status(function(*arguments, **named))

    def listing(function: Callable[..., Any], kind: type, /, path: Any = ".") -> Any:
        skipped = () if isinstance(path, int) else skipped_in(os.fsdecode(path or "."))
        return kind([it for it in function(path) if os.fsdecode(getattr(it, "name", it)) not in skipped])

    for name in ("stat", "lstat", "fstat"):
        replace_in_os(name, partial(looking, getattr(os, name)))
    replace_in_os("scandir", partial(listing, os.scandir, Entries))
    replace_in_os("listdir", partial(listing, os.listdir, list))
