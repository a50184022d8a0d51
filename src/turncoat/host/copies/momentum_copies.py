"""Copies of momenta and aggregates on the hosts' disks, and how other hosts and replays reach them.

A copy is named by its digest and checked against it, so a torn or stale one is merely missing. The calls
have connections of their own: they delay no frame of a step, and their failure ends no attempt.
"""

import contextlib
import shutil
import threading
from collections import defaultdict
from collections.abc import Callable, Collection, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
from msgspec import Struct

from turncoat.exchange.mesh import Directory, visit
from turncoat.exchange.threads import start_thread
from turncoat.ledger.client import SLOWEST_DISK_BYTES_PER_S
from turncoat.ledger.cluster import Cluster
from turncoat.ledger.network.packed_aggregate import Packing
from turncoat.ledger.network.wire import Channel
from turncoat.protocol.statements import hash_of
from turncoat.system.files import make_folder, names_in, write_atomically
from turncoat.system.room import free_disk_bytes

FOLDER = "copies-1"  # the name carries the format's version
PATIENCE_S = 3.0  # of silence from a host, which may be reading or syncing a copy. It grows with the model
CALLS_AT_ONCE = 16
AGGREGATE, SNAPSHOT = -1000, -1001  # in place of a worker


class Copy(NamedTuple):
    step: int  # after which this was the worker's momentum
    worker: int  # -1, -2 ... for the vectors that the lab crafted, which any number of workers may have sent
    sent_step: int
    digest: bytes

    @property
    def vector(self) -> int | None:
        return -1 - self.worker if AGGREGATE < self.worker < 0 else None

    @property
    def name(self) -> str:
        return f"{self.step}_{self.worker}_{self.sent_step}_{self.digest.hex()}"

    @classmethod
    def named(cls, name: str) -> "Copy | None":
        with contextlib.suppress(ValueError):
            step, worker, sent_step, digest = name.split("_")
            return cls(int(step), int(worker), int(sent_step), bytes.fromhex(digest))
        return None


class CopyFolder:
    """Blocks, and is safe on any thread."""

    def __init__(
        self, host_folder: Path, disks_beside: Sequence[Path] = (), disk: Path | None = None
    ) -> None:
        """The same folder on the `disks_beside` counts as a part of it. A `disk` is another machine's."""
        self._folder, self._disk = host_folder / FOLDER, disk
        self.beside = [CopyFolder(each.joinpath(*host_folder.parts[-2:]), disk=each) for each in disks_beside]
        self._in_memory: dict[Copy, bytes] = {}  # those that the disk would not take
        self._bad: set[Copy] = set()  # those that it neither gave back nor let go
        self._checking = threading.Lock()

    def copies(self) -> list[Copy]:
        own = (copy for copy in self._own_copies() if copy not in self._bad or copy in self._in_memory)
        return [*own, *(copy for each in self.beside for copy in each.copies())]

    def _own_copies(self) -> list[Copy]:
        copies = list(self._in_memory.copy())
        with contextlib.suppress(OSError):
            copies += filter(None, map(Copy.named, names_in(self._folder)))
        return copies

    def free_bytes(self) -> int:
        with contextlib.suppress(OSError):
            return free_disk_bytes(self._folder)
        return 0

    def hold(self, copy: Copy, data: bytes) -> None:
        """Have it ready for other hosts, whatever the state of the disk. It need not outlive this host."""
        try:
            self.write(copy, data, durable=False)
        except OSError:
            self._in_memory[copy] = data

    def write(self, copy: Copy, data: Any, durable: bool = True) -> None:
        if self._disk:
            self._disk.stat()  # one that is being swapped must not be made anew
        make_folder(self._folder)
        write_atomically(self._folder / copy.name, memoryview(data), durable=durable, cached=not durable)
        self._bad.discard(copy)

    def read(self, copy: Copy) -> bytes | None:
        """A copy that is wrong or cannot be read is removed, so that nobody plans with it again.

        The others are then checked too, or each bad one would cost a replay of its own.
        """
        if (held := self._in_memory.get(copy)) is not None:
            return held
        with contextlib.suppress(FileNotFoundError):
            if (data := self._read_or_remove(copy)) is not None:
                return data
            if self._checking.acquire(blocking=False):
                start_thread("check-copies", self._check_all)
        return next(filter(None, (each.read(copy) for each in self.beside)), None)

    def _read_or_remove(self, copy: Copy) -> bytes | None:
        path = self._folder / copy.name
        try:
            if hash_of(data := path.read_bytes()) == copy.digest:
                return data
        except OSError as error:
            if isinstance(error, FileNotFoundError) and not path.is_symlink():
                raise
        try:
            path.unlink(missing_ok=True)
        except OSError:
            self._bad.add(copy)
        return None

    def _check_all(self) -> None:
        for copy in self._own_copies():
            with contextlib.suppress(OSError):
                self._read_or_remove(copy)
        self._checking.release()

    def thin(
        self, needed_from: int, kept_from: int, momenta: Collection[bytes], aggregates_from: int
    ) -> None:
        """Nobody needs what is older than `needed_from`. Before `kept_from`, keep only what saves most."""
        for each in self.beside:
            each.thin(needed_from, kept_from, momenta, aggregates_from)
        copies = sorted(self._own_copies())
        newest = {copy.worker: copy for copy in copies}
        for copy in copies:
            is_best = copy == newest[copy.worker] or copy.digest in momenta
            oldest = aggregates_from if copy.worker <= AGGREGATE else needed_from
            if copy.step < oldest or (copy.step < kept_from and not is_best):
                self._in_memory.pop(copy, None)
                with contextlib.suppress(OSError):
                    (self._folder / copy.name).unlink()

    def discard(self) -> None:
        shutil.rmtree(self._folder, ignore_errors=True)
        for each in self.beside:
            each.discard()


class Call(Struct, frozen=True, tag=True, array_like=True):
    pass


class Put(Call, frozen=True):
    """Sync the payload to disk."""

    copy: Copy


class Get(Call, frozen=True):
    copy: Copy


class Look(Call, frozen=True):
    """List the copies on disk and in memory."""


class Rebuild(Call, frozen=True):
    """Replay these workers' momenta as they stand after the step, unless that is under way."""

    step: int
    momenta: dict[int, bytes]


class Advance(Call, frozen=True):
    """Get this momentum from a machine, and take it on towards step `last`. The reply names any result."""

    copy: Copy
    source: int
    last: int


class Newest(Call, frozen=True):
    """Send this worker's momentum as it now stands."""

    worker: int


class Share(Call, frozen=True):
    """Send these slices of a step's aggregate."""

    step: int
    first: int
    end: int


class ReplayFailure(NamedTuple):
    """Of a replay."""

    reason: str
    is_in_code: bool  # the run's or our own, and not in a machine, a link or a stored file
    awaits_keepers: bool = False


class CopyReply(Struct, frozen=True, array_like=True):
    error: str = ""
    copies: list[Copy] = []
    rebuilding: list[bytes] = []  # digests
    failures: dict[bytes, ReplayFailure] = {}  # by digest
    models: list[int] = []  # the steps of those in its memory
    packing: Packing | None = None  # of a share


decode_call = msgspec.msgpack.Decoder(Put | Get | Look | Rebuild | Advance | Newest | Share).decode
_decode_reply = msgspec.msgpack.Decoder(CopyReply).decode


class Holders:
    """Calls the hosts of a directory. Any thread may, and each host takes one call at a time."""

    def __init__(self, cluster: Cluster, directory: Callable[[], Directory], scale: float = 1.0) -> None:
        self._cluster, self._directory, self._patience_s = cluster, directory, PATIENCE_S * scale
        self._channels: dict[int, Channel] = {}
        self._turns: dict[int, threading.Lock] = {}
        self._silent: set[int] = set()  # since the last `look`
        # What the last `look` found:
        self.answered: list[int] = []
        self.copies: dict[bytes, list[tuple[Copy, int]]] = {}  # by digest, each with its machine
        self.rebuilding: dict[bytes, int] = {}  # likewise, the machine
        self.models: dict[int, set[int]] = {}  # by machine

    def call(self, machine: int, call: Call, *parts: Any) -> tuple[CopyReply, Any] | None:
        """The reply and its payload, or None if there is none, the host's disk failed or a copy is spoilt."""
        with self._turns.setdefault(machine, threading.Lock()):
            return self._call(machine, call, *parts)

    def _call(self, machine: int, call: Call, *parts: Any) -> tuple[CopyReply, Any] | None:
        if machine in self._silent and isinstance(call, Get):  # each would wait as long again
            return None
        try:
            if machine not in self._channels:
                self._channels[machine] = visit(self._cluster, self._directory(), machine, self._patience_s)
            channel = self._channels[machine]
            sync_s = sum(memoryview(part).nbytes for part in parts) / SLOWEST_DISK_BYTES_PER_S
            channel.socket.settimeout(self._patience_s + sync_s)
            channel.send(msgspec.msgpack.encode(call), *parts)
            header, payload = channel.receive()
        except (OSError, KeyError):
            if broken := self._channels.pop(machine, None):
                broken.close()
            self._silent.add(machine)
            return None
        reply = _decode_reply(header)
        sent = [call.copy] if isinstance(call, Get) else reply.copies
        is_spoilt = len(payload) and any(hash_of(payload) != copy.digest for copy in sent)
        return None if reply.error or is_spoilt else (reply, payload)

    def look(self) -> None:
        machines = sorted(self._directory().ports)
        with ThreadPoolExecutor(CALLS_AT_ONCE) as pool:
            answers = zip(
                machines, pool.map(lambda machine: self.call(machine, Look()), machines), strict=True
            )
        replies = {machine: answer[0] for machine, answer in answers if answer}
        copies = defaultdict(list)
        for machine, reply in replies.items():
            for copy in reply.copies:
                copies[copy.digest].append((copy, machine))
        self._silent.difference_update(replies)
        self.answered, self.copies = list(replies), dict(copies)
        self.rebuilding = {digest: m for m, reply in replies.items() for digest in reply.rebuilding}
        self.models = {machine: set(reply.models) for machine, reply in replies.items()}

    def fetch(self, digest: bytes) -> tuple[Copy, Any] | None:
        for copy, machine in self.copies.get(digest, ()):
            if (answer := self.call(machine, Get(copy))) and len(answer[1]):
                return copy, answer[1]
        return None

    def close(self) -> None:
        while self._channels:
            self._channels.popitem()[1].close()
