"""Lets a thread for which all cores wait have the GIL to itself, while the event loop stands by.

NumPy and the kernels give the GIL up in nearly every call. Beside a busy loop, each of a hundred such calls
then waits to get it back. journal/right-of-way.md has the figures.
"""

import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

MOST_S = 0.04  # for which the loop stands by in all

_local = threading.local()


class RightOfWay:
    def __init__(
        self, post: Callable[[Callable[[], None]], None], is_needed: Callable[[], bool] = bool
    ) -> None:
        """`post` has the loop make a call. While that `is_needed`, it does not stand by."""
        self._is_needed = is_needed
        self._post, self._is_free, self._left_s = post, threading.Event(), MOST_S
        self.take_back()

    def run(self, work: Callable[[], None]) -> None:
        """On the thread that has it."""
        _local.way = self
        try:
            work()
        finally:
            give_up()

    def stand_by(self) -> None:
        """On the loop's thread."""
        if self._is_needed():
            return
        began = time.monotonic()
        self._is_free.wait(self._left_s)
        self._left_s -= time.monotonic() - began

    def lend(self) -> None:
        self._is_free.set()

    def take_back(self) -> None:
        if self._left_s > 0:
            self._is_free.clear()
            self._post(self.stand_by)


@contextmanager
def lending() -> Iterator[None]:
    """Around a long wait or kernel, in which the loop may go on."""
    way, _local.way = getattr(_local, "way", None), None
    if way:
        way.lend()
    try:
        yield
    finally:
        if way:
            _local.way = way
            way.take_back()


def give_up() -> None:
    """If this thread has it."""
    if way := getattr(_local, "way", None):
        _local.way = None
        way.lend()
