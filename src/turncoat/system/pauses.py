"""Wakes helper processes that stay paused while the process that depends on them runs.

A pause of both, as by Ctrl-Z, is left alone. Waking loses nothing, whereas a fork server or a pool's founder
would take all of its forks with it if it were replaced.
"""

import os
import signal
import threading
from collections.abc import Callable, Container, Iterator
from contextlib import suppress
from functools import partial

LOOK_S = 1.0
PAUSED_LOOKS = 5  # in a row, so that whoever replaces a paused process comes first


class Waker:
    """Watches a process and its descendants, except those `spared` and theirs, until it is closed."""

    def __init__(self, pid: int, spared: Callable[[], Container[int]] = set) -> None:
        self._pid, self._spared, self._closed = pid, spared, threading.Event()
        threading.Thread(target=self._watch, name="waker", daemon=True).start()

    def close(self) -> None:
        self._closed.set()

    def _watch(self) -> None:
        looks: dict[int, int] = {}
        while not self._closed.wait(LOOK_S):
            looks = {pid: looks.get(pid, 0) + 1 for pid in _paused(self._pid, self._spared())}
            for pid, count in looks.items():
                if count >= PAUSED_LOOKS:
                    with suppress(OSError):
                        os.kill(pid, signal.SIGCONT)


def _paused(pid: int, spared: Container[int]) -> Iterator[int]:
    if pid in spared:
        return
    children = []
    with suppress(OSError):  # it has ended
        if _read(f"/proc/{pid}/stat").rpartition(b")")[2].startswith(b" T"):
            yield pid
        for thread in list(os.scandir(f"/proc/{pid}/task")):
            with suppress(OSError):
                children += _read(f"{thread.path}/children").split()
    for child in children:
        yield from _paused(int(child), spared)


def _read(path: str) -> bytes:
    """With three calls of the system where a file object makes eight, each of which hands the GIL over."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        return b"".join(iter(partial(os.read, descriptor, 4096), b""))
    finally:
        os.close(descriptor)
