"""A plug-in's process never ends as a program does. So its open files are flushed after each call.

So is whatever writes to them, such as a text wrapper or a compressor. A compressed stream can be read only
once it has ended, but gzip, bzip2 and xz let streams follow each other. So each call gets one of its own.
"""

import builtins
import ctypes
import gc
import gzip
import io
import struct
import sys
import zlib
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any
from weakref import WeakSet, proxy

OPENERS = {"builtins": "open", "io": "open", "bz2": "_builtin_open", "tarfile": "bltn_open"}
GZIP_HEADER = gzip.compress(b"", mtime=0)[:10]
MOST_HELD_BYTES = 16 << 20
FILE_TYPE = io.IOBase.__mro__[1]  # which all have, and whose test runs no code of theirs

_fflush = ctypes.CDLL(None).fflush  # later it would count as a plug-in's use of native code
_files: WeakSet[Any] = WeakSet()
_unsearched: WeakSet[Any] = WeakSet()  # binary ones, which something else may write to
_wrappers: WeakSet[Any] = WeakSet()
_native_flushes: list[Callable[[], object]] = []


class _Streams:
    """Takes the place of a compressor. Forks share the file, so a stream comes out in one piece."""

    def __init__(self, first: Any, new: Callable[[], Any], header: bytes = b"") -> None:
        self.current, self._new, self._header, self._held = first, new, header, bytearray()

    def compress(self, data: bytes) -> bytes:
        if not self.current:
            self.current, self._held = self._new(), bytearray(self._header)
        self._held += self.current.compress(data)
        return self._take() if len(self._held) > MOST_HELD_BYTES else b""

    def flush(self) -> bytes:
        data, self.current = self.compress(b"") + self._take() + bytes(self.current.flush()), None
        return data

    def _take(self) -> bytes:
        data, self._held = bytes(self._held), bytearray()
        return data


class _GzipStreams(_Streams):
    def __init__(self, file: gzip.GzipFile) -> None:
        super().__init__(file.compress, partial(zlib.compressobj, wbits=-zlib.MAX_WBITS), GZIP_HEADER)
        self._file = proxy(file)

    def flush(self, mode: int | None = None) -> bytes:
        """Without a mode the file closes, and writes the trailer itself."""
        if mode is None:
            return super().flush()
        if not self.current:
            return b""
        trailer = struct.pack("<II", self._file.crc, self._file.size % 2**32)
        self._file.crc = self._file.size = 0
        return super().flush() + trailer


def note_written_files() -> None:
    """For good."""
    plain = builtins.open

    def noting(*arguments: Any, **named: Any) -> Any:
        if (file := plain(*arguments, **named)).writable():
            _files.add(file)
            if not isinstance(file, io.TextIOWrapper):
                _unsearched.add(file)
        return file

    for module in OPENERS.keys() & sys.modules.keys():
        vars(sys.modules[module])[OPENERS[module]] = partial(noting)  # which binds to no instance
    _native_flushes.append(partial(_fflush, None))


def flush_written_files() -> None:
    if _unsearched:
        _find_wrappers()
    wrappers = sorted(_wrappers, key=lambda each: not isinstance(each, io.TextIOWrapper))
    for flush, files in ((_flush, wrappers), (_end_stream, wrappers), (_flush, [*_files])):
        for file in files:
            with suppress(ValueError, OSError):  # closed, or its own next write meets that error
                flush(file)
    for flush_all in _native_flushes:
        flush_all()


def _find_wrappers() -> None:
    """It looks at all objects, but only after a call that has left a new file open."""
    descriptors = {*map(_descriptor_of, [*_unsearched])} - {None}
    _unsearched.clear()
    for each in gc.get_objects() if descriptors else ():
        if issubclass(type(each), FILE_TYPE) and _descriptor_of(each) in descriptors:
            with suppress(TypeError):  # it has no hash, or no attributes
                _wrappers.add(each)
                _use_streams(each)


def _descriptor_of(file: Any) -> int | None:
    with suppress(Exception):  # any library may have made it
        return int(file.fileno()) if file.writable() else None
    return None


def _use_streams(file: Any) -> None:
    """Python may lack `bz2` and `lzma`. The latter's other formats allow no second stream."""
    state = vars(file)
    kind: Any = type(first := state.get("_compressor"))
    if isinstance(file, gzip.GzipFile) and not isinstance(state["compress"], _Streams):
        state["compress"] = _GzipStreams(file)
    elif kind.__module__ == "_bz2":
        state["_compressor"] = _Streams(first, kind)
    elif kind.__module__ == "_lzma" and str(getattr(state.get("_fp"), "name", "")).endswith(".xz"):
        state["_compressor"] = _Streams(first, partial(kind, preset=1))


def _flush(file: Any) -> None:
    file.flush()


def _end_stream(file: Any) -> None:
    """Of bzip2 or xz, which no flush reaches."""
    state = getattr(file, "__dict__", {})
    if isinstance(streams := state.get("_compressor"), _Streams) and streams.current:
        state["_fp"].write(streams.flush())
