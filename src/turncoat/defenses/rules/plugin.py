"""A researcher's own rule: a function named `defend`, which gives the aggregate or the inputs' weights."""

import math
from typing import ClassVar

import numpy as np

from turncoat.defenses.context import Context
from turncoat.defenses.hook import INPUTS, ROWS, Hook
from turncoat.defenses.local import local
from turncoat.defenses.pieces import Doubles, Pieces, Scope
from turncoat.defenses.rule import Combined, Honest, Rule
from turncoat.defenses.sharded import run_on_inputs
from turncoat.spec.layout import Floats


class Plugin(Rule, frozen=True):
    follows_shift: ClassVar[bool] = False

    hook: Hook

    @property
    def on_inputs(self) -> bool:
        return self.hook.first == INPUTS

    @property
    def uses_start(self) -> bool:
        return self.on_inputs and "start" in self.hook.wanted

    def apply(self, pieces: Pieces, start: Floats, f: int, scope: Scope, context: Context) -> Combined:
        if self.on_inputs:
            return run_on_inputs(self.hook, pieces, start, f, context)
        answer, memory, suspicion = self.hook.run(local(pieces), start, f, scope, context)
        if self.hook.first == ROWS:
            return Combined(answer, memory=memory, suspicion=suspicion)
        return Combined(pieces.weighted_sum(answer), answer, memory=memory, suspicion=suspicion)

    def first_weights(self, distances: Doubles) -> Doubles:
        """A guess, which hosts drop once it is wrong: that it begins with `inputs.mean()`."""
        return np.full(distances.shape, 1 / distances.size)

    def bound(self, honest: Honest, f: int, combined: Combined) -> Doubles:
        return honest.times(math.inf)
