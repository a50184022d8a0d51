"""A replay can write in any folder, even if this disk lacks it. But some libraries first ask for it."""

import os
import sys
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from importlib.machinery import ModuleSpec, PathFinder
from types import ModuleType
from typing import Any

ASKING = {"torch.serialization": "_open_zipfile_writer", "pandas.io.common": "check_parent_directory"}


def make_savers_folders() -> None:
    """For good, in a process with a shadow folder."""
    for name in ASKING.keys() & sys.modules:
        _wrap(sys.modules[name])
    sys.meta_path.insert(0, _Finder())


class _Finder:
    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        if name not in ASKING or not (found := PathFinder.find_spec(name, path)) or not found.loader:
            return None
        vars(found.loader)["exec_module"] = partial(_load, found.loader.exec_module)
        return found


def _load(execute: Callable[[ModuleType], None], module: ModuleType) -> None:
    execute(module)
    _wrap(module)


def _wrap(module: ModuleType) -> None:
    if asking := getattr(module, ASKING[module.__name__], None):
        setattr(module, ASKING[module.__name__], partial(_in_folder, asking))


def _in_folder(asking: Callable[..., Any], file: Any, *more: Any, **named: Any) -> Any:
    if isinstance(file, str | os.PathLike) and os.path.isabs(file):
        with suppress(OSError):
            os.mkdir(os.path.dirname(file))  # the shadow makes those above it
    return asking(file, *more, **named)
