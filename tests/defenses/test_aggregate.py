"""`aggregate` as a notebook uses it."""

import numpy as np
import pytest
import torch

from tests.defenses import plain
from tests.defenses.made import ROBUST, gaussian_rows, label
from turncoat.defenses import RULES
from turncoat.defenses.aggregate import aggregate
from turncoat.spec import SpecError


@pytest.mark.parametrize("size", [1, 63, 64, 4096, 4097, 13_000])
def test_any_number_of_columns(size):
    rows = gaussian_rows(11, size).astype(np.float32)
    for name in ("centered_clip", "bulyan", "median"):
        np.testing.assert_allclose(
            aggregate(rows, name, 2), getattr(plain, name)(rows.astype(float), 2), atol=1e-5
        )


@pytest.mark.parametrize("name", [name for name in RULES if not RULES[name].uses_root])
def test_one_row_is_its_own_aggregate(name):
    given = {"flame": {"noise": 0}, "fldetector": {"model": [0, 0, 0]}}.get(name, {})
    np.testing.assert_allclose(aggregate([[1, -2, 3]], name, **given), [1, -2, 3], rtol=1e-6)


@pytest.mark.parametrize("dtype", [torch.float32, torch.float64, torch.bfloat16])
def test_a_tensor_gives_a_tensor_and_stays_unchanged(dtype):
    rows = torch.tensor(gaussian_rows(40, 9), dtype=dtype, requires_grad=True).T
    before = rows.detach().clone()
    result = aggregate(rows, "median", np.int64(2))
    assert result.dtype == dtype
    assert torch.allclose(result, before.median(dim=0).values)
    assert torch.equal(rows, before)


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize("poison", [np.nan, np.inf, -np.inf])
@pytest.mark.parametrize("table", ROBUST, ids=label)
def test_rows_that_are_not_finite_are_left_out_and_count_as_attackers(table, poison, dtype):
    rows = gaussian_rows(20, 30).astype(dtype)
    expected = aggregate(rows[2:], f=1, **table)
    rows[0], rows[1, 17] = poison, poison
    np.testing.assert_array_equal(aggregate(rows, f=3, **table), expected)


@pytest.mark.parametrize("name", [name for name in RULES if RULES[name].follows_shift and name != "mean"])
@pytest.mark.parametrize(("dtype", "offset"), [(np.float32, 1e4), (np.float64, 1e9)])
def test_close_points_far_from_zero_beside_huge_ones(name, dtype, offset):
    rows = (gaussian_rows(15, 20) + offset).astype(dtype)
    rows[:3] = 1e30
    near_zero = rows.astype(float) - offset
    settings = {"start": np.full(20, offset)} if name == "centered_clip" else {}
    result = aggregate(rows, name, 3, **settings) - offset
    np.testing.assert_allclose(result, getattr(plain, name)(near_zero, 3), atol=3e-3)


@pytest.mark.parametrize(
    ("rows", "settings", "words"),
    [
        (np.ones(5), {}, "n × d"),
        (np.ones((0, 5)), {}, "n × d"),
        ([[1, 2], [3]], {}, "not an array"),
        ([["a"]], {}, "real numbers"),
        (np.full((3, 2), np.nan), {}, "finite"),
        (np.ones((4, 2)), {"f": 2}, "at most 1"),
        (np.ones((4, 2)), {"f": -1}, "at least 0"),
        (np.ones((4, 2)), {"start": [1, 2, 3]}, "2 values"),
        (np.ones((4, 2)), {"start": [1, np.nan]}, "finite"),
        (np.ones((4, 2)), {"raduis": 1}, "radius"),
        (np.ones((4, 2)), {"scope": "slice"}, "whole"),
    ],
)
def test_bad_arguments_are_named(rows, settings, words):
    with pytest.raises(SpecError, match=words):
        aggregate(rows, "centered_clip", **settings)
