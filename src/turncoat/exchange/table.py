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
        last = group.own_last_sent()
        least = np.array([self.side, last.name, -last.name])
        gathered = group.begin_gather("table", [self.rows, self.scales, least], _merged)()
        rows, scales, [side, lowest, minus_highest] = _merged(gathered)
        group.on_last_sent(last, is_shared=lowest == -minus_highest)
        return SumsTable(rows.view(float).reshape(-1, 3), scales, side)


def merged_scales(summaries: Integers) -> Integers:
    return np.stack((summaries[:, 0].max(axis=0), summaries[:, 1].sum(axis=0, dtype=np.int32)))


def _merged(tables: list[Sections]) -> list[Array]:
    rows, scales, least = (np.concatenate(each) for each in zip(*tables, strict=True))
    return [
        rows,
        merged_scales(scales.view(np.int32).reshape(len(tables), 2, -1)),
        least.view(float).reshape(len(tables), -1).min(axis=0),
    ]
