"""Keeps what a branch's ancestors trained on out of its test set.

An example is known by its values as the model sees them, wherever it lies and whatever its label.
Sound data may hold the same values many times, and so on both sides.
"""

import math
from collections.abc import Callable

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from turncoat.spec.errors import SpecError
from turncoat.spec.seeds import generator
from turncoat.system.watchdog import note_progress
from turncoat.training.data.names import Array, blocks_of
from turncoat.training.data.reading import Fingerprints, Precedent

DEVIATIONS = 4  # by which chance may raise the number of test examples that have a twin in training


def fingerprints(x: Array, as_seen: Callable[[Array], Array]) -> Fingerprints:
    """A multilinear hash. Branches store these, so it must not change."""
    width = math.prod(x.shape[1:])
    factors = np.frombuffer(blake3(b"fingerprints").digest(8 * width), "<u8")
    found = [np.empty(0, np.uint64)]
    for block in blocks_of(x):
        note_progress()
        values = as_seen(block).astype(np.float32, copy=False) + np.float32(0)  # which makes -0 a 0
        words = values.reshape(len(block), width).view(np.uint32)
        found.append((words ^ (words >> 16)).astype(np.uint64) @ factors)
    return np.concatenate(found)


def held_as_before(rows: Fingerprints, usual: NDArray[np.bool_], before: Precedent) -> NDArray[np.bool_]:
    """Known rows stay on their side, and twins are divided as they were. New ones go where `usual` says."""
    order = np.lexsort((generator(0, "twins").permutation(len(rows)), ~usual, rows))
    ranked = rows[order]
    now, trained, tested = (_occurrences(ranked, each) for each in (rows, before.train, before.test))
    wanted = np.minimum(tested, np.round(now * tested / np.maximum(1, trained + tested)))
    held = np.empty_like(usual)
    held[order] = np.arange(len(rows)) - np.searchsorted(ranked, ranked) < wanted
    is_known = np.isin(rows, before.ever_trained) | np.isin(rows, before.test)
    return np.where(is_known, held, usual)


def refuse_trained(
    test_x: Array, as_seen: Callable[[Array], Array], before: Precedent, is_stream: bool, where: str
) -> None:
    """Refuse a test set with more trained examples than the twins in the origin's own explain.

    The windows of a stream of tokens may have been cut at other places, so every shift is tried.
    """
    shifts = range(1, test_x.shape[1]) if is_stream and len(test_x) > 1 else ()
    cuts = [
        test_x,
        *(test_x.ravel()[at : at - test_x.shape[1]].reshape(len(test_x) - 1, -1) for at in shifts),
    ]
    if np.array_equal(fingerprints(test_x, as_seen), before.test):
        return
    twins, then = _trained(before.test, before), len(before.test)
    for shift, cut in enumerate(cuts):
        share = (twins + bool(shift)) / (then + bool(shift))  # among so many cuts, some phrase recurs
        if is_beyond_chance(found := _trained(fingerprints(cut, as_seen), before), len(cut), share, then):
            raise SpecError(
                where,
                f"gives {len(test_x):,} test examples, and the model that this branch inherits has trained "
                f"on {found:,} of them. Keep the origin's test set, or give one of new examples.",
            )


def is_beyond_chance(found: int, among: int, share: float, then: int) -> bool:
    """Whether it is more than the `share` that was found among `then` explains."""
    variance = among * share * (1 - share) * (1 + among / then)
    return found > among * share + DEVIATIONS * math.sqrt(variance)


def _trained(rows: Fingerprints, before: Precedent) -> int:
    known = before.ever_trained  # which is sorted
    return int((known.take(np.searchsorted(known, rows), mode="clip") == rows).sum())


def _occurrences(rows: Fingerprints, among: Fingerprints) -> Array:
    among = np.sort(among)
    return np.searchsorted(among, rows, "right") - np.searchsorted(among, rows)
