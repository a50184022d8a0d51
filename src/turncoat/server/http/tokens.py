"""Researchers' tokens, and a browser's session."""

import asyncio
from contextlib import suppress

from aiohttp import web
from msgspec import Struct

from turncoat.ledger.errors import Unavailable
from turncoat.ledger.trust.keys import BROWSERS_CA_NAME
from turncoat.queue.access import (
    ADMIN,
    AUTHORITY_PATH,
    Grant,
    Researcher,
    TokenChange,
    grant_of,
    in_force,
    is_admin_token,
    new_token,
)
from turncoat.queue.errors import BadRequest, Forbidden, NotFound, NotNow, NoToken, WrongState
from turncoat.queue.kept import Kept
from turncoat.server.http.context import CALLER, CONTEXT, GRANT, Context
from turncoat.server.http.last_grants import LAST_GRANTS
from turncoat.server.http.sessions import Sessions
from turncoat.server.http.wire import answer, read_body

SESSION_PATH = "/api/session"
HEALTH_PATHS = ("/api/machines", "/metrics")  # these matter most when the cluster is unwell
SESSION_HEADER = "Turncoat-Session"
SESSIONS = web.AppKey("sessions", Sessions)
COOKIE = "turncoat"
MAX_TOKENS = 1000

routes = web.RouteTableDef()


class SignIn(Struct):
    token: str
    cookie: bool = True  # the dashboard declines it: a browser sends cookies to every port of a host
    cancels: bool = False  # never with a cookie, for that reason


async def identify(request: web.Request, path: str, token: str) -> None:
    """Note who asks, after a refresh of the table. Without a quorum only the health is told."""
    context, grant = request.app[CONTEXT], None
    cluster, table = context.cluster, context.table
    if is_admin := is_admin_token(cluster, token):
        if path not in (*HEALTH_PATHS, "/api/me", SESSION_PATH):
            await asyncio.to_thread(table.refresh)
        elif table.lacks_healths:
            with suppress(Unavailable):
                await asyncio.to_thread(table.refresh)
    elif token:
        grant = await _grant_for(request, path, token)
    if not (is_admin or grant):
        raise NoToken("this needs a valid token, which an administrator makes with `turncoat token add`")
    request[CALLER], request[GRANT] = grant.researcher if grant else ADMIN, grant


async def _grant_for(request: web.Request, path: str, token: str) -> Grant | None:
    context = request.app[CONTEXT]

    async def last_known() -> Grant | None:
        grants = await request.app[LAST_GRANTS].of_a_keeper() if path in HEALTH_PATHS else {}
        return grant_of(context.cluster, token, grants)

    if not (in_touch := context.table.in_touch) and (grant := await last_known()):
        return grant
    try:
        await asyncio.to_thread(context.table.refresh)
    except Unavailable:
        if in_touch and (grant := await last_known()):
            return grant
        raise
    return grant_of(context.cluster, token, context.table.kept.grants)


def _administrators_context(request: web.Request) -> Context:
    if not request[CALLER].admin:
        raise Forbidden("only an administrator can manage tokens")
    return request.app[CONTEXT]


def session_of(request: web.Request) -> str:
    return request.headers.get(SESSION_HEADER) or request.cookies.get(COOKIE, "")


@routes.get(AUTHORITY_PATH)
async def machines_authority(request: web.Request) -> web.Response:
    return web.Response(body=request.app[CONTEXT].cluster.ca_file.read_bytes(), content_type="text/plain")


@routes.get(f"/{BROWSERS_CA_NAME}")
async def browsers_authority(request: web.Request) -> web.Response:
    file = request.app[CONTEXT].cluster.keys_folder / BROWSERS_CA_NAME
    return web.Response(body=file.read_bytes(), content_type="text/plain")


@routes.post(SESSION_PATH)
async def sign_in(request: web.Request) -> web.Response:
    given, sessions = await read_body(request, SignIn), request.app[SESSIONS]
    await identify(request, SESSION_PATH, given.token.strip())
    holder = request[CALLER]
    sessions.end(session_of(request))
    session = sessions.begin(holder.name, given.token.strip(), given.cancels and not given.cookie)
    response = answer({"name": holder.name, "admin": holder.admin, "session": session})
    if given.cookie:
        response.set_cookie(COOKIE, session, httponly=True, samesite="Strict", secure=request.secure)
    elif COOKIE in request.cookies:  # up to 0.3.3 it held the token
        response.del_cookie(COOKIE)
    return response


@routes.delete(SESSION_PATH)
async def sign_out(request: web.Request) -> web.Response:
    request.app[SESSIONS].end(session_of(request))
    response = answer({})
    response.del_cookie(COOKIE)
    return response


@routes.get("/api/me")
async def me(request: web.Request) -> web.Response:
    return answer(request[CALLER])


@routes.get("/api/tokens")
async def list_tokens(request: web.Request) -> web.Response:
    context = _administrators_context(request)
    kept = context.table.kept
    researchers = [grant.researcher for grant in in_force(context.cluster, kept.grants)]
    researchers.sort(key=lambda researcher: researcher.name)
    return answer({"tokens": researchers, "revision": kept.grants_revision})


@routes.post("/api/tokens")
async def add_token(request: web.Request) -> web.Response:
    context = _administrators_context(request)
    change = await read_body(request, TokenChange)
    if change.name == ADMIN.name:
        raise BadRequest(f"the name {ADMIN.name!r} belongs to the cluster's own token")
    token, grant = new_token(context.cluster, Researcher(change.name, change.admin))
    await asyncio.to_thread(context.table.refresh)
    while True:
        kept = _as_the_client_expects(request, change)
        others = sum(each.researcher.name != change.name for each in in_force(context.cluster, kept.grants))
        if others >= MAX_TOKENS:
            raise BadRequest(f"a cluster has at most {MAX_TOKENS} tokens")
        if await asyncio.to_thread(context.table.write_grant, kept, change.name, grant, request[GRANT]):
            return answer({"token": token})


@routes.post("/api/tokens/revoke")
async def revoke_token(request: web.Request) -> web.Response:
    context = _administrators_context(request)
    change = await read_body(request, TokenChange)
    await asyncio.to_thread(context.table.refresh)
    while True:
        kept = _as_the_client_expects(request, change)
        if change.name not in kept.grants:
            raise NotFound(f"{change.name!r} has no token")
        if await asyncio.to_thread(context.table.write_grant, kept, change.name, None, request[GRANT]):
            return answer({})


def _as_the_client_expects(request: web.Request, change: TokenChange) -> Kept:
    """A client that has gone may have asked another node since, and this write would undo that one."""
    kept = request.app[CONTEXT].table.kept
    if change.revision not in (None, kept.grants_revision):
        raise WrongState(f"the tokens have changed since revision {change.revision}")
    if request.transport is None or request.transport.is_closing():
        raise NotNow("the client has given this request up")
    return kept
