"""One job's error stays with that job, and no machine that cannot work is waited for."""

import errno
import shutil
import time
from collections import defaultdict
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from tests.service.test_download import MANIFEST
from tests.service.test_job_files import blob_of
from tests.service.test_scheduler import RUNNING, table_of
from tests.support import eventually
from turncoat.ledger.cluster import generate_keys, load_cluster, write_local_cluster
from turncoat.ledger.trust.keys import retire_secret
from turncoat.ledger.trust.signing import signing_secret
from turncoat.protocol.lead import Lead, Status
from turncoat.protocol.manifest import Manifest
from turncoat.queue.errors import NotNow
from turncoat.queue.files.job_files import JobFiles
from turncoat.queue.job import Board, Pace
from turncoat.queue.machine.hosts import Hosts
from turncoat.queue.policy import outlook
from turncoat.queue.policy.outlook import Outlook, view_jobs
from turncoat.queue.policy.pool import Resources
from turncoat.queue.scheduling import blocked_leaders, job_actions, scheduler
from turncoat.queue.scheduling.job_actions import PREPARE_TRIES, JobActions
from turncoat.queue.scheduling.scheduler import Scheduler

QUEUED = replace(RUNNING, phase="queued", started=None, machines=(), width=1)


@pytest.fixture
def cluster(tmp_path):
    return load_cluster(write_local_cluster(tmp_path, 4))


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=time.monotonic(), monotonic=lambda: clock.now, sleep=lambda _: None)
    for module in (scheduler, blocked_leaders):
        monkeypatch.setattr(module, "time", clock)
    return clock


def failing_for(job_id, work):
    def call(job, *given, **named):
        return 1 / 0 if job.id == job_id else work(job, *given, **named)

    return call


@pytest.mark.parametrize(
    ("place", "name", "victim"),
    [
        ("actions", "status_of", "1"),
        ("actions", "is_scored", "1"),
        ("absences", "swap", "1"),
        ("outlook", "task_of", "1"),
        ("outlook", "task_of", "2"),
        ("table", "start", "2"),
    ],
)
def test_the_schedulers_round_goes_on_past_one_jobs_error(cluster, monkeypatch, caplog, place, name, victim):
    jobs, started = [RUNNING, replace(QUEUED, id="2"), replace(QUEUED, id="3")], set()
    table, idle = table_of(jobs), ("scorer_stopped", "is_due_for_weighing", "status_of", "trouble_of")
    table.board, table.board_age_s, table.live_jobs = (
        Board(machine=0, paces={"1": Pace(state="running")}),
        0.0,
        lambda: jobs,
    )
    table.start, table.write_board = (
        lambda job, _: started.add(job.id),
        lambda new: setattr(table, "board", new),
    )
    actions = Mock(**dict.fromkeys((*idle, "may_have_unsaved_logs"), lambda *_: None))
    office = Scheduler(cluster, table, SimpleNamespace(index=0), actions)
    holder = {"actions": actions, "absences": office._absences, "outlook": outlook, "table": table}[place]
    monkeypatch.setattr(holder, name, failing_for(victim, getattr(holder, name)))
    monkeypatch.setattr(scheduler, "BOARD_EVERY_S", 0)
    monkeypatch.setattr(scheduler, "BLIND_S", float("inf"))
    office.tick()
    office.tick()
    assert started == {"2", "3"} - {victim}
    assert [view.id for view in view_jobs(cluster, table, jobs) if "ZeroDivision" in view.reason] == [victim]
    assert [record.args[0] for record in caplog.records] == [victim]


@pytest.mark.parametrize("name", ["holds", "complete", "folder_of"])
def test_a_node_starts_its_other_jobs_past_one_jobs_error(cluster, tmp_path, name):
    jobs = {key: replace(RUNNING, id=key, run=f"{key}-0") for key in "12"}
    machine = Mock(index=3, folder=tmp_path, host_state=lambda _: "absent", host_troubles=dict)
    files = Mock(folder_of=lambda _: tmp_path, holds=lambda _: name != "complete")
    setattr(files, name, failing_for("1", getattr(files, name)))
    hosts = Hosts(cluster, Mock(jobs=jobs, live_jobs=jobs.values), machine, files)
    hosts.tick()
    assert eventually(lambda: machine.start_host.call_args).args[0] == "2-0"
    [(job_id, problem)] = eventually(hosts.job_problems).items()
    assert job_id == "1" and "ZeroDivisionError" in problem


def test_a_job_stays_on_its_only_machine_if_that_is_removed_and_no_other_can_hold_it(cluster, caplog):
    cluster.removed.append(3)
    job, paces = replace(RUNNING, need=Resources(1, 200 << 30)), {"1": Pace(state="running")}
    office = Scheduler(cluster, table := table_of([job]), SimpleNamespace(index=0), None)
    assert not office._mend(Outlook(cluster, table, [job], paces), [job], paces) and not caplog.records


@pytest.mark.parametrize("can_host", [True, False])
def test_a_paused_job_does_not_wait_for_a_host_that_cannot_end(cluster, can_host):
    job = replace(RUNNING, phase="paused", machines=(0, 1, 2, 3))
    table = table_of([job], m3={"jobs": ["1"], "can_host": can_host})
    assert bool(Outlook(cluster, table, [job], {}).plan().start) != can_host


@pytest.mark.parametrize(
    ("last", "unsuited", "fails"),
    [
        (None, [], True),
        ({"can_host": False}, [], True),
        ({"memory_bytes": 1}, [], True),
        ({"memory_free_bytes": 1}, [], False),
        (None, ["1"], False),
    ],
)
def test_a_job_that_failed_on_all_machines_that_can_take_it_ends_after_a_minute(
    cluster, clock, last, unsuited, fails
):
    job = replace(RUNNING, unfit=(0, 1), need=Resources(1, 1 << 30))
    table = table_of([job], m2=last or {}, m3={"refused": {"1": "its own error"}, "unsuited": unsuited})
    if last is None:
        del table.healths[2]
    table.end, office = Mock(), Scheduler(cluster, table, SimpleNamespace(index=0), None)
    paces = {"1": Pace(state="stalled", silent_s=100)}
    for passing_s in (0, scheduler.AWAIT_OTHERS_S - 1, 2):
        assert not table.end.called
        clock.now += passing_s
        office._mend(Outlook(cluster, table, [job], paces), [job], paces)
    assert [call.args[2].endswith("its own error") for call in table.end.call_args_list] == [True] * fails


@pytest.mark.parametrize(
    ("cannot_commit", "sound", "moves"), [(True, 2, True), (True, 1, False), (False, 3, False)]
)
def test_a_machine_that_cannot_commit_loses_its_job_though_its_probes_pass(
    cluster, clock, monkeypatch, cannot_commit, sound, moves
):
    lead = Lead(step=9, record_hash=b"", leader=3)
    monkeypatch.setattr(blocked_leaders, "Ledger", lambda *_: Mock(read=lambda: lead))
    monkeypatch.setattr(blocked_leaders, "survey", lambda _: dict.fromkeys(range(sound), Mock(reason="")))
    table, paces = table_of([RUNNING]), {"1": Pace(9, "stalled", silent_s=60)}
    table.last_steps, office = {"1": 9}, Scheduler(cluster, table, SimpleNamespace(index=0), None)
    for second in range(30):
        clock.now += 1
        lead = replace(lead, status=Status("stalled", cannot_commit=cannot_commit and second % 9 < 6))
        office._blocked.look(RUNNING)
        office._mend(Outlook(cluster, table, [RUNNING], paces), [RUNNING], paces)
    assert bool(table.changes) == moves
    table.board = Board(shunned=office._blocked.shunned(clock.now))
    assert Outlook(cluster, table, [QUEUED], {}).plan().start == {"1": (0,) if moves else (3,)}


@pytest.mark.parametrize(
    ("number", "fails"), [(errno.EISDIR, True), (errno.ENOSPC, False), (errno.EMFILE, False)]
)
def test_a_preparation_is_not_tried_for_ever_unless_its_error_may_pass(cluster, tmp_path, number, fails):
    job, files = replace(RUNNING, bundle=None), JobFiles(cluster, 0, tmp_path / "node")
    actions, files.need = JobActions(cluster, 0, table := table_of([job]), files), Mock()
    actions._bundle_builder.prepare = Mock(side_effect=OSError(number, "it cannot be done"))
    table.end = lambda *_: table.jobs.clear()
    for _ in range(PREPARE_TRIES):
        assert table.jobs
        with suppress(NotNow, OSError):
            actions.prepare(job)
    assert bool(table.jobs) != fails


def test_a_job_that_was_only_prepared_starts_under_the_new_secret_after_a_rotation(
    cluster, tmp_path, monkeypatch
):
    def started():
        office.tick()
        return table.start.call_args

    retire_secret(cluster.keys_folder)
    generate_keys(cluster.path)
    shutil.rmtree(cluster.keys_folder / "retired")
    monkeypatch.setattr(job_actions, "Ledger", Mock())
    files = JobFiles(cluster := load_cluster(cluster.path), 0, tmp_path / "node")
    table, files.share = table_of([replace(QUEUED, bundle=blob_of(files.blobs, MANIFEST))]), Mock()
    table.board, table.live_jobs = Board(machine=0), lambda: list(table.jobs.values())
    table.start, table.write_board = Mock(), Mock()
    table.name_blobs = lambda job, _, **fields: table.jobs.update({job.id: replace(job, **fields)})
    office = Scheduler(cluster, table, SimpleNamespace(index=0), JobActions(cluster, 0, table, files))
    job = eventually(started).args[0]
    manifest = msgspec.json.decode(files.need(job.bundle).read_bytes(), type=Manifest)
    assert manifest.run == job.run and signing_secret(tmp_path, manifest)


def test_deleting_a_job_that_ended_as_it_got_new_keys_deletes_both_runs(cluster, tmp_path, monkeypatch):
    ledgers = defaultdict(Mock)
    monkeypatch.setattr(job_actions, "Ledger", lambda _cluster, run, _index: ledgers[run])
    files = JobFiles(cluster, 0, tmp_path / "node")
    job = replace(QUEUED, bundle=blob_of(files.blobs, MANIFEST))
    actions = JobActions(cluster, 0, Mock(jobs={job.id: job}), files)
    actions._table.name_blobs.return_value = False
    actions.rekey(job)
    assert not ledgers[job.run].delete.called
    actions.delete(job)
    assert [ledger.delete.called for ledger in ledgers.values()] == [True, True]


def test_new_keys_end_the_old_run_even_if_a_repeat_of_their_write_answers(cluster, tmp_path, monkeypatch):
    ledgers = defaultdict(Mock)
    monkeypatch.setattr(job_actions, "Ledger", lambda _cluster, run, _index: ledgers[run])
    files = JobFiles(cluster, 0, tmp_path / "node")
    table = table_of([job := replace(QUEUED, bundle=blob_of(files.blobs, MANIFEST))])
    table.name_blobs = lambda job, _, **fields: bool(table.jobs.update({job.id: replace(job, **fields)}))
    JobActions(cluster, 0, table, files).rekey(job)
    assert [run for run, ledger in ledgers.items() if ledger.delete.called] == [job.run]
