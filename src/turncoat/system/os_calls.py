"""Replaces functions of `os` for good, in a process that is a plug-in's."""

import os
import posix
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from functools import partial
from typing import Any, Self


def replace_in_os(name: str, function: Callable[..., Any]) -> None:
    for able in (os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks, os.supports_effective_ids):
        able |= {function} if getattr(os, name) in able else set()
    setattr(os, name, function)


class _Entries(Iterator[os.DirEntry[Any]]):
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

    def entries(path: Any = ".") -> _Entries:
        with around(), scandir(path) as found:
            return _Entries(sorted(found, key=lambda entry: os.fsencode(entry.name)))

    replace_in_os("listdir", partial(names))
    replace_in_os("scandir", partial(entries))
    vars(posix)["listdir"] = os.listdir  # which imports call
