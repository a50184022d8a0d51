"""Crafted attacks against their plain definitions."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from numpy.linalg import norm
from numpy.testing import assert_allclose

from tests.attacks.scene import SIZE, WORKERS, Scene
from turncoat.defenses import combine, make_defense
from turncoat.defenses.aggregate import aggregate
from turncoat.lab import adversary
from turncoat.lab.attacks import ATTACKS, CraftedAttack
from turncoat.lab.attacks.shifts import standard_z

EXAMPLE = str(Path(__file__).parents[2] / "examples" / "sparse_attack.py")
CRAFTED = [
    {"name": name, "strikers": 5} for name, kind in ATTACKS.items() if issubclass(kind, CraftedAttack)
] + [
    {"name": "alie", "z": "tuned"},
    {"name": "ipm", "factor": "tuned"},
    {"name": "alie", "z": "tuned", "sees": "coalition"},
    {"name": "mimic", "victim": "farthest"},
    {"name": "min_max", "direction": "sign", "sees": "coalition"},
    {"file": EXAMPLE},
]


def close(found, expected):
    assert_allclose(found, expected, rtol=1e-4, atol=1e-4)


def squared_distances(rows, others):
    return ((rows[:, None] - others[None]) ** 2).sum(-1)


@pytest.mark.parametrize("scope", ["slice", "whole"])
@pytest.mark.parametrize("encoding", ["int8", "float32"])
@pytest.mark.parametrize("attack", CRAFTED, ids=lambda table: "-".join(map(str, table.values()))[-30:])
def test_bits_do_not_depend_on_where_slices_lie(attack, encoding, scope):
    scene = Scene(attack, encoding, defense={"scope": scope, "iterations": 1})
    alone = np.array(scene.lab.craft(3, scene.pieces(), scene.start))
    on_hosts = scene.on_forked_hosts if "file" in attack else scene.on_hosts
    parts = on_hosts([0, 1, 12, 20], lambda lab, pieces, start: lab.craft(3, pieces, start))
    assert np.concatenate(parts, axis=1).tobytes() == alone.tobytes()
    flat = alone.reshape(len(alone), -1)
    assert np.isfinite(flat).all() and flat.any() and not flat[:, SIZE:].any()


def test_alie_subtracts_sample_deviations():
    scene = Scene({"name": "alie", "z": 1.5})
    close(scene.craft(), scene.mean - 1.5 * scene.honest.std(0, ddof=1))


def test_alie_takes_its_default_z_from_the_counts():
    assert standard_z(512, 128) == pytest.approx(0.424, abs=1e-3)
    assert all(np.isfinite(standard_z(n, f)) for n in range(4, 12) for f in range(n + 1))


def test_ipm_negates_the_mean():
    scene = Scene({"name": "ipm", "factor": 10})
    close(scene.craft(), -10 * scene.mean)


@pytest.mark.parametrize("direction", ["deviation", "mean", "sign"])
def test_min_max_goes_as_far_as_the_two_farthest_honest_inputs_are_apart(direction):
    scene = Scene({"name": "min_max", "direction": direction})
    crafted = scene.craft()
    close(
        norm(scene.honest - crafted, axis=1).max() ** 2, squared_distances(scene.honest, scene.honest).max()
    )
    way = {"deviation": scene.honest.std(0), "mean": scene.mean, "sign": np.sign(scene.mean)}[direction]
    close((crafted - scene.mean) / norm(crafted - scene.mean), -way / norm(way))


def test_min_sum_matches_the_largest_honest_sum_of_squares():
    scene = Scene({"name": "min_sum"})
    largest = squared_distances(scene.honest, scene.honest).sum(1).max()
    close(((scene.honest - scene.craft()) ** 2).sum(), largest)


def test_fang_trim_lies_beyond_the_extreme_that_opposes_the_mean():
    scene = Scene({"name": "fang_trim"})
    near, far = scene.craft(index=0), scene.craft(index=1)
    close(near, np.where(scene.mean > 0, scene.honest.min(0), scene.honest.max(0)))
    assert ((far - near) * scene.mean < 0).all()
    assert set(np.round(far / near, 4)) == {0.5, 2}


def test_fang_krum_is_chosen_by_krum():
    scene = Scene({"name": "fang_krum"}, defense={"name": "krum", "f": 5})
    crafted = scene.craft()
    assert (np.sign(crafted) == -np.sign(scene.mean)).all() and abs(crafted).min() > 0.05
    close(aggregate(np.vstack([scene.honest, *[crafted] * 5]), "krum", 5), crafted)


def test_mimic_copies_one_input():
    scene = Scene({"name": "mimic", "victim": 3})
    close(scene.craft(), scene.honest[3])
    scene = Scene({"name": "mimic", "victim": "farthest"})
    close(scene.craft(), scene.honest[norm(scene.honest - scene.mean, axis=1).argmax()])


def test_center_stops_at_the_clipping_radius_on_the_far_side():
    scene = Scene({"name": "center"}, defense={"scope": "whole"})
    start = scene.start.reshape(-1)[:SIZE]
    radius = np.median(norm(scene.honest - start, axis=1))
    close(scene.craft(), start + radius * (start - scene.mean) / norm(start - scene.mean))
    scene = Scene({"name": "center"}, defense={"radius": 0.5})
    close(norm(scene.lab.craft(1, scene.pieces(), scene.start)[0] - scene.start, axis=1), 0.5)


@pytest.mark.parametrize(("angle", "relocation"), [(90, 1.0), (270, 0.0), (135, 0.5)])
def test_rop_steps_aside_from_the_last_aggregate_at_its_angle(angle, relocation):
    scene = Scene({"name": "rop", "z": 2, "angle": angle, "relocation": relocation})
    start = scene.start.reshape(-1)[:SIZE].astype(np.float64)
    reference = 0.9 * start + 0.1 * scene.mean
    aside = 1 - reference * reference.sum() / (reference @ reference)
    turn = np.radians(angle)
    step = np.sin(turn) * aside / norm(aside) + np.cos(turn) * reference / norm(reference)
    close(scene.craft(), relocation * start + (1 - relocation) * scene.mean + 2 * step)


def test_random_direction_is_kept_unless_fresh():
    kept, fresh = Scene({"name": "random_direction"}), Scene({"name": "random_direction", "fresh": True})
    close(norm(kept.craft()), 10 * norm(kept.mean))
    assert (kept.craft(1) == kept.craft(2)).all()
    assert abs(np.corrcoef(fresh.craft(1), fresh.craft(2))[0, 1]) < 0.1


def test_delayed_of_an_earlier_release_sends_the_mean_that_its_host_remembers():
    scene = Scene({"name": "delayed", "delay": 3}, "int8")
    defense, scales = make_defense(scene.spec, Path()), scene.layout.scales(scene.inputs)
    for step in range(1, 9):
        sent_at = step if step < 3 else max(step - 3, 1)
        assert_allclose(scene.craft(step) / 2 ** (sent_at - 1), scene.mean, atol=0.05)
        scene.lab.observe(step, scene.pieces(), scene.start, combine(defense, scene.pieces(), scene.start))
        scales *= 2


def test_a_coalition_sees_only_its_own_drafts_and_allows_for_momentum():
    scene = Scene({"name": "alie", "z": 1, "sees": "coalition"}, optimizer={"worker_momentum": 0.6})
    own = scene.rows[15:]
    close(scene.craft(), own.mean(0) - 0.5 * own.std(0, ddof=1))
    assert scene.lab.roster.visible(1, range(WORKERS)) == sorted(scene.lab.drafts(1)) == [15, 16, 17, 18, 19]


@pytest.mark.parametrize("scope", ["slice", "whole"])
@pytest.mark.parametrize("name", ["centered_clip", "median", "trimmed_mean", "krum", "multi_krum"])
@pytest.mark.parametrize(("attack", "key"), [("alie", "z"), ("ipm", "factor")])
def test_a_tuned_attack_is_about_as_strong_as_the_best_fixed_one(attack, key, name, scope):
    def damage(value):
        scene = Scene({"name": attack, key: value}, defense={"name": name, "scope": scope, "f": 5})
        scene.layout.pieces(scene.inputs)[15:] = scene.lab.craft(1, scene.pieces(), scene.start)[0]
        result = combine(make_defense(scene.spec, Path()), scene.pieces(), scene.start).aggregate
        return norm(result.reshape(-1)[:SIZE] - scene.mean)

    best = max(damage(sign * size) for size in (0.1, 0.5, 1, 1.5, 2, 5, 20) for sign in (1, -1))
    assert damage("tuned") > 0.95 * best


def test_the_hosts_side_does_not_load_pytorch():
    code = "import sys, turncoat.lab.adversary; assert 'torch' not in sys.modules"
    subprocess.run([sys.executable, "-c", code], check=True)


@pytest.mark.parametrize("scale", [0, 1, 1e30])
@pytest.mark.parametrize("seen", [[0], [0, 15], [15, 16]])
@pytest.mark.parametrize("scope", ["slice", "whole"])
def test_crafting_survives_few_inputs_of_any_size(scope, seen, scale):
    for attack in CRAFTED:
        scene = Scene(attack, "int8", defense={"name": "krum", "scope": scope})
        scene.layout.scales(scene.inputs)[:] *= np.float32(scale)
        vectors = scene.lab.craft(1, scene.pieces().select(np.array(seen)), scene.start)
        declines = attack.get("sees") == "coalition" and seen == [0, 15]
        assert (np.isnan if declines else np.isfinite)(vectors).all(), attack


def test_a_dropped_guess_that_ends_late_leaves_the_mean_of_the_next_crafting(monkeypatch):
    """A host that alone lacked it would begin an exchange that the others skip, which ends the run."""

    def overtaken(*given, sound=adversary.crafted):
        monkeypatch.undo()
        scene.lab.craft(1, scene.pieces(), scene.start)
        return sound(*given)

    scene = Scene({"name": "alie"}, "int8")
    monkeypatch.setattr(adversary, "crafted", overtaken)
    scene.lab.craft(1, scene.pieces().select(np.arange(0, len(scene.pieces()), 2)), scene.start)
    monkeypatch.setattr(type(scene.pieces()), "mean", None)
    mean = scene.lab.begin_honest_mean(1, scene.pieces())()
    assert_allclose(mean.ravel()[:SIZE], scene.mean, atol=0.05)
