"""What one job has been promised of a machine goes to no other."""

import pytest
from msgspec.structs import replace

from tests.service.test_demand import cluster_of
from tests.service.test_scheduler import RUNNING, table_of
from turncoat.queue.job import Board, Pace
from turncoat.queue.policy.outlook import Outlook
from turncoat.queue.policy.pool import STUCK_S, Capacity, MachinePool, Resources, ScheduledJob

GB = 10**9
CLUSTER = cluster_of([8] * 4)


def queued(number, owner, need, width=1):
    fields = {"phase": "queued", "started": None, "machines": (), "width": width, "exact": True}
    return replace(RUNNING, id=str(number), owner=owner, need=need, step=0, steps=10**6, **fields)


def running(need, machines):
    return replace(queued(1, "ann", need, len(machines)), phase="running", started=1.0, machines=machines)


def test_two_jobs_do_not_start_on_a_host_whose_disk_holds_one():
    pool = MachinePool(Capacity([8], {0: 100}, 100, free_disks={0: 10}))
    first, second = (
        ScheduledJob(name, "ann", Resources(1, 1, 1, host_disk_bytes=9), 1, 60, 1) for name in "ab"
    )
    pool.add(pool.place(first, {0: 1.0}))
    assert pool.place(second, {0: 1.0}) == "disk"


@pytest.mark.parametrize("phase", ["running", "paused"])
@pytest.mark.parametrize(("free_gb", "machine"), [(10, 0), (30, 3)])
def test_a_job_goes_elsewhere_if_a_hosts_disk_is_booked(phase, free_gb, machine):
    need = Resources(0.1, host_disk_bytes=9 * GB)
    jobs = [replace(running(need, (3,)), phase=phase), queued(2, "bob", need)]
    table = table_of(jobs, m3={"disk_free_bytes": free_gb * GB})
    for usage in ({"ann": 1.0}, {"bob": 1.0}):
        table.board = Board(usage=usage)
        starts = Outlook(CLUSTER, table, jobs, {}).plan().start
        assert starts == {"2": (machine,)} | ({"1": (3,)} if phase == "paused" else {})


@pytest.mark.parametrize("silent_s", [99, 2 * STUCK_S])
def test_a_slow_start_keeps_its_memory_until_it_is_stuck_and_holds_up_only_who_needs_that(silent_s):
    large, small = Resources(0.1, 4 * 17 * GB), Resources(0.1, GB)
    jobs = [running(large, (0, 1, 2, 3)), queued(2, "bob", large, 4), queued(3, "bob", small)]
    jobs.append(queued(4, "cy", small))
    table = table_of(jobs, **{f"m{k}": {"memory_free_bytes": 25 * GB} for k in range(4)})
    table.board = Board(usage={"bob": 0.1, "cy": 0.9})
    outlook = Outlook(CLUSTER, table, jobs, {"1": Pace(silent_s=silent_s)})
    decided = outlook.plan()
    assert list(outlook.starts_now(decided)) == ["4"]
    assert decided.pause == ({"1": "2"} if silent_s > STUCK_S else {})


@pytest.mark.parametrize(("shunned", "starts"), [([], True), ([3], False), ([0, 1, 2, 3], True)])
def test_a_job_waits_for_a_busy_machine_rather_than_go_to_one_that_cannot_commit(shunned, starts):
    jobs = [running(Resources(24), (0, 1, 2)), queued(2, "ann", Resources(8))]
    (table := table_of(jobs)).board = Board(shunned=shunned)
    assert Outlook(CLUSTER, table, jobs, {}).plan().start == ({"2": (3,)} if starts else {})


def test_an_idle_machine_that_is_short_of_disk_does_not_keep_a_newcomer_from_pausing_a_long_job():
    jobs = [running(Resources(24), (0, 1, 2)), queued(2, "bob", Resources(8, host_disk_bytes=9 * GB))]
    (table := table_of(jobs, m3={"disk_free_bytes": GB})).board = Board(usage={"ann": 1.0})
    assert Outlook(CLUSTER, table, jobs, {"1": Pace(9, "running", worked_s=999)}).plan().pause == {"1": "2"}
