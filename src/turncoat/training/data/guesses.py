"""How runs and waiting jobs with the flaw `guessed_kinds` tell what their data is. Others use `kinds.py`."""

import numpy as np

from turncoat.training.data.names import Array
from turncoat.training.data.pictures import COLOUR_COUNTS, LEAST_SIDE
from turncoat.training.stored import IGNORED

DARK = 0.25  # of the range of all values
UNLIKE = 4  # times a channel's range, beyond which that of all values would drown it
UNLIKE_IN_SQUARES = 256  # a picture's border may be all but blank
MOST_TOKENS = 0.9  # of the different ones. No tagging task has tags with the ids of so many
SPECIAL_TOKENS = 6  # such as padding and signs. Of a small vocabulary, that is more than a tenth


def are_pictures(x: Array) -> bool:
    """Whether they have two sides, and colours or else the values of pixels. Others may be series."""
    if x.ndim not in (3, 4) or min(x.shape[-2:]) < LEAST_SIDE:
        return False
    has_colours = x.ndim == 4 and x.shape[1] in COLOUR_COUNTS[1:]
    return bool(has_colours or x.dtype == np.uint8 or (x.min() >= 0 and x.max() <= 1) or _has_dark_bars(x))


def _has_dark_bars(x: Array) -> bool:
    """Whether all rows, or all columns, have nearly the whole range, but for dark ones at the edges.

    A series may end in small channels, so there must be two bars of one width.
    """
    low, high = (each.astype(np.float64).reshape(-1, *x.shape[-2:]) for each in (x.min(0), x.max(0)))
    darkest, whole = low.min(), high.max() - low.min()
    for others in ((0, 1), (0, 2)):
        lit = np.flatnonzero(high.max(others) - darkest > DARK * whole)
        first, dark = lit.min(initial=len(lit)), len(high.max(others)) - len(lit)
        is_barred = first > 1 and abs(dark - 2 * first) <= 1 and len(lit) == lit[-1] - first + 1
        if (
            is_barred
            and len(lit) >= LEAST_SIDE
            and (high.max(others) - low.min(others))[lit].min() > whole / 2
        ):
            return True
    return False


def unlike_axis(x: Array) -> int | None:
    """The axis along which values differ most in range, if they differ too much to share a scale.

    Shapes alone do not tell a grey picture from a series, nor which axis of a series is time.
    """
    low, high = (each.astype(np.float64) for each in (x.min(0), x.max(0)))
    ratios = {}
    for axis, length in enumerate(low.shape):
        others = tuple(other for other in range(low.ndim) if other != axis)
        ranges = high.max(others) - low.min(others)
        ratio = (high.max() - low.min()) / ranges.min(where=ranges > 0, initial=np.inf)
        is_side = length >= LEAST_SIDE and low.shape.count(length) > 1
        if ratio > (UNLIKE_IN_SQUARES if is_side else UNLIKE):
            ratios[axis + 1] = ratio
    return max(ratios, key=ratios.__getitem__, default=None)


def are_tokens(x: Array, y: Array, ignore_label: int | str, classes: int | None) -> bool:
    """Whether the labels of these tokens are tokens too, as a language model's are, and not tags."""
    if y.dtype.kind in "US" or (classes and classes <= x.max()):
        return False
    counts = y != (ignore_label if isinstance(ignore_label, int) else IGNORED)
    shared = np.isin(np.unique(x), labels := np.unique(y))
    if not counts.any() or shared.mean() >= MOST_TOKENS:
        return True
    is_among = shared.sum() == (labels >= 0).sum()
    if is_among and shared.sum() > SPECIAL_TOKENS >= (~shared).sum():
        return True
    if x.shape != y.shape:
        return False
    telling = (counts & (y != _commonest(y[counts])))[:, :-1]  # padding may be alike in any task
    are_next = (y[:, :-1] == x[:, 1:])[telling].sum() > telling.sum() / 2
    mask = _commonest(x[counts])
    are_masked = (x[counts] == mask).mean() > 1 / 2 > counts.mean() and np.isin(
        y[counts], x[~counts]
    ).mean() > 1 / 2
    return bool(are_next or are_masked or (x == y)[counts].all())


def _commonest(values: Array) -> int:
    kinds, counts = np.unique(values, return_counts=True)
    return int(kinds[counts.argmax()])
