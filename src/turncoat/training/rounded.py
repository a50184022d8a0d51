"""Keeps a branch from being scored on rows that its origin trained on, and that were rounded anew since.

Their fingerprints differ. But such a row lies far nearer to a trained one than the origin's test rows do.
"""

from pathlib import Path

import numpy as np

from turncoat.spec.errors import SpecError
from turncoat.spec.seeds import generator
from turncoat.system.watchdog import note_progress
from turncoat.training.data.examples import Examples, Scaling
from turncoat.training.data.names import Array
from turncoat.training.data.overlap import fingerprints, is_beyond_chance
from turncoat.training.stored import map_array

SAMPLE, AT_ONCE = 256, 1 << 22  # test rows, and values
NEAR_SHARE, NEARER = 0.1, 4  # rounding is this many times nearer than that share of the origin's test rows
MOST_ROUNDING = 0.05  # of the rows' spread


def refuse_rounded_anew(examples: Examples, origin: Path, where: str) -> None:
    if examples.form.tokens or map_array(origin, "test_x").shape[1:] != examples.test_x.shape[1:]:
        return
    scaling = Scaling(*(map_array(origin, name) for name in Scaling._fields))
    trained, tested = (map_array(origin, name) for name in ("train_x", "test_x"))
    known = np.concatenate([fingerprints(each, scaling.apply) for each in (trained, tested)])
    new = examples.test_x[~np.isin(fingerprints(examples.test_x, examples.scaling.apply), known)]
    if not len(new):
        return
    now, then = _sample(new, examples.scaling), _sample(tested, scaling)
    ours, theirs = np.split(_nearest(np.concatenate([now, then]), trained, scaling), [len(now)])
    most = MOST_ROUNDING * np.linalg.norm(then.std(0))
    apart = theirs[theirs > 0]
    rounding = min(most, np.quantile(apart, NEAR_SHARE) / NEARER) if len(apart) else most
    found, share = int((ours < rounding).sum()), (1 + (theirs < rounding).sum()) / (1 + len(theirs))
    if is_beyond_chance(found, len(ours), share, len(theirs)):
        raise SpecError(
            where,
            "gives test examples that the model which this branch inherits has trained on, but for rounding: "
            f"{found:,} of {len(ours):,} that were tried. Save the origin's rows with the digits they had.",
        )


def _sample(x: Array, scaling: Scaling) -> Array:
    return _rows(x[generator(0, "rounded").permutation(len(x))[:SAMPLE]], scaling)


def _rows(x: Array, scaling: Scaling) -> Array:
    return scaling.apply(x).reshape(len(x), -1).astype(np.float64)


def _nearest(rows: Array, trained: Array, scaling: Scaling) -> Array:
    """How far each row is from the nearest trained one."""
    least, count = np.full(len(rows), np.inf), max(1, AT_ONCE // max(rows.shape))
    for start in range(0, len(trained), count):
        note_progress()
        block = _rows(trained[start : start + count], scaling)
        nearest = block[(np.square(block).sum(1) - 2 * rows @ block.T).argmin(1)]
        least = np.minimum(least, np.linalg.norm(rows - nearest, axis=1))
    return least
