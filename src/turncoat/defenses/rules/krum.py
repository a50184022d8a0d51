"""Krum and Multi-Krum (Blanchard et al., 2017).

An input's score is the sum of its squared distances to its nearest neighbours, m − f − 2 of them
unless set. Krum takes the input with the lowest score, and Multi-Krum the mean of the lowest m − f,
scored once. Ties go to the lower worker id.
"""

import math
from functools import partial
from typing import ClassVar

import numpy as np

from turncoat.defenses.context import Context
from turncoat.defenses.local import local
from turncoat.defenses.neighbours import Distances, decide_on_neighbours, drown_sums, nearest
from turncoat.defenses.pieces import Doubles, Pieces, Scope
from turncoat.defenses.rule import Combined, Honest, Rule
from turncoat.defenses.suspicion import suspected
from turncoat.spec import SpecError
from turncoat.spec.layout import Floats
from turncoat.spec.schema import Positive


class Krum(Rule, frozen=True):
    prefers_whole: ClassVar[bool] = True

    neighbours: Positive | None = None

    def tolerated(self, inputs: int) -> int:
        if self.neighbours is None:
            return max(0, (inputs - 3) // 2)
        return (inputs - 1) // 2

    def check(self, inputs: int) -> None:
        if self.neighbours is not None and self.neighbours >= inputs:
            raise SpecError("defense.neighbours", f"accepts at most {inputs - 1} with {inputs} inputs.")

    def kept(self, inputs: int, f: int) -> int:
        return 1

    def _neighbours(self, inputs: int, f: int) -> int:
        return min(self.neighbours or max(1, inputs - f - 2), inputs - 1)

    def apply(self, pieces: Pieces, start: Floats, f: int, scope: Scope, context: Context) -> Combined:
        is_drowned = partial(drown_sums, self._neighbours(len(pieces), f) + 1)
        here = local(pieces)
        decision = decide_on_neighbours(here, scope, context, is_drowned, partial(self._weigh, f))
        weights, scores = map(np.ascontiguousarray, np.hsplit(decision, 2))
        if scope == "whole" or self.kept(len(here), f) > 1 or "slices_at_hand" in context.flaws:
            suspicion = suspected(pieces, scope, scores, weights == 0)
            return Combined(_mean_of_chosen(here, weights), weights, suspicion=suspicion)
        winners = here.each_slice(lambda at: _mean_of_chosen(here.part(at), weights[at : at + 1]))
        return Combined(np.concatenate(winners), weights)

    def _weigh(self, f: int, distances: Distances) -> Doubles:
        """The weights, and then the scores. Integers have no unit, so their ranks stand for them."""
        inputs = len(distances)
        _, scores = nearest(distances, self._neighbours(inputs, f) + 1)  # with itself, at zero
        best = np.argsort(scores, kind="stable")[: self.kept(inputs, f)]
        weights = np.zeros(inputs)
        weights[best] = 1 / len(best)
        return np.concatenate(
            (weights, np.unique(scores, return_inverse=True)[1] if scores.dtype == object else scores)
        )

    def bound(self, honest: Honest, f: int, combined: Combined) -> Doubles:
        """The winners score no worse than honest inputs do on average, and have honest neighbours."""
        neighbours = self._neighbours(honest.inputs, f)
        if not honest.bad < neighbours < honest.count or self.kept(honest.inputs, f) > honest.count:
            return honest.times(math.inf)
        honest_neighbours = neighbours - honest.bad
        score = 2 * neighbours * honest.count / (honest.count - 1)
        return honest.times(math.sqrt(score / honest_neighbours) + honest.subset_factor(honest_neighbours))


class MultiKrum(Krum, frozen=True):
    keep: Positive | None = None

    def check(self, inputs: int) -> None:
        super().check(inputs)
        if self.keep is not None and self.keep > inputs:
            raise SpecError("defense.keep", f"accepts at most {inputs} with {inputs} inputs.")

    def kept(self, inputs: int, f: int) -> int:
        return min(self.keep or inputs - f, inputs)


def _mean_of_chosen(pieces: Pieces, weights: Doubles) -> Floats:
    """A lone winner is read alone. A sum over more than 256 inputs would round it."""
    if len(chosen := np.flatnonzero(weights.any(axis=0))) == 1:
        return pieces.select(chosen).weighted_sum(weights[:, chosen])
    return pieces.weighted_sum(weights)
