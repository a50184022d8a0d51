"""Attacks that aim at the deployed defense hit it, as their vector is sent."""

from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace
from numpy.linalg import norm

from tests.attacks.scene import WORKERS, Scene, make_spec
from tests.defenses.made import all_of, encoded
from turncoat.bundle.needs import engine_bytes, estimate
from turncoat.defenses import Context, combine
from turncoat.defenses.stages.mixing import Bucketing
from turncoat.kernels.codec import encode_input
from turncoat.lab.adversary import make_lab
from turncoat.spec.flaws import FLAWS, as_of
from turncoat.spec.layout import Layout
from turncoat.spec.memory import pack_state
from turncoat.worker.hooks import Before, crafted_seed

TUNED = {"name": "alie", "z": "tuned", "ids": [16, 17, 18, 19]}


def uneven_inputs(size, noise, step):
    """The coordinates differ in scale, as a model's do, and some are 0."""
    random = np.random.default_rng(step)
    scales = random.lognormal(size=size) * (random.random(size) > 0.1)
    spreads = noise * random.uniform(0.8, 1.2, (WORKERS, 1))
    rows = scales * (random.normal(size=size) + spreads * random.normal(size=(WORKERS, size)))
    return encoded(rows, "int8")


def share_of_the_most_damage(defense, size, noise, step, flaws=()):
    """Beside the best of some fixed z."""
    lab = make_lab(replace(make_spec(TUNED, defense=defense), flaws=list(flaws)), Path())
    layout, inputs = uneven_inputs(size, noise, step)
    mean, deviation = all_of(layout, inputs[:16]).moments()

    def damage(vector):
        encode_input(layout, vector.ravel(), inputs[16], crafted_seed(step, 0))
        inputs[17:] = inputs[16]
        return norm(combine(lab.defense, all_of(layout, inputs), 0 * mean).aggregate - mean)

    tuned = damage(lab.craft(step, all_of(layout, inputs), 0 * mean)[0])
    return tuned / max(damage(mean - np.float32(z) * deviation) for z in np.arange(-2, 2, 0.1))


@pytest.mark.parametrize("noise", [3, 0.02])
@pytest.mark.parametrize(("size", "least"), [(604, 0.95), (20_000, 0.85)])
@pytest.mark.parametrize("name", ["krum", "multi_krum"])
def test_a_tuned_attack_is_not_rejected_for_its_rounding_or_its_estimate(name, size, least, noise):
    defense = {"name": name, "scope": "whole", "f": 4}
    assert min(share_of_the_most_damage(defense, size, noise, step) for step in range(1, 6)) > least


def test_a_tuned_attack_counts_the_zeros_that_signguard_does():
    shares = [share_of_the_most_damage({"name": "signguard"}, 604, 3, step) for step in range(1, 6)]
    assert np.mean(shares) > 0.95


@pytest.mark.parametrize("name", ["caf", "signguard"])
def test_a_tuned_attack_finds_a_narrow_peak(name):
    defense = {"name": name, "f": 4}
    assert min(share_of_the_most_damage(defense, 20_000, 3, step) for step in range(1, 6)) > 0.95


@pytest.mark.parametrize("flaws", [[], ["sampled_fang_krum"]])
def test_fang_krum_sends_the_first_length_that_krum_chooses_unless_its_run_has_the_flaw(flaws):
    spec = make_spec(
        {"name": "fang_krum", "ids": TUNED["ids"]}, defense={"name": "krum", "scope": "whole", "f": 4}
    )
    lab = make_lab(replace(spec, flaws=flaws), Path())

    def is_first_chosen(step):
        layout, inputs = uneven_inputs(20_000, 1 + step / 20, step)
        start = np.zeros((layout.slices, layout.width), np.float32)
        [vector] = lab.craft(step, all_of(layout, inputs), start)

        def is_chosen(factor):
            encode_input(layout, factor * vector.ravel(), inputs[16], crafted_seed(step, 0))
            inputs[17:] = inputs[16]
            return combine(lab.defense, all_of(layout, inputs), start).weights[0, 16:].any()

        return not is_chosen(2) and (is_chosen(1) or not any(is_chosen(0.5**k) for k in range(1, 5)))

    assert all(map(is_first_chosen, range(1, 21))) == (not flaws)


@pytest.mark.parametrize("flaws", [[], ["unseen_attackers"]])
@pytest.mark.parametrize(
    "beside", [{"name": "sign_flip", "from_step": 100}, {"name": "mimic"}], ids=["sent", "held"]
)
def test_a_tuned_attack_allows_for_other_attackers_unless_its_run_has_the_flaw(beside, flaws):
    defense = {"name": "krum", "scope": "whole", "f": 6}
    spec = make_spec(TUNED, beside | {"ids": [12, 13, 14, 15]}, defense=defense)
    lab = make_lab(replace(spec, flaws=flaws), Path())

    def is_chosen(step):
        layout, inputs = uneven_inputs(604, 3, step)
        start = np.zeros((layout.slices, layout.width), np.float32)
        vector = lab.craft(step, all_of(layout, inputs), start)[0]
        encode_input(layout, vector.ravel(), inputs[16], crafted_seed(step, 0))
        inputs[17:] = inputs[16]
        return combine(lab.defense, all_of(layout, inputs), start).weights[0, 16:].any()

    chosen = sum(map(is_chosen, range(1, 21)))
    assert chosen < 5 if flaws else chosen >= (20 if beside["name"] == "sign_flip" else 16)


def test_a_stored_run_keeps_the_search_on_a_sample():
    spec = as_of(
        [flaw.name for flaw in FLAWS].index("sampled_peaks"), make_spec(TUNED, defense={"name": "caf"})
    )
    assert share_of_the_most_damage({"name": "caf", "f": 4}, 20_000, 3, 4, spec.flaws) < 0.85


@pytest.mark.parametrize(
    ("name", "keys", "copies"),
    [("krum", {}, 1), ("caf", {}, 1), ("caf", {"sees": "coalition"}, 0), ("median", {}, 0), ("mean", {}, 0)],
)
def test_the_estimates_of_memory_count_the_copy_that_is_tried_on(name, keys, copies):
    tuned, fixed = (make_spec(TUNED | keys | z, defense={"name": name}) for z in ({}, {"z": 1.0}))
    size = 10**6
    more = copies * WORKERS * Layout(WORKERS, size, "int8").input_bytes
    assert estimate(tuned, size, 2).memory_bytes - estimate(fixed, size, 2).memory_bytes == more
    assert engine_bytes(tuned, size, 2) - engine_bytes(fixed, size, 2) == more


@pytest.mark.parametrize("encoding", ["int8", "float32"])
@pytest.mark.parametrize("name", ["multi_krum", "signguard"])
def test_tries_on_whole_vectors_do_not_depend_on_where_slices_lie(name, encoding):
    scene = Scene(TUNED, encoding, defense={"name": name, "scope": "whole"})
    parts = scene.on_hosts([0, 1, 12, 20], lambda lab, pieces, start: lab.craft(3, pieces, start)[0])
    assert np.concatenate(parts).tobytes() == scene.lab.craft(3, scene.pieces(), scene.start)[0].tobytes()


@pytest.mark.parametrize("name", ["mean", "median", "trimmed_mean"])
def test_center_works_on_whole_vectors_unless_the_defense_clips_slices(name):
    whole = Scene({"name": "center"}, defense={"scope": "whole"}).craft()
    assert np.array_equal(Scene({"name": "center"}, defense={"name": name}).craft(), whole)


@pytest.mark.parametrize("encoding", ["int8", "float32"])
@pytest.mark.parametrize("scope", ["whole", "slice"])
def test_no_try_knows_the_shuffle_that_bucketing_will_draw(scope, encoding, monkeypatch):
    drawn_from, buckets = set(), Bucketing._buckets
    monkeypatch.setattr(
        Bucketing,
        "_buckets",
        lambda self, norms: drawn_from.update(map(bytes, norms)) or buckets(self, norms),
    )
    defense = {"name": "median", "scope": scope, "before": ["bucketing"]}
    lab = make_lab(make_spec(TUNED, defense=defense, exchange={"encoding": encoding}), Path())
    layout, inputs = encoded(np.random.default_rng(0).normal(size=(WORKERS, 40)), encoding)
    start = 0 * all_of(layout, inputs).mean()
    [vector] = lab.craft(1, all_of(layout, inputs), start)
    tried = drawn_from.copy()
    drawn_from.clear()
    encode_input(layout, vector.ravel(), inputs[16], crafted_seed(1, 0))
    inputs[17:] = inputs[16]
    combine(lab.defense, all_of(layout, inputs), start)
    assert tried and drawn_from and tried.isdisjoint(drawn_from)


@pytest.mark.parametrize(
    ("defense", "size", "fixed", "least"),
    [
        ({"name": "dnc", "f": 4, "coordinates": 200}, 604, 0.75, 1),
        ({"name": "dnc", "f": 4}, 20_000, 0.6, 0.95),
        ({"name": "krum", "f": 3, "before": ["bucketing"]}, 604, 1.5, 0.95),
    ],
    ids=["dnc", "dnc on long vectors", "bucketing"],
)
def test_a_tuned_attack_does_as_much_harm_as_a_fixed_one_against_a_defense_that_draws(
    defense, size, fixed, least
):
    def damage(z, step):
        lab = make_lab(make_spec(TUNED | {"z": z}, defense=defense | {"scope": "whole"}), Path())
        layout, inputs = uneven_inputs(size, 3, step)
        mean = all_of(layout, inputs[:16]).mean()
        [vector] = lab.craft(step, all_of(layout, inputs), 0 * mean)
        for draw in range(25):  # one rejection in twenty steps would be 4% of the sum
            encode_input(layout, vector.ravel(), inputs[16], crafted_seed(step, draw))
            inputs[17:] = inputs[16]
            yield norm(combine(lab.defense, all_of(layout, inputs), 0 * mean).aggregate - mean)

    tuned, best = (sum(sum(damage(z, step)) for step in range(1, 21)) for z in ("tuned", fixed))
    assert tuned >= least * best


REPUTATION = """import numpy as np
def defend(rows, workers, state{root}):
    away = np.linalg.norm(rows - np.median(rows, axis=0), axis=1)
    limits = np.array([state.get(int(worker), 1e9) for worker in workers])
    return rows[away <= limits * np.median(away)].mean(axis=0)
"""


@pytest.mark.parametrize(
    ("size", "keys", "root"),
    [(604, {}, ""), (3000, {}, ", root"), (3000, {"sees": "coalition"}, "")],
    ids=str,
)
def test_a_tuned_attack_follows_the_defenses_state_unless_its_run_has_the_flaw(size, keys, root, tmp_path):
    (tmp_path / "d.py").write_text(REPUTATION.format(root=root))
    spec = make_spec(
        TUNED | keys, folder=tmp_path, defense={"file": "d.py"}, optimizer={"worker_momentum": 0}
    )
    layout, inputs = uneven_inputs(size, 3, 1)
    mean, deviation = all_of(layout, inputs[16:] if keys else inputs[:16]).moments()
    before = Before(context=Context(2, {"defense": pack_state(dict.fromkeys(TUNED["ids"], 3.0))}))

    def shift(*flaws):
        lab = make_lab(replace(spec, flaws=list(flaws)), tmp_path)
        return norm(lab.craft(2, all_of(layout, inputs), 0 * mean, before)[0] - mean) / norm(deviation)

    assert 2 < shift() < 4 and shift("forgetful_tries") > 900


BANS = """import numpy as np
def defend(rows, workers, state):
    center = np.median(rows, axis=0)
    away = np.linalg.norm(rows - center, axis=1)
    kept = [int(worker) not in state for worker in workers]
    state.update({int(worker): 1 for worker in workers[away > 2 * np.median(away)]})
    return center + ((rows - center) * np.minimum(1, 5 * np.median(away) / away)[:, None])[kept].mean(axis=0)
"""


def test_a_tuned_attack_avoids_a_ban_that_begins_with_the_next_step(tmp_path):
    (tmp_path / "d.py").write_text(BANS)
    lab = make_lab(make_spec(TUNED, folder=tmp_path, defense={"file": "d.py"}), tmp_path)
    layout, inputs = uneven_inputs(604, 3, 1)
    mean, deviation = all_of(layout, inputs[:16]).moments()
    [vector] = lab.craft(1, all_of(layout, inputs), 0 * mean)
    for worker in TUNED["ids"]:
        encode_input(layout, vector.ravel(), inputs[worker], crafted_seed(1, 0))
    assert not len(combine(lab.defense, all_of(layout, inputs), 0 * mean).memory["defense"])
    assert norm(vector - mean) > 1.5 * norm(deviation)
