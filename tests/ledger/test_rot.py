"""Damage to one keeper's disk is never served or spread, and is put right from the others."""

import base64
import contextlib
import errno
import json
import os
import random
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.ledger.rig import GENESIS, LIMIT_S, STORAGE, Rig, Writer, eventually, make_step
from turncoat.ledger import checksums, etcd
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.etcd import Etcd
from turncoat.ledger.files.history import FolderHistory
from turncoat.ledger.files.items import Commit
from turncoat.ledger.files.store import Store
from turncoat.ledger.files.store_reader import StoreReader, read_label
from turncoat.ledger.gateway import Gateway
from turncoat.ledger.keyspace import RunKeys, Tombstone, pack
from turncoat.ledger.quorum import old_values
from turncoat.ledger.quorum.database import Stored, read_database
from turncoat.ledger.quorum.logged_values import LoggedValues
from turncoat.ledger.quorum.wal import read_disk
from turncoat.ledger.replication import health, scrubbing
from turncoat.ledger.replication.health import problems_now, survey
from turncoat.ledger.replication.identity import DiskOwner
from turncoat.protocol.lead import Status
from turncoat.protocol.record import decode_record, encode_record
from turncoat.queue.kept import CHANGE
from turncoat.server.own_etcd import OwnEtcd

TRUE, ROTTEN, LATER = b"accuracy 0.265", b"accuracy 0.365", b"a later value"


def put_as_of_earlier_releases(rig, key, value):
    request = {"key": base64.b64encode(key.encode()).decode(), "value": base64.b64encode(value).decode()}
    with contextlib.closing(Gateway(rig.cluster, rig.cluster.keepers)) as gateway:
        eventually(lambda: gateway.call("/v3/kv/put", json.dumps(request).encode(), 30, repeatable=False))


def database(rig, keeper):
    return rig.disk(keeper) / "etcd/member/snap/db"


def holds(rig, keeper, value):
    with contextlib.suppress(FileNotFoundError):
        return value in database(rig, keeper).read_bytes()


def rot(rig, keeper):
    with database(rig, keeper).open("r+b", buffering=0) as file:
        for found in re.finditer(re.escape(TRUE), file.read()):
            os.pwrite(file.fileno(), ROTTEN, found.start())


def stored_everywhere(rig, has_checksum=True):
    if has_checksum:
        eventually(lambda: Etcd(rig.cluster).put("job", TRUE) or True)
    else:
        put_as_of_earlier_releases(rig, "job", TRUE)
    await_databases(rig, TRUE, "next", LATER)


def await_databases(rig, value, later_key, later):
    """Until then only etcd's log has the value, which rot in a database does not reach."""
    eventually(lambda: all(holds(rig, keeper, value) for keeper in rig.cluster.keepers))
    eventually(lambda: Etcd(rig.cluster).put(later_key, later) or True)  # shows that the commit has ended
    eventually(lambda: all(holds(rig, keeper, later) for keeper in rig.cluster.keepers))


def answers(rig):
    return [eventually(lambda k=k: Etcd(rig.cluster, k, only=True).get("job")).value for k in range(3)]


@pytest.mark.cluster
@pytest.mark.parametrize("has_checksum", [True, False])
def test_a_value_that_rots_while_all_are_stopped_loses_to_the_sound_copies(rig, has_checksum):
    stored_everywhere(rig, has_checksum)
    rig.kill(2)
    Writer(rig.cluster).write(2)  # so that keeper 0 is among those that start
    rig.stop()
    rot(rig, 0)
    rig.start()
    assert not has_checksum or eventually(lambda: Etcd(rig.cluster, 0).get("job")).value == TRUE
    rig.ready()
    assert answers(rig) == [TRUE] * 3


@pytest.mark.cluster
def test_a_value_that_rots_under_a_running_leader_is_neither_served_nor_copied(rig):
    stored_everywhere(rig)
    leader = rig.etcd_leader()
    eventually(lambda: rot(rig, leader) or not holds(rig, leader, TRUE))
    assert eventually(lambda: Etcd(rig.cluster, leader).get("job")).value == TRUE
    rig.kill(other := (leader + 1) % 3)
    rig.wipe(other)
    rig.start(other)
    rig.ready()
    assert answers(rig) == [TRUE] * 3


def stop_as_an_earlier_release(rig):
    stored_everywhere(rig, has_checksum=False)
    eventually(lambda: Etcd(rig.cluster).delete(old_values.DONE) or True)
    rig.stop()


@pytest.mark.cluster
@pytest.mark.parametrize("rig", [1], indirect=True)
def test_a_rotten_value_of_an_earlier_release_is_never_served(rig):
    stop_as_an_earlier_release(rig)
    rig.start()
    rig.ready()
    await_databases(rig, checksums.with_checksum(b"job", TRUE), "last", b"after the upgrade")
    rig.stop()
    rot(rig, 0)
    rig.start()
    assert eventually(lambda: Etcd(rig.cluster).get("next")).value == LATER
    with pytest.raises(Unavailable):
        Etcd(rig.cluster).get("job")


@pytest.mark.cluster
@pytest.mark.parametrize("rig", [1], indirect=True)
def test_the_only_keepers_log_shows_a_value_that_was_rotten_before_the_upgrade(rig):
    stop_as_an_earlier_release(rig)
    rot(rig, 0)
    rig.start()
    report = eventually(
        lambda: (r := survey(rig.cluster).get(0)) and (r.ready or "corrupt" in r.reason) and r
    )
    assert "value of job is corrupt" in report.reason and not report.ready
    assert Etcd(rig.cluster).get(old_values.DONE) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing is left to compare it with")
def test_the_only_keeper_finds_a_rotten_value_that_is_older_than_its_log(tmp_path):
    assert LoggedValues(tmp_path).contradict(Stored(b"job", ROTTEN, 1, 5))


@pytest.mark.cluster
def test_a_value_that_was_rotten_before_the_upgrade_reaches_no_node_and_runs_go_on(rig, tmp_path):
    writer, client, keys = Writer(rig.cluster), Etcd(rig.cluster), RunKeys("run")
    writer.write(2)
    for entry in client.range("ledger/1/runs/") + client.range(keys.head):
        put_as_of_earlier_releases(rig, entry.key, entry.value)
    writer.epoch = eventually(writer.ledger.read).epoch
    many = [{"request_put": {"key": b"k%d" % n, "value": bytes(2000)}} for n in range(1100)]
    for start in range(0, len(many), 100):
        client.txn([], many[start : start + 100], repeatable=True)
    stop_as_an_earlier_release(rig)
    rot(rig, 0)
    rig.start()
    node = OwnEtcd(rig.cluster, 0, DiskOwner(rig.cluster, 0, tmp_path / "empty"))
    assert eventually(lambda: node.get("job")).value == TRUE
    stored = list(client.everything(client.read(etcd.get("k")).revision))
    assert [each.key.decode() for each in stored if not checksums.has_checksum(each.key, each.value)] == [
        keys.epoch
    ]
    writer.write(1)
    rig.ready()
    assert answers(rig) == [TRUE] * 3


@pytest.mark.cluster
@pytest.mark.parametrize("rig", [1], indirect=True)
def test_the_only_keeper_refuses_a_rotten_value_and_serves_the_others(rig):
    stored_everywhere(rig)
    rig.stop()
    rot(rig, 0)
    rig.start()
    assert eventually(lambda: Etcd(rig.cluster).get("next")).value == LATER
    with pytest.raises(Unavailable):
        Etcd(rig.cluster).get("job")


@pytest.mark.cluster
def test_a_condition_on_a_value_holds_with_a_checksum_or_without(rig):
    client, values = Etcd(rig.cluster), [pack(each) for each in (0, 1, 255, 256, b"\0", b"\xff", [1, 0], "")]
    for value in values:
        put_as_of_earlier_releases(rig, "old", value)
        eventually(lambda value=value: client.put("new", value) or True)
        for key in ("old", "new", "absent"):
            asked = {each: client.txn([etcd.value_is(key, each)], [], repeatable=True) for each in values}
            held = [each for each, result in asked.items() if result.has_won]
            assert held == [value] * (key != "absent")


@pytest.mark.cluster
def test_a_stopped_database_reads_as_etcd_serves_it_and_no_changed_byte_passes_for_another_value(rig):
    client, draw = Etcd(rig.cluster), random.Random(0)
    writes = [etcd.put(f"k{n}", draw.randbytes(draw.choice([0, 9, 300, 9000]))) for n in range(700)]
    for start in range(0, len(writes), 100):
        client.txn([], writes[start : start + 100], timeout_s=30)
    client.txn([], [etcd.delete_prefix("k5")], timeout_s=30)
    served = {e.key: e for e in client.everything(client.read(etcd.get("k")).revision) if e.key[:1] == b"k"}
    folder = rig.disk(0) / "etcd"
    stored_everywhere(rig)
    rig.stop()
    whole = read_database(folder)
    assert len(served) == 589 and served == {k: each for k, each in whole.entries.items() if k[:1] == b"k"}
    data, found = database(rig, 0).read_bytes(), 0
    with database(rig, 0).open("r+b", buffering=0) as file:
        for at in [*draw.sample(range(len(data)), 40), *(4096 * n + draw.randrange(48) for n in range(60))]:
            os.pwrite(file.fileno(), bytes([data[at] ^ 1 << draw.randrange(8)]), at)
            if read_disk(folder).damage:
                found += 1
            else:
                entries = read_database(folder).entries
                assert all(entries[key].value == served[key].value for key in entries.keys() & served.keys())
            os.pwrite(file.fileno(), data[at : at + 1], at)
    assert found > 10


@pytest.mark.cluster
@pytest.mark.parametrize("rig", [1], indirect=True)
def test_a_value_that_rot_has_emptied_does_not_pass_for_one_of_an_earlier_release(rig):
    stored_everywhere(rig)
    put_as_of_earlier_releases(rig, CHANGE, b"")
    put_as_of_earlier_releases(rig, "last", b"written by 0.4.0")
    eventually(lambda: holds(rig, 0, b"written by 0.4.0"))
    rig.stop()
    folder, sound = rig.disk(0) / "etcd", database(rig, 0).read_bytes()
    assert not read_disk(folder).damage
    rest = bytes([len(checksums.with_checksum(b"job", TRUE))]) + TRUE
    for bit in range(8):  # of the byte that says which of protobuf's fields follows
        database(rig, 0).write_bytes(sound.replace(b"\x2a" + rest, bytes([0x2A ^ 1 << bit]) + rest))
        assert read_disk(folder).damage


def bad_sector(*_):
    raise OSError(errno.EIO, "Input/output error")


def test_a_log_with_a_bad_sector_counts_as_an_empty_disk(tmp_path):
    segment = tmp_path / "member/wal/0-0.wal"
    segment.parent.mkdir(parents=True)
    segment.touch()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(os, "fsync", bad_sector)
        assert read_disk(tmp_path) is None
    segment.write_bytes(bytes(8))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Path, "read_bytes", bad_sector)
        assert read_disk(tmp_path) is None


def test_a_stored_file_with_a_bad_sector_counts_as_lost(tmp_path, monkeypatch):
    store, (files, _) = Store(tmp_path, GENESIS, STORAGE), make_step(1, GENESIS)
    store.append(files)
    monkeypatch.setattr(Path, "read_bytes", bad_sector)
    assert [store.read(item) for item in files.by_item()] == [None] * 3


def test_a_log_of_commits_with_a_bad_sector_is_mended_on_other_blocks(tmp_path, monkeypatch):
    store, commits = Store(tmp_path, GENESIS, STORAGE), [Commit(bytes([n]) * 32, n) for n in range(200)]
    store.log(commits)
    with (tmp_path / "commits").open("rb") as spoiled:

        def with_bad_second_block(call):
            def spoiled_call(descriptor, size_or_data, offset):
                if os.path.sameopenfile(descriptor, spoiled.fileno()) and offset < 8192:
                    if offset >= 4096:
                        bad_sector()
                    size_or_data = min(size_or_data, 4096 - offset)
                return call(descriptor, size_or_data, offset)

            return spoiled_call

        monkeypatch.setattr(os, "pread", with_bad_second_block(os.pread))
        monkeypatch.setattr(os, "pwrite", with_bad_second_block(os.pwrite))
        assert store.commits(1, 200) == [*commits[:64], *[None] * 64, *commits[128:]]
        for step in range(65, 129):
            store.mend_log(step, commits[step - 1])
        assert store.commits(1, 200) == commits


@pytest.mark.cluster
def test_a_finished_run_whose_folder_is_deleted_under_a_keeper_is_put_back(rig):
    writer = Writer(rig.cluster)
    writer.write(6)
    assert writer.ledger.end(writer.epoch, Status("finished"))
    eventually(lambda: not list(FolderHistory(rig.folder).check_files()))
    rig.stop()
    rig.start()
    rig.ready()
    (rig.disk(0) / "store/run").rename(rig.folder / "gone")
    eventually(lambda: list(rig.disk(0).glob("store/run/steps/*/00000001.lab.*")))
    rig.ready()
    rig.stop()
    rig.check_copies(writer)


@pytest.mark.cluster
def test_a_keeper_is_not_ready_while_it_cannot_put_a_rotten_file_back(rig):
    Writer(rig.cluster).write(12)
    rig.stop()
    paths = sorted(rig.folder.glob("machines/*/store/run/steps/*/00000002.lab.*"))
    sound = paths[0].read_bytes()
    for path in paths:
        path.write_bytes(b"rot")
    rig.start()
    eventually(lambda: sum("lab of step 2" in each.reason for each in survey(rig.cluster).values()) == 3)
    paths[0].write_bytes(sound)
    eventually(lambda: all(path.read_bytes() == sound for path in paths))
    eventually(lambda: not any(each.reason for each in survey(rig.cluster).values()))


@pytest.mark.cluster
@pytest.mark.parametrize(
    "scrub_s", [health.SCRUB_S, -1], ids=["a small store", "a store too large for one call"]
)
def test_no_keeper_is_shown_ready_with_a_file_that_has_rotted_since_its_scrub(rig, monkeypatch, scrub_s):
    monkeypatch.setattr(health, "SCRUB_S", scrub_s)
    Writer(rig.cluster).write(4)
    eventually(lambda: all(StoreReader(rig.disk(k) / "store/run").outline(4) for k in range(3)))
    paths = [
        eventually(lambda k=k: list(rig.disk(k).glob("store/*/*/*/00000002.lab.*")))[0] for k in range(3)
    ]
    for _ in range(2):  # the daily scrub may mend it once
        for path in paths[:2]:
            path.write_bytes(b"rot")
        eventually(lambda: not any(problems_now(rig.cluster).values()))
        assert len({path.read_bytes() for path in paths}) == 1


@pytest.mark.cluster
def test_a_label_that_rots_under_a_live_keeper_is_written_anew(rig):
    Writer(rig.cluster).write(4)
    eventually(lambda: StoreReader(rig.disk(1) / "store/run").commit(4))
    (label := rig.disk(1) / "store/run/label").write_bytes(b"rot")
    eventually(lambda: not any(problems_now(rig.cluster).values()))
    assert read_label(label.parent).genesis == GENESIS


SWEEPS_ONCE = """
import functools
from turncoat.ledger import keeper
keeper.Replicas.sweep = functools.cache(keeper.Replicas.sweep)
keeper.main()
"""


@pytest.mark.cluster
def test_a_keeper_hashes_the_steps_that_its_sweep_has_yet_to_hear_of(tmp_path):
    with contextlib.closing(Rig(tmp_path)) as rig:
        rig.start(program=("-c", SWEEPS_ONCE))
        rig.ready()
        writer = Writer(rig.cluster)
        writer.write(2)
        files, _ = writer.files(2)
        for keeper in range(3):
            eventually(lambda keeper=keeper: writer.put(keeper, 1, *writer.files(1)))
            eventually(lambda keeper=keeper: writer.put(keeper, 2, files, {}))
        paths = sorted(tmp_path.glob("machines/*/store/run/steps/*/00000002.lab.*"))
        for path in paths[:2]:
            path.write_bytes(b"rot")
        eventually(lambda: not any(problems_now(rig.cluster).values()))
        assert [path.read_bytes() for path in paths] == [files.lab] * 3


@pytest.mark.cluster
def test_keepers_are_not_ready_unhashed_and_a_problem_shows_without_a_wait(rig, monkeypatch):
    monkeypatch.setattr(health, "SCRUB_S", -1)
    Writer(rig.cluster).write(4)
    Writer(rig.cluster, "other").write(2)
    rig.kill(2)
    expected = dict.fromkeys((0, 1), health.UNHASHED.format(5)) | {2: "does not answer"}
    eventually(lambda: problems_now(rig.cluster) == expected)


@pytest.mark.cluster
def test_a_long_hashing_rides_out_a_keepers_restart_and_counts_down(rig, monkeypatch):
    monkeypatch.setattr(health, "SCRUB_S", -1)
    monkeypatch.setattr(health, "_patience_s", lambda _: LIMIT_S)
    Writer(rig.cluster).write(4)
    Writer(rig.cluster, "other").write(2)
    told = []

    def on_progress(left):
        told.append(left)
        if told == [5]:
            rig.kill(2)
            rig.start(2)

    eventually(lambda: not any(problems_now(rig.cluster, on_progress=on_progress).values()))
    assert told == sorted(told, reverse=True) and set(told) >= {1, 2, 3, 4, 5}


def test_the_scrub_goes_on_where_it_stopped_and_comes_to_every_step(tmp_path, monkeypatch):
    monkeypatch.setattr(scrubbing, "FIRST_PASS_AFTER_S", 0)
    monkeypatch.setattr(scrubbing, "PASS_EVERY_S", 0)
    heads, seen = {"a": 4, "b": 0, "c": 7, "d": 1}, []
    for _ in range(6):  # keepers that each live for three steps
        passes = scrubbing.Passes(tmp_path / "scrub.json", heads.copy)
        seen += [eventually(passes.next) for _ in range(3)]
        passes.save()
    everything = {(run, step) for run, head in heads.items() for step in range(1, head + 1)}
    assert set(seen) == everything == {eventually(passes.next) for _ in range(24)}


@pytest.mark.cluster
@pytest.mark.parametrize("ahead", [(0, 1, 2), (2,)])
def test_a_keeper_whose_store_is_ahead_of_etcd_commits_no_step_twice(rig, ahead):
    writer = Writer(rig.cluster)
    writer.write(2)
    rig.stop()
    shutil.copytree(rig.folder / "machines", earlier := rig.folder / "earlier")
    rig.start()
    writer.write(3)
    rig.ready()
    rig.stop()
    for keeper in ahead:
        shutil.rmtree(earlier / f"{keeper}/store")
        (rig.disk(keeper) / "store").rename(earlier / f"{keeper}/store")
    shutil.rmtree(rig.folder / "machines")
    earlier.rename(rig.folder / "machines")
    rig.start()
    rig.ready(everyone=False)
    with pytest.raises(Unavailable):
        writer.spread(3, *writer.files(3, variant=1))
    eventually(lambda: sum("etcd does not know" in each.reason for each in survey(rig.cluster).values()) == 3)
    with pytest.raises(Unavailable):
        writer.spread(3, *writer.files(3, variant=1))


@pytest.mark.cluster
def test_a_tombstone_outlasts_any_clock(rig):
    client, head = Etcd(rig.cluster), RunKeys("deleted").head
    rig.kill(2)
    shutil.copytree(rig.folder / "keys", stale := rig.disk(2) / "store/deleted")
    eventually(lambda: client.put(head, pack(Tombstone(deleted_at=0.0))) or True)
    Writer(rig.cluster).write(1)
    with ThreadPoolExecutor() as pool:  # each has swept past the tombstone once it has logged that step
        list(pool.map(eventually, [lambda k=k: (rig.disk(k) / "store/run/commits").exists() for k in (0, 1)]))
    rig.start(2)
    eventually(lambda: not stale.exists())
    assert eventually(lambda: client.get(head))


@pytest.mark.cluster
@pytest.mark.parametrize("is_closed_by_0_4_0", [False, True])
def test_a_run_that_ends_early_is_thinned_to_its_budget(rig, is_closed_by_0_4_0):
    class KeepsForReplays(Writer):
        def files(self, step, variant=0):
            files, inputs = super().files(step, variant)
            record = encode_record(replace(decode_record(files.record), replay_from=0))
            return files._replace(record=record), inputs

    writer = KeepsForReplays(rig.cluster, storage=replace(STORAGE, aggregates_mb=0))
    writer.write(12)
    eventually(lambda: len(list(rig.folder.glob("machines/*/store/run/steps/*/*.aggregate.*"))) == 36)
    if is_closed_by_0_4_0:
        rig.stop()
        shutil.copytree(
            rig.folder / "machines", whole := rig.folder / "whole", ignore=shutil.ignore_patterns("etcd")
        )
        rig.start()
    assert eventually(lambda: writer.ledger.end(writer.epoch, Status("failed")))
    if is_closed_by_0_4_0:
        rig.stop()
        for keeper in range(3):
            shutil.rmtree(folder := rig.disk(keeper) / "store/run")
            (whole / f"{keeper}/store/run").rename(folder)
            Store(folder, GENESIS, writer.storage).close(ended=True)
        rig.start()
    eventually(lambda: len(list(rig.folder.glob("machines/*/store/run/steps/*/*.aggregate.*"))) == 9)
    rig.stop()
    rig.check_copies(writer)
