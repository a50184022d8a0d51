"""After an orderly stop of most keepers, the runs that were under way resume. After a crash they do not.

A keeper's node marks it as it stops, and the keeper clears that mark before it acknowledges anything again.
So no step commits between the stop and the first clearing, whichever hosts stayed up, and the heads of that
moment are those behind which the gap lies.
"""

from collections.abc import Sequence

from turncoat.ledger import etcd
from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.etcd import Condition, Effect, Etcd, Operation
from turncoat.ledger.keyspace import KEEPERS, Head, RunKeys, pack, unpack, unpack_head


def stop_key(keeper: int) -> str:
    """The runs that were under way when it was told to stop. None once it is back."""
    return f"{KEEPERS}{keeper}/stopped"


def mark_stopped(client: Etcd, keeper: int, runs: Sequence[str]) -> None:
    entry = client.get(key := stop_key(keeper))
    unchanged = etcd.revision_is(key, entry.mod_revision if entry else 0)
    client.txn([unchanged], [etcd.put(key, pack(runs))], repeatable=True)


def come_back(cluster: Cluster, client: Etcd, keeper: int) -> None:
    """Raises `Unavailable`, and is then to be repeated."""
    found = client.read_surely(*(etcd.get(stop_key(each)) for each in {keeper, *cluster.keepers})).found
    entries = {entry.key: entry for each in found for entry in each.entries}
    counted = (entries.get(stop_key(each)) for each in cluster.keepers)
    marks = [entry for entry in counted if entry and entry.value != pack(None)]
    if len(marks) >= cluster.majority:
        unchanged = [etcd.revision_is(entry.key, entry.mod_revision) for entry in marks]
        for run in sorted({run for entry in marks for run in unpack(entry, list[str])}):
            when, writes = noting_resume(client, run)
            if client.write([*unchanged, *when], writes) is not Effect.WON:
                raise Unavailable("another keeper has come back meanwhile")
    if own := entries.get(stop_key(keeper)):
        when = [etcd.revision_is(own.key, own.mod_revision)]
        if client.write(when, [etcd.put(own.key, pack(None))]) is not Effect.WON:
            raise Unavailable("the mark of its last stop came late")


def noting_resume(client: Etcd, run: str) -> tuple[list[Condition], list[Operation]]:
    """The part of a transaction that notes a resume after the run's last step, if it has one."""
    keys = RunKeys(run)
    entry = client.get(keys.head)
    if entry is None or not isinstance(head := unpack_head(entry), Head) or not head.step:
        return [], []
    return [etcd.value_is(keys.head, entry.value)], [etcd.put(keys.resume(head.step), pack(head.step))]
