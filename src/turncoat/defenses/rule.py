"""What a rule and a first stage are, and the terms in which they state their bounds.

A rule's fields are its settings in a spec. Its bound is on the distance of its result from the mean
of the honest inputs, whatever the bad ones are, and is infinite where it promises nothing.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Annotated, ClassVar, Literal

import numpy as np
from msgspec import Meta, Struct

from turncoat.defenses.context import Context
from turncoat.defenses.local import LocalPieces
from turncoat.defenses.pieces import Doubles, Pieces, Scope, over, total
from turncoat.defenses.store import Store
from turncoat.defenses.suspicion import Suspicion
from turncoat.spec.layout import Floats
from turncoat.spec.memory import Memory

LARGEST_LENGTH = 1e38
Weights = Literal["equal", "examples"]
Length = Annotated[float, Meta(gt=0, le=LARGEST_LENGTH)] | Literal["auto"]


@dataclass(frozen=True)
class Combined:
    """A defense's result on S slices. What it decided for the whole vector has 1 in place of S."""

    aggregate: Floats  # (S, width)
    weights: Doubles | None = None  # (S or 1, m): what each input is multiplied by, if that is defined
    radius: Doubles | None = None  # (S or 1,)
    distances: Doubles | None = None  # (S or 1, m): squared, from the start, if the rule measured them
    memory: Memory = field(default_factory=dict)  # the sections that it has changed
    suspicion: Suspicion | None = None
    whole: Floats | None = None  # all slices of the aggregate, if they have been joined already


@dataclass(frozen=True)
class Honest:
    """What bounds are made of. The lengths are upper limits, one per slice or one for the vector."""

    inputs: int  # all of them
    bad: int
    spread: Doubles  # σ: the root mean square distance of the honest inputs from their mean
    norm: Doubles  # of their mean
    offset: Doubles  # of their mean from the start

    @property
    def count(self) -> int:
        return self.inputs - self.bad

    def times(self, factor: float) -> Doubles:
        """The spread times a factor, which may be infinite."""
        return self.spread * factor if math.isfinite(factor) else np.full_like(self.spread, math.inf)

    def subset_factor(self, size: int) -> float:
        """The mean of any `size` honest inputs lies within this many σ of the mean of all."""
        return math.sqrt((self.count - size) / size) if 0 < size <= self.count else math.inf

    def median_factor(self, among: int) -> float:
        """The median of any `among` inputs lies within this many σ of the honest mean.

        At least among/2 − bad honest values lie beyond it, and their squares add up to at most count·σ².
        """
        return math.sqrt(self.count / (among / 2 - self.bad)) if among > 2 * self.bad else math.inf


class Rule(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    weighted_mean: ClassVar[bool] = False  # it asks only what the sums exchange can answer
    per_coordinate: ClassVar[bool] = False  # scope makes no difference to it
    by_order: ClassVar[bool] = False  # it asks only for order statistics, so mixed inputs are never stored
    prefers_whole: ClassVar[bool] = False  # what a stored spec without a scope means
    whole_only: ClassVar[bool] = False  # it has no meaning slice by slice
    uses_root: ClassVar[bool] = False  # it asks its context for the gradient on the root set
    by_worker: ClassVar[bool] = False  # it tells the inputs apart by their workers
    wanted: ClassVar[frozenset[str]] = frozenset()  # of the task, by the names that a plug-in would use
    follows_shift: ClassVar[bool] = True  # moving all inputs and the start moves the result alike

    @property
    def uses_start(self) -> bool:
        return False

    @property
    def by_examples(self) -> bool:
        """Whether it weighs each input by its worker's number of examples."""
        return False

    @property
    def on_inputs(self) -> bool:
        """Whether it works through `Inputs`. It then has no bound, and fetches any pieces that it needs."""
        return False

    def tolerated(self, inputs: int) -> int:
        """The breakdown point: the most bad inputs under which the bound holds."""
        return (inputs - 1) // 2

    def check(self, inputs: int) -> None:
        """Refuse settings that this many inputs cannot meet."""

    def apply(self, pieces: Pieces, start: Floats, f: int, scope: Scope, context: Context) -> Combined:
        raise NotImplementedError

    def first_weights(self, distances: Doubles) -> Doubles | None:
        """Those of its first sum, if the (1, m) squared distances from the start are enough to tell."""
        return None

    def bound(self, honest: Honest, f: int, combined: Combined) -> Doubles:
        raise NotImplementedError


@dataclass(frozen=True)
class Staged:
    """The inputs after a first stage."""

    pieces: LocalPieces
    pull: Callable[[Doubles], Doubles] | None  # turns weights on these into weights on the stage's inputs
    memory: Memory = field(default_factory=dict)


class Stage(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    follows_shift: ClassVar[bool] = True
    prefers_whole: ClassVar[bool] = False
    whole_only: ClassVar[bool] = False
    uses_root: ClassVar[bool] = False
    by_worker: ClassVar[bool] = False
    copies: ClassVar[bool] = False  # its outputs are new float32 values, four times the inputs' size

    def outputs(self, inputs: int) -> int:
        return inputs

    def apply(
        self, pieces: LocalPieces, start: Floats, f: int, scope: Scope, context: Context, store: Store | None
    ) -> Staged:
        """Without a `store`, the outputs need give nothing but order statistics."""
        raise NotImplementedError

    def bound(self, honest: Honest, f: int) -> tuple[Doubles, Doubles]:
        """How far the mean of the honest outputs can move, and their spread."""
        raise NotImplementedError


def shares_of(weights: Doubles) -> Doubles:
    """Weights that add up to 1, or that stay all zero."""
    return over(weights, total(weights))


def median_of(values: Doubles) -> Doubles:
    """The median along the last axis. It makes far fewer calls than NumPy's own."""
    ordered, count = np.sort(values), values.shape[-1]
    return (ordered[..., (count - 1) // 2] + ordered[..., count // 2]) / 2


def radius_for(lengths: Doubles, setting: float | Literal["auto"]) -> Doubles:
    """One radius for each row of lengths: the one set, or their median."""
    return median_of(lengths) if setting == "auto" else np.full(len(lengths), setting)


def shortening(lengths: Doubles, radius: Doubles) -> Doubles:
    """The factors that shorten (K, m) lengths to at most their (K,) radius."""
    limit = radius[:, None]
    return np.divide(limit, lengths, out=np.ones(lengths.shape), where=lengths > limit)
