"""The entries of a step's inputs: one as an object, and many as columns of packed bytes.

Messages carry columns, and the leader joins, hashes and records them with no object for each worker.
"""

from array import array
from bisect import bisect_left
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from itertools import repeat
from typing import Any

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from turncoat.protocol.statements import NOTHING, SIGNATURE_BYTES, Hash, Signature, hash_of

HASH_BYTES = len(NOTHING)
DIGEST, SIGNATURE = np.dtype((np.void, HASH_BYTES)), np.dtype((np.void, SIGNATURE_BYTES))
TWO_BYTE_IDS, THREE_BYTE_IDS = 128, 256  # from which MessagePack gives a worker's id so many

Places = NDArray[np.intp]


class Entry(Struct, frozen=True, array_like=True, gc=False):
    """An input that its host has checked against the worker's commitment."""

    worker: int
    digest: Hash
    signature: Signature  # empty on the way to a host
    norm: float  # measured by the host
    reset: bool = False  # up to 0.3.3: the worker's momentum was lost, so this input starts from zero


class EntryTable(Struct, frozen=True, array_like=True):
    """Those of a seal, like all that are `joined`, are by ascending worker."""

    packed_workers: bytes = b""
    packed_digests: bytes = b""
    packed_norms: bytes = b""
    packed_signatures: bytes = b""  # of all or of none
    resets: list[int] = []

    @classmethod
    def of(cls, entries: "Entries") -> "EntryTable":
        if isinstance(entries, EntryTable):
            return entries
        return cls(
            array("H", [entry.worker for entry in entries]).tobytes(),
            b"".join([entry.digest for entry in entries]),
            array("d", [entry.norm for entry in entries]).tobytes(),
            b"".join([entry.signature for entry in entries]),
            [entry.worker for entry in entries if entry.reset],
        )

    @classmethod
    def of_digests(cls, digests: Mapping[int, bytes]) -> "EntryTable":
        return cls(array("H", digests).tobytes(), b"".join(digests.values()), bytes(8 * len(digests)))

    @classmethod
    def alike(cls, workers: NDArray[np.integer], digest: bytes, norm: float = 0.0) -> "EntryTable":
        count = len(workers)
        return cls(workers.astype(np.uint16).tobytes(), digest * count, array("d", [norm]).tobytes() * count)

    @classmethod
    def joined(
        cls, tables: Sequence["EntryTable"], without: Collection[int] = (), signed: bool = True
    ) -> "EntryTable":
        """With each worker's last entry."""
        every = cls(
            b"".join([table.packed_workers for table in tables]),
            b"".join([table.packed_digests for table in tables]),
            b"".join([table.packed_norms for table in tables]),
            b"".join([table.packed_signatures for table in tables if signed]),
            [worker for table in tables for worker in table.resets],
        )
        workers = every.workers
        places = np.full(int(workers.max(initial=0)) + 1, -1)
        places[workers] = np.arange(len(workers))
        places[[worker for worker in without if worker < len(places)]] = -1
        return every.at(places[places >= 0])

    def at(self, places: Places) -> "EntryTable":
        signatures = np.frombuffer(self.packed_signatures, SIGNATURE)
        workers, digests, norms = (each.take(places) for each in (self.workers, self.digests, self.norms))
        return EntryTable(
            workers.tobytes(),
            digests.tobytes(),
            norms.tobytes(),
            signatures.take(places).tobytes() if len(signatures) else b"",
            [worker for worker in self.resets if worker in workers],
        )

    def unsigned(self) -> "EntryTable":
        return msgspec.structs.replace(self, packed_signatures=b"")

    @property
    def ids(self) -> Sequence[int]:
        """The workers, for Python to read."""
        return memoryview(self.packed_workers).cast("H")

    @property
    def workers(self) -> NDArray[np.uint16]:
        return np.frombuffer(self.packed_workers, np.uint16)

    @property
    def digests(self) -> NDArray[np.void]:
        return np.frombuffer(self.packed_digests, DIGEST)

    @property
    def norms(self) -> NDArray[np.float64]:
        return np.frombuffer(self.packed_norms)

    def __len__(self) -> int:
        return len(self.packed_digests) // HASH_BYTES

    def __iter__(self) -> Iterator[Entry]:
        signatures = np.frombuffer(self.packed_signatures, SIGNATURE).tolist() or repeat(b"")
        resets = map(self.resets.__contains__, self.ids) if self.resets else repeat(False)
        return map(Entry, self.ids, self.digests.tolist(), signatures, self.norms.tolist(), resets)

    def __getitem__(self, place: int) -> Entry:
        worker = self.ids[place := range(len(self))[place]]
        return Entry(
            worker,
            self.packed_digests[place * HASH_BYTES : (place + 1) * HASH_BYTES],
            self.packed_signatures[place * SIGNATURE_BYTES : (place + 1) * SIGNATURE_BYTES],
            memoryview(self.packed_norms).cast("d")[place],
            worker in self.resets,
        )

    def place_of(self, worker: int) -> int | None:
        place = bisect_left(ids := self.ids, worker, 0, min(worker + 1, len(ids)))
        return place if place < len(ids) and ids[place] == worker else None

    def entry_of(self, worker: int) -> Entry | None:
        return None if (place := self.place_of(worker)) is None else self[place]

    def among(self, workers: Iterable[int]) -> list[int]:
        """Those of these workers who have an entry."""
        if (ids := self.ids) and ids[-1] == len(ids) - 1:
            return [worker for worker in workers if worker < len(ids)]
        return [worker for worker in workers if self.place_of(worker) is not None]

    def lacking(self, workers: int) -> list[int]:
        """Those of so many who have none."""
        if len(self) == workers:
            return []
        return list(np.flatnonzero(np.bincount(self.workers, minlength=workers) == 0).tolist())

    def contents(self) -> bytes:
        """As `contents_of` its entries."""
        return hash_of(self._packed(b"\x92", b"\xc4\x20", self.digests))

    def encoded(self) -> bytes:
        """As MessagePack has a list of its entries."""
        if self.resets or not self.packed_signatures:
            return msgspec.msgpack.encode(list(self))
        signatures, norms = np.frombuffer(self.packed_signatures, SIGNATURE), self.norms.astype(">f8")
        fields = b"\xc4\x20", self.digests, b"\xc4\x40", signatures, b"\xcb", norms, b"\xc2"
        return self._packed(b"\x95", *fields)

    def _packed(self, opening: bytes, *fields: bytes | NDArray[Any]) -> bytes:
        """A list of the rows that an `opening`, the workers, and these codes and columns make."""
        columns = [
            np.frombuffer(each, f"V{len(each)}") if isinstance(each, bytes) else each
            for each in (opening + b"\xcd", self.workers.astype(">u2"), *fields)
        ]
        rows = np.empty(len(self), [("", column.dtype) for column in columns])
        for name, column in zip(rows.dtype.names or (), columns, strict=True):
            rows[name] = column
        cells = rows.view(np.uint8).reshape(len(rows), rows.itemsize)
        two, three = bisect_left(self.ids, TWO_BYTE_IDS), bisect_left(self.ids, THREE_BYTE_IDS)
        shortest, shorter = cells[:two, 2:], cells[two:three, 1:]  # these rows begin later
        shortest[:, 0], shorter[:, 0], shorter[:, 1] = opening[0], opening[0], 0xCC
        return b"".join([_list_head(len(rows)), shortest.tobytes(), shorter.tobytes(), rows[three:].data])


Entries = Sequence[Entry] | EntryTable


def _list_head(count: int) -> bytes:
    return bytes([0x90 + count]) if count < 16 else b"\xdc" + count.to_bytes(2)


def contents_of(entries: Entries) -> bytes:
    """The hash of a seal: who is in it and with which bytes, and nothing about keys or machines."""
    if isinstance(entries, EntryTable):
        return entries.contents()
    return hash_of(msgspec.msgpack.encode([(entry.worker, entry.digest) for entry in entries]))
