"""The files of a step. Each is raw bytes, named by its step, its kind and its hash.

A record names every other file of its step, so a record's hash vouches for all of them.
"""

import re
from typing import Any, Literal, NamedTuple, cast

import msgspec
from msgspec import Struct

from turncoat.protocol.manifest import FormatError
from turncoat.protocol.record import Outcome
from turncoat.protocol.statements import NOTHING, Hash, hash_of
from turncoat.spec.schema import StorageSpec

Kind = Literal["record", "lab", "aggregate", "snapshot", "input"]
_NAME = re.compile(r"([0-9]{8})\.(record|lab|aggregate|snapshot|input)\.([0-9a-f]{64})")


class Item(NamedTuple):
    step: int
    kind: Kind
    hash: bytes

    @property
    def name(self) -> str:
        return f"{self.step:08}.{self.kind}.{self.hash.hex()}"

    @classmethod
    def named(cls, name: str) -> "Item | None":
        match = _NAME.fullmatch(name)
        return match and cls(int(match[1]), cast(Kind, match[2]), bytes.fromhex(match[3]))

    def may_be_thinned(self, storage: StorageSpec) -> bool:
        if self.kind == "snapshot":
            return bool(self.step % storage.keep_every and self.step % storage.inputs_every)
        return self.kind == "aggregate"


class Commit(NamedTuple):
    """Which record won a step, and when."""

    record_hash: bytes
    time: float


class Outline(Struct, frozen=True):
    """The part of a record that names files. Decoding it skips the entries, which are most of it."""

    step: int
    previous: Hash
    outcome: Outcome
    snapshot: Hash
    lab: Hash
    stored_inputs: list[Hash] = []
    replay_from: int | None = None

    def item(self, kind: Literal["lab", "aggregate", "snapshot"]) -> Item:
        hashes = {"lab": self.lab, "aggregate": self.outcome.aggregate, "snapshot": self.snapshot}
        return Item(self.step, kind, hashes[kind])

    @property
    def has_snapshot(self) -> bool:
        return self.snapshot != NOTHING

    @property
    def replay_items(self) -> list[Item]:
        """What a checkpoint needs of this step, apart from the record."""
        items = [self.item("lab"), self.item("aggregate")]
        return [*items, self.item("snapshot")] if self.has_snapshot else items

    @property
    def input_items(self) -> list[Item]:
        return [Item(self.step, "input", digest) for digest in dict.fromkeys(self.stored_inputs)]


_OUTLINE = msgspec.msgpack.Decoder(Outline)


def outline_of(record: bytes | memoryview) -> Outline:
    try:
        return _OUTLINE.decode(record)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise FormatError(f"not a record: {error}") from error


class StepFiles(NamedTuple):
    record: bytes
    lab: bytes
    aggregate: Any  # a contiguous buffer
    snapshot: Any = None  # likewise. A keeper's client also takes a tuple of its parts

    def by_item(self) -> dict[Item, Any]:
        """Name the files as their record does, without hashing the large ones."""
        outline = outline_of(self.record)
        if outline.has_snapshot != (self.snapshot is not None):
            raise FormatError(f"step {outline.step} must have a snapshot exactly if its record names one")
        record = Item(outline.step, "record", hash_of(self.record))
        return dict(zip([record, *outline.replay_items], self, strict=False))
