"""Gives checksums to the values that 0.4.0 and earlier releases left in etcd.

Each is written again as a majority of the members has it. That raises its revision, so keepers acknowledge
nothing and nodes read nothing until it is done. Any keeper may do it, stop anywhere, and begin again.
"""

import contextlib
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import islice

from turncoat.ledger import etcd
from turncoat.ledger.checksums import has_checksum
from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.etcd import PAGE_KEYS, UNUSED_KEY, Etcd
from turncoat.ledger.keyspace import ROOT
from turncoat.ledger.quorum.database import Stored

DONE = f"{ROOT}checksums"
COUNTERS = (b"/lead/epoch", b"/incarnation")  # keys whose version is what they say
WAS_EMPTY = b"queue/now/change"  # which a node of 0.4.0 that was left running may write again
BATCH_BYTES = 500_000
WAITING = "the keepers are checking the values in etcd"


def add_checksums(cluster: Cluster, client: Etcd, is_wrong: Callable[[Stored], bool]) -> None:
    """Raises `Unavailable` until all have one. A sole keeper has no majority, and asks `is_wrong`."""
    if client.get(DONE):
        return
    keepers, start = cluster.keepers, b"\0"
    while start:
        read = partial(_read_page, cluster, client.read(etcd.get(UNUSED_KEY)).revision, start)
        with ThreadPoolExecutor(len(keepers)) as pool:
            answers = zip(keepers, pool.map(read, keepers), strict=True)
            pages = {keeper: page for keeper, page in answers if page is not None}
        if len(keepers := list(pages)) < cluster.majority:
            raise Unavailable(f"{WAITING}, and too few members answer")
        last = min((max(page) for page in pages.values() if len(page) > PAGE_KEYS), default=b"")
        keys = {key for page in pages.values() for key, entry in page.items() if _is_old(entry)}
        old = []
        for key in sorted(key for key in keys if not last or key <= last):
            [(entry, count)] = Counter(page.get(key) for page in pages.values()).most_common(1)
            if count < cluster.majority:
                raise Unavailable(f"{WAITING}, and no majority agrees about {key.decode(errors='replace')}")
            old += [entry] if entry and _is_old(entry) else []
        if len(keepers) == 1 and (wrong := next(filter(is_wrong, old), None)):
            name = wrong.key[:100].decode(errors="replace")
            raise Unavailable(f"etcd's value of {name} is corrupt, as its log shows; restore a backup")
        if old:
            _write_again(client, old)
        else:
            start = last and last + b"\0"
    client.txn([etcd.version_is(DONE, 0)], [etcd.put(DONE, b"")], repeatable=True)


def lost_value(entries: Mapping[bytes, Stored]) -> str:
    """One changed bit beside a value can take it away with its checksum, and it then looks old and empty."""
    for key, entry in entries.items() if DONE.encode() in entries else ():
        if not entry.value and key != WAS_EMPTY and _is_old(entry):
            return f"the value of {key[:100].decode(errors='replace')} is gone"
    return ""


def _is_old(entry: Stored) -> bool:
    return not has_checksum(entry.key, entry.value) and not entry.key.endswith(COUNTERS)


def _read_page(cluster: Cluster, revision: int, start: bytes, keeper: int) -> dict[bytes, Stored] | None:
    with contextlib.suppress(Unavailable), contextlib.closing(Etcd(cluster, keeper, only=True)) as member:
        return {entry.key: entry for entry in islice(member.everything(revision, start), PAGE_KEYS + 1)}
    return None


def _write_again(client: Etcd, entries: Iterable[Stored]) -> None:
    """As many as fit one request, unless one has changed."""
    writes: list[etcd.Operation] = []
    unchanged, size = [], 0
    for entry in entries:
        if writes and (size + len(entry.value)) > BATCH_BYTES:
            break
        size += len(entry.value)
        unchanged.append(etcd.revision_is(entry.key.decode(), entry.mod_revision))
        writes.append(etcd.put(entry.key.decode(), entry.value))
    client.txn(unchanged, writes, repeatable=True)
