"""What nodes say of jobs and machines, and whom they give work. Each test states what should hold."""

import asyncio
import json
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import replace

from tests.service.made_runs import make_run
from tests.service.test_outlook import JOB
from tests.service.test_scheduler import SOUND, table_of
from tests.test_known_issues import holds, known
from turncoat.cli import jobs
from turncoat.defenses.defense import ROWS_REMARK
from turncoat.ledger.checksums import with_checksum
from turncoat.ledger.cluster import load_cluster, write_local_cluster
from turncoat.ledger.etcd import Entry
from turncoat.ledger.keyspace import Head
from turncoat.protocol.manifest import read_manifest
from turncoat.queue.job import Pace
from turncoat.queue.kept import HEALTH, encode
from turncoat.queue.policy.outlook import Outlook, pace_now
from turncoat.queue.policy.pool import Resources
from turncoat.queue.scheduling.scheduler import Turn
from turncoat.queue.table import QueueTable, Sighting
from turncoat.server.http.context import CONTEXT
from turncoat.server.http.machines import ROLL_CALL, RollCall, list_machines
from turncoat.system.release import RELEASE


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr("turncoat.queue.table.time", SimpleNamespace(monotonic=lambda: clock.now))
    return clock


@known("a new step is dated at the read before the pause")
def test_a_node_that_was_paused_does_not_call_a_committing_job_stalled(clock, monkeypatch):
    def read(*asked, timeout_s):
        step = int(4 * clock.now)
        found = [SimpleNamespace(entries=[step] * (index == 1)) for index in range(len(asked))]
        return SimpleNamespace(found=found, revision=step)

    def state_at(now):
        clock.now = now
        table.refresh()
        return pace_now(JOB, Pace(int(4 * now), "running"), table.heads[JOB.id], now).state

    monkeypatch.setattr("turncoat.queue.table.unpack_head", lambda step: Mock(Head, step=step))
    table = QueueTable(SimpleNamespace(read=read))
    table._reader = SimpleNamespace(kept=SimpleNamespace(started=[JOB], revision=0))
    assert [state_at(fifth / 5) for fifth in range(1, 26)][-10:] == ["running"] * 10
    holds(state_at(9.0) != "stalled")


@known("the job's estimate counts even once its steps are timed")
def test_a_job_whose_steps_are_quicker_than_estimated_is_stalled_5_s_after_its_last_commit():
    head = Sighting(0, 0.0, False)
    for step in range(1, 21):
        head = head.after(step, 0.9 * step)
    assert head.is_stalled(replace(JOB, step_s=0.9), head.since + 5)
    holds(head.is_stalled(replace(JOB, step_s=3.5), head.since + 5))


@known("reports expire one by one while none can be read, and any that is left counts as a quorum")
def test_no_sound_machine_is_listed_as_down_while_etcd_lacks_a_quorum(clock, tmp_path, monkeypatch):
    def read(*asked, timeout_s):
        found = [SimpleNamespace(entries=[*healths.values()] * (index == 0)) for index in range(len(asked))]
        return SimpleNamespace(found=found, revision=turn)

    def down_at(now):
        clock.now = now
        answer = asyncio.run(list_machines(make_mocked_request("GET", "/api/machines", app=app)))
        return [each["machine"] for each in json.loads(answer.body)["machines"] if not each["up"]]

    healths, table = {}, QueueTable(SimpleNamespace(read=read))
    for turn in range(1, 11):  # five machines report in turn, each once a second
        clock.now, key = turn / 5, f"{HEALTH}{turn % 5}".encode()
        healths[key] = Entry(key, with_checksum(key, encode(SOUND)), mod_revision=turn)
        table.refresh()
    monkeypatch.setattr(RollCall, "_answers", lambda *_: True)
    context = SimpleNamespace(cluster=load_cluster(write_local_cluster(tmp_path, 5)), table=table, index=3)
    app = {CONTEXT: context, ROLL_CALL: RollCall(context)}
    assert down_at(2.0) == down_at(7.0) == []
    holds(not any(down_at(2 + tenth / 10) for tenth in range(50)))


@known("the step that ends a stall counts as made between two looks")
def test_a_slow_jobs_speed_after_a_stall_is_under_twice_the_truth():
    """Steps take 4 s, and the sixth takes 8. The scheduler looks five times a second."""
    commits, turn, speeds = [4, 8, 12, 16, 20, 28.3, 32, 36], Turn(0, 0, 0), {}
    for now in (fifth / 5 for fifth in range(200)):
        seen = Pace(sum(at <= now for at in commits), "stalled" if 25 < now < 28.1 else "running")
        speeds[now] = turn.pace(now, seen).steps_per_s or 0
    assert 0.125 < speeds[20] < 0.5
    holds(max(speeds.values()) < 0.5)


@known("the scheduler never looks at a machine's release")
def test_a_machine_that_missed_the_upgrade_gets_no_job(tmp_path):
    table = table_of(**{f"m{k}": {"release": RELEASE if k < 3 else ""} for k in range(4)})
    job = replace(JOB, phase="queued", started=None, step=0, width=1, need=Resources(1, 1, 1))
    outlook = Outlook(load_cluster(write_local_cluster(tmp_path, 4)), table, [job], {})
    holds(3 not in outlook.plan().start[job.id])


@known("only local commands read the manifest's remark")
def test_whoever_fetches_a_job_on_whole_rows_is_told_what_they_cost(tmp_path, monkeypatch, capsys):
    make_run(run := tmp_path / "run")
    manifest = json.loads((file := run / "bundle/manifest.json").read_text())
    file.write_text(json.dumps(manifest | {"conventions": {ROWS_REMARK: "mine.py takes whole `rows`"}}))
    assert ROWS_REMARK in read_manifest(file.parent)[0].conventions
    monkeypatch.setattr(jobs, "connect", lambda *_: Mock(fetch=lambda *_: run))
    jobs.fetch("1", run)
    holds("takes whole `rows`" in "".join(capsys.readouterr()))
