"""Combines the running statistics of a step's inputs, whatever the defense.

A layer moves by the mean of the changes of the workers who passed it, as it would in PyTorch. Honest reports
can lie far apart, as for a rare feature, so only those beyond a wide reach of the median are left out. An
input that was made without a pass reports nothing. journal/running-statistics.md has the other designs.
"""

from collections.abc import Iterable, Sequence
from functools import partial
from typing import TYPE_CHECKING

import numpy as np

from turncoat.spec.layout import Bytes, Floats, Layout, Norm
from turncoat.spec.memory import Memory
from turncoat.training.state import MODEL_ROW, STATISTICS

if TYPE_CHECKING:
    from turncoat.exchange.group import Group

MEAN_REACH = 200.0  # in spreads of a layer's reports, each taken to be at least 1
VARIANCE_REACH = MEAN_REACH**2


def next_statistics(layout: Layout, state: Floats, inputs: Iterable[Bytes], group: "Group | None") -> Memory:
    """Their section of the next state. In a `group`, each host gives the admitted inputs that it has."""
    if not layout.statistics:
        return {}
    reports = [report[1:] for report in map(layout.report, inputs) if report[0] == 1]
    changes = np.array(reports, np.float32).reshape(-1, layout.statistics)
    hosts, rank = (group.size, group.rank) if group else (1, 0)
    if norms := layout.norms:
        shares = [norms[k * len(norms) // hosts : (k + 1) * len(norms) // hosts] for k in range(hosts)]
        parts = _cut(changes, [sum(map(_size, share)) for share in shares])
        combine = partial(_by_layers, shares[rank])
    else:
        parts, combine = np.array_split(changes, hosts, axis=1), partial(_median)
    if group is None:
        change = combine(changes)
    else:
        change = np.concatenate(group.all_gather(combine(np.concatenate(group.all_to_all(parts)))))
    with np.errstate(over="ignore"):
        return {STATISTICS: (state[MODEL_ROW, -layout.statistics :] + change).tobytes()}


def _size(norm: Norm) -> int:
    return sum(size for _, size in norm)


def _cut(rows: Floats, sizes: Sequence[int]) -> list[Floats]:
    return np.split(rows, np.cumsum(sizes, dtype=int), axis=1)[:-1]


def _by_layers(norms: Sequence[Norm], rows: Floats) -> Floats:
    layers = map(_of_layer, norms, _cut(rows, [_size(norm) for norm in norms]))
    return np.concatenate([np.empty(0, np.float32), *layers])


def _of_layer(norm: Norm, rows: Floats) -> Floats:
    """Its bits do not depend on the rows' order.

    All reports set the reach, since attackers may be most of the few who passed the layer.
    """
    rows = rows[np.isfinite(rows).all(1)]
    if not (passed := rows.any(1)).any():
        return np.zeros(rows.shape[1], np.float32)
    names, sizes = zip(*norm, strict=True)
    kinds, centre = np.repeat(names, sizes), _median(rows).astype(np.float64)
    offsets = abs(rows - centre)
    spreads, reach = np.median(offsets, axis=0), np.where(kinds == "running_var", VARIANCE_REACH, MEAN_REACH)
    for name in names:
        reach[kinds == name] *= spreads[kinds == name].max(initial=1)
    near = passed & (offsets <= reach).all(1)
    # A layer whose values all lie beyond the reach must still get there.
    kept = np.sort(rows[near] if near.any() else rows[passed].clip(centre - reach, centre + reach), axis=0)
    mean = kept.cumsum(0, np.float64)[-1] / len(kept)
    change = np.where(kinds == "num_batches_tracked", kept[len(kept) // 2], mean)  # a count stays whole
    return np.asarray(change + 0.0, np.float32)  # and a zero has one sign


def _median(rows: Floats) -> Floats:
    """Its bits do not depend on the rows' order. What is not finite counts as 0."""
    if not len(rows):
        return np.zeros(rows.shape[1], np.float32)
    columns = np.ascontiguousarray(np.where(np.isfinite(rows) & (rows != 0), rows, np.float32(0)).T)
    columns.sort()
    median: Floats = columns[:, (len(rows) - 1) // 2] / 2 + columns[:, len(rows) // 2] / 2
    return median
