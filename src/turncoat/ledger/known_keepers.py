"""Where every process learns who the keepers are.

etcd has the truth. A machine remembers the last that it has heard, since keepers that start without a quorum
must know whom to wait for. While etcd does not answer, the latest word of any keeper counts. The cluster file
only says where to begin asking. What is learned goes into the process's `Cluster`, which all its parts share.
"""

import contextlib
import threading
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from turncoat.ledger import etcd
from turncoat.ledger.checksums import with_checksum, without_checksum
from turncoat.ledger.cluster import Cluster, KeeperSet
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.etcd import Condition, Entry, Etcd, Found, Operation
from turncoat.ledger.keyspace import KEEPER_CHANGE, KEEPER_LIST, pack, unpack
from turncoat.ledger.network.calls import Keepers
from turncoat.ledger.network.messages import Report
from turncoat.ledger.quorum.database import read_database
from turncoat.system.files import write_atomically

# One for each process, so that the slower of the two undoes nothing.
OF_KEEPER, OF_NODE = "keeper/keepers", "node/keepers"
READS = (etcd.get(KEEPER_LIST), etcd.get(KEEPER_CHANGE))
_learning = threading.Lock()


def set_in(found: Sequence[Found]) -> KeeperSet | None:
    """From the answers to `READS`. None in a cluster that is just beginning."""
    listed, change = (next(iter(each.entries), None) for each in found)
    if not listed:
        return None
    rest = unpack(change, KeeperSet) if change else KeeperSet([])
    return replace(rest, keepers=unpack(listed, list[int]), version=listed.version)


def storing(known: KeeperSet) -> tuple[list[Condition], list[Operation]]:
    """The part of a transaction that puts it in the place of the version before."""
    writes = [etcd.put(KEEPER_LIST, pack(known.keepers)), etcd.put(KEEPER_CHANGE, pack(known))]
    return [etcd.version_is(KEEPER_LIST, known.version - 1)], writes


def learn(cluster: Cluster, client: Etcd, found: Sequence[Found] | None = None) -> KeeperSet:
    """From etcd, or from what it has `found` for `READS`. Raises `Unavailable`."""
    told = set_in(client.read(*READS).found if found is None else found)
    if told and not take_if_later(cluster, told) and told != (known := cluster.keeper_set):
        told = set_in(client.read_surely(*READS).found)  # it was an old answer, or a backup was restored
        with _learning:
            if told and cluster.keeper_set is known:
                cluster.follow(told)
    return cluster.keeper_set


def hear(cluster: Cluster, reports: Iterable[Report]) -> bool:
    """Whether any of these keepers knew better."""
    latest = latest_of(each.keeper_set for each in reports)
    return bool(latest and take_if_later(cluster, latest))


def ask_around(cluster: Cluster) -> None:
    """The keepers as known, and those that the cluster file has or had."""
    listed = enumerate(cluster.as_in_file())
    asked = {*cluster.all_keepers, *(index for index, each in listed if each.keeper or each.was_keeper)}
    with contextlib.closing(Keepers(cluster)) as keepers:
        hear(cluster, keepers.reports(sorted(asked)).values())


def find_out(cluster: Cluster) -> bool:
    """For a command, which has nothing but a cluster file. Returns whether etcd has answered."""
    ask_around(cluster)
    with contextlib.suppress(Unavailable), contextlib.closing(Etcd(cluster)) as client:
        learn(cluster, client)
        return True
    return False


def latest_of(sets: Iterable[KeeperSet | None]) -> KeeperSet | None:
    return max(filter(None, sets), key=lambda each: each.version, default=None)


def remembered(cluster: Cluster, folder: Path) -> KeeperSet | None:
    """What this disk has heard last."""
    return latest_of(_read(cluster, folder / name) for name in (OF_KEEPER, OF_NODE))


def in_database(folder: Path) -> KeeperSet | None:
    """By a stopped member, for a disk that remembers nothing: one of 0.8.0, or from before a new secret."""
    with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
        stored = read_database(folder / "etcd").entries
        pairs = ((key, stored.get(key)) for key in (KEEPER_LIST.encode(), KEEPER_CHANGE.encode()))
        return set_in([Found([Entry(key, each.value, each.version)] if each else []) for key, each in pairs])
    return None


def recall(cluster: Cluster, folder: Path) -> None:
    if known := remembered(cluster, folder):
        take_if_later(cluster, known)


class Memory:
    """One process's file. Its checksum covers the cluster's secret, so another cluster's counts as none."""

    def __init__(self, cluster: Cluster, path: Path) -> None:
        self._cluster, self._path = cluster, path
        self.kept = _read(cluster, path)

    def keep(self) -> None:
        """Call it often. A full disk just keeps the older one."""
        if (known := self._cluster.keeper_set).version and (known != self.kept or not self._path.exists()):
            with contextlib.suppress(OSError):
                write_atomically(self._path, with_checksum(self._cluster.secret, pack(known)))
                self.kept = known


def take_if_later(cluster: Cluster, told: KeeperSet) -> bool:
    with _learning:
        if is_later := told.version > cluster.keeper_set.version:
            cluster.follow(told)
    return is_later


def _read(cluster: Cluster, path: Path) -> KeeperSet | None:
    with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
        return msgspec.msgpack.decode(without_checksum(cluster.secret, path.read_bytes()), type=KeeperSet)
    return None
