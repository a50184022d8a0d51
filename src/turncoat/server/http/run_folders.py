"""The folders of jobs that a request reads. Each stays until it is answered, also if the job ends."""

import asyncio
from contextlib import ExitStack
from pathlib import Path

from aiohttp import web
from aiohttp.typedefs import Handler

from turncoat.queue.errors import NotFound, NotNow, WrongState
from turncoat.server.http.context import CONTEXT

FRESH_S = 1.0
HELD = web.RequestKey("held folders", ExitStack)


@web.middleware
async def hold_folders(request: web.Request, handler: Handler) -> web.StreamResponse:
    with ExitStack() as request[HELD]:
        return await handler(request)


async def run_folder(request: web.Request, job_id: str) -> Path:
    """A folder with the job's bundle and its results so far. Read it, and write nothing there."""
    context = request.app[CONTEXT]
    job = context.job(job_id)
    if job.bundle is None or job.started is None:
        raise WrongState(f"job {job_id} {'has not started yet' if job.live else 'never started'}")
    request[HELD].enter_context(context.job_files.reading(job))
    request[HELD].callback(_check_not_deleted, request, job_id)
    folder = await asyncio.to_thread(context.job_files.complete_for_pages, job)
    if job.live and (scheduler := context.table.board.machine) is not None:
        await asyncio.to_thread(context.job_files.copy_logs, job, [scheduler], FRESH_S)
    return folder


def _check_not_deleted(request: web.Request, job_id: str) -> None:
    """A deletion waits for no reader, who may so have read only a part. A stream checks its own files."""
    try:
        request.app[CONTEXT].job(job_id)
    except NotFound:
        if not request.writer.output_size:
            raise NotNow(f"job {job_id} was deleted while it was read") from None
