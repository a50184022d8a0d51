"""The requests for one step's inputs, which the engine's pool answers in batches."""

from collections.abc import Callable, Collection, Mapping, Sequence

from msgspec.structs import replace

from turncoat.process.fork_pool import Done
from turncoat.protocol.host import Host
from turncoat.protocol.record import ChainState
from turncoat.protocol.statements import NOTHING, Signed, Statement
from turncoat.replay.engine import Engine, Made, Order
from turncoat.simulate.voices import Voices
from turncoat.worker.hooks import Seen, Sent

_Finish = Callable[[], list[Done[tuple[Made | None, Signed | None]]]]


class Inputs:
    def __init__(self, engine: Engine, voices: Voices, chain_state: ChainState) -> None:
        self._engine, self._voices = engine, voices
        self._step, self.basis = chain_state.step + 1, chain_state.basis
        self._momenta: dict[int, bytes] = {}  # of each request that has no answer yet
        self._batch: tuple[list[Order], _Finish] | None = None
        self._drafted: set[int] = set()
        self._seen: Seen | None = None
        self.has_begun = False
        self.held: set[int] = set()
        self.shown: Sequence[int] | None = None  # a preview that is yet to be made
        self.made: dict[int, Made] = {}
        self.sent: list[Sent] = []
        self.unusable: set[int] = set()

    def ask(self, momenta: Mapping[int, bytes]) -> None:
        """After a top-up, those who were held are asked again."""
        self.has_begun &= not momenta
        self.sent = [each for each in self.sent if each.worker not in momenta]
        self.unusable.difference_update(momenta)
        self._momenta.update(momenta)
        self.held.update(momenta.keys() & self._engine.lab.held(self._step))

    def cancel(self, workers: Collection[int]) -> None:
        for worker in workers:
            del self._momenta[worker]
            self.held.discard(worker)

    def begin(self) -> None:
        """Set the pool to work on all that are not held. That overwrites the momenta of the step before."""
        engine, self.has_begun = self._engine, True
        drafts = self.held.intersection(engine.lab.drafts(self._step))
        first = sorted(self._momenta.keys() - self.held | drafts)
        self._start([engine.order(worker, draft=worker in drafts) for worker in first])

    def deliver(self, host: Host) -> bool:
        """Wait for the pool's batch, or else make the preview. Returns whether there was either."""
        if self._batch:
            batch, self._batch = self._batch, None
            self._answer(host, *batch)
        elif self.has_begun and self.shown is not None:
            self._release(tuple(sorted([*self.shown, *self._drafted])))
            host.on_previewed()
        else:
            return False
        return True

    def _release(self, seen: tuple[int, ...]) -> None:
        engine = self._engine
        crafted = engine.craft(seen, self._drafted)
        self._start([engine.order(worker, crafted=crafted) for worker in sorted(self.held)])
        self._seen, self.shown, self.held = Seen(seen, ()), None, set()

    def _answer(self, host: Host, orders: list[Order], finish: _Finish) -> None:
        """Silence counts as an answer that cannot be used."""
        results = list(zip(orders, finish(), strict=True))
        self._engine.check_elsewhere((order, made, process) for order, ((made, _), process) in results)
        for order, ((made, signed), _) in results:
            worker = order.worker
            self._engine.take(order, made)
            if order.draft:
                self._drafted.update([worker] if made and made.well_formed else [])
                continue
            del self._momenta[worker]
            if made:
                self.made[worker] = made
            if made and made.well_formed and signed:
                self.sent.append(Sent(worker, made.digest, made.loss, self._engine.input(worker), self._seen))
                host.on_input(worker, signed, made.norm)
            else:
                self.unusable.add(worker)
                host.on_input(worker, None)

    def _start(self, orders: list[Order]) -> None:
        jobs = [(replace(order, is_compared=True), self._claim(order.worker)) for order in orders]
        self._batch = orders, self._engine.pool.start(self._voices.write, jobs)

    def _claim(self, worker: int) -> Statement:
        return Statement("input", worker, self._step, self.basis, worker, self._momenta[worker], NOTHING)
