"""Reading a stopped etcd member's database, and checking its values.

The file is bbolt's: two meta pages, of which the newer sound one names a tree of buckets, each a
B+ tree. etcd's bucket `key` maps a revision to a key and its value, or to the key's deletion.
"""

import contextlib
import mmap
import os
import re
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct, field, json

from turncoat.ledger.checksums import without_checksum
from turncoat.ledger.quorum.protobuf import Message

_PAGE = struct.Struct("=QHHI")  # its number, kind, count of elements, and further pages
_META = struct.Struct("=4I6Q")  # magic, version, page size, flags, root, 0, free list, pages, commit, sum
_BRANCH, _LEAF = struct.Struct("=IIQ"), struct.Struct("=IIII")
_BUCKET = struct.Struct("=QQ")  # its root page, or 0 if its one page follows
_REVISION = struct.Struct(">QcQ")  # a deletion has one more byte
_IS_BRANCH, _IS_LEAF = 1, 2
MAX_DEPTH = 32

Version = tuple[int, ...]  # of etcd; empty if it is not known


class Stored(Struct, frozen=True, gc=False):
    """A key as a member holds it, with its value's checksum."""

    key: bytes
    value: bytes = b""
    version: int = 0
    mod_revision: int = 0


class Database(NamedTuple):
    applied: int = 0  # the index of the last entry of the log that it includes
    entries: dict[bytes, Stored] = {}
    names: dict[str, str] = {}  # of all members that there ever were, by id; empty for removed ones
    damage: str = ""  # the first value that is wrong, if any is
    urls: dict[str, str] = {}  # at which the members reach each other, by id


class _Member(Struct):
    name: str = ""
    urls: list[str] = field(name="peerURLs", default_factory=list)


def read_database(data_folder: Path) -> Database:
    """That which etcd would start on. Raises `ValueError` or `OSError` if it cannot be read."""
    folder = data_folder / "member/snap"
    paths = [*folder.glob("db"), *sorted(folder.glob("*.snap.db"))[-1:]]  # one was received, and not yet used
    try:
        return max(map(_read, paths), key=lambda each: each.applied, default=Database())
    except struct.error as error:
        raise ValueError("a page of its database is malformed") from error


def stored_version(data_folder: Path) -> Version:
    """The lowest that the members ran, when this one last heard. Damage is for `read_database` to tell."""
    with (
        contextlib.suppress(OSError, ValueError, struct.error),
        (data_folder / "member/snap/db").open() as db,
    ):
        return version_in(dict(_Tree(db.fileno()).bucket(b"cluster")).get(b"clusterVersion", b"").decode())
    return ()


def version_in(text: str) -> Version:
    return tuple(map(int, found.groups())) if (found := re.match(r"(\d+)\.(\d+)\.(\d+)", text)) else ()


def _read(path: Path) -> Database:
    with path.open("rb", buffering=0) as file:
        if not os.fstat(file.fileno()).st_size:
            return Database()
        tree = _Tree(file.fileno())
        entries: dict[bytes, Stored] = {}
        for revision, data in tree.bucket(b"key"):
            fields = Message(data)
            entry = Stored(fields.data(1), fields.data(5), fields.number(4), fields.number(3))
            if len(revision) > _REVISION.size:
                entries.pop(entry.key, None)
            elif entry.key and entry.mod_revision == _REVISION.unpack(revision)[0]:
                entries[entry.key] = entry
            else:
                raise ValueError("an entry of its database is malformed")
        names = {str(int(member, 16)): "" for member, _ in tree.bucket(b"members_removed")}
        members = {
            str(int(key, 16)): json.decode(data, type=_Member) for key, data in tree.bucket(b"members")
        }
        names |= {member: each.name for member, each in members.items()}
        urls = {member: url for member, each in members.items() for url in each.urls}
        applied = int.from_bytes(dict(tree.bucket(b"meta")).get(b"consistent_index", b""))
    return Database(applied, entries, names, next(filter(None, map(damage_of, entries.values())), ""), urls)


def damage_of(entry: Stored) -> str:
    try:
        without_checksum(entry.key, entry.value)
    except ValueError as error:
        return str(error)
    return ""


class _Tree:
    def __init__(self, descriptor: int) -> None:
        self._descriptor, self._bytes = descriptor, os.fstat(descriptor).st_size
        first = self._meta(0)
        self._page_bytes = first[2] if first else mmap.PAGESIZE
        if not (metas := [meta for meta in (first, self._meta(self._page_bytes)) if meta]):
            raise ValueError("its database has no sound beginning")
        self._buckets = dict(self._items(self._page(max(metas, key=lambda meta: meta[8])[4])))

    def bucket(self, name: bytes) -> Iterator[tuple[bytes, bytes]]:
        if data := self._buckets.get(name):
            root, before = _BUCKET.unpack_from(data)[0], b""
            for key, value in self._items(self._page(root) if root else data[_BUCKET.size :]):
                if key <= before:
                    raise ValueError("its database is out of order")
                yield (before := key), value

    def _meta(self, offset: int) -> tuple[int, ...] | None:
        data, checksum = os.pread(self._descriptor, _META.size, offset + _PAGE.size), 0xCBF29CE484222325
        for byte in data[:-8]:  # FNV-1a
            checksum = (checksum ^ byte) * 0x100000001B3 % 2**64
        return meta if (meta := _META.unpack(data))[-1] == checksum else None

    def _page(self, number: int) -> bytes:
        if (offset := number * self._page_bytes) < self._bytes:
            found, _, _, further = _PAGE.unpack(os.pread(self._descriptor, _PAGE.size, offset))
            if found == number and offset + (size := (further + 1) * self._page_bytes) <= self._bytes:
                return os.pread(self._descriptor, size, offset)
        raise ValueError("a page of its database is missing")

    def _items(self, page: bytes, depth: int = 0) -> Iterator[tuple[bytes, bytes]]:
        _, kind, count, _ = _PAGE.unpack_from(page)
        if kind not in (_IS_BRANCH, _IS_LEAF) or depth > MAX_DEPTH:
            raise ValueError("a page of its database is malformed")
        for at in range(_PAGE.size, _PAGE.size + count * _LEAF.size, _LEAF.size):
            if kind == _IS_BRANCH:
                yield from self._items(self._page(_BRANCH.unpack_from(page, at)[2]), depth + 1)
            else:
                _, offset, key_bytes, value_bytes = _LEAF.unpack_from(page, at)
                middle = at + offset + key_bytes
                yield page[at + offset : middle], page[middle : middle + value_bytes]
