"""Which tokens stood when a keeper last had a quorum, so that the cluster's health can be read without one.

A keeper's node has them on its disk, since all may have restarted. Any other node asks the keepers'
nodes, and one that reaches none knows of no token: the rest of the cluster may have revoked any.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import suppress

import msgspec
from aiohttp import web
from msgspec import Struct

from turncoat.queue.access import Grant
from turncoat.queue.files.peers import Peers, Silent
from turncoat.server.http.context import CONTEXT, Context
from turncoat.server.http.wire import answer
from turncoat.system.files import write_atomically

FILE_NAME = "grants.json"
KEEP_EVERY_S = 0.2

routes = web.RouteTableDef()


class Grants(Struct, frozen=True):
    revision: int = 0  # of etcd, when they were read
    grants: dict[str, Grant] = {}


class LastGrants:
    def __init__(self, context: Context) -> None:
        self._table, self._peers = context.table, Peers(context.cluster, context.index)
        self._file = context.folder / FILE_NAME
        self._cluster, self._index = context.cluster, context.index

    @property
    def is_keeper(self) -> bool:
        return self._cluster.machines[self._index].keeper

    async def of_a_keeper(self) -> dict[str, Grant]:
        """Or this node's own, if those are newer."""
        theirs = await asyncio.to_thread(self.own if self.is_keeper else self._ask)
        return max(self._read(), theirs, key=lambda each: each.revision).grants if theirs else {}

    def own(self) -> Grants | None:
        if not self.is_keeper:
            return None
        if self._table.kept.revision:
            return self._read()
        with suppress(OSError, msgspec.DecodeError):
            return msgspec.json.decode(self._file.read_bytes(), type=Grants)
        return None

    async def keep(self) -> None:
        written: dict[str, Grant] | None = None
        while True:
            if not self.is_keeper:
                if self._table.kept.revision and written != {}:  # or it would be old when it is next needed
                    with suppress(OSError):
                        await asyncio.to_thread(self._file.unlink, missing_ok=True)
                        written = {}
            elif (read := self._read()).revision and read.grants != written:
                with suppress(OSError):
                    await asyncio.to_thread(self._write, read)
                    written = read.grants
            await asyncio.sleep(KEEP_EVERY_S)

    def _write(self, grants: Grants) -> None:
        self._file.unlink(missing_ok=True)  # so that a full disk leaves none, and no old one
        write_atomically(self._file, msgspec.json.encode(grants))

    def _read(self) -> Grants:
        kept = self._table.kept
        return Grants(kept.revision, kept.grants)

    def _ask(self) -> Grants | None:
        for keeper in self._peers.keepers():
            with suppress(Silent, msgspec.DecodeError), self._peers.ask(keeper, "GET", "grants") as told:
                return msgspec.json.decode(told.read(), type=Grants)
        return None


LAST_GRANTS = web.AppKey("last grants", LastGrants)


async def keeping(app: web.Application) -> AsyncIterator[None]:
    last = app[LAST_GRANTS] = LastGrants(app[CONTEXT])
    task = asyncio.create_task(last.keep())
    yield
    task.cancel()


@routes.get("/peer/grants")
async def tell_grants(request: web.Request) -> web.Response:
    return answer(await asyncio.to_thread(request.app[LAST_GRANTS].own))
