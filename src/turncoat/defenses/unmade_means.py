"""Means of equally large subsets of 8-bit inputs, for a rule that only measures and adds them.

They are never made. A weighted sum of them is one of the inputs. And a mean's squared distance from a point
is that of its members on average, less their *spread*: their average squared distance from that mean.
"""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from turncoat.defenses.local import LocalPieces
from turncoat.defenses.pieces import Array, Doubles, Scope, total
from turncoat.defenses.refining import refined
from turncoat.defenses.rounding import EXACT, Rounding
from turncoat.kernels.combine import Marks, add_within, unpack_subsets
from turncoat.spec.layout import Floats

MOST_SPREAD = 2.0**24  # times the least. Beyond it, taking one off may leave too few digits
MEANS_AT_ONCE = 64  # whose members are unpacked, since every owner does that


def spreads_of(distances: Array, marks: Marks) -> Doubles:
    """From the (m, m) squared distances between inputs. They are NaN if the means have to be made."""
    if distances.dtype == np.float64:
        spreads = add_within(distances, marks) / int(marks[0].sum()) ** 2
        if spreads.max() / MOST_SPREAD < spreads.min():
            return spreads
    return np.full(len(marks), np.nan)


def pulled_to_members(subsets: NDArray[np.uint32], shares: Doubles) -> Doubles:
    """For each of m inputs, the total share of those among the m packed subsets that it is in."""
    pulled = np.empty((0, len(shares)))
    for first in range(0, len(shares), MEANS_AT_ONCE):
        cut = slice(first, first + MEANS_AT_ONCE)
        terms = np.where(unpack_subsets(subsets[:, cut], len(shares)), shares[cut, None], 0)
        pulled = np.vstack([pulled, terms]).sum(axis=0, keepdims=True)
    return np.asarray(pulled[0])


class UnmadeMeans(LocalPieces):
    """Of whole vectors."""

    def __init__(self, inputs: LocalPieces, subsets: NDArray[np.uint32], spreads: Doubles) -> None:
        self.layout, self.slices, self.link = inputs.layout, inputs.slices, inputs.link
        self.workers, self._size = inputs.workers, int(unpack_subsets(subsets[:, :1], len(inputs)).sum())
        self._inputs, self._subsets, self._spreads = inputs, subsets, spreads

    def decide_on_distances(
        self, scope: Scope, point: Callable[[], Floats | None], choose: Callable[[Doubles], Array]
    ) -> Array:
        def choose_from(distances: Doubles) -> Array:
            members = total(np.where(unpack_subsets(self._subsets, len(self)), distances, 0)) / self._size
            return choose(np.maximum(members - self._spreads, 0)[None])

        return self._inputs.decide_on_distances(scope, point, choose_from)

    def weighted_sum(
        self,
        weights: Doubles,
        point: Floats | None = None,
        keep: Doubles | None = None,
        rounding: Rounding = EXACT,
        scope: Scope = "whole",
    ) -> Floats:
        """Large inputs may cancel in a mean, so it is made as finely as its result needs."""
        pulled = pulled_to_members(self._subsets, weights[0] / self._size)[None]

        def add(rounding: Rounding) -> Floats:
            return self._inputs.weighted_sum(pulled, point, keep, rounding)

        return refined(self._inputs, rounding, None, (), add, np.asarray)
