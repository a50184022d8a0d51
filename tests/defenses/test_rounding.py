"""Sums on the grid take few bits, stay within 0.1% of the rule, and no minority can spoil them."""

from dataclasses import replace

import numpy as np
import pytest
from blake3 import blake3

from tests.defenses import plain
from tests.defenses.made import defense_of, padded, pieces_of
from tests.kernels.test_packing import pack
from turncoat.defenses import Context, LocalPieces, combine
from turncoat.defenses.rounding import ERROR, Rounding, twins_of
from turncoat.kernels import isa
from turncoat.kernels.combine import finish_sum
from turncoat.spec.layout import Layout

MOMENTS = Rounding("grid", of_moments=True)


def uneven_rows(count, width=8192):
    random = np.random.default_rng(count)
    return random.normal(size=(count, width)) * random.uniform(0.5, 2, (count, 1))


def on_grid(pieces, start=None, **table):
    defense = replace(defense_of(len(pieces), **{"name": "mean"} | table), precision="grid")
    return combine(defense, pieces, pieces.mean() if start is None else start).aggregate


def changed(rows, where, values):
    rows[where] = values
    return rows


SHAPES = {
    "noise": lambda x: x,
    "agreement": lambda x: x + 30 * x[0],
    "loud columns": lambda x: changed(x, np.s_[:, ::200], 2e4 * x[:, ::200]),
    "columns over decades": lambda x: x * np.logspace(-8, 0, x.shape[1]),
    "workers over decades": lambda x: x * np.logspace(-8, 0, len(x))[:, None],
    "sparse": lambda x: x * (abs(x) > 3),
    "a quarter cancel the mean": lambda x: changed(x, np.s_[:128], -3 * x[128:].mean(axis=0)),
    "single huge values": lambda x: changed(x, np.s_[:128, ::2048], 3e3 * x[:128, ::2048]),
    "two opposite huge inputs": lambda x: changed(x, [0, 100], [1e3 * x[1], -1e3 * x[1]]),
}


@pytest.mark.parametrize("name", ["mean", "centered_clip"])
@pytest.mark.parametrize("shape", SHAPES)
def test_the_result_is_within_a_thousandth_of_the_rule_however_long_the_last_was(shape, name):
    pieces, values = pieces_of(SHAPES[shape](uneven_rows(512)), "int8", slices=4, group=8)
    for factor in (0, 0.01, 1, 2.4, 2.6, 100):
        start = padded(pieces.layout, factor * values.mean(axis=0))
        given = {"start": start.ravel()} if name == "centered_clip" else {}
        true = getattr(plain, name)(values, 0, **given)
        found = on_grid(pieces, start, name=name, scope="whole").ravel()
        assert np.linalg.norm(found - true) < 1e-3 * np.linalg.norm(true), factor


@pytest.mark.parametrize("count", [4, 25, 400])
def test_the_error_is_below_half_that_of_the_encoding_and_has_no_bias(count):
    pieces, _ = pieces_of(rows := uneven_rows(count), "int8", slices=2, group=8)
    exact = pieces.mean()
    errors = on_grid(pieces) - exact
    assert 0 < errors.std() < (exact.ravel() - rows.mean(axis=0)).std() / 2
    assert abs(errors.mean()) < 4 * errors.std() / np.sqrt(errors.size)


@pytest.mark.parametrize("count", [8, 512])
@pytest.mark.parametrize("steadiness", [0, 10])
@pytest.mark.parametrize("ratio", [1e2, 1e4])
def test_values_far_below_their_slices_largest_keep_their_mean_and_deviation(count, steadiness, ratio):
    random = np.random.default_rng(count)
    rows = (1 + random.normal(size=(count, 8192))) / ratio
    rows[:, ::64] = (steadiness + random.normal(size=(count, 128))) / (1 + steadiness)
    rows *= random.lognormal(size=(count, 1))
    (pieces, _), small = pieces_of(rows, "int8", slices=16, group=8), np.arange(8192) % 64 > 0
    found, exact, true = on_grid(pieces).ravel(), pieces.mean().ravel(), rows.mean(axis=0)
    errors = (found - exact)[small]
    assert np.linalg.norm(errors) < np.linalg.norm((exact - true)[small]) / 2
    assert abs(errors.mean()) < 4 * errors.std() / np.sqrt(errors.size)
    variances = [(pieces.moments(*how)[1].ravel()[small] ** 2).mean() for how in ([MOMENTS], [])]
    assert variances[0] == pytest.approx(variances[1], rel=0.05)


def test_the_moments_are_close_and_their_mean_is_that_of_a_plain_sum():
    pieces, _ = pieces_of(uneven_rows(300), "int8", slices=2, group=4)
    mean, deviation = pieces.moments(MOMENTS)
    assert mean.tobytes() == pieces.mean(MOMENTS).tobytes()
    np.testing.assert_allclose(deviation, pieces.moments()[1], rtol=1e-3)


def test_a_machines_sums_take_fourteen_bits_even_of_noise():
    pieces, _ = pieces_of(uneven_rows(512), "int8", slices=2, group=8)
    variances = ERROR**2 * (pieces.mean() ** 2).mean(axis=1, dtype=float) / 16
    rounding, weights = Rounding("grid", variances=variances), np.full((1, 32), 1 / 512)
    partial_sums, *_ = pieces.select(np.arange(32)).integer_sums(weights, "whole", 1, rounding)
    packed = pack(partial_sums.reshape(-1, partial_sums.shape[-1]))
    assert 8 * packed.nbytes < 14.2 * partial_sums.size


@pytest.mark.parametrize("group", [0, 1, 8])
@pytest.mark.parametrize("count", [3, 513, 8192])
@pytest.mark.parametrize("others", [0, 1e-30, 1e-4])
def test_inputs_far_above_the_median_cannot_overflow_a_sum(count, others, group):
    values, rows = np.full((1, count, 64), -128, np.int8), np.arange(count)
    scales = np.where(rows < count // 2, 1, others).astype(np.float32)[None]
    pieces = LocalPieces(Layout(1, 64, group=group), range(1), values, scales, rows, rows)
    mean, deviation = pieces.moments(MOMENTS)
    np.testing.assert_allclose(mean, -128 * scales.mean(dtype=float), rtol=1e-4 if group else 1e-5)
    np.testing.assert_allclose(deviation, 128 * scales.std(dtype=float, ddof=1), rtol=1e-4)


def test_short_precision_keeps_the_mean_of_values_below_its_unit_on_every_instruction_set():
    sums, units = np.ones((1, 3, 1, 8192), np.int32), np.array([1e-3, -0.7, 40.0])
    sums[..., 0], sums[..., 1] = 1 << 18, 0
    results = []
    for name in isa.available():
        with isa.forced(name):
            results.append(finish_sum(sums, units, None, None, Rounding("short").least_units(3)))
    assert len({result.tobytes() for result in results}) == 1
    np.testing.assert_allclose(results[0][:, 2:].mean(axis=1), units, rtol=0.02)
    assert not results[0][:, 1].any() and len(pack(results[0])) < results[0].nbytes * 0.6


@pytest.mark.parametrize(("count", "group"), [(12, 1), (384, 8)])
@pytest.mark.parametrize("agreement", [0, 3, 20])
def test_the_deviation_that_attacks_see_gains_under_half_the_error_of_the_inputs(count, group, agreement):
    random = np.random.default_rng(count)
    rows = random.normal(size=(count, 8192)) + agreement * random.normal(size=8192)
    pieces, values = pieces_of(rows, "int8", slices=2, group=group)
    sent, found = values.std(axis=0, ddof=1), pieces.moments(MOMENTS)[1].ravel()
    assert np.linalg.norm(found - sent) < np.linalg.norm(sent - rows.std(axis=0, ddof=1)) / 2


@pytest.mark.parametrize(
    ("rounding", "digest"),
    [
        (Rounding("grid"), "357b87ef8d8a5f18"),
        (Rounding("grid", True, ("coarse_moments",)), "357b87ef8d8a5f18"),
        (MOMENTS, "068172e979522e6e"),
        (Rounding("short"), "c044f1947eebe650"),
        (Rounding("grid", flaws=("biased_grid",)), "33148a11aa70093d"),
        (Rounding("short", flaws=("biased_short",)), "5541cef685b85e7c"),
    ],
)
def test_each_rounding_has_the_bits_that_stored_runs_were_made_with(rounding, digest):
    values, rows = np.frombuffer(blake3().digest(2 * 9 * 4160), np.int8).reshape(2, 9, 4160), np.arange(9)
    scales = (1 + np.arange(18, dtype=np.float32).reshape(2, 9)) / 7
    pieces = LocalPieces(Layout(2, 8320, group=0), range(2), values, scales, rows, rows)
    assert (
        blake3(np.stack([pieces.mean(rounding), *pieces.moments(rounding)]).tobytes()).hexdigest(8) == digest
    )


@pytest.mark.parametrize("table", [{}, {"name": "norm_clip", "radius": 1e38, "scope": "whole"}])
@pytest.mark.parametrize("ratio", [1e3, 1e5, 1e12, 1e30])
@pytest.mark.parametrize(("count", "group"), [(4, 1), (512, 8), (8192, 8)])
def test_the_mean_is_within_a_thousandth_if_far_larger_inputs_cancel(count, group, ratio, table):
    rows = uneven_rows(count, 512)
    rows[[0, -1]] = np.sign(rows[0]) * [[ratio], [-ratio]]
    pieces, values = pieces_of(rows, "int8", slices=4, group=group)
    true = (values[1:-1].sum(axis=0) + (values[0] + values[-1])) / count
    for start in 0 * true, true:
        found = on_grid(pieces, padded(pieces.layout, start), **table).ravel()
        assert np.linalg.norm(found - true) < 1e-3 * np.linalg.norm(true)


@pytest.mark.parametrize("are_twins", [False, True])
@pytest.mark.parametrize("factor", [-3, -2, 1e6])
def test_the_mean_of_thousands_is_within_a_thousandth_if_a_quarter_send_one_vector(factor, are_twins):
    rows = uneven_rows(8192, 512)
    rows[0] = factor * rows[2048:].mean(axis=0)
    pieces, values = pieces_of(rows, "int8", slices=4, group=8)
    sources = np.where(np.arange(8192) < 2048, 0, np.arange(8192))
    (pieces := pieces.select(sources)).workers = np.arange(8192)
    true, context = values[sources].mean(axis=0), Context(twins=twins_of(sources, 8 * are_twins))
    defense = replace(defense_of(8192, name="mean"), precision="grid")
    found = combine(defense, pieces, padded(pieces.layout, true), context).aggregate.ravel()
    assert np.linalg.norm(found - true) < 1e-3 * np.linalg.norm(true)
