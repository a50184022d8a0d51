"""A keeper removes only what no job can come to name, and replaces what is damaged."""

import errno
import os
import random
import shutil
import threading
import time
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from tests.ledger.rig import Rig
from tests.service.test_download import MANIFEST
from tests.service.test_job_files import blob_of, ended_job
from tests.support import eventually
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.etcd import Etcd
from turncoat.protocol.manifest import Manifest
from turncoat.queue.errors import NotNow
from turncoat.queue.files import rehashing, upkeep
from turncoat.queue.files.job_files import JobFiles
from turncoat.queue.files.upkeep import Upkeep
from turncoat.queue.job import KEEP_DAYS, Health
from turncoat.queue.scheduling import retention, seen_time
from turncoat.queue.scheduling.job_actions import JobActions
from turncoat.queue.scheduling.seen_time import Calendar
from turncoat.queue.table import CALENDAR, QueueTable

EMPTY = msgspec.json.decode(MANIFEST, type=Manifest)


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    with closing(Rig(tmp_path_factory.mktemp("upkeep"), keepers=1)) as rig:
        rig.start()
        rig.ready()
        yield rig


@pytest.fixture
def node(rig, tmp_path, monkeypatch):
    """`other` is another node's copy of the queue."""
    for name, value in {
        "IDLE_S": 0,
        "COLLECT_EVERY_S": 0,
        "CATCH_UP_S": 0,
        "SCRUB_BYTES_PER_S": 1e12,
    }.items():
        monkeypatch.setattr(upkeep, name, value)
    store = Etcd(rig.cluster)
    node = SimpleNamespace(table=QueueTable(store), other=QueueTable(Etcd(rig.cluster)), store=store)

    def restart():
        node.files, node.stopping = JobFiles(rig.cluster, 0, tmp_path), threading.Event()
        node.blobs = node.files.blobs
        node.upkeep = Upkeep(rig.cluster, 0, node.table, node.files, node.stopping)
        node.table.refresh()

    node.restart = restart
    add(node)
    for job in node.other.jobs.values():
        node.other.remove(job)
    restart()
    return node


def add(node, store=lambda: None, **fields):
    def jobs(first):
        return [replace(ended_job(first), **fields)]

    receipt = node.other.submit("ann", os.urandom(8).hex(), jobs, store=store)
    return node.other.jobs[str(receipt.first)]


def add_finished(node, summary=b"a summary"):
    manifest = replace(EMPTY, files={"data": bytes.fromhex(blob_of(node.blobs, b"data"))})
    results = {"summary.json": blob_of(node.blobs, summary)}
    job = add(node, bundle=blob_of(node.blobs, manifest.encode()), results=results)
    node.table.refresh()
    return job


@pytest.mark.cluster
def test_a_submission_that_this_node_has_not_read_of_is_kept_and_garbage_goes(node):
    package = blob_of(node.blobs, b"acknowledged")
    blob_of(node.blobs, b"garbage")
    add(node, package=package, phase="queued", outcome=None)
    node.upkeep.tidy()
    assert node.blobs.names() == {package}


@pytest.mark.cluster
def test_nothing_is_removed_while_the_queue_cannot_be_read(node, monkeypatch):
    def fail(*_, **__):
        raise Unavailable("the network is down")

    package = blob_of(node.blobs, b"acknowledged")
    monkeypatch.setattr(node.store, "txn", fail)
    with pytest.raises(Unavailable):
        node.upkeep.tidy()
    assert node.blobs.has(package)


@pytest.mark.cluster
def test_blobs_that_were_collected_before_their_job_named_them_are_stored_again(node):
    def store():
        names.append(blob_of(node.blobs, b"slow to be named"))
        if len(names) in (1, 3):
            node.upkeep.tidy()
            assert not node.blobs.has(names[0])

    names = []
    job = add(node, store)
    assert len(names) == 2 and node.blobs.has(names[0])
    assert not node.other.name_blobs(job, store, package=names[0])
    assert node.other.name_blobs(job, store, package=names[0]) and node.blobs.has(names[0])


@pytest.mark.cluster
def test_a_blob_that_is_stored_again_during_a_collection_stays(node):
    name = blob_of(node.blobs, b"the same data")
    idle = node.blobs.idle((), 0)
    node.files.share([name])
    node.blobs.remove(idle)
    assert list(idle) == [name] and node.blobs.has(name)


@pytest.mark.cluster
def test_a_node_that_stops_before_it_has_gone_over_its_jobs_removes_none_of_their_blobs(node):
    add_finished(node)
    held = node.blobs.names()
    node.restart()
    node.stopping.set()
    node.upkeep.restore_closed()
    node.upkeep.tidy()
    assert node.blobs.names() == held and len(held) == 3


@pytest.mark.cluster
def test_tidying_spares_a_job_that_is_newer_than_the_table(node):
    job = add(node, phase="running", outcome=None)
    node.table.refresh()
    folders = [node.files.live_folder(f"{int(job.id) + later}-0") for later in (-1, 0, 1)]
    for folder in folders:
        folder.mkdir(parents=True)
    node.upkeep.tidy()
    assert [folder.exists() for folder in folders] == [False, True, True]


@pytest.mark.cluster
def test_a_folder_without_hard_links_gives_back_the_blobs_that_are_gone(node, tmp_path):
    job = add_finished(node)
    held, folder = node.blobs.names(), node.files.complete(job)
    shutil.rmtree(tmp_path / "blobs")
    node.restart()
    assert node.upkeep.lacking() == [job.id]
    node.upkeep.restore_closed()
    node.upkeep.tidy()
    assert node.blobs.names() == held and node.upkeep.lacking() == []
    assert (folder / "summary.json").read_bytes() == b"a summary"


@pytest.mark.cluster
def test_a_file_that_rots_after_it_was_hashed_is_not_used_and_a_new_upload_replaces_it(node):
    job = add_finished(node)
    data = node.files.complete(job) / "bundle" / "data"
    data.write_bytes(b"rot!")
    with pytest.raises(NotNow):
        node.files.complete(job)
    assert node.upkeep.lacking() == [job.id]
    blob_of(node.blobs, b"data")
    node.files.complete(job)
    assert data.read_bytes() == b"data"


@pytest.mark.cluster
def test_a_keeper_is_not_ready_with_a_file_that_is_rotten_or_not_hashed_yet(node, monkeypatch):
    job = add_finished(node)
    data = node.files.complete(job) / "bundle" / "data"
    assert node.upkeep.lacking() == []
    data.write_bytes(b"rot!")
    assert node.upkeep.lacking() == [job.id]
    node.restart()
    node.upkeep.restore_closed()
    monkeypatch.setattr(upkeep, "HASH_S", 0)
    monkeypatch.setattr(node.blobs, "has_sound", lambda _: True)  # which notes nothing
    assert node.upkeep.lacking() == [job.id]


@pytest.mark.cluster
def test_a_keeper_is_ready_only_after_a_hashing_that_outlasts_the_call_has_ended(node, monkeypatch):
    job, may_hash, has_sound = add_finished(node), threading.Event(), node.blobs.has_sound
    node.files.complete(job)
    assert node.upkeep.lacking() == []
    monkeypatch.setattr(upkeep, "HASH_S", 0)
    monkeypatch.setattr(node.blobs, "has_sound", lambda name: may_hash.wait() and has_sound(name))
    assert node.upkeep.lacking() == [job.id]
    may_hash.set()
    eventually(lambda: node.upkeep.lacking() == [])
    may_hash.clear()
    assert node.upkeep.lacking() == []
    monkeypatch.setattr(rehashing, "HOLDS_S", 0)
    eventually(lambda: node.upkeep.lacking() == [job.id])
    may_hash.set()


@pytest.mark.cluster
def test_a_node_on_a_copy_without_hard_links_that_is_stopped_as_it_starts_loses_nothing(rig, node, tmp_path):
    jobs = [add_finished(node, b"%d" % number) for number in range(3)]
    node.upkeep.restore_closed()
    held, copy = node.blobs.names(), tmp_path.with_name(f"{tmp_path.name}-restored")
    shutil.copytree(tmp_path, copy)
    for path in (copy / "blobs").iterdir():
        os.utime(path, (0, 0))
        assert path.stat().st_nlink == 1
    files = JobFiles(rig.cluster, 0, copy)
    restore, restarted = files.restore, Upkeep(rig.cluster, 0, node.table, files, node.stopping)
    files.restore = lambda job: (restore(job), node.stopping.set())
    restarted.restore_closed()
    restarted.tidy()
    assert files.blobs.names() == held and node.stopping.is_set()
    files = JobFiles(rig.cluster, 0, copy)
    assert [(files.complete(job) / "summary.json").read_bytes() for job in jobs] == [b"0", b"1", b"2"]


@pytest.mark.cluster
def test_a_job_whose_files_cannot_be_restored_is_logged_once_and_holds_up_no_other(node, caplog):
    sound, broken = add_finished(node), add(node, bundle=blob_of(node.blobs, b"no manifest"))
    node.table.refresh()
    for _ in range(3):
        node.upkeep.restore_closed()
    assert node.files.holds(sound) and caplog.text.count(f"restoring the files of job {broken.id}:") == 1


@pytest.mark.cluster
def test_a_blob_that_cannot_be_read_counts_as_damaged(node, monkeypatch):
    def open_(path, *mode, **more):
        if path == node.blobs.path(name) and path.stat().st_ino == bad:
            raise OSError(errno.EIO, "Input/output error")
        return plain_open(path, *mode, **more)

    name, plain_open = blob_of(node.blobs, b"on a bad sector"), Path.open
    bad = node.blobs.path(name).stat().st_ino
    monkeypatch.setattr(Path, "open", open_)
    assert not node.blobs.has_sound(name) and not node.blobs.has(name)
    blob_of(node.blobs, b"on a bad sector")
    assert node.blobs.has_sound(name)


@pytest.mark.cluster
def test_a_blob_with_all_the_hard_links_that_it_can_have_serves_further_jobs(node, monkeypatch):
    def refuse(*_):
        raise OSError(errno.EMLINK, "Too many links")

    job = add_finished(node)
    monkeypatch.setattr(Path, "hardlink_to", refuse)
    assert (node.files.complete(job) / "bundle" / "data").read_bytes() == b"data"
    assert node.files.holds(job)


@pytest.mark.cluster
def test_the_scrub_goes_on_after_the_job_where_it_stopped_and_covers_all(node, monkeypatch):
    jobs = [add_finished(node, b"%d" % number) for number in range(3)]
    summaries = [job.results["summary.json"] for job in jobs]

    def scrub(stop_at=None):
        def noting(name):
            if name in summaries:
                hashed.append(summaries.index(name))
                if hashed[-1] == stop_at:
                    node.stopping.set()
            return has_sound(name)

        node.restart()
        node.upkeep.restore_closed()
        hashed, has_sound = [], node.blobs.has_sound
        monkeypatch.setattr(node.blobs, "has_sound", noting)
        node.upkeep.scrub()
        return hashed

    assert scrub(stop_at=1) == [0, 1]
    assert scrub() == [1, 2, 0]
    node.blobs.path(summaries[2]).write_bytes(b"rot")
    scrub()
    assert node.upkeep.lacking() == [jobs[2].id]


@pytest.mark.cluster
def test_a_job_that_a_slow_clock_took_and_closed_is_not_deleted_early(rig, node, monkeypatch):
    then = time.time() - (KEEP_DAYS + 100) * retention.DAY_S
    job = add(node, submitted=then, ended=then, phase="closing")
    node.table.write_health(0, Health(time=time.time()))
    node.table.refresh()
    with monkeypatch.context() as patch:
        patch.setattr(retention, "time", SimpleNamespace(time=lambda: then))
        JobActions(rig.cluster, 0, node.table, node.files).finish(job)
    node.table.write_health(0, Health(time=time.time()))
    node.table.refresh()
    retention.delete_older_than(KEEP_DAYS, rig.cluster, node.table)
    assert node.table.jobs[job.id].phase == "closed"


@pytest.mark.cluster
@pytest.mark.parametrize("is_first_start", [False, True])
def test_a_clock_that_jumps_ahead_on_a_single_keeper_deletes_no_job(rig, node, is_first_start):
    job = add(node)
    node.store.delete(CALENDAR)
    for ahead_s in (0, 2 * KEEP_DAYS * retention.DAY_S):
        node.table.write_health(0, Health(time=time.time() + ahead_s))
        node.table.refresh()
        if is_first_start and not ahead_s:
            retention.Retention(rig.cluster, node.store, 0, None).announce(node.table.healths)
        else:
            retention.delete_older_than(KEEP_DAYS, rig.cluster, node.table)
    assert node.table.jobs[job.id].phase == "closed"


def test_only_the_time_that_was_seen_to_pass_counts_whatever_the_date_does(monkeypatch):
    chance, stopwatch = random.Random(0), SimpleNamespace(monotonic=lambda: now_s)
    monkeypatch.setattr(seen_time, "time", stopwatch)
    now_s, offset_s, stamps, calendar = 0.0, 0.0, [], Calendar(1, 0.0)
    for look in range(3000):
        now_s += 60
        if chance.random() < 0.2 and look < 2800:
            offset_s += chance.choice([-1e4, 300, 1e5, 1e8])
        calendar = calendar.after_look(now_s + offset_s)
        stamps.append(calendar.date)
        assert min(stamps[-100:]) >= calendar.date_before(6001) and len(calendar.gaps) <= seen_time.MAX_GAPS
    assert calendar.date_before(6000) == stamps[-101]


@pytest.mark.cluster
def test_a_live_job_with_plugins_has_no_blob_itself_in_its_folder(node):
    """Its scorer may write there. Earlier releases left hard links."""
    job = replace(add_finished(node), phase="running", outcome=None, results={})
    data = node.files.complete(job) / "bundle" / "data"
    assert not data.is_symlink()
    node.files.complete(job := replace(job, plugins=True))
    assert data.is_symlink() and data.read_bytes() == b"data" and node.files.holds(job)
