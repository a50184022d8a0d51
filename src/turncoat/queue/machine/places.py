"""The few places that a node has for processes which check and prepare jobs.

A call whose client has gone goes on, since a repeat may find its result, but gives way to one that waits.
"""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

PLACES = 4
PLACES_EACH = 3


class Asker(NamedTuple):
    name: str | None = None  # None for the scheduler, which shares its places out itself
    has_gone: Callable[[], bool] = lambda: False


NOBODY = Asker()


class Places:
    def __init__(self) -> None:
        self._changed = threading.Condition()
        self._holders: list[Asker] = []
        self._waiting: list[Asker] = []

    @contextmanager
    def take(self, asker: Asker) -> Iterator[Callable[[], bool]]:
        """Gives a function that says whether the place should be given up."""
        with self._changed:
            self._waiting.append(asker)
            self._changed.wait_for(lambda: self._is_free_for(asker))
            self._waiting.remove(asker)
            self._holders.append(asker)
        try:
            yield lambda: asker.has_gone() and not all(each.has_gone() for each in self._waiting.copy())
        finally:
            with self._changed:
                self._holders.remove(asker)
                self._changed.notify_all()

    def _is_free_for(self, asker: Asker) -> bool:
        own = sum(each.name == asker.name for each in self._holders) if asker.name is not None else 0
        return len(self._holders) < PLACES and own < PLACES_EACH
