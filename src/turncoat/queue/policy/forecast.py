"""How long waiting jobs have until they start, if nothing more is submitted. It does no I/O.

The scheduler itself is run ahead in time, over the first jobs of each researcher. For the rest it is
enough to know that researchers with work share the cluster equally.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import replace
from itertools import islice

import numpy as np

from turncoat.queue.policy import fair
from turncoat.queue.policy.pool import Capacity, ScheduledJob

MAX_TASKS = 160
MAX_ROUNDS = 120
MAX_PLACINGS = 480  # in all rounds, each of which tries one for each researcher
LEAST_STRIDE_S = 5.0  # a claim can ripen while no job ends, so time passes by this much at most,
STRIDE_SHARE = 0.2  # or by this share of what has passed


def forecast(
    waiting: Sequence[ScheduledJob],
    running: Sequence[ScheduledJob],
    capacity: Capacity,
    usage: Mapping[str, float],
) -> dict[str, float]:
    lines = fair.lines_of(waiting, capacity, {})
    firsts = {task.id for line in lines.values() for task in islice(line, max(1, MAX_TASKS // len(lines)))}
    near_s = _run_ahead([task for task in waiting if task.id in firsts], list(running), capacity, usage)
    backlog_s: dict[str, float] = defaultdict(float)  # in seconds of the whole cluster
    before_s = {}
    for task in [*running, *(task for line in lines.values() for task in line)]:
        before_s[task.id] = backlog_s[task.owner]
        backlog_s[task.owner] += capacity.share(task.need) * task.remaining_s
    waits_s, works_s = {}, np.array([*backlog_s.values()])
    used_s = np.array([usage.get(owner, 0.0) * fair.USAGE_MEMORY_S for owner in backlog_s])
    for owner, line in lines.items():
        wait_s = 0.0
        # A job starts when its owner has been served the work before it. By then each other researcher
        # has caught up with that, or has no work left.
        others = np.array([other != owner for other in backlog_s])
        own_s = np.array([before_s[task.id] for task in line])
        leads_s = usage.get(owner, 0.0) * fair.USAGE_MEMORY_S - used_s[others]
        served_s = np.clip(own_s[:, None] + leads_s, 0.0, works_s[others]).sum(axis=1)
        for task, far_s in zip(line, (own_s + served_s).tolist(), strict=True):
            wait_s = waits_s[task.id] = near_s.get(task.id, max(wait_s, far_s))
    return waits_s


def _run_ahead(
    waiting: list[ScheduledJob], running: list[ScheduledJob], capacity: Capacity, usage: Mapping[str, float]
) -> dict[str, float]:
    now_s, starts_s, unstarted = 0.0, {}, {task.id for task in waiting}
    for _ in range(min(MAX_ROUNDS, 1 + MAX_PLACINGS // (1 + len({task.owner for task in waiting})))):
        decided = fair.plan(waiting, running, [], capacity, usage)
        starts_s.update(dict.fromkeys(unstarted & decided.start.keys(), now_s))
        unstarted -= decided.start.keys()
        paused = [
            replace(task, remaining_s=task.remaining_s + task.restart_s, silent_s=0.0)
            for task in running
            if task.id in decided.pause
        ]
        running = [task for task in running if task.id not in decided.pause]
        running += [
            replace(task, machines=decided.start[task.id], worked_s=-task.restart_s)
            for task in waiting
            if task.id in decided.start
        ]
        waiting = [*paused, *(task for task in waiting if task.id not in decided.start)]
        if not unstarted:
            break
        stride_s = 1.0 if paused else max(LEAST_STRIDE_S, STRIDE_SHARE * now_s)
        passed_s = min([stride_s, *(task.remaining_s for task in running)])
        usage, now_s = fair.charge(usage, running, capacity, passed_s), now_s + passed_s
        running = [
            replace(task, remaining_s=task.remaining_s - passed_s, worked_s=task.worked_s + passed_s)
            for task in running
            if task.remaining_s > passed_s
        ]
    return starts_s
