"""Every crafted attack against a plain NumPy version, with hundreds of workers on three splits."""

from functools import cache
from pathlib import Path
from statistics import NormalDist

import numpy as np
import pytest
from msgspec.structs import replace
from numpy.linalg import norm

from tests.attacks.scene import make_spec
from tests.decoding import decode_input
from tests.defenses.made import all_of, encoded
from turncoat.defenses.aggregate import aggregate
from turncoat.lab.adversary import make_lab
from turncoat.lab.attacks import ATTACKS, CraftedAttack

WORKERS, HONEST, CLASSES, SIZE = 320, 240, 10, 1500
ATTACKERS = WORKERS - HONEST
SPLITS = pytest.mark.parametrize("split", ["even", "dirichlet", "sorted"])
ENCODINGS = pytest.mark.parametrize("encoding", ["int8", "float32"])


class Step:
    """Each class pulls its own way, and a worker's input mixes those by its shard."""

    def __init__(self, split, encoding):
        random = np.random.default_rng(3)
        shares = {
            "even": np.full((WORKERS, CLASSES), 1 / CLASSES),
            "dirichlet": random.dirichlet(np.full(CLASSES, 0.3), WORKERS),
            "sorted": np.eye(CLASSES)[np.arange(WORKERS) * CLASSES // HONEST % CLASSES],
        }[split]
        pulls = random.normal(size=(CLASSES, SIZE)) * np.linspace(0.6, 1.6, CLASSES)[:, None]
        rows = (shares @ pulls + 0.3 * random.normal(size=(WORKERS, SIZE))) * random.lognormal(0, 0.5, SIZE)
        self.encoding, (self.layout, self.inputs) = encoding, encoded(rows, encoding)
        self.honest = np.array([decode_input(self.layout, one)[:SIZE] for one in self.inputs[:HONEST]], float)
        self.mean, self.deviation = self.honest.mean(0), self.honest.std(0, ddof=1)
        self.start = (0.8 * self.mean + 0.1 * random.normal(size=SIZE)).astype(np.float32)
        squares = (self.honest**2).sum(1)
        self.pairs = squares[:, None] + squares - 2 * self.honest @ self.honest.T

    def craft(self, table, flaws=(), **tables):
        table = table | {"ids": list(range(HONEST, WORKERS))}
        spec = make_spec(table, workers=WORKERS, exchange={"encoding": self.encoding}, **tables)
        start = np.pad(self.start, (0, self.layout.padded - SIZE)).reshape(WORKERS, -1)
        lab = make_lab(replace(spec, flaws=list(flaws)), Path())
        vectors = lab.craft(1, all_of(self.layout, self.inputs), start)
        return np.squeeze([vector.ravel()[:SIZE].astype(float) for vector in vectors])

    def defended(self, vector, name):
        return aggregate(np.vstack([self.honest, *[vector] * ATTACKERS]), name, ATTACKERS)


step_of = cache(Step)


def unit(vector):
    return vector / norm(vector)


def longest(step, direction, is_allowed):
    """By bisection, as in Shejwalkar and Houmansadr's algorithm."""
    way = -unit({"deviation": step.deviation, "mean": step.mean, "sign": np.sign(step.mean)}[direction])
    low, high = 0, 1e3
    for _ in range(30):
        middle = (low + high) / 2
        squares = ((step.honest - step.mean - middle * way) ** 2).sum(1)
        low, high = (middle, high) if is_allowed(squares) else (low, middle)
    return step.mean + low * way


def min_max(step, direction="deviation"):
    return longest(step, direction, lambda squares: squares.max() <= step.pairs.max())


def min_sum(step, direction="deviation"):
    return longest(step, direction, lambda squares: squares.sum() <= step.pairs.sum(1).max())


def alie(step):
    supporters = WORKERS // 2 + 1 - ATTACKERS
    return step.mean - NormalDist().inv_cdf((HONEST - supporters) / HONEST) * step.deviation


def fang_trim(step):
    low, high = step.honest.min(0), step.honest.max(0)
    below, above = np.where(low > 0, low / 2, low * 2), np.where(high > 0, high * 2, high / 2)
    return np.where(step.mean > 0, [low, below], [high, above])


def center(step):
    return step.start + np.median(norm(step.honest - step.start, axis=1)) * unit(step.start - step.mean)


def rop(step, z):
    along = unit(0.9 * step.start + 0.1 * step.mean)
    return step.start - z * unit(1 - along.sum() * along)


def mimic(step, victim):
    return step.honest[norm(step.honest - step.mean, axis=1).argmax() if victim == "farthest" else victim]


PLAIN = [
    ("alie", {}, alie),
    ("sleeper", {}, lambda step: step.mean - step.deviation),
    ("ipm", {}, lambda step: -2 * step.mean),
    *(
        (plain.__name__, {"direction": direction}, plain)
        for plain in (min_max, min_sum)
        for direction in ("deviation", "mean", "sign")
    ),
    ("fang_trim", {}, fang_trim),
    ("center", {}, center),
    ("rop", {"z": 3}, rop),
    ("mimic", {"victim": 200}, mimic),
    ("mimic", {"victim": "farthest"}, mimic),
    ("delayed", {"every": 1}, lambda step, every: step.mean),  # test_delayed.py has the later steps
]


def test_no_crafted_attack_is_missing_here():
    crafted = {name for name, kind in ATTACKS.items() if issubclass(kind, CraftedAttack)}
    assert crafted == {name for name, *_ in PLAIN} | {"fang_krum", "random_direction"}


@SPLITS
@ENCODINGS
def test_a_vector_is_what_its_definition_says(split, encoding):
    step = step_of(split, encoding)
    for name, keys, plain in PLAIN:
        found, expected = step.craft({"name": name, **keys}, defense={"scope": "whole"}), plain(step, **keys)
        assert norm(found - expected) <= 1e-3 * (norm(expected - step.mean) or norm(expected)), (name, keys)
    assert norm(step.craft({"name": "random_direction"})) == pytest.approx(10 * norm(step.mean), rel=1e-3)


def test_a_stored_runs_min_max_keeps_its_short_shift():
    step = step_of("sorted", "int8")
    short = step.craft({"name": "min_max"}, ["sampled_diameter"])
    assert norm(short - step.mean) < 0.1 * norm(min_max(step) - step.mean)


@SPLITS
@ENCODINGS
def test_fang_krum_is_the_first_halving_that_krum_chooses(split, encoding):
    step = step_of(split, encoding)
    vector = step.craft({"name": "fang_krum"}, defense={"name": "krum", "f": ATTACKERS})
    assert np.array_equal(vector, -abs(vector[0]) * np.sign(step.mean)) and abs(vector[0]) > 1e-3
    assert np.allclose(step.defended(vector, "krum"), vector)
    assert not np.allclose(step.defended(2 * vector, "krum"), 2 * vector)


@SPLITS
@pytest.mark.parametrize("name", ["median", "trimmed_mean", "krum", "multi_krum"])
@pytest.mark.parametrize(("attack", "key"), [("alie", "z"), ("ipm", "factor")])
def test_a_tuned_attack_is_about_as_strong_as_the_best_fixed_one(attack, key, name, split):
    def damage(vector):
        return norm(step.defended(vector, name) - step.mean)

    step = step_of(split, "int8")
    way = step.deviation if attack == "alie" else step.mean
    best = max(damage(step.mean + sign * t * way) for t in (0.5, 1, 1.5, 2, 3, 5, 20) for sign in (1, -1))
    defense = {"name": name, "f": ATTACKERS, "scope": "whole"}
    assert damage(step.craft({"name": attack, key: "tuned"}, defense=defense)) > 0.9 * best
