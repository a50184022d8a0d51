"""Whatever a minority sends, a robust defense stays within the bound that it states."""

from dataclasses import replace

import numpy as np
import pytest

from tests.defenses import plain
from tests.defenses.made import (
    ROBUST,
    all_of,
    defense_of,
    encoded,
    gaussian_rows,
    holding,
    label,
    padded,
    pieces_of,
)
from turncoat.defenses import Deviation, combine, from_honest_mean, from_honest_only
from turncoat.kernels.examine import examine

WORKERS, F = 24, 5


def strikes(honest, random):
    mean, deviation = honest.mean(axis=0), honest.std(axis=0)
    yield from (mean + z * deviation for z in (0, -0.5, 1.5, 3, -10))
    yield from (np.full_like(mean, value) for value in (0, 1e30, -2e38, 1e-35))
    yield -10 * mean
    yield honest[np.linalg.norm(honest - mean, axis=1).argmax()]
    yield mean + deviation * random.normal(size=(F, len(mean))) * 10.0 ** random.integers(-1, 25, (F, 1))


@pytest.mark.parametrize("scope", ["slice", "whole"])
@pytest.mark.parametrize("encoding", ["int8", "float32"])
@pytest.mark.parametrize("table", ROBUST, ids=label)
def test_a_robust_defense_stays_within_its_bound(table, encoding, scope):
    check_bound_under_strikes(defense_of(WORKERS, scope=scope, f=F, **table), encoding)


@pytest.mark.parametrize("scope", ["slice", "whole"])
@pytest.mark.parametrize("name", ["centered_clip", "norm_clip"])
@pytest.mark.parametrize(("group", "flaws"), [(8, ()), (0, ()), (0, ("biased_grid",))])
def test_clipping_on_a_grid_stays_within_its_bound(name, scope, group, flaws):
    defense = replace(defense_of(WORKERS, name=name, scope=scope, f=F), precision="grid", flaws=flaws)
    check_bound_under_strikes(defense, "int8", tolerance=1e-2, group=group)


def check_bound_under_strikes(defense, encoding, tolerance=1e-4, group=1):
    random = np.random.default_rng(1)
    far_and_close = 1e4 + gaussian_rows(WORKERS, 150) / 100
    two_camps = np.where(np.arange(WORKERS) % 2, 1.0, -1.0)[:, None] * np.ones(150)
    for clean in (gaussian_rows(WORKERS, 150), far_and_close, two_camps, gaussian_rows(WORKERS, 150) * 1e-25):
        for strike in strikes(clean[F:], random):
            rows, bad = clean.copy(), random.choice([0, 1, F, F, F])
            rows[:bad] = np.broadcast_to(strike, (F, 150))[:bad]
            pieces, values = pieces_of(rows, encoding, slices=3, group=group)
            start, honest = padded(pieces.layout, clean[-1] * random.choice([0, 1])), np.arange(bad, WORKERS)
            combined = combine(defense, pieces, start)
            for measure in (from_honest_only, from_honest_mean):
                deviation = measure(defense, pieces, honest, start, combined)
                assert deviation.distance <= deviation.bound < 1000 * np.linalg.norm(clean[-1])
            distance = np.linalg.norm(combined.aggregate.ravel() - values[bad:].mean(axis=0))
            assert deviation.distance == pytest.approx(distance, abs=tolerance * np.linalg.norm(clean[-1]))


def test_the_trimmed_means_bound_is_reached():
    rows = np.repeat([[0.0], [0.0], [2.0], [2.0], [9.0], [9.0]], 64, axis=1)
    pieces, _ = pieces_of(rows, "float32", slices=1)
    defense, start = defense_of(6, name="trimmed_mean", f=2), padded(pieces.layout, 0)
    deviation = from_honest_mean(defense, pieces, np.arange(4), start, combine(defense, pieces, start))
    assert deviation.distance == pytest.approx(deviation.bound, rel=1e-5)


@pytest.mark.parametrize(("name", "bad"), [("mean", 1), ("trimmed_mean", 3), ("median", 6), ("bulyan", 5)])
def test_there_is_no_bound_past_the_breakdown_point(name, bad):
    pieces, _ = pieces_of(gaussian_rows(12, 100), "int8")
    defense, start = defense_of(12, name=name, f=2), padded(pieces.layout, 0)
    assert (
        from_honest_mean(defense, pieces, np.arange(bad, 12), start, combine(defense, pieces, start)).bound
        is None
    )


def test_clipping_is_compared_with_the_honest_inputs_clipped_alike():
    rows = gaussian_rows(16, 128)
    rows[:4] += 30
    pieces, values = pieces_of(rows, "float32", slices=2)
    defense, start = defense_of(16, scope="whole", iterations=2), padded(pieces.layout, 0)
    combined = combine(defense, pieces, start)
    deviation = from_honest_only(defense, pieces, np.arange(4, 16), start, combined)
    radius = np.median(np.linalg.norm(values, axis=1))
    alone = plain.centered_clip(values[4:], 0, iterations=2, radius=radius)
    assert deviation.distance == pytest.approx(np.linalg.norm(combined.aggregate.ravel() - alone), rel=1e-5)
    assert deviation.bound == pytest.approx(2 * 0.25 * 2 * radius, rel=1e-5)


def test_the_hosts_parts_add_up_to_the_whole():
    layout, inputs = encoded(gaussian_rows(12, 900), "int8")
    defense, start = defense_of(12), padded(layout, 0.1)

    def measure(slices):
        pieces = holding(layout, inputs, slices)
        combined = combine(defense, pieces, start[slices])
        return from_honest_mean(defense, pieces, np.arange(3, 12), start[slices], combined)

    parts, whole = sum(map(measure, (range(5), range(5, 12))), Deviation()), measure(range(12))
    assert (parts.distance, parts.bound) == pytest.approx((whole.distance, whole.bound))


def test_a_huge_scale_on_tiny_values_cannot_round_the_honest_weights_away():
    layout, inputs = encoded(gaussian_rows(16, 1024), "int8")
    layout.pieces(inputs)[0], layout.scales(inputs)[0] = 0, 1e30
    admitted = inputs[[not np.isnan(examine(layout, buffer).norm) for buffer in inputs]]
    start = padded(layout, 0)
    result = combine(defense_of(16), all_of(layout, admitted), start).aggregate
    honest = combine(defense_of(16), all_of(layout, inputs[1:]), start).aggregate
    assert np.linalg.norm(result - honest) < np.linalg.norm(honest) / 4


@pytest.mark.parametrize("group", [0, 2])
@pytest.mark.parametrize("precision", ["short", "grid"])
@pytest.mark.parametrize("name", ["mean", "centered_clip", "norm_clip"])
def test_the_bound_allows_for_short_precision_where_one_value_coarsens_a_wide_slice(name, precision, group):
    rows = gaussian_rows(4, 400_000) / 4
    rows[:3] = 0
    rows[:, 0] = [1e4, 1e4, 1e4, 0]
    pieces, _ = pieces_of(rows, "int8", slices=1, group=group)
    exact, start = defense_of(4, name=name), padded(pieces.layout, rows.mean(axis=0))
    short = replace(exact, precision=precision)
    combined = combine(short, pieces, start)
    assert combined.aggregate.tobytes() != combine(exact, pieces, start).aggregate.tobytes()
    for measure in (from_honest_only, from_honest_mean):
        deviation = measure(short, pieces, np.arange(4), start, combined)
        assert deviation.distance <= deviation.bound


@pytest.mark.parametrize("flaws", [(), ("biased_grid",)])
def test_the_bound_allows_for_terms_that_are_all_rounded_one_way(flaws):
    """Just under half of the inputs are so small that they vanish, in every value but the largest."""
    layout, inputs = encoded(np.ones((21, 4096)), "int8", slices=1, group=0)
    layout.pieces(inputs)[..., 1:] = np.where(np.arange(21) < 10, 1, 0)[:, None, None]
    layout.scales(inputs)[:10] *= 0.24
    pieces, start = all_of(layout, inputs), padded(layout, 0)
    exact = defense_of(21, name="mean")
    grid = replace(exact, precision="grid", flaws=flaws)
    combined, mean = combine(grid, pieces, start), pieces.mean()
    allowed, unrounded = (
        from_honest_mean(d, pieces, np.arange(21), start, combined, mean) for d in (grid, exact)
    )
    assert unrounded.bound < allowed.distance <= allowed.bound
