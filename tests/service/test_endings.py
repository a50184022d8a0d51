"""What is left of a job that has ended or moved: one ending, and the logs of each stay."""

import os
from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import pytest
from msgspec.structs import replace

from tests.lab.small_runs import simulated
from tests.service.test_scheduler import RUNNING
from turncoat.ledger.cluster import load_cluster, write_local_cluster
from turncoat.ledger.files.history import FolderHistory
from turncoat.ledger.keyspace import Resumes
from turncoat.protocol.lead import Lead, Status
from turncoat.protocol.manifest import read_manifest
from turncoat.queue import watch
from turncoat.queue.files.job_files import JobFiles
from turncoat.queue.machine.hosts import Hosts
from turncoat.queue.scheduling.job_actions import JobActions
from turncoat.results.events import FILE_NAME, Event, read_events
from turncoat.results.files import read_summary
from turncoat.system.files import salvage_lines

ENDINGS = ("finished", "diverged", "failed", "stopped")


@pytest.mark.parametrize(
    ("status", "outcome", "state"),
    [
        (Status("finished"), "finished", "finished"),
        (Status("failed", "cancelled by ann", cancelled=True), "cancelled", "stopped"),
    ],
)
def test_a_job_that_is_scored_twice_has_one_ending(tmp_path, monkeypatch, status, outcome, state):
    run, summary = simulated(tmp_path)
    lead = Lead(step=summary.steps, record_hash=b"", status=status)
    ledger = Mock(read=lambda: lead, history=lambda: FolderHistory(run), phase_totals=None)
    ledger.resumes = lambda: Resumes(lead.step, frozenset())
    monkeypatch.setattr(watch, "Ledger", lambda *_: ledger)
    cluster, before = load_cluster(write_local_cluster(tmp_path / "cluster", 1)), len(read_events(run))
    for _ in range(2):
        watch.watch(cluster, 0, run, 1)
    assert read_summary(run).state == state
    assert not [event for event in read_events(run)[before:] if event.state in ENDINGS]

    files = JobFiles(cluster, 0, tmp_path / "node")
    files.live_folder, actions = lambda _: run, JobActions(cluster, 0, None, files)
    actions._close, actions._manifest = Mock(), lambda _: read_manifest(run / "bundle")[0]
    job = replace(RUNNING, phase="closing", outcome=outcome, reason=status.reason)
    actions._store_results(job, Mock(is_hopeless=False), lead.step)
    stored = files.blobs.path(actions._close.call_args.kwargs["results"][FILE_NAME])
    *earlier, last = salvage_lines(stored, Event)
    assert (last.state, last.step, last.text) == (state, lead.step, status.reason)
    assert not [event for event in earlier if event.state in ENDINGS]


def test_a_machine_keeps_the_logs_of_every_stay_until_a_day_after_the_jobs_end(tmp_path):
    job = replace(RUNNING, run="1-0123abcd", ended=None)
    table, folder = SimpleNamespace(jobs={job.id: job}), tmp_path / "runs" / job.run
    table.jobs_and_last_id = lambda: (table.jobs, 1)
    hosts = Hosts(None, table, MagicMock(folder=tmp_path, host_folder=lambda _: folder), None)
    for stay in "abc":
        (folder / "adopted").mkdir(parents=True)
        for name in ("adopted/0.log", "host.log"):
            (folder / name).write_text(stay)
        hosts._retire(job.run)
    os.utime(logs := tmp_path / "logs" / job.run, (0, 0))
    hosts.drop_old_logs()
    for name in ("adopted/0.log", "host.log"):
        assert [(logs / stay / name).read_text() for stay in ("stay-1", "stay-2", "")] == ["a", "b", "c"]
    table.jobs[job.id] = replace(job, ended=1.0)
    hosts.drop_old_logs()
    assert not logs.exists()


def test_a_deleted_jobs_logs_go_at_once_and_those_of_a_job_that_is_not_known_yet_stay(tmp_path):
    jobs = {"1": replace(RUNNING, phase="deleting"), "3": replace(RUNNING, phase="closed")}
    for number in "1234":
        (tmp_path / f"logs/{number}-0123abcd").mkdir(parents=True)
        (tmp_path / f"logs/{number}-0123abcd/host.log").touch()
    table = SimpleNamespace(jobs_and_last_id=lambda: (jobs, 3))
    Hosts(None, table, MagicMock(folder=tmp_path), None).drop_old_logs()
    assert sorted(folder.name[0] for folder in (tmp_path / "logs").iterdir()) == ["3", "4"]
