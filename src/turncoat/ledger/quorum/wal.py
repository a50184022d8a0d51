"""Reading a stopped etcd member's disk: how far its log goes, and who votes according to it.

The layout is that of etcd's `wal` and `snap` packages. A segment is a row of frames, each a length
and a protobuf record whose checksum continues that of the record before. All data is summed, but
only the tail is decoded, unless it fails to reach back to the newest snapshot.

A crash can tear the last write, which leaves a sector of it zero. Any other wrong record is rot, and so is
a log that ends before what the database has applied. See journal/etcd-log-rot.md.
"""

import contextlib
import errno
import os
import re
import struct
import sys
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import google_crc32c
from msgspec import Struct, field, json

from turncoat.ledger.errors import ROT, Unavailable
from turncoat.ledger.quorum.database import Database, read_database
from turncoat.ledger.quorum.old_values import lost_value
from turncoat.ledger.quorum.protobuf import BYTES, Message, encode_numbers
from turncoat.system.files import sync

_ROTTEN, _METADATA, _ENTRY, _STATE, _CHECKSUM, _SNAPSHOT = -1, 1, 2, 3, 4, 5  # kinds of record
_BEFORE_DATA = re.compile(rb"(?:[\x08\x10\x1a][\x80-\xff]*[\x00-\x7f]){3}")  # its kind, checksum and size
_CONFIGURATION = 1  # a kind of entry
_ADD_VOTER, _REMOVE, _ADD_LEARNER = 0, 1, 3  # kinds of configuration change
_LENGTH = struct.Struct("<Q")
_LENGTH_MASK = (1 << 56) - 1  # the top byte counts the padding
_OPENING_RECORDS = 3  # the checksum so far, the metadata, and a state or a snapshot
SEGMENT_BYTES, SECTOR_BYTES = 64_000_000, 512
TAIL_RECORDS = 16_000  # nearly always reaches back to the newest snapshot
BOOTSTRAP_TERM = 1  # of the entries that a new member writes by itself, before any election
DAMAGE_NAME = "damaged"  # a file that says how the other members found the database to differ

Stamp = frozenset[tuple[Path, int, int, int]]


class Disk(Struct, frozen=True, kw_only=True):
    member: str  # ids are in decimal, as the gateway gives them
    term: int  # of the last entry
    index: int
    commit: int  # the last index that it knows to be committed
    voters: frozenset[str]  # as of `commit`
    current_term: int = 0  # the highest that it has heard of
    cluster: str = ""  # etcd's id of it
    known: frozenset[str] = frozenset()  # every member that there has been
    name: str = ""  # the member's
    peer_url: str = ""  # at which the others know it, by its database
    logged_url: str = ""  # and by its snapshot and its log
    damage: str = ""  # what is wrong with its log or its database, if anything
    lacks_entries: bool = False  # its log has lost some that it once had

    @property
    def rank(self) -> tuple[int, int]:
        return self.term, self.index

    @property
    def has_history(self) -> bool:
        return self.term > BOOTSTRAP_TERM

    def is_akin(self, other: "Disk") -> bool:
        """Whether one's history may be the beginning of the other's.

        Every start brings a member with a new id. So two copies of a cluster that have both run each have
        a voter of which the other has never heard.
        """
        heard = self.voters <= other.known | other.voters or other.voters <= self.known | self.voters
        return self.cluster == other.cluster and heard


class _Members(NamedTuple):
    voters: frozenset[int] = frozenset()
    learners: frozenset[int] = frozenset()


class _Node(Struct, rename="pascal"):
    """Of the tree in a snapshot, which etcd calls its v2 store."""

    root: "_Node | None" = None
    children: "dict[str, _Node] | None" = None
    value: str = ""


class _Context(Struct, rename="camel"):
    """What etcd adds to a configuration change."""

    is_promote: bool = False
    urls: list[str] | None = field(name="peerURLs", default=None)


def _frames(segment: bytes) -> list[slice]:
    frames, at, end = [], 0, len(segment)
    while at + _LENGTH.size <= end and (length := _LENGTH.unpack_from(segment, at)[0]):
        start, size = at + _LENGTH.size, length & _LENGTH_MASK
        at = start + size + (length >> 56 & 7)
        if at <= end:
            frames.append(slice(start, start + size))
    return frames


class _Record(NamedTuple):
    kind: int
    data: bytes
    checksum: int  # of the segment up to here
    end: int  # the offset of the next frame


def _padded(size: int) -> int:
    return -(-size // _LENGTH.size) * _LENGTH.size


def _records(segment: Path, most: int) -> Iterator[_Record]:
    """A segment's opening records and its last `most`. They end before a torn one, and with a rotten one."""
    written = segment.read_bytes()  # mapped, a bad sector would be a signal
    frames, checksum = _frames(written), 0
    skipped = range(_OPENING_RECORDS, len(frames) - most)
    for number, frame in enumerate(frames):
        if number in skipped and (header := _BEFORE_DATA.match(written, frame.start, frame.stop)):
            checksum = google_crc32c.extend(checksum, written[header.end() : frame.stop])
            continue
        try:
            record = Message(written[frame])
        except ValueError:
            record = Message(b"")
        kind, claimed, data = record.number(1), record.number(2), record.data(3)
        checksum = claimed & 0xFFFFFFFF if kind == _CHECKSUM else google_crc32c.extend(checksum, data)
        end = _padded(frame.stop)
        if checksum != claimed or not _METADATA <= kind <= _SNAPSHOT:
            cuts = [frame.start, *range((frame.start // SECTOR_BYTES + 1) * SECTOR_BYTES, end, SECTOR_BYTES)]
            if all(any(written[start:stop]) for start, stop in pairwise([*cuts, end])):
                yield _Record(_ROTTEN, b"", checksum, end)
            return
        yield _Record(kind, data, checksum, end)


def _read_snapshot(path: Path) -> tuple[int, int, _Members, bytes]:
    """A snapshot's term, index, members and tree."""
    wrapper = Message(path.read_bytes())
    if google_crc32c.value(wrapper.data(2)) != wrapper.number(1):
        raise ValueError("a snapshot does not match its checksum")
    metadata = Message(Message(wrapper.data(2)).data(2))
    ids = Message(metadata.data(1)).numbers
    members = _Members(frozenset(ids.get(1, [])), frozenset(ids.get(2, [])))
    return metadata.number(3), metadata.number(2), members, Message(wrapper.data(2)).data(1)


def _url_in_tree(tree: bytes, member: int) -> str:
    node = json.decode(tree or b"{}", type=_Node).root
    for name in ("0", "members", f"{member:x}", "raftAttributes"):
        node = node and (node.children or {}).get(name)
    return _url_in(node.value) if node else ""


def _url_in(context: str | bytes) -> str:
    return "".join(json.decode(context or b"{}", type=_Context).urls or ())


def _read_disk(member_folder: Path, database: Database, most: int) -> Disk | None:
    segments = sorted((member_folder / "wal").glob("*.wal"))
    if not segments:
        return None
    sync(segments[-1])  # what is ranked now must still be there after a power loss
    member = cluster = commit = current_term = 0
    markers: list[tuple[int, int]] = []  # the index and term of each snapshot
    entries: list[bytes] = []
    rot = ""
    for segment in segments:
        for kind, data, _, _ in _records(segment, most):
            if kind == _ENTRY:
                entries.append(data)
            elif kind == _STATE:
                current_term, commit = Message(data).number(1), Message(data).number(3)
            elif kind == _SNAPSHOT:
                marker = Message(data)
                markers.append((marker.number(1), marker.number(2)))
            elif kind == _METADATA:
                member, cluster = Message(data).number(1), Message(data).number(2)
            elif kind == _ROTTEN:
                rot = f"a record in its log {segment.name} is corrupt"
    last, members, url = (0, 0), _Members(), ""
    for index, term in sorted(markers, reverse=True):
        path = member_folder / "snap" / f"{term:016x}-{index:016x}.snap"
        if index <= commit and path.exists():
            term, index, members, tree = _read_snapshot(path)
            last, url = (term, index), _url_in_tree(tree, member)
            break
    tail = _entries_after(last[1], entries)
    if not member or any(entry.number(3) != index for index, entry in enumerate(tail, last[1] + 1)):
        return None
    if last[1] + len(tail) < commit:
        return None
    known = set(members.voters)
    for entry in tail:
        last = entry.number(2), entry.number(3)
        if entry.number(1) == _CONFIGURATION and entry.number(3) <= commit:
            members = _members_after(members, change := Message(entry.data(4)))
            known |= members.voters
            if change.number(3) == member:
                url = _url_in(change.data(4)) or url
    if last[1] < database.applied:
        rot = rot or f"its log ends at entry {last[1]}, and its database has applied {database.applied}"
    return Disk(
        member=str(member),
        term=last[0],
        index=last[1],
        commit=commit,
        voters=frozenset(map(str, members.voters)),
        current_term=current_term,
        cluster=str(cluster),
        known=frozenset([*map(str, known), *database.names]),
        name=database.names.get(str(member), ""),
        peer_url=database.urls.get(str(member), ""),
        logged_url=url,
        damage=rot or database.damage,
        lacks_entries=bool(rot),
    )


def _members_after(members: _Members, change: Message) -> _Members:
    """A promotion that lost a race with its member's removal is in the log too, but etcd rejects it."""
    (voters, learners), kind, member = members, change.number(2), change.number(3)
    if kind == _REMOVE:
        return _Members(voters - {member}, learners - {member})
    if kind == _ADD_LEARNER:
        return _Members(voters, learners | {member})
    if kind == _ADD_VOTER and (
        member in learners or not json.decode(change.data(4), type=_Context).is_promote
    ):
        return _Members(voters | {member}, learners - {member})
    return members


def _entries_after(index: int, written: list[bytes]) -> list[Message]:
    """The log past `index`. An entry replaces any written earlier at its index or beyond."""
    tail: list[Message] = []
    for data in reversed(written):
        entry = Message(data)
        if entry.number(3) <= index:
            break
        if not tail or entry.number(3) < tail[-1].number(3):
            tail.append(entry)
    return tail[::-1]


def logged_entries(data_folder: Path, after: int = 0, most: int = sys.maxsize) -> list[Message]:
    """Those past an index, among the last `most` records of each segment."""
    segments = sorted(data_folder.glob("member/wal/*.wal"))
    written = [each.data for path in segments for each in _records(path, most) if each.kind == _ENTRY]
    return _entries_after(after, written)


def logged_puts(data_folder: Path, after: int) -> Iterator[tuple[bytes, bytes]]:
    """The keys and values that the transactions at the end of the log write, if they succeed."""
    for entry in logged_entries(data_folder, after, TAIL_RECORDS):
        if entry.number(1) != _CONFIGURATION:
            for operation in Message(Message(entry.data(4)).data(6)).parts.get(2, []):
                put = Message(Message(operation).data(2))
                yield put.data(1), put.data(2)


def commit_whole_log(data_folder: Path, disk: Disk) -> None:
    """Mark every entry of a stopped member's log as committed. Safe only for the highest log of all.

    etcd does not sync the index of its last commit, and discards what lies past it when it is made
    to go on alone.
    """
    _add_state(data_folder, disk, disk.term, disk.index)


def raise_commit(data_folder: Path, disk: Disk, commit: int) -> None:
    """As if a stopped member had heard of this commit. Safe only if its log has every committed entry."""
    _add_state(data_folder, disk, disk.term, commit)


def raise_term(data_folder: Path, disk: Disk, term: int) -> None:
    """As if a stopped member had heard of this term, so that it follows no leader of an earlier one."""
    _add_state(data_folder, disk, term, disk.commit)


def _add_state(data_folder: Path, disk: Disk, least_term: int, commit: int) -> None:
    segment = max(data_folder.glob("member/wal/*.wal"))
    records = list(_records(segment, TAIL_RECORDS))
    if not (now := usable(read_disk(data_folder), 1)) or now.rank != disk.rank:
        raise Unavailable(f"etcd's log in {data_folder} is damaged")
    old = Message(next((record.data for record in reversed(records) if record.kind == _STATE), b""))
    term, vote = (least_term, 0) if least_term > old.number(1) else (old.number(1), old.number(2))
    state = encode_numbers(1 << 3, term, 2 << 3, vote, 3 << 3, commit)
    checksum = google_crc32c.extend(records[-1].checksum, state)
    record = encode_numbers(1 << 3, _STATE, 2 << 3, checksum, 3 << 3 | BYTES, len(state)) + state
    padding = _padded(len(record)) - len(record)
    length = len(record) | ((0x80 | padding) << 56 if padding else 0)
    with segment.open("r+b") as file:
        file.truncate(records[-1].end)  # anything after is torn
        file.seek(records[-1].end)
        file.write(_LENGTH.pack(length) + record + bytes(padding))
    sync(segment)


def release_space(data_folder: Path) -> None:
    """Free the 128 MB that etcd sets aside for its log, most of a small run's folder. It must be stopped."""
    for unused in data_folder.glob("member/wal/*.tmp"):
        unused.unlink()
    for segment in sorted(data_folder.glob("member/wal/*.wal"))[-1:]:
        with segment.open("r+b") as file:
            written = file.read()
            end = max((_padded(frame.stop) for frame in _frames(written)), default=0)
            if written.endswith(bytes(len(written) - end)):
                file.truncate(end)


def reserve_space(data_folder: Path) -> None:
    """Give back what `release_space` took, so that etcd can go on writing when the disk is full."""
    for segment in sorted(data_folder.glob("member/wal/*.wal"))[-1:]:
        with segment.open("r+b") as file:
            os.posix_fallocate(file.fileno(), 0, SEGMENT_BYTES)


def stamp_of(data_folder: Path) -> Stamp:
    """Differs once a file was written, added, removed or swapped. No copy can keep a time of change."""
    files = []
    for path in data_folder.glob("member/*/*"):
        with contextlib.suppress(OSError):
            status = path.stat()
            files.append((path, status.st_ino, status.st_size, status.st_ctime_ns))
    return frozenset(files)


def read_disk(data_folder: Path) -> Disk | None:
    """None if the folder holds no member, or one that cannot be read."""
    folder = data_folder / "member"
    try:
        database = read_database(data_folder)
        database = database._replace(damage=database.damage or lost_value(database.entries))
    except (ValueError, OSError) as error:
        if isinstance(error, OSError) and error.errno not in (*ROT, errno.ENOENT):
            raise
        database = Database(damage=f"its database cannot be read: {error}")
    try:
        with contextlib.suppress(FileNotFoundError):
            database = database._replace(damage=(data_folder / DAMAGE_NAME).read_text())
        return _read_disk(folder, database, TAIL_RECORDS) or _read_disk(folder, database, sys.maxsize)
    except (ValueError, FileNotFoundError):
        return None
    except OSError as error:
        if error.errno not in ROT:
            raise
        return None


def usable(disk: Disk | None, keepers: int) -> Disk | None:
    """A damaged one counts as empty. The only keeper's starts on a whole log, and refuses damaged values."""
    return None if disk and disk.damage and (keepers > 1 or disk.lacks_entries) else disk
