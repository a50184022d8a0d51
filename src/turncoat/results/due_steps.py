"""Which steps are scored on the test set. They follow from the run alone, never from a clock."""

from collections.abc import Collection, Iterable

from turncoat.spec.schema import Spec

FEWEST_POINTS, MOST_POINTS = 10, 200  # of a curve by default, before rounding
TRAINED_PER_TESTED = 10  # examples. A gradient costs over three forward passes, so scoring adds about 3%
ROUND_PERIODS: list[int] = [digit * 10**power for power in range(7) for digit in (1, 2, 5)]


def default_period(spec: Spec, test_count: int) -> int:
    """Steps between evaluations. It is a round number, so that the curves of different runs share steps."""
    affordable = TRAINED_PER_TESTED * test_count / (spec.drawn * spec.data.batch)
    return _rounded(min(spec.steps / FEWEST_POINTS, max(spec.steps / MOST_POINTS, affordable)))


def is_due(spec: Spec, planters: Collection[int], test_count: int, step: int) -> bool:
    if spec.evaluate_every:
        return step % spec.evaluate_every == 0
    is_after_an_end = any(counts_for_lifespan(spec, end, step) for end in followed_ends(spec, planters))
    return step == 1 or step % default_period(spec, test_count) == 0 or is_after_an_end


def followed_ends(spec: Spec, planters: Iterable[int]) -> set[int]:
    """The last steps of backdoors, after which a lifespan has evaluations of its own."""
    if spec.evaluate_every or "loose_lifespan" in spec.flaws:
        return set()
    return {end for at in planters if (end := spec.attack[at].to_step)}


def counts_for_lifespan(spec: Spec, end: int, step: int) -> bool:
    """This does not depend on `steps`, so that an extended run has the lifespan of one made at once."""
    age = step - end
    return age > 0 and (step % spec.evaluate_every if spec.evaluate_every else age % period_at(age)) == 0


def period_at(age: int) -> int:
    """Between the evaluations of a backdoor whose attack ended so many steps ago."""
    return _rounded(age / FEWEST_POINTS)


def _rounded(wanted: float) -> int:
    return max(period for period in ROUND_PERIODS if period <= max(1, wanted))
