"""Reading one copy of a run: its label, its log of commits, and the files of its steps.

docs/operating/storage.md describes the format. Nothing here writes, and every answer is checked against a
hash or checksum, so a store may be read while its keeper is at work.
"""

import os
import struct
from collections.abc import Iterator
from functools import cached_property, lru_cache
from pathlib import Path

import msgspec
from msgspec import Struct

from turncoat.ledger.errors import ROT, Damaged
from turncoat.ledger.files.items import Commit, Item, Outline, outline_of
from turncoat.protocol.manifest import FormatError
from turncoat.protocol.statements import Hash, hash_of
from turncoat.spec.schema import Count, StorageSpec
from turncoat.system.files import names_in

FORMAT = 1
MAGIC = b"turncoat store "
LABEL_NAME, LOG_NAME, STEPS_NAME, SCRATCH_NAME = "label", "commits", "steps", "scratch"
STEPS_PER_FOLDER = 100
_ENTRY = struct.Struct("<Q32sd")
_CHECKSUM_BYTES = 16
ENTRY_BYTES = _ENTRY.size + _CHECKSUM_BYTES
BLOCK_BYTES = 4096


class Label(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    genesis: Hash
    storage: StorageSpec
    whole: Count = 0  # every step up to this one has its files and no others
    floor: Count = 0  # aggregates and passing snapshots before this step are thinned
    closed: bool = False  # the log ends at `whole`, `floor` is exact, and no byte is stray
    ended: bool = False  # closed after the run's end, so that no step will follow

    def encode(self) -> bytes:
        body = b"%s%d\n%s" % (MAGIC, FORMAT, msgspec.msgpack.encode(self))
        return body + hash_of(body)


def decode_label(data: bytes) -> Label:
    body, checksum = data[:-32], data[-32:]
    if hash_of(body) != checksum or not body.startswith(MAGIC):
        raise Damaged(None, "the store's label does not match its checksum")
    version, _, fields = body.removeprefix(MAGIC).partition(b"\n")
    if version != b"%d" % FORMAT:
        raise FormatError(f"the store has format {version!r}, and this release reads format {FORMAT}")
    try:
        return msgspec.msgpack.decode(fields, type=Label)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise Damaged(None, f"the store's label is malformed: {error}") from error


def read_label(folder: Path) -> Label:
    try:
        return decode_label((folder / LABEL_NAME).read_bytes())
    except OSError as error:
        raise Damaged(None, f"the store's label cannot be read: {error.strerror}") from error


def encode_entry(step: int, commit: Commit) -> bytes:
    body = _ENTRY.pack(step, *commit)
    return body + hash_of(body)[:_CHECKSUM_BYTES]


def decode_entry(step: int, data: bytes) -> Commit | None:
    if len(data) != ENTRY_BYTES:
        return None
    commit = Commit(*_ENTRY.unpack_from(data)[1:])
    return commit if encode_entry(step, commit) == data else None


def read_around_rot(descriptor: int, size: int, offset: int) -> bytes:
    """With zeros for each block that the disk cannot read."""
    data = bytearray()
    while len(data) < size:
        at = offset + len(data)
        try:
            if not (part := os.pread(descriptor, size - len(data), at)):
                break
        except OSError as error:
            if error.errno not in ROT:
                raise
            part = bytes(min(size - len(data), BLOCK_BYTES - at % BLOCK_BYTES))
        data += part
    return bytes(data)


@lru_cache(maxsize=4096)
def _path_of(folder: Path, item: Item) -> Path:
    """Making a path costs more than most calls that take it."""
    return folder / f"{STEPS_NAME}/{item.step // STEPS_PER_FOLDER:06}/{item.name}"


class StoreReader:
    def __init__(self, folder: Path) -> None:
        self.folder = folder

    @cached_property
    def _log(self) -> Path:
        return self.folder / LOG_NAME

    def path(self, item: Item) -> Path:
        return _path_of(self.folder, item)

    def read(self, item: Item) -> bytes | None:
        """An item's bytes, or None if this copy lacks them or has them wrong."""
        try:
            data = self.path(item).read_bytes()
        except (FileNotFoundError, NotADirectoryError, IsADirectoryError):
            return None
        except OSError as error:
            if error.errno not in ROT:
                raise
            return None
        return data if hash_of(data) == item.hash else None

    def log_bytes(self) -> int:
        try:
            return self._log.stat().st_size
        except FileNotFoundError:
            return 0

    def log_length(self) -> int:
        return self.log_bytes() // ENTRY_BYTES

    def commits(self, first: int, count: int) -> list[Commit | None]:
        """The log's entries from step `first` on, with None for each that is missing or damaged."""
        try:
            with self._log.open("rb", buffering=0) as log:
                data = read_around_rot(log.fileno(), count * ENTRY_BYTES, (first - 1) * ENTRY_BYTES)
        except FileNotFoundError:
            data = b""
        return [decode_entry(first + n, data[n * ENTRY_BYTES : (n + 1) * ENTRY_BYTES]) for n in range(count)]

    def commit(self, step: int) -> Commit | None:
        return self.commits(step, 1)[0] if step >= 1 else None

    def last_step(self) -> int:
        """The last step that has a sound entry in the log."""
        step = self.log_length()
        while step and not self.commit(step):
            step -= 1
        return step

    def outline(self, step: int) -> Outline | None:
        """The outline of a step's committed record, if this copy has it."""
        commit = self.commit(step)
        record = commit and self.read(Item(step, "record", commit.record_hash))
        return outline_of(record) if record else None

    def items(self, first: int, last: int, kind: str = "") -> Iterator[Item]:
        """The files that lie here for a range of steps, committed or not."""
        low, high, marker = f"{first:08}", f"{last + 1:08}", f".{kind}"
        for number in range(first // STEPS_PER_FOLDER, last // STEPS_PER_FOLDER + 1):
            for name in names_in(self.folder / STEPS_NAME / f"{number:06}"):
                if low <= name < high and marker in name and (item := Item.named(name)):
                    yield item

    def snapshots(self, last: int) -> list[int]:
        """The committed steps up to `last` whose snapshot lies here."""
        found = ((item, self.outline(item.step)) for item in self.items(1, last, "snapshot"))
        return sorted(item.step for item, outline in found if outline and outline.snapshot == item.hash)
