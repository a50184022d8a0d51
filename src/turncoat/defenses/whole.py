"""Figures and values of whole inputs, whose slices may lie on many hosts. Each is an exchange among those."""

import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from functools import cache, partial

import numpy as np
from numpy.typing import NDArray

from turncoat.defenses.local import LocalPieces, each_of
from turncoat.defenses.pieces import Array, Doubles, over
from turncoat.kernels import measures
from turncoat.kernels.combine import Block
from turncoat.kernels.parallel import thread_count
from turncoat.spec.layout import Bytes, Floats
from turncoat.spec.memory import Take

VALUES_WORTH_A_THREAD = 1 << 22

Decode = Callable[[Take], Floats]
Source = tuple[Array, NDArray[np.int64], Doubles]  # as in a `Block`: values, slots and scales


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


def decide_on_rows(pieces: LocalPieces, choose: Callable[[Decode, bool], Array]) -> list[Array]:
    """Two choices, made side by side. `choose` gets what decodes the (m, d) inputs, and whether it is second.

    The inputs travel as they are encoded, and equal ones once.
    """
    block, layout = pieces.block, pieces.layout

    @cache
    def both() -> list[Array]:
        runs = zip((block.values, block.tail), np.split(block.scales, [len(block.values)]), strict=True)
        sources = [(values, block.slots, scales) for values, scales in runs if values is not None]
        choice = partial(choose, partial(_decoded, sources, layout.size))
        if thread_count() < 2 or len(pieces) * layout.size < VALUES_WORTH_A_THREAD:
            return [choice(False), choice(True)]
        second: Future[Array] = Future()
        threading.Thread(target=_fulfil, args=(second, partial(choice, True)), daemon=True).start()
        return [choice(False), second.result()]

    if len(pieces.slices) == layout.slices:
        return pieces.collect(lambda: np.zeros(1), lambda _: both().pop(0), 2)

    def part() -> Bytes:
        """How many slices and distinct inputs, each input's place among those, the scales and the values."""
        slots, places = np.unique(block.slots, return_inverse=True)
        head = np.concatenate([[block.slices, len(slots)], places, block.scales.ravel().view(np.int64)])
        packed = np.empty(head.nbytes + len(slots) * block.slices * block.values[0, 0].nbytes, np.uint8)
        packed[: head.nbytes] = head.view(np.uint8)
        values = unpacked(packed)[0]
        each_of(lambda at: np.copyto(values[:, at], block.values[:, slots[at]]), range(len(slots)))
        return packed

    def unpacked(packed: Bytes) -> Source:
        (slices, distinct), count = packed[:16].view(np.int64), len(pieces)
        places, scales, values = np.split(packed[16:], [8 * count, 8 * count * (1 + slices)])
        values = values.view(block.values.dtype).reshape(distinct, slices, layout.width).swapaxes(0, 1)
        return values, places.view(np.int64), scales.view(np.float64).reshape(slices, count)

    def choose_from(parts: Sequence[Bytes]) -> Array:
        is_second = pieces.slices.stop < layout.slices  # the last holder makes the first
        return choose(partial(_decoded, list(map(unpacked, parts)), layout.size), is_second)

    return pieces.collect(part, choose_from, 2)


def norms_of(pieces: LocalPieces) -> Doubles:
    """(m,): the whole inputs' lengths."""
    return pieces.decide_on_totals(lambda: pieces.distances(None), np.sqrt)


def distances_of(pieces: LocalPieces, fine: bool = False) -> Doubles:
    """(m, m): the squared distances between whole inputs."""
    return np.asarray(pieces.decide_on_pairs("whole", np.asarray, fine)[0])


def cosines_of(
    pieces: LocalPieces, norms: Doubles | None = None, then: Callable[[Doubles], Doubles] = np.asarray
) -> Doubles:
    """(m, m), and 0 for an input of zeros. Brought to one length first, no input drowns another.

    The result is what `then` makes of them. Owners are told it, or each would make an (m, m) of its own.
    """
    norms = norms_of(pieces) if norms is None else norms

    def from_distances(distances: Doubles) -> Doubles:
        return then(np.where(np.outer(norms > 0, norms > 0), 1 - distances / 2, 0))

    alike = pieces.scaled(over(np.ones(len(pieces)), norms)[None])
    return np.asarray(alike.decide_on_pairs("whole", from_distances, fine=False)[0])


def products_with(pieces: LocalPieces, vector: Callable[[], Floats]) -> tuple[Doubles, float]:
    """The whole inputs' (m,) inner products with a vector, and its length."""

    def measure() -> Doubles:
        point = pieces.slices_of(vector())
        alone = Block(point[:, None], np.zeros(1, np.int64), np.ones((len(point), 1)))
        return np.hstack([measures.products(block, point) for block in (pieces.block, alone)])

    totals = pieces.decide_on_totals(measure, np.asarray)
    return totals[:-1], float(np.sqrt(totals[-1]))


def _decoded(sources: Sequence[Source], size: int, take: Take) -> Floats:
    """(m, size): the values of consecutive runs of slices, each decoded where it belongs."""
    rows, width = take((len(sources[0][1]), size), np.float32), sources[0][0].shape[2]

    def fill(row: int) -> None:
        left = rows[row]
        for values, slots, scales in sources:
            full = min(len(values), len(left) // width)
            # A block of one slice, whose rows are this input's pieces.
            pieces, factors = values[None, :, slots[row]], scales[None, :, row]
            filled, left = left[: full * width], left[full * width :]
            if full:
                Block(pieces, np.arange(full), factors[:, :full]).decode(0, partial(_itself, filled))
            if full < len(values):
                left[:] = Block(pieces, np.array([full]), factors[:, [full]]).decode(0)[0, : len(left)]
                return

    each_of(fill, range(len(rows)))
    return rows


def _fulfil(future: Future[Array], work: Callable[[], Array]) -> None:
    """For a daemon thread. An executor's would hold up Ctrl-C until a plug-in has returned."""
    try:
        future.set_result(work())
    except BaseException as error:
        future.set_exception(error)


def _itself(room: Floats, *_: object) -> Floats:
    return room
