"""How many machines a job gets after others of its kind, on pools whose links the estimate does not know."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.protocol.made import make_spec
from tests.service.lasting import lasting_cluster
from tests.service.test_job_files import ended_job
from turncoat.ledger.cluster import load_cluster
from turncoat.ledger.etcd import Etcd
from turncoat.queue.job import Speed
from turncoat.queue.policy.widths import Widths, kind_of
from turncoat.queue.table import QueueTable
from turncoat.results.files import read_summary

ALLOWED = range(4, 65)


def timed(*speeds):
    return [replace(ended_job(k), kind="one", speed=Speed(*each), closed=k) for k, each in enumerate(speeds)]


@pytest.mark.parametrize(
    ("work_s", "machine_s", "estimated", "widths"),
    [
        (1.0, 0.02, 48, [48, 24, 12, 6, 6]),  # every machine costs much
        (0.2, 0.002, 16, [16, 8, 4, 8]),
        (0.2, 0.002, 4, [4, 4]),
        (4.0, 0.0005, 4, [4, 8, 16, 32, 32]),  # gradients cost far more than estimated
    ],
)
def test_successive_jobs_settle_on_machines_of_which_fewer_would_be_slower(
    work_s, machine_s, estimated, widths
):
    def step_s(width):
        return work_s / width + 0.1 + machine_s * width

    speeds = []
    for _ in widths:
        width = Widths(timed(*speeds)).choose("one", estimated, ALLOWED)
        speeds.append((width, step_s(width), work_s / width))
    assert [each[0] for each in speeds] == widths
    assert step_s(width) == min(map(step_s, range(4, width + 1)))


@pytest.mark.parametrize(("step_s", "width"), [(1.1, 4), (0.9, 4), (0.6, 8)])
def test_more_machines_than_estimated_are_kept_only_if_they_paid(step_s, width):
    assert Widths(timed((4, 1.0, 0.9), (8, step_s, 0.3))).choose("one", 4, ALLOWED) == width


def test_one_job_of_a_sweep_is_the_trial_and_others_measurements_do_not_count():
    widths = Widths(timed((16, 1.0, 0.01), (1, 0.1, 0.1)))
    assert [widths.choose(kind, 16, ALLOWED) for kind in ("one", "one", "other")] == [8, 16, 16]


def test_a_kind_follows_the_cost_of_a_step():
    spec = make_spec(16)
    kinds = [kind_of(replace(spec, seed=9, steps=77), 10), kind_of(spec, 20), kind_of(make_spec(32), 10)]
    assert [kind == kind_of(spec, 10) for kind in kinds] == [True, False, False]


@pytest.mark.cluster
def test_an_ended_job_keeps_its_speed_and_is_listed_with_its_tasks_own_measure(tmp_path):
    with lasting_cluster(tmp_path, "--machines", "1") as lab:
        x = np.random.default_rng(0).normal(size=(600, 12)).astype(np.float32)
        np.savez(tmp_path / "shared data/blobs.npz", x=x, y=x[:, 0])
        [job] = lab.admin.submit(lab.spec, ["steps=20", "data.task=regression"])
        measure = lab.admin.wait(job).measure
        summary = read_summary(lab.admin.fetch(job, tmp_path / "out"))
        assert (measure.name, measure.value) == ("rmse", summary.figures["rmse"])
        assert f"rmse {measure.value:.4g}" in lab.on("queue")
        [later] = lab.admin.submit(lab.spec, ["data.task=regression"])
        table = QueueTable(Etcd(load_cluster(lab.out / "cluster.toml")))
        table.refresh()
        speed = table.jobs[job].speed
        assert (speed.width, speed.step_s) == (1, summary.median_step_s) and speed.inputs_s > 0
        assert table.jobs[later].kind == table.jobs[job].kind != ""
