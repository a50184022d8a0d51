"""How work leaves the event loop's thread and comes back. The state machines run only on that thread."""

import asyncio
import contextlib
import queue
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import Any, TypeVar

from turncoat.process.exits import crash

T = TypeVar("T")


def start_thread(name: str, work: Callable[..., object], *args: Any) -> threading.Thread:
    def guarded() -> None:
        try:
            work(*args)
        except Exception as error:
            crash(error)

    (thread := threading.Thread(target=guarded, name=name, daemon=True)).start()
    return thread


class Inbox:
    """Calls for the loop's thread, in order, with one wake-up for each burst."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._calls: deque[tuple[Callable[..., object], tuple[Any, ...]]] = deque()
        self._first = self._calls.copy()
        self._scheduled = False

    def post(self, call: Callable[..., object], *args: Any) -> None:
        self._calls.append((call, args))
        self.wake()

    def post_first(self, call: Callable[..., object], *args: Any) -> None:
        """Ahead of all that `post` has left."""
        self._first.append((call, args))
        self.wake()

    def leave(self, call: Callable[..., object], *args: Any) -> None:
        """In its turn, but it wakes nobody. It waits for the next `post`, `wake` or `catch_up`."""
        self._calls.append((call, args))

    def wake(self) -> None:
        if not self._scheduled:
            self._scheduled = True
            self._loop.call_soon_threadsafe(self._drain)

    def ask(self, call: Callable[..., T], *args: Any) -> T:
        """From another thread: wait for what the call returns."""
        answer: queue.SimpleQueue[T] = queue.SimpleQueue()
        self.post(lambda: answer.put(call(*args)))
        return answer.get()

    def catch_up(self) -> None:
        """On the loop's thread: make the calls that were left, unless it is about to anyway."""
        if not self._scheduled:
            self._drain()

    def _drain(self) -> None:
        self._scheduled = False
        left = len(self._calls)
        while left or self._first:
            calls = self._first or self._calls
            left -= calls is self._calls
            call, args = calls.popleft()
            call(*args)


class ThreadPool:
    """Threads that take jobs in order. Lighter than an executor, since there is a job for every input."""

    def __init__(self, name: str, threads: int) -> None:
        self._jobs: queue.SimpleQueue[tuple[Callable[..., object], tuple[Any, ...]]] = queue.SimpleQueue()
        self._threads = [start_thread(name, self._serve) for _ in range(threads)]
        self._used_s = 0.0

    def has_run(self) -> bool:
        """Whether any of its threads has had a core since the last call."""
        clocks = (time.pthread_getcpuclockid(thread.ident or 0) for thread in self._threads)
        before_s, self._used_s = self._used_s, sum(map(time.clock_gettime, clocks))
        return self._used_s > before_s

    def submit(self, work: Callable[..., object], *args: Any) -> None:
        self._jobs.put((work, args))

    def _serve(self) -> None:
        while True:
            work, args = self._jobs.get()
            work(*args)
            del work, args  # they may hold blocks of the arena


class Latest:
    """A thread for which a newer job replaces one that has not started."""

    def __init__(self, name: str) -> None:
        self._next: deque[tuple[Callable[[], object], Callable[[], object]]] = deque(maxlen=1)
        self._wake = threading.Event()
        start_thread(name, self._serve)

    def submit(self, work: Callable[[], object], if_replaced: Callable[[], object] = lambda: None) -> None:
        with contextlib.suppress(IndexError):
            self._next.popleft()[1]()
        self._next.append((work, if_replaced))
        self._wake.set()

    def _serve(self) -> None:
        while self._wake.wait():
            self._wake.clear()
            while work := self._take():
                work()
                del work  # it may hold blocks of the arena

    def _take(self) -> Callable[[], object] | None:
        with contextlib.suppress(IndexError):
            return self._next.popleft()[0]
        return None
