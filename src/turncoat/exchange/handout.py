"""Puts what the owners of a host's slices need where they can read it.

On the stripes exchange that is the pieces. On the sums exchange it is every machine's partial sums, and for a
few slices, which are drawn anew in each step, the pieces: so those owners also audit the machines' sums.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

from turncoat.defenses import Pieces
from turncoat.defenses.pieces import Array
from turncoat.spec.layout import Floats
from turncoat.worker.arena import Arena
from turncoat.worker.frames import PiecesWork, Work, for_frame


class Handout(NamedTuple):
    work: Work
    holds: Any  # the blocks that it refers to
    for_others: "Handout | None" = None  # who own the same slice, if it is enough for one to do this


def hand_out_pieces(
    arena: Arena,
    pieces: Pieces,
    start: Floats,
    plans: Sequence[Array],
    first: int,
    matrix: Array,
    rows: Array,
    scales: Floats,
    holds: Any = None,
) -> Handout:
    """`matrix` is that of `PiecesWork`, for the slices from `first` on.

    It, `start` and the `plans` lie in the arena.
    """
    position = first - pieces.slices.start
    cut = slice(position, position + len(scales))
    arrays = (
        start[cut],
        arena.share(pieces.workers),
        arena.share(scales),
        matrix,
        arena.share(rows),
    )
    start_ref, workers, scales_ref, matrix_ref, rows_ref = map(arena.ref, arrays)
    listed, block = for_frame(arena, tuple(map(arena.ref, plans)))
    work = PiecesWork(first, start_ref, workers, scales_ref, matrix_ref, rows_ref, listed)
    return Handout(work, (arrays, plans, block, holds))
