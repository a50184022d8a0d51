"""Lets a host that has restarted take its workers home without their missing a step.

Their parents change with every step, and take several steps to cross one link. So the host fetches them
before it joins, and keeps them up to date by computing each input too. Its cores have nothing else to do.
"""

import contextlib
import time
from collections import Counter
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain, compress

from turncoat.exchange.threads import Inbox, start_thread
from turncoat.host.parent_copies import Holders, Newest
from turncoat.host.quick_replay import AT_ONCE, QuickReplay
from turncoat.protocol.agent import Agent
from turncoat.protocol.record import Standing
from turncoat.protocol.timing import Timing
from turncoat.system.milestones import reached

FETCHES_AT_ONCE = 4
FETCHING_S, FOLLOWING_S = 3.0, 10.0  # at most. They grow with the model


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
        self._holders, self._inbox, self._scale, self._recent = holders, inbox, scale, quick.recent
        agent.is_fetching_parents = self._recent.is_following = True
        start_thread("homecoming", self._run)

    def _run(self) -> None:
        while not self._inbox.ask(lambda: self._agent.is_set):
            time.sleep(Timing.tick_s)
        with contextlib.closing(self._holders), ThreadPoolExecutor(AT_ONCE) as pool:
            self._follow(pool)
        self._agent.is_fetching_parents = self._recent.is_following = False
        self._inbox.post(self._agent.host.nearly_back.clear)

    def _follow(self, pool: ThreadPoolExecutor) -> None:
        """Until the host has worked on a step."""
        host, sources, began_at = self._agent.host, self._sources(), time.monotonic()
        followed, is_complete = list[int](), True
        while (sources or followed) and host.host_seal is None:
            took_s = (time.monotonic() - began_at) / self._scale
            if took_s > (FETCHING_S if sources else FOLLOWING_S):
                return
            fetches = {worker: pool.submit(self._fetch, worker, m) for worker, m in sources[:FETCHES_AT_ONCE]}
            advance = partial(self._quick.advance_here, last=self._latest.step)
            followed = list(compress(followed, pool.map(advance, followed)))
            if fetches:
                fetched = [worker for worker, fetch in fetches.items() if fetch.result()]
                followed, sources = [*followed, *fetched], sources[FETCHES_AT_ONCE:]
                is_complete &= len(fetched) == len(fetches)
            elif self._agent.is_fetching_parents:
                reached("the host has fetched its workers' parents")
                self._inbox.ask(self._let_in, is_complete and 2 * len(followed) >= len(self._workers))
            else:
                time.sleep(Timing.tick_s)

    @property
    def _latest(self) -> Standing:
        assert self._recent.latest
        return self._recent.latest

    def _sources(self) -> list[tuple[int, int]]:
        """Workers, and the machines that run them. Those who share a parent sent what the lab crafted."""
        lacking = self._inbox.ask(lambda: [w for w in self._workers if not self._quick.newest(w)])
        if not (self._latest.step and lacking):
            return []
        until = time.monotonic() + FOLLOWING_S * self._scale
        self._holders.look()
        while self._holders.awaited.intersection(self._workers) and time.monotonic() < until:
            time.sleep(Timing.poll_s * self._scale)
            self._holders.look()
        senders = Counter(parents := self._latest.parents)
        alone = {worker for worker in lacking if senders[parents[worker]] == 1}
        newest = {copy.worker: machine for copy, machine in sorted(chain(*self._holders.copies.values()))}
        return [(worker, newest.get(worker, -1)) for worker in sorted(alone)]

    def _fetch(self, worker: int, machine: int) -> bool:
        if not ((answer := self._holders.call(machine, Newest(worker))) and answer[0].copies):
            return False
        self._quick.understudies.hold(answer[0].copies[0], answer[1])
        return True

    def _let_in(self, are_awaited: bool) -> None:
        self._agent.is_fetching_parents = False
        self._agent.host.nearly_back.update(self._workers if are_awaited else ())
