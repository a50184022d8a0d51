"""Holds a step's trailing work back until the next step waits for the network.

Until the sums are in, all hosts wait for the slowest one's cores. After that they are mostly idle.
"""

import threading
import time

MOST_WAIT_S = 0.15


class Lull:
    def __init__(self) -> None:
        self._come, self._by = threading.Event(), 0.0
        self.is_awaited = False  # it pays between computers, if the steps may run ahead of their commits

    def expect(self) -> None:
        self.begin()
        self._come, self._by = threading.Event(), time.monotonic() + MOST_WAIT_S * self.is_awaited

    def begin(self) -> None:
        self._come.set()

    def wait(self) -> None:
        """Not for the loop's thread."""
        self._come.wait(max(0, self._by - time.monotonic()))
