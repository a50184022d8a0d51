"""Replaces functions of `os` for good, in a process that is a plug-in's."""

import os
import posix
import signal
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, suppress
from functools import partial
from pkgutil import resolve_name
from typing import Any, Self

from turncoat.system import _file_calls

ASKING = ("stat", "lstat", "readlink", "listdir", "scandir")


class _OfOs(partial[Any]):
    """Like a built-in function, it is pickled by its name, and is no method of a class that holds it."""

    __name__: str

    def __reduce__(self) -> tuple[Any, ...]:
        return resolve_name, (f"os:{self.__name__}",)


def replace_in_os(name: str, replacement: Callable[..., Any]) -> None:
    (function := _OfOs(replacement)).__name__ = name
    for able in (os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks, os.supports_effective_ids):
        able |= {function} if getattr(os, name) in able else set()
    setattr(os, name, function)


def outlast_signals() -> None:
    """A signal can interrupt a call that is being watched, and `os.path.exists` would take that for a no."""
    for name in ASKING:
        replace_in_os(name, partial(_repeated, getattr(os, name)))
    vars(signal)["signal"] = partial(_handling, signal.signal)


def _handling(set_handler: Callable[[int, Any], Any], /, signalnum: int, handler: Any) -> Any:
    before = set_handler(signalnum, handler)
    _file_calls.outlast(signalnum)  # for native code
    return before


def _repeated(function: Callable[..., Any], /, *arguments: Any, **named: Any) -> Any:
    while True:
        with suppress(InterruptedError):
            return function(*arguments, **named)


class Entries(Iterator[os.DirEntry[Any]]):
    """Stands for what `os.scandir` returns."""

    def __init__(self, entries: list[os.DirEntry[Any]]) -> None:
        self._rest = iter(entries)

    def __next__(self) -> os.DirEntry[Any]:
        return next(self._rest)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._rest = iter([])


def sort_listings(around: Callable[[], AbstractContextManager[None]]) -> None:
    """By the bytes of the names, since each file system has an order of its own."""
    listdir, scandir = os.listdir, os.scandir

    def names(path: Any = ".") -> list[Any]:
        with around():
            return sorted(listdir(path), key=os.fsencode)

    def entries(path: Any = ".") -> Entries:
        with around(), scandir(path) as found:
            return Entries(sorted(found, key=lambda entry: os.fsencode(entry.name)))

    replace_in_os("listdir", names)
    replace_in_os("scandir", entries)
    vars(posix)["listdir"] = os.listdir  # which imports call
