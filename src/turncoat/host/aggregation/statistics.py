"""Combines the running statistics of a step's inputs, whatever the defense.

Each value moves by the median of the changes that the inputs report. So while most reports are honest, it
ends between two values that honest workers have reached. An input that was made without a pass through
the model reports nothing. journal/running-statistics.md has the other designs.
"""

from collections.abc import Iterable
from typing import TYPE_CHECKING

import numpy as np

from turncoat.spec.layout import Bytes, Floats, Layout
from turncoat.spec.memory import Memory
from turncoat.training.state import MODEL_ROW, STATISTICS

if TYPE_CHECKING:
    from turncoat.exchange.group import Group


def next_statistics(layout: Layout, state: Floats, inputs: Iterable[Bytes], group: "Group | None") -> Memory:
    """Their section of the next state. In a `group`, each host gives the admitted inputs that it has."""
    if not layout.statistics:
        return {}
    reports = [report[1:] for report in map(layout.report, inputs) if report[0] == 1]
    changes = np.array(reports, np.float32).reshape(-1, layout.statistics)
    if group is None:
        change = _median(changes)
    else:
        columns = np.concatenate(group.all_to_all(np.array_split(changes, group.size, axis=1)))
        change = np.concatenate(group.all_gather(_median(columns)))
    with np.errstate(over="ignore"):
        return {STATISTICS: (state[MODEL_ROW, -layout.statistics :] + change).tobytes()}


def _median(rows: Floats) -> Floats:
    """Its bits do not depend on the rows' order. What is not finite counts as 0."""
    if not len(rows):
        return np.zeros(rows.shape[1], np.float32)
    columns = np.ascontiguousarray(np.where(np.isfinite(rows) & (rows != 0), rows, np.float32(0)).T)
    columns.sort()
    median: Floats = columns[:, (len(rows) - 1) // 2] / 2 + columns[:, len(rows) // 2] / 2
    return median
