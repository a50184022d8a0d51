"""The promises of a shared cluster, as docs/operating/cluster.md and http.md state them.

A rule yields each case that it applies to: whether that holds, and what to say if it does not.
"""

import math
import re
from collections import defaultdict
from collections.abc import Callable
from itertools import pairwise

from checks.promises.evidence import Fault
from checks.promises.pool import lasting, scripted
from checks.promises.pool.record import CHANGED, REVOKED, STRANGER, Cases, Pool, Request
from checks.promises.rules import RESUME_S, UNWANTED_ENDS

SETTLE_S = 10.0  # after a fault's start or end, for a new scheduler and for word of a machine
START_S = 60.0  # for a researcher who has no other job
SPARE_S, SPARE_SLACK_S = {1: 8.0, 2: 5.0}, 12.0  # by a job's width, or else RESUME_S
CLEARED_S = 70.0  # from a deletion until its files are gone
GAUGE_LAG_S, STALL_S = 4.0, 5.0
BLAMED_S = 120.0  # for which a fault may leave its machine named slow
STATUSES = (400, 401, 403, 404, 409, 413, 503)
NO_QUORUM_NEEDED = ("/api/machines", "/metrics")
KINDS = ("paused", "is killed (", "cut off", "cannot", "empty disk", "old disk", "all machines")  # of faults
ROUGH_KINDS = (
    "lose power",
    "full disk",
    "hung disk",
    "dead disk",
    "corrupt disk",
    "% of their packets",
    "large packets",
    "flapping",
    "join",
    "removed",
    "backup",
)
MAY_STAY_UP = re.compile("hosts|full disk|packets|flapping|join|removed")  # and show no problem


def _lost(faults: list[Fault]) -> set[int]:
    return {machine for fault in faults for machine in fault.machines}


def _is_sound(pool: Pool, request: Request) -> bool:
    """Its node and a majority of keepers have worked for some time."""
    recent = pool.near(request.asked, request.answered, RESUME_S)
    return request.machine not in _lost(recent) and not any(fault.disabling for fault in recent)


def _is_settled(pool: Pool, request: Request) -> bool:
    edges = (edge for fault in pool.faults for edge in (fault.start, fault.end))
    return _is_sound(pool, request) and not any(
        request.asked - SETTLE_S < at < request.answered for at in edges
    )


def covered(pool: Pool) -> Cases:
    """A load that missed its point must not pass."""
    if pool.is_rough:
        for promise, rule in lasting.RULES.items():
            yield any(rule(pool)), f"no case came up for: {promise}"
        is_struck = any(
            scripted.with_own_faults(pool, job).faults != pool.jobs[job].faults for job in pool.jobs
        )
        yield is_struck, "no job struck its own hosts"
        yield bool(pool.unattacked()), "no job can be compared with its branch"
    else:
        widths = [[len(machines) for _, machines in job.placements()] for job in pool.jobs.values()]
        yield any(a < b for each in widths for a, b in pairwise(each)), "no job was widened"
        yield any(a > b for each in widths for a, b in pairwise(each)), "no job gave a machine back"
    for kind in ROUGH_KINDS if pool.is_rough else KINDS:
        yield any(kind in fault.text for fault in pool.faults), f"no fault reads {kind!r}"
    for job in pool.receipts:
        yield job in pool.jobs, f"job {job} has no record"
    yield pool.aftermath is not None, "the machines were not looked at in the end"


def answers(pool: Pool) -> Cases:
    for request in pool.requests:
        status, text = request.status, f"{request}: {request.status} {str(request.body)[:200]}"
        if status not in (0, 200):
            yield status in STATUSES and status != 400 and (not request.body or "error" in request.body), text
        if _is_settled(pool, request):
            yield status not in (0, 503), text
        if request.path in NO_QUORUM_NEEDED and not pool.near(
            request.asked - SETTLE_S, request.answered, SETTLE_S
        ):
            yield status != 503, text
    for request in pool.granted("GET", "/api/jobs"):
        ids = [int(view["id"]) for view in request.body["jobs"]]
        yield ids == sorted(set(ids)), f"{request} lists {ids}"
    for request in pool.granted("GET", r"/api/jobs\?owner=dan&ended=2"):
        listed = request.body["jobs"]
        ended = sum(view["state"] in ("finished", *UNWANTED_ENDS) for view in listed)
        yield ended <= 2 and all(view["owner"] == "dan" for view in listed), f"{request} is not filtered"
    for request in pool.granted("GET", "/metrics"):
        if re.search(r"^turncoat_quorum 1", request.body, re.MULTILINE):
            for job, step in re.findall(r'turncoat_job_step\{id="(\d+)".*\} (\S+)', request.body):
                yield (
                    float(step) >= pool.announced(job, request.asked - GAUGE_LAG_S),
                    f"{request}: job {job} lags",
                )
    for job, evidence in pool.jobs.items():
        times, ends = [step.time for step in evidence.recall.steps], evidence.recall.outcome
        for told in (answer for answers in evidence.answers.values() for answer in answers if answer.steps):
            first, last = told.steps[0], told.steps[-1]
            is_sound = last.step - first.step == len(told.steps) - 1 and last.time < told.answered + 1
            yield is_sound, f"job {job} had the steps {first.step} to {last.step} told with a gap, or early"
        yield times == sorted(times), f"the times of job {job}'s steps go back"
        for request, view in pool.views.get(job, []):
            text = f"{request} has job {job} {view.state} at step {view.step} ({view.reason})"
            if not view.over:
                yield view.step >= pool.announced(job, request.asked), f"{text}, before an announced one"
            yield not ends or view.step <= len(times), f"{text}, beyond its last"
            if view.state == "stalled":
                since, until = request.asked - STALL_S, request.answered
                seen = [since, *(time for time in times if since < time < until), until]
                yield any(b - a > 1 for a, b in pairwise(seen)), f"{text}, though it commits"


def access(pool: Pool) -> Cases:
    for request in pool.requests:
        if request.who in (STRANGER, REVOKED):
            yield request.status != 200, f"{request} was granted"
        if request.who != REVOKED:
            yield request.status != 401, f"{request} had a valid token, and got 401"


def submissions(pool: Pool) -> Cases:
    ids: dict[str, set[str]] = defaultdict(set)
    for request in (each for each in pool.requests if each.path.startswith("/api/submissions/")):
        if request.status not in (0, 503):
            wanted = 409 if request.sent["specs"][0]["name"].endswith(CHANGED) else 200
            yield request.status == wanted, f"{request}: {request.status} {request.body}"
        ids[request.path].update(request.body["jobs"] if request.status == 200 else ())
    for job, views in pool.views.items():
        for name in {view.name for _, view in views}:
            ids[f"/api/submissions/{name}"].add(job)
            yield not name.endswith(CHANGED), f"job {job} took a key that another had"
    for path, jobs in ids.items():
        yield len(jobs) == 1, f"{path} became the jobs {sorted(jobs)}"
    for request in (each for each in pool.requests if each.status == 404 and each.job):
        yield not pool.is_kept(request.job or "", request.answered), f"{request}: {request.body}"
    for request in pool.granted("GET", "/api/jobs"):
        due = {job for job, receipt in pool.receipts.items() if receipt.answered < request.asked}
        due -= {view["id"] for view in request.body["jobs"]}
        yield (
            not any(pool.is_kept(job, request.answered) for job in due),
            f"{request} lacks one of {sorted(due)}",
        )


def endings(pool: Pool) -> Cases:
    for job, views in pool.views.items():
        fixed = {(view.submitted, view.owner, view.steps, view.submission) for _, view in views}
        yield len(fixed) == 1 and len({view.started for _, view in views} - {None}) <= 1, f"job {job} changed"
        ends, last = [(request, view) for request, view in views if view.over], views[-1][1]
        yield bool(ends), f"job {job} never ended: it is {last.state} at step {last.step} ({last.reason})"
        if not ends:
            continue
        seen, end = min(request.answered for request, _ in ends), ends[-1][1]
        yield end.state not in UNWANTED_ENDS, f"job {job} has {end.state}: {end.reason}"
        told = {(view.state, view.ended, pool.reason(job, view.reason).split(";")[0]) for _, view in ends}
        yield len(told) == 1, f"job {job} has the endings {told}"
        yield len({view.accuracy for _, view in ends} - {None}) <= 1, f"the accuracy of job {job} changed"
        yield not any("incomplete" in view.reason for _, view in views), f"job {job} has incomplete results"
        for request, view in views:
            if request.asked > seen:
                yield view.over or "being cancelled" in view.reason, f"{request} has job {job} alive again"
            if view.state == "finished":
                is_whole = view.step == view.steps and view.accuracy is not None
                is_whole &= not pool.reason(job, view.reason)
                is_whole &= view.accuracy == end.accuracy
                yield is_whole, f"{request} has job {job} finished without its results"
        if end.state == "finished" and job in pool.jobs:
            done = pool.jobs[job].recall.steps[-1].time
            yield (
                seen < pool.due(done, seen, RESUME_S),
                f"job {job} finished {seen - done:.0f} s after its steps",
            )


def cancels_and_deletions(pool: Pool) -> Cases:
    for request in (each for each in pool.requests if each.job and each.who != STRANGER):
        job, text = request.job or "", f"{request}: {request.status} {str(request.body)[:200]}"
        states = {view.state for _, view in pool.views.get(job, []) if view.over}
        if request.path.endswith("/cancel") and request.status == 200:
            yield states <= {"cancelled"}, f"job {job} was cancelled, and ended as {states}"
            late = (
                [s.step for s in pool.jobs[job].recall.steps if s.time > request.answered]
                if job in pool.jobs
                else []
            )
            yield not late, f"job {job} committed the steps {late} after its cancel's answer"
        elif request.path.endswith("/cancel") and request.status not in (0, 503):
            yield request.status == 409 and "cancelled" not in states, text
        elif request.method == "DELETE" and request.status == 409:
            yield bool(re.search("stor|scor", request.body["error"])), text
        elif request.method == "DELETE" and request.status == 200:
            listed = [each for each, _ in pool.views.get(job, []) if each.asked > request.answered]
            yield not listed, f"job {job} was deleted, and {len(listed)} later listings have it"
            if pool.aftermath and pool.aftermath.time > pool.due(
                request.answered, request.answered, CLEARED_S
            ):
                left = [folder for folder in pool.aftermath.folders if f"/{job}-" in folder]
                yield not left, f"job {job} was deleted, and {left} are left"


def machines(pool: Pool) -> Cases:
    for request in (each for each in pool.granted("GET", "/api/machines") if each.body["quorum"]):
        listed, recent = request.body["machines"], pool.near(request.asked, request.answered, RESUME_S)
        schedulers = sum(each["scheduler"] for each in listed)
        yield schedulers <= 1, f"{request} has {schedulers} schedulers"
        if _is_settled(pool, request):
            yield schedulers > 0, f"{request} has no scheduler"
        yield 2 * sum(bool(each["slow"]) for each in listed) < len(listed), f"{request} has half of them slow"
        for each in listed if _is_sound(pool, request) else ():
            number = each["machine"]
            text = f"{request} has machine {number} with up={each['up']} and the problem {each['problem']!r}"
            if number not in _lost(recent) and request.asked > pool.faults[0].start:
                yield (
                    each["up"] and each["can_host"] and not (each["problem"] and not each["job_problems"]),
                    text,
                )
            for fault in (
                fault for fault in recent if number in fault.machines and not MAY_STAY_UP.search(fault.text)
            ):
                if fault.start + SETTLE_S < request.asked and request.answered < fault.end:
                    yield not each["up"] or bool(each["problem"]), f"{text}, though: {fault.text}"
            if each["slow"]:
                is_struck = number in _lost(pool.near(request.asked, request.answered, BLAMED_S))
                yield is_struck, f"{request} blames the sound machine {number}: {each['slow'][0]}"


def scheduling(pool: Pool) -> Cases:
    by_owner = defaultdict(list)
    for job in sorted(pool.views, key=int):
        last = pool.views[job][-1][1]
        by_owner[last.owner].append(last)
    for own in by_owner.values():
        for first, second in pairwise(view for view in own if view.started):
            yield (
                (first.started or 0) <= (second.started or 0),
                f"job {second.id} started before job {first.id}",
            )
        for index, view in enumerate(own):
            if view.started and all((other.ended or math.inf) < view.submitted for other in own[:index]):
                is_due = view.started < pool.due(view.submitted, view.started, START_S)
                yield is_due, f"job {view.id} waited {view.started - view.submitted:.0f} s for its start"
    for job, views in pool.views.items():
        placed = [(request, view) for request, view in views if view.machines]
        wanted = pool.receipts[job].sent.get("machines") if job in pool.receipts else None
        for request, view in placed:
            text = f"{request} has job {job} {view.state} on {view.machines}"
            yield len(set(view.machines)) == len(view.machines), text
            if wanted:
                is_excused = len(view.machines) < wanted and pool.near(
                    view.started or 0, request.answered, RESUME_S
                )
                yield len(view.machines) == wanted or bool(is_excused), f"{text}, not on {wanted}"
            at_first = set(placed[0][1].machines)
            if request.asked > placed[0][0].answered and (gone := at_first - set(view.machines)):
                yield (
                    gone <= _lost(pool.near(view.started or 0, request.answered, RESUME_S)),
                    f"{text}, not {at_first}",
                )
            for fault in pool.near(request.answered, request.asked):
                if (
                    view.state == "stalled"
                    and not fault.disabling
                    and set(fault.machines) & set(view.machines)
                ):
                    since = max(fault.start, view.started or 0)
                    limit_s = SPARE_S.get(len(view.machines), RESUME_S) + SPARE_SLACK_S
                    yield request.asked < since + limit_s, f"{text}, and no spare has come: {fault.text}"
        for request, view in views:
            if view.state in ("queued", "paused", "stalled"):
                yield bool(view.reason), f"{request} has job {job} {view.state} without a reason"


def keepers(pool: Pool) -> Cases:
    if found := pool.aftermath:
        yield found.keepers_ready, "the keepers are not ready in the end"
        for job, views in pool.views.items():
            if (last := views[-1][1]).step and pool.is_kept(job, found.time):
                copies = found.commits.get(last.run, [])
                yield (
                    len(copies) >= pool.keepers and len(set(copies)) == 1,
                    f"job {job} has the commit logs {copies}",
                )
                if last.ended and found.time > last.ended + CLEARED_S:
                    left = [folder for folder in found.folders if f"/runs/{job}-" in folder]
                    yield not left, f"job {job} has ended, and {left} are left"


def no_crash(pool: Pool) -> Cases:
    tracebacks = pool.aftermath.tracebacks if pool.aftermath else {}
    yield from [(False, f"{log}: {text}") for log, text in tracebacks.items()] or [(True, "")]


RULES: dict[str, Callable[[Pool], Cases]] = {
    "The load did its part": covered,
    "Any sound node answers, and truly": answers,
    "Only owners and valid tokens": access,
    "A submission is queued once": submissions,
    "A job has one ending": endings,
    "Cancels and deletions hold": cancels_and_deletions,
    "One scheduler, and machines are shown as they are": machines,
    "Jobs start in order, in time and in place": scheduling,
    "Keepers recover, and agree": keepers,
    "No log has a traceback": no_crash,
    "A scripted fault strikes once": scripted.strikes,
    **lasting.RULES,
}
