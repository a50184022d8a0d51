"""A plug-in's process never ends as a program does. So its open files are flushed after each call.

A compressor above them is left alone: a thread may be inside it, and forks share its file.
"""

import builtins
import ctypes
import io
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import IO, Any
from weakref import WeakSet

_fflush = ctypes.CDLL(None).fflush  # later it would count as a plug-in's use of native code
_files: WeakSet[IO[Any]] = WeakSet()
_native_flushes: list[Callable[[], object]] = []


def note_written_files() -> None:
    """For good."""
    plain = builtins.open

    def noting(*arguments: Any, **named: Any) -> Any:
        if (file := plain(*arguments, **named)).writable():
            _files.add(file)
        return file

    for module in (builtins, io):
        vars(module)["open"] = partial(noting)  # which binds to no instance
    _native_flushes.append(partial(_fflush, None))


def flush_written_files() -> None:
    for file in [*_files]:
        with suppress(ValueError, OSError):  # closed, or its own next write meets that error
            file.flush()
    for flush_all in _native_flushes:
        flush_all()
