"""Lets a machine's hosts have its link before its keeper, when both are behind.

A host that chases the head gains on it only if it fetches a step faster than the run makes one. Its
keeper has far more to fetch, and loses just the time of the host's few bytes by waiting. They meet at
a lock in the machine's folder, which the kernel releases when its holder dies.
"""

import contextlib
import fcntl
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import TypeVar

from turncoat.system.files import is_file_locked

T = TypeVar("T")

LOCK_FILE = "precedence.lock"
POLL_S = 0.02
MAX_WAIT_S = 10.0  # in a row
WAIT_SHARE = 0.2  # of the keeper's time after that, so that a host which never catches up cannot starve it


@contextlib.contextmanager
def precedence(machine_folder: Path) -> Iterator[None]:
    """Never waits, and does without if the disk is at fault."""
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):
            file = stack.enter_context((machine_folder / LOCK_FILE).open("ab"))
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        yield


class Deference:
    """The keeper's side."""

    def __init__(self, machine_folder: Path) -> None:
        self._path = machine_folder / LOCK_FILE
        self._credit_s, self._credited_at = MAX_WAIT_S, time.monotonic()

    def pace(self, items: Iterable[T]) -> Iterator[T]:
        """Each item, once nobody has precedence or the keeper has waited enough."""
        for item in items:
            now = time.monotonic()
            self._credit_s = min(MAX_WAIT_S, self._credit_s + WAIT_SHARE * (now - self._credited_at))
            self._credited_at = now
            while self._credit_s > 0 and is_file_locked(self._path, fcntl.LOCK_EX):
                self._credit_s -= POLL_S
                time.sleep(POLL_S)
            yield item
