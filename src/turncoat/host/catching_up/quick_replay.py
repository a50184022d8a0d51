"""Replays a lost momentum where the models lie: it travels from host to host, and no model does.

Each worker's takes another route, so all machines share the gradients and the bytes.
"""

import contextlib
import logging
import time
from collections import Counter
from collections.abc import Callable, Collection, Mapping
from concurrent.futures import ThreadPoolExecutor
from itertools import chain
from typing import Any

from turncoat.exchange.threads import Latest
from turncoat.host.catching_up.understudies import Understudies, Untrue
from turncoat.host.copies.momentum_copies import Advance, Copy, CopyReply, Get, Holders, Newest
from turncoat.host.requests.inputs import Inputs
from turncoat.protocol.ports import Version
from turncoat.protocol.statements import NOTHING
from turncoat.spec.layout import Bytes
from turncoat.worker.hooks import Sent

log = logging.getLogger(__name__)

AT_ONCE = 16  # workers
STARTS = 3  # copies to try. The newest may be of an input that was not admitted


class QuickReplay:
    """Blocks, but for `on_adopted`."""

    def __init__(
        self, understudies: Understudies, inputs: Inputs, make_holders: Callable[[], Holders]
    ) -> None:
        self.understudies, self.recent = understudies, understudies.recent
        self._inputs, self._make_holders = inputs, make_holders
        self._tidier = Latest("tidy")
        self.sources: dict[int, int] = {}  # where each worker ran for whom this host has stood by

    def on_adopted(self, version: Version) -> None:
        self.recent.on_adopted(version)
        if not self.understudies.is_empty:
            self._tidier.submit(self.understudies.tidy)

    def newest(self, worker: int) -> tuple[Copy, Bytes] | None:
        """A worker's momentum, if it is here. On the loop's thread."""
        if not (chain_state := self.recent.latest):
            return None
        digest = chain_state.momenta[worker]
        data, sent_step = self._inputs.find(worker, digest), self._inputs.step_of(worker, digest)
        return None if data is None else (Copy(chain_state.step, worker, sent_step or 0, digest), data)

    def serve(self, call: Advance) -> CopyReply:
        def fetch() -> Any:
            with contextlib.closing(self._make_holders()) as holders:
                if (answer := holders.call(call.source, Get(call.copy))) and len(answer[1]):
                    return answer[1]
            raise OSError(f"machine {call.source} does not give the momentum")

        try:
            return CopyReply(copies=[self.understudies.advance(call.copy, call.last, fetch)])
        except Untrue:
            return CopyReply()
        except OSError as error:
            return CopyReply(error=repr(error))

    def fetch_newest(self, holders: Holders, worker: int, source: int) -> tuple[Copy, Bytes] | None:
        """The momentum of a worker who is to move here, which is then held here."""
        if not ((answer := holders.call(source, Newest(worker))) and answer[0].copies):
            return None
        self.understudies.hold(answer[0].copies[0], answer[1])
        return self.understudies.held(worker)

    def take_over(
        self, step: int, wanted: Mapping[int, bytes], here: Mapping[bytes, tuple[Copy, Bytes]]
    ) -> list[tuple[int, Sent]]:
        """The momenta of those for whom this host has stood by, each with the step that admitted it.

        Other workers may have sent the same, which is then `here`.
        """
        sources = {worker: self.sources.pop(worker) for worker in wanted if worker in self.sources}

        def take(digest: bytes) -> list[tuple[int, Sent]]:
            first, *_ = senders = [worker for worker in sources if wanted[worker] == digest]
            held = here.get(digest) or (self.advance_here(first, step) if len(senders) == 1 else None)
            if not (held and held[0].digest == digest):
                with contextlib.closing(self._make_holders()) as holders:
                    held = self.fetch_newest(holders, first, sources[first])
            if not held or held[0].digest != digest:
                return []
            return [(min(held[0].sent_step, step), self._inputs.take(w, digest, held[1])) for w in senders]

        with ThreadPoolExecutor(AT_ONCE) as pool:
            coming = Counter(wanted[worker] for worker in sources)
            return [*chain(*pool.map(take, dict(coming.most_common())))]

    def at_hand(self, digests: Collection[bytes]) -> dict[bytes, tuple[Copy, Bytes]]:
        """Those that a worker here has sent. On the loop's thread."""
        copies = {copy.digest: copy for copy in sorted(self._inputs.copies(), reverse=True)}
        found = ((copies[d], self._inputs.find(copies[d].worker, d)) for d in copies.keys() & digests)
        return {copy.digest: (copy, data) for copy, data in found if data is not None}

    def advance_here(self, worker: int, last: int) -> tuple[Copy, Bytes] | None:
        """The worker's momentum after step `last` or a later one, if this host alone can make it."""
        with contextlib.suppress(OSError, Untrue):
            while (held := self.understudies.held(worker)) and held[0].step < last:
                self.understudies.advance(held[0], last, lambda: held[1])
            return held
        return None

    def replay(self, seen: Holders, step: int, lost: Mapping[int, bytes]) -> None:
        """Have some host hold each of these momenta after a step, if that can be. `seen` has just looked."""
        places = sorted(chain(*seen.copies.values()), reverse=True)

        def steps_of(worker: int) -> int | None:
            starts = [(copy, m) for copy, m in places if copy.worker == worker and copy.step < step][:STARTS]
            with contextlib.closing(self._make_holders()) as holders:  # which makes one call at a time
                for copy, machine in [*starts, (Copy(0, worker, 0, NOTHING), 0)]:
                    if _travel(holders, seen.models, Advance(copy, machine, step), lost[worker]):
                        return step - copy.step
            return None

        began_at = time.monotonic()
        with ThreadPoolExecutor(AT_ONCE) as pool:
            lengths = list(filter(None, pool.map(steps_of, lost)))
        if lengths:
            took_s = time.monotonic() - began_at
            log.info("replayed %d parents over %d steps after %.1f s", len(lengths), max(lengths), took_s)


def _travel(holders: Holders, models: Mapping[int, set[int]], call: Advance, digest: bytes) -> bool:
    failed: set[int] = set()
    while call.copy.digest != digest:
        able = [m for m, steps in sorted(models.items()) if call.copy.step in steps and m not in failed]
        if not able or call.copy.step >= call.last:
            return False
        machine = able[call.copy.worker % len(able)]
        if (answer := holders.call(machine, call)) is None:
            failed.add(machine)
        elif answer[0].copies:
            call = Advance(answer[0].copies[0], machine, call.last)
        else:
            return False
    return True
