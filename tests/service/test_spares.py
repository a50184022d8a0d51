"""Jobs on some of a real cluster's machines."""

import pytest

from tests.service.test_cluster import fetched, kill, with_cores
from tests.support import eventually
from turncoat.queue.job import Pace
from turncoat.queue.policy.pool import Capacity, MachinePool, Resources, ScheduledJob
from turncoat.queue.policy.spares import Absences

SPARE = 9
GONE = (0, 999)


def first_swap(silent, stalled=(0, 0), width=4, remaining_s=9999.0, step_s=0.1, benched=(), ailing=()):
    """When machines are first replaced in a job on 0 to `width` - 1, and which. Spans are in seconds."""
    task, absences = (
        ScheduledJob("1", "a", Resources(), width, remaining_s, 3.0, tuple(range(width))),
        Absences(),
    )
    for now in range(300):
        away = [machine for machine, (start, end) in silent.items() if start <= now < end]
        absences.note(now, dict.fromkeys(away, 0.0), [("1", machine) for machine in benched])
        is_stalled = stalled[0] <= now < stalled[1]
        pace = (
            Pace(state="stalled", silent_s=now - stalled[0])
            if is_stalled
            else Pace(0, "running", "", 1 / step_s)
        )
        swap = absences.swap(task, pace, ailing)
        if swap.lost and SPARE not in {*away, *swap.barred}:
            return now, set(swap.lost)
    return None


@pytest.mark.parametrize("width", [2, 4, 8])
@pytest.mark.parametrize("healed_s", [5, 10, 29, 45, 100])
@pytest.mark.parametrize("first", [0, SPARE])
def test_no_machine_is_replaced_for_being_the_last_to_report_after_a_partition(width, healed_s, first):
    silent = dict.fromkeys([0, 1, SPARE], (0, healed_s + 7)) | {first: (0, healed_s)}
    assert first_swap(silent, stalled=(0, healed_s + 15), width=width) is None


def test_a_stalled_job_has_time_to_replay_momenta_unless_it_has_lost_half_of_its_machines():
    assert first_swap({0: (0, 40)}, stalled=(0, 25)) is None
    assert first_swap({0: GONE}, stalled=GONE) == (30, {0})
    assert first_swap({0: GONE}, stalled=GONE, width=2) == (5, {0})
    assert first_swap({0: GONE}, stalled=GONE, width=1) == (8, {0})
    assert first_swap({0: GONE, 1: GONE}, stalled=GONE, width=2) == (30, {0, 1})


def test_a_job_that_goes_on_is_not_restarted_for_a_short_absence_nor_in_a_short_stall():
    assert first_swap({0: (0, 59)}, stalled=(20, 35)) is None
    assert first_swap({0: GONE}, stalled=(55, 70)) == (70, {0})
    assert first_swap({}, benched=[2]) == (60, {2})


def test_machines_that_go_in_turn_cost_one_restart():
    assert first_swap({0: GONE, 1: (57, 999)}, width=8) == (62, {0, 1})


def test_a_job_that_goes_on_is_restarted_only_if_that_pays():
    assert first_swap({0: GONE}, remaining_s=50) is None
    assert first_swap({0: GONE}, ailing=[SPARE]) is None
    assert first_swap({0: GONE}, step_s=0.3, width=8) is None
    assert first_swap({0: GONE}, step_s=0.3, width=4) == (60, {0})
    assert first_swap({0: GONE}, step_s=0.8, width=4) is None


def test_the_only_spare_goes_to_a_silent_machine_and_a_slow_one_that_leaves_is_no_spare():
    task, absences = ScheduledJob("1", "a", Resources(), 4, 9999, 3, (0, 1, 2, 3)), Absences()
    for now in (0, 60):
        absences.note(now, {3: 0.0}, [("1", 0), ("2", SPARE)])
    swap = absences.swap(task, Pace(0, "running", "", 10), ())
    pool = MachinePool(Capacity([8] * 10, dict.fromkeys([0, 1, 2, 4, SPARE], 1e9), 1), [task])
    assert pool.mend(task, *swap).machines == (0, 1, 2, 4)


def test_a_paused_job_resumes_although_others_have_since_used_the_disk():
    pool, need = MachinePool(Capacity([8], {0: 1e9}, disk_bytes=1)), Resources(1, 1, disk_bytes=2)
    assert pool.place(ScheduledJob("new", "a", need, 1, 100, 1), {0: 1.0}) == "disk"
    assert pool.place(ScheduledJob("paused", "a", need, 1, 100, 1, machines=(0,)), {0: 1.0}).machines == (0,)


@pytest.mark.cluster
def test_a_spare_takes_a_lost_machines_place_and_the_bits_stay_the_same(tmp_path):
    steps = ("--set", "steps=150")
    with with_cores(tmp_path, 4, cores=8) as cluster:
        assert "accepts 1 to 4" in cluster.on("submit", cluster.spec, "--machines", 5, code=2)
        job = cluster.on("submit", cluster.spec, *steps, "--machines", 2).splitlines()[-1]
        assert cluster.await_job(job, lambda view: view.step).machines == [0, 3]
        [node] = cluster.listed(role="node", machine=3)
        node.suspend()
        kill(node.children(recursive=True))
        assert not any(cluster.listed(role="host", machine=machine) for machine in (1, 2))

        assert cluster.await_job(job, lambda view: view.machines != [0, 3]).machines == [0, 1]
        node.resume()
        eventually(lambda: not list(cluster.out.glob("machines/3/runs/*")))
        assert cluster.admin.wait(job).state == "finished"
        summary, stored = fetched(cluster, job)
        assert {step["inputs"] for step in stored} == {6}
        assert summary["model_hash"] == cluster.simulated_hash(*steps)
