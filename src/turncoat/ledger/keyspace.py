"""What the ledger keeps in etcd, and under which keys. docs/operating/storage.md has the table.

etcd holds only a run's head, its newest commits and elections, and its resumes. The chain of hashes and
the keepers' logs carry the rest, so its size does not grow with the steps.
"""

import re
from typing import TypeVar

import msgspec
from msgspec import Struct

from turncoat.ledger.errors import ClusterError
from turncoat.ledger.etcd import (
    Condition,
    Entry,
    Found,
    Operation,
    delete_prefix,
    get_from,
    put,
    touch,
    version_is,
)
from turncoat.ledger.files.items import Commit
from turncoat.protocol.statements import Hash
from turncoat.spec.schema import StorageSpec

T = TypeVar("T")
ROOT = "ledger/1/"  # the number is the version of this layout
HEADS, KEEPERS = f"{ROOT}heads/", f"{ROOT}keepers/"
KEEPER_LIST = f"{KEEPERS}all"  # the numbers of the machines that are keepers
KEEPER_CHANGE = f"{KEEPERS}change"  # the rest of the `KeeperSet`, once they have changed
COMMITS_KEPT = 32  # for each run; a keeper whose log is further behind reads another keeper's
ELECTIONS_KEPT = 64  # for each run; a stall can have one every 1.5 s
MAX_UNLOGGED = COMMITS_KEPT // 2  # a keeper acknowledges no step further ahead of its own log
_RUN_ID = re.compile(r"[A-Za-z0-9][A-Za-z0-9_-]{0,99}")


class Head(Struct, frozen=True, tag=True):
    step: int
    record_hash: bytes


class Tombstone(Struct, frozen=True, tag=True):
    """Takes the place of a deleted run's head, so that a keeper that was away learns of it."""

    deleted_at: float  # on one machine's clock, so nothing goes by it


class Setup(Struct, frozen=True):
    genesis: Hash
    storage: StorageSpec


class Election(Struct, frozen=True):
    epoch: int
    leader: int
    step: int  # the last committed before it
    time: float  # on the leader's clock


class Resumes(Struct, frozen=True):
    """Where a job was started again. Each is written while its step is the head, so none comes later."""

    head: int
    after: frozenset[int]  # steps

    @property
    def starting(self) -> bool:
        """Whether nothing has been committed since the job was started, or started again."""
        return self.head == 0 or self.head in self.after


class RunKeys:
    def __init__(self, run_id: str) -> None:
        if not _RUN_ID.fullmatch(run_id):
            raise ValueError(f"a run's id is 1 to 100 letters, digits, - and _, not {run_id!r}")
        self.head = HEADS + run_id
        self.all = f"{ROOT}runs/{run_id}/"  # everything but the head
        self.setup = f"{self.all}setup"
        self.lead = f"{self.all}lead/"
        self.epoch = f"{self.lead}epoch"  # its version is the epoch
        self.beat = f"{self.lead}beat"  # its revision is the beat
        self.end = f"{self.lead}end"
        self.clock = f"{self.all}clock"
        self.scored = f"{self.all}scored"  # the last step whose scores are safe. It only grows
        self.held = f"{self.all}held"  # the step up to which hosts hold the window. It only grows
        self.commits = f"{self.all}commits/"
        self.hosts = f"{self.all}hosts/"
        self.elections = f"{self.all}elections/"
        self.resumes = f"{self.all}resumes/"
        self.phases = f"{self.all}phases/"

    def commit(self, step: int) -> str:
        return f"{self.commits}{step:08}"

    def commits_after(self, step: int) -> Operation:
        return get_from(self.commit(step + 1), self.commits)

    def unpack_commits(self, found: Found) -> dict[int, Commit]:
        return {int(entry.key.removeprefix(self.commits)): unpack(entry, Commit) for entry in found.entries}

    def note_scored(self, step: int) -> list[Operation]:
        return self.note(self.scored, step)

    def note(self, key: str, step: int) -> list[Operation]:
        """Keepers look at a run when its head has a new revision."""
        return [put(key, pack(step)), touch(self.head)]

    def barred(self, machine: int) -> str:
        """Exists while a job is paused or has left that machine, whose host may then not lead."""
        return f"{self.all}barred/{machine}"

    def ending(self, status: bytes) -> list[Operation]:
        """No step commits after these writes."""
        return [put(self.end, status), touch(self.head), delete_prefix(self.hosts)]

    def election(self, epoch: int) -> str:
        return f"{self.elections}{epoch:08}"

    def resume(self, step: int) -> str:
        return f"{self.resumes}{step:08}"


def incarnation_key(keeper: int) -> str:
    """Its version is the keeper's incarnation."""
    return f"{KEEPERS}{keeper}/incarnation"


def replaced_key(keeper: int) -> str:
    """The highest `replaced` of any machine that has been this keeper."""
    return f"{KEEPERS}{keeper}/replaced"


def check_place(keeper: int, mine: int, entry: Entry | None) -> int:
    """The number under `replaced_key`. Raises `ClusterError` if it is above this machine's."""
    highest = unpack(entry, int) if entry else 0
    if highest > mine:
        raise replaced_error(keeper)
    return highest


def replaced_error(keeper: int) -> ClusterError:
    return ClusterError(f"keeper {keeper} has been replaced, and this cluster file is out of date")


def still_incarnate(acks: dict[int, int]) -> list[Condition]:
    return [version_is(incarnation_key(keeper), incarnation) for keeper, incarnation in acks.items()]


def pack(value: object) -> bytes:
    return msgspec.msgpack.encode(value)


def unpack(entry: Entry, kind: type[T]) -> T:
    return msgspec.msgpack.decode(entry.value, type=kind)


_HEAD: msgspec.msgpack.Decoder[Head | Tombstone] = msgspec.msgpack.Decoder(Head | Tombstone)


def unpack_head(entry: Entry) -> Head | Tombstone:
    return _HEAD.decode(entry.value)
