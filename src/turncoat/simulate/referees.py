"""The recomputations of one step's inputs, in the engine's pool.

A peer and the first referee of an input share one. A second opinion comes from another process.
"""

from collections.abc import Callable, Iterable, Mapping

from turncoat.process.fork_pool import Done
from turncoat.protocol.audit import NOT_REPEATABLE, NotRepeatable, Recheck
from turncoat.protocol.host import Host
from turncoat.replay.engine import Engine, Made


class Referees:
    def __init__(self, engine: Engine, step: int, made: Mapping[int, Made]) -> None:
        """`made` will have what the workers wrote."""
        self._engine, self._step, self._made = engine, step, made
        self._first: dict[int, Done[Made | None]] = {}  # by worker
        self.wanted: list[Recheck] = []
        self.doubted = False  # a second opinion was wanted. Without one, no step is sealed again

    def begin(self, targets: Iterable[int] = ()) -> Callable[[], None]:
        """Start on these workers' inputs and on the wanted ones, and return what waits for them."""
        new = sorted({*targets, *(recheck.subject.worker for recheck in self.wanted)} - self._first.keys())
        finish = self._engine.begin([self._engine.recheck(worker) for worker in new])
        return lambda: self._first.update(zip(new, finish(), strict=True))

    def truth(self, worker: int) -> bytes:
        return self._checked(worker, self._first[worker]).digest

    def deliver(self, host: Host) -> bool:
        """Answer all that are wanted, if any."""
        if not self.wanted:
            return False
        self.begin()()
        engine, wanted, self.wanted = self._engine, self.wanted, []
        again = [recheck.subject.worker for recheck in wanted if recheck.again]
        finish = engine.begin([engine.recheck(w) for w in again], [self._first[w].process for w in again])
        second = dict(zip(again, finish(), strict=True))
        self.doubted |= bool(again)
        for recheck in wanted:
            worker = recheck.subject.worker
            truth = self._checked(worker, (second if recheck.again else self._first)[worker])
            host.on_recomputed(
                self._step, recheck, truth.digest, truth.well_formed or engine.lab.poisons(worker)
            )
        return True

    def _checked(self, worker: int, recomputed: Done[Made | None]) -> Made:
        """A worker that does not strike is a clean process too, so contradicting it finds no liar."""
        truth = recomputed.result
        assert truth is not None
        may_lie = worker in self._engine.lab.roster.plan(self._step).writers
        if not may_lie and truth.digest != self._made.get(worker, truth).digest:
            raise NotRepeatable(
                f"the model {NOT_REPEATABLE}: worker {worker} has two inputs at step {self._step}"
            )
        return truth
