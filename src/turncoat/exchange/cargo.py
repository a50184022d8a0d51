"""How whole vectors move among a group: sums to the holders of their slices, and the holders' parts to all.

Between computers they are packed. Within one, that costs more than it saves. The attempt says which holds.
"""

from collections.abc import Callable, Sequence
from functools import cache

import numpy as np

from turncoat.defenses.pieces import Array
from turncoat.exchange.group import Group
from turncoat.kernels.combine import copy
from turncoat.kernels.sums import Integers
from turncoat.ledger.network.parcels import Like, Load, pack_parcels
from turncoat.spec.layout import Bytes

BATCH_VALUES = 1 << 21  # that are made, packed and sent, or unpacked, while the others travel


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
            sent = [np.concatenate(pack_parcels([(part, alike)], [0, len(held)])[0]) for part in sent]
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


def scatter(group: Group, make: Callable[[range], None], arrays: Sequence[Integers], like: Like) -> None:
    """Send each holder its rows of (rows, sets, width) sums, which `make` fills, and get the others' sums.

    The rows are all slices, from the next rank's round to those here, and then those here of each of the
    `others`. The first sums are `like` these, and any further ones like the first.
    """
    others, count = group.others, len(group.held[group.rank])
    borders = np.cumsum([0, *(len(group.held[rank]) for rank in others)]).tolist()
    own = range(borders[-1], borders[-1] + count)
    places = {rank: range(own.stop + k * count, own.stop + (k + 1) * count) for k, rank in enumerate(others)}
    if not group.packs:
        return _scatter_plainly(group, make, arrays, borders, places)

    loads: list[Load] = [(arrays[0], like)]
    loads += [(array, Like(arrays[0][:, 0], np.arange(len(array)))) for array in arrays[1:]]
    sets = sum(array.shape[1] for array in arrays)
    batch = -(-BATCH_VALUES * group.size // (sets * own.stop * arrays[0].shape[2]))
    call, purpose = group.next_call(), f"{sets} sums"
    for first in range(0, len(others), batch):
        cuts = borders[first : first + batch + 1]
        make(range(cuts[0], cuts[-1]))
        for rank, parts in zip(others[first:], pack_parcels(loads, cuts), strict=False):
            group.send(rank, call, parts, (sum(map(len, parts)),), purpose)
    make(own)
    group.balance.catch_up()
    while places:
        arrived = group.receive_some(places, call, purpose, batch)
        group.unpack(arrived, [places.pop(rank) for rank in arrived], loads)
    return None


def _scatter_plainly(
    group: Group,
    make: Callable[[range], None],
    arrays: Sequence[Integers],
    borders: Sequence[int],
    places: dict[int, range],
) -> None:
    calls = list(enumerate(arrays, group.next_call(len(arrays))))
    purpose = f"{sum(array.shape[1] for array in arrays)} sums"
    targets = {
        (call, rank): array[at.start : at.stop] for call, array in calls for rank, at in places.items()
    }
    for (call, rank), target in targets.items():
        group.expect(rank, call, target)
    make(range(borders[-1] + len(group.held[group.rank])))
    for call, array in calls:
        for rank, part in zip(group.others, np.split(array, borders[1:]), strict=False):
            group.send(rank, call, [part], part.shape, purpose)
    for call, _ in calls:
        for rank, arrived in group.receive_some(places, call, purpose, len(places)).items():
            if arrived is not targets[call, rank]:
                copy(arrived, targets[call, rank])
