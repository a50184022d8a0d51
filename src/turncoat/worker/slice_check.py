"""An owner's side of the combine, when its host has put the pieces of its slice in the arena."""

from dataclasses import replace

import numpy as np

from turncoat.defenses import Defense, LocalPieces
from turncoat.defenses.plans import redo_slice
from turncoat.spec.layout import Floats, Layout, group_for
from turncoat.worker.arena import ArenaView, Ref
from turncoat.worker.frames import PiecesWork, items_of


def combine_slices(
    defense: Defense, layout: Layout, arena: ArenaView, work: PiecesWork, step: int, slices: range
) -> Floats:
    """Their aggregate, flat."""
    cut = slice(slices.start - work.first_slice, slices.stop - work.first_slice)
    rows, matrix = arena.array(work.rows), arena.array(work.matrix)
    by_row = np.empty((len(slices), len(matrix)), np.float32)
    by_row[:, rows] = arena.array(work.scales)[cut]
    values = (matrix[..., : layout.width] if matrix.ndim == 3 else layout.pieces(matrix)).swapaxes(0, 1)[cut]
    layout = replace(layout, group=group_for(layout.workers, defense.flaws))
    pieces = LocalPieces(layout, slices, values, by_row, rows, arena.array(work.workers))
    plans = map(arena.array, items_of(arena, work.plans, list[Ref]))
    return redo_slice(defense, pieces, arena.array(work.start)[cut], step, plans)
