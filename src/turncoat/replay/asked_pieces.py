"""The pieces of inputs that are never all at hand.

Whatever is asked of them is a total over groups of workers, as on the sums exchange. A question without an
answer ends the work that asked it. That work begins again once a pass over the groups has made the answer.
"""

import copy
from collections.abc import Callable, Iterator, Sequence
from functools import cache, partial
from itertools import count
from typing import Any, NamedTuple, Self, TypeVar

import numpy as np

from turncoat.defenses import LocalPieces, Pieces
from turncoat.defenses.pieces import Array, Doubles, Scope, Summed
from turncoat.defenses.rounding import Rounding, Scales
from turncoat.kernels.sums import Adding, Ids, Rows, add_up
from turncoat.spec.layout import ALIGN, Bytes, Floats, Layout

T = TypeVar("T")


class Question(NamedTuple):
    workers: Ids
    add: Callable[[LocalPieces, slice], None]  # takes the pieces of a run of them


class Unanswered(Exception):
    def __init__(self, question: Question) -> None:
        self.question = question


class AskedPieces(Pieces):
    def __init__(self, layout: Layout, workers: Sequence[int], start: Floats, answers: list[Any]) -> None:
        """`answers` are those of the earlier tries at the same work, in the order of their questions."""
        self.layout, self.slices, self.link = layout, range(layout.slices), None
        self.workers, self._rows = np.array(workers, np.int64), np.arange(len(workers))
        self._start, self._answers = (start := start.copy()), answers
        self._turns: Iterator[int] = count()

        def survey(found: tuple[Floats, Doubles], pieces: LocalPieces, cut: slice) -> None:
            found[0][cut], found[1][cut] = pieces.scales.T, _totals(pieces, start)

        def room() -> tuple[Floats, Doubles]:
            return np.zeros((len(workers), layout.slices), np.float32), np.zeros(len(workers))

        self._scales, self._from_start = self._ask(room, survey)

    def _ask(self, room: Callable[[], T], add: Callable[[T, LocalPieces, slice], None]) -> T:
        if (turn := next(self._turns)) < len(self._answers):
            answer: T = self._answers[turn]
            return answer
        self._answers.append(room())
        raise Unanswered(Question(self.workers, partial(add, self._answers[-1])))

    def select(self, rows: Ids) -> Self:
        pieces = copy.copy(self)
        pieces.workers, pieces._rows = self.workers[rows], self._rows[rows]
        return pieces

    def distances(self, point: Floats | None) -> Doubles:
        point = copy.copy(point)

        def add(found: Doubles, pieces: LocalPieces, cut: slice) -> None:
            found[:, cut] = pieces.distances(point)

        return self._ask(lambda: np.zeros((self.layout.slices, len(self))), add)

    def decide_on_distances(
        self, scope: Scope, point: Callable[[], Floats | None], choose: Callable[[Doubles], Array]
    ) -> Array:
        if scope == "slice":
            return choose(self.distances(point()))
        if (center := copy.copy(point())) is not None and center.tobytes() == self._start.tobytes():
            return choose(self._from_start[self._rows][None])

        def add(found: Doubles, pieces: LocalPieces, cut: slice) -> None:
            found[cut] = _totals(pieces, center)

        return choose(self._ask(lambda: np.zeros(len(self)), add)[None])

    def integer_sums(self, weights: Doubles, scope: Scope, sets: int, rounding: Rounding) -> Summed:
        layout, inputs = self.layout, len(self)

        @cache
        def limits() -> tuple[Doubles, Doubles]:
            no_values = np.zeros((layout.slices, 1, ALIGN), np.int8)
            rows = Rows(no_values, np.zeros(inputs, np.int64), self._scales.T, self._rows)
            largest = Adding(rows, self.workers // layout.group, weights, sets, inputs).largest
            scales = cache(lambda: Scales(rows.summarise_scales(), inputs))
            return rounding.limits(weights if scope == "whole" else None, sets, self.groups, scales, largest)

        def room() -> Summed:
            sums = np.zeros((1, layout.slices, sets, layout.width), np.int32)
            return Summed(sums, *np.zeros((2, sets, layout.slices)))

        def add(found: Summed, pieces: LocalPieces, cut: slice) -> None:
            adding, sums = pieces.adding(weights[:, cut], sets, inputs), np.empty_like(found.parts[0])
            units, largest = rounding.aim(adding, limits(), sums)
            add_up([adding], range(layout.slices))
            found.units[:], found.largest[:] = units, largest
            found.parts[0] += sums

        return self._ask(room, add)

    def pieces_of(self, rows: Sequence[int]) -> tuple[Array, Floats]:
        ascending, places = np.unique(rows, return_inverse=True)

        def add(found: Array, pieces: LocalPieces, cut: slice) -> None:
            found[cut] = pieces.pieces_of(range(len(pieces)))[0]

        shape = len(ascending), self.layout.slices, self.layout.width
        values = self.select(ascending)._ask(lambda: np.zeros(shape, np.int8), add)
        return values[places], self._scales[self._rows[rows]]

    def beginnings(self, size: int, input_of: Callable[[int], Bytes]) -> Bytes:
        """The first so many bytes of each input."""

        def add(found: Bytes, pieces: LocalPieces, cut: slice) -> None:
            found[cut] = [input_of(worker)[:size] for worker in pieces.workers.tolist()]

        return self._ask(lambda: np.zeros((len(self), size), np.uint8), add)


def _totals(pieces: LocalPieces, point: Floats | None) -> Doubles:
    return pieces.decide_on_totals(lambda: pieces.distances(point), np.asarray)
