"""Runs a ticket's long work on threads, and drops its reports once the ticket is abandoned."""

import threading
from collections.abc import Callable
from typing import Any

from turncoat.exchange.balance import Miscomputed
from turncoat.exchange.group import Abandoned
from turncoat.exchange.threads import Inbox, Pool
from turncoat.plugins.process import never_answered, set_patience
from turncoat.spec import PluginError

THREADS = 8  # one job is current; the others are abandoned and about to notice


class Jobs:
    def __init__(self, inbox: Inbox, scale: float, fail: Callable[[str], None]) -> None:
        self._inbox, self._fail = inbox, fail
        set_patience(scale)
        self._pool = Pool("job", THREADS)
        self._generation = 0

    def reporter(self, handler: Callable[..., None], waits: bool = True) -> Callable[..., None]:
        """A function for a job's thread that calls `handler` on the loop, unless abandoned by then.

        If it `waits` for that, the rest of the job does not take the GIL from the handler.
        """
        generation = self._generation

        def deliver(delivered: threading.Event, *args: Any) -> None:
            if generation == self._generation:
                handler(*args)
            delivered.set()

        def report(*args: Any) -> None:
            delivered = threading.Event()
            self._inbox.post(deliver, delivered, *args)
            if waits:
                delivered.wait()

        return report

    def start(self, work: Callable[[], None]) -> None:
        self._pool.submit(self._run, work, self.reporter(self._fail))

    def abandon(self) -> None:
        self._generation += 1

    def _run(self, work: Callable[[], None], fail: Callable[[str], None]) -> None:
        try:
            work()
        except Abandoned:
            pass
        except (PluginError, Miscomputed) as error:
            if never_answered(str(error)):  # whether or not its job was abandoned meanwhile
                self._inbox.post(self._fail, str(error))
            fail(str(error))
