"""A keeper knows how far it has thinned: after any crash, from a label of 0.6.0, and on a full disk."""

import errno
import itertools
import os
import shutil
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.ledger.rig import GENESIS, Writer, eventually, make_step
from tests.ledger.test_window import Crash
from turncoat.ledger.errors import Damaged, Missing
from turncoat.ledger.files import store as module
from turncoat.ledger.files.copying import copied_files
from turncoat.ledger.files.history import FolderHistory
from turncoat.ledger.files.store import store_folder
from turncoat.ledger.files.store_reader import StoreReader, read_label
from turncoat.ledger.keyspace import Setup
from turncoat.ledger.network.link_priority import Deference
from turncoat.ledger.replication.replica import Replica
from turncoat.protocol.lead import Status
from turncoat.protocol.record import decode_record, encode_record
from turncoat.spec.schema import StorageSpec
from turncoat.system import files

STORAGE = StorageSpec(snapshot_every=5, aggregates_mb=0)
FLOOR, HEAD = 10, 22


def lacking(run, item):
    raise Missing("no keeper has it")


def start(run, fetch=lacking):
    peers = SimpleNamespace(fetch=fetch, fetch_small=lambda *_: {})
    folder = store_folder(run / "machines/0", "run")
    return Replica("run", folder, Setup(GENESIS, STORAGE), None, peers, Deference(run))


def grow(store, last, replay_from=0):
    """By default as while a machine is away, when the records let nothing go."""
    for step in range(store.logged + 1, last + 1):
        made, _ = make_step(step, store.head()[1], STORAGE)
        record = encode_record(replace(decode_record(made.record), replay_from=replay_from))
        store.append(made._replace(record=record))
    return store


def thinned_once(run):
    return grow(grow(grow(start(run).store, 16), 17, replay_from=FLOOR), HEAD)


def mislabel(store, **fields):
    (store.folder / "label").write_bytes(replace(store.label, floor=3, **fields).encode())


def aggregates(store):
    return sorted(item.step for item in store.items(1, 99, "aggregate"))


def remove(store, step):
    store.path(*store.items(step, step, "aggregate")).unlink()


def problems(run):
    return [step for step, _ in FolderHistory(run).check_files()]


def goes_on(run):
    replica = start(run)
    replica.follow()
    while replica.fill():
        pass
    store = replica.store
    assert aggregates(store) == list(range(store.floor, store.logged + 1)) and store.floor == FLOOR
    grow(store, store.logged + 2).close()
    assert store.label.closed and problems(run) == []


def test_after_a_crash_at_any_write_of_a_thinning_the_label_covers_all_that_is_gone(tmp_path):
    store = grow(start(tmp_path / "whole").store, 16)
    store.thin = lambda *_: None
    grow(grow(store, 17, replay_from=FLOOR), HEAD)
    for fatal in itertools.count():
        run, calls = shutil.copytree(tmp_path / "whole", tmp_path / str(fatal)), itertools.count()

        def crashing(call, fatal=fatal, calls=calls):
            def make(*arguments, **options):
                if next(calls) >= fatal:
                    raise Crash
                return call(*arguments, **options)

            return make

        store, has_crashed = start(run).store, False
        with pytest.MonkeyPatch.context() as patch:
            for name in ("open", "mkdir", "unlink", "rename", "replace", "fsync"):
                patch.setattr(os, name, crashing(getattr(os, name)))
            try:
                store.thin(17, None)
            except Crash:
                has_crashed = True
        assert set(aggregates(store)) >= set(range(max(1, read_label(store.folder).floor), HEAD + 1))
        assert problems(run) == []
        goes_on(run)
        if not has_crashed:
            break
    assert fatal > FLOOR


@pytest.mark.parametrize("fields", [{"whole": 5}, {"whole": 17}, {"whole": HEAD, "closed": True}])
def test_a_copy_whose_label_has_too_low_a_floor_is_read_and_goes_on(tmp_path, fields):
    mislabel(store := thinned_once(tmp_path), **fields)
    shutil.rmtree(store.folder / "scratch")
    assert problems(tmp_path) == [] and FolderHistory(tmp_path).aggregate(FLOOR - 1) is None
    goes_on(tmp_path)


@pytest.mark.parametrize("lost", [FLOOR, FLOOR + 3])
def test_such_a_label_excuses_no_file_that_the_records_kept(tmp_path, lost):
    (store := thinned_once(tmp_path)).close()
    mislabel(store)
    remove(store, lost)
    assert lost in problems(tmp_path)
    with pytest.raises(Damaged):
        FolderHistory(tmp_path).aggregate(lost)


def test_a_lost_file_that_the_others_have_thinned_is_thinned_here_too(tmp_path):
    replica = start(tmp_path, fetch=lambda *_: None)
    replica.learn = lambda: None
    remove(grow(replica.store, HEAD), 7)
    replica.scrub(7)
    replica.close()
    assert (replica.store.floor, problems(tmp_path)) == (8, [])


def test_a_closed_copy_may_be_thinned_while_it_is_checked(tmp_path, monkeypatch):
    def read(self, item, real=StoreReader.read):
        if item.step == 1 and item.kind == "aggregate":
            store.raise_floor(FLOOR, for_room=True)
            store.close(ended=True)
        return real(self, item)

    (store := grow(start(tmp_path).store, HEAD)).close()
    monkeypatch.setattr(StoreReader, "read", read)
    assert problems(tmp_path) == [] and store.floor == FLOOR


def test_a_fetch_that_thinning_overtakes_goes_on_to_a_later_checkpoint(tmp_path):
    store, target = grow(start(tmp_path / "live").store, HEAD), tmp_path / "fetched/machines/0/store/run"
    for path, data in copied_files(FolderHistory(tmp_path / "live"), GENESIS, STORAGE, target):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data)
        if ".aggregate." in path.name:
            grow(store, store.logged + 10, replay_from=store.logged + 10)
    copy = FolderHistory(tmp_path / "fetched")
    assert copy.head()[0] == 30 and copy.snapshot(30) and problems(tmp_path / "fetched") == []


def test_a_disk_without_room_for_a_label_is_thinned_all_the_same(tmp_path, monkeypatch):
    def write(path, data, real=files.write_atomically):
        if 1 in aggregates(store):
            raise OSError(errno.ENOSPC, "No space left on device")
        real(path, data)

    (store := grow(start(tmp_path).store, HEAD)).close()
    monkeypatch.setattr(files, "write_atomically", write)
    store.thin(HEAD, None, ended=True)
    assert aggregates(store)[0] == read_label(store.folder).floor == 20


def test_thinned_files_that_wait_to_be_written_over_never_fill_a_disk(tmp_path, monkeypatch):
    def require_disk(folder, size):
        if any(folder.glob("scratch/*")):
            raise OSError(errno.ENOSPC, "the disk is full")

    store = thinned_once(tmp_path)
    assert any(store.folder.glob("scratch/*"))
    monkeypatch.setattr(module, "require_disk", require_disk)
    assert grow(store, HEAD + 1).logged == HEAD + 1


ROOM_FOR_TWELVE = """
from turncoat.ledger import keeper
from turncoat.ledger.files import store

def require_disk(folder, size):
    if len(list(folder.glob("steps/*/*.aggregate.*"))) >= 12:
        raise OSError(28, "the disk is full")

store.require_disk = require_disk
keeper.main()
"""


@pytest.mark.cluster
def test_a_keeper_that_is_too_full_for_the_checkpoint_thins_as_the_others_have_and_catches_up(rig):
    rig.stop(2)
    rig.start(2, program=("-c", ROOM_FOR_TWELVE))
    writer, copy = (
        Writer(rig.cluster, storage=StorageSpec(snapshot_every=5, ended_mb=0)),
        rig.disk(2) / "store/run",
    )
    writer.write(12)
    eventually(lambda: len(aggregates(StoreReader(copy))) == 12)
    writer.write(10)
    eventually(lambda: writer.ledger.end(writer.epoch, Status("finished")))
    eventually(lambda: read_label(copy).ended)
    assert aggregates(StoreReader(copy)) == [20, 21, 22]
    rig.stop()
    rig.check_copies(writer)
