"""No request waits for this node's disk. One that needs it gets a 503 while it does not work."""

import asyncio
from collections.abc import AsyncIterator, Callable, Collection
from concurrent.futures import ThreadPoolExecutor

from aiohttp import web
from aiohttp.typedefs import Handler

from turncoat.queue.errors import NotNow

THREADS = 64
LOOK_S = 0.1


class OwnDisk:
    def __init__(self, problem: Callable[[], str], diskless: Collection[object]) -> None:
        """The `diskless` handlers answer from etcd and the keepers."""
        self._problem, self._diskless = problem, diskless
        self._under_way: set[asyncio.Timeout] = set()

    @web.middleware
    async def guard(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if not request.path.startswith(("/api/", "/peer/")) or request.match_info.handler in self._diskless:
            return await handler(request)
        if problem := self._problem():
            raise NotNow(problem)
        limit = asyncio.timeout(None)
        try:
            async with limit:
                self._under_way.add(limit)
                return await handler(request)
        except TimeoutError as error:
            if not limit.expired():
                raise
            if request.writer.output_size and request.transport:  # an answer may have begun
                request.transport.abort()
            raise NotNow(self._problem() or "its disk did not answer") from error
        finally:
            self._under_way.discard(limit)

    async def watching(self, _: web.Application) -> AsyncIterator[None]:
        task = asyncio.create_task(self._watch())
        yield
        task.cancel()

    async def _watch(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            loop.set_default_executor(ThreadPoolExecutor(THREADS, thread_name_prefix="http"))  # none is stuck
            while self._problem():
                await asyncio.sleep(LOOK_S)
            while not self._problem():
                await asyncio.sleep(LOOK_S)
            while self._under_way:
                self._under_way.pop().reschedule(loop.time())
