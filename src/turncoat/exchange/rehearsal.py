"""Lets a defense's first result travel with the crafted vectors, which saves a round.

A holder has its slices of those vectors and of the foreseen sum (foresight.py). It lacks only the vectors'
distances, and within the radius no weight depends on those. So it runs the defense once as if they lay there,
up to its first exchange. The true run follows when the vectors have arrived. It takes the rehearsed result
only if it asks for exactly the same sum, and checks it like any other. So a wrong guess never costs a bit.
A defense on `Inputs` is not run for this: the plain mean stands in for its first request.
"""

import copy
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple, Self

import numpy as np

from turncoat.defenses import Context, Defense, Pieces, combine
from turncoat.defenses.pieces import Array, Doubles, Scope, Summed
from turncoat.defenses.rounding import EXACT, Rounding, Twins
from turncoat.exchange.foresight import NEAR, Foresight
from turncoat.kernels.combine import add_runs
from turncoat.kernels.sums import Ids
from turncoat.spec.layout import Bytes, Floats


class Script(NamedTuple):
    defense: Defense
    vectors: Mapping[int, int]  # by worker, the crafted one that it will copy
    twins: Twins


class Rehearsed(NamedTuple):
    asked: object
    result: Floats
    riders: list[Doubles]  # of its `Join`


class _End(Exception):
    """The defense has come to an exchange."""


def asked(
    workers: Ids,
    weights: Doubles,
    point: Floats | None,
    keep: Doubles | None,
    rounding: Rounding,
    scope: Scope,
) -> object:
    """All that a first `weighted_sum` depends on, beside the inputs and the start. All hosts know it."""
    arrays = workers, weights, keep, rounding.variances
    settings = rounding._replace(variances=None, errors=None)
    return point is None, scope, settings, [None if each is None else each.tobytes() for each in arrays]


class Rehearsal(Pieces):
    """It makes no exchange, and enters nothing in the balance."""

    def __init__(
        self,
        shown: Pieces,
        distances: Doubles,
        start_lengths: Doubles,
        foresight: Foresight,
        script: Script,
        crafted: Sequence[Bytes],
    ) -> None:
        """The `distances` are those of the `shown` inputs from the start."""
        self.layout, self.slices, self.link = shown.layout, shown.slices, None
        self._start_lengths, self._foresight, self._script = start_lengths, foresight, script
        workers = np.append(shown.workers, list(script.vectors))
        order = np.argsort(workers)
        self.workers = workers[order]
        self._distances = np.append(distances, np.full(len(script.vectors), NEAR))[order]
        self._crafted, self._cut = crafted, slice(self.slices.start, self.slices.stop)
        self._rehearsed: Rehearsed | None = None

    def run(self, start: Floats) -> Rehearsed | None:
        """On all slices of the `start`. Whether there is a result follows from what all hosts know alike."""
        with suppress(_End), np.errstate(all="ignore"):  # a crafted vector may be malformed
            combine(self._script.defense, self, start[self._cut], Context(twins=self._script.twins))
        return self._rehearsed

    def select(self, rows: Ids) -> Self:
        pieces = copy.copy(self)
        pieces.workers = self.workers[rows]
        return pieces

    def lengths_of_start(self, start: Floats) -> Doubles:
        return self._start_lengths

    def distances(self, point: Floats | None) -> Doubles:
        raise _End

    def decide_on_distances(
        self, scope: Scope, point: Callable[[], Floats | None], choose: Callable[[Doubles], Array]
    ) -> Array:
        if self._rehearsed:
            raise _End
        return choose(self._distances[None])

    def pieces_of(self, rows: Sequence[int]) -> tuple[Array, Floats]:
        layout, inputs = self.layout, [self._crafted[self._script.vectors[w]] for w in self.workers[rows]]
        values, scales = (
            np.stack([part(data)[self._cut] for data in inputs]) for part in (layout.pieces, layout.scales)
        )
        return values, scales

    def integer_sums(self, weights: Doubles, scope: Scope, sets: int, rounding: Rounding) -> Summed:
        if not (summing := self._foresight.made_for(weights, rounding)):
            raise _End
        return summing.summed()

    def weighted_sum(
        self,
        weights: Doubles,
        point: Floats | None = None,
        keep: Doubles | None = None,
        rounding: Rounding = EXACT,
        scope: Scope = "whole",
    ) -> Floats:
        result = super().weighted_sum(weights, point, keep, rounding, scope)
        self._rehearsed = Rehearsed(asked(self.workers, weights, point, keep, rounding, scope), result, [])
        return result

    def judge(self, result: Floats, measured: Doubles) -> Doubles:
        assert self._rehearsed
        self._rehearsed.riders.append(add_runs(measured, self.stripes()))
        raise _End
