"""What a defense or an attack may ask of a step's inputs, wherever their pieces lie.

A `Pieces` covers S consecutive slices of m inputs. Arrays lead with the slice axis. On a cluster
every host runs the same code on its own slices and a call may be an exchange with the other hosts,
so the sequence of calls must not depend on the values of one host's slices.
"""

import operator
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Sequence
from contextlib import AbstractContextManager, nullcontext
from functools import reduce
from typing import Any, Literal, NamedTuple, NoReturn, Protocol, Self

import numpy as np
from numpy.typing import NDArray

from turncoat.defenses.rounding import EXACT, Rounding, Twins
from turncoat.kernels import combine as kernels
from turncoat.spec.layout import Floats, Layout

Doubles = NDArray[np.float64]
Array = NDArray[Any]
Chooser = Callable[[Sequence[Array]], Array]
Measure = Callable[[], Iterable[Doubles]]  # a partial for each stripe. Large ones are made as they are taken
Scope = Literal["slice", "whole"]


def total(values: Doubles) -> Doubles:
    """Sum the last axis from left to right. NumPy's own `sum` picks its order by the memory layout."""
    return values.cumsum(axis=-1)[..., -1]


def over(values: Doubles, divisors: Doubles | float) -> Doubles:
    """`values / divisors`, and 0 where a divisor is."""
    values, divisors = np.broadcast_arrays(values, divisors)
    return np.divide(values, divisors, out=np.zeros(values.shape), where=divisors != 0)


def add_in_order(parts: Iterable[Doubles]) -> Doubles:
    """Add arrays from first to last. They may be made one by one."""
    parts = iter(parts)
    return reduce(operator.iadd, parts, next(parts).copy())


def squared_distance(one: Floats, other: Floats | None) -> Doubles:
    """(S,) squared distances between two (S, width) vectors, or of one from zero."""
    return kernels.Block(one[:, None], np.zeros(1, np.int64), np.ones((len(one), 1))).distances(other)[:, 0]


class Summed(NamedTuple):
    """Sums of 8-bit pieces. A second set is that of the values' squares."""

    parts: NDArray[np.int32]  # (parts, S, sets, width), which add up
    units: Doubles  # (sets, S)
    largest: Doubles  # likewise, as in `Rounding.limits`


class Link(Protocol):
    """Joins the slices here with those held elsewhere."""

    def agree(self, measure: Measure, choose: Callable[[Doubles], Array]) -> Array:
        """Add one partial per stripe over all stripes in order, and return `choose` of the total.

        `measure` gives the partials of the stripes here. Either function may be skipped when the
        answer comes from elsewhere, so neither may have an effect.
        """

    def collect(self, part: Callable[[], Array], choose: Chooser, copies: int) -> list[Array]:
        """Bring every holder's `part` to one of them, in the order of their slices, and return its choice.

        That is done `copies` times, by different holders as far as there are any. The functions are as above.
        """

    def tell(self, known: Array) -> Array:
        """Return what every holder knows alike. Only an owner gets another answer: theirs."""

    def all_gather(self, array: Array) -> list[Array]:
        """Every holder's array, in the order of their slices. Owners are not told, and never ask."""


class Pieces(ABC):
    """The two abstract measurements are all that the sums exchange can answer."""

    layout: Layout
    slices: range
    workers: NDArray[np.int64]  # (m,), ascending
    link: Link | None  # None when all slices are here

    @abstractmethod
    def select(self, rows: NDArray[np.int64]) -> Self:
        """The same slices of the inputs at these ascending positions."""

    @abstractmethod
    def distances(self, point: Floats | None) -> Doubles:
        """(S, m) squared distances of the pieces from `point` (S, width), or from zero.

        Pass `start` itself rather than a copy: every host has it, so it need not travel.
        """

    @abstractmethod
    def integer_sums(self, weights: Doubles, scope: Scope, sets: int, rounding: Rounding) -> Summed: ...

    def totals(self, measure: Callable[[kernels.Block, range], Doubles]) -> Doubles:
        """(m, ...) figures of the whole inputs, added from what `measure` finds in each stripe's slices."""
        self.lack_values()

    def fetched(self) -> "Pieces":
        """The same inputs, with the pieces themselves here."""
        return self

    def whole_of(self, part: Floats) -> Floats:
        """All slices of a vector, of which each holder has its own."""
        if self.link is None or len(self.slices) == self.layout.slices:
            return part
        return np.concatenate(self.link.all_gather(part))

    def point_of(self, whole: Floats) -> Floats:
        """For `distances`, the slices here of a vector that every holder has."""
        return whole[self.slices.start : self.slices.stop]

    def conclude(self, aggregate: Floats, made_by: "Pieces | None") -> Floats:
        """Return the defense's result, if that need not be the last sum. A selection may have made it."""
        return aggregate

    def check(self, work: Callable[[], None]) -> None:
        """Do this before the step commits. It may make no exchange."""
        work()

    def pieces_of(self, rows: Sequence[int]) -> tuple[Array, Floats]:
        """The (rows, S, width) values and (rows, S) scales of the few inputs at these positions."""
        self.lack_values()

    def terms_of(self, twins: Twins, weights: Doubles) -> kernels.Terms:
        values, scales = self.pieces_of([each[0] for each in twins])
        return kernels.Terms(values, np.array([total(weights.take(each, axis=1)) for each in twins]) * scales)

    @property
    def identity(self) -> object:
        """Tells the inputs here from others that the same workers send in the same step."""
        return object()

    @property
    def groups(self) -> int:
        """How many sums are rounded."""
        return 1 + int(np.count_nonzero(np.diff(self.workers // self.layout.group)))

    def __len__(self) -> int:
        return len(self.workers)

    def lack_values(self) -> NoReturn:
        """Somebody needs the pieces themselves, and they are not here."""
        raise TypeError("this defense needs the pieces themselves, which the sums exchange does not bring")

    def weighted_sum(
        self,
        weights: Doubles,
        point: Floats | None = None,
        keep: Doubles | None = None,
        rounding: Rounding = EXACT,
        scope: Scope = "whole",
    ) -> Floats:
        """(S, width): the pieces times their (S or 1, m) weights, plus `point` times (S or 1,) `keep`.

        The `rounding` applies to 8-bit pieces only. The sums exchange must be told the weights' `scope`.
        """
        pieces, terms = self, None
        if rounding.twins:
            terms = self.terms_of(rounding.twins, weights)
            rest = np.delete(np.arange(len(self)), np.concatenate(rounding.twins))
            pieces, weights = self.select(rest), weights[:, rest]
        for digit in range(rounding.digits + 1):
            parts, [units], [largest] = pieces.integer_sums(weights, scope, 1, rounding._replace(digit=digit))
            if digit < rounding.digits:
                point, keep = self.finish_sum(parts, units, point, keep, None, None), np.ones(1)
        rounding.note_error(units, largest, len(pieces), groups := pieces.groups)
        return self.finish_sum(parts, units, point, keep, rounding.result_units(units, groups), terms)

    def finish_sum(
        self,
        parts: NDArray[np.int32],
        units: Doubles,
        point: Floats | None,
        keep: Doubles | None,
        least_units: Doubles | None,
        terms: kernels.Terms | None,
    ) -> Floats:
        return kernels.finish_sum(parts, units, point, keep, least_units, terms)

    def mean(self, rounding: Rounding = EXACT) -> Floats:
        return self.weighted_sum(np.full((1, len(self)), 1 / len(self)), rounding=rounding)

    def moments(self, rounding: Rounding = EXACT) -> tuple[Floats, Floats]:
        """Each coordinate's mean, with the bits of `mean`, and its sample deviation (divisor m - 1)."""
        weights = np.full((1, len(self)), 1 / len(self))
        parts, (units, square_units), _ = self.integer_sums(weights, "whole", 2, rounding)
        return kernels.finish_moments(parts, units, square_units, len(self))

    def squared_lengths(self, vector: Floats) -> Doubles:
        """(S,) for (S, width), to decide by."""
        return squared_distance(vector, None)

    def lengths_of_start(self, start: Floats) -> Doubles:
        """Its `squared_lengths`, for each slice in which inputs are added here."""
        return self.squared_lengths(start)

    def judge(self, result: Floats, measured: Doubles) -> Doubles:
        """`whole`, of what tells whether a result stands. Most do, so it may set out at the same time."""
        return self.whole(measured)

    def decide(self, scope: Scope, measured: Doubles, choose: Callable[[Doubles], Array]) -> Array:
        """`choose` of (S, ...) measurements that add up over slices, such as squared distances.

        With scope "whole" it gets their total over the whole vector instead, as (1, ...). It must
        treat each entry of that first axis alone, and have no effect: see `Link`.
        """
        if scope == "slice":
            return choose(measured)
        return self.agree(
            lambda: list(kernels.add_runs(measured, self.stripes())), lambda whole: choose(whole[None])
        )

    def decide_on_distances(
        self, scope: Scope, point: Callable[[], Floats | None], choose: Callable[[Doubles], Array]
    ) -> Array:
        """`decide` on the distances from `point()`."""
        return self.decide(scope, self.distances(point()), choose)

    def whole(self, measured: Doubles) -> Doubles:
        """The total of (S, ...) measurements over the whole vector, as (...)."""
        return np.asarray(self.decide("whole", measured, lambda summed: summed)[0])

    def agree(self, measure: Measure, choose: Callable[[Doubles], Array]) -> Array:
        """`Link.agree`, with or without a link."""
        return choose(add_in_order(measure())) if self.link is None else self.link.agree(measure, choose)

    def begin_all(self, holds: bool) -> Callable[[], bool]:
        """Return the function that tells whether this holds for everyone who must take part in a sum."""
        return lambda: holds

    def presuming(self, said: bytes, otherwise: Callable[[], Exception]) -> AbstractContextManager[None]:
        """No result from inside is reported, and no exchange ends, unless all holders `said` the same."""
        heard = self.link.all_gather(np.frombuffer(said, np.uint8)) if self.link else ()
        if any(each.tobytes() != said for each in heard):
            raise otherwise()
        return nullcontext()

    def collect(self, part: Callable[[], Array], choose: Chooser, copies: int = 1) -> list[Array]:
        """`Link.collect`, with or without a link."""
        if self.link is not None:
            return self.link.collect(part, choose, copies)
        parts = [part()]
        return [choose(parts) for _ in range(copies)]

    def stripes(self) -> list[range]:
        """The stripes here, as positions along the slice axis."""
        first = self.slices.start
        return [range(part.start - first, part.stop - first) for part in self.layout.stripes_in(self.slices)]
