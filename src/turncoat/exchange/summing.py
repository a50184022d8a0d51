"""One host's part in one sum on the sums exchange: its own integers, and the others' for its slices."""

from collections.abc import Sequence

import numpy as np

from turncoat.defenses.pieces import Doubles, Summed
from turncoat.defenses.rounding import Rounding
from turncoat.exchange.group import Group
from turncoat.kernels.combine import copy
from turncoat.kernels.notebook import Notebook
from turncoat.kernels.sums import Adding, Integers, add_up, adding_up, checksums
from turncoat.ledger.network.parcels import Like, Load, pack_parcels
from turncoat.spec.layout import Floats
from turncoat.worker.arena import Arena

BATCH_VALUES = 1 << 23  # that are made, packed and sent, or unpacked, in one pass while the others travel


class Summing:
    def __init__(
        self,
        arena: Arena,
        group: Group,
        notebook: Notebook,
        adding: Adding,
        rounding: Rounding,
        limits: tuple[Doubles, Doubles],
    ) -> None:
        """The machines' sums will arrive in the arena, where the owners can read them."""
        (sets, slices), held = limits[0].shape, group.held[group.rank]
        self._group, self._notebook, self.adding = group, notebook, adding
        self.rows = arena.take((slices + (group.size - 1) * len(held), sets, adding.rows.width), np.int32)
        self.parts = self.rows[slices - len(held) :].reshape(group.size, len(held), sets, -1)
        self._given, self._is_wrong = adding.check_with(notebook.struct)
        self._units, self._largest = rounding.aim(adding, limits, self.rows[:slices], held.stop)

    def use(self) -> Summed:
        group, parts, units = self._group, self.parts, self._units
        cut = group.cuts[group.rank]

        def enter() -> None:
            used = checksums(parts.reshape(group.size * parts.shape[1], -1)).reshape(group.size, -1)
            group.balance.doubt(np.flatnonzero(self._is_wrong))
            group.balance.enter(self._given, used.sum(axis=0, dtype=np.uint64))
            group.balance.enter_copies(checksums(units.T), checksums(units.T[cut]))

        group.balance.check(enter)
        return self.summed()

    def summed(self) -> Summed:
        """Nothing that comes of this counts without `use`."""
        cut = self._group.cuts[self._group.rank]
        return Summed(self.parts, self._units[:, cut], self._largest[:, cut])


def trade(group: Group, summings: Sequence[Summing], start: Floats, earlier: Summing | None) -> None:
    """Make sums of the same inputs in one pass, and exchange them in one round."""
    first, last = summings[0].rows, group.last_sent.sums
    if earlier:
        like = Like(earlier.rows[:, 0], np.arange(len(earlier.rows)))
    elif last is not None and last.shape == first.shape:
        like = Like(last, np.arange(len(last)))
    else:
        here = np.array(group.held[group.rank])
        slices = np.roll(np.arange(len(start)), -1 - here[-1]), np.tile(here, group.size - 1)
        like = Like(start, np.concatenate(slices))
    _scatter(group, [each.adding for each in summings], [each.rows for each in summings], like)
    if not earlier:
        group.keep(sums=first)


def _scatter(group: Group, addings: Sequence[Adding], arrays: Sequence[Integers], like: Like) -> None:
    """Send each holder its rows of the (rows, sets, width) sums that the `addings` fill, and get the others'.

    The rows are all slices, from the next rank's round to those here, and then those here of each of the
    `others`. The first sums are `like` these, and any further ones like the first.
    """
    others, count = group.others, len(group.held[group.rank])
    borders = np.cumsum([0, *(len(group.held[rank]) for rank in others)]).tolist()
    own = range(borders[-1], borders[-1] + count)
    places = {rank: range(own.stop + k * count, own.stop + (k + 1) * count) for k, rank in enumerate(others)}
    if not group.packs:
        return _scatter_plainly(group, addings, arrays, borders, places)

    loads: list[Load] = [(arrays[0], like)]
    loads += [(array, Like(arrays[0][:, 0], np.arange(len(array)))) for array in arrays[1:]]
    sets = sum(array.shape[1] for array in arrays)
    batch = -(-BATCH_VALUES * group.size // (sets * own.stop * arrays[0].shape[2]))
    call, purpose, making = group.next_call(), f"{sets} sums", adding_up(addings)
    for first in range(0, len(others), batch):
        cuts = borders[first : first + batch + 1]
        parcels = pack_parcels(loads, cuts, making, count * (first + batch >= len(others)))
        for rank, parcel in zip(others[first:], parcels, strict=False):
            group.send(rank, call, [parcel], parcel.shape, purpose)
    group.balance.catch_up()
    while places:  # so that little is left to unpack after the last ones
        arrived = group.receive_some(places, call, purpose, min(batch, len(places) - len(places) // 4))
        group.unpack(arrived, [places.pop(rank) for rank in arrived], loads)
    return None


def _scatter_plainly(
    group: Group,
    addings: Sequence[Adding],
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
    add_up(addings, range(borders[-1] + len(group.held[group.rank])))
    for call, array in calls:
        for rank, part in zip(group.others, np.split(array, borders[1:]), strict=False):
            group.send(rank, call, [part], part.shape, purpose)
    for call, _ in calls:
        for rank, arrived in group.receive_some(places, call, purpose, len(places)).items():
            if arrived is not targets[call, rank]:
                copy(arrived, targets[call, rank])
