"""Sends Python's changes to the shadow folder where no system call can be seen (system/c/shadow.h).

Landlock refuses those of native code there.
"""

import _io
import builtins
import io
import os
import shutil
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

from turncoat.spec.frozen.redirection import UNSEEN, real_path
from turncoat.system.file_calls import Shadow
from turncoat.system.os_calls import replace_in_os

CHANGING = os.O_ACCMODE | os.O_CREAT | os.O_TRUNC

_access = os.access


def enter_new_folders(shadow: str) -> None:
    """For good. No thread can send `chdir` to the shadow, so Python's goes there by a descriptor."""

    def entering(change: Callable[[Any], None], path: Any) -> None:
        if not isinstance(path, int):
            with suppress(FileNotFoundError):  # the working folder may have been removed
                if (full := os.path.abspath(os.fsdecode(path))).startswith(f"{shadow}/"):
                    path = full.removeprefix(shadow)
        try:
            change(path)
        except FileNotFoundError:
            if not os.path.isdir(path):
                raise
            os.fchdir(folder := os.open(path, os.O_RDONLY | os.O_DIRECTORY))
            os.close(folder)

    replace_in_os("chdir", partial(entering, os.chdir))


def divert_changes(shadow: Shadow) -> None:
    """For good."""

    def is_own(path: str) -> bool:
        return not path.startswith("/") or any(map(Path(path).is_relative_to, shadow.own))

    def written(path: Any) -> Any:
        """The view itself puts a file in the place of a check's link."""
        return path if isinstance(path, int) or is_own(os.path.abspath(os.fsdecode(path))) else aside(path)

    def aside(path: Any, follows: bool = True, is_needed: bool = True) -> Any:
        if not isinstance(path, str | bytes | os.PathLike):
            return path
        folder, name = os.path.split(full := os.path.abspath(os.fsdecode(path)))
        real = real_path(full) if follows and _access(full, os.F_OK) else f"{real_path(folder)}/{name}"
        if is_own(real):
            return path
        if not is_own(full):
            sys.audit("open", full, "w", os.O_WRONLY)  # so that the view knows it as written
        os.makedirs(shadow.folder + folder, exist_ok=True)
        if not _access(kept := shadow.folder + full, os.F_OK) and is_needed and _access(full, os.F_OK):
            os.mkdir(kept) if _access(f"{full}/", os.F_OK) else Path(kept).touch()
            with suppress(OSError), first_open(UNSEEN + full, "rb") as source, first_open(kept, "wb") as copy:
                shutil.copyfileobj(source, copy)
        return kept

    def found(path: Any) -> Any:
        if isinstance(path, str | bytes | os.PathLike):
            full = os.path.abspath(os.fsdecode(path))
            if _access(shadow.folder + full, os.F_OK) and not _access(f"{full}/", os.F_OK):
                return shadow.folder + full
        return path

    def opening(file: Any, mode: str = "r", *arguments: Any, **named: Any) -> Any:
        return first_open(written(file) if {*"wax+"} & {*mode} else found(file), mode, *arguments, **named)

    def opening_plainly(function: Callable[..., int], path: Any, flags: int, *more: Any, **named: Any) -> int:
        return moving(function, [written if flags & CHANGING else found], path, flags, *more, **named)  # type: ignore[no-any-return]

    def moving(
        function: Callable[..., Any], ways: list[Callable[[Any], Any]], *given: Any, **named: Any
    ) -> Any:
        if any(value is not None for name, value in named.items() if name.endswith("dir_fd")):
            return function(*given, **named)
        return function(
            *(way(each) for way, each in zip(ways, given, strict=False)), *given[len(ways) :], **named
        )

    first_open, old, new = (
        io.open,
        partial(aside, follows=False),
        partial(aside, follows=False, is_needed=False),
    )
    calls: dict[str, list[Callable[[Any], Any]]] = {
        "stat lstat access": [found],
        "truncate chmod chown utime": [aside],
        "mkdir": [new],
        "remove unlink rmdir": [old],
        "rename replace link": [old, new],
        "symlink": [os.fspath, new],
    }
    for module in (builtins, io, _io):
        vars(module)["open"] = partial(opening)
    replace_in_os("open", partial(opening_plainly, os.open))
    for names, ways in calls.items():
        for name in names.split():
            replace_in_os(name, partial(moving, getattr(os, name), ways))
