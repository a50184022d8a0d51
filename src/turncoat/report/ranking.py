"""Which cell of a table's row is marked best.

It must beat every rival in a paired test over the seeds. To ask that of all needs no correction for many
tests. Counts often differ by the same amount in each of a few seeds, and a spread of 0 passes any test. So
the spread is taken to be at least one count, and a lead of one count is none.
"""

import math
from collections.abc import Sequence
from dataclasses import replace

from turncoat.report.compare import Grid, Measure, Outcome
from turncoat.report.estimates import paired_difference
from turncoat.report.releases import Release

LEAST_LEAD = 1.5  # in grains


def best_cells(grid: Grid, measure: Measure) -> set[tuple[str, str]]:
    whole = {cell: it for cell, it in grid.outcomes(measure).items() if it.estimate and it.whole}
    is_best = {Release.THIS: _is_best, Release.V0_8: _was_best_in_0_8, Release.V0_7: _was_best_in_0_7}
    return {
        cell
        for cell, outcome in whole.items()
        if (others := [it for other, it in whole.items() if other[0] == cell[0] and other != cell])
        and not outcome.is_ruined
        and is_best[grid.reported_by](outcome, others, measure)
    }


def _is_best(outcome: Outcome, others: Sequence[Outcome], measure: Measure) -> bool:
    """Ruined cells are rivals only if there are no others, and only by a measure that shows their ruin."""
    rivals = [it for it in others if not it.is_ruined] or (others if measure.shows_ruin else [])
    is_useless = outcome.has_wreck and not (measure.column and measure.column.ranks)
    return (
        bool(rivals)
        and not is_useless
        and all(_beats(outcome, it, measure, max(outcome.grain, it.grain)) for it in rivals)
    )


def _beats(outcome: Outcome, rival: Outcome, measure: Measure, grain: float) -> bool:
    found = paired_difference(outcome.by_seed, rival.by_seed)
    if found is None or found.spread is None or measure.goodness(found.mean) < LEAST_LEAD * grain:
        return False
    return min(map(measure.goodness, replace(found, spread=max(found.spread, grain)).interval or [0])) > 0


def _was_best_in_0_8(outcome: Outcome, others: Sequence[Outcome], measure: Measure) -> bool:
    rivals = [it for it in others if not it.is_ruined]
    return bool(rivals) and all(_beats(outcome, it, measure, 0.0) for it in rivals)


def _was_best_in_0_7(outcome: Outcome, others: Sequence[Outcome], measure: Measure) -> bool:
    own, *means = (it.estimate.mean for it in (outcome, *others) if it.estimate and not it.is_ruined)
    return math.isfinite(own) and all(
        measure.rank(own) >= measure.rank(it) for it in means if math.isfinite(it)
    )
