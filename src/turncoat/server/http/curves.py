"""A job's curves step by step, for trackers."""

import asyncio
from functools import lru_cache
from typing import Annotated

from aiohttp import web
from msgspec import Meta, Struct

from turncoat.report.live import LiveRun
from turncoat.server.http.run_folders import run_folder
from turncoat.server.http.wire import answer, read_query

MAX_FOLLOWED_RUNS = 32

routes = web.RouteTableDef()
_live_run = lru_cache(MAX_FOLLOWED_RUNS)(LiveRun)


class Position(Struct, forbid_unknown_fields=True):
    after: Annotated[int, Meta(ge=0)] = 0


@routes.get("/api/jobs/{id}/curves")
async def list_points(request: web.Request) -> web.Response:
    after = read_query(request, Position).after
    folder = await run_folder(request, request.match_info["id"])
    return answer(await asyncio.to_thread(_live_run(folder).after, after))
