"""The queue at one moment, put to the fair scheduler and to users.

Any node can say why a job waits and for how long, by asking the same pure functions about the same
table as the scheduler does.
"""

import dataclasses
import threading
import time
from bisect import bisect_left
from collections import Counter
from collections.abc import Collection, Hashable, Iterable, Mapping
from functools import cached_property, partial
from typing import Any, NamedTuple

from msgspec.structs import asdict, replace

from turncoat.ledger.cluster import Cluster
from turncoat.queue.access import url_of
from turncoat.queue.job import Health, Job, JobState, JobView, MachineView, Measure, Pace
from turncoat.queue.policy import fair
from turncoat.queue.policy.demand import (
    USABLE_MEMORY,
    Experience,
    capacity_of,
    is_taking_memory,
    starts_with_memory,
    task_of,
)
from turncoat.queue.policy.forecast import forecast
from turncoat.queue.policy.pool import MachinePool, ScheduledJob
from turncoat.queue.policy.resizing import Resize, returns_for, with_borrowed
from turncoat.queue.policy.spares import Swap
from turncoat.queue.releases import release_of
from turncoat.queue.table import QueueTable, Sighting
from turncoat.results.causes import cause_of
from turncoat.system.release import RELEASE

FORECAST_SHARE = 0.03  # of a core
FRESH_FORECAST_S = 1.0
FRONT_EACH, LEAST_FRONT_EACH = 32, 2  # of a researcher's queued jobs
FRONT = 128  # of all, if that leaves each the least
NO_MACHINE = "no machine is up"
MAX_SCORED_EACH = 32  # of a researcher's ended jobs, whose scorers take memory that nothing books


class Outlook:
    """Of a long line only the front is put to the scheduler, since no other job can start in this round."""

    def __init__(
        self, cluster: Cluster, table: QueueTable, jobs: list[Job], paces: Mapping[str, Pace]
    ) -> None:
        """`jobs` are the live ones, in their owners' order."""
        healths = table.up()
        # A host cannot end while its disk hangs, and nothing waits for the room on such a machine.
        hosted = {job_id for health in healths.values() if health.can_host for job_id in health.jobs}
        begun = [job for job in jobs if job.phase != "queued"]
        running = [job for job in begun if job.phase == "running"]
        leaving = [job for job in begun if job.phase == "paused" and job.id in hosted]
        experience = Experience(*table.jobs_and_last_id(), paces)
        cores = [machine.cores for machine in cluster.machines]
        self._own_task = partial(
            task_of, machines=len(cores), experience=experience, keepers=cluster.keeper_set
        )

        def task(job: Job, pace: Pace | None) -> ScheduledJob:
            return with_borrowed(self._own_task(job, pace), cores)

        self._task = task
        self._usage, self._jobs, self._hosted = table.board.usage, jobs, hosted
        self._cluster, self._healths, self._paces = cluster, healths, paces
        self.capacity = capacity_of(cluster, healths, [*running, *leaving], paces.values())
        self.running = {job.id: task(job, paces.get(job.id)) for job in running}
        self._leaving = [task(job, None) for job in leaving]
        scored = Counter(job.owner for job in begun if job.phase == "closing" and job.started)
        self._held = {owner for owner, count in scored.items() if count >= MAX_SCORED_EACH}
        paused = [task(job, None) for job in begun if job.phase == "paused" and job.id not in hosted]
        set_aside = sum(each.need.disk_bytes for each in paused if each.machines)
        free_disks = dict(self.capacity.free_disks)
        for each in paused:
            for machine in free_disks.keys() & each.machines:
                free_disks[machine] -= each.need.host_disk_bytes
        shunned = table.board.shunned if self.capacity.memory_bytes.keys() - table.board.shunned else ()
        self.capacity = dataclasses.replace(
            self.capacity,
            disk_bytes=max(0.0, self.capacity.disk_bytes - set_aside),
            ailing={*self.capacity.ailing, *shunned},
            shunned=shunned,
            free_disks=free_disks,
        )
        self._excesses: dict[Hashable, str] = {}
        self.front: list[Job] = []  # all jobs but the queued ones that cannot be next
        places, owners = Counter[str](), {job.owner for job in jobs}
        most = min(max(LEAST_FRONT_EACH, FRONT // max(1, len(owners))), FRONT_EACH)
        for job in jobs:
            if job.phase != "queued":
                self.front.append(job)
            elif places[job.owner] < most and not self._bar(job):
                self.front.append(job)
                places[job.owner] += 1

    def plan(self) -> fair.Decisions:
        """For the jobs of the front."""
        waiting = self._tasks(self.front)
        if not self.capacity.memory_bytes:
            return fair.Decisions(waits={task.id: NO_MACHINE for task in waiting})
        decided = fair.plan(waiting, [*self.running.values()], self._leaving, self.capacity, self._usage)
        stuck = [it for it in self.running.values() if it.stuck and is_taking_memory(self._pace(it))]
        for job_id in sorted(decided.start.keys() - self.starts_now(decided)) if stuck else ():
            in_the_way = (it.id for it in stuck if set(it.machines).intersection(decided.start[job_id]))
            decided.pause.update({key: job_id for key in in_the_way if key not in decided.pause})
        return decided

    def returns(self, decided: fair.Decisions) -> list[Resize]:
        """The borrowed machines without which a waiting job does not start, or only after a pause."""
        borrowers = [job for job in self.front if job.id in self.running and self.running[job.id].borrowed]
        if not (borrowers and decided.waits and self.capacity.memory_bytes):
            return []
        narrowed = dict(self.running)
        for job in borrowers:
            own = self._own_task(job, self._paces.get(job.id))
            narrowed[job.id] = dataclasses.replace(own, machines=own.machines[: -own.borrowed], borrowed=0)
        waiting = self._tasks(self.front)
        starts = fair.plan(waiting, [*narrowed.values()], self._leaving, self.capacity, self._usage).start
        new = {key: machines for key, machines in starts.items() if key not in decided.start}
        return returns_for(new, self.running.values())

    def idle(self) -> set[int]:
        """The sound machines that have no job."""
        booked = {machine for task in (*self.running.values(), *self._leaving) for machine in task.machines}
        free = self.capacity.memory_bytes.keys() - booked - set(self.capacity.ailing)
        return {machine for machine in free if not self._healths[machine].jobs}

    def starts_now(self, decided: fair.Decisions) -> dict[str, tuple[int, ...]]:
        """The planned starts that need not wait to see what memory earlier ones leave."""
        tasks = {job.id: self._task(job, None) for job in self.front if job.id in decided.start}
        starts = [dataclasses.replace(tasks[key], machines=places) for key, places in decided.start.items()]
        running = [(task, self._pace(task)) for task in self.running.values()]
        allowed = starts_with_memory(self._cluster, self._healths, starts, running)
        return {key: decided.start[key] for key in allowed}

    def waits(self, decided: fair.Decisions, jobs: Iterable[Job]) -> dict[str, str]:
        """Why each of these does not run."""
        waits = decided.waits | dict.fromkeys(decided.start, "next to start")
        lasts = {job.owner: job.id for job in self.front if job.phase == "queued"}
        for job in jobs:
            if job.phase == "queued" and job.id not in waits and job.id not in self._hosted:
                last = lasts.get(job.owner, "")
                ahead = waits[last] if fair.BEHIND in waits.get(last, "") else f"{fair.BEHIND} {last}"
                waits[job.id] = self._bar(job) or ahead
        return waits

    def mend(self, job_id: str, swap: Swap) -> tuple[int, ...] | None:
        """The new machines of a running job that has lost some, if there is a spare for any."""
        task = self.running[job_id]
        return mended.machines if swap.lost and (mended := self._pool.mend(task, *swap)) != task else None

    def could_replace(self, job_id: str, lost: Collection[int]) -> bool:
        """Whether a machine that works could take the place of one of these, if nothing else ran there."""
        task, sizes = self.running[job_id], self.capacity.memory_bytes
        idle = {machine: USABLE_MEMORY * self._healths[machine].memory_bytes for machine in sizes}
        return (
            MachinePool(dataclasses.replace(self.capacity, memory_bytes=idle), [task]).mend(task, lost)
            != task
        )

    @cached_property
    def _pool(self) -> MachinePool:
        return MachinePool(self.capacity, [*self.running.values(), *self._leaving])

    def waiting_ids(self) -> set[str]:
        return {job.id for job in self._jobs if job.waiting and job.id not in self._hosted}

    def forecast(self) -> dict[str, float]:
        waiting = self._tasks(job for job in self._jobs if job.phase != "queued" or not self._bar(job))
        return forecast(waiting, [*self.running.values()], self.capacity, self._usage)

    def lengths_s(self) -> dict[str, float]:
        """How long each waiting job takes from its start, if nothing pauses it."""
        return {task.id: task.restart_s + task.remaining_s for task in self._tasks(self._jobs)}

    def _pace(self, task: ScheduledJob) -> Pace:
        return self._paces.get(task.id, Pace())

    def _tasks(self, jobs: Iterable[Job]) -> list[ScheduledJob]:
        return [self._task(job, None) for job in jobs if job.waiting and job.id not in self._hosted]

    def _bar(self, job: Job) -> str:
        """What keeps a queued job out of its owner's line, if anything does."""
        if job.owner in self._held:
            return "waits for its owner's ended jobs to be scored"
        if not self.capacity.memory_bytes:
            return NO_MACHINE
        if (kind := (job.need, job.width, job.exact, job.steps, job.step_s)) not in self._excesses:
            self._excesses[kind] = fair.why_too_large(self._task(job, None), self.capacity)
        return self._excesses[kind]


class Planned(NamedTuple):
    outlook: Outlook
    decided: fair.Decisions
    errors: dict[str, Exception]  # of the jobs that had to be left out


def plan_around_errors(
    cluster: Cluster, table: QueueTable, live: list[Job], paces: Mapping[str, Pace]
) -> Planned:
    """All jobs are planned together. If that fails, it is without the first with which the line fails."""

    def attempt(jobs: list[Job]) -> Planned | Exception:
        try:
            outlook = Outlook(cluster, table, jobs, paces)
            return Planned(outlook, outlook.plan(), errors)
        except Exception as error:
            return error

    def fails(count: int) -> bool:
        return isinstance(attempt(line[:count]), Exception)

    line, errors = list(live), dict[str, Exception]()
    while isinstance(result := attempt(line), Exception):
        if not (count := bisect_left(range(len(line)), True, key=fails)):
            raise result
        errors[line.pop(count - 1).id] = result
    return result


class Forecasts:
    """Keeps the last forecast for a while, since one of a long queue can take a second."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._waits_s: dict[str, float] = {}
        self.lengths_s: dict[str, float] = {}
        self._covered: set[str] = set()
        self._made_at = self._good_until = 0.0

    def waits_s(self, outlook: Outlook, waiting: set[str]) -> dict[str, float]:
        with self._lock:
            now, began_s = time.monotonic(), time.thread_time()
            if now >= self._good_until or not waiting <= self._covered:
                self._waits_s, self._covered, self._made_at = outlook.forecast(), outlook.waiting_ids(), now
                self.lengths_s = outlook.lengths_s()
                self._good_until = now + max(
                    FRESH_FORECAST_S, (time.thread_time() - began_s) / FORECAST_SHARE
                )
            passed_s = now - self._made_at
            return {
                key: max(FRESH_FORECAST_S, self._waits_s[key] - passed_s)
                for key in waiting
                if key in self._waits_s
            }


def view_jobs(
    cluster: Cluster, table: QueueTable, jobs: Iterable[Job], forecasts: Forecasts | None = None
) -> list[JobView]:
    jobs = list(jobs)
    waits, waits_s, forecasts = {}, {}, forecasts or Forecasts()
    if any(job.waiting for job in jobs):
        outlook, decided, errors = plan_around_errors(cluster, table, table.live_jobs(), table.board.paces)
        waits = outlook.waits(decided, [job for job in jobs if job.id not in errors])
        waiting = {job.id for job in jobs if job.id in waits and job.id not in decided.start}
        waits_s = forecasts.waits_s(outlook, waiting) | dict.fromkeys(decided.start, 0.0)
    views = (_view(job, cluster, table, waits.get(job.id, ""), waits_s.get(job.id)) for job in jobs)
    return [it if it.wait_s is None else replace(it, takes_s=forecasts.lengths_s.get(it.id)) for it in views]


def view_machines(cluster: Cluster, table: QueueTable) -> list[MachineView]:
    up, listed = table.up(), cluster.reread()
    slow = [each for pace in table.board.paces.values() for each in pace.slow]
    return [
        MachineView(
            **_shown(
                up.get(index) or replace(table.healths.get(index, Health()), jobs=[], load=0.0),
                unaware=[other for other in sorted(up) if up[other].listed <= index],
            ),
            machine=index,
            url=url_of(listed, index),
            up=index in up,
            leaving=index in cluster.removed and index not in cluster.dropped,
            keeper=machine.keeper,
            scheduler=index == table.board.machine and index in up and release_of(table.board) == RELEASE,
            cores=machine.cores,
            gpus=machine.gpus or 0,
            slow=[each for each in slow if each.machine == index],
        )
        for index, machine in enumerate(cluster.machines[: len(listed.machines)])  # more may be added
        if index not in cluster.removed
        or (index in cluster.dropped and not machine.joined)  # somebody may have to mend it
        or table.jobs_on(index, len(cluster.machines))
    ]


def _shown(health: Health, unaware: list[int]) -> dict[str, Any]:
    unlisted = f"it gets no work until the cluster file of machine {unaware[0]} has it" if unaware else ""
    problem = "; ".join(filter(None, [health.problem, unlisted, *health.job_problems.values()]))
    return asdict(replace(health, problem=problem))


def pace_now(job: Job, told: Pace, head: Sighting, now: float) -> Pace:
    """Correct what the scheduler last told, which may be old, by what this node has seen of the ledger."""
    told_stall = told.state == "stalled" and told.step >= head.step
    pace = replace(told, step=max(told.step, head.step))
    if told_stall or head.step == job.steps:
        return pace
    if not head.moved:  # the board may be from before a crash, so only a commit shows that it runs
        goal = f"their workers, to resume after step {head.step}" if head.step else "their workers"
        return replace(pace, state="starting", reason=f"its hosts are starting {goal}", steps_per_s=None)
    if head.is_stalled(job, now):
        return replace(pace, state="stalled", reason=f"nothing has been committed since step {head.step}")
    return pace if told.state == "running" else replace(pace, state="running", reason="")


def _view(job: Job, cluster: Cluster, table: QueueTable, wait: str, wait_s: float | None) -> JobView:
    pace = table.board.paces.get(job.id, Pace()) if job.phase in ("running", "closing") else Pace()
    if job.phase == "running" and (head := table.heads.get(job.id)):
        pace = pace_now(job, pace, head, time.monotonic())
    elif job.phase == "running" and pace.state != "stalled":
        pace = replace(pace, state="starting", reason=pace.reason or "this node has not seen it commit yet")
    state: JobState
    if job.phase == "running":
        state, reasons = pace.state, [pace.reason if job.bundle else "its data and model are being prepared"]
        reasons += [
            f"machine {machine} was turned away: {health.refused[job.id]}"
            for machine, health in table.up().items()
            if job.id in health.refused
        ]
        if state != "running":
            up = table.up()
            needed = [
                m for m in table.healths if m in (job.machines or table.healths) or m in cluster.keepers
            ]
            needed = [machine for machine in needed if machine not in cluster.removed]
            reasons += [up[m].problem if m in up else f"machine {m} is down" for m in needed]
            reasons += [health.job_problems.get(job.id, "") for health in up.values()]
    elif job.outcome is None:
        state, reasons = "paused" if job.phase == "paused" else "queued", [job.reason, wait]
    elif job.phase == "closing" and job.outcome != "cancelled":
        state, reasons = "running", ["its results are being stored"]
    else:
        state, reasons = job.outcome, [job.reason]
    reason = "; ".join(filter(None, [*reasons, table.board.problems.get(job.id) if job.live else None]))
    return JobView(
        id=job.id,
        run=job.run,
        name=job.name,
        owner=job.owner,
        submission=job.submission,
        state=state,
        reason=reason,
        cause=cause_of(reason),
        step=max(job.step, pace.step, table.last_steps.get(job.id, 0)),
        steps=job.steps,
        workers=job.workers,
        machines=list(job.machines),
        steps_per_s=pace.steps_per_s,
        wait_s=wait_s,
        submitted=job.submitted,
        started=job.started,
        ended=job.ended,
        accuracy=job.accuracy,
        overflow=job.overflow,
        measure=job.measure or (None if job.accuracy is None else Measure("accuracy", job.accuracy, True)),
    )
