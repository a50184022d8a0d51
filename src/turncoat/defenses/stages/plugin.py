"""A researcher's own first stage: a function named `stage`, which gives new rows or a factor for each."""

import math
from typing import ClassVar

import numpy as np

from turncoat.defenses.context import Context
from turncoat.defenses.hook import ROWS, Hook
from turncoat.defenses.local import LocalPieces
from turncoat.defenses.pieces import Doubles, Scope
from turncoat.defenses.rule import Honest, Stage, Staged
from turncoat.defenses.store import Store
from turncoat.spec import PluginError
from turncoat.spec.layout import Floats


class PluginStage(Stage, frozen=True):
    follows_shift: ClassVar[bool] = False
    copies: ClassVar[bool] = True

    hook: Hook

    def apply(
        self, pieces: LocalPieces, start: Floats, f: int, scope: Scope, context: Context, store: Store | None
    ) -> Staged:
        answer, memory, _ = self.hook.run(pieces, start, f, scope, context)
        if self.hook.first == ROWS:
            return Staged(pieces.replaced(answer), None, memory)
        kept = np.flatnonzero(answer[0])
        if not len(kept):
            raise PluginError(f'"stage" in {self.hook.path.name} dropped every input.')

        def pull(weights: Doubles) -> Doubles:
            spread = np.zeros((len(weights), len(pieces)))
            spread[:, kept] = weights
            return np.asarray(spread * answer)

        return Staged(pieces.select(kept).scaled(answer[:, kept]), pull, memory)

    def bound(self, honest: Honest, f: int) -> tuple[Doubles, Doubles]:
        return honest.times(math.inf), honest.spread
