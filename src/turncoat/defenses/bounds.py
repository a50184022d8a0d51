"""How far an aggregate lies from what the honest inputs would give, beside how far it may.

Only the lab knows which inputs are honest, so only it calls these. They ask of `Pieces` no more than
the sums exchange can answer. Each host measures its own slices, and the parts add up.
"""

import math
from dataclasses import replace

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from turncoat.defenses.defense import Defense
from turncoat.defenses.local import local
from turncoat.defenses.old_sums import MOST_ERROR, median_size
from turncoat.defenses.pieces import Doubles, Pieces, squared_distance, total
from turncoat.defenses.rule import Combined, Honest
from turncoat.defenses.rules.centered_clip import CenteredClip
from turncoat.spec.layout import Floats

# The share of the inputs' size that a bound allows for rounding: of weights, or of results.
ROUNDING = {"int8": 2.0**-11, "float32": 2.0**-20}
GRID_ROUNDING = 2.0**-9  # with room for the chance errors of a single slice
SHORT_ROUNDING = 2.0**-15  # of each value, as a share of the largest in its slice. Twice that at random


class Deviation(Struct, frozen=True, array_like=True):
    """A distance and its bound over some slices. `+` joins those of different slices."""

    squared_distance: float = 0.0
    squared_bound: float = 0.0

    def __add__(self, other: "Deviation") -> "Deviation":
        return Deviation(
            self.squared_distance + other.squared_distance, self.squared_bound + other.squared_bound
        )

    @property
    def distance(self) -> float:
        return math.sqrt(self.squared_distance)

    @property
    def bound(self) -> float | None:
        """None where the defense promises nothing: it has no bound, or there were too many attackers."""
        return math.sqrt(self.squared_bound) if math.isfinite(self.squared_bound) else None


def from_honest_mean(
    defense: Defense,
    pieces: Pieces,
    honest: NDArray[np.int64],
    start: Floats,
    combined: Combined,
    mean: Floats | None = None,
) -> Deviation:
    """The aggregate's distance from the mean of the inputs at the positions `honest` (at least one).

    With that `mean` given, centered clipping needs no pass over the pieces, and other rules one.
    """
    mean = pieces.select(honest).mean(defense.lab_rounding) if mean is None else mean
    if defense.rule.on_inputs:
        return Deviation(math.fsum(squared_distance(combined.aggregate, mean)), math.inf)
    facts, step = _facts(defense, pieces, honest, start, combined, mean)
    bound = _chained_bound(defense, facts, combined)
    rounding = _rounding(defense, pieces, facts, step, combined)
    return _deviation(defense, pieces, combined.aggregate, mean, bound, rounding)


def from_honest_only(
    defense: Defense, pieces: Pieces, honest: NDArray[np.int64], start: Floats, combined: Combined
) -> Deviation:
    """The aggregate's distance from the honest-only aggregate.

    For centered clipping that is the same rule on the honest inputs, from the same start and with the
    same radius, and the bound is 2·δ·L·τ. For any other defense it is the honest mean.
    """
    rule = defense.rule
    if defense.stages or not isinstance(rule, CenteredClip):
        return from_honest_mean(defense, pieces, honest, start, combined)
    assert combined.radius is not None and combined.distances is not None
    selected, known = pieces.select(honest), combined.distances[:, honest]
    alone = rule.clip(selected, start, defense.scope, combined.radius, known=known).aggregate
    facts, step = _facts(defense, pieces, honest, start, combined, selected.mean())
    bound = rule.bound_on_honest_only(facts.bad / facts.inputs, combined.radius)
    rounding = _rounding(defense, pieces, facts, step, combined)
    return _deviation(defense, pieces, combined.aggregate, alone, bound, rounding)


def _facts(
    defense: Defense,
    pieces: Pieces,
    honest: NDArray[np.int64],
    start: Floats,
    combined: Combined,
    mean: Floats,
) -> tuple[Honest, Doubles]:
    """And, if terms are rounded, the length of a vector whose every value is its slice's median scale."""
    norm, offset, step = squared_distance(mean, None), squared_distance(mean, start), np.zeros(len(mean))
    if defense.precision == "grid" and not pieces.layout.group:
        scales = local(pieces).scales.astype(np.float64)
        step = pieces.layout.width * np.maximum(median_size(scales), median_size(scales[:, honest])) ** 2
    measured, counts = np.stack((norm, offset, step), axis=1), (len(pieces), len(pieces) - len(honest))
    if combined.distances is None:
        variance = total(pieces.select(honest).distances(mean)) / len(honest)
        *lengths, step = pieces.decide(defense.scope, np.column_stack((variance, measured)), np.sqrt).T
        return Honest(*counts, *lengths), step
    norm, offset, step = pieces.decide(defense.scope, measured, np.asarray).T
    # This can cancel, but only where the offset dwarfs the spread in the bound too.
    variance = np.maximum(total(combined.distances[:, honest]) / len(honest) - offset, 0)
    return Honest(*counts, *np.sqrt([variance, norm, offset])), np.sqrt(step)


def _chained_bound(defense: Defense, facts: Honest, combined: Combined) -> Doubles:
    """Each stage moves the honest mean, and leaves the rule a new spread to work with."""
    f, moved = defense.assumed(facts.inputs), np.zeros_like(facts.spread)
    for stage in defense.stages:
        shift, spread = stage.bound(facts, f)
        if not np.isfinite(shift).all():
            return shift
        moved = moved + shift
        inputs = stage.outputs(facts.inputs)
        facts = replace(
            facts, inputs=inputs, spread=spread, norm=facts.norm + shift, offset=facts.offset + shift
        )
    return moved + defense.rule.bound(facts, f, combined)


def _share_for_rounding(defense: Defense, pieces: Pieces) -> float:
    return (
        GRID_ROUNDING
        if defense.precision == "grid" and pieces.layout.group > 1
        else ROUNDING[pieces.layout.encoding]
    )


def _rounding(defense: Defense, pieces: Pieces, facts: Honest, step: Doubles, combined: Combined) -> Doubles:
    size = facts.spread + facts.norm + facts.offset
    allowance = _share_for_rounding(defense, pieces) * size
    sums = defense.weighted_sums
    allowance += (sums + 1) * MOST_ERROR * step  # the honest mean's terms are rounded too
    is_biased = f"biased_{defense.precision}" in defense.flaws
    if defense.precision != "short" and not is_biased:
        return allowance
    # No point is longer than the start and a radius for each iteration, and none enlarges an earlier error.
    longest = size if combined.radius is None else size + sums * combined.radius
    each = SHORT_ROUNDING * (1 if is_biased else 2)
    return allowance + sums * each * math.sqrt(pieces.layout.width) * longest


def _deviation(
    defense: Defense, pieces: Pieces, aggregate: Floats, reference: Floats, bound: Doubles, rounding: Doubles
) -> Deviation:
    # What bad inputs pull is rounded too, however small the honest ones are.
    bound = bound + np.maximum(rounding, _share_for_rounding(defense, pieces) * bound)
    share = len(pieces.slices) / pieces.layout.slices if defense.scope == "whole" else 1
    return Deviation(math.fsum(squared_distance(aggregate, reference)), share * math.fsum(bound**2))
