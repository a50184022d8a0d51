"""A page of shared memory on which a worker shows its host where it is late, or silent, by its script.

Any other time that an attacker takes is the lab's, and the step waits for it. A frame could not say this
reliably, since a host drops the frames of a worker that floods it. Only timing depends on what it shows.
The host in turn notes which slices it has withdrawn, before it reuses their buffers.
"""

import mmap
import time
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np

SLATE_BYTES = mmap.PAGESIZE
LEAST_GRACE_S = 0.02
_COMPUTED, _SPEAKING, _GRACE_UNTIL, _COUNT, _NUMBERS = range(5)  # places on the page. The last begins a ring
WITHDRAWN = 64  # places at the page's end, for the host's ring


class Slate:
    def __init__(self, memory: memoryview) -> None:
        self._figures = memory.cast("d")
        self._numbers = np.frombuffer(memory, np.float64)[_NUMBERS:-WITHDRAWN]
        self._withdrawn = np.frombuffer(memory, np.float64)[-WITHDRAWN:]

    def wipe(self) -> None:
        np.asarray(self._figures)[:] = 0

    @property
    def computed(self) -> int:
        """The number of the request that the worker is at work on, or 0."""
        return int(self._figures[_COMPUTED])

    def on_computing(self, number: int) -> None:
        self._figures[_COMPUTED] = number

    def on_through(self, number: int) -> None:
        """The script has said all that it will to this request."""
        self._numbers[int(self._figures[_COUNT]) % len(self._numbers)] = number
        self._figures[_COUNT] += 1

    def on_withheld(self, number: int) -> None:
        self.on_through(-number)

    def is_withheld(self, number: int) -> bool:
        """Whether this request will never be answered."""
        return bool(self._figures[_COUNT]) and -number in self._numbers

    def on_withdrawn(self, number: int) -> None:
        self._withdrawn[self._withdrawn.argmin()] = number

    def is_withdrawn(self, number: int) -> bool:
        """If not, all that the worker has read for this slice so far was sound."""
        return number in self._withdrawn

    @contextmanager
    def speaking(self, number: int, grace_s: float) -> Iterator[None]:
        """The script decides when to answer. If it does so within the grace, it is on time."""
        self._figures[_GRACE_UNTIL] = time.monotonic() + max(grace_s, LEAST_GRACE_S)
        self._figures[_SPEAKING] = True
        try:
            yield
        finally:
            self.on_through(number)
            self._figures[_SPEAKING] = False

    def is_up_to_script(self, number: int) -> bool:
        """Whether it is the script's choice that this request has no answer yet."""
        chosen = self._figures[_SPEAKING] or (self._figures[_COUNT] and number in self._numbers)
        return self.is_withheld(number) or bool(chosen and time.monotonic() >= self._figures[_GRACE_UNTIL])
