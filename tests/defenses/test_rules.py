"""Every rule and first stage gives what its definition says."""

import numpy as np
import pytest

from tests.defenses import plain
from tests.defenses.made import IN_BOTH_SCOPES, defense_of, gaussian_rows, padded, pieces_of
from turncoat.defenses import RULES, combine
from turncoat.defenses.aggregate import aggregate
from turncoat.kernels import isa
from turncoat.spec import SpecError

ENCODINGS = ["int8", "float32"]
TOLERANCE = {"int8": 1e-3, "float32": 1e-5}


def by_scope(define, layout, scope, values, start):
    if scope == "whole":
        return define(values, start.ravel())
    cut = values.reshape(len(values), layout.slices, layout.width)
    return np.concatenate([define(cut[:, k], start[k]) for k in range(layout.slices)])


@pytest.mark.parametrize("scope", ["slice", "whole"])
@pytest.mark.parametrize("encoding", ENCODINGS)
@pytest.mark.parametrize("before", [[], ["arc"], ["arc", "nnm"]], ids="+".join)
@pytest.mark.parametrize("name", IN_BOTH_SCOPES)
def test_a_defense_matches_its_definition(name, before, encoding, scope):
    if "nnm" in before and name not in ("mean", "median", "trimmed_mean", "centered_clip"):
        before = ["norm_clip"]  # mixing makes equal rows, and the other rules would then break ties
    pieces, values = pieces_of(gaussian_rows(23, 500), encoding, slices=3)
    start = padded(pieces.layout, gaussian_rows(1, 500)[0] / 4)
    settings = {"iterations": 100} if name == "geometric_median" else {}

    def define(rows, point):
        for stage in before:
            median_length = np.median(np.linalg.norm(rows, axis=1))
            rows = (
                plain.shorten(rows, median_length) if stage == "norm_clip" else getattr(plain, stage)(rows, 4)
            )
        return getattr(plain, name)(rows, 4, **({"start": point} if name == "centered_clip" else {}))

    result = combine(defense_of(23, name=name, before=before, scope=scope, f=4, **settings), pieces, start)
    expected = by_scope(define, pieces.layout, scope, values, start)
    np.testing.assert_allclose(result.aggregate.ravel(), expected, atol=TOLERANCE[encoding])


@pytest.mark.parametrize("count", [*range(1, 20), 31, 32, 33, 100, 255, 257, 512, 700, 4100])
def test_columns_are_sorted_for_any_number_of_rows(count):
    rows = np.random.default_rng(count).integers(-50, 50, (count, 70)).astype(np.float32) / 8
    f = (count - 1) // 3
    for name in ("median", "trimmed_mean", "mean_around_median"):
        np.testing.assert_allclose(
            aggregate(rows, name, f), getattr(plain, name)(rows.astype(float), f), atol=1e-6
        )


@pytest.mark.parametrize("seed", range(40))
def test_krum_and_bulyan_break_ties_by_worker_beside_copies_and_huge_rows(seed):
    random = np.random.default_rng(seed)
    count = random.integers(7, 80)
    f = random.integers(1, (count - 3) // 4 + 1)
    rows = random.integers(-9, 9, (count, 5)).astype(np.float32)
    rows[random.choice(count, f, replace=False)] = rows[0] if seed % 2 else 2.0**90
    for name in ("krum", "multi_krum", "bulyan"):
        expected = getattr(plain, name)(rows.astype(float), f)
        np.testing.assert_allclose(aggregate(rows, name, f), expected, atol=1e-5)
    mixed = plain.nnm(rows.astype(float), f)
    np.testing.assert_allclose(aggregate(rows, "median", f, before="nnm"), plain.median(mixed, f), atol=1e-5)


@pytest.mark.parametrize("far", [1e3, 2.0**90])
@pytest.mark.parametrize("count", [7, 10])
def test_bulyans_last_pick_is_no_far_row_whatever_its_id(count, far):
    rows = gaussian_rows(count, 50)
    rows[0] = far
    first, last = (aggregate(np.roll(rows, -shift, 0), "bulyan", 1) for shift in (0, 1))
    np.testing.assert_allclose(first, last, atol=1e-5)


@pytest.mark.parametrize("encoding", ENCODINGS)
@pytest.mark.parametrize("name", ["krum", "centered_clip", "median"])
def test_slices_wider_than_a_kernels_chunk(name, encoding):
    pieces, values = pieces_of(gaussian_rows(9, 20_000), encoding, slices=2)
    result = combine(defense_of(9, name=name, scope="whole", f=2), pieces, padded(pieces.layout, 0))
    np.testing.assert_allclose(
        result.aggregate.ravel(), getattr(plain, name)(values, 2), atol=TOLERANCE[encoding]
    )


def test_settings_reach_the_rule():
    rows, start = gaussian_rows(20, 6), np.arange(6.0)
    for name, settings in [
        ("centered_clip", {"radius": 0.5, "iterations": 7, "start": start}),
        ("krum", {"neighbours": 2}),
        ("multi_krum", {"keep": 3}),
    ]:
        expected = getattr(plain, name)(rows, 3, **settings)
        np.testing.assert_allclose(aggregate(rows, name, 3, **settings), expected, atol=1e-5)
        assert not np.allclose(expected, aggregate(rows, name, 3), atol=1e-3)


def test_buckets_hold_each_input_once_and_change_with_the_inputs():
    defense = defense_of(11, name="mean", before=[{"name": "bucketing", "size": 2}], scope="whole")
    alone = set()
    for seed in range(12):
        pieces, values = pieces_of(gaussian_rows(11, 64, seed), "float32", slices=1)
        result = combine(defense, pieces, padded(pieces.layout, 0))
        np.testing.assert_allclose(np.sort(result.weights[0]), [1 / 12] * 10 + [1 / 6])
        np.testing.assert_allclose(result.aggregate, result.weights @ values, atol=1e-6)
        alone.add(result.weights.argmax())
    assert len(alone) > 3


@pytest.mark.parametrize("before", [[], ["arc", "nnm", "bucketing"]], ids="+".join)
@pytest.mark.parametrize("name", ["centered_clip", "geometric_median", "norm_clip", "multi_krum"])
def test_weights_say_what_each_input_was_multiplied_by(name, before):
    pieces, values = pieces_of(gaussian_rows(20, 256), "float32", slices=2)
    result = combine(
        defense_of(20, name=name, before=before, f=3, scope="slice"), pieces, padded(pieces.layout, 0)
    )
    expected = np.einsum("sm,msw->sw", result.weights, values.reshape(20, 2, 128))
    np.testing.assert_allclose(result.aggregate, expected, atol=1e-5)


def test_inputs_on_the_starting_point_do_not_hold_the_geometric_median():
    rows = gaussian_rows(16, 8) + 50
    rows[:4] = 0
    result = aggregate(rows, "geometric_median", start=np.zeros(8), iterations=30)
    np.testing.assert_allclose(result, plain.geometric_median(rows, 4), atol=1e-3)


@pytest.mark.parametrize(
    ("table", "field", "words"),
    [
        ({"name": "trimed_mean"}, "defense.name", "trimmed_mean"),
        ({"name": "bulyan", "f": 5}, "defense.f", "at most 4"),
        ({"name": "krum", "f": 9}, "defense.f", "at most 8"),
        ({"name": "median", "f": 5, "before": "bucketing"}, "defense.f", "at most 4"),
        ({"name": "krum", "neighbours": 20}, "defense.neighbours", "at most 19"),
        ({"name": "multi_krum", "keep": 21}, "defense.keep", "at most 20"),
        ({"radius": -1}, "defense.radius", "auto"),
        ({"radius": float("inf")}, "defense.radius", "finite"),
        ({"iteration": 2}, "defense.iteration", "iterations"),
        ({"before": ["nmm"]}, "defense.before.0", "nnm"),
        ({"before": [{"size": 2}]}, "defense.before.0", "name"),
        ({"before": [{"name": "bucketing", "size": 0}]}, "defense.before.0.size", "at least 1"),
    ],
)
def test_a_spec_outside_a_defenses_range_is_told_so(table, field, words):
    with pytest.raises(SpecError, match=words) as refusal:
        defense_of(20, **table)
    assert refusal.value.field == field


def test_a_stored_spec_without_a_scope_means_what_it_always_did():
    whole = {name for name in RULES if defense_of(20, name=name).scope == "whole"}
    whole -= {"flame", "fldetector", "rlr"}  # which no spec was stored with
    assert whole == {"krum", "multi_krum", "bulyan"} | {"fltrust", "foolsgold", "dnc", "signguard", "caf"}
    assert defense_of(20, name="median", before=["nnm"]).scope == "whole"
    assert defense_of(20, name="median", before=["arc"]).scope == "slice"
    assert defense_of(20, name="krum", scope="slice").scope == "slice"


def test_the_assumed_attackers_are_capped_by_the_admitted_count():
    assert defense_of(512, name="trimmed_mean").assumed(512) == 170
    assert defense_of(512, name="bulyan").assumed(512) == 127
    assert defense_of(512, name="bulyan", f=100).assumed(342) == 84
    assert defense_of(512, name="trimmed_mean", f=200).assumed(342) == 170


@pytest.mark.parametrize("encoding", ENCODINGS)
@pytest.mark.parametrize("count", [128, 129, 191, 342, 509, 512, 1100])
def test_the_median_is_exact_when_the_rows_that_are_dealt_together_lie_together(count, encoding):
    """Each column makes the lowest values follow another stride through the rows, the dealer's among them."""
    strides = np.arange(1, count + 1)
    rows = np.zeros((count, count))
    rows[np.outer(np.arange(count), strides) % count, strides - 1] = np.arange(count)[:, None] - count / 3
    pieces, values = pieces_of(np.hstack([rows, gaussian_rows(count, 600)]), encoding, slices=1)
    for name in isa.available():
        with isa.forced(name):
            assert pieces.median().tobytes() == np.median(values, axis=0).astype(np.float32).tobytes()
