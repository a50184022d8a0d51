"""A job that asks for GPUs takes all those of its machines."""

from dataclasses import replace

from turncoat.queue.policy import fair
from turncoat.queue.policy.pool import Capacity, MachinePool, Resources, ScheduledJob

POOL = Capacity([8] * 6, dict.fromkeys(range(6), 100e9), 100e9, keepers=[0, 1, 2], with_gpus=[1, 4])


def task(id, gpus=True, **more):
    return ScheduledJob(id, f"owner {id}", Resources(1, 1e9, gpus=gpus), 1, 1000.0, 2.0, **more)


def test_a_job_waits_for_gpus_and_holds_up_no_job_that_needs_none():
    plan = fair.plan([task("a"), task("b"), task("c"), task("d", gpus=False)], [], [], POOL, {})
    assert plan.start == {"a": (4,), "b": (1,), "d": (3,)} and plan.waits == {"c": "waits for GPUs"}


def test_a_job_says_so_if_every_machine_with_gpus_is_down():
    down = replace(POOL, memory_bytes=dict.fromkeys([0, 2, 3, 5], 100e9))
    assert "needs more GPUs" in fair.plan([task("a")], [], [], down, {}).waits["a"]


def test_only_a_machine_with_free_gpus_stands_in_for_a_lost_one():
    lost, other = task("a", machines=(4,)), task("b", machines=(1,))
    assert MachinePool(POOL, [lost]).mend(lost, [4]).machines == (1,)
    assert MachinePool(POOL, [lost, other]).mend(lost, [4]).machines == (4,)
