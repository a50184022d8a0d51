"""Telling a stopped local cluster from a copy that was made while it ran.

A crash leaves all files as of one moment. A copy takes them at different ones, so etcd may know fewer
steps than the stores, and would commit the others a second time. Or it may know steps without files.
"""

import contextlib
from collections import defaultdict
from collections.abc import Mapping
from pathlib import Path

from turncoat.ledger.cluster import read_machines
from turncoat.ledger.errors import Damaged
from turncoat.ledger.etcd import Entry
from turncoat.ledger.files.items import Item, outline_of
from turncoat.ledger.files.store import store_folder
from turncoat.ledger.files.store_reader import StoreReader, read_label
from turncoat.ledger.keyspace import COMMITS_KEPT, HEADS, Head, Tombstone, unpack_head
from turncoat.ledger.local.local_disks import disk_of, keepers_here
from turncoat.ledger.quorum.database import read_database
from turncoat.ledger.quorum.wal import logged_puts


class StoppedCluster:
    def __init__(self, cluster_file: Path) -> None:
        keepers = keepers_here(cluster_file, read_machines(cluster_file))
        self._disks = [disk_of(cluster_file, keeper) for keeper in keepers]
        self._heads: dict[str, list[Head | Tombstone]] = defaultdict(list)  # any that etcd may come up with
        for disk in self._disks:
            with contextlib.suppress(OSError, ValueError):
                database = read_database(disk / "etcd")
                stored = {key: entry.value for key, entry in database.entries.items()}
                for key, value in [*stored.items(), *logged_puts(disk / "etcd", database.applied)]:
                    if key.startswith(HEADS.encode()):
                        with contextlib.suppress(ValueError):
                            head = unpack_head(Entry(key, value))
                            self._heads[key.decode().removeprefix(HEADS)].append(head)

    @property
    def runs(self) -> list[str]:
        """Those that any disk's etcd knows."""
        return list(self._heads)

    def why_rolled_back(self, run: str, announced: Mapping[int, str] = {}) -> str:
        """Empty unless etcd lacks a step that a store has logged, or that was `announced` with this hash."""
        if not (heads := self._last_heads(run)):
            return ""
        known = list(announced.items())
        for store in self._stores(run):
            if commit := store.commit(last := store.last_step()):
                known.append((last, commit.record_hash.hex()))
        for step, record_hash in known:
            if step >= heads[0].step and not any(
                (step, record_hash) == (h.step, h.record_hash.hex()) for h in heads
            ):
                return f"etcd knows {heads[0].step} steps of run {run}, and not the stored step {step}"
        return ""

    def why_hollow(self, run: str) -> str:
        """Empty unless the stores lack what is needed to go on from etcd's head."""
        heads, stores = self._last_heads(run), self._stores(run)
        if not heads or any(map(_is_closed, stores)):  # which removes the files of a commit that failed
            return ""
        is_logged = max(store.last_step() for store in stores) >= heads[0].step - COMMITS_KEPT
        if is_logged and any(_has_checkpoint(stores, head) for head in heads):
            return ""
        return f"etcd knows {heads[0].step} steps of run {run}, and no store has all that the last one needs"

    def _last_heads(self, run: str) -> list[Head]:
        heads = [head for head in self._heads.get(run, []) if isinstance(head, Head)]
        last = max((head.step for head in heads), default=0)
        return [head for head in heads if head.step == last] if heads == self._heads.get(run) else []

    def _stores(self, run: str) -> list[StoreReader]:
        return [StoreReader(store_folder(disk, run)) for disk in self._disks]


def _is_closed(store: StoreReader) -> bool:
    try:
        return read_label(store.folder).closed
    except Damaged:
        return False


def _has_checkpoint(stores: list[StoreReader], head: Head) -> bool:
    record = Item(head.step, "record", head.record_hash)
    while record.step:
        if not (data := next(filter(None, (store.read(record) for store in stores)), None)):
            return False
        outline = outline_of(data)
        if not all(any(store.path(item).exists() for store in stores) for item in outline.replay_items):
            return False
        record = Item(0 if outline.has_snapshot else record.step - 1, "record", outline.previous)
    return True
