"""Several submissions fetched into one folder."""

import shutil
import socket
from types import SimpleNamespace

import msgspec
import pytest
import typer

from tests.service.lasting import ENDLESS, lasting_cluster
from tests.support import eventually
from turncoat.bundle.planned import PLANNED_FILE, read_planned
from turncoat.cli import jobs as commands
from turncoat.queue.errors import FETCHED_EARLY, NotFound, WrongState
from turncoat.results.files import read_steps, read_summary, write_status
from turncoat.tracking import feed
from turncoat.tracking.order import Order


@pytest.mark.cluster
def test_fetching_a_submission_keeps_the_planned_runs_of_another(tmp_path):
    with lasting_cluster(tmp_path, "--machines", 1) as cluster:
        admin, out = cluster.admin, tmp_path / "all"
        [finished] = admin.submit(cluster.spec)
        admin.wait(finished)
        [first], [second] = (admin.submit(cluster.spec, [ENDLESS, f"seed={seed}"]) for seed in (1, 2))
        for job in (first, second, first, finished):
            cluster.on("fetch", job, "--all", "--out", out)
        assert [run.folder for run in read_planned(out / PLANNED_FILE)] == [first, second]


@pytest.mark.cluster
def test_a_folder_with_a_part_of_the_run_or_with_another_is_not_taken_for_it(tmp_path):
    with lasting_cluster(tmp_path, "--machines", 1) as cluster:
        admin = cluster.admin
        [other], [job] = admin.submit(cluster.spec), admin.submit(cluster.spec, [ENDLESS])
        admin.wait(other)
        eventually(lambda: admin.job(job).step > 2)
        early = len(read_steps(admin.fetch(job, tmp_path / "part" / job)))
        eventually(lambda: admin.job(job).step > early)
        admin.cancel(job)
        admin.wait(job)
        admin.fetch(other, tmp_path / "another" / job)
        for out in (tmp_path / "part", tmp_path / "another"):
            assert "Move it away" in cluster.on("fetch", job, "--all", "--out", out, code=2)
        (tmp_path / "empty" / job).mkdir(parents=True)
        for _ in range(2):
            cluster.on("fetch", job, "--all", "--out", tmp_path / "empty")
        assert len(read_steps(tmp_path / "empty" / job)) == admin.job(job).step
        gutted, unended = (shutil.copytree(tmp_path / "empty" / job, tmp_path / name) for name in "ab")
        shutil.rmtree(gutted / "machines")
        (unended / "summary.json").unlink()
        write_status(unended, "stopped", admin.job(job).step, f"{FETCHED_EARLY} {job} was running")
        assert not any(admin.is_fetched(admin.job(job), folder) for folder in (gutted, unended))


@pytest.mark.cluster
def test_a_job_that_diverges_in_its_first_step_is_fetched_and_known_again(tmp_path):
    sets = ["workers=4", "worker.local_steps=8", "worker.local_rate=1e30"]
    with lasting_cluster(tmp_path, "--machines", 1) as cluster:
        admin, out = cluster.admin, tmp_path / "all"
        [job] = admin.submit(cluster.spec, [*sets, "exchange.encoding=int8"], key="once")
        with pytest.raises(WrongState):
            admin.submit(cluster.spec, [*sets, "exchange.encoding=auto"], key="once")
        [twin] = admin.submit(cluster.spec, sets)
        assert [admin.wait(each).step for each in (job, twin)] == [0, 0]
        for _ in range(2):
            cluster.on("fetch", job, "--all", "--out", out)
        assert read_summary(out / job).state == "diverged"
        (out / job).rename(out / twin)
        assert "Move it away" in cluster.on("fetch", twin, "--all", "--out", out, code=2)


@pytest.mark.cluster
def test_so_is_one_that_fails_in_it(tmp_path):
    with lasting_cluster(tmp_path, "--machines", 1) as cluster:
        source = "def defend(rows, step):\n    assert not step or len(rows) != 7\n    return rows.mean(0)"
        (cluster.spec.parent / "failing.py").write_text(source)
        [job] = cluster.admin.submit(cluster.spec, ["workers=7", 'defense={file="failing.py"}'])
        ended = cluster.admin.wait(job)
        assert (ended.state, ended.step) == ("failed", 0)
        for _ in range(2):
            assert "no run to fetch" not in cluster.on("fetch", job, "--all", "--out", tmp_path / "all")
        assert cluster.admin.is_fetched(ended, tmp_path / "all" / job)


def test_a_deleted_job_ends_neither_the_following_nor_the_tracking_of_the_others(monkeypatch, capsys):
    asked = []

    def unless_second(job_id, *_):
        asked.append(job_id)
        if job_id == "2":
            raise NotFound("there is no job 2")
        return SimpleNamespace(id=job_id, state="finished", reason="", points=[])

    siblings = [SimpleNamespace(id=each) for each in "123"]
    client = SimpleNamespace(siblings=lambda _: siblings, wait=unless_second, curves=unless_second)
    monkeypatch.setattr(commands, "connect", lambda *_: client)
    with pytest.raises(typer.Exit) as ended:
        commands.follow("1", everything=True)
    assert ended.value.exit_code == 1 and "job 3: finished" in capsys.readouterr().out

    monkeypatch.setattr("turncoat.client.client.Client", lambda *_: client)
    ours, theirs = socket.socketpair()
    with ours, theirs:
        ours.sendall(msgspec.json.encode(Order("tensorboard", ".", jobs=["1", "2", "3"])) + b"\n")
        ours.shutdown(socket.SHUT_WR)
        feed.serve(theirs)
    assert asked == [*"123123"]


def test_a_job_that_ended_as_it_was_prepared_has_no_run_and_stops_nothing(tmp_path):
    def never_started(*_):
        raise WrongState("job 1 never started")

    assert not commands._try_fetch(SimpleNamespace(fetch=never_started), "1", tmp_path / "1")
