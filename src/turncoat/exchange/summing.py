"""One host's part in one sum on the sums exchange: its own integers, and the others' for its slices."""

from collections.abc import Sequence
from functools import partial

import numpy as np

from turncoat.defenses.pieces import Doubles, Summed
from turncoat.defenses.rounding import Rounding
from turncoat.exchange.cargo import scatter
from turncoat.exchange.group import Group
from turncoat.kernels.notebook import Notebook
from turncoat.kernels.sums import Adding, add_up, checksums
from turncoat.ledger.network.parcels import Like
from turncoat.spec.layout import Floats
from turncoat.worker.arena import Arena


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
        return Summed(parts, units[:, cut], self._largest[:, cut])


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
    scatter(
        group, partial(add_up, [each.adding for each in summings]), [each.rows for each in summings], like
    )
    if not earlier:
        group.keep(sums=first)
