"""When a running job borrows idle machines. It does no I/O.

A job takes machines that have stood idle while no job waits, if the estimate says that they shorten it by
much more than taking and returning them costs. The estimate knows nothing of the links, so each widening is
a trial: a job that is then no faster gives those machines back, and stays below that width.

Borrowed machines are the last of a job's. They go back as soon as that lets a waiting job start (see
`outlook`). Each time the job then waits twice as long before it borrows, so a trickle of jobs cannot keep it
moving.
"""

import math
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import msgspec

from turncoat.protocol.timing import Timing
from turncoat.queue.job import Pace
from turncoat.queue.policy.pool import PAYBACK, Capacity, Scaling, ScheduledJob, Trial, memory_of

IDLE_S, MOST_IDLE_S = 10.0, 640.0  # before a machine is borrowed
CALM_S = 12.0  # of commits, so that the job's speed is known. The scheduler times the last 10 s
TRIAL_S, TIMED_STEPS = (
    Timing.muster_s + CALM_S,
    20,
)  # before a trial fails: new hosts join once they are ready
GOES_ON_S = 4.0  # since its last commit
LEAST_GAIN = 0.15  # of a step, as estimated
LEAST_SPEED_UP = 1.03  # as measured
LEAST_COMPUTING = 0.5  # times its wait, for which a step must still compute


class Resize(NamedTuple):
    job: str
    machines: tuple[int, ...]
    borrowed: int
    scaling: Scaling | None
    trial: Trial | None = None


@dataclass
class _Course:
    machines: tuple[int, ...] = ()
    calm_since: float = math.inf
    calm_step: int = 0
    idle_s: float = IDLE_S


def with_borrowed(task: ScheduledJob, cores: Sequence[float]) -> ScheduledJob:
    """What it needs on all of its machines. On its own it keeps the memory that it will need again."""
    if not (task.borrowed and task.scaling):
        return task
    own, every = ([cores[m] for m in each] for each in (task.machines[: -task.borrowed], task.machines))
    need = msgspec.structs.replace(
        task.need,
        cores=task.need.cores * task.scaling.step_s(own) / task.scaling.step_s(every),
        memory_bytes=task.need.memory_bytes * sum(every) / sum(own),
    )
    return replace(task, need=need)


class Resizer:
    """What one scheduler has seen, without a break, of idle machines and of jobs' speeds."""

    def __init__(self) -> None:
        self._now = 0.0
        self._idle_since: dict[int, float] = {}
        self._courses: dict[str, _Course] = {}

    def note(
        self, now: float, idle: Collection[int], running: Sequence[tuple[ScheduledJob, Pace, bool]]
    ) -> None:
        """With each job, whether it has a host on all of its machines and on no other."""
        self._now = now
        self._idle_since = {machine: self._idle_since.get(machine, now) for machine in idle}
        self._courses = {task.id: self._courses.get(task.id, _Course()) for task, _, _ in running}
        for task, pace, is_whole in running:
            course = self._courses[task.id]
            goes_on = pace.state == "running" and pace.silent_s < GOES_ON_S + 1 / (pace.steps_per_s or 1)
            if task.machines != course.machines or not (is_whole and goes_on):
                course.machines, course.calm_since = task.machines, math.inf
            elif course.calm_since == math.inf:
                course.calm_since, course.calm_step = now, pace.step

    def on_taken_back(self, job_id: str) -> None:
        if course := self._courses.get(job_id):
            course.idle_s = min(2 * course.idle_s, MOST_IDLE_S)

    def resize(self, task: ScheduledJob, pace: Pace, capacity: Capacity, may_take: bool) -> Resize | None:
        course = self._courses[task.id]
        if not (task.scaling and pace.steps_per_s) or self._now - course.calm_since < CALM_S:
            return None
        if trial := task.trial:
            is_timed = (
                self._now - course.calm_since >= TRIAL_S and pace.step - course.calm_step >= TIMED_STEPS
            )
            if not is_timed and (1 - LEAST_GAIN) * pace.steps_per_s < trial.steps_per_s:
                return None
            if pace.steps_per_s >= LEAST_SPEED_UP * trial.steps_per_s:
                return Resize(task.id, task.machines, task.borrowed, task.scaling)
            borrowed = max(0, task.borrowed - len(task.machines[trial.width :]))
            narrow = msgspec.structs.replace(task.scaling, most=trial.width)
            return Resize(task.id, task.machines[: trial.width], borrowed, narrow)
        if not may_take or pace.slow:
            return None
        idle_s = {machine: self._now - since for machine, since in self._idle_since.items()}
        if max(idle_s.values(), default=0.0) < course.idle_s:
            return None
        idle = [machine for machine in idle_s if idle_s[machine] >= course.idle_s / 4]  # they come in bunches
        if (machines := _widened(task, idle, capacity)) == task.machines:
            return None
        trial = Trial(len(task.machines), pace.steps_per_s)
        own = max(task.width, len(task.machines) - task.borrowed)
        return Resize(task.id, machines, max(0, len(machines) - own), task.scaling, trial)


def _widened(task: ScheduledJob, idle: Collection[int], capacity: Capacity) -> tuple[int, ...]:
    """One whose owner chose its width only gets back to that."""
    scaling, cores, machines = task.scaling, capacity.cores, task.machines
    assert scaling
    most = min(scaling.most, task.width if task.exact else math.inf)
    core_bytes = memory_of(task.need, machines, cores)[machines[0]] / cores[machines[0]]

    def step_s(machines: Sequence[int]) -> float:
        return scaling.step_s([cores[machine] for machine in machines])

    for machine in sorted(set(idle) - set(task.unfit), key=lambda m: (m in capacity.keepers, -cores[m], m)):
        wider = (*machines, machine)
        computes = scaling.work_s / sum(cores[each] for each in wider) >= LEAST_COMPUTING * scaling.wait_s
        if len(wider) <= most and computes and step_s(wider) < step_s(machines):
            machines = wider if _has_room(task, machine, core_bytes, capacity) else machines
    gain = 1 - step_s(machines) / step_s(task.machines)
    pays = gain * task.remaining_s >= PAYBACK * 2 * max(task.restart_s, task.start_s)
    return machines if gain >= LEAST_GAIN and pays else task.machines


def _has_room(task: ScheduledJob, machine: int, core_bytes: float, capacity: Capacity) -> bool:
    has_disk = task.need.host_disk_bytes <= capacity.free_disks.get(machine, math.inf)
    return has_disk and core_bytes * capacity.cores[machine] <= capacity.memory_bytes.get(machine, 0.0)


def returns_for(starts: Mapping[str, Sequence[int]], running: Collection[ScheduledJob]) -> list[Resize]:
    """What borrowers must give back, for these jobs to start on these machines."""
    wanted, returns = set[int]().union(*starts.values()), []
    for task in running:
        if lent := wanted.intersection(task.machines[len(task.machines) - task.borrowed :]):
            kept = tuple(machine for machine in task.machines if machine not in lent)
            returns.append(Resize(task.id, kept, task.borrowed - len(lent), task.scaling))
    return returns
