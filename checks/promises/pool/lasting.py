"""What must stay as it is: a paused or closed job, permanent checkpoints, the retention time and outputs."""

import math
import re
from collections.abc import Callable, Iterator
from itertools import pairwise

from checks.promises.evidence import METRICS, Answer, Measured, read_lines
from checks.promises.local import ENDED
from checks.promises.pool.record import KEEP_DAYS, LACK, Cases, Pool

PAUSING_S = 6.0  # from the first word of a pause until the hosts have stopped
INPUTS_EVERY = 4000  # unless the spec says
NOTES, LACK_FILE = "outputs/*/*/notes/sent.log", "outputs/lacking.txt"


def _followed(pool: Pool, job: str) -> Iterator[Answer]:
    """What those who asked for its steps were told of the job."""
    for answers in pool.jobs[job].answers.values() if job in pool.jobs else ():
        yield from (answer for answer in answers if answer.state not in ("silent", "refused"))
    for request, view in pool.followed_views.get(job, []):
        yield Answer(request.asked, request.answered, view.state, view.reason)


def _told(pool: Pool, job: str) -> list[Answer]:
    listed = (Answer(each.asked, each.answered, view.state, view.reason) for each, view in pool.views[job])
    return sorted([*listed, *_followed(pool, job)], key=lambda answer: answer.asked)


def paused_jobs(pool: Pool) -> Cases:
    for job in pool.jobs:
        told = _told(pool, job)
        paused = [answer for answer in told if answer.state == "paused"]
        firsts = [b for a, b in pairwise([Answer(0, 0, ""), *told]) if b.state == "paused" != a.state]
        for since in (first.answered for first in firsts):
            others = (each.answered for each in told if each.state != "paused" and each.asked > since)
            over = min(others, default=math.inf)
            until = max(each.asked for each in paused if each.asked <= over)
            if until > since + PAUSING_S:
                late = [s.step for s in pool.jobs[job].recall.steps if since + PAUSING_S < s.time < until]
                yield not late, f"job {job} committed the steps {late[:9]} while it was paused"


def closed_jobs(pool: Pool) -> Cases:
    """A listing has a cancelled job as ended before it closes, but those who follow it are told only then."""
    for job, listed in pool.views.items():
        ends = [answer.answered for answer in _followed(pool, job) if answer.state in ENDED]
        if not ends:
            continue
        closed = min(ends)
        views = [view for each, view in listed + pool.followed_views.get(job, []) if each.asked > closed]
        figures = {(view.step, view.accuracy, view.measure, view.ended) for view in views}
        words = {(a.state, pool.reason(job, a.reason)) for a in _told(pool, job) if a.asked > closed}
        yield len(figures) <= 1 and len(words) <= 1, f"job {job} has closed, and is {words} with {figures}"


def snapshots(pool: Pool) -> Cases:
    for job, evidence in pool.jobs.items():
        last, count = pool.views[job][-1][1], len(evidence.recall.steps)
        if pool.aftermath and last.over and count and pool.is_kept(job, pool.aftermath.time):
            storage = pool.spec(job).get("storage", {})
            intervals = filter(None, [storage.get("inputs_every", INPUTS_EVERY), storage.get("keep_every")])
            due = {step for every in intervals for step in range(every, count + 1, every)}
            due |= {count} if last.state == "finished" else set()
            for held in pool.aftermath.snapshots.get(last.run) or [[]]:
                lacking = sorted(due.difference(held))
                yield not lacking, f"a keeper lacks job {job}'s checkpoints of the steps {lacking}"


def retention(pool: Pool) -> Cases:
    """The nodes are given it at their first start only."""
    for request in (each for each in pool.granted("GET", "/api/machines") if each.body["quorum"]):
        for each in (each for each in request.body["machines"] if each["up"]):
            days = each["keep_days"]
            yield days == KEEP_DAYS, f"{request} has machine {each['machine']} keep jobs for {days} days"


def outputs(pool: Pool) -> Cases:
    """Workers note each input. All notes are fetched, or else a machine is named that a fault has struck."""
    for job, evidence in pool.jobs.items():
        run, views = pool.run(job), [view for _, view in pool.views[job]]
        if not (pool.spec(job).get("outputs") and views[-1].over and evidence.recall.steps):
            continue
        noted = {line for path in run.glob(NOTES) for line in path.read_bytes().splitlines()}
        lost = [
            (line.step, worker)
            for line in read_lines(run / METRICS, Measured)
            for worker in set(range(evidence.workers)).difference(line.left_out or (), evidence.attackers)
            if b"%d %d" % (line.step, worker) not in noted
        ]
        reasons = {view.reason.partition(LACK)[2] for view in views} - {""}
        is_told = bool(reasons) and (run / LACK_FILE).exists()
        yield not lost or is_told, f"job {job} silently lacks {len(lost)} notes of inputs, such as {lost[:3]}"
        struck = {k for fault in pool.near(views[-1].started or 0, math.inf) for k in fault.machines}
        for reason in reasons:
            lists = re.findall(r"machines? (\d+(?:, \d+)*)", reason)
            named = {int(number) for each in lists for number in each.split(", ")}
            yield bool(named) and named <= struck, f"job {job} blames a sound machine: {LACK}{reason}"


RULES: dict[str, Callable[[Pool], Cases]] = {
    "No commit while paused": paused_jobs,
    "A closed job never changes": closed_jobs,
    "Permanent checkpoints last": snapshots,
    "The retention time is remembered": retention,
    "Outputs are whole, or say what they lack": outputs,
}
