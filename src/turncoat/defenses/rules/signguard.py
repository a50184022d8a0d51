"""SignGuard (Xu, Huang, Song and Lan, 2022).

An input is trusted if its length is near the median, and if its shares of positive, zero and negative
values lie in the largest cluster of those. The result is the mean of the trusted, each shortened to the
median length.
"""

from typing import Annotated, ClassVar

import numpy as np
from msgspec import Meta
from numpy.typing import NDArray

from turncoat.defenses.context import Context
from turncoat.defenses.local import local
from turncoat.defenses.pieces import Doubles, Pieces, Scope, over, total
from turncoat.defenses.rule import Combined, Honest, Rule, median_of, shares_of, shortening
from turncoat.defenses.suspicion import suspected_by_weight
from turncoat.defenses.whole import norms_of
from turncoat.kernels.measures import count_signs, multiply
from turncoat.spec.layout import Floats

MAX_SHIFTS = 300


class SignGuard(Rule, frozen=True):
    whole_only: ClassVar[bool] = True
    follows_shift: ClassVar[bool] = False

    lower: Annotated[float, Meta(ge=0, le=1)] = 0.1
    upper: Annotated[float, Meta(ge=1, le=1e38)] = 3.0
    quantile: Annotated[float, Meta(gt=0, le=1)] = 0.5

    def apply(self, pieces: Pieces, start: Floats, f: int, scope: Scope, context: Context) -> Combined:
        here = local(pieces)
        norms = norms_of(here)[None]
        median = median_of(norms)

        def choose(signs: Doubles) -> Doubles:
            counts = np.column_stack([signs, pieces.layout.size - total(signs)])
            usual = _largest_cluster(over(counts, counts.max(axis=0)), self.quantile)
            trusted = usual & (self.lower * median <= norms[0]) & (norms[0] <= self.upper * median)
            return shares_of(trusted.astype(np.float64)) * shortening(norms, median)

        weights = here.decide_on_totals(lambda: count_signs(here.block), choose)
        return Combined(
            pieces.weighted_sum(weights), weights, median, suspicion=suspected_by_weight(pieces, weights)
        )

    def bound(self, honest: Honest, f: int, combined: Combined) -> Doubles:
        """The result is no longer than the median length, which the honest inputs cap."""
        return 2 * honest.norm + honest.times(honest.median_factor(honest.inputs))


def _largest_cluster(points: Doubles, quantile: float) -> NDArray[np.bool_]:
    """By mean shift with a flat kernel, from every point.

    The bandwidth is the mean distance to the nearest `quantile` of the points. Of modes within it of each
    other the fuller stays, or else the greater, and a point joins the nearest mode within it.
    """
    rank = max(1, int(len(points) * quantile)) - 1
    bandwidth = total(np.partition(_distances(points, points), rank)[:, rank]) / len(points)
    modes = np.unique(points, axis=0)
    for _ in range(MAX_SHIFTS):
        near = (_distances(modes, points) <= bandwidth).astype(np.float64)
        counts = near.sum(axis=1)
        means = over(multiply(near, points.T), counts[:, None]) if bandwidth else modes
        if np.array_equal(shifted := np.unique(means, axis=0), modes):
            break
        modes = shifted
    counts = (_distances(modes, points) <= bandwidth).sum(axis=1)
    modes, centres = modes[np.argsort(counts, kind="stable")[::-1]], []
    while len(modes):
        centres.append(modes[0])
        modes = modes[_distances(modes[:1], modes)[0] > bandwidth]
    distances = _distances(points, np.array(centres))
    labels, is_member = distances.argmin(axis=1), distances.min(axis=1) <= bandwidth
    return np.asarray(is_member & (labels == np.bincount(labels[is_member], minlength=1).argmax()))


def _distances(points: Doubles, others: Doubles) -> Doubles:
    squares = [np.subtract.outer(one, other) ** 2 for one, other in zip(points.T, others.T, strict=True)]
    return np.asarray(np.sqrt(sum(squares)))
