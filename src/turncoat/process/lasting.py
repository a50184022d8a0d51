"""A clean process that keeps what it has loaded between calls, such as a model."""

import threading
from collections.abc import Callable, Collection
from typing import TypeVar

from turncoat.process.clean_process import CleanProcess, Crashed, Hung

T = TypeVar("T")

TRIES = 5  # of a process that dies


class LastingProcess:
    """It starts with the first call, and again if it dies. Threads take turns with it."""

    def __init__(self, flaws: Collection[str] = ()) -> None:
        self._flaws = flaws
        self._process: CleanProcess | None = None
        self._interrupted = False
        self._turn = threading.Lock()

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
        process = self._process = self._process or CleanProcess(flaws=self._flaws)
        if self._interrupted:
            process.kill()
        try:
            return process.call(function, *arguments)
        except Crashed as error:
            self.close()
            if tries == 1 or self._interrupted or isinstance(error, Hung):
                raise
        return self._call(function, arguments, tries - 1)
