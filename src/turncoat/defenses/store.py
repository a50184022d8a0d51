"""Room for the inputs that first stages make, which can be gigabytes at every step.

Fresh memory costs more than mixing itself, so a buffer serves again once its last view is gone. It
goes back to the system with the store.
"""

import math
import weakref
from collections import deque

import numpy as np

from turncoat.spec.layout import Floats


class Store:
    def __init__(self) -> None:
        self._free: dict[int, deque[Floats]] = {}

    def take(self, shape: tuple[int, ...]) -> Floats:
        """An array with any contents, for any thread. Sizes are rounded up to a power of two."""
        size = math.prod(shape)
        room = 1 << (size - 1).bit_length()
        free = self._free.setdefault(room, deque())
        try:
            buffer = free.pop()
        except IndexError:
            buffer = np.empty(room, np.float32)
        lent: Floats = np.frombuffer(buffer.data, np.float32, size)  # every view of this keeps it alive
        weakref.finalize(lent, free.append, buffer).atexit = False
        return lent.reshape(shape)
