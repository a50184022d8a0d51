import os
from pathlib import Path

from tests.ledger.rig import GENESIS, make_step
from turncoat.ledger.files import cache
from turncoat.ledger.files.items import Item
from turncoat.ledger.files.store import Store
from turncoat.protocol.statements import hash_of
from turncoat.spec.schema import StorageSpec

SIZE = cache.SMALL_BYTES


def test_a_store_drops_its_oldest_large_files_from_the_page_cache(tmp_path, monkeypatch):
    dropped = []

    def advise(descriptor, *_):
        if item := Item.named(Path(f"/proc/self/fd/{descriptor}").readlink().name):
            dropped.append((item.step, item.kind))

    monkeypatch.setattr(os, "posix_fadvise", advise)
    monkeypatch.setattr(cache, "FIRST_BYTES", 3 * SIZE)
    storage = StorageSpec()
    store, previous = Store(tmp_path, GENESIS, storage), GENESIS
    for step in range(1, 17):
        files, _ = make_step(step, previous, storage, SIZE)
        store.append(files)
        previous = hash_of(files.record)
    assert dropped == [(step, "aggregate") for step in range(1, 12)]  # 3 stay, and an eighth of 16
