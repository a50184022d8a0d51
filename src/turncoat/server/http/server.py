"""The HTTP server: who may ask what, and how errors are answered. See docs/operating/http.md."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from typing import Any

from aiohttp import web
from aiohttp.typedefs import Handler

from turncoat.ledger.errors import Unavailable
from turncoat.protocol.manifest import FormatError
from turncoat.queue.access import CLUSTER_HEADER, name_of_secret, node_token, same_secret, server_tls
from turncoat.queue.errors import BadRequest, NotNow, NoToken, RequestError
from turncoat.server import dashboard
from turncoat.server.http import (
    archive,
    checking,
    curves,
    jobs,
    last_grants,
    machines,
    peers,
    planned,
    submit,
    tokens,
    usage,
)
from turncoat.server.http.away_keepers import AWAY_KEEPERS, AwayKeepers
from turncoat.server.http.context import CONTEXT, Context
from turncoat.server.http.door import IDLE_S, Door, connection_log
from turncoat.server.http.own_disk import OwnDisk
from turncoat.server.http.run_folders import hold_folders
from turncoat.server.http.sessions import Sessions
from turncoat.server.http.wire import MAX_BODY_BYTES, answer
from turncoat.spec import PluginError, SpecError
from turncoat.system.disk import FULL

SHUTDOWN_S = 0.5
GUARDED = ("/api/", "/metrics")
HEADERS = {"X-Content-Type-Options": "nosniff", "Referrer-Policy": "no-referrer"}
DOOR = web.AppKey("door", Door)
UNDER_WAY = web.AppKey[set[asyncio.Task[Any]]]("under way")


@web.middleware
async def keep_track(request: web.Request, handler: Handler) -> web.StreamResponse:
    if task := asyncio.current_task():
        request.app[UNDER_WAY].add(task)
        task.add_done_callback(request.app[UNDER_WAY].discard)
    return await handler(request)


async def end_requests(app: web.Application) -> None:
    """Not left to aiohttp's own time limit, which fails over a request that ends just as it expires."""
    if tasks := set(app[UNDER_WAY]):
        await asyncio.wait(tasks, timeout=SHUTDOWN_S)
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)


@web.middleware
async def answer_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    def refuse(text: object, status: int) -> web.Response:
        folder = request.app[CONTEXT].folder
        return answer({"error": str(text).replace(f"{folder.absolute()}/", f"{folder.name}/")}, status)

    try:
        return await handler(request)
    except RequestError as error:
        return refuse(error, error.status)
    except (SpecError, PluginError) as error:
        return refuse(error, BadRequest.status)
    except Unavailable as error:
        return answer({"error": await request.app[AWAY_KEEPERS].explain(error)}, NotNow.status)
    except (OSError, FormatError) as error:
        problem = "its disk is full" if isinstance(error, OSError) and error.errno in FULL else error
        return refuse(f"machine {request.app[CONTEXT].index}: {problem}", NotNow.status)
    except web.HTTPError as error:
        return answer({"error": error.text}, error.status)


@web.middleware
async def check_token(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Judges the route that was matched, which no spelling of a path can hide."""
    context, resource = request.app[CONTEXT], request.match_info.route.resource
    path = resource.canonical if resource else request.path
    token = request.headers.get("Authorization", "").removeprefix("Bearer ")
    if path.startswith("/peer/"):
        if not same_secret(token, node_token(context.cluster)):
            raise NoToken("only the cluster's nodes may ask this")
    elif path.startswith(GUARDED) and path != tokens.SESSION_PATH:
        cancels = request.match_info.handler in (jobs.cancel_job, jobs.cancel_submission)
        if not token and (request.method == "GET" or cancels):
            token = request.app[tokens.SESSIONS].token_of(tokens.session_of(request), cancels)
        await tokens.identify(request, path, token)
    else:
        return await handler(request)
    request.app[DOOR].know(request.protocol)
    return await handler(request)


async def add_headers(request: web.Request, response: web.StreamResponse) -> None:
    response.headers.update(HEADERS)
    if request.path.startswith(GUARDED):
        response.headers["Cache-Control"] = "no-store"
        response.headers[CLUSTER_HEADER] = name_of_secret(request.app[CONTEXT].cluster)


def make_app(context: Context, disk_problem: Callable[[], str]) -> web.Application:
    diskless = [route for module in (jobs, machines, tokens, last_grants) for route in module.routes]
    own_disk = OwnDisk(disk_problem, {route.handler for route in diskless if isinstance(route, web.RouteDef)})
    app = web.Application(
        middlewares=[
            keep_track,
            answer_errors,
            dashboard.open_reports,
            check_token,
            own_disk.guard,
            hold_folders,
        ],
        client_max_size=MAX_BODY_BYTES,
    )
    app[UNDER_WAY] = set()
    app.on_shutdown.append(end_requests)
    app[CONTEXT] = context
    app[DOOR] = Door()
    app[AWAY_KEEPERS] = AwayKeepers(context.cluster)
    app[machines.ROLL_CALL] = machines.RollCall(context)
    app[checking.TURNS] = checking.Turns()
    app[tokens.SESSIONS] = Sessions()
    app.cleanup_ctx.extend([own_disk.watching, last_grants.keeping])
    app.on_response_prepare.append(add_headers)
    for module in (
        jobs,
        submit,
        checking,
        planned,
        archive,
        curves,
        machines,
        tokens,
        last_grants,
        peers,
        usage,
    ):
        app.add_routes(module.routes)
    dashboard.add_routes(app)
    return app


@asynccontextmanager
async def serving(context: Context, disk_problem: Callable[[], str] = str) -> AsyncIterator[None]:
    runner = web.AppRunner(
        make_app(context, disk_problem),
        access_log=None,
        logger=connection_log,
        keepalive_timeout=IDLE_S,
        shutdown_timeout=SHUTDOWN_S,
    )
    await runner.setup()
    assert runner.server is not None
    try:
        machine = context.cluster.machines[context.index]
        address = (machine.listen_address(), machine.http_port)
        async with runner.app[DOOR].open(address, server_tls(context.cluster), runner.server):
            yield
    finally:
        await runner.cleanup()
