"""Which keepers are at fault, for an answer that says that they are away. etcd cannot tell."""

import asyncio
import math
import time
from contextlib import suppress

from aiohttp import web

from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import NoQuorum, Unavailable
from turncoat.ledger.replication.health import culprits

FRESH_S, STALE_S = 2.0, 10.0
WAIT_S = 0.3  # a keeper that does not answer must not hold up the answer


class AwayKeepers:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._found, self._found_at = cluster, "", -math.inf
        self._asking: asyncio.Task[None] | None = None

    async def explain(self, error: Unavailable) -> str:
        if time.monotonic() - self._found_at > FRESH_S and (not self._asking or self._asking.done()):
            self._asking = asyncio.create_task(asyncio.to_thread(self._ask))
        if self._asking:
            await asyncio.wait([self._asking], timeout=WAIT_S)
        cause = "etcd has no quorum" if isinstance(error, NoQuorum) else str(error)
        found = self._found if time.monotonic() - self._found_at < STALE_S else ""
        return f"the keepers do not answer: {'; '.join(filter(None, [cause, found]))}"

    def _ask(self) -> None:
        with suppress(OSError):
            self._found, self._found_at = culprits(self._cluster), time.monotonic()


AWAY_KEEPERS = web.AppKey("away keepers", AwayKeepers)
