"""Keeps the momenta of workers who are to move here up to date, so that no step waits for them.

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
from turncoat.host.copies.momentum_copies import Holders
from turncoat.protocol.record import ChainState
from turncoat.protocol.statements import NOTHING
from turncoat.protocol.timing import Timing
from turncoat.spec.schema import Spec
from turncoat.system.milestones import reached

FETCHES_AT_ONCE = 4
FETCHES = 2  # of one worker's momentum. It may lie, or this host may not keep up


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
                chain_state, lacking = self._inbox.ask(self._lacking, followed)
                advance = partial(quick.advance_here, last=chain_state.step if chain_state else 0)
                behind = [w for w, held in zip(lacking, pool.map(advance, lacking), strict=True) if not held]
                followed -= {worker for worker in behind if fetches[worker] >= FETCHES}
                behind = sorted(followed.intersection(behind))
                if behind and chain_state and chain_state.step in quick.recent.steps():
                    batch = behind[:: -(-len(behind) // FETCHES_AT_ONCE)]  # neighbours run on one machine
                    came = list(pool.map(lambda w: quick.fetch_newest(holders, w, sources[w]), batch))
                    fetches.update(compress(batch, came))
                    if any(came):
                        continue
                elif chain_state and not (behind or is_told):
                    is_told = True
                    reached("the host has fetched its workers' momenta")
                    self._inbox.post(self._on_ready, sources)
                has_news.wait(Timing.vitals_s)

    def _lacking(self, workers: Collection[int]) -> tuple[ChainState | None, list[int]]:
        """Workers who share a momentum sent what the lab crafted, which changes with all inputs."""
        if (chain_state := self._quick.recent.latest) is None:
            return None, []
        momenta, expelled = chain_state.momenta, chain_state.expelled(self._spec)
        senders = Counter(momenta)
        own = (w for w in workers if w not in expelled and momenta[w] != NOTHING and senders[momenta[w]] == 1)
        return chain_state, [worker for worker in own if not self._quick.newest(worker)]
