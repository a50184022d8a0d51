"""Checking a submission's specs, which loads their data and runs their plug-ins.

Only the keepers need to have a data set. So what another node would refuse, a keeper's node decides.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec
from aiohttp import web
from msgspec import Struct

from turncoat.bundle.bundle import PREPARE_PATIENCE
from turncoat.process.clean_process import Crashed
from turncoat.protocol.audit import Diverged, NotRepeatable
from turncoat.queue import submission
from turncoat.queue.access import hash_of_text
from turncoat.queue.errors import BadRequest, NotNow
from turncoat.queue.files.peers import Peers, Silent
from turncoat.queue.machine.bundle_builder import Checked
from turncoat.queue.machine.places import Asker
from turncoat.server.http.context import CONTEXT, Context
from turncoat.server.http.wire import off_loop, receive, showing_life
from turncoat.spec import PluginError, SpecError
from turncoat.system.disk import OF_A_PATH, require_working
from turncoat.system.hangs import hang_limit_s

T = TypeVar("T")

THREADS = 64
THREADS_EACH = 8
TRIES = 3  # of a check whose process dies, since it may have been killed
REFUSALS = (BadRequest, SpecError, PluginError)

routes = web.RouteTableDef()


class Turns:
    """Checks may take minutes, so they have threads of their own, and one asker only some of those."""

    def __init__(self) -> None:
        self._threads = ThreadPoolExecutor(THREADS, thread_name_prefix="check")
        self._shares: dict[str, asyncio.Semaphore] = defaultdict(lambda: asyncio.Semaphore(THREADS_EACH))

    async def take(self, request: web.Request, asker: str, work: Callable[[], T]) -> T:
        longest_s = 2 * PREPARE_PATIENCE * hang_limit_s()  # to hang here, and then on a keeper's node
        async with showing_life(request, longest_s), self._shares[asker]:
            return await asyncio.get_running_loop().run_in_executor(self._threads, work)


TURNS = web.AppKey("turns", Turns)


class _Verdict(Struct):
    checked: list[Checked] = []
    refusal: str | None = None


def asker_of(request: web.Request, name: str) -> Asker:
    return Asker(name, lambda: request.transport is None)


def check(context: Context, asker: Asker, package: Path) -> list[Checked]:
    if context.index in context.cluster.keepers:
        return _check_here(context, asker, package)
    with suppress(*REFUSALS, OSError):
        return _check_here(context, asker, package)
    context.table.refresh()  # one of many nodes reads the healths only on demand
    peers, up = Peers(context.cluster, context.index), context.table.up()
    path = f"check?asker={hash_of_text(asker.name or '')}"
    for keeper in (keeper for keeper in peers.keepers() if keeper in up):
        with suppress(Silent), peers.ask(keeper, "PUT", path, package, work_s=submission.CHECK_S) as told:
            verdict = msgspec.msgpack.decode(told.read(), type=_Verdict)
            if verdict.refusal is not None:
                raise BadRequest(verdict.refusal)
            return verdict.checked
    raise NotNow("no keeper's node can check the submission")


def _check_here(context: Context, asker: Asker, package: Path, tries: int = TRIES) -> list[Checked]:
    began = time.monotonic()
    try:
        with context.job_files.blobs.scratch() as scratch:
            return context.bundle_builder.check(package, scratch / "files", asker)
    except (SpecError, PluginError):
        require_working(context.folder)
        raise
    except OSError as error:
        if error.errno not in OF_A_PATH:
            raise
        require_working(context.folder)
        raise BadRequest(f"files: a path cannot be used ({error.strerror})") from error
    except (Diverged, NotRepeatable, Crashed) as error:
        require_working(context.folder)
        if asker.has_gone():
            raise NotNow("the check gave way to another") from error
        if isinstance(error, Crashed) and tries > 1 and time.monotonic() - began < hang_limit_s():
            return _check_here(context, asker, package, tries - 1)
        raise BadRequest(f"the spec could not be checked: {error}") from error


@routes.put("/peer/check")
async def check_for_a_peer(request: web.Request) -> web.Response:
    context = request.app[CONTEXT]
    async with off_loop(context.job_files.blobs.scratch) as scratch:
        await receive(request, package := scratch / "package", submission.MAX_BYTES)
        try:
            name = request.query.get("asker", "")
            work = partial(_check_here, context, asker_of(request, name), package)
            verdict = _Verdict(await request.app[TURNS].take(request, name, work))
        except REFUSALS as error:
            verdict = _Verdict(refusal=str(error))
    return web.Response(body=msgspec.msgpack.encode(verdict))
