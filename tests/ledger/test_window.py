"""What a keeper leaves to the hosts, what it lets go at a run's end, and crashes in the middle of both."""

import itertools
import os
import shutil

import pytest
from msgspec.structs import replace

from tests.ledger.rig import GENESIS, make_step
from turncoat.ledger.files import window
from turncoat.ledger.files.history import FolderHistory
from turncoat.ledger.files.store import Store, store_folder
from turncoat.protocol.record import decode_record, encode_record
from turncoat.spec.schema import StorageSpec
from turncoat.system.room import RESERVE_BYTES

STORAGE = StorageSpec(snapshot_every=5, keep_every=10, aggregates_mb=0)
HEAD, CHECKPOINT = 17, 15


class Crash(BaseException):
    pass


def open_store(run, storage=STORAGE):
    return Store(store_folder(run / "machines/0", "run"), GENESIS, storage)


def grown(run, storage=STORAGE, replay_from=0, head=HEAD):
    store = open_store(run, storage)
    for step in range(1, head + 1):
        files, _ = make_step(step, store.head()[1], storage)
        record = encode_record(replace(decode_record(files.record), replay_from=replay_from))
        store.append(files._replace(record=record))
    return store


def aggregates(store):
    return sorted(item.step for item in store.items(1, HEAD, "aggregate"))


@pytest.mark.parametrize(
    ("free", "held", "scored", "first"),
    [(10**12, HEAD, None, 1), (0, 0, None, 1), (0, 8, None, 8), (0, HEAD, None, CHECKPOINT), (0, HEAD, 7, 5)],
)
def test_only_a_keeper_that_is_short_drops_what_hosts_hold_and_never_what_else_needs_it(
    tmp_path, monkeypatch, free, held, scored, first
):
    monkeypatch.setattr(window, "free_disk_bytes", lambda _: free)
    (store := grown(tmp_path)).thin(HEAD, scored, held=held)
    assert aggregates(store) == list(range(first, HEAD + 1))
    assert not list(store.folder.glob("scratch/*"))


@pytest.mark.parametrize(("ended_mb", "first"), [(None, 1), (0, CHECKPOINT)])
def test_an_ended_run_keeps_its_smaller_budget_if_it_has_one(tmp_path, ended_mb, first):
    store = grown(tmp_path, replace(STORAGE, aggregates_mb=1024, ended_mb=ended_mb), None)
    assert len(aggregates(store)) == HEAD
    store.thin(HEAD, None, ended=True)
    assert aggregates(store) == list(range(first, HEAD + 1))


@pytest.mark.parametrize(
    ("storage", "how"),
    [(STORAGE, {"held": HEAD}), (replace(STORAGE, aggregates_mb=1024, ended_mb=0), {"ended": True})],
)
def test_a_crash_at_any_call_of_a_thinning_leaves_a_sound_copy_and_no_stray_file(tmp_path, storage, how):
    grown(tmp_path / "whole", storage).close()
    for fatal in itertools.count():
        run, calls = shutil.copytree(tmp_path / "whole", tmp_path / str(fatal)), itertools.count()

        def crashing(call, fatal=fatal, calls=calls):
            def make(*arguments, **options):
                if next(calls) >= fatal:
                    raise Crash
                return call(*arguments, **options)

            return make

        store = open_store(run, storage)
        try:
            with pytest.MonkeyPatch.context() as patch:
                patch.setattr(window, "free_disk_bytes", lambda _: 0)
                for name in ("unlink", "rename", "replace", "fsync", "fdatasync"):
                    patch.setattr(os, name, crashing(getattr(os, name)))
                store.thin(HEAD, None, **how)
                store.close()
            break
        except Crash:
            assert not list(FolderHistory(run).check_files())

        store = open_store(run, storage)  # with room again
        store.thin(HEAD, None, **how)
        store.close()
        assert not list(FolderHistory(run).check_files())
        assert aggregates(store) == list(range(max(1, store.floor), HEAD + 1))
        assert store.floor <= CHECKPOINT and {10, CHECKPOINT} <= set(store.snapshots(HEAD))
    assert fatal > CHECKPOINT and aggregates(store)[0] == CHECKPOINT


@pytest.mark.parametrize(("is_full", "scored", "floor"), [(False, None, 0), (True, None, 50), (True, 7, 5)])
def test_what_a_long_absence_adds_to_the_window_goes_before_the_disk_is_full(
    tmp_path, monkeypatch, is_full, scored, floor
):
    store = grown(tmp_path, head=(head := window.WINDOW_STEPS + 1))
    usage = shutil.disk_usage(tmp_path)._replace(total=10**12, free=RESERVE_BYTES * (1 if is_full else 2))
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    store.thin(head, scored)
    assert store.floor == floor
    store.close()
    assert not list(FolderHistory(tmp_path).check_files())
