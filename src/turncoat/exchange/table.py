"""The first round of the sums exchange, which tells every host all that its first sums need to know."""

from typing import NamedTuple

import numpy as np

from turncoat.defenses.pieces import Array, Doubles
from turncoat.exchange.group import Group, Sections
from turncoat.kernels.sums import Integers


class SumsTable(NamedTuple):
    rows: Doubles  # each input's worker, its host's rank, and its squared distance from the start if noted
    scales: Integers  # as `Rows.summarise_scales` gives them
    side: float  # as in `Foresight`. Hosts that have seen different steps so come to guess alike

    def shared(self, group: Group) -> "SumsTable":
        """That of all members."""
        gathered = group.begin_gather("table", [self.rows, self.scales, np.array([self.side])], _merged)()
        rows, scales, [side] = _merged(gathered)
        return SumsTable(rows.view(float).reshape(-1, 3), scales, side)


def merged_scales(summaries: Integers) -> Integers:
    return np.stack((summaries[:, 0].max(axis=0), summaries[:, 1].sum(axis=0, dtype=np.int32)))


def _merged(tables: list[Sections]) -> list[Array]:
    rows, scales, sides = (np.concatenate(each) for each in zip(*tables, strict=True))
    return [
        rows,
        merged_scales(scales.view(np.int32).reshape(len(tables), 2, -1)),
        sides.view(float).min()[None],
    ]
