"""Combines the running statistics of a step's inputs, whatever the defense.

A layer moves by the mean of the changes of the workers who passed it, as it would in PyTorch. No figure
tells an odd client from a poisoned one, so the lab says whose reports come from clean examples.
A defense that weighs by examples has that mean weighted too, as in FedAvg.
Runs of earlier releases keep their rules: `_median` up to 0.6.0, and `layout.attackers` in 0.7.0.
"""

from collections.abc import Iterable, Sequence
from functools import partial
from typing import TYPE_CHECKING

import numpy as np

from turncoat.host.aggregation.far_reports import RARE_REACH, Changes, credible
from turncoat.spec.layout import Bytes, Floats, Layout, Norm
from turncoat.spec.memory import Memory
from turncoat.training.state import MODEL_ROW, STATISTICS

if TYPE_CHECKING:
    from turncoat.exchange.group import Group

VARIANCE_REACH = RARE_REACH  # in spreads of a layer's reports, each taken to be at least 1
MEAN_REACH = VARIANCE_REACH**0.5


def next_statistics(
    layout: Layout, state: Floats, inputs: Iterable[tuple[Bytes, int]], group: "Group | None"
) -> Memory:
    """Their section of the next state. In a `group`, each host gives its inputs that count, with weights."""
    if not layout.statistics:
        return {}
    given = [*inputs]
    reports = np.array([layout.report(data) for data, _ in given], np.float32).reshape(
        -1, 1 + layout.statistics
    )
    changes, is_report = reports[:, 1:], reports[:, 0] == 1
    running = state[MODEL_ROW, -layout.statistics :]
    hosts, rank = (group.size, group.rank) if group else (1, 0)
    if norms := layout.norms:
        shares = [norms[k * len(norms) // hosts : (k + 1) * len(norms) // hosts] for k in range(hosts)]
        sizes = [sum(map(_size, share)) for share in shares]
        changes[~is_report] = np.nan
        weights = np.array([weight for _, weight in given], np.float32)
        parts = [np.column_stack([part, weights]) for part in _cut(changes, sizes)]
        combine = partial(_by_layers, shares[rank], layout.attackers, _cut(running, sizes)[rank])
    else:
        changes = changes[is_report]
        parts, combine = np.array_split(changes, hosts, axis=1), partial(_median)
    if group is None:
        change = combine(parts[0])
    else:
        change = np.concatenate(group.all_gather(combine(np.concatenate(group.all_to_all(parts)))))
    with np.errstate(over="ignore"):
        return {STATISTICS: (running + change).tobytes()}


def _size(norm: Norm) -> int:
    return sum(size for _, size in norm)


def _cut(rows: Floats, sizes: Sequence[int]) -> list[Floats]:
    return np.split(rows, np.cumsum(sizes, dtype=int), axis=-1)[:-1]


def _by_layers(norms: Sequence[Norm], attackers: int, running: Floats, rows: Floats) -> Floats:
    """Each row ends with its weight."""
    sizes = [_size(norm) for norm in norms]
    layers = map(partial(_of_layer, attackers, rows[:, -1]), norms, _cut(running, sizes), _cut(rows, sizes))
    return np.concatenate([np.empty(0, np.float32), *layers])


def _of_layer(attackers: int, weights: Floats, norm: Norm, running: Floats, given: Floats) -> Floats:
    """Its bits do not depend on the rows' order."""
    rows = given[are_finite := np.isfinite(given).all(1)]
    weights = weights[are_finite][rows.any(1)]
    if not len(kept := rows[rows.any(1)].astype(np.float64)):
        return np.zeros(rows.shape[1], np.float32)
    names, sizes = zip(*norm, strict=True)
    kinds, suspects = np.repeat(names, sizes), attackers - (len(given) - len(rows))
    if 0 < 2 * suspects < len(rows):
        tame = _tame(rows, norm)
        kept, suspects = tame, suspects - (len(kept) - len(tame))
    means, variances = kinds == "running_mean", kinds == "running_var"
    if suspects > 0 and means.sum() == variances.sum() > 0:
        before = running[variances].astype(np.float64)
        kept[:, means], kept[:, variances] = credible(kept[:, means], kept[:, variances], before, suspects)
    if (weights == 1).all():  # as in every run that doubts any report
        mean = np.nancumsum(np.sort(kept, axis=0), 0)[-1] / (~np.isnan(kept)).sum(0)
    else:
        mean = np.sort(kept * weights[:, None], axis=0).cumsum(0)[-1] / weights.sum(dtype=np.float64)
    kept.sort(axis=0)
    change = np.where(kinds == "num_batches_tracked", kept[len(kept) // 2], mean)  # a count stays whole
    return np.asarray(change + 0.0, np.float32)  # and a zero has one sign


def _tame(rows: Floats, norm: Norm) -> Changes:
    """The reports of those who passed the layer, within a wide reach.

    All reports set that, since attackers may be all of the few who passed it.
    """
    names, sizes = zip(*norm, strict=True)
    kinds, centre, passed = np.repeat(names, sizes), _median(rows).astype(np.float64), rows.any(1)
    offsets = abs(rows - centre)
    spreads, reach = np.median(offsets, axis=0), np.where(kinds == "running_var", VARIANCE_REACH, MEAN_REACH)
    for name in names:
        reach[kinds == name] *= spreads[kinds == name].max(initial=1)
    near = passed & (offsets <= reach).all(1)
    # A layer whose values all lie beyond the reach must still get there.
    tame: Changes = rows[near if near.any() else passed].clip(centre - reach, centre + reach)
    return tame


def _median(rows: Floats) -> Floats:
    """Its bits do not depend on the rows' order. What is not finite counts as 0."""
    if not len(rows):
        return np.zeros(rows.shape[1], np.float32)
    columns = np.ascontiguousarray(np.where(np.isfinite(rows) & (rows != 0), rows, np.float32(0)).T)
    columns.sort()
    median: Floats = columns[:, (len(rows) - 1) // 2] / 2 + columns[:, len(rows) // 2] / 2
    return median
