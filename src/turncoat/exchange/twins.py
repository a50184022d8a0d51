"""Brings the holders their slices of an input that many workers have sent, which they add as one term."""

from collections.abc import Callable

import numpy as np

from turncoat.defenses.pieces import Array
from turncoat.exchange.group import Group
from turncoat.kernels.combine import copy
from turncoat.kernels.notebook import Notebook
from turncoat.kernels.sums import checksums
from turncoat.spec.layout import Floats


def fetch_twin(
    group: Group, notebook: Notebook, source: int, slot: int | None, is_everywhere: bool, out: Array
) -> tuple[Floats, Callable[[], None]]:
    """Fill `out` with the slices here. The rank `source` has the input at `slot`, and perhaps so has each.

    Returns their scales, and the check for after their use, which ties them to the source's fingerprints.
    """
    layout, data = notebook.pages.layout, notebook.pages.inputs[slot or 0]
    pieces, scales, cut = layout.pieces(data), layout.scales(data), group.cuts[group.rank]
    part, own, call = pieces[cut], scales[cut].copy(), group.next_call()
    if not is_everywhere and source == group.rank:
        for rank in group.others:
            sent = [each[group.cuts[rank]].reshape(-1).view(np.int8) for each in (scales, pieces)]
            group.send(rank, call, sent, (sum(map(len, sent)),), "twin")
    elif not is_everywhere:
        own, part = np.split(group.receive([source], call, "twin")[0], [own.nbytes])
    copy(part.reshape(out.shape), out)

    def check() -> None:
        given = np.zeros(layout.slices, np.uint64)
        if slot is not None and source == group.rank:
            given = checksums(pieces) + checksums(scales[:, None])
            group.balance.doubt(np.flatnonzero(notebook.changed_slices(slot)))
        group.balance.enter(given, checksums(out) + checksums(own.reshape(len(out), -1)))

    return own.view(np.float32), check
