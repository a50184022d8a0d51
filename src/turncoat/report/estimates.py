"""What a few seeds say about a mean, by Student's t distribution."""

import math
import statistics
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cache

import mpmath

CONFIDENCE = 0.95

BySeed = Mapping[tuple[int, ...], float]


@dataclass(frozen=True)
class Estimate:
    mean: float
    spread: float | None  # the sample standard deviation. None with one seed, or an endless mean
    seeds: int

    @property
    def basis(self) -> str:
        return f"{self.seeds} seed{'s' * (self.seeds != 1)}"

    @property
    def interval(self) -> tuple[float, float] | None:
        """The confidence interval of the mean."""
        if self.spread is None:
            return None
        margin = critical_t(self.seeds - 1) * self.spread / math.sqrt(self.seeds)
        return self.mean - margin, self.mean + margin


def estimate(values: Sequence[float]) -> Estimate | None:
    if not values:
        return None
    spread = statistics.stdev(values) if len(values) > 1 and all(map(math.isfinite, values)) else None
    return Estimate(statistics.fmean(values), spread, len(values))


def paired_difference(ours: BySeed, theirs: BySeed) -> Estimate | None:
    """Over the seeds that both have. A two-sided paired t-test rejects just if its interval leaves out 0."""
    differences = [value - theirs[seed] for seed, value in ours.items() if seed in theirs]
    return estimate(differences) if all(map(math.isfinite, differences)) else None


@cache
def critical_t(freedom: int) -> float:
    """The t beyond which the two tails hold 1 - CONFIDENCE. Its bits are the same on any processor."""
    math_ = mpmath.MPContext()

    def excess(t: float) -> float:
        tails = math_.betainc(freedom / 2, 0.5, 0, freedom / (freedom + t * t), regularized=True)
        return tails - (1 - CONFIDENCE)  # type: ignore[no-any-return]

    return round(float(math_.findroot(excess, (1.9, 13), solver="ridder")), 9)
