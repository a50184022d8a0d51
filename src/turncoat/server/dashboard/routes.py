"""The dashboard's requests.

The page and its scripts hold no data, so they are public. Everything else lies under /api/, where the
server asks for a token.
"""

import asyncio
from collections.abc import Callable
from functools import lru_cache
from importlib import resources
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from turncoat.ledger.client import Ledger
from turncoat.queue.errors import NoToken
from turncoat.queue.job import Job, JobView
from turncoat.report.labels import settings_of
from turncoat.server.dashboard.reports import Reports, Source
from turncoat.server.dashboard.views import Watch
from turncoat.server.http.context import CONTEXT, Context
from turncoat.server.http.planned import is_known, jobs_of, planned_runs
from turncoat.server.http.run_folders import run_folder

MAX_WATCHED_RUNS = 32
CONTENT_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript"}
PAGE_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}
REPORT_HEADERS = {
    "Content-Security-Policy": "sandbox allow-downloads; default-src 'none'; style-src 'unsafe-inline'; "
    "img-src data:"
}

OPENER_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src data:; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
}
STATIC = resources.files(__package__) / "static"

WATCH = web.AppKey[Callable[[Path], Watch]]("watch")
REPORTS = web.AppKey("reports", Reports)


def add_routes(app: web.Application) -> None:
    watch_of: Callable[[Path], Watch] = lru_cache(MAX_WATCHED_RUNS)(Watch)
    app[WATCH] = watch_of
    app[REPORTS] = Reports()
    for file in STATIC.iterdir():
        path = "/" if file.name == "index.html" else f"/static/{file.name}"
        _add_file(app, path, file.read_bytes(), CONTENT_TYPES[Path(file.name).suffix])
    app.router.add_get("/api/jobs/{id}/view", _view)
    app.router.add_get("/api/jobs/{id}/settings", _settings)
    app.router.add_get("/api/jobs/{id}/proofs/{worker:[0-9]{1,9}}", _proof)
    app.router.add_get("/api/jobs/{id}/report", _job_report)
    app.router.add_get("/api/submissions/{id}/report", _submission_report)


@web.middleware
async def open_reports(request: web.Request, handler: Handler) -> web.StreamResponse:
    """A link carries no session, so a browser that follows one to a report gets a page that asks again."""
    try:
        return await handler(request)
    except NoToken as error:
        is_report = request.match_info.handler in (_job_report, _submission_report)
        if not (is_report and "text/html" in request.headers.get("Accept", "")):
            raise
        page = (STATIC / "report.html").read_text()
        return web.Response(text=page, status=error.status, content_type="text/html", headers=OPENER_HEADERS)


def _add_file(app: web.Application, path: str, body: bytes, content_type: str) -> None:
    async def handle(_: web.Request) -> web.Response:
        return web.Response(body=body, content_type=content_type, charset="utf-8", headers=PAGE_HEADERS)

    app.router.add_get(path, handle)


async def _watch(request: web.Request) -> Watch:
    folder = await run_folder(request, request.match_info["id"])
    return await asyncio.to_thread(request.app[WATCH], folder)


def _ledger_at_rest(context: Context, job: Job) -> Ledger | None:
    at_rest = job.phase == "paused" or (job.phase == "running" and context.view_now(job).state != "running")
    return context.ledger(job.id) if at_rest else None


async def _view(request: web.Request) -> web.Response:
    watch, context = await _watch(request), request.app[CONTEXT]
    job = context.job(request.match_info["id"])
    if not job.live:
        request.app[REPORTS].draw_ahead(Source(job.id, watch.run))
    view = await asyncio.to_thread(watch.view, _ledger_at_rest(context, job))
    return web.Response(body=view, content_type="application/json")


async def _settings(request: web.Request) -> web.Response:
    context = request.app[CONTEXT]
    [planned] = await planned_runs(context, [await context.view(context.job(request.match_info["id"]))])
    return web.json_response(settings_of(planned.spec) if is_known(planned) else {})


async def _proof(request: web.Request) -> web.Response:
    watch, worker = await _watch(request), int(request.match_info["worker"])
    step = await asyncio.to_thread(watch.conviction_step, worker)
    history = request.app[CONTEXT].history(request.match_info["id"])
    proof = watch.proof(worker, await asyncio.to_thread(history.record, step) if step else None)
    if proof is None:
        return web.json_response({"error": f"worker {worker} has not been convicted"}, status=404)
    return web.Response(body=msgspec.json.encode(proof), content_type="application/json")


async def _job_report(request: web.Request) -> web.Response:
    context = request.app[CONTEXT]
    return await _report(request, [await context.view(context.job(request.match_info["id"]))])


async def _submission_report(request: web.Request) -> web.Response:
    return await _report(request, await jobs_of(request.app[CONTEXT], request.match_info["id"]))


async def _source(request: web.Request, job: Job) -> Source:
    context = request.app[CONTEXT]
    folder = await run_folder(request, job.id)
    if (ledger := _ledger_at_rest(context, job)) is None:
        return Source(job.id, folder)
    watch = await asyncio.to_thread(request.app[WATCH], folder)
    return Source(
        job.id, folder, unmeasured=tuple(await asyncio.to_thread(watch.unmeasured_convictions, ledger))
    )


async def _report(request: web.Request, jobs: list[JobView]) -> web.Response:
    context = request.app[CONTEXT]
    planned = await planned_runs(context, [job for job in jobs if not job.step])
    sources = [await _source(request, context.job(job.id)) for job in jobs if job.step]
    sources += [Source(each.folder, None, msgspec.json.encode(each)) for each in planned]
    page = await request.app[REPORTS].page(sources)
    return web.Response(text=page, content_type="text/html", headers=REPORT_HEADERS)
