"""A clean process that keeps what it has loaded between calls, such as a model."""

import threading
from collections.abc import Callable, Collection
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from turncoat.process.clean_process import CleanProcess, Crashed, Hung
from turncoat.system.family import is_paused
from turncoat.system.stopwatch import Stopwatch

T = TypeVar("T")

TRIES = 5  # of a process that dies
PAUSE_S = 5.0  # after which a process that is paused alone is replaced


class LastingProcess:
    """It starts with the first call, and again if it dies or is paused. Threads take turns with it."""

    def __init__(self, flaws: Collection[str] = ()) -> None:
        self._flaws = flaws
        self._process: CleanProcess | None = None
        self._interrupted = False
        self._turn, self._paused = threading.Lock(), Stopwatch()

    def call(self, function: Callable[..., T], *arguments: object) -> T:
        with self._turn:
            return self._call(function, arguments, TRIES)

    def interrupt(self) -> None:
        """From any thread: make this call and all later ones fail."""
        self._interrupted = True
        if (process := self._process) is not None:
            process.kill()

    def close(self) -> None:
        """Call it once no other call is under way."""
        process, self._process = self._process, None
        if process is not None:
            process.close()

    def _call(self, function: Callable[..., T], arguments: tuple[object, ...], tries: int) -> T:
        process = self._process = self._process or CleanProcess(None, self._stays_paused, self._flaws)
        if self._interrupted:
            process.kill()
        self._paused = Stopwatch()
        try:
            return process.call(function, *arguments)
        except Crashed as error:
            self.close()
            if tries == 1 or self._interrupted or isinstance(error, Hung):
                raise
        return self._call(function, arguments, tries - 1)

    def _stays_paused(self) -> bool:
        assert self._process is not None
        if not _has_paused(self._process.pid):
            self._paused = Stopwatch()
        return self._paused.read() > PAUSE_S


def _has_paused(pid: int) -> bool:
    """Whether it is paused, or a fork that it waits for."""
    forks: list[str] = []
    with suppress(OSError):
        forks = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return is_paused(pid) or any(is_paused(int(fork)) for fork in forks)
