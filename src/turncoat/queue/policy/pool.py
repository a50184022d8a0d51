"""What jobs take of each machine, and where another one fits. It does no I/O.

A job's workers are shared out by cores, so it takes the same share of each of its machines. A machine's
*load* is the sum of those shares. A job goes to the machines with the least, and to keepers last, because
they also store every job's steps.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace

from msgspec import Struct

KEEPER_LOAD = 0.35  # what a keeper's machine counts as having before any job, when machines are ranked
MAX_HOSTS = 24  # on one machine, which has 32 ports for them
LONG_S = 600.0  # a job with this much to do also takes machines that are down, if too few are up
STUCK_S = 300.0  # a job that commits nothing for this long gives way to any other
PAYBACK = 5.0  # a job is paused only with this many times its restart's cost behind it, and ahead of it
HOST_STEP_S = 0.008  # processor time of a step on each machine, whatever the job's size
SMALL_S = 60.0  # a job is small if it was estimated to take no longer in all
SMALL_OVERRUN_S = 300.0  # and counts so until it is seen to have more than this left


class Resources(Struct, frozen=True, array_like=True):
    """What a job needs, or what a cluster has, over all machines."""

    cores: float = 0.0
    memory_bytes: float = 0.0
    disk_bytes: float = 0.0  # of the keepers
    host_disk_bytes: float = 0.0  # not over all, but on each of a job's machines that is no keeper
    bundle_bytes: float = 0.0  # the part of `disk_bytes` that is taken once the job is prepared
    gpus: bool = False  # whether it takes all those of its machines
    keepers: int = 0  # how many there were when `disk_bytes` was summed. Jobs of 0.8.0 and before do not say


class Scaling(Struct, frozen=True, array_like=True):
    """How a job's step is estimated to follow from its machines."""

    work_s: float  # processor time
    wait_s: float
    most: int  # machines that it can use

    def step_s(self, cores: Sequence[float]) -> float:
        return self.wait_s + (self.work_s + len(cores) * HOST_STEP_S) / sum(cores)


class Trial(Struct, frozen=True, array_like=True):
    """How a job did before it took its last machines, until it is known to be faster with them."""

    width: int
    steps_per_s: float


@dataclass(frozen=True)
class ScheduledJob:
    """A job as the scheduler sees it."""

    id: str
    owner: str
    need: Resources
    width: int  # how many machines it wants
    remaining_s: float  # of running time, estimated
    restart_s: float  # what a pause costs it
    machines: tuple[int, ...] = ()  # where it runs, or where it left its workers' momenta
    exact: bool = False  # whether its owner chose its width
    unfit: tuple[int, ...] = ()  # machines that it has turned away
    worked_s: float = 0.0  # since its first commit after it was last started
    silent_s: float = 0.0  # since its last commit or start
    setbacks: int = 0  # how often it was paused for being stuck, if it is still starting or recovering
    start_s: float = 0.0  # what its last start has really taken
    is_small: bool = False
    scaling: Scaling | None = None  # if it may borrow machines
    borrowed: int = 0  # how many of its machines it has, which are the last
    trial: Trial | None = None

    @property
    def stuck(self) -> bool:
        """Patience doubles with each setback, so a job that is only slow to resume gets there."""
        return self.silent_s >= STUCK_S * 2.0**self.setbacks

    @property
    def ends_soon(self) -> bool:
        return self.remaining_s + self.silent_s < self._least_turn_s

    @property
    def may_pause(self) -> bool:
        return self.stuck or (self.worked_s >= self._least_turn_s and not (self.ends_soon or self.is_small))

    @property
    def _least_turn_s(self) -> float:
        return PAYBACK * max(self.restart_s, self.start_s)


@dataclass(frozen=True)
class Capacity:
    """What a cluster has for jobs, if none ran."""

    cores: Sequence[float]  # of every machine
    memory_bytes: Mapping[int, float]  # of each machine that is up
    disk_bytes: float
    keepers: Collection[int] = ()
    free_disks: Mapping[int, float] = field(default_factory=dict, kw_only=True)  # but for the keepers'
    ailing: Collection[int] = ()  # machines to use only if there is no other
    shunned: Collection[int] = field(default=(), kw_only=True)  # of those: nor if the others are only busy
    known: int | None = None  # how many machines every node knows, if not all
    with_gpus: Collection[int] = ()
    removed: Mapping[int, bool] = field(default_factory=dict, kw_only=True)  # with whether each still works

    def share(self, need: Resources) -> float:
        """The share of the cluster that a need takes, by the scarcest of cores, memory and GPUs."""
        cores, memory_bytes = sum(self.cores[m] for m in self.memory_bytes), sum(self.memory_bytes.values())
        shares = need.gpus / max(1, len(self.with_gpus)), need.memory_bytes / max(memory_bytes, 1)
        return min(1.0, max(need.cores / cores, *shares)) if cores else 0.0


def memory_of(need: Resources, machines: Sequence[int], cores: Sequence[float]) -> dict[int, float]:
    """What a job takes on each of its machines."""
    total = sum(cores[machine] for machine in machines)
    return {machine: need.memory_bytes * cores[machine] / total for machine in machines}


def most_without_disk(width: int) -> int:
    """How many of a job's machines may lack room for their copies, which then go to the others."""
    return min(width - 1, 1 + width // 8)


class MachinePool:
    def __init__(self, capacity: Capacity, tasks: Iterable[ScheduledJob] = ()) -> None:
        self._capacity = capacity
        self._loads: dict[int, float] = defaultdict(float)
        self._memory_bytes: dict[int, float] = defaultdict(float)
        self._hosts: Counter[int] = Counter()
        self._gpu_jobs: Counter[int] = Counter()
        self._host_disk_bytes: dict[int, float] = defaultdict(float)
        self._disk_bytes = 0.0
        for task in tasks:
            self.add(task)

    def add(self, task: ScheduledJob, sign: int = 1) -> None:
        """Book a task on its machines, or with a `sign` of -1 take it off."""
        load = self.load_of(task.need, task.machines)
        for machine, memory_bytes in memory_of(task.need, task.machines, self._capacity.cores).items():
            self._loads[machine] += sign * load
            self._memory_bytes[machine] += sign * memory_bytes
            self._hosts[machine] += sign
            self._host_disk_bytes[machine] += sign * task.need.host_disk_bytes
            self._gpu_jobs[machine] += sign * task.need.gpus
        self._disk_bytes += sign * task.need.disk_bytes

    def load_of(self, need: Resources, machines: Sequence[int]) -> float:
        return min(1.0, need.cores / sum(self._capacity.cores[machine] for machine in machines))

    def place(self, task: ScheduledJob, limits: Mapping[int, float]) -> ScheduledJob | str:
        """The task on machines whose loads stay within `limits`, or the resource that it lacks.

        One that has run before keeps those of its machines that are up, each in its place. Its disk was
        set aside while it waited.
        """
        if not task.machines and task.need.disk_bytes > max(self._capacity.disk_bytes - self._disk_bytes, 0):
            return "disk"
        others, up = self._spares(task), self._capacity.memory_bytes
        kept = [machine for machine in task.machines if machine in up and machine not in task.unfit]
        wanted = min((len(task.machines) or self._width(task)) - len(kept), len(others))
        if not (kept or wanted):
            return "GPUs" if task.need.gpus else "machines"
        others[wanted:] = [machine for machine in others[wanted:] if machine not in self._capacity.shunned]
        lacking = "disk"  # unless a machine that has the disk lacks something that a pause would free
        while True:
            machines = self._seat(task, kept, others[:wanted])
            lacks = self._lacks(task.need, machines, limits)
            short = sum(self._is_short(task, machine) for machine in machines)
            if not (lacks or task.machines) and short > most_without_disk(len(machines)):
                return lacking
            if not lacks:
                return replace(task, machines=machines)
            lacking = max((lacks[m] for m in lacks if not self._is_short(task, m)), default=lacking)
            others = [machine for machine in others if machine not in lacks]
            if len(others) < wanted or not lacks.keys().isdisjoint(kept):
                return max(lacks.values())

    def mend(self, task: ScheduledJob, lost: Collection[int], barred: Collection[int] = ()) -> ScheduledJob:
        """Put spares, however busy, in the places of a running task's lost machines, and book the change.

        A removed machine goes without one if the others have the memory, or run its workers already.
        """
        self.add(task, -1)
        anyhow = dict.fromkeys(self._capacity.memory_bytes, float("inf"))
        for machine in lost:
            for spare in self._spares(task) if machine in task.machines else ():
                machines = tuple(spare if each == machine else each for each in task.machines)
                if spare not in {*barred, *lost} and spare not in self._lacks(task.need, machines, anyhow):
                    task = replace(task, machines=machines)
                    break
        removed = self._capacity.removed
        rest = tuple(machine for machine in task.machines if machine not in removed)
        may_stay = any(map(removed.get, task.machines))
        if anyhow.keys() & rest and not (may_stay and self._lacks(task.need, rest, anyhow)):
            task = replace(task, machines=rest)
        self.add(task)
        return task

    def _spares(self, task: ScheduledJob) -> list[int]:
        """The machines that are up and that it could add, the best first."""
        capacity = self._capacity

        def rank(machine: int) -> tuple[bool, bool, float, int]:
            load = self._loads[machine] + KEEPER_LOAD * (machine in capacity.keepers)
            is_poor = machine in capacity.ailing or self._is_short(task, machine)
            return machine in capacity.shunned, is_poor, round(load, 6), machine

        return sorted(
            self._suited(task, capacity.memory_bytes.keys() - {*task.machines, *task.unfit}), key=rank
        )

    def _suited(self, task: ScheduledJob, machines: Iterable[int]) -> list[int]:
        return [machine for machine in machines if not task.need.gpus or machine in self._capacity.with_gpus]

    def _is_short(self, task: ScheduledJob, machine: int) -> bool:
        free = self._capacity.free_disks.get(machine, float("inf")) - self._host_disk_bytes[machine]
        return task.need.host_disk_bytes > max(0.0, free)

    def _width(self, task: ScheduledJob) -> int:
        """More than it wants, if fewer machines could not hold it in memory."""
        memory_bytes = self._capacity.memory_bytes
        sizes = sorted((memory_bytes[machine] for machine in self._suited(task, memory_bytes)), reverse=True)
        widths = range(task.width, task.width + 1 if task.exact else len(sizes) + 1)
        return next(
            (k for k in widths if k > len(sizes) or k * sizes[k - 1] >= task.need.memory_bytes), task.width
        )

    def _seat(self, task: ScheduledJob, kept: Collection[int], added: Sequence[int]) -> tuple[int, ...]:
        if task.machines:
            spares = iter(added)
            seats = (machine if machine in kept else next(spares, machine) for machine in task.machines)
            return tuple(machine for machine in seats if machine not in self._capacity.removed)
        known = self._suited(task, range(len(self._capacity.cores))[: self._capacity.known])
        down = [m for m in known if m not in self._capacity.memory_bytes and m not in self._capacity.removed]
        lacking = max(0, task.width - len(added)) if task.exact or task.remaining_s >= LONG_S else 0
        return tuple(sorted([*added, *down[:lacking]]))

    def _lacks(self, need: Resources, machines: Sequence[int], limits: Mapping[int, float]) -> dict[int, str]:
        lacks, load, sizes = {}, self.load_of(need, machines), self._capacity.memory_bytes
        for machine, memory_bytes in memory_of(need, machines, self._capacity.cores).items():
            if machine not in sizes:
                continue
            if need.gpus and self._gpu_jobs[machine]:
                lacks[machine] = "GPUs"
            elif self._memory_bytes[machine] + memory_bytes > sizes[machine] + 1:
                lacks[machine] = "memory"
            elif self._loads[machine] + load > limits[machine] + 1e-6 or self._hosts[machine] >= MAX_HOSTS:
                lacks[machine] = "cores"
        return lacks
