"""Runs a ticket's long work on threads, and drops its reports once the ticket is abandoned."""

import asyncio
import queue
import threading
from collections.abc import Callable
from functools import partial
from typing import Any

from turncoat.exchange.balance import Miscomputed
from turncoat.exchange.group import Group
from turncoat.exchange.mailbox import Abandoned, Refused
from turncoat.exchange.threads import Inbox, ThreadPool
from turncoat.host.aggregation.room_ahead import MOST_AHEAD
from turncoat.plugins.process import set_patience
from turncoat.protocol.messages import Attempt
from turncoat.spec import PluginError, SpecError
from turncoat.spec.errors import Hindered, Unanswered
from turncoat.system.failures import Failure
from turncoat.system.right_of_way import RightOfWay

THREADS = MOST_AHEAD + 4  # for those steps, the next two, a hashing, and a job that is just abandoned


class Jobs:
    def __init__(
        self,
        inbox: Inbox,
        scale: float,
        fail: Callable[[Failure], None],
        on_spoilt: Callable[[Attempt, list[int]], None],
    ) -> None:
        set_patience(scale)
        self.on_spoilt = on_spoilt
        self.inbox, self.fail, self.pool = inbox, fail, ThreadPool("job", THREADS)
        self.is_loop_needed: Callable[[], bool] = bool  # so that it gives no job the right of way
        self._recorded, self._failures = 0, list[tuple[int, Callable[[], None]]]()

    def on_recorded(self, step: int) -> None:
        """This step is proposed or committed."""
        self._recorded, failures, self._failures = max(self._recorded, step), self._failures, []
        for failure in failures:
            self.on_failure(*failure)

    def on_failure(self, step: int, tell: Callable[[], None]) -> None:
        """Work begins early, and the run must not end without the sound steps under it."""
        if step <= self._recorded + 1:
            tell()
        else:
            self._failures.append((step, tell))

    def submit_first(self, work: Callable[[], None]) -> None:
        """With the right of way."""
        self.pool.submit(RightOfWay(self.inbox.post_first, self.is_loop_needed).run, work)

    def later(self, delay_s: float, call: Callable[..., None], *args: Any) -> asyncio.TimerHandle:
        return asyncio.get_running_loop().call_later(delay_s, call, *args)


class TicketJob:
    def __init__(self, jobs: Jobs, group: Group, step: int = 0) -> None:
        self._jobs, self.group, self._step, self._is_abandoned = jobs, group, step, False

    def reporter(
        self, handler: Callable[..., None], waits: bool = True, goes_first: bool = False
    ) -> Callable[..., None]:
        """A function for the job's thread that calls `handler` on the loop, unless abandoned by then.

        If it `waits` for that, the rest of the job does not take the GIL from the handler. The loop's
        own thread never waits.
        """
        post = self._jobs.inbox.post_first if goes_first else self._jobs.inbox.post

        def deliver(delivered: queue.SimpleQueue[None], *args: Any) -> None:
            if not self._is_abandoned:
                handler(*args)
            delivered.put(None)

        def report(*args: Any) -> None:
            delivered: queue.SimpleQueue[None] = queue.SimpleQueue()
            post(deliver, delivered, *args)
            if waits and threading.current_thread() is not threading.main_thread():
                delivered.get()

        return report

    def start(self, work: Callable[[], None], goes_first: bool = False) -> None:
        submit = self._jobs.submit_first if goes_first else self._jobs.pool.submit
        submit(partial(self._run, work))

    def abandon(self) -> None:
        self._is_abandoned = True
        self.group.close()

    def _run(self, work: Callable[[], None]) -> None:
        try:
            work()
        except Refused as refused:
            self._jobs.inbox.post(self._jobs.on_spoilt, refused.ticket.attempt, refused.senders)
        except Abandoned as abandoned:  # a dropped guess keeps it, and the frames in it keep that guess
            abandoned.__traceback__ = abandoned.__context__ = None
        except (PluginError, SpecError, Miscomputed) as error:
            failure = Failure.of(error)
            if isinstance(error, Unanswered | Hindered):  # whether or not it was abandoned meanwhile
                self._jobs.inbox.post(self._jobs.fail, failure)
            tell = partial(self.reporter(self._jobs.fail, waits=False), failure)
            self._jobs.inbox.post(self._jobs.on_failure, self._step, tell)
