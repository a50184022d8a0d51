"""Which reports on a layer's running statistics count in a run with the flaw `doubted_statistics`.

A channel leaves out the reports that lie far from the others, and so stays about within the honest range.
A rare feature also lies far out, but shows itself: its channel is constant in most batches.
Nothing here depends on the reports' order.
"""

import numpy as np
from numpy.typing import NDArray

Changes = NDArray[np.float64]  # (reports, channels)
Mask = NDArray[np.bool_]

USUAL_REACH = 6.0  # in median absolute deviations, which makes four standard ones
ONE_STEP = 0.5  # of the running variance or deviation: a change that needs no second report
RARE_REACH = 40_000.0  # the most that a rare feature changes a variance by


def credible(means: Changes, variances: Changes, running_var: Changes, suspects: int) -> Changes:
    """The changes of both, stacked, with NaN for those that do not count. Each channel keeps at least one."""
    changes, count = np.stack([means, variances]), len(means)
    kept = np.ones(means.shape, np.bool_)
    if 2 * suspects >= count:
        kept = _near_the_least(means, variances, running_var)
    centre = _median(np.where(kept, changes, np.nan))
    offsets = abs(changes - centre)
    spreads = _median(np.where(kept, offsets, np.nan))
    rank = max(0, count - 1 - suspects)  # what has this rank is no larger than some honest value
    near = kept & (offsets <= np.maximum(USUAL_REACH * spreads, np.sort(offsets, 1)[:, [rank]])).all(0)
    is_constant = (spreads[1] == 0) & (kept.sum(0) > 1)
    rare = _rare(changes - centre, is_constant, rank)
    return np.where(np.where(near.any(0), near, kept), changes, centre + rare)


def _near_the_least(means: Changes, variances: Changes, running_var: Changes) -> Mask:
    """The median may be a poisoned report. But the least change is no larger than an honest one."""
    unit = np.maximum(running_var, np.maximum(np.median(running_var), np.finfo(np.float32).tiny))
    sizes = np.maximum(abs(means) / np.sqrt(unit), variances / unit)
    near: Mask = ~(sizes > ONE_STEP + USUAL_REACH * sizes.min(0))
    return near


def _rare(offsets: Changes, is_constant: Mask, rank: int) -> Changes:
    """The offsets that a few examples of a batch explain, cut to the size of the other rare features."""
    means, variances = offsets
    is_rare = is_constant & (variances > 0) & (means**2 <= variances) & (variances <= RARE_REACH)
    usual = np.sort(np.where(is_rare, variances, 0).max(1))[rank]
    share = np.minimum(1, (USUAL_REACH * usual or RARE_REACH) / np.where(is_rare, variances, np.nan))
    cut: Changes = offsets * share
    return cut


def _median(values: Changes) -> Changes:
    """Over the reports, without NaN."""
    ordered, counts = np.sort(values, 1), (~np.isnan(values)).sum(1, keepdims=True)
    low, high = (np.take_along_axis(ordered, at, 1) for at in ((counts - 1) // 2, counts // 2))
    return (low + high) / 2
