"""The process's threads. With one thread, work is a plain loop.

Kernels on a step's critical path spread themselves over native threads (c/threads.c). `parallel` is for
work that needs Python between its kernels. Waking a thread and passing it the GIL costs about as much as a
pass over a million values, so small work stays on the caller's thread, which always takes a share itself.
"""

import os
import queue
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from contextvars import copy_context
from functools import partial
from typing import Any, Generic, TypeVar

from turncoat.kernels.isa import native
from turncoat.system.right_of_way import lending

T = TypeVar("T")
_ffi, _lib = native("threads")

SPREAD_ADDRESS = int(_ffi.cast("uintptr_t", _ffi.addressof(_lib, "spread")))  # of c/threads.h
VALUES_PER_THREAD = 1 << 20
RUNS_OF_LONG_WORK = 8  # for each thread
RUNS_OF_SHORT_PASS = 64  # of a native kernel, which together take a few ms

_calls: "queue.SimpleQueue[Callable[[], None]]" = queue.SimpleQueue()
_threads = 1
_helpers = 0  # started so far
_local = threading.local()


def set_threads(threads: int) -> None:
    """Choose how many threads are used. No result depends on it."""
    global _threads, _helpers
    _threads = max(1, threads)
    _lib.set_threads(_threads)
    while _helpers < _threads - 1:
        _helpers += 1
        threading.Thread(target=_help, name="kernel", daemon=True).start()


def thread_count() -> int:
    return _threads


@contextmanager
def on_busy_cores(are_busy: bool = True) -> Iterator[None]:
    """Inside, this thread makes its short passes alone. It would wait longer for a helper to get a core."""
    _lib.set_own_runs(RUNS_OF_SHORT_PASS if are_busy else 1)
    try:
        yield
    finally:
        _lib.set_own_runs(1)


def lend_threads(ffi: Any, lib: Any) -> None:
    """Fill another native module's pointer to `spread` of c/threads.h."""
    lib.spread = ffi.cast(ffi.typeof(lib.spread), SPREAD_ADDRESS)


def runs_for(count: int, values: int | None = None, long: bool = False) -> int:
    """Into how many `parallel` cuts such work."""
    threads = min(_threads, count, count if values is None else values // VALUES_PER_THREAD)
    if threads < 2 or getattr(_local, "inside", False):
        return 1
    return min(count, RUNS_OF_LONG_WORK * threads) if long else threads


def parallel(
    work: Callable[[int, int], T], count: int, values: int | None = None, long: bool = False
) -> list[T]:
    """Call `work(start, stop)` on consecutive runs that cover range(count), and return the results.

    `values` is how many values the whole work touches, if it is as light as a pass over them.
    `long` work is cut finer, so that the other threads make up for one that has to share its core.
    A call from inside another call runs on the calling thread.
    """
    if (runs := runs_for(count, values, long)) < 2:
        return [work(0, count)]
    batch = _Batch(work, count, runs)
    for _ in range(runs_for(count, values) - 1):
        _calls.put(partial(copy_context().run, batch.take_runs))
    with lending() if long or values is None else nullcontext():
        batch.take_runs()
        return batch.results()


class _Batch(Generic[T]):
    """Runs go to whichever thread asks first, so none waits for a thread that is slow to wake."""

    def __init__(self, work: Callable[[int, int], T], count: int, runs: int) -> None:
        self._work, self._count, self._runs = work, count, runs
        self._waiting = iter(range(runs))
        self._results: dict[int, T] = {}
        self._errors: dict[int, BaseException] = {}
        self._ended = threading.Event()

    def take_runs(self) -> None:
        _local.inside = True
        for run in self._waiting:
            try:
                self._results[run] = self._work(
                    run * self._count // self._runs, (run + 1) * self._count // self._runs
                )
            except BaseException as error:
                self._errors[run] = error
            if len(self._results) + len(self._errors) == self._runs:
                self._ended.set()
        _local.inside = False

    def results(self) -> list[T]:
        self._ended.wait()  # even if one fails, none may still be writing once the caller moves on
        if self._errors:
            raise self._errors[min(self._errors)]
        return [self._results[run] for run in range(self._runs)]


def _help() -> None:
    calls = _calls
    while True:
        calls.get()()


def _forget_threads() -> None:
    global _calls, _threads, _helpers
    _calls, _threads, _helpers = queue.SimpleQueue(), 1, 0


os.register_at_fork(after_in_child=_forget_threads)
