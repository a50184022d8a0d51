"""A node's files, and the queue's keys in etcd."""

import asyncio
import contextlib
import math
import os
import time
from types import SimpleNamespace

import pytest
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import replace

from tests.ledger.rig import Rig
from tests.service.lasting import lasting_cluster
from tests.support import eventually
from turncoat.ledger.cluster import load_cluster, write_local_cluster
from turncoat.ledger.etcd import Etcd
from turncoat.queue.errors import NotFound, NotNow
from turncoat.queue.files.blobs import Blobs, WrongBlob
from turncoat.queue.files.job_files import JobFiles
from turncoat.queue.job import FORMAT, KEEP_DAYS, Health, Job, Segment
from turncoat.queue.policy.pool import Resources
from turncoat.queue.scheduling.retention import DAY_S, delete_older_than
from turncoat.queue.table import SILENT_S, QueueTable
from turncoat.server.http import peers
from turncoat.server.http.context import CONTEXT


def ended_job(number, age_days=0.0):
    then = time.time() - age_days * DAY_S
    names = {"id": str(number), "run": f"{number}-0", "name": "", "owner": "ann", "submission": str(number)}
    sizes = {"workers": 4, "steps": 1, "need": Resources(), "step_s": 1.0, "package": "0" * 64}
    return Job(format=FORMAT, **names, **sizes, submitted=then, ended=then, phase="closed", outcome="failed")


def blob_of(blobs, data, expected=None):
    with blobs.scratch() as scratch:
        (scratch / "file").write_bytes(data)
        return blobs.adopt(scratch / "file", expected)


@pytest.fixture
def job_files(tmp_path):
    """Of one of three keepers, while the others are down."""
    return JobFiles(load_cluster(write_local_cluster(tmp_path, 3)), 0, tmp_path / "node")


def test_bytes_with_another_hash_make_no_blob(tmp_path):
    blobs = Blobs(tmp_path)
    with pytest.raises(WrongBlob):
        blob_of(blobs, b"other bytes", expected="0" * 64)
    assert not blobs.names()


def test_a_blob_that_the_disk_damaged_is_never_used_and_can_be_replaced(job_files, tmp_path):
    earlier = Blobs(tmp_path / "node")
    name = blob_of(earlier, b"a bundle")
    earlier.path(name).write_bytes(b"")
    with pytest.raises(NotNow, match="no keeper has"):
        job_files.need(name)
    blob_of(job_files.blobs, b"a bundle")
    assert job_files.need(name).read_bytes() == b"a bundle"


def test_a_blob_is_synced_before_it_gets_its_name_and_its_name_before_it_counts(tmp_path, monkeypatch):
    def note(descriptor):
        synced.append((os.fstat(descriptor).st_ino, bool(blobs.names())))

    blobs, synced = Blobs(tmp_path), []
    monkeypatch.setattr(os, "fsync", note)
    path = blobs.path(blob_of(blobs, b"results"))
    assert (path.stat().st_ino, False) in synced and (tmp_path.stat().st_ino, False) in synced
    assert synced[-1] == (path.parent.stat().st_ino, True)
    synced.clear()
    blob_of(blobs, b"results")  # whoever named it may have died before the last sync
    assert (path.parent.stat().st_ino, True) in synced


@pytest.mark.parametrize(
    ("theirs", "ours", "then"),
    [
        (b"a\nb\nc", b"a\n", b"a\nb\n"),
        (b"a\nb\nc", b"a\nx\ny\n", b"a\nx\ny\n"),
        (b"x\nb\nc\n", b"a\n", b"a\n"),
    ],
    ids=["behind", "longer", "another scorer's"],
)
def test_a_logs_tail_is_sent_in_whole_lines_and_only_to_go_on_from_the_saved_ones(
    job_files, tmp_path, theirs, ours, then
):
    def ask(machine, method, path):
        request = make_mocked_request(method, f"/peer/{path}", match_info={"run": job.run}, app=app)
        try:
            body, status = asyncio.run(peers.get_tails(request)).body, 200
        except NotFound:
            body, status = b"", 404
        return contextlib.nullcontext(SimpleNamespace(status=status, read=lambda: body))

    other = JobFiles(job_files._cluster, 1, tmp_path / "other")
    app, job_files._peers.ask = {CONTEXT: SimpleNamespace(job_files=other)}, ask
    saved = Segment(blob_of(job_files.blobs, b"a\n"), (2, 0, 0), 1, 0)
    job = replace(ended_job(1), phase="running", logs=(saved,))
    for files, data in ((other, theirs), (job_files, ours)):
        files.live_folder(job.run).mkdir(parents=True)
        (files.live_folder(job.run) / "steps.jsonl").write_bytes(data)
    job_files.copy_logs(job, [1])
    assert (job_files.live_folder(job.run) / "steps.jsonl").read_bytes() == then


def test_one_copy_of_three_is_not_enough(job_files):
    with pytest.raises(NotNow, match="too few keepers"):
        job_files.share([blob_of(job_files.blobs, b"a submission")])


def test_what_a_power_loss_left_of_a_log_is_cut_to_its_sound_lines(job_files, tmp_path):
    folder = job_files.live_folder("1-0")
    folder.mkdir(parents=True)
    logs = {
        "steps.jsonl": b"a\nb\n",
        "metrics.jsonl": bytes(900),
        "events.jsonl": b"a\nb" + bytes(900) + b"\nc\n",
    }
    for name, data in logs.items():
        (folder / name).write_bytes(data)
    JobFiles(job_files._cluster, 0, tmp_path / "node")
    assert [(folder / name).read_bytes() for name in logs] == [b"a\nb\n", b"", b"a\n"]


@pytest.mark.cluster
def test_a_stale_change_is_refused_and_old_jobs_are_deleted(tmp_path):
    with lasting_cluster(tmp_path, "--machines", 1) as running:
        cluster = load_cluster(running.out / "cluster.toml")
        table, stale = QueueTable(Etcd(cluster)), QueueTable(Etcd(cluster))
        for key, age_days in (("old", KEEP_DAYS + 1), ("recent", KEEP_DAYS - 1)):
            table.submit("ann", key, lambda first, age_days=age_days: [ended_job(first, age_days)])
        stale.refresh()
        assert table.change(table.jobs["2"], reason="first")
        assert not stale.change(stale.jobs["2"], reason="second")
        assert stale.jobs["2"].reason == "first"

        def forgotten():
            stale.refresh()
            delete_older_than(KEEP_DAYS, cluster, stale)
            return stale.receipt("ann", "old") is None

        eventually(forgotten)
        assert [job.id for job in running.admin.queue()] == list(stale.jobs) == ["2"]
        assert stale.receipt("ann", "recent").first == 2


@pytest.mark.cluster
def test_a_node_that_left_healths_out_knows_who_is_up_at_its_first_look(tmp_path, monkeypatch):
    monkeypatch.setattr("turncoat.queue.table.BLIND_S", math.inf)
    with contextlib.closing(Rig(tmp_path, keepers=1)) as rig:
        rig.start()
        rig.ready()
        table = QueueTable(Etcd(rig.cluster))
        table.write_health(1, Health())
        table.refresh(healths=False)
        time.sleep(SILENT_S)
        table.write_health(2, Health())
        table.refresh(healths=False)
        assert table.lacks_healths and not table.healths
        table.refresh()
        assert (list(table.healths), list(table.up()), table.lacks_healths) == ([1, 2], [2], False)
