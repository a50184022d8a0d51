"""Keeps the parents of workers who are to move here up to date, so that no step waits for them.

Those change with every step, and take several steps to cross one link. So this host fetches each once, and
from then on computes the worker's inputs too. What it cannot compute is fetched at the move.
"""

import contextlib
import threading
from collections import Counter
from collections.abc import Callable, Collection, Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import compress

from turncoat.exchange.threads import Inbox, start_thread
from turncoat.host.catching_up.quick_replay import AT_ONCE, QuickReplay
from turncoat.host.copies.parent_copies import Holders
from turncoat.protocol.record import Standing
from turncoat.protocol.statements import NOTHING
from turncoat.protocol.timing import Timing
from turncoat.spec.schema import Spec
from turncoat.system.milestones import reached

FETCHES_AT_ONCE = 4
FETCHES = 2  # of one worker's parent. It may lie, or this host may not keep up


class Following:
    def __init__(
        self,
        spec: Spec,
        quick: QuickReplay,
        make_holders: Callable[[], Holders],
        inbox: Inbox,
        on_ready: Callable[[Collection[int]], None],
    ) -> None:
        self._spec, self._quick, self._make_holders = spec, quick, make_holders
        self._inbox, self._on_ready = inbox, on_ready
        self._sources: Mapping[int, int] = {}
        self._has_news = threading.Event()

    def follow(self, sources: Mapping[int, int]) -> None:
        """Exactly these workers, each from its machine."""
        self._sources = sources
        self._quick.recent.follow(bool(sources))
        self._has_news.set()
        self._has_news = threading.Event()
        if sources:
            start_thread("follow", self._run, sources, self._has_news)

    def on_adopted(self) -> None:
        self._has_news.set()

    def _run(self, sources: Mapping[int, int], has_news: threading.Event) -> None:
        quick, followed, fetches, is_told = self._quick, set(sources), Counter[int](), False
        with contextlib.closing(self._make_holders()) as holders, ThreadPoolExecutor(AT_ONCE) as pool:
            while self._sources is sources:
                has_news.clear()
                standing, lacking = self._inbox.ask(self._lacking, followed)
                advance = partial(quick.advance_here, last=standing.step if standing else 0)
                behind = [w for w, held in zip(lacking, pool.map(advance, lacking), strict=True) if not held]
                followed -= {worker for worker in behind if fetches[worker] >= FETCHES}
                behind = sorted(followed.intersection(behind))
                if behind and standing and standing.step in quick.recent.steps():
                    batch = behind[:: -(-len(behind) // FETCHES_AT_ONCE)]  # neighbours run on one machine
                    came = list(pool.map(lambda w: quick.fetch_newest(holders, w, sources[w]), batch))
                    fetches.update(compress(batch, came))
                    if any(came):
                        continue
                elif standing and not (behind or is_told):
                    is_told = True
                    reached("the host has fetched its workers' parents")
                    self._inbox.post(self._on_ready, sources)
                has_news.wait(Timing.vitals_s)

    def _lacking(self, workers: Collection[int]) -> tuple[Standing | None, list[int]]:
        """Workers who share a parent sent what the lab crafted, which changes with all inputs."""
        if (standing := self._quick.recent.latest) is None:
            return None, []
        parents, expelled = standing.parents, standing.expelled(self._spec)
        senders = Counter(parents)
        own = (w for w in workers if w not in expelled and parents[w] != NOTHING and senders[parents[w]] == 1)
        return standing, [worker for worker in own if not self._quick.newest(worker)]
