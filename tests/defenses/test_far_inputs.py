"""An input that dwarfs the others changes neither how a rule ranks those, nor whether its bound holds."""

from dataclasses import replace

import numpy as np
import pytest

from tests.defenses import plain
from tests.defenses.made import defense_of, padded, pieces_of
from turncoat.defenses import Context, combine, from_honest_mean
from turncoat.defenses.aggregate import aggregate
from turncoat.kernels import isa


def beside_large(factor, seed, large=1):
    rows = np.random.default_rng(seed).normal(size=(20, 1000)).astype(np.float32)
    rows[:large] *= np.float32(factor)
    return rows


@pytest.mark.parametrize("large", [1, 3])
@pytest.mark.parametrize("factor", [1e4, 1e6, 1e10])
def test_dnc_keeps_the_rows_that_a_singular_value_decomposition_does(factor, large):
    for seed in range(5):
        rows = beside_large(factor, seed, large)
        centred = rows - rows.mean(0, dtype=float)
        offsets = (centred @ np.linalg.svd(centred, full_matrices=False)[2][0]) ** 2
        expected = rows[np.argsort(offsets)[:-5]].mean(0, dtype=float)
        np.testing.assert_allclose(aggregate(rows, "dnc", f=5), expected, rtol=1e-5, atol=1e-4)


@pytest.mark.parametrize("large", [1, 3])
@pytest.mark.parametrize("factor", [2.0**45, 2.0**60, 2.0**120])
def test_dnc_keeps_the_same_rows_however_much_larger_the_large_ones_get(factor, large):
    for seed in range(5):
        near, far = (beside_large(each, seed, large) for each in (2.0**20, factor))
        results = [aggregate(rows, "dnc", f=5) for rows in (near, far)]
        np.testing.assert_allclose(*results, atol=1e-5)


@pytest.mark.parametrize("seed", range(3))
def test_krum_ranks_rightly_where_large_rows_are_among_the_neighbours(seed):
    rows = beside_large(1e7, seed, large=4)
    scores = np.sort(plain.pair_distances(rows.astype(float)), axis=1)[:, :18].sum(axis=1)
    expected = rows[np.argsort(scores)[:8]].mean(0, dtype=float)
    np.testing.assert_allclose(aggregate(rows, "multi_krum", f=1, keep=8), expected, atol=1e-5)


def test_krum_does_so_however_large_they_are():
    near, far = (
        aggregate(beside_large(each, 0, 4), "multi_krum", f=1, keep=8) for each in (2.0**20, 2.0**60)
    )
    np.testing.assert_allclose(near, far, atol=1e-5)


RANKING = {name: {"name": name} for name in ("krum", "bulyan")}
RANKING["multi_krum"] = {"name": "multi_krum", "keep": 8}


def ranked(rows, encoding, scope, table, flaws=()):
    pieces = pieces_of(rows, encoding, slices=3)[0]
    defense = defense_of(len(rows), f=2, scope=scope, **table)
    start = padded(pieces.layout, np.zeros(rows.shape[1]))
    return combine(replace(defense, flaws=flaws), pieces, start, Context())


@pytest.mark.parametrize("scope", ["whole", "slice"])
@pytest.mark.parametrize("encoding", ["int8", "float32"])
@pytest.mark.parametrize("rule", ["krum", "multi_krum", "bulyan"])
@pytest.mark.parametrize("factor", [2.0**55, 2.0**110])
def test_rules_rank_as_they_do_where_doubles_suffice(factor, rule, encoding, scope):
    for seed in range(3):
        near, far = (beside_large(each, seed, large=4) for each in (2.0**20, factor))
        for rows in (near, far):
            rows[1], rows[19] = rows[0], 0
        expected = ranked(near, encoding, scope, RANKING[rule], ["drowned_neighbours"]).aggregate
        assert (ranked(far, encoding, scope, RANKING[rule]).aggregate == expected).all()


@pytest.mark.parametrize("large", [2, 4])
def test_nnm_finds_the_neighbours_of_inputs_with_one_huge_value(large):
    for seed in range(3):
        near, far = (beside_large(1, seed) for _ in range(2))
        near[:large, 0], far[:large, 0] = (each * np.array([1, -1, 2, -2][:large]) for each in (1e6, 1e21))
        results = [aggregate(rows, "mean", f=2, before=["nnm"])[1:] for rows in (near, far)]
        np.testing.assert_allclose(*results, atol=1e-5)


def test_a_run_of_an_earlier_release_ranks_as_it_did():
    rows, table = beside_large(2.0**60, 0, large=4), RANKING["multi_krum"]
    weights = ranked(rows, "float32", "whole", table, ["drowned_neighbours"]).weights
    assert np.flatnonzero(weights).tolist() == list(range(4, 12))


def test_far_pairs_have_the_same_bits_on_every_instruction_set():
    block = pieces_of(beside_large(1e6, 0, large=2), "float32", slices=3)[0].block
    found = set()
    for name in isa.available():
        with isa.forced(name):
            found.add(block.pair_distances(range(3), fine=True).tobytes())
    assert len(found) == 1 and block.pair_distances(range(3)).tobytes() not in found


@pytest.mark.parametrize("encoding", ["int8", "float32"])
@pytest.mark.parametrize("table", [{"name": "fltrust"}, {"name": "norm_clip", "radius": 0.3}])
def test_a_bound_holds_where_all_honest_inputs_are_zero(table, encoding):
    for seed in range(10):
        rows = np.zeros((8, 300))
        rows[:2] = np.random.default_rng(seed).normal(size=300)
        (pieces, _), defense = pieces_of(rows, encoding), defense_of(8, scope="whole", **table)
        root = padded(pieces.layout, 0.7 * rows[0])
        combined = combine(defense, pieces, 0 * root, Context(root=root.ravel))
        deviation = from_honest_mean(defense, pieces, np.arange(2, 8), 0 * root, combined)
        assert 0 < deviation.distance <= deviation.bound


@pytest.mark.cluster
@pytest.mark.parametrize("scope", ["whole", "slice"])
def test_hosts_and_owners_decide_exactly_as_one_process_does(experiment, scope):
    experiment.add('[[attack]]\nname = "sign_flip"\nids = [0, 1, 2]\nfactor = 1e18')
    flags = "--set=steps=2", f"--set=defense={{name='multi_krum',f=1,keep=2,scope='{scope}'}}"
    flags += ("--set=audit={peers=0,spot=0,outliers=0}",)
    experiment.run(*flags)
    assert experiment.read("summary")["model_hash"] == experiment.simulated_hash(*flags)
