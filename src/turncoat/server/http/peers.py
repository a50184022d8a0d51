"""What nodes ask of each other: blobs, a job's newest lines, and what a keeper lacks."""

import asyncio
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec import Meta, Struct

from turncoat.queue.errors import BadRequest, NotFound
from turncoat.queue.files import job_logs
from turncoat.queue.files.blobs import NAME_PATTERN, WrongBlob
from turncoat.server.http.context import CONTEXT
from turncoat.server.http.wire import answer, off_loop, read_query, receive

BLOB_PATH = f"/peer/blobs/{{name:{NAME_PATTERN}}}"

routes = web.RouteTableDef()


class Copy(Struct):
    ends: Annotated[str, Meta(pattern=r"^[0-9]{1,15}(,[0-9]{1,15}){2}$")]
    seam: str


@routes.get(BLOB_PATH)
async def get_blob(request: web.Request) -> web.FileResponse:
    return web.FileResponse(request.app[CONTEXT].job_files.blobs.path(request.match_info["name"]))


@routes.post(f"{BLOB_PATH}/keep")
async def keep_blob(request: web.Request) -> web.Response:
    if not await asyncio.to_thread(request.app[CONTEXT].job_files.blobs.keep, request.match_info["name"]):
        raise NotFound("no such blob")
    return answer({})


@routes.put(BLOB_PATH)
async def put_blob(request: web.Request) -> web.Response:
    blobs, name = request.app[CONTEXT].job_files.blobs, request.match_info["name"]
    async with off_loop(blobs.scratch) as scratch:
        await receive(request, scratch / name, None)
        try:
            await asyncio.to_thread(blobs.adopt, scratch / name, name)
        except WrongBlob as error:
            raise BadRequest(str(error)) from error
    return answer({})


@routes.get("/peer/logs/{run:[0-9a-f-]+}")
async def get_tails(request: web.Request) -> web.Response:
    folder = request.app[CONTEXT].job_files.live_folder(request.match_info["run"])
    copy = read_query(request, Copy)
    ends = [int(end) for end in copy.ends.split(",")]
    if await asyncio.to_thread(job_logs.seam_of, folder, ends) != copy.seam:
        raise NotFound("the logs here do not go on from that copy")
    return web.Response(
        body=msgspec.msgpack.encode(await asyncio.to_thread(job_logs.read_tails, folder, ends))
    )


@routes.post("/peer/echo")
async def echo(request: web.Request) -> web.Response:
    return web.Response(body=await request.read())


@routes.get("/peer/lacking")
async def list_lacking(request: web.Request) -> web.Response:
    return answer([int(job) for job in await asyncio.to_thread(request.app[CONTEXT].upkeep.lacking)])
