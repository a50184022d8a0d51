"""Keeps caches and runs out of a search through the whole project, but not out of a look at them.

Their files come and go, so each run would make the next another experiment. No listing of Python's has a
hidden cache. What else a *walker* of the standard library skips follows from its arguments alone.
"""

import glob
import os
import shutil
from collections.abc import Callable, Iterable, Iterator
from contextvars import Context, ContextVar, copy_context
from functools import partial, wraps
from inspect import signature
from pathlib import Path
from typing import Any

from turncoat.spec.frozen.index import Frozen

ALL = "**"

_skipped = ContextVar[set[str]]("skipped")  # by the walkers that are at work


class Walks:
    def __init__(self, frozen: Frozen, root: str) -> None:
        tops = {frozen.folder, *map(os.path.dirname, frozen.plugins.values())}
        self._tops, self._root = tops.union(map(frozen.real, tops)), root
        named = {*map(frozen.place_of, frozen.named)}
        named |= {*map(frozen.real, named)}
        named |= {str(above) for each in named for above in Path(each).parents}
        self._caches, self._runs = {*frozen.caches} - named, {*frozen.runs} - named
        self._hidden = {each for each in self._caches if os.path.basename(each).startswith(".")}

    def skipped_in(self, name: str) -> set[str]:
        """The entries that a listing of that folder now leaves out."""
        if not (skipped := self._hidden.union(_skipped.get(()))):
            return set()
        folder = self._place(name)
        return {entry for above, entry in map(os.path.split, skipped) if above == folder}

    def replace_walkers(self) -> None:
        """For good. Each is given with the pattern that a call of it stands for."""

        def of_glob(pathname: Any, root_dir: Any = None, recursive: bool = False, **_: Any) -> list[Any]:
            return [root_dir or ".", pathname if recursive else ""]

        self._replace(os, "walk", lambda top, **_: [top, ALL])
        self._replace(glob, "iglob", of_glob)  # which `glob.glob` calls
        self._replace(Path, "glob", lambda self, pattern, **_: [self, pattern])
        self._replace(Path, "rglob", lambda self, **_: [self, ALL])
        if hasattr(Path, "walk"):
            self._replace(Path, "walk", lambda self, **_: [self, ALL])
        self._replace(shutil, "copytree", lambda src, **_: [src, ALL])

    def _replace(self, owner: Any, name: str, pattern_of: Callable[..., list[Any]]) -> None:
        parameters = signature(walker := getattr(owner, name))

        @wraps(walker)
        def walking(*arguments: Any, **named: Any) -> Any:
            start, pattern = map(os.fsdecode, pattern_of(**parameters.bind(*arguments, **named).arguments))
            if (skipped := self._skipped_by(start, pattern)) is None:
                return walker(*arguments, **named)
            (context := copy_context()).run(_skipped.set, skipped.union(_skipped.get(())))
            found = context.run(walker, *arguments, **named)
            return _each_within(context, found) if isinstance(found, Iterator) else found

        setattr(owner, name, walking)

    def _skipped_by(self, start: str, pattern: str) -> set[str] | None:
        """None if that is no walk."""
        if ALL not in (parts := pattern.split("/")):
            return self._caches if {*parts[:-1]} == {"*"} else None  # as "*/*.npy", which names no folder
        start = self._place(os.path.join(start, "/".join(parts[: parts.index(ALL)])))
        is_whole = any(f"{top}/".startswith(f"{start}/") for top in self._tops)
        return self._caches | self._runs if is_whole else self._caches

    def _place(self, name: str) -> str:
        return os.path.abspath(name).removeprefix(self._root)


def is_walking() -> bool:
    return _skipped.get(None) is not None


def _each_within(context: Context, found: Iterator[Any]) -> Iterable[Any]:
    """The caller's own code runs between two of them, and outside that context."""
    yield from iter(partial(context.run, next, found, None), None)
