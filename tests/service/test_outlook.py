import asyncio
import itertools
import time
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import replace

from tests.service.test_job_files import ended_job
from turncoat.ledger.cluster import load_cluster, write_local_cluster
from turncoat.ledger.keyspace import Head
from turncoat.protocol.lead import Slow
from turncoat.queue.job import Board, Health, Pace
from turncoat.queue.policy.outlook import Outlook, pace_now, view_jobs, view_machines
from turncoat.queue.policy.pool import Resources
from turncoat.queue.table import QueueTable, Sighting
from turncoat.server.http import jobs
from turncoat.server.http.context import CONTEXT
from turncoat.server.http.machines import ROLL_CALL, RollCall, metrics

JOB = replace(ended_job(1), phase="running", outcome=None, steps=1000, step_s=0.25)


@pytest.mark.parametrize(
    ("told", "moved", "silent_s", "state", "words"),
    [
        (Pace(400, "running"), True, 0.2, "running", ""),
        (Pace(400, "running"), True, 3.5, "stalled", "since step 405"),
        (Pace(405, "starting"), True, 3.5, "stalled", "since step 405"),
        (Pace(400, "starting"), True, 0.2, "running", ""),
        (Pace(405, "stalled", "too few inputs"), True, 3.5, "stalled", "too few inputs"),
        (Pace(400, "stalled", "too few inputs"), True, 0.2, "running", ""),
        (Pace(400, "running"), False, 1.0, "starting", "resume after step 405"),
    ],
)
def test_a_node_believes_the_ledger_over_an_old_word_of_the_scheduler(told, moved, silent_s, state, words):
    pace = pace_now(JOB, told, Sighting(405, 0.0, moved), now=silent_s)
    assert (pace.step, pace.state) == (405, state)
    assert words in pace.reason
    assert bool(pace.reason) == (state != "running")


def test_a_commit_that_a_node_sees_late_does_not_hide_a_stall():
    head = Sighting(405, 0.0, True).after(406, last_read_at=0.1)
    assert pace_now(JOB, Pace(400, "running"), head, now=9.6).state == "stalled"


@pytest.mark.parametrize(
    ("moved", "before"), [(False, "starting"), (True, "stalled")], ids=["restart", "stall"]
)
def test_running_is_said_from_the_first_new_commit_on(moved, before):
    head = Sighting(405, 0.0, moved).after(405, last_read_at=8.7)
    assert pace_now(JOB, Pace(400, "running"), head, now=8.9).state == before
    assert pace_now(JOB, Pace(400, "running"), head.after(406, last_read_at=8.9), now=9.0).state == "running"


def test_a_node_that_has_not_read_the_head_yet_gives_a_reason():
    table = SimpleNamespace(
        board=Board(paces={JOB.id: Pace(405)}), heads={}, last_steps={}, healths={}, up=dict
    )
    (view,) = view_jobs(None, table, [replace(JOB, bundle="bundle")])
    assert (view.state, view.reason) == ("starting", "this node has not seen it commit yet")


def test_a_machine_that_a_job_finds_slow_is_named_in_its_view_and_in_the_metrics(tmp_path):
    async def no_jobs():
        return []

    slow, cluster = Slow(1, "link", "workers", "as measured"), load_cluster(write_local_cluster(tmp_path, 3))
    board = Board(paces={JOB.id: Pace(405, "running", slow=(slow,))})
    table = SimpleNamespace(board=board, healths={}, up=dict, in_touch=True)
    assert [machine.slow for machine in view_machines(cluster, table)] == [[], [slow], []]
    context = SimpleNamespace(cluster=cluster, index=0, table=table, jobs=no_jobs)
    app = {CONTEXT: context, ROLL_CALL: RollCall(context)}
    lines = asyncio.run(metrics(make_mocked_request("GET", "/metrics", app=app))).body.decode().splitlines()
    named = [line for line in lines if line.startswith("turncoat_machine_slow") and line.endswith(" 1.0")]
    assert named == ['turncoat_machine_slow{machine="1",part="link"} 1.0']


def test_a_roll_call_covers_a_machine_that_was_added_since_the_last(tmp_path, monkeypatch):
    monkeypatch.setattr("turncoat.server.http.machines.ROLL_FRESH_S", 1e6)
    cluster = load_cluster(write_local_cluster(tmp_path, 2))
    added, table = cluster.machines.pop(), SimpleNamespace(board=Board(), healths={}, up=dict)
    roll_call = RollCall(SimpleNamespace(cluster=cluster, index=0, table=table))
    assert [each.up for each in asyncio.run(roll_call.machines())] == [True]
    cluster.machines.append(added)
    assert [each.up for each in asyncio.run(roll_call.machines())] == [True, False]


def test_the_commit_behind_running_is_among_the_steps_of_the_same_answer(monkeypatch):
    """A step commits between any two looks."""
    job, heads = replace(JOB, bundle="bundle", started=1.0), itertools.count(405)

    async def view(job):
        table = SimpleNamespace(board=Board(), last_steps={}, healths={}, up=dict)
        table.heads = {job.id: Sighting(next(heads), time.monotonic(), True)}
        return view_jobs(None, table, [job])[0]

    def steps_after(history, after):
        return [SimpleNamespace(step=step) for step in range(after + 1, next(heads) + 1)]

    monkeypatch.setattr(jobs, "_steps_after", steps_after)
    monkeypatch.setattr(jobs, "answer", dict)
    app = {CONTEXT: SimpleNamespace(job=lambda _: job, view=view, history=lambda _: "history")}
    request = make_mocked_request("GET", "/?after=405", match_info={"id": job.id}, app=app)
    said = asyncio.run(jobs.list_steps(request))
    assert [line.step for line in said["steps"]] == [said["job"].step] == [406]


def test_a_paused_jobs_disk_is_given_to_no_other_job_and_is_there_when_it_resumes(tmp_path):
    cluster = load_cluster(write_local_cluster(tmp_path, 1, 8))

    def plan(free_gb, *jobs):
        health = Health(
            memory_bytes=1 << 36, memory_free_bytes=1 << 36, disk_free_bytes=free_gb << 30, listed=256
        )
        table = SimpleNamespace(board=Board(), up=lambda: {0: health}, jobs_and_last_id=lambda: ({}, 0))
        decided = (outlook := Outlook(cluster, table, list(jobs), {})).plan()
        decided.waits = outlook.waits(decided, jobs)
        return decided

    def job(id, disk_gb, **more):
        fields = {"phase": "queued", "started": None, "step": 0, "width": 1} | more
        return replace(JOB, id=id, owner=id, need=Resources(1, 1, disk_gb << 30), **fields)

    paused = job("1", 16, phase="paused", started=1.0, step=JOB.steps // 2, machines=(0,))
    decided = plan(12, job("2", 4), job("3", 3), paused)
    assert decided.start.keys() == {"1", "3"}
    assert "disk" in decided.waits["2"]
    assert plan(1, paused).start == {"1": (0,)}


@pytest.mark.parametrize(("estimate_s", "took_s", "first"), [(0.8, 4.0, 1), (0.1, 20.0, 3)])
def test_steps_that_are_slower_than_estimated_are_no_stall(estimate_s, took_s, first):
    job, head = replace(JOB, step_s=estimate_s), Sighting(0, 0.0, False)
    for step in range(1, 6):
        head = head.after(step, step * took_s)
        assert step < first or not head.is_stalled(job, (step + 1) * took_s)
    assert head.is_stalled(job, 9 * took_s)


def test_a_node_that_was_paused_within_a_read_takes_no_old_commit_for_a_new_one(monkeypatch):
    def read(*asked, timeout_s):
        step, clock.now = next(answers)
        found = [SimpleNamespace(entries=[step] * (index == 1)) for index in range(len(asked))]
        return SimpleNamespace(found=found, revision=step)

    clock, answers = SimpleNamespace(now=0.0), iter([(4, 0.1), (5, 0.2), (5, 14.0), (6, 14.1)])
    monkeypatch.setattr("turncoat.queue.table.time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr("turncoat.queue.table.unpack_head", lambda step: Mock(Head, step=step))
    table, job = QueueTable(SimpleNamespace(read=read)), replace(JOB, phase="running")
    table._reader = SimpleNamespace(kept=SimpleNamespace(started=[job], revision=0))
    for _ in range(4):
        table.refresh()
    assert pace_now(job, Pace(5, "running"), table.heads[job.id], clock.now).state == "stalled"


@pytest.mark.parametrize("steps_s", [[0.1] * 60 + [2.8] * 5, [0.9] * 20 + [1.4, 3.0], [0.5] * 20 + [4.5] * 9])
def test_a_few_slow_steps_do_not_hide_a_stall(steps_s):
    head, now = Sighting(0, 0.0, False), 0.0
    for step, took_s in enumerate(steps_s, start=1):
        head = head.after(step, now := now + took_s)
    assert head.is_stalled(JOB, now + 3.1) and not head.is_stalled(JOB, now + 2.9)


def test_one_stall_does_not_hide_the_next():
    head = Sighting(0, 0.0, False)
    for step, time_s in enumerate([1.0, 61.0, 61.1, 121.0], start=1):
        head = head.after(step, time_s)
        assert head.is_stalled(JOB, time_s + 3.1)
