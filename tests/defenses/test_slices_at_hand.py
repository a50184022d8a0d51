"""A slice has the same bits for one who holds all slices, a few, or that one alone."""

from dataclasses import replace

import numpy as np
import pytest

from tests.defenses.made import TABLES, all_of, defense_of, encoded, gaussian_rows, holding, label
from turncoat.defenses import combine
from turncoat.defenses.plans import Planning, redo_slice
from turncoat.spec.layout import ALIGN, group_for

SLICES = 12
MORE = [
    {"name": "multi_krum", "keep": 1},
    {"name": "krum", "before": ["arc"]},
    {"name": "krum", "before": ["nnm"]},
    {"name": "geometric_median", "tolerance": 0.8},
    {"name": "geometric_median", "iterations": 40, "start": "previous", "tolerance": 0.1},
]


def unlike_slices(workers):
    """In some a quarter or most of the inputs are equal, or nearly so, or huge. In one all are zero."""
    rows = gaussian_rows(workers, SLICES * ALIGN, workers).reshape(workers, SLICES, ALIGN)
    few, most = slice(workers // 4), slice(2 * workers // 3)
    rows[few, 1], rows[most, 2], rows[:, 3] = rows[:, 1].mean(axis=0), rows[0, 2], 0
    rows[few, 4:7] = rows[:, 4:7].mean(axis=0) + rows[few, 4:7] * [[1e-1], [1e-2], [1e-6]]
    rows[few, 7:10] *= [[1e-30], [1e6], [1e30]]
    rows[0, 10] = -(rows[1, 10] * 1e9)
    rows[1, 10] *= 1e9
    rows[0, 11] = np.median(rows[1:, 11], axis=0)
    return rows.reshape(workers, -1)


def differing(defense, workers, encoding):
    layout, inputs = encoded(unlike_slices(workers), encoding, SLICES, group_for(workers, ()))
    pieces, start = all_of(layout, inputs), np.full((SLICES, ALIGN), 0.5, np.float32)
    pieces.link = planning = Planning()
    whole = combine(defense, pieces, start).aggregate
    runs = [range(at, at + count) for count in (1, 3) for at in range(0, SLICES, count)]
    redone = (
        redo_slice(defense, holding(layout, inputs, run), start[run], 1, planning.plans) for run in runs
    )
    return [run for run, each in zip(runs, redone, strict=True) if each.tobytes() != whole[run].tobytes()]


@pytest.mark.parametrize("scope", ["slice", "whole"])
@pytest.mark.parametrize("table", TABLES + MORE, ids=label)
def test_no_slice_depends_on_which_others_are_at_hand(table, scope):
    for workers, encoding in (7, "int8"), (13, "float32"), (129, "int8"), (259, "int8"), (259, "float32"):
        assert not differing(defense_of(workers, scope=scope, **table), workers, encoding), (
            workers,
            encoding,
        )


@pytest.mark.parametrize("table", [{"name": "krum"}, MORE[3]], ids=label)
def test_a_stored_run_keeps_the_bits_that_it_had(table):
    defense = replace(defense_of(259, scope="slice", **table), flaws=("slices_at_hand",))
    assert differing(defense, 259, "int8")
