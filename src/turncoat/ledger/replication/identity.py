"""Whose a keeper's disk is. Nothing on it is started, rewritten or deleted before that is checked.

`keeper/identity` names the machine, the cluster's keepers, etcd's id of the cluster, and the keeper's
last incarnation. A disk of 0.4.0 or before has no such file yet, and its etcd folder tells all but the
keepers. So there is nothing to migrate.
"""

import contextlib
import secrets
from pathlib import Path

import msgspec
from msgspec import Struct

from turncoat.ledger import etcd, known_keepers
from turncoat.ledger.checksums import with_checksum, without_checksum
from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import ClusterError
from turncoat.ledger.etcd import Entry, Etcd
from turncoat.ledger.keyspace import KEEPER_LIST, incarnation_key, pack
from turncoat.ledger.quorum.database import Stored, read_database
from turncoat.ledger.quorum.member import keeper_named
from turncoat.ledger.quorum.wal import read_disk
from turncoat.system.files import write_atomically

FILE = "keeper/identity"
CLAIM_BYTES, CLAIMS_KEPT = 8, 64
UNTOUCHED = "Nothing on it was changed. Start this machine on its own folder, or on an empty one"
FIXED = "`keeper` cannot change by hand. Use `turncoat set-keepers` or `replace-keeper`, and copy the file"


class Identity(Struct, frozen=True, kw_only=True):
    machine: int | None
    cluster: str  # etcd's id of it
    keepers: list[int] | None = None
    incarnation: int = 0
    claim: bytes = b""


class DiskOwner:
    """For a machine that is to use `folder`. Raises `ClusterError` if that is plainly another's.

    The `cluster` gets the keepers that the disk remembers, and then those that etcd names.
    """

    def __init__(self, cluster: Cluster, machine: int, folder: Path) -> None:
        self._cluster, self._machine, self._folder = cluster, machine, folder
        self._found = found = _read_identity(folder)
        self._cluster_id = ""  # once confirmed
        self._unchanged = None if cluster.former_keepers else cluster.keepers  # by a file without a change
        if found and found.machine not in (None, machine):
            raise ClusterError(f"{folder} is the disk of keeper {found.machine}, not {machine}. {UNTOUCHED}")
        known = known_keepers.remembered(cluster, folder) or known_keepers.in_database(folder)
        may_differ = self._unchanged is None or (known and known.version > 1)
        if (
            found
            and not may_differ
            and not (machine in cluster.keepers and found.keepers in (None, cluster.keepers))
        ):
            raise ClusterError(
                f"{folder} is the disk of a keeper{f' among {found.keepers}' * bool(found.keepers)}, and "
                f"{cluster.path} has the keepers {cluster.keepers}. {FIXED}. If the file is right, the "
                f"folder is wrong. {UNTOUCHED}"
            )
        if known:
            known_keepers.take_if_later(cluster, known)

    @property
    def has_served(self) -> bool:
        return bool(self._found or self._cluster_id)

    def confirm(self, client: Etcd, timeout_s: float = etcd.TIMEOUT_S) -> None:
        """Raises `ClusterError` unless the running cluster is this disk's, and knows all that it does."""
        if self._cluster_id:
            return
        reads = etcd.get(incarnation_key(self._machine)), *known_keepers.READS
        result, found = client.read(*reads, timeout_s=timeout_s), self._found
        if found and found.cluster != result.cluster:
            raise ClusterError(f"{self._folder} is a disk of another cluster. {UNTOUCHED}")
        if self._is_ahead(result.found[0].entries) and self._is_ahead(
            client.read_surely(reads[0]).found[0].entries
        ):
            raise ClusterError(
                f"{self._folder} has a history that the running keepers do not know: it is of a copy of this "
                "cluster, or most of the others have old disks. In that case stop them at once, and give "
                f"them their current disks. {UNTOUCHED}"
            )
        if not (told := known_keepers.set_in(result.found[1:])):
            if self._machine in self._cluster.keepers:
                write = etcd.put(KEEPER_LIST, pack(self._cluster.keepers))
                client.txn([etcd.version_is(KEEPER_LIST, 0)], [write], repeatable=True, timeout_s=timeout_s)
        elif told.version == 1 and self._unchanged not in (None, told.keepers):
            raise ClusterError(
                f"this cluster's keepers are {told.keepers}, and {self._cluster.path} has "
                f"{self._unchanged}. {FIXED}"
            )
        known_keepers.learn(self._cluster, client, result.found[1:])
        self._cluster_id = result.cluster

    def raise_incarnation(self, client: Etcd, timeout_s: float = etcd.TIMEOUT_S) -> int:
        """Raise it past the value read, which a late repeat of the transaction cannot do again."""
        self.confirm(client, timeout_s)
        key, claim = incarnation_key(self._machine), secrets.token_bytes(CLAIM_BYTES)
        entry = client.get(key, timeout_s)
        while not entry or not entry.value.startswith(claim):  # the first read may be an old one
            seen, earlier = (entry.version, entry.value) if entry else (0, b"")
            writes = [etcd.put(key, (claim + earlier)[: CLAIMS_KEPT * CLAIM_BYTES]), etcd.get(key)]
            result = client.txn(
                [etcd.version_is(key, seen)], writes, [etcd.get(key)], repeatable=True, timeout_s=timeout_s
            )
            (entry,) = result.found[0].entries
        identity = Identity(
            machine=self._machine,
            cluster=self._cluster_id,
            keepers=self._cluster.keepers,
            incarnation=entry.version,
            claim=claim,
        )
        with contextlib.suppress(OSError):  # an older one is true as well, and a full disk must still vote
            write_atomically(self._folder / FILE, with_checksum(FILE.encode(), pack(identity)))
        return entry.version

    def _is_ahead(self, entries: list[Entry]) -> bool:
        """Whether etcd's claims, which are the newest first, leave out the last one of this disk."""
        if not self._found or not self._found.incarnation:
            return False
        since = (entries[0].version if entries else 0) - self._found.incarnation
        return since < 0 or entries[0].value[since * CLAIM_BYTES :][:CLAIM_BYTES] not in (
            b"",
            self._found.claim,
        )


def _read_identity(folder: Path) -> Identity | None:
    with contextlib.suppress(OSError, ValueError):
        data = without_checksum(FILE.encode(), (folder / FILE).read_bytes())
        return msgspec.msgpack.decode(data, type=Identity)
    if not (disk := read_disk(folder / "etcd")) or not disk.has_history:
        return None
    machine, last = keeper_named(disk.name), Stored(b"")
    if machine is not None and not disk.damage:
        with contextlib.suppress(OSError, ValueError):
            last = read_database(folder / "etcd").entries.get(incarnation_key(machine).encode(), last)
    claim = last.value[:CLAIM_BYTES]
    return Identity(machine=machine, cluster=disk.cluster, incarnation=last.version, claim=claim)
