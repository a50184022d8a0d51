"""Work that many requests ask for at once, and that a busy node therefore does only once for them all."""

import asyncio
from collections.abc import Callable, Hashable
from typing import Generic, TypeVar

T = TypeVar("T")


class SharedCalls(Generic[T]):
    """A request gets the result of a call that began after it asked, so sharing makes no answer older."""

    def __init__(self) -> None:
        self._running: dict[Hashable, asyncio.Task[T]] = {}
        self._next: dict[Hashable, asyncio.Task[T]] = {}

    async def result(self, key: Hashable, work: Callable[[], T]) -> T:
        """`work` runs in a thread, and must be the same for the same key."""
        if key not in self._next:
            self._next[key] = asyncio.create_task(self._call(key, work))
        return await asyncio.shield(self._next[key])

    async def _call(self, key: Hashable, work: Callable[[], T]) -> T:
        if earlier := self._running.get(key):
            await asyncio.wait([earlier])
        self._running[key] = self._next.pop(key)
        try:
            return await asyncio.to_thread(work)
        finally:
            del self._running[key]
