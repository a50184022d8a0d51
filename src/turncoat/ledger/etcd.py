"""etcd's keys, transactions and membership, as far as the ledger and the queue use them.

Keys are text and values are bytes. Reads are linearizable. A write that raises `Unavailable` may
still have gone through, so read before you conclude anything from it.
Values are stored with a checksum. A member that answers with a wrong one is passed over for the next.
"""

from collections.abc import Callable, Collection, Iterator, Sequence
from enum import Enum, auto
from typing import Any, NamedTuple, TypeVar

import msgspec
from msgspec import Struct

from turncoat.ledger.checksums import bounds_of, with_checksum, without_checksum
from turncoat.ledger.cluster import Cluster
from turncoat.ledger.gateway import Gateway
from turncoat.ledger.quorum.database import Stored, Version, version_in
from turncoat.ledger.trust.relayed import Relayed

T = TypeVar("T")
Operation = dict[str, Any]
Condition = dict[str, Any]
TIMEOUT_S = 3.0
UNUSED_KEY = "unused"
MAX_OPERATIONS = 2048  # in one branch of a transaction
PAGE_KEYS = 500
PAGE_S = 20.0


class Entry(Struct, frozen=True):
    key_bytes: bytes = msgspec.field(name="key")
    value: bytes = b""
    version: int = 0  # how often it was written since it was created
    mod_revision: int = 0

    def __post_init__(self) -> None:
        msgspec.structs.force_setattr(self, "value", without_checksum(self.key_bytes, self.value))

    @property
    def key(self) -> str:
        return self.key_bytes.decode()


class Found(Struct, frozen=True):
    entries: list[Entry] = msgspec.field(name="kvs", default_factory=list)
    count: int = 0  # of the keys in the range, whatever their revision


class Effect(Enum):
    WON = auto()
    LOST = auto()
    UNKNOWN = auto()  # a repeat was refused, which its own first run may have caused

    def __bool__(self) -> bool:
        raise TypeError("an effect has three values")


class TransactionResult(NamedTuple):
    effect: Effect
    revision: int
    found: list[Found]  # for each read of the branch that ran
    cluster: str = ""  # etcd's id of it

    @property
    def has_won(self) -> bool:
        return self.effect is Effect.WON


class Member(Struct, frozen=True):
    id: str = msgspec.field(name="ID")  # in decimal
    name: str = ""  # empty until it has started
    peer_urls: list[str] = msgspec.field(name="peerURLs", default_factory=list)
    is_learner: bool = msgspec.field(name="isLearner", default=False)


class _Header(Struct):
    revision: int = 0
    member_id: str = ""
    cluster_id: str = ""


class _Page(Struct):
    kvs: list[Stored] = []
    more: bool = False


class _StatusReply(Struct):
    header: _Header
    leader: str = "0"


class _VersionReply(Struct):
    etcdcluster: str


class _Response(Struct):
    response_range: Found | None = None


class _TxnReply(Struct):
    header: _Header
    succeeded: bool = False
    responses: list[_Response] = []


class _MembersReply(Struct):
    members: list[Member] = []


REPLIES_TO_RUNS: dict[str, type] = {  # by path, for all that a run's processes ask
    "kv/txn": _TxnReply,
    "cluster/member/list": _MembersReply,
    "maintenance/status": _StatusReply,
    "maintenance/transfer-leadership": dict,
}


def read_reply(kind: type[T], body: bytes) -> T:
    return msgspec.json.decode(body, type=kind, strict=False)  # 64-bit numbers come as text


def _span(prefix: str) -> dict[str, bytes]:
    start = prefix.encode()
    return {"key": start, "range_end": start[:-1] + bytes([start[-1] + 1])}


def value_is(key: str, value: bytes) -> Condition:
    """False if the key does not exist. See `bounds_of` for the values that it can tell apart."""
    return {"key": key.encode(), "target": "VALUE", "value": value}


def _comparisons(condition: Condition) -> list[Condition]:
    if condition["target"] != "VALUE":
        return [condition]
    below, above = bounds_of(condition["value"])
    return [condition | {"result": "GREATER", "value": below}, condition | {"result": "LESS", "value": above}]


def version_is(key: str, version: int) -> Condition:
    """A key that does not exist has version 0."""
    return {"key": key.encode(), "target": "VERSION", "version": version}


def exists(key: str) -> Condition:
    return version_is(key, 0) | {"result": "GREATER"}


def revision_is(key: str, mod_revision: int) -> Condition:
    """A key that does not exist has revision 0."""
    return {"key": key.encode(), "target": "MOD", "mod_revision": mod_revision}


def get(key: str) -> Operation:
    return {"request_range": {"key": key.encode()}}


def get_prefix(prefix: str, min_mod_revision: int = 0) -> Operation:
    return {"request_range": {**_span(prefix), "min_mod_revision": min_mod_revision}}


def get_from(key: str, prefix: str, limit: int = 0) -> Operation:
    """Of the keys with the prefix, this one and those after it: all, or the first `limit`."""
    return {"request_range": {**_span(prefix), "key": key.encode(), "limit": limit}}


def put(key: str, value: bytes) -> Operation:
    return {"request_put": {"key": key.encode(), "value": with_checksum(key.encode(), value)}}


def touch(key: str) -> Operation:
    """Give a key that exists a new revision."""
    return {"request_put": {"key": key.encode(), "ignore_value": True}}


def delete(key: str) -> Operation:
    return {"request_delete_range": {"key": key.encode()}}


def delete_prefix(prefix: str) -> Operation:
    return {"request_delete_range": _span(prefix)}


class Etcd:
    """Blocking and thread-safe. It asks the member of `machine` first, or with `only` no other.

    A client on a machine that is no keeper counts as one of a crowd, and is patient, unless it is `urgent`.
    """

    def __init__(
        self, cluster: Cluster, machine: int | None = None, only: bool = False, urgent: bool = False
    ) -> None:
        self._cluster, self._machine, self._only, self._urgent = cluster, machine, only, urgent
        self._learned, self._asked = cluster.learned.keeper_set, self._to_ask()
        self._way = self._open()

    @property
    def _gateway(self) -> Relayed | Gateway:
        """To the keepers of the moment. Those that are joining or leaving may be all that is left of etcd."""
        if (learned := self._cluster.learned.keeper_set) is not self._learned:
            if (asked := self._to_ask()) != self._asked:
                self._asked, before = asked, self._way
                self._way = self._open()
                before.close()
            self._learned = learned
        return self._way

    def _to_ask(self) -> list[int]:
        machine = self._machine
        return [machine] if self._only and machine is not None else self._cluster.holders_from(machine)

    def _open(self) -> Relayed | Gateway:
        cluster, is_few = self._cluster, self._urgent or self._machine in (None, *self._asked)
        way = Relayed if cluster.relay else Gateway
        return way(cluster, self._asked, 1 if is_few else len(cluster.machines))

    def txn(
        self,
        when: Sequence[Condition],
        then: Sequence[Operation],
        otherwise: Sequence[Operation] = (),
        *,
        repeatable: bool = False,
        timeout_s: float = TIMEOUT_S,
    ) -> TransactionResult:
        """Run `then` if all conditions hold, else `otherwise`.

        A `repeatable` transaction rides out a failing member, but may run more than once, and the
        answer may be that of a repeat which found the first run's writes. Its effect is then unknown.
        """
        compare = [each for condition in when for each in _comparisons(condition)]
        request = {"compare": compare, "success": then, "failure": otherwise}
        sent: list[None] = []
        reply = self._call("kv/txn", request, _TxnReply, timeout_s, repeatable, lambda: sent.append(None))
        found = [each.response_range for each in reply.responses if each.response_range is not None]
        refused = Effect.UNKNOWN if repeatable and len(sent) != 1 else Effect.LOST  # a relay tells of none
        effect = Effect.WON if reply.succeeded else refused
        return TransactionResult(effect, reply.header.revision, found, reply.header.cluster_id)

    def write(self, when: Sequence[Condition], then: Sequence[Operation]) -> Effect:
        """A repeatable `txn` of puts and deletes. A refused repeat has won if all is as it would leave it."""
        puts = [each["request_put"] for each in then if "value" in each.get("request_put", ())]
        values = {put["key"]: without_checksum(put["key"], put["value"]) for put in puts}
        gone = [{"request_range": each["request_delete_range"]} for each in then if "request_put" not in each]
        result = self.txn(when, then, [*(get(key.decode()) for key in values), *gone], repeatable=True)
        stored = {entry.key_bytes: entry.value for found in result.found for entry in found.entries}
        return Effect.WON if result.effect is Effect.UNKNOWN and stored == values else result.effect

    def read(self, *reads: Operation, timeout_s: float = TIMEOUT_S) -> TransactionResult:
        """Several reads at one revision."""
        return self.txn((), reads, repeatable=True, timeout_s=timeout_s)

    def read_surely(self, *reads: Operation) -> TransactionResult:
        """A member that has been paused can answer a plain read with old values (etcd's issue 20418).

        A transaction with a write goes through the log, and this one's changes nothing.
        """
        return self.txn((), [*reads, delete(UNUSED_KEY)], repeatable=True)

    def read_locally(self, *reads: Operation, timeout_s: float = TIMEOUT_S) -> TransactionResult:
        """Committed but perhaps old values, from a member that needs no quorum to answer."""
        stale = [{"request_range": {**read["request_range"], "serializable": True}} for read in reads]
        return self.read(*stale, timeout_s=timeout_s)

    def get(self, key: str, timeout_s: float = TIMEOUT_S) -> Entry | None:
        return next(iter(self.read(get(key), timeout_s=timeout_s).found[0].entries), None)

    def range(self, prefix: str, min_mod_revision: int = 0) -> list[Entry]:
        return self.read(get_prefix(prefix, min_mod_revision)).found[0].entries

    def everything(self, revision: int, start: bytes = b"\0") -> Iterator[Stored]:
        """Every key from `start` on as of a recent revision, unchecked."""
        page, key = _Page(more=True), start
        while page.more:
            limit, timeout_s = (PAGE_KEYS, PAGE_S) if page.kvs else (1, TIMEOUT_S)
            request = {"key": key, "range_end": b"\0", "limit": limit, "revision": revision}
            page = self._call("kv/range", request, _Page, timeout_s, True)
            yield from page.kvs
            key = page.kvs[-1].key + b"\0" if page.kvs else key

    def put(self, key: str, value: bytes) -> None:
        self.txn((), [put(key, value)])

    def delete(self, key: str) -> None:
        self.txn((), [delete(key)])

    def members(self) -> list[Member]:
        """The membership as one member knows it, which may be behind."""
        return self._call("cluster/member/list", {}, _MembersReply, TIMEOUT_S, True).members

    def add_learner(self, peer_url: str) -> list[Member]:
        request = {"peerURLs": [peer_url], "isLearner": True}
        return self._call("cluster/member/add", request, _MembersReply, TIMEOUT_S, False).members

    def promote(self, member: Member) -> None:
        self._call("cluster/member/promote", {"ID": member.id}, _MembersReply, TIMEOUT_S, False)

    def move(self, member: Member, peer_url: str) -> None:
        request = {"ID": member.id, "peerURLs": [peer_url]}
        self._call("cluster/member/update", request, _MembersReply, TIMEOUT_S, False)

    def remove(self, member: Member) -> None:
        self._call("cluster/member/remove", {"ID": member.id}, _MembersReply, TIMEOUT_S, False)

    def shun(self, keepers: Collection[int]) -> None:
        """Ask these members only when the others keep us waiting."""
        self._gateway.shunned = keepers

    def leads(self) -> bool:
        """Whether the member that answers leads etcd."""
        status = self._call("maintenance/status", {}, _StatusReply, TIMEOUT_S, True)
        return status.header.member_id == status.leader

    def cluster_version(self) -> Version:
        """The lowest that its members run. It never falls."""
        reply = read_reply(_VersionReply, self._gateway.call("/version", b"", TIMEOUT_S, True))
        return version_in(reply.etcdcluster)

    def hand_over(self, member: Member) -> None:
        """Only the member that leads accepts this."""
        self._call("maintenance/transfer-leadership", {"targetID": member.id}, dict, TIMEOUT_S, False)

    def close(self) -> None:
        self._way.close()

    def _call(
        self,
        path: str,
        request: object,
        kind: type[T],
        timeout_s: float,
        repeatable: bool,
        on_sending: Callable[[], object] = lambda: None,
    ) -> T:
        if isinstance(gateway := self._gateway, Relayed):
            return read_reply(kind, gateway.call(path, request, timeout_s, repeatable))
        replies: list[T] = []

        def decode(body: bytes) -> None:
            replies.append(read_reply(kind, body))

        body = msgspec.json.encode(request)
        gateway.call(f"/v3/{path}", body, timeout_s, repeatable, decode, on_sending)
        return replies[0]
