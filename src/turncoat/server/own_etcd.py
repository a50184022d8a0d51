"""A node deletes the files that the queue has no use for. So it must be the queue of the node's own disk."""

from typing import Any

from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import ClusterError, Unavailable
from turncoat.ledger.etcd import TIMEOUT_S, Etcd, TransactionResult
from turncoat.ledger.quorum import old_values
from turncoat.ledger.replication.identity import DiskOwner
from turncoat.queue.table import Replaced


class OwnEtcd(Etcd):
    """Reads and writes nothing before the cluster that answers has proved to be that of the disk.

    Nor before its values have checksums: a node remembers what it reads, and writes it back.
    """

    def __init__(self, cluster: Cluster, machine: int, owner: DiskOwner) -> None:
        super().__init__(cluster, machine)
        self._owner, self._unchecked = owner, Etcd(cluster, machine)
        self._has_checksums = False

    def txn(self, *arguments: Any, **options: Any) -> TransactionResult:
        timeout_s = options.get("timeout_s", TIMEOUT_S)
        try:
            self._owner.confirm(self._unchecked, timeout_s)
        except ClusterError as error:
            raise Replaced(str(error)) from error
        if not (self._has_checksums or self._unchecked.get(old_values.DONE, timeout_s)):
            raise Unavailable(old_values.WAITING)
        self._has_checksums = True
        return super().txn(*arguments, **options)
