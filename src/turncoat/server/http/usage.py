"""Who uses the pool, in the shares that the scheduler goes by."""

import asyncio
from collections import Counter, defaultdict

from aiohttp import web
from msgspec import Struct

from turncoat.queue.policy.outlook import Outlook
from turncoat.server.http.context import CONTEXT, Context
from turncoat.server.http.wire import answer

routes = web.RouteTableDef()


class Usage(Struct):
    owner: str
    booked: float  # the share of the pool that its running jobs have now
    recent: float  # and have had over about an hour
    running: int
    waiting: int


@routes.get("/api/usage")
async def list_usage(request: web.Request) -> web.Response:
    return answer({"researchers": await asyncio.to_thread(_usage, request.app[CONTEXT])})


def _usage(context: Context) -> list[Usage]:
    jobs, board = context.table.live_jobs(), context.table.board
    running = [job for job in jobs if job.phase == "running"]
    outlook, booked = (
        Outlook(context.cluster, context.table, running, board.paces),
        defaultdict[str, float](float),
    )
    for task in outlook.running.values():
        booked[task.owner] += outlook.capacity.share(task.need)
    runs, waits = Counter(job.owner for job in running), Counter(job.owner for job in jobs if job.waiting)
    found = [
        Usage(owner, booked[owner], board.usage.get(owner, 0.0), runs[owner], waits[owner])
        for owner in {*board.usage, *runs, *waits}
    ]
    return sorted(found, key=lambda each: (-each.booked, -each.recent, each.owner))
