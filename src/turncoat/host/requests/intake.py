"""Asks the workers for their inputs, and checks each answer against a copy that no worker can change.

This is also where the lab holds back its workers' requests until it has seen the others' inputs.
"""

import asyncio
import math
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from itertools import islice

import numpy as np
from msgspec.structs import replace

from turncoat.host.requests.workers import Live
from turncoat.host.services import Services
from turncoat.kernels.examine import Examined, shape_of
from turncoat.kernels.notebook import Notebook
from turncoat.kernels.parallel import thread_count
from turncoat.protocol.ports import Version
from turncoat.protocol.statements import NOTHING, Signed, Statement
from turncoat.spec.layout import Bytes, Layout
from turncoat.worker.arena import slate_offset
from turncoat.worker.frames import Answer, InputRequest
from turncoat.worker.hooks import Seen, Sent
from turncoat.worker.memory import map_shared, shared_file
from turncoat.worker.slate import SLATE_BYTES, Slate

FIRST_ASKED = 4  # for each core, which keeps it busy while the other requests are made


class Outboxes:
    def __init__(self, layout: Layout) -> None:
        self.descriptor = shared_file("turncoat-outboxes", slate_offset(layout, layout.slices))
        first = slate_offset(layout, 0)
        self._slates = map_shared(
            self.descriptor, writable=True, size=layout.slices * SLATE_BYTES, offset=first
        )
        outboxes = np.frombuffer(map_shared(self.descriptor, writable=False), np.uint8, first)
        self.rows = list(outboxes.reshape(layout.slices, -1)[:, : layout.input_bytes])

    def slate(self, worker: int) -> Slate:
        return Slate(self._slates[worker * SLATE_BYTES :][:SLATE_BYTES])


class Intake:
    def __init__(
        self,
        services: Services,
        outboxes: Outboxes,
        on_input: Callable[[int, Signed | None, float], None],
    ) -> None:
        self._services, self._outboxes, self._on_input = services, outboxes, on_input
        self._live: dict[int, Live] = {}  # the request that each worker is working on
        self.held: dict[int, Live] = {}  # requests not yet sent
        self.released: dict[int, Seen] = {}  # and those sent since, with what the lab saw
        self.patience_s = 0.0  # as last asked with
        self._basis = b""
        self.drafts: dict[int, Bytes] = {}  # for the basis last asked on
        self.crafted: Sequence[Examined] = ()  # likewise, in the lab's order. Some may be equal
        self._on_drafts: Callable[[], None] | None = None

    def ask(
        self,
        version: Version,
        parents: Mapping[int, bytes],
        patience_s: float,
        notebook: Notebook | None = None,
    ) -> None:
        services, standing = self._services, version.standing
        step, self.patience_s = standing.step + 1, patience_s
        if standing.basis != self._basis:
            self._basis, self.drafts, self.crafted = standing.basis, {}, ()
        held, drafts = set(services.lab.held(step)), set(services.lab.drafts(step))
        arena, numbers, outboxes = services.arena, services.host_workers.numbers, self._outboxes.rows
        state, shape = arena.ref(version.state), shape_of(services.manifest.layout, notebook)

        def live_for(worker: int, draft: bool = False) -> Live:
            digest = parents[worker]
            parent = None if digest == NOTHING else services.inputs.find(worker, digest)
            claim = Statement("input", worker, step, standing.basis, worker, digest, NOTHING)
            slot = None if parent is None else arena.slot(parent)
            request = InputRequest(next(numbers), claim, state, slot, patience_s, (), draft)
            intake = shape, outboxes[worker], arena.take_input(worker)
            return Live(request, (version.state, parent), self._on_answer, intake)

        self._send(live_for(worker) for worker in parents if worker not in held)
        self.held |= {worker: live_for(worker) for worker in parents if worker in held}
        self._send(live_for(w, draft=True) for w in sorted((drafts & parents.keys()) - self.drafts.keys()))

    def cancel(self, workers: Collection[int]) -> None:
        for worker in workers:
            self.held.pop(worker, None)
            self._withdraw(worker)
        if self._on_drafts:  # it may have waited for one of these
            asyncio.get_running_loop().call_soon(lambda: self.after_drafts(self._on_drafts))

    def is_at_work(self, workers: Collection[int]) -> bool:
        return self._services.host_workers.is_at_work(workers, on_inputs=True)

    def withheld(self) -> int:
        return sum(map(self._services.host_workers.is_withheld, self._live.values()))

    def drafting(self) -> set[int]:
        """The held workers whose draft is not in."""
        return self.held.keys() & self._live.keys()

    def after_drafts(self, call: Callable[[], None] | None) -> None:
        """Call this once no draft is awaited any more. None cancels an earlier call."""
        self._on_drafts = call
        if call and not self.drafting():
            self._on_drafts = None
            call()

    def release(self, crafted: Sequence[Examined], seen: Seen) -> None:
        refs = tuple((self._services.arena.slot(each.data), each.digest) for each in crafted)
        self.crafted, known = crafted, b"".join(each.digest for each in crafted)
        for worker in self.drafting():
            self._withdraw(worker)
        held, self.held = self.held, {}
        self.released |= dict.fromkeys(held, seen)

        def told(live: Live) -> Live:
            request = replace(live.request, crafted=refs)
            return Live(request, (live.holds, crafted), live.on_answer, (*live.intake, known))

        self._send(map(told, held.values()))

    def _send(self, lives: Iterator[Live]) -> None:
        for count in FIRST_ASKED * thread_count(), None:
            some = {live.worker: live for live in islice(lives, count)}
            self._live |= some
            self._services.host_workers.ask(some.values())
            if some:
                self._services.host_workers.flush()

    def _withdraw(self, worker: int) -> None:
        self.released.pop(worker, None)
        if live := self._live.pop(worker, None):
            self._services.host_workers.withdraw(live)

    def _on_answer(self, live: Live, answer: Answer) -> None:
        request, data, norm = live.request, live.intake[2], answer.norm
        assert isinstance(request, InputRequest)
        for crafted in self.crafted if request.crafted else ():
            if crafted.digest == answer.result:  # so only its signature was left to check
                data, _, norm = crafted
                break
        worker, signed = request.claim.signer, None if math.isnan(norm) else live.signed(answer)
        del self._live[worker]
        if request.draft:
            if signed:
                self.drafts[worker] = data
            self.after_drafts(self._on_drafts)
            return
        seen = self.released.pop(worker, None)
        if signed:
            self._services.inputs.add(
                request.claim.step, Sent(worker, answer.result, answer.loss, data, seen)
            )
        self._on_input(worker, signed, norm if signed else math.nan)
