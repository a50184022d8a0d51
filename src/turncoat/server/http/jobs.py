"""Listing, following, cancelling and deleting jobs.

Steps are read from the ledger and not from a scorer's log, so following a run depends on no node but
the one that is asked and a majority of keepers.
"""

import asyncio
import time
from typing import Annotated

from aiohttp import web
from msgspec import Meta, Struct
from msgspec.structs import replace

from turncoat.ledger.files.history import History
from turncoat.protocol.record import decode_record
from turncoat.queue.errors import BEING_STORED, Forbidden, NotFound, WrongState
from turncoat.queue.job import Job
from turncoat.queue.policy.demand import is_full
from turncoat.queue.table import KEYS_AT_ONCE
from turncoat.results.files import StepLine
from turncoat.results.summary import step_line
from turncoat.server.http.context import CALLER, CONTEXT, GRANT, Context
from turncoat.server.http.listings import Filters
from turncoat.server.http.wire import answer, read_query

MAX_STEPS = 500
MAX_WAIT_S = 10.0
READ_STEPS_S = 1.0
POLL_S = 0.1

routes = web.RouteTableDef()


class Position(Struct, forbid_unknown_fields=True):
    after: Annotated[int, Meta(ge=0)] = 0
    wait: Annotated[float, Meta(ge=0, le=MAX_WAIT_S)] = 0.0


@routes.get("/api/jobs")
async def list_jobs(request: web.Request) -> web.Response:
    context, filters = request.app[CONTEXT], read_query(request, Filters)
    listing = await context.listing(filters)
    return web.Response(body=listing, content_type="application/json")


@routes.get("/api/jobs/{id}")
async def show_job(request: web.Request) -> web.Response:
    context = request.app[CONTEXT]
    return answer(await context.view(context.job(request.match_info["id"])))


@routes.get("/api/jobs/{id}/steps")
async def list_steps(request: web.Request) -> web.Response:
    context, position = request.app[CONTEXT], read_query(request, Position)
    deadline = time.monotonic() + position.wait
    first = context.job(request.match_info["id"])
    while True:
        job = context.job(first.id)
        history = context.history(job.id) if job.bundle and job.phase != "queued" and job.started else None
        if job.phase != first.phase or not job.live or time.monotonic() >= deadline:
            break
        if history and (await asyncio.to_thread(history.head))[0] > position.after:
            break
        await asyncio.sleep(POLL_S)
    view = await context.view(job)  # before the steps, so that `running` comes with the commit it rests on
    steps = await asyncio.to_thread(_steps_after, history, position.after) if history else []
    if job.live and view.over:  # its last step is not known yet
        view = replace(view, state="running" if job.started else "queued", reason="it is being cancelled")
    return answer({"job": replace(view, step=max(view.step, steps[-1].step if steps else 0)), "steps": steps})


@routes.post("/api/jobs/{id}/cancel")
async def cancel_job(request: web.Request) -> web.Response:
    context = request.app[CONTEXT]
    while (job := _own_job(request, "cancel")).outcome is None:
        await _cancel(request, [job])
    if job.outcome != "cancelled":
        raise WrongState(f"job {job.id} has ended already: it {job.outcome}")
    return answer(await context.view(job))


@routes.post("/api/submissions/{id}/cancel")
async def cancel_submission(request: web.Request) -> web.Response:
    """The last jobs go first, so that none starts in the place of another."""
    context, submission = request.app[CONTEXT], request.match_info["id"]
    while True:
        jobs = [job for job in context.table.jobs.values() if job.submission == submission]
        if not jobs:
            raise NotFound(f"there is no submission {submission!r}")
        _check_owner(request, jobs[0], "cancel")
        if not (left := [job for job in jobs if job.outcome is None]):
            return answer({"jobs": await context.jobs(submission)})
        await _cancel(request, sorted(left, key=lambda job: int(job.id))[-KEYS_AT_ONCE:])


async def _cancel(request: web.Request, jobs: list[Job]) -> None:
    """All of them, or none if one has changed."""
    context, reason = request.app[CONTEXT], f"cancelled by {request[CALLER].name}"
    steps = [(job, context.view_now(job).step if job.phase == "running" else job.step) for job in jobs]
    await asyncio.to_thread(context.table.end_all, steps, "cancelled", reason, request[GRANT])


@routes.delete("/api/jobs/{id}")
async def delete_job(request: web.Request) -> web.Response:
    context, job = request.app[CONTEXT], _own_job(request, "delete")
    while True:
        if not (view := await context.view(job)).over:
            advice = f"It is {view.state}: {view.reason}" if job.outcome else "Cancel it first."
            raise WrongState(f"job {job.id} has not ended. {advice}")
        if job.live and job.started and job.bundle and _has_room_to_close(context):
            raise WrongState(f"job {job.id} has not ended. It is cancelled, and its {BEING_STORED}")
        await asyncio.to_thread(context.table.change, job, request[GRANT], phase="deleting")
        try:
            job = context.job(job.id)
        except NotFound:
            return answer({})


def _has_room_to_close(context: Context) -> bool:
    """If not, deleting a cancelled job may be the only way to make any."""
    up = context.table.up()
    return sum(k in up and not is_full(up[k]) for k in context.cluster.keepers) >= context.cluster.majority


def _own_job(request: web.Request, verb: str) -> Job:
    job = request.app[CONTEXT].job(request.match_info["id"])
    _check_owner(request, job, verb)
    return job


def _check_owner(request: web.Request, job: Job, verb: str) -> None:
    caller = request[CALLER]
    if not (caller.admin or caller.name == job.owner):
        raise Forbidden(f"only its owner or an administrator can {verb} job {job.id}")


def _steps_after(history: History, after: int) -> list[StepLine]:
    deadline = time.monotonic() + READ_STEPS_S
    lines = []
    for step in range(after + 1, min(history.head()[0], after + MAX_STEPS) + 1):
        stored = history.record(step)
        lines.append(step_line(stored, decode_record(stored), history.commit_time(step), False))
        if time.monotonic() > deadline:
            break
    return lines
