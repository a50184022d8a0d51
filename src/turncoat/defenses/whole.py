"""Figures and values of whole inputs, whose slices may lie on many hosts. Each is an exchange among those."""

from collections.abc import Callable, Sequence
from functools import cache, partial

import numpy as np
from numpy.typing import NDArray

from turncoat.defenses.local import LocalPieces, each_of
from turncoat.defenses.pieces import Array, Doubles, over
from turncoat.kernels import measures
from turncoat.kernels.combine import Block
from turncoat.spec.layout import Bytes, Floats
from turncoat.spec.memory import Take


def decide_on_columns(
    pieces: LocalPieces,
    columns: Callable[[], NDArray[np.int64]],
    choose: Callable[[Floats], Array],
    copies: int = 1,
) -> list[Array]:
    """`Pieces.collect`, with `choose` of the (m, count) values at these coordinates of the vector."""
    ordered = cache(lambda: np.unique(columns(), return_inverse=True))
    first, end = (index * pieces.layout.width for index in (pieces.slices.start, pieces.slices.stop))

    def part() -> Floats:
        wanted = ordered()[0]
        return measures.pick_columns(pieces.block, wanted[(first <= wanted) & (wanted < end)] - first)

    return pieces.collect(part, lambda parts: choose(np.hstack(parts).take(ordered()[1], axis=1)), copies)


def decide_on_rows(
    pieces: LocalPieces, choose: Callable[[Callable[[Take], Floats]], Array], copies: int = 1
) -> list[Array]:
    """`Pieces.collect`, with `choose` of what decodes the (m, d) inputs. They travel as they are encoded."""
    block, layout = pieces.block, pieces.layout
    if pieces.link is None:
        return [choose(partial(_side_by_side, [block], layout.size)) for _ in range(copies)]
    piece = np.dtype([("scale", np.float64), ("values", block.values.dtype, layout.width)])

    def part() -> Bytes:
        packed = np.empty((block.slices, block.rows), piece)
        packed["scale"] = block.scales
        pieces.each_slice(lambda index: np.copyto(packed["values"][index], block.values[index, block.slots]))
        return packed.view(np.uint8)

    def choose_from(parts: Sequence[Bytes]) -> Array:
        packed = [each.view(piece) for each in parts]
        blocks = [Block(each["values"], np.arange(len(pieces)), each["scale"]) for each in packed]
        return choose(partial(_side_by_side, blocks, layout.size))

    return pieces.collect(part, choose_from, copies)


def norms_of(pieces: LocalPieces) -> Doubles:
    """(m,): the whole inputs' lengths."""
    return pieces.decide_on_totals(lambda: pieces.distances(None), np.sqrt)


def distances_of(pieces: LocalPieces, fine: bool = False) -> Doubles:
    """(m, m): the squared distances between whole inputs."""
    return np.asarray(pieces.decide_on_pairs("whole", np.asarray, fine)[0])


def cosines_of(pieces: LocalPieces, norms: Doubles | None = None) -> Doubles:
    """(m, m), and 0 for an input of zeros. Brought to one length first, no input drowns another."""
    norms = norms_of(pieces) if norms is None else norms
    distances = distances_of(pieces.scaled(over(np.ones(len(pieces)), norms)[None]))
    return np.where(np.outer(norms > 0, norms > 0), 1 - distances / 2, 0)


def products_with(pieces: LocalPieces, vector: Callable[[], Floats]) -> tuple[Doubles, float]:
    """The whole inputs' (m,) inner products with a vector, and its length."""

    def measure() -> Doubles:
        point = pieces.slices_of(vector())
        alone = Block(point[:, None], np.zeros(1, np.int64), np.ones((len(point), 1)))
        return np.hstack([measures.products(block, point) for block in (pieces.block, alone)])

    totals = pieces.decide_on_totals(measure, np.asarray)
    return totals[:-1], float(np.sqrt(totals[-1]))


def _side_by_side(blocks: Sequence[Block], size: int, take: Take) -> Floats:
    """(m, size): the values of consecutive blocks."""
    slices = [(block, index) for block in blocks for index in range(block.slices)]
    rows, width = take((blocks[0].rows, size), np.float32), blocks[0].width

    def fill(at: int) -> None:
        part, (block, index) = rows[:, at * width : (at + 1) * width], slices[at]
        part[...] = block.decode(index)[:, : part.shape[1]]

    each_of(fill, range(-(-size // width)))
    return rows
