"""What jobs ask of a cluster and what it has, in the scheduler's terms.

A step computes, which more machines shorten, and waits for messages and the keepers' fsync, which they do
not. So a job gets machines until it computes no longer than it waits, and asks only for the cores that it
keeps busy on average: another job can compute while it waits. A small job gets one machine, since each
further one costs it more than its steps do, and losing that one costs it only seconds.
"""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from turncoat.bundle.needs import estimate, packing_bytes
from turncoat.ledger.cluster import Cluster, KeeperSet
from turncoat.protocol.record import quorum
from turncoat.protocol.stalls import AWAITS_SCORER, CATCHING_UP, RECOVERING
from turncoat.queue.job import Health, Job, Pace
from turncoat.queue.policy.pool import (
    HOST_STEP_S,
    SMALL_OVERRUN_S,
    SMALL_S,
    STUCK_S,
    Capacity,
    Resources,
    Scaling,
    ScheduledJob,
    memory_of,
)
from turncoat.spec import Spec
from turncoat.spec.layout import stripes_for

SHORTEST_STEP_S = 0.03
PARAMETER_WAIT_S = 32e-9  # of a step for each parameter, whose sums and aggregate travel
INPUT_S = 0.0004  # of each worker's input, whatever the model's size
COLD_INPUT_S = 0.0015  # more, in a small job, which shares the caches with several others
PARAMETER_S = 1e-9  # of each parameter of each input, besides its gradient
GPU_CORES = 500  # that a GPU is worth at gradients
START_S = 2.0
START_STEPS = 5  # the time of so many is lost to a start, when all memory is touched for the first time
RESTART_BYTES_PER_S = 4e9  # of a job's memory, for saving and loading its momenta
SLOW_START_S = 15.0  # a start on busy machines; until then a short job is still expected to end soon
LONGEST_START_S = 12.0  # that counts as a restart's cost, so that a newcomer waits a minute at most
UNSETTLED_S = 60.0  # a job that is silent for longer has troubles of its own, and holds up no start
REPORTED_S = 3.0  # after a job's first commit, by when its machines have reported the memory that it took
REMEMBERED_JOBS = 200
LIKE_JOBS = 5
MEMORY_MARGIN = 1.25  # for audits and scoring, which the estimate leaves out
KEPT_HEAP_BYTES = 256 << 20  # the most that a worker keeps of what it has freed
USABLE_MEMORY = 0.95
DISK_RESERVE_BYTES = 512 << 20


class Demand(NamedTuple):
    need: Resources
    width: int  # how many machines
    step_s: float
    scaling: Scaling | None = None


def demand_of(
    spec: Spec,
    size: int,
    gradient_s: float,
    cluster: Cluster,
    machines: int | None = None,
    activation_bytes: int = 0,
) -> Demand:
    """`machines` is the owner's choice, if any. `Disks.fit` adds the disk."""
    mean_cores = statistics.fmean(cluster.machines[machine].cores for machine in cluster.members)
    gpus = spec.compute.device == "cuda"
    work_s = spec.drawn * (INPUT_S + size * PARAMETER_S + (0.0 if gpus else gradient_s))
    wait_s = SHORTEST_STEP_S + size * PARAMETER_WAIT_S + gpus * spec.drawn * gradient_s / GPU_CORES
    most = (widths := widths_for(spec, cluster))[-1]
    alone_s = wait_s + (work_s + HOST_STEP_S) / mean_cores
    is_small = work_s <= max(1.0, mean_cores) * wait_s and spec.steps * alone_s <= SMALL_S and not spec.fault
    if machines or gpus or is_small:
        width = min(machines or 1, most)
    else:
        width = min(max(math.ceil(work_s / (mean_cores * wait_s)), widths[0]), most)
    is_fixed = gpus or is_small or spec.fault  # faults name a job's machines by their places
    scaling = None if is_fixed else Scaling(work_s, wait_s, min(spec.workers, stripes_for(spec.workers)))
    work_s += width * HOST_STEP_S
    step_s = wait_s + work_s / (width * mean_cores)
    memory_bytes = estimate(spec, size, width).memory_bytes * MEMORY_MARGIN
    if len({cluster.machines[machine].address for machine in cluster.members}) > 1:
        memory_bytes += packing_bytes(spec, size, width)
    if spec.compute.device == "cpu":  # all who are drawn compute at once
        idle_bytes = min(activation_bytes, KEPT_HEAP_BYTES)
        memory_bytes += spec.drawn * activation_bytes + (spec.workers - spec.drawn) * idle_bytes
    cold_s = spec.drawn * COLD_INPUT_S if is_small and width == 1 and not gpus else 0.0
    cores = (work_s + cold_s) / (step_s + cold_s / mean_cores)
    return Demand(Resources(cores, memory_bytes, gpus=gpus), width, step_s, scaling)


def widths_for(spec: Spec, cluster: Cluster) -> range:
    """Those that the scheduler may choose."""
    if spec.compute.device == "cuda":
        return range(1, 1 + max(1, min(len(cluster.with_gpus), spec.workers)))
    cores = sorted(cluster.machines[machine].cores for machine in cluster.members)
    most = min(len(cores), spec.workers, stripes_for(spec.workers))
    return range(
        next((k for k in range(1, most) if _outlives_a_machine(spec.workers, cores, k)), most), most + 1
    )


def _outlives_a_machine(workers: int, cores: Sequence[float], width: int) -> bool:
    """Even if that is the largest, among the smallest. Rounding can give it one worker more."""
    most = math.ceil(workers * cores[-1] / (cores[-1] + sum(cores[: width - 1])) - 1e-9)
    return workers - most >= quorum(workers)


def most_memory(healths: Mapping[int, Health], width: int) -> float:
    """What so many of these machines could give to one job."""
    return USABLE_MEMORY * sum(sorted(health.memory_bytes for health in healths.values())[-width:])


def capacity_of(
    cluster: Cluster, healths: Mapping[int, Health], holding: Iterable[Job], paces: Iterable[Pace]
) -> Capacity:
    """What the machines that are up have for jobs, counting what the jobs in `holding` took already.

    A step commits on a majority, so one full disk does not stop jobs from starting. An added machine counts
    once all of them have it in their cluster files.
    """
    cores = [machine.cores for machine in cluster.machines]
    removed = {machine: machine in healths and healths[machine].can_host for machine in cluster.removed}
    healths = {machine: health for machine, health in healths.items() if machine not in removed}
    held: dict[int, float] = defaultdict(float)
    for job in holding:
        for machine, memory_bytes in memory_of(job.need, job.placed(len(cores)), cores).items():
            held[machine] += memory_bytes
    known = min([len(cores), *(health.listed for health in healths.values())])
    able = {machine for machine, health in healths.items() if health.can_host and health.disk_free_bytes}
    memory = {
        machine: min(USABLE_MEMORY * health.memory_bytes, health.memory_free_bytes + held[machine])
        for machine, health in healths.items()
        if machine < known and (machine in able or not able)
    }
    disks = sorted(healths[keeper].disk_free_bytes if keeper in healths else 0 for keeper in cluster.keepers)
    disk_bytes = len(disks) * max(0, disks[-cluster.majority] - DISK_RESERVE_BYTES)
    ailing = {machine for machine, health in healths.items() if is_full(health) or not health.can_host}
    ailing.update(slow.machine for pace in paces for slow in pace.slow if slow.taken != "nothing")
    free = {
        machine: health.disk_free_bytes
        for machine, health in healths.items()
        if machine not in cluster.keepers
    }
    return Capacity(
        cores,
        memory,
        disk_bytes,
        cluster.keepers,
        ailing,
        known,
        cluster.with_gpus,
        free_disks=free,
        removed=removed,
    )


class Experience:
    """How much longer than estimated the latest jobs took here, and those that are running take."""

    def __init__(self, jobs: Mapping[str, Job], last_id: int, paces: Mapping[str, Pace]) -> None:
        ratios: dict[tuple[int, float], list[float]] = defaultdict(list)  # by the kind of job, newest first
        finished = (
            jobs.get(str(number)) for number in range(last_id, max(0, last_id - 10 * REMEMBERED_JOBS), -1)
        )
        for job in [job for job in finished if job and job.outcome == "finished"][:REMEMBERED_JOBS]:
            if job.turns == 1 and job.started and job.ended:
                took_s = _without_outages(job, job.ended - job.started)
                ratios[job.workers, job.step_s].append(took_s / (restart_s(job) + job.steps * job.step_s))
        for job_id, pace in paces.items():
            if job_id in jobs and pace.steps_per_s:
                job = jobs[job_id]
                ratios[job.workers, job.step_s].insert(0, 1 / (pace.steps_per_s * job.step_s))
        self._ratios = {kind: statistics.median(each[:LIKE_JOBS]) for kind, each in ratios.items()}
        self._usual = statistics.median(self._ratios.values() or [1.0])

    def ratio(self, job: Job) -> float:
        return self._ratios.get((job.workers, job.step_s), self._usual)


def _without_outages(job: Job, by_dates_s: float) -> float:
    """Its dates may be of two clocks, or span an outage. Its steps' pace counts if they are far from that."""
    paced_s = restart_s(job) + job.steps * (job.speed.step_s if job.speed else job.step_s)
    return max(by_dates_s, SHORTEST_STEP_S) if by_dates_s < 2 * paced_s + STUCK_S else paced_s


def restart_s(job: Job) -> float:
    return START_S + START_STEPS * job.step_s + job.need.memory_bytes / RESTART_BYTES_PER_S


def need_of(job: Job, keepers: KeeperSet) -> Resources:
    """With the disk of today's keepers, each of which holds a whole copy."""
    need, count = job.need, len(keepers.keepers)
    factor = count / (need.keepers or keepers.first_count or count)
    return replace(
        need, disk_bytes=factor * need.disk_bytes, bundle_bytes=factor * need.bundle_bytes, keepers=count
    )


def task_of(
    job: Job, pace: Pace | None, machines: int, experience: Experience, keepers: KeeperSet | None = None
) -> ScheduledJob:
    """In a cluster of so many `machines`. A job needs disk only for the steps that remain."""
    pace = pace or Pace()
    left = job.steps - max(job.step, pace.step)
    ratio = 1.0 if job.turns and job.step else experience.ratio(job)  # a pause has measured its steps
    remaining_s, silent_s = (
        left * (1 / pace.steps_per_s if pace.steps_per_s else ratio * job.step_s),
        pace.silent_s,
    )
    if pace.state == "starting":
        remaining_s += max(0.0, ratio * restart_s(job) - pace.ran_s)
        silent_s = max(0.0, silent_s - SLOW_START_S)
    waits_briefly = any(wait in pace.reason for wait in (CATCHING_UP, RECOVERING, AWAITS_SCORER))
    is_resuming = pace.state == "starting" or waits_briefly
    need = need_of(job, keepers) if keepers else job.need
    disk_bytes = need.disk_bytes - bool(job.bundle) * need.bundle_bytes
    return ScheduledJob(
        job.id,
        job.owner,
        replace(need, disk_bytes=disk_bytes * left / job.steps),
        job.width or machines,
        remaining_s,
        restart_s(job),
        job.placed(machines),
        job.exact,
        job.unfit,
        0.0 if pace.state == "stalled" else pace.worked_s,  # then it gives way only once it is stuck
        silent_s,
        job.setbacks if is_resuming else 0,
        start_s=min(pace.ran_s - pace.worked_s, LONGEST_START_S) if pace.worked_s else 0.0,
        is_small=job.steps * job.step_s <= SMALL_S and remaining_s + silent_s <= SMALL_OVERRUN_S,
        scaling=job.scaling,
        trial=job.trial,
        borrowed=max(0, min(job.borrowed, len(job.placed(machines)) - job.width)),
    )


def starts_allowed(
    cluster: Cluster, starts: Mapping[str, Sequence[int]], running: Iterable[tuple[Sequence[int], Pace]]
) -> list[str]:
    """The first of these jobs, each with its machines, that may start now.

    Loads are only estimates, and other programs may take the cores. Then jobs are slow to start or stall,
    and more of them would starve etcd. So a machine has at most one more such job than it has cores.
    """
    unsettled = Counter(
        machine
        for machines, pace in running
        if pace.state != "running" and pace.silent_s < UNSETTLED_S
        for machine in machines
    )
    allowed = []
    for job_id, machines in starts.items():
        if any(unsettled[machine] > math.ceil(cluster.machines[machine].cores) for machine in machines):
            break
        unsettled.update(machines)
        allowed.append(job_id)
    return allowed


def starts_with_memory(
    cluster: Cluster,
    healths: Mapping[int, Health],
    starts: Iterable[ScheduledJob],
    running: Iterable[tuple[ScheduledJob, Pace]],
) -> list[str]:
    """Those of these jobs, each on its machines, that fit beside the jobs that are starting.

    Memory that those have yet to take is still reported as free. A job that does not fit holds up all after
    it, or only its owner's if it waits for a start that drags on.
    """
    cores = [machine.cores for machine in cluster.machines]
    promised: dict[int, float] = defaultdict(float)
    dragging: set[int] = set()  # machines
    for task, pace in running:
        if is_taking_memory(pace):
            dragging.update(task.machines if pace.silent_s >= UNSETTLED_S else ())
            for machine, memory_bytes in memory_of(task.need, task.machines, cores).items():
                promised[machine] += memory_bytes
    allowed, held_up = list[str](), set[str]()
    for task in (each for each in starts if each.owner not in held_up):
        wanted = memory_of(task.need, task.machines, cores)
        contested = wanted.keys() & promised.keys() & healths.keys()
        if short := {m for m in contested if promised[m] + wanted[m] > healths[m].memory_free_bytes}:
            if short.isdisjoint(dragging):
                break
            held_up.add(task.owner)
            continue
        for machine, memory_bytes in wanted.items():
            promised[machine] += memory_bytes
        allowed.append(task.id)
    return allowed


def is_taking_memory(pace: Pace) -> bool:
    return pace.worked_s < REPORTED_S


def is_full(health: Health) -> bool:
    return health.disk_free_bytes < DISK_RESERVE_BYTES
