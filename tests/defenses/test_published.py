"""The built-in rules that are written on `inputs`, against their papers' definitions."""

from dataclasses import replace

import numpy as np
import pytest

import turncoat
from tests.defenses import published
from tests.defenses.hosts import assert_same_bits_everywhere
from tests.defenses.made import all_of, defense_of, encoded, gaussian_rows, padded, pieces_of
from tests.defenses.test_whole_rules import attacked
from turncoat.defenses import Context, combine, make_defense
from turncoat.spec import SpecError, spec_from_dict


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("encoding", ["int8", "float32"])
def test_flame_and_the_robust_learning_rate_match_their_definitions(encoding, seed):
    count, f = 8 + 9 * seed, 2 + 2 * seed
    pieces, values = pieces_of(attacked(count, 700, f, seed), encoding, slices=5)
    rows, start = values[:, :700], padded(pieces.layout, 0)
    model = np.random.default_rng(seed).normal(size=700).astype(np.float32)
    for between in "models", "inputs":
        defense = replace(defense_of(count, name="flame", noise=0.01, between=between), reach=10.0**-seed)
        flame = combine(defense, pieces, start, Context(4, model=model.copy))
        models = model - defense.reach * rows.astype(float) if between == "models" else rows
        expected = published.flame(rows, models, defense.seed, 4, 0.01)
        np.testing.assert_allclose(flame.aggregate.ravel()[:700], expected, atol=1e-4)
        assert flame.suspicion.flagged.tolist() == (~published.flames_cluster(models)).tolist()
    for settings, threshold in ({"f": f}, f + 1), ({"threshold": 2}, 2):
        rlr = combine(defense_of(count, name="rlr", **settings), pieces, start)
        np.testing.assert_allclose(rlr.aggregate.ravel()[:700], published.rlr(rows, threshold), atol=1e-4)


@pytest.mark.parametrize(("rule", "attackers"), [("mean", 4), ("median", 4), ("mean", 0)])
def test_fldetector_drops_the_inconsistent_workers_of_a_quadratic_loss_while_others_come_and_go(
    rule, attackers
):
    random, state, model = np.random.default_rng(0), {}, np.ones(60, np.float32)
    curvature, centres = random.uniform(0.5, 2, 60), random.normal(size=(16, 60))
    noise = np.where(np.arange(16) < attackers, 0.5, 0.02)[:, None]
    detector = published.FLDetector(window=3, from_step=8, rule=getattr(np, rule))
    for step in range(1, 13):
        rows = (curvature * (model - centres) + noise * random.normal(size=(16, 60))).astype(np.float32)
        present = np.arange(16) != (0 if step == 8 else 4 + step % 5)  # who misses the detection
        expected = detector.step(rows[present], np.flatnonzero(present), model, 0, step)
        rows[~present] = np.nan
        settings = {"window": 3, "from_step": 8, "rule": rule, "state": state, "step": step}
        result = turncoat.aggregate(rows, "fldetector", model=model, **settings)
        np.testing.assert_allclose(result, expected, atol=1e-5)
        model = model - np.float32(0.1) * result
    assert list(detector.dropped) == list(range(attackers))


@pytest.mark.parametrize(
    "table", [{"name": "flame"}, {"name": "rlr"}, {"name": "fldetector", "window": 1}], ids=str
)
def test_hosts_and_owners_get_the_same_bits_step_after_step(table):
    defense, memory, detector = defense_of(12, **table), {}, published.FLDetector(window=1, from_step=50)
    for step in range(1, 5):
        rows = gaussian_rows(12, 1500, seed=step)
        layout, inputs = encoded(rows, "float32", slices=20)
        start = padded(layout, rows[0])
        context = Context(step, memory, model=start.ravel)
        combined = combine(defense, all_of(layout, inputs), start, context)
        assert_same_bits_everywhere(defense, layout, inputs, start, context, combined)
        memory = combined.memory
        detector.step(rows, range(12), rows[0], defense.seed, step)
    if table["name"] == "fldetector":
        np.testing.assert_allclose(combined.suspicion.scores, detector.scores, rtol=1e-4)


def test_flame_drops_an_update_that_is_only_longer_since_its_model_points_elsewhere():
    random = np.random.default_rng(0)
    model, rows = 100 * random.normal(size=50), 1 + random.normal(size=(9, 50))
    rows[0] = 20 * rows[1:].mean(axis=0)
    others = [turncoat.aggregate(rows * np.r_[by, [1] * 8][:, None], "flame", model=model) for by in (1, -1)]
    np.testing.assert_array_equal(*others)


def test_fldetector_drops_nobody_before_it_has_a_whole_window_of_scores():
    random, state = np.random.default_rng(0), {}
    for step in range(1, 8):
        rows = random.normal(size=(16, 60)) * np.where(np.arange(16) < 4, 10, 1)[:, None]
        settings = {"window": 3, "from_step": 1, "state": state, "step": step}
        result = turncoat.aggregate(rows, "fldetector", model=random.normal(size=60), **settings)
        np.testing.assert_allclose(result, rows[4 * (step == 7) :].mean(axis=0), atol=1e-5)


def test_fldetector_refuses_partial_participation(tmp_path):
    tables = {"workers": 40, "steps": 1, "worker": {"participation": 0.5}, "defense": {"name": "fldetector"}}
    with pytest.raises(SpecError, match="all workers must take part"):
        make_defense(spec_from_dict(tables, tmp_path), tmp_path)
