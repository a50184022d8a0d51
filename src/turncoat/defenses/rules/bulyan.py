"""Bulyan over Krum (El Mhamdi, Guerraoui and Rouault, 2018).

Krum's winner is taken out m − 2f times, each time scored among the inputs left. Each coordinate is
then the mean of the m − 4f of their values nearest to their median.
"""

from functools import partial
from typing import ClassVar

import numpy as np

from turncoat.defenses.context import Context
from turncoat.defenses.local import LocalPieces, local
from turncoat.defenses.neighbours import decide_on_neighbours, drown_sums, select_in_turn, select_with_company
from turncoat.defenses.pieces import Array, Doubles, Pieces, Scope
from turncoat.defenses.rule import Combined, Honest, Rule
from turncoat.defenses.rules.mean_around_median import bound_around_median
from turncoat.defenses.suspicion import suspected
from turncoat.spec.layout import Floats


class Bulyan(Rule, frozen=True):
    prefers_whole: ClassVar[bool] = True

    def tolerated(self, inputs: int) -> int:
        return max(0, (inputs - 3) // 4)

    def apply(self, pieces: Pieces, start: Floats, f: int, scope: Scope, context: Context) -> Combined:
        here, inputs = local(pieces), len(pieces)
        neighbours = max(0, inputs - f - 2)
        in_turn = select_with_company if f and "last_pick_by_id" not in context.flaws else select_in_turn
        select = partial(in_turn, neighbours=neighbours, count=inputs - 2 * f)
        chosen = decide_on_neighbours(here, scope, context, partial(drown_sums, neighbours + 1), select)

        def finish(part: LocalPieces, marks: Array) -> Floats:
            return part.select(np.flatnonzero(marks)).mean_around_median(inputs - 4 * f)

        if scope == "whole":
            return Combined(finish(here, chosen[0]), suspicion=suspected(pieces, scope, None, chosen == 0))
        return Combined(np.concatenate(here.each_slice(lambda k: finish(here.part(k), chosen[k]))))

    def bound(self, honest: Honest, f: int, combined: Combined) -> Doubles:
        return bound_around_median(honest, honest.inputs - 2 * f, honest.inputs - 4 * f)
