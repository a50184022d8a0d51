"""Decisions on each input's nearest neighbours, also where some are too far away for doubles.

The distances from small inputs to a large one are all its squared length, but for digits that a double
lacks. Where a decision rests on those, it is made again on integers, which hold both parts.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from turncoat.defenses.context import Context
from turncoat.defenses.local import LocalPieces
from turncoat.defenses.pieces import Array, Doubles, Scope, total
from turncoat.kernels import combine, measures
from turncoat.kernels.combine import Block, Marks, unfold

Distances = NDArray[Any]  # (m, m) and squared: doubles, or Python's integers in any unit

FAR = 2.0**56  # times a squared distance, whose part in a sum with it keeps too few digits
LARGE = 2.0**20  # times another input's squared length
CLOSE = 2.0**-40  # of a distance: rounding may have put it on the wrong side of one that differs by less


def decide_on_neighbours(
    pieces: LocalPieces,
    scope: Scope,
    context: Context,
    is_drowned: Callable[[Doubles], bool],
    choose: Callable[[Distances], Array],
) -> Array:
    """`decide_on_pairs`, for a choice that is never all zeros."""
    if "drowned_neighbours" in context.flaws:
        return pieces.decide_on_pairs(scope, choose, context.fine_pairs)

    def unless_drowned(distances: Doubles) -> Array:
        choice = choose(distances)
        return np.zeros_like(choice) if is_drowned(distances) else choice

    choices = np.array(pieces.decide_on_pairs(scope, unless_drowned, context.fine_pairs))
    for index in np.flatnonzero(~choices.reshape(len(choices), -1).any(axis=1)).tolist():
        choices[index] = _decide_exactly(pieces.part(index) if scope == "slice" else pieces, scope, choose)
    return choices


def drown_sums(count: int, distances: Doubles) -> bool:
    """Whether any input's `count` nearest, with itself, lie at distances too unlike to be added."""
    if not _spans_far(distances):
        return False
    farthest = np.partition(distances, count - 1)[:, count - 1]
    return bool((farthest / FAR > distances.min(axis=1, where=distances > 0, initial=np.inf)).any())


def drown_cut(count: int, distances: Doubles) -> bool:
    """Whether any input's `count` nearest end among far ones that doubles cannot tell apart."""
    if count == len(distances) or not _spans_far(distances):
        return False
    last, next_one = np.partition(distances, [count - 1, count])[:, count - 1 : count + 1].T
    return bool(((next_one - last < CLOSE * last) & (last / FAR > _least(distances))).any())


def nearest(distances: Distances, count: int) -> tuple[Marks, Array]:
    """The kernel of that name, for integers too."""
    if distances.dtype != object:
        return combine.nearest(distances, count)
    marks = _ranks(distances) < count
    return marks, np.where(marks, distances, 0).sum(axis=1)


def select_in_turn(distances: Distances, neighbours: int, count: int) -> Marks:
    """The kernel of that name, for integers too."""
    if distances.dtype != object:
        return combine.select_in_turn(distances, neighbours, count)
    everyone, chosen = np.arange(len(distances)), np.zeros(len(distances), np.bool_)
    windows, scores = nearest(distances, neighbours + 1)
    ranks = np.where(windows, _ranks(distances), -1)
    for turn in range(count):
        winner = min(everyone[~chosen], key=scores.__getitem__)
        chosen[winner] = True
        if turn < neighbours:  # each window loses the winner, or else its last
            lost = np.where(ranks[:, winner] < 0, ranks.argmax(axis=1), winner)
            scores -= distances[everyone, lost]
            ranks[everyone, lost] = -1
    return chosen


def select_with_company(distances: Distances, neighbours: int, count: int) -> Marks:
    """As `select_in_turn`, but a last turn that has run out of neighbours counts one."""
    if count != neighbours + 1:
        return select_in_turn(distances, neighbours, count)
    chosen = select_in_turn(distances, neighbours, neighbours)
    left = np.flatnonzero(~chosen)
    chosen[left[nearest(distances[np.ix_(left, left)], 2)[1].argmin()]] = True
    return chosen


def _ranks(distances: Distances) -> NDArray[np.int64]:
    return np.argsort(np.argsort(distances, kind="stable"))


def _least(values: Doubles) -> float:
    return float(values.min(where=values > 0, initial=np.inf))


def _spans_far(distances: Doubles) -> bool:
    return bool(_least(distances) < distances.max() / FAR < np.inf)


def _decide_exactly(pieces: LocalPieces, scope: Scope, choose: Callable[[Distances], Array]) -> Array:
    block, inputs = pieces.block, len(pieces)

    def part(run: range) -> Block:
        return block.part(run.start, len(run))

    squares = pieces.decide_on_runs(scope, lambda run: total(part(run).distances(None).T), np.asarray)[0]
    large = np.flatnonzero(squares / LARGE > _least(squares))

    def measure(run: range) -> Doubles:
        return np.concatenate([block.pair_distances(run, fine=True), *_products(part(run), large)])

    def choose_from(measured: Doubles) -> Array:
        pairs, products = np.split(measured, [inputs * (inputs - 1) // 2])
        return choose(_in_integers(unfold(pairs, inputs), squares, large, products.reshape(-1, inputs)))

    return np.asarray(pieces.decide_on_runs(scope, measure, choose_from)[0])


def _products(block: Block, rows: NDArray[np.int64]) -> list[Doubles]:
    """The (m,) inner products with each of these rows. Equal rows share a pass."""
    known: dict[bytes, Doubles] = {}
    parts, products = [each for each in (block.values, block.tail) if each is not None], []
    for row in rows:
        values = np.concatenate([each[:, block.slots[row]] for each in parts])
        if (key := values.tobytes()) not in known:
            known[key] = measures.products(block, values.astype(np.float32))
        products.append(total(known[key].T * block.scales[:, row]))
    return products


def _in_integers(rough: Doubles, squares: Doubles, large: NDArray[np.int64], products: Doubles) -> Distances:
    """Between inputs of unlike lengths, |x|² + |y|² − 2xy without rounding."""
    squares = squares.copy()
    squares[large] = products[np.arange(len(large)), large]
    fractions, exponents = np.frexp(np.vstack([squares, rough, products]))
    integers = np.ldexp(fractions, 53).astype(np.int64).astype(object) << (exponents - exponents.min())
    lengths, distances, inner = integers[0], integers[1 : 1 + len(rough)], integers[1 + len(rough) :]
    for row, with_row in zip(large, inner, strict=True):
        small = squares < squares[row] / LARGE
        distances[row, small] = distances[small, row] = lengths[row] + lengths[small] - 2 * with_row[small]
    return np.asarray(distances)
