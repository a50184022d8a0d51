"""Each worker's own log of the states that it adopted, from which the Ordered promise is checked.

The file is a header and then fixed-size entries. It is evidence for tests and is synced only once a job has
ended, so a power loss may cut it short. Beside these logs lies one of rejoins, which alone may excuse a gap
or a repeat. Each is synced where it has its cause, so the logs agree after a power loss too.
"""

import contextlib
import os
import struct
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import Struct

from turncoat.system.files import cut_zeros, end_torn_line

HEADER = b"turncoat adopted 1\n"
PREFIX_BYTES = 8
ADOPTED_FOLDER = "adopted"
REJOINS_FILE = "rejoins.jsonl"
_ENTRY = struct.Struct(f"<I{PREFIX_BYTES}s{PREFIX_BYTES}s?")
_ZEROS = _ENTRY.unpack(bytes(_ENTRY.size))
BULLETIN_ENTRIES = 99_000  # which fill a huge page. A worker who falls further behind is restarted
BULLETIN_BYTES = 8 + BULLETIN_ENTRIES * _ENTRY.size


class Adoption(NamedTuple):
    step: int
    record: bytes  # the first bytes of each hash
    model: bytes
    joined: bool  # the worker takes up this state as a whole, rather than as the step after its last


class Rejoin(Struct, frozen=True):
    step: int  # whose state is taken up as a whole
    worker: int | None = None  # whose process has started. None: the host, after being left out or far behind


def log_rejoin(folder: Path, rejoin: Rejoin, durable: bool = True) -> bool:
    """Whether the disk took it. It only writes: a worker bound to a model's files may not read there."""
    with contextlib.suppress(OSError), (folder / REJOINS_FILE).open("ab", buffering=0) as file:
        file.write(msgspec.json.encode(rejoin) + b"\n")
        if durable:
            os.fdatasync(file.fileno())
        return True
    return False


def begin_logs(folder: Path) -> None:
    """For a host, as it starts."""
    folder.mkdir(parents=True, exist_ok=True)
    mend_logs(folder)


def mend_logs(folder: Path) -> None:
    """Remove what a power loss has left at their ends. No worker may be running."""
    end_torn_line(folder / REJOINS_FILE)
    for path in folder.glob("*.log"):
        cut_zeros(path, len(HEADER), _ENTRY.size)


class Bulletin:
    """The states that a host has adopted, in memory that its workers read: a count, and a ring of entries."""

    def __init__(self, memory: memoryview) -> None:
        """The count must begin at 0."""
        self._count, self._ring = memory[:8].cast("q"), memory[8:]
        self.step: int | None = None  # the last that was posted, unless the next is taken up as a whole

    def __len__(self) -> int:
        return self._count[0]

    def post(self, step: int, record_hash: bytes, model_hash: bytes) -> None:
        at = len(self) % BULLETIN_ENTRIES * _ENTRY.size
        _ENTRY.pack_into(self._ring, at, step, record_hash, model_hash, self.step != step - 1)
        self._count[0] += 1
        self.step = step

    def read(self, first: int, end: int) -> bytes:
        """Raises LookupError if the host may have written over some of these entries."""
        at, size = first % BULLETIN_ENTRIES * _ENTRY.size, (end - first) * _ENTRY.size
        data = self._ring[at : at + size].tobytes()
        if len(data) < size:
            data += self._ring[: size - len(data)]
        if self._count[0] - first >= BULLETIN_ENTRIES:
            raise LookupError("this worker has fallen too far behind its host, and must start anew")
        return data


class AdoptionLog:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._followed = 0  # entries of the bulletin
        self._descriptor: int | None = None
        self._had_entries = False  # without any, its rejoin has no gap to excuse
        with contextlib.suppress(OSError):  # a full disk must not stop a worker
            descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
            size = os.fstat(descriptor).st_size
            if size < len(HEADER):
                os.ftruncate(descriptor, 0)
                os.write(descriptor, HEADER)
            else:
                os.ftruncate(descriptor, size - (size - len(HEADER)) % _ENTRY.size)
            self._descriptor, self._had_entries = descriptor, size > len(HEADER)

    def follow(self, bulletin: Bulletin) -> None:
        """Log what is new there. At first that is only the latest state, which is taken up as a whole."""
        first, end = self._followed, len(bulletin)
        if first == end:
            return
        if first:
            is_logged = self._write(bulletin.read(first, end))
        else:
            step, record, model, _ = _ENTRY.unpack(bulletin.read(end - 1, end))
            is_logged = self.join(Adoption(step, record, model, True))
        if (
            is_logged or self._descriptor is None
        ):  # or else it is tried again: a gap would read as a skipped step
            self._followed = end

    def join(self, adoption: Adoption) -> bool:
        rejoin = Rejoin(adoption.step, int(self._path.stem))
        return log_rejoin(self._path.parent, rejoin, self._had_entries) and self._write(
            _ENTRY.pack(*adoption)
        )

    def _write(self, data: bytes) -> bool:
        """All of it, or nothing."""
        if self._descriptor is not None:
            with contextlib.suppress(OSError):
                if (written := os.write(self._descriptor, data)) == len(data):
                    return True
                os.ftruncate(self._descriptor, os.fstat(self._descriptor).st_size - written)
        return False


def read_adoptions(path: Path) -> list[Adoption]:
    """Without any zeros of a power loss, which no worker wrote."""
    data = path.read_bytes()[len(HEADER) :]
    entries = _ENTRY.iter_unpack(data[: len(data) - len(data) % _ENTRY.size])
    return [Adoption(*entry) for entry in entries if entry != _ZEROS]


def last_adopted(path: Path) -> int | None:
    """The step of a log's last entry."""
    with contextlib.suppress(OSError, struct.error), path.open("rb") as file:
        if (count := (file.seek(0, os.SEEK_END) - len(HEADER)) // _ENTRY.size) > 0:
            file.seek(len(HEADER) + (count - 1) * _ENTRY.size)
            return Adoption(*_ENTRY.unpack(file.read(_ENTRY.size))).step
    return None
