"""How the holders' parts of whole vectors get to all members of a group.

Between computers they are packed. Within one, that costs more than it saves. The attempt says which holds.
"""

from collections.abc import Sequence
from functools import cache

import numpy as np

from turncoat.defenses.pieces import Array
from turncoat.exchange.group import Group
from turncoat.kernels.combine import copy
from turncoat.ledger.network.parcels import Like, pack_parcels
from turncoat.spec.layout import Bytes


class Join:
    """Brings every member each one's (S, width) `parts` for its own slices, and its small `riders`.

    They leave at once. Less travels if all members have the same values that are `like` the whole.
    """

    def __init__(
        self, group: Group, parts: Sequence[Array], like: Array | None, riders: Sequence[Array] = ()
    ) -> None:
        self._group, self._parts, self._like = group, [np.ascontiguousarray(part) for part in parts], like
        self._packs, sent = group.packs, self._parts
        if self._packs:
            alike = self._like_for(held := group.held[group.rank])
            sent = [pack_parcels([(part, alike)], [0, len(held)])[0] for part in sent]
        self._wait = cache(group.begin_gather("join", [*riders, *sent]))
        group.on_joining()

    @property
    def sections(self) -> list[list[Bytes]]:
        """For each rank its riders' bytes, and then its parts'. Waits for them."""
        return self._wait()

    def fill(self, wholes: Sequence[Array]) -> None:
        group = self._group
        for index, (part, whole) in enumerate(zip(self._parts, wholes, strict=True), -len(wholes)):
            copy(part, whole[group.cuts[group.rank]])
            arrived = {rank: self.sections[rank][index] for rank in group.others}
            if self._packs:
                places = [group.held[rank] for rank in group.others]
                group.unpack(arrived, places, [(whole, self._like_for(range(len(whole))))])
            else:
                for rank, data in arrived.items():
                    copy(data, whole[group.cuts[rank]].reshape(-1).view(np.uint8))

    def _like_for(self, slices: range) -> Like | None:
        return None if self._like is None else Like(self._like, np.arange(slices.start, slices.stop))
