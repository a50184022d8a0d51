"""Lets a host that was away take its workers home without a step's waiting for their parents.

Those change with every step, and take several steps to cross one link. So the host fetches them
before it joins, and keeps them up to date by computing each input too. Its cores have nothing else to do.
"""

import contextlib
import math
import time
from collections import Counter
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import compress

from turncoat.exchange.threads import Inbox, start_thread
from turncoat.host.catching_up.quick_replay import AT_ONCE, QuickReplay
from turncoat.host.copies.parent_copies import Holders
from turncoat.protocol.agent import Agent
from turncoat.protocol.record import Standing
from turncoat.protocol.statements import NOTHING
from turncoat.protocol.timing import Timing
from turncoat.system.milestones import reached

FETCHES_AT_ONCE = 4
AWAITING_S, FETCHING_S, FOLLOWING_S = 10.0, 3.0, 6.0  # at most. They grow with the model


class Homecoming:
    def __init__(
        self,
        agent: Agent,
        workers: Collection[int],
        quick: QuickReplay,
        holders: Holders,
        inbox: Inbox,
        scale: float,
    ) -> None:
        self._agent, self._workers, self._quick = agent, workers, quick
        self._holders, self._inbox, self._scale = holders, inbox, scale
        self._is_under_way = self._was_tried = False  # the second since the host was last a member
        self._adopted_at = 0.0

    def on_adopted(self, standing: Standing) -> None:
        self._standing, self._adopted_at = standing, time.monotonic()
        if self._agent.host.begin:
            self._was_tried = False
        elif not (self._was_tried or self._is_under_way) and self._lacking():
            self._was_tried = self._is_under_way = True
            self._agent.is_fetching_parents = self._quick.recent.is_following = True
            start_thread("homecoming", self._run)

    def _lacking(self) -> list[int]:
        return [
            w for w in self._workers if self._standing.parents[w] != NOTHING and not self._quick.newest(w)
        ]

    def _run(self) -> None:
        def are_all_running() -> bool:
            self._holders.look()
            return self._holders.awaited.isdisjoint(self._workers)

        is_wanted = partial(self._inbox.ask, lambda: self._agent.is_set and not self._agent.is_benched)
        with contextlib.closing(self._holders), ThreadPoolExecutor(AT_ONCE) as pool:
            is_ready = self._await(is_wanted, Timing.ping_s)  # until then it could not join anyhow
            if is_ready and self._await(are_all_running, Timing.vitals_s, AWAITING_S * self._scale):
                self._follow(pool)
        self._inbox.post(self._end)

    def _await(self, condition: Callable[[], bool], poll_s: float, most_s: float = math.inf) -> bool:
        """For as long as the run goes on without this host."""
        deadline = time.monotonic() + most_s
        while (
            not self._agent.host.begin and time.monotonic() - self._adopted_at < Timing.stall_s * self._scale
        ):
            if condition():
                return True
            if time.monotonic() > deadline:
                break
            time.sleep(poll_s)
        return False

    def _follow(self, pool: ThreadPoolExecutor) -> None:
        """Until the host has worked on a step. Workers who share a parent sent what the lab crafted."""
        quick, began_at, lacking = self._quick, time.monotonic(), self._inbox.ask(self._lacking)
        quick.runs_on = {w: machine for w, machine in self._holders.runs_on.items() if w in lacking}
        senders = Counter(parents := self._standing.parents)
        wanted = [worker for worker in lacking if senders[parents[worker]] == 1]
        rounds = -(-len(wanted) // FETCHES_AT_ONCE)
        batches = [wanted[first::rounds] for first in range(rounds)]  # neighbours run on one machine
        followed: list[int] = []
        while (batches or followed) and self._agent.host.host_seal is None:
            if time.monotonic() - began_at > (FETCHING_S if batches else FOLLOWING_S) * self._scale:
                return
            batch = batches.pop() if batches else []
            fetches = pool.map(partial(quick.fetch_newest, self._holders), batch)
            advance = partial(quick.advance_here, last=(step := self._standing.step))
            followed = list(compress(followed, pool.map(advance, followed)))
            followed += compress(batch, fetches)
            if batch:
                continue
            if self._agent.is_fetching_parents and self._agent.lead and step >= self._agent.lead.step:
                reached("the host has fetched its workers' parents")
                self._inbox.ask(self._let_in)
            time.sleep(Timing.tick_s)

    def _let_in(self) -> None:
        self._agent.is_fetching_parents = False

    def _end(self) -> None:
        self._agent.is_fetching_parents = self._quick.recent.is_following = self._is_under_way = False
        self._quick.runs_on = {}
