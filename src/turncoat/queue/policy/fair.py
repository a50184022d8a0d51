"""The fair scheduler: which jobs start, where, and which pause. It does no I/O.

A researcher's *usage* is the share of the cluster that their jobs held, averaged over about an hour.
The researcher with the least goes first, counting the first minute of their next job, so that among
newcomers the smallest job does. A newcomer's first job goes before all others, however large it is. Each
researcher's own jobs go in order.

Sharing a machine costs its jobs nothing but their turns on its cores, and a pause costs a restart. So a
brief job may overbook its machines, and further if its owner is a light user. In a *rush* of more light users
than machines, small jobs do not crowd each other so: that would slow them all, and the nodes too. A job that
still does not fit may *claim* the room of jobs that end soon, and of researchers who used over twice as
much: nothing else starts in that room, and those jobs are paused once that pays. A small job is left to
finish, and pauses nothing while another small one runs, whose room it will soon have. The factor makes turns
grow longer as rivals run longer, so two long runs swap about every 40 minutes. A large job is not
starved, because its owner's usage falls while it waits and everyone else's does not.
"""

import heapq
import math
from collections import deque
from collections.abc import Hashable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from turncoat.bundle.disk import in_gb
from turncoat.queue.policy.pool import LONG_S, Capacity, MachinePool, ScheduledJob

BEHIND = "waits behind its owner's job"
DISK = "disk"  # a lack of it gives no claim, because a job that pauses or ends keeps its steps
USAGE_MEMORY_S = 3600.0
CLAIM_RATIO = 2.0
FORGOTTEN_USAGE = 1e-6
NEWCOMER_USAGE = 1 / USAGE_MEMORY_S  # a second of the whole cluster
LOOKAHEAD_S = 60.0  # running jobs count as if they had run this much longer, which spreads a burst of starts
BRIEF_S = 60.0
SMALL_LOAD = 0.25  # a light user's job that takes no more of its machines counts as brief
BRIEF_LIMIT = 1.25  # the load up to which a brief job may fill a machine
LIGHT_LIMIT = 1.5  # the same for a light user's
EXTRA_LOAD = 0.8  # a light user's small job of no more joins any machine that is within `BRIEF_LIMIT`


@dataclass
class Decisions:
    start: dict[str, tuple[int, ...]] = field(default_factory=dict)  # id: its machines
    pause: dict[str, str] = field(default_factory=dict)  # id: the waiting job that it gives way to
    waits: dict[str, str] = field(default_factory=dict)  # id: why it does not start


def charge(
    usage: Mapping[str, float], running: Iterable[ScheduledJob], capacity: Capacity, elapsed_s: float
) -> dict[str, float]:
    """Each researcher's usage after the running jobs have run for `elapsed_s` more."""
    kept = math.exp(-elapsed_s / USAGE_MEMORY_S)
    after = {owner: used * kept for owner, used in usage.items() if used > FORGOTTEN_USAGE}
    for task in running:
        after[task.owner] = after.get(task.owner, 0.0) + capacity.share(task.need) * (1 - kept)
    return after


def plan(
    waiting: Sequence[ScheduledJob],
    running: Sequence[ScheduledJob],
    leaving: Sequence[ScheduledJob],
    capacity: Capacity,
    usage: Mapping[str, float],
) -> Decisions:
    """Decide one round. `waiting` is oldest first; `leaving` jobs were told to stop and still hold room."""
    decided, rank = Decisions(), charge(usage, running, capacity, LOOKAHEAD_S)
    lines = lines_of(waiting, capacity, decided.waits)
    place = {task.id: index for index, task in enumerate(waiting)}
    heads = [line[0] for line in lines.values()]
    round_ = _Round(heads, running, leaving, capacity, usage)
    costs: dict[str, float] = {}

    def cost(task: ScheduledJob) -> float:
        if task.id not in costs:
            costs[task.id] = capacity.share(task.need) * min(task.remaining_s, LOOKAHEAD_S) / USAGE_MEMORY_S
        return costs[task.id]

    def after(task: ScheduledJob) -> float:
        """The usage of those whom it comes after."""
        used = rank.get(task.owner, 0.0)
        own = 0.0 if used < NEWCOMER_USAGE and not task.machines else used + cost(task)
        if not task.setbacks:
            return own
        # It was stuck, and would else take back the room that it gave to one of these.
        earlier = [head for head in heads if place[head.id] < place[task.id] and not head.setbacks]
        return max([own, *(math.nextafter(after(head), math.inf) for head in earlier)])

    def order(task: ScheduledJob) -> tuple[float, float, int]:
        return after(task), rank.get(task.owner, 0.0) + cost(task), place[task.id]

    turns = sorted((order(line[0]), owner) for owner, line in lines.items())
    while turns:
        owner = heapq.heappop(turns)[1]
        line = lines[owner]
        task = line.popleft()
        if isinstance(placed := round_.start(task), ScheduledJob):
            decided.start[task.id] = placed.machines
            rank[owner] = rank.get(owner, 0.0) + cost(task)
        elif placed != DISK and (victims := round_.claim(task, after(task))) is not None:
            if all(victim.may_pause for victim in victims):  # or the first would stand idle for the last
                decided.pause.update((victim.id, task.id) for victim in victims)
            decided.waits[task.id] = "next to start: waits for other jobs to end or pause"
        else:
            decided.waits[task.id] = f"waits for {placed}"
        if task.id not in decided.start or not line:
            decided.waits.update((later.id, f"{BEHIND} {task.id}") for later in line)
        else:
            heapq.heappush(turns, (order(line[0]), owner))
    return decided


def lines_of(
    waiting: Sequence[ScheduledJob], capacity: Capacity, waits: dict[str, str]
) -> dict[str, deque[ScheduledJob]]:
    """Each researcher's waiting jobs. One that an idle cluster could not hold blocks no other."""
    lines: dict[str, deque[ScheduledJob]] = {}
    excesses: dict[Hashable, str] = {}
    for task in waiting:
        if (shape := _shape(task)) not in excesses:
            excesses[shape] = why_too_large(task, capacity)
        if excess := excesses[shape]:
            waits[task.id] = excess
        else:
            lines.setdefault(task.owner, deque()).append(task)
    return lines


def why_too_large(task: ScheduledJob, capacity: Capacity) -> str:
    lacking = MachinePool(capacity).place(task, dict.fromkeys(capacity.memory_bytes, 1.0))
    if not isinstance(lacking, str):
        return ""
    reason, keepers = (
        f"needs more {lacking} than the machines that are up have free",
        len(capacity.keepers) or 1,
    )
    if lacking == DISK and task.need.disk_bytes > capacity.disk_bytes:
        needed, free = in_gb(task.need.disk_bytes / keepers), in_gb(capacity.disk_bytes / keepers)
        return f"{reason}: {needed} on each keeper, which has {free}"
    return f"{reason}: {in_gb(task.need.host_disk_bytes)} on each" if lacking == DISK else reason


def _shape(task: ScheduledJob) -> Hashable:
    """All that decides where a task fits."""
    return task.need, task.width, task.machines, task.exact, task.unfit, task.remaining_s >= LONG_S


class _Round:
    """The room that is left as one waiting job after another takes or claims some."""

    def __init__(
        self,
        heads: Sequence[ScheduledJob],
        running: Sequence[ScheduledJob],
        leaving: Sequence[ScheduledJob],
        capacity: Capacity,
        usage: Mapping[str, float],
    ) -> None:
        self._capacity, self._usage = capacity, usage
        self._now = MachinePool(capacity, [*running, *leaving])  # with the claims as well
        self._later = MachinePool(capacity, running)  # once the jobs that are leaving or claimed have gone
        self._rivals = list(running)
        self._heaviest = max((usage.get(task.owner, 0.0) for task in running), default=0.0)
        self._has_small = any(task.is_small and not task.stuck for task in running)
        light_users = sum(self._heaviest > self._threshold(task) for task in heads)
        is_mostly_small = sum(task.need.cores if task.is_small else -task.need.cores for task in running) >= 0
        self._is_rush = is_mostly_small and light_users > len(capacity.memory_bytes)
        self._claimed: set[int] = set()  # machines, which later jobs may not overbook
        self._hopeless: set[Hashable] = set()  # claims that have failed

    def start(self, task: ScheduledJob) -> ScheduledJob | str:
        if isinstance(placed := self._now.place(task, self._limits(task)), ScheduledJob):
            self._now.add(placed)
            self._later.add(placed)
            self._has_small |= task.is_small
        return placed

    def claim(self, task: ScheduledJob, rank: float) -> list[ScheduledJob] | None:
        """The running jobs that must make way for a task, or None if it has no claim.

        Only one that would come after it in the line gives way, or it would take its room back at once.
        """
        threshold, limits, pool = max(self._threshold(task), rank), self._limits(task), self._later
        rivals = [r for r in self._rivals if r.stuck or r.ends_soon or self._used(r) > threshold]
        if task.is_small and self._has_small:
            rivals = [rival for rival in rivals if rival.stuck or rival.ends_soon or rival.is_small]
        if (key := (_shape(task), len(rivals), *limits.values())) in self._hopeless:
            return None
        rivals.sort(
            key=lambda rival: (not rival.ends_soon, not rival.stuck, not rival.may_pause, -self._used(rival))
        )
        victims: list[ScheduledJob] = []
        while isinstance(placed := pool.place(task, limits), str) and rivals:
            victims.append(rivals.pop(0))
            pool.add(victims[-1], -1)
        if isinstance(placed, str):
            for victim in victims:
                pool.add(victim)
            self._hopeless.add(key)
            return None
        for victim in victims[::-1]:  # those on other machines are needless, and so may small ones be
            pool.add(victim)
            if isinstance(pool.place(placed, limits), ScheduledJob):
                victims.remove(victim)
            else:
                pool.add(victim, -1)
        self._rivals = [rival for rival in self._rivals if rival not in victims]
        self._claimed.update(placed.machines)
        self._now.add(placed)
        pool.add(placed)
        return victims

    def _limits(self, task: ScheduledJob) -> dict[int, float]:
        cores, brief = self._capacity.cores, task.remaining_s <= BRIEF_S
        small = task.need.cores <= SMALL_LOAD * task.width * sum(cores) / len(cores)
        light = self._heaviest > self._threshold(task) and not (self._is_rush and task.is_small)
        limit = LIGHT_LIMIT if light and (brief or small or task.is_small) else BRIEF_LIMIT if brief else 1.0
        load = task.need.cores * len(cores) / (task.width * sum(cores))
        if light and task.is_small and load <= EXTRA_LOAD:  # it need not wait for a heavier user's to end
            limit = max(limit, BRIEF_LIMIT + load)
        return {
            machine: 1.0 if machine in self._claimed else limit for machine in self._capacity.memory_bytes
        }

    def _used(self, task: ScheduledJob) -> float:
        return self._usage.get(task.owner, 0.0)

    def _threshold(self, task: ScheduledJob) -> float:
        return CLAIM_RATIO * self._used(task)
