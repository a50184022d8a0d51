"""The pieces of inputs that lie partly in a file.

The kernels go slice by slice, which would take a few pages from every input in turn. Distances and integer
sums have the same bits if whole groups of workers are taken one after another, and that reads in order.
"""

from functools import cache
from itertools import pairwise
from typing import Self

import numpy as np

from turncoat.defenses import LocalPieces
from turncoat.defenses.pieces import Doubles, Scope, Summed
from turncoat.defenses.rounding import Rounding, Scales
from turncoat.kernels.sums import add_up
from turncoat.spec.layout import Floats


class PiecesByGroups(LocalPieces):
    batch = 0  # workers, by id: a multiple of a group

    def by(self, batch: int) -> Self:
        self.batch = batch
        return self

    def distances(self, point: Floats | None) -> Doubles:
        return np.concatenate([part.distances(point) for _, part in self._batches()], axis=1)

    def integer_sums(self, weights: Doubles, scope: Scope, sets: int, rounding: Rounding) -> Summed:
        inputs, whole = len(self), self.adding(weights, sets, len(self))
        scales = cache(lambda: Scales(whole.rows.summarise_scales(), inputs))
        known = weights if scope == "whole" else None
        limits = rounding.limits(known, sets, self.groups, scales, whole.largest)
        total = np.zeros((whole.rows.slices, sets, whole.rows.width), np.int32)
        sums = np.empty_like(total)
        for cut, part in self._batches():
            adding = part.adding(weights[:, cut], sets, inputs)
            units, largest = rounding.aim(adding, limits, sums)
            add_up([adding], range(len(sums)))
            total += sums
        return Summed(total[None], units, largest)

    def _batches(self) -> list[tuple[slice, LocalPieces]]:
        plain = LocalPieces.__new__(LocalPieces)
        vars(plain).update(vars(self))
        borders = [0, *(1 + np.flatnonzero(np.diff(self.workers // self.batch))).tolist(), len(self)]
        return [(slice(*ends), plain.select(np.arange(*ends))) for ends in pairwise(borders)]
