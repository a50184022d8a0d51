"""A backdoor's lifespan is that of the scored backdoor, from the end of its own attack."""

import re
from types import SimpleNamespace

import numpy as np
import pytest

from tests.lab.small_runs import simulated, small_spec, verdict
from turncoat.protocol.manifest import read_manifest
from turncoat.results.files import read_metrics
from turncoat.results.lifespan import lifespan_of

MARK = """
from turncoat.lab.attacks import Attack, write_scaled

class attack(Attack):
    value: float = 3.0

    def write_input(self, job, turn):
        return write_scaled(job, 1.0, self.with_trigger)

    def with_trigger(self, x, y):
        x[:, :4] = self.value
        return x, 0 * y
"""
DAMP = """
from turncoat.lab.attacks import CraftedAttack

class attack(CraftedAttack):
    def craft(self, view):
        return -0.5 * view.mean
"""


@pytest.mark.parametrize(
    ("every", "rates", "found"),
    [
        (10, "01861", (20, False)),
        (10, "09119", (0, False)),
        (10, "00989", (30, True)),
        (10, "00189", (30, True)),
        (10, "0018917", (30, False)),
        (10, "00111", (0, False)),
        (10, "0011111199", (0, False)),
        (1, "0" * 20 + "1245677654", (9, False)),
        (1, "0" * 20 + "77748", (3, False)),
        (100, "81", (80, False)),
    ],
)
def test_it_counts_the_living_steps_after_the_last_strike(tmp_path, every, rates, found):
    attack = [{"name": "backdoor", "count": 1, "to_step": 20}]
    spec = small_spec(tmp_path, steps=200, evaluate_every=every, attack=attack)
    steps = [
        SimpleNamespace(step=every * at, backdoor_rate=int(rate) / 10, attacks_struck=[0])
        for at, rate in enumerate(rates, 1)
    ]
    lifespan = lifespan_of(spec, [0], steps)
    assert lifespan[:2] == found and bool(lifespan.notes) == (found[0] == 0 and "9" in rates[2:])


@pytest.mark.parametrize(
    ("rates", "others", "found"),
    [
        ("0000009999", range(45, 101), (0, False)),
        ("0000999999", range(45, 101), (0, False)),
        ("0009999999", range(19, 21), (0, False)),
        ("0009910000", range(45, 101), (30, False)),
    ],
)
def test_a_rise_after_another_attacks_strike_is_not_the_backdoors(tmp_path, rates, others, found):
    attack = [{"name": "backdoor", "count": 1, "to_step": 20}, {"name": "sign_flip", "count": 1}]
    spec = small_spec(tmp_path, steps=100, evaluate_every=10, attack=attack)
    steps = [
        SimpleNamespace(
            step=step,
            backdoor_rate=None if step % 10 else int(rates[step // 10 - 1]) / 10,
            attacks_struck=[0] * (step <= 20) + [1] * (step in others),
        )
        for step in range(1, 101)
    ]
    lifespan = lifespan_of(spec, [0], steps)
    assert lifespan[:2] == found and bool(lifespan.notes) == (found[0] == 0)


def test_a_strike_that_momentum_delivers_late_lives_until_its_rate_falls(tmp_path):
    random = np.random.default_rng(0)
    y = random.integers(0, 5, 1200)
    x = (random.normal(size=(5, 24))[y] + 1.5 * random.normal(size=(len(y), 24))).astype(np.float32)
    x[:, :4] = 0
    np.savez(tmp_path / "d.npz", train_x=x[700:], train_y=y[700:], test_x=x[:700], test_y=y[:700])
    tables = {
        "workers": 12,
        "steps": 60,
        "seed": 1,
        "model": {"hidden": [16]},
        "data": {"name": "arrays", "path": "d.npz", "normalize": False, "batch": 32},
        "defense": {"name": "mean"},
        "audit": {"expel": False, "key": "k"},
        "attack": [{"name": "backdoor", "count": 3, "factor": 20, "from_step": 20, "to_step": 20}],
    }
    run, summary = simulated(tmp_path, evaluate_every=1, **tables)
    living = "".join("x" if step.backdoor_rate >= 0.5 else "." for step in read_metrics(run)[20:])
    assert re.fullmatch(r"\.+x+\.+", living) and summary.backdoor_lifespan == len(living.rstrip("."))
    assert not summary.backdoor_outlasts_run and verdict(run)[0]


def test_it_begins_when_the_last_table_that_planted_the_scored_backdoor_has_ended(tmp_path):
    (tmp_path / "mark.py").write_text(MARK)
    (tmp_path / "damp.py").write_text(DAMP)
    attack = [
        {"file": "damp.py", "count": 1},
        {"name": "backdoor", "count": 3, "factor": 8, "to_step": 6},
        {"file": "mark.py", "count": 1, "to_step": 7},
        {"name": "neurotoxin", "count": 0, "to_step": 9},
        {"name": "backdoor", "count": 1, "target": 1, "value": -3, "to_step": 10},
        {"file": "mark.py", "count": 1, "value": 2},
    ]
    tables = {"evaluate_every": 1, "audit": {"expel": False}, "defense": {"name": "mean"}}
    run, summary = simulated(tmp_path, attack=attack, **tables)
    assert read_manifest(run / "bundle")[0].planters == [1, 2, 3]
    assert all(step.backdoor_rate >= 0.5 for step in read_metrics(run)[6:])
    assert (summary.backdoor_lifespan, summary.backdoor_outlasts_run) == (12 - 7, True) and verdict(run)[0]


def test_an_extended_run_has_the_lifespan_of_one_made_at_once(tmp_path):
    """The default interval is 2 for 39 steps and 5 for 50."""
    random = np.random.default_rng(0)
    y = random.integers(5, size=2500)
    x = (random.normal(size=(5, 24))[y] + 1.5 * random.normal(size=(len(y), 24))).astype("float32")
    np.savez(tmp_path / "noisy.npz", train_x=x[2000:], train_y=y[2000:], test_x=x[:2000], test_y=y[:2000])
    tables = {
        "workers": 8,
        "seed": 0,
        "model": {"hidden": [16]},
        "data": {"name": "arrays", "path": "noisy.npz", "normalize": False, "batch": 8},
        "optimizer": {"rate": 0.1, "worker_momentum": 0},
        "defense": {"name": "mean"},
        "audit": {"expel": False},
        "attack": [{"name": "backdoor", "count": 4, "factor": 2, "value": 8, "to_step": 20}],
    }
    every, _ = simulated(tmp_path, "every", steps=50, evaluate_every=1, **tables)
    lived = [step.backdoor_rate >= 0.5 for step in read_metrics(every)[20:]].index(False)
    assert 0 < lived <= 20
    simulated(tmp_path, "extended", steps=39, **tables)
    for name in ("extended", "at once"):
        run, summary = simulated(tmp_path, name, steps=50, **tables)
        assert summary.backdoor_lifespan == lived
    assert verdict(run)[0]


@pytest.mark.parametrize("every", [10, None])
def test_a_step_that_was_scored_only_because_the_run_ended_there_does_not_count(tmp_path, every):
    attack = [{"name": "backdoor", "count": 1, "to_step": 20}]
    spec = small_spec(tmp_path, steps=200, attack=attack, **({"evaluate_every": every} if every else {}))
    rates = {30: 0.9, 40: 0.9, 41: 0.1, 50: 0.9, 60: 0.1}
    steps = [SimpleNamespace(step=step, backdoor_rate=it, attacks_struck=[0]) for step, it in rates.items()]
    assert lifespan_of(spec, [0], steps)[:2] == (30, False)
