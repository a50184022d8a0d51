"""Several submissions fetched into one folder."""

import shutil

import pytest

from tests.service.lasting import ENDLESS, lasting_cluster
from tests.support import eventually
from turncoat.bundle.planned import PLANNED_FILE, read_planned
from turncoat.queue.errors import FETCHED_EARLY, WrongState
from turncoat.results.files import read_steps, read_summary, write_status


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
