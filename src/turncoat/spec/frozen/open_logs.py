"""A plug-in's process never ends as a program does. So its open files are flushed after each call."""

import builtins
import io
from contextlib import suppress
from functools import partial
from typing import IO, Any
from weakref import WeakSet

_files: WeakSet[IO[Any]] = WeakSet()


def note_written_files() -> None:
    """For good."""
    plain = builtins.open

    def noting(*arguments: Any, **named: Any) -> Any:
        if (file := plain(*arguments, **named)).writable():
            _files.add(file)
        return file

    for module in (builtins, io):
        vars(module)["open"] = partial(noting)  # which binds to no instance


def flush_written_files() -> None:
    for file in [*_files]:
        with suppress(ValueError, OSError):  # closed, or its own next write meets that error
            file.flush()
