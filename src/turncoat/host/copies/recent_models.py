"""The models of recent steps that this host keeps, and every worker's momentum's digest after each step."""

import math
from typing import NamedTuple

from turncoat.exchange.threads import ThreadPool
from turncoat.protocol.model_turns import FOLLOWED_STEPS, KEPT_STEPS, is_turn_of
from turncoat.protocol.momenta import Momenta
from turncoat.protocol.ports import Version
from turncoat.protocol.record import ChainState
from turncoat.spec.layout import Floats
from turncoat.worker.arena import Arena


class Stride(NamedTuple):
    """From a worker's momentum before a step to that after it."""

    digest: bytes
    model: Floats | None  # None if the step left its momentum as it was


class RecentModels:
    """Any thread may read it."""

    def __init__(self, arena: Arena, rank: int, shifts: int) -> None:
        self._arena, self.rank, self.shifts = arena, rank, shifts
        self.latest: ChainState | None = None
        self._follows_until = -math.inf  # a step. So long it keeps the last few models, whoever's turn it is
        self._momenta: dict[int, Momenta] = {}  # this and the next are by step
        self._models: dict[int, list[Floats]] = {}  # a row of the state, until its copy takes its place
        self._copier = ThreadPool("models", 1)

    def on_adopted(self, version: Version) -> None:
        step = version.chain_state.step
        self._momenta[step] = version.chain_state.momenta
        self._momenta = {at: each for at, each in self._momenta.items() if at > step - KEPT_STEPS}
        models = self._models | {step: [version.state[1]]}
        self._models = {at: each for at, each in models.items() if self._keeps(at, step)}
        if step in self._models:
            self._copier.submit(self._copy, models[step])
        self.latest = version.chain_state

    def follow(self, goes_on: bool) -> None:
        """It ends only some steps later, since workers may come while this host is a little behind."""
        soon = self.latest.step + FOLLOWED_STEPS if self.latest else 0
        self._follows_until = math.inf if goes_on else min(self._follows_until, soon)

    def steps(self) -> list[int]:
        return list(self._models)

    def stride(self, worker: int, step: int, digest: bytes) -> Stride | None:
        """The one that follows `step`, if it is known here and begins with this momentum."""
        before, after, model = self._momenta.get(step), self._momenta.get(step + 1), self._models.get(step)
        if not (before and after and before[worker] == digest):
            return None
        if after[worker] == digest:
            return Stride(digest, None)
        return Stride(after[worker], model[0]) if model else None

    def _keeps(self, step: int, head: int) -> bool:
        if head <= self._follows_until and step > head - FOLLOWED_STEPS:
            return True
        return step > head - KEPT_STEPS and self.shifts > 0 and is_turn_of(self.rank, step, self.shifts)

    def _copy(self, model: list[Floats]) -> None:
        model[0] = self._arena.share(model[0])
