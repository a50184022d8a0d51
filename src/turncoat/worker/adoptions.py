"""Each worker's own log of the states that it adopted, from which the Ordered promise is checked.

The file is a header and then fixed-size entries. It is evidence for tests and is synced only once a job has
ended, so a power loss may cut it short or leave zeros in it. Beside these logs lies one of rejoins, written
where each has its cause, which alone may excuse a gap or a repeat.
"""

import contextlib
import os
import struct
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import Struct

from turncoat.system.files import end_torn_line

HEADER = b"turncoat adopted 1\n"
PREFIX_BYTES = 8
ADOPTED_FOLDER = "adopted"
REJOINS_FILE = "rejoins.jsonl"
_ENTRY = struct.Struct(f"<I{PREFIX_BYTES}s{PREFIX_BYTES}s?")


class Adoption(NamedTuple):
    step: int
    record: bytes  # the first bytes of each hash
    model: bytes
    joined: bool  # the worker takes up this state as a whole, rather than as the step after its last


class Rejoin(Struct, frozen=True):
    step: int  # whose state is taken up as a whole
    worker: int | None = None  # whose process has started. None: the host, after falling far behind


def log_rejoin(folder: Path, rejoin: Rejoin) -> None:
    """It only writes, since a worker that is bound to a model's files may not read there."""
    with contextlib.suppress(OSError), (folder / REJOINS_FILE).open("ab", buffering=0) as file:
        file.write(msgspec.json.encode(rejoin) + b"\n")


def begin_logs(folder: Path) -> None:
    """For a host, as it starts."""
    folder.mkdir(parents=True, exist_ok=True)
    end_torn_line(folder / REJOINS_FILE)


class AdoptionLog:
    def __init__(self, path: Path) -> None:
        self._path, self._has_joined = path, False
        self._descriptor: int | None = None
        with contextlib.suppress(OSError):  # a full disk must not stop a worker
            descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
            size = os.fstat(descriptor).st_size
            if size < len(HEADER):
                os.ftruncate(descriptor, 0)
                os.write(descriptor, HEADER)
            else:
                os.ftruncate(descriptor, size - (size - len(HEADER)) % _ENTRY.size)
            self._descriptor = descriptor

    def append(self, adoptions: Iterable[Adoption]) -> None:
        entries = list(adoptions)
        if entries and not self._has_joined:
            self._has_joined = True
            log_rejoin(self._path.parent, Rejoin(entries[0].step, int(self._path.stem)))
        data = b"".join(_ENTRY.pack(*entry) for entry in entries)
        if data and self._descriptor is not None:
            try:
                whole = os.write(self._descriptor, data) == len(data)
            except OSError:
                whole = False
            if not whole:  # end the log here, since a gap would read as a skipped step
                self._descriptor = None


def read_adoptions(path: Path) -> list[Adoption]:
    data = path.read_bytes()[len(HEADER) :]
    return [Adoption(*entry) for entry in _ENTRY.iter_unpack(data[: len(data) - len(data) % _ENTRY.size])]


def last_adopted(path: Path) -> int | None:
    """The step of a log's last entry."""
    with contextlib.suppress(OSError, struct.error), path.open("rb") as file:
        if (count := (file.seek(0, os.SEEK_END) - len(HEADER)) // _ENTRY.size) > 0:
            file.seek(len(HEADER) + (count - 1) * _ENTRY.size)
            return Adoption(*_ENTRY.unpack(file.read(_ENTRY.size))).step
    return None
