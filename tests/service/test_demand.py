from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from tests.protocol.made import make_spec
from tests.service.test_job_files import ended_job
from turncoat.ledger.cluster import Cluster, Machine
from turncoat.process.clean_process import run_apart
from turncoat.protocol.placement import place_workers
from turncoat.protocol.ports import Setting
from turncoat.protocol.record import quorum
from turncoat.queue.job import Health, Pace
from turncoat.queue.machine.bundle_builder import check_all
from turncoat.queue.policy.demand import (
    Experience,
    demand_of,
    restart_s,
    starts_allowed,
    starts_with_memory,
    task_of,
)
from turncoat.queue.policy.pool import Resources, ScheduledJob
from turncoat.spec import spec_from_dict

COST = 2_000_000, 0.0016  # parameters, and the time of a gradient


def cluster_of(cores):
    return Cluster(Path(), [Machine(cores=each, keeper=k < 3) for k, each in enumerate(cores)], b"")


def long_spec(workers):
    return replace(make_spec(workers), steps=20_000)


def test_a_small_job_gets_one_machine_unless_it_plays_faults():
    pool, cell = cluster_of([2] * 4), replace(make_spec(40), steps=300)
    fault = {"action": "kill", "target": "leader", "step": 5}
    faulty = spec_from_dict({"workers": 40, "steps": 300, "fault": [fault]}, Path())
    assert [demand_of(spec, 25_000, 1e-4, pool).width for spec in (cell, faulty, long_spec(40))] == [1, 4, 4]


def test_a_job_whose_start_was_slow_runs_five_times_that_before_it_pauses():
    job, experience = replace(ended_job(1), phase="running", outcome=None, steps=10**5), Experience({}, 0, {})
    paces = [Pace(9, "running", "", 10.0, 9 + worked_s, 0.0, worked_s) for worked_s in (44, 45)]
    assert [task_of(job, pace, 4, experience).may_pause for pace in paces] == [False, True]


@pytest.mark.parametrize("cores", [[8] * 16, [16, *[8] * 15]])
@pytest.mark.parametrize("workers", [8, 9, 16, 33, 100, 512])
def test_a_job_spans_enough_machines_that_losing_any_one_leaves_a_quorum(cores, workers):
    spec = long_spec(workers)
    width = demand_of(spec, *COST, cluster_of(cores)).width
    placement = place_workers(Setting(spec, workers, cores, [0, 1, 2], range(width)))
    assert width <= 8
    assert all(workers - placement.count(machine) >= quorum(workers) for machine in range(width))


def test_a_job_gets_more_machines_the_more_it_computes_or_as_many_as_its_owner_chose():
    pool = cluster_of([8] * 64)
    assert [demand_of(long_spec(n), *COST, pool).width for n in (16, 512)] == [4, 4]
    assert 30 < demand_of(make_spec(8192), *COST, pool).width < 64
    assert [demand_of(make_spec(512), *COST, pool, machines).width for machines in (1, 16)] == [1, 16]


def test_a_model_that_uses_each_parameter_many_times_is_timed(tmp_path):
    np.savez(tmp_path / "images.npz", x=np.ones((40, 1, 28, 28), np.float32), y=np.arange(40) % 4)
    data = {"name": "arrays", "path": "images.npz"}
    specs = [
        spec_from_dict({"workers": 8, "steps": 1, "data": data, "model": {"name": name}}, tmp_path)
        for name in ("mlp", "cnn")
    ]
    [(_, mlp_size, mlp_s, *_), (_, cnn_size, cnn_s, *_)] = run_apart(check_all, specs, tmp_path)
    assert cnn_s / cnn_size > mlp_s / mlp_size


@pytest.mark.parametrize("width", [16, 448])  # the second is too large to be timed
def test_a_language_models_logits_are_booked_for_each_worker(tmp_path, width):
    np.save(tmp_path / "t.npy", np.random.default_rng(0).integers(50_000, size=20_000).astype(np.uint16))
    data = {
        "name": "tokens",
        "path": "t.npy",
        "classes": 50_000,
        "test_tokens": 256,
        "context": 8,
        "batch": 128,
    }
    tables = {"model": {"name": "transformer", "width": width, "layers": 1}, "exchange": {"encoding": "int8"}}
    spec = spec_from_dict({"workers": 16, "steps": 1, "data": data, **tables}, tmp_path)
    [(_, size, gradient_s, _, activation_bytes, _)] = run_apart(check_all, [spec], tmp_path)
    without, booked = (
        demand_of(spec, size, gradient_s, cluster_of([8]), None, each).need.memory_bytes
        for each in (0, activation_bytes)
    )
    assert 3 <= (booked - without) / (16 * 128 * 8 * 50_000 * 4) < 4


@pytest.mark.parametrize(("defense", "more_bytes"), [("centered_clip", 4 * 16), ("median", 512)])
def test_machines_that_are_apart_are_booked_for_what_packing_takes(defense, more_bytes):
    spec = spec_from_dict(
        {"workers": 512, "steps": 9, "defense": {"name": defense}, "exchange": {"encoding": "int8"}}, Path()
    )
    near = cluster_of([8] * 4)
    apart = Cluster(
        Path(), [replace(each, address=f"127.0.0.{k}") for k, each in enumerate(near.machines, 1)], b""
    )
    together, packing = (demand_of(spec, *COST, each, 4).need.memory_bytes for each in (near, apart))
    assert packing - together == pytest.approx(more_bytes * COST[0], rel=0.05)


def test_jobs_that_are_starting_or_have_just_stalled_hold_up_more_starts_on_their_machines():
    cluster, starts = cluster_of([1, 1, 1]), {"a": [1, 2], "b": [0], "c": [0], "d": [2]}
    settled = [([0], Pace(state="running")), ([0], Pace(state="stalled", silent_s=99))]
    assert starts_allowed(cluster, starts, settled) == ["a", "b", "c", "d"]
    assert starts_allowed(cluster, starts, [*settled, ([0], Pace(state="starting"))]) == ["a", "b"]
    assert starts_allowed(cluster, starts, [([1], Pace(state="stalled", silent_s=5))] * 2) == []


@pytest.mark.parametrize(
    ("pace", "free_bytes", "allowed"),
    [
        (Pace(), 25, ["a"]),
        (Pace(1, "running", worked_s=1), 25, ["a"]),
        (Pace(), 34, ["a", "b"]),
        (Pace(), 51, ["a", "b", "c"]),
        (Pace(9, "running", worked_s=9), 34, ["a", "b", "c"]),
        (Pace(silent_s=99), 25, ["a"]),
    ],
)
def test_memory_that_a_starting_job_has_yet_to_take_goes_to_no_other(pace, free_bytes, allowed):
    def task(name, machine):
        return ScheduledJob(name, "ann", Resources(memory_bytes=17), 1, 10.0, 1.0, (machine,))

    healths = dict.fromkeys(range(2), Health(memory_bytes=160, memory_free_bytes=free_bytes, listed=256))
    starts, running = [task("a", 1), task("b", 0), task("c", 0)], [(task("first", 0), pace)]
    assert starts_with_memory(cluster_of([8, 8]), healths, starts, running) == allowed


def test_a_job_queued_by_an_earlier_release_keeps_all_machines():
    queued = replace(ended_job(1), phase="queued", outcome=None, started=None)
    tasks = [task_of(job, None, 5, Experience({}, 0, {})) for job in (queued, replace(queued, started=1.0))]
    assert [(task.width, task.machines) for task in tasks] == [(5, ()), (5, (0, 1, 2, 3, 4))]


def test_a_night_for_which_the_cluster_was_down_is_not_expected_of_the_next_job():
    job = replace(ended_job(2), phase="queued", outcome=None, started=None, step=0, steps=100, step_s=0.1)
    done = replace(job, id="1", phase="closed", outcome="finished", turns=1, started=5.0, ended=36_000.0)
    assert task_of(job, None, 4, Experience({"1": done}, 2, {})).remaining_s < 3600


def test_a_job_is_expected_to_take_as_long_as_the_last_of_its_kind():
    job = replace(ended_job(2), phase="queued", outcome=None, started=None, step=0, steps=100, step_s=0.1)
    took_s = 3 * (restart_s(job) + 10)
    done = replace(job, id="1", phase="closed", outcome="finished", turns=1, started=5.0, ended=5 + took_s)
    assert task_of(job, None, 4, Experience({"1": done}, 2, {})).remaining_s == pytest.approx(took_s)
    under_way = Experience({"1": done, "2": job}, 2, {"2": Pace(50, "running", steps_per_s=2.0)})
    assert under_way.ratio(job) == pytest.approx(4)
