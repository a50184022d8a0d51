"""How the holders' parts of whole vectors get to all members of a group.

Between computers they are packed. Within one, that costs more than it saves. The attempt says which holds.
"""

from collections.abc import Callable, Sequence
from functools import cache
from typing import Self

import numpy as np

from turncoat.defenses.pieces import Array
from turncoat.exchange.group import Group, Sections
from turncoat.kernels.combine import copy
from turncoat.ledger.network.parcels import Like, pack_parcels


class Join:
    """Brings every member each one's (S, width) `parts` for its own slices, and its small `riders`.

    Less travels if all members have the same values that are `like` the whole.
    """

    _wait: Callable[[], list[Sections]]

    def __init__(
        self, group: Group, parts: Sequence[Array], like: Array | None, riders: Sequence[Array] = ()
    ) -> None:
        self._group, self._parts, self._like = group, [np.ascontiguousarray(part) for part in parts], like
        self._packs, sent = group.packs, self._parts
        if self._packs:
            alike = self._like_for(held := group.held[group.rank])
            sent = [pack_parcels([(part, alike)], [0, len(held)])[0] for part in sent]
        self._sent, self._cut = [*riders, *sent], slice(0)

    def send(self, *others: "Join") -> Self:
        """The `others` travel in the same frames."""
        joins, arrays = list[Join]((self, *others)), list[Array]()
        for join in joins:
            join._cut = slice(len(arrays), len(arrays) + len(join._sent))
            arrays += join._sent
        wait = cache(self._group.begin_gather(f"{len(joins)} joins" if others else "join", arrays))
        for join in joins:
            join._wait = wait
        self._group.on_joining()
        return self

    @property
    def sections(self) -> list[Sections]:
        """For each rank its riders' bytes, and then its parts'. Waits for them."""
        return [each[self._cut] for each in self._wait()]

    def fill(self, wholes: Sequence[Array]) -> None:
        group, sections = self._group, self.sections
        for index, (part, whole) in enumerate(zip(self._parts, wholes, strict=True), -len(wholes)):
            copy(part, whole[group.cuts[group.rank]])
            arrived = {rank: sections[rank][index] for rank in group.others}
            if self._packs:
                places = [group.held[rank] for rank in group.others]
                group.unpack(arrived, places, [(whole, self._like_for(range(len(whole))))])
            else:
                for rank, data in arrived.items():
                    copy(data, whole[group.cuts[rank]].reshape(-1).view(np.uint8))

    def _like_for(self, slices: range) -> Like | None:
        return None if self._like is None else Like(self._like, np.arange(slices.start, slices.stop))
