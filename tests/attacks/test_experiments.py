"""Every attack in whole experiments."""

import json
from pathlib import Path

import pytest

from tests.attacks.scene import make_spec
from tests.lab.small_runs import small_spec
from turncoat import SpecError
from turncoat.lab.attacks import ATTACKS
from turncoat.lab.roster import Roster
from turncoat.launch.local import run
from turncoat.simulate.command import simulate
from turncoat.verify.command import verify

EXAMPLES = Path(__file__).parents[2] / "examples"
CORES = 2
NEED_DROP = ["silent", "withhold"]
SETTINGS = {"slow": {"lateness": 0.1}, "delayed": {"delay": 2}, "cover_up": {"count": 3}}
SETTINGS["fang_krum"] = {"to_step": 2}
VARIANTS = [
    {"name": "alie", "z": "tuned", "jitter": 0.1, "from_step": 3},
    {"name": "ipm", "factor": "tuned", "sees": "coalition", "count": 3, "strikers": 2},
    {"name": "min_max", "chance": 0.5},
    {"name": "label_flip", "via": "data"},
    {"name": "backdoor", "via": "data"},
    {"name": "bad_owner", "error": "bit"},
    {"name": "false_accuser", "evidence": "forged"},
    {"name": "false_accuser", "evidence": "replayed"},
    {"name": "equivocate", "first": "false"},
    {"file": "sparse_attack.py"},
]
BLAMELESS = {"not_finite", "flood", "slow", "silent", "withhold"}
REASONS = {"bad_owner": "false_slice", "false_accuser": "false_accusation", "cover_up": "cover_up"}


def crowd(late, encoding="int8", **tables):
    """One experiment in which all attacks take part, each with its own worker."""
    names = [name for name in ATTACKS if late == "drop" or name not in NEED_DROP]
    attacks = [{"name": name, **SETTINGS.get(name, {})} for name in names] + VARIANTS
    settings = {"workers": 80, "steps": 6, "model": {"hidden": [8]}, **tables}
    settings["audit"]["key"] = "the same in every run"
    exchange = {"late": late, "encoding": encoding}
    return make_spec(
        *({"count": 1, **one} for one in attacks), folder=EXAMPLES, exchange=exchange, **settings
    )


def metrics(out):
    return [json.loads(line) for line in (out / "metrics.jsonl").read_text().splitlines()]


@pytest.mark.parametrize(("encoding", "scope"), [("int8", "slice"), ("float32", "whole")])
def test_every_attack_replays_and_stays_within_the_bound(tmp_path, encoding, scope):
    spec = crowd("drop", encoding, audit={"expel": False, "peers": 80, "spot": 80}, defense={"scope": scope})
    summary = simulate(spec, EXAMPLES, tmp_path, cores=CORES)
    assert summary.state == "finished" and verify(tmp_path, range(1, 7), cores=CORES)
    assert all(step["distance"] <= step["bound"] and step["attack_delivered"] for step in metrics(tmp_path))
    reasons = {conviction.worker: conviction.reason for conviction in summary.convicted}
    struck = {worker for step in metrics(tmp_path) for worker in step["struck"]}
    assert set(reasons) <= struck <= set(summary.attackers)
    for coalition in Roster(spec, EXAMPLES).coalitions:
        name, attack = coalition.table.name, coalition.attack
        truthful = attack.poisons() or (name == "equivocate" and attack.first == "true")
        expected = None if name in BLAMELESS or truthful else REASONS.get(name, "false_input")
        idle = coalition.members - struck if name == "cover_up" else set()  # as the draw falls
        assert {reasons.get(worker) for worker in coalition.members - idle} == {expected}, name
        assert idle.isdisjoint(reasons), name


@pytest.mark.cluster
@pytest.mark.quick
def test_a_cluster_that_waits_gives_the_simulations_bits_and_convictions(tmp_path):
    spec = crowd("wait", audit={"expel": False}, workers=72, steps=4)
    ran, simulated = (
        run(spec, EXAMPLES, tmp_path / "run", 3),
        simulate(spec, EXAMPLES, tmp_path / "simulated", cores=CORES),
    )
    assert (ran.state, ran.model_hash) == ("finished", simulated.model_hash)
    for one, other in zip(metrics(tmp_path / "run"), metrics(tmp_path / "simulated"), strict=True):
        assert (one["struck"], one["caught"]) == (other["struck"], other["caught"])
        assert one["distance"] == pytest.approx(other["distance"])


@pytest.mark.cluster
def test_a_cluster_that_drops_outlasts_the_attacks_that_need_it(tmp_path):
    attacks = [{"name": name, "count": 1} for name in [*NEED_DROP, "delayed"]]
    attacks.append({"name": "equivocate", "first": "unsent", "count": 1})
    spec = make_spec(*attacks, steps=5, model={"hidden": [8]}, audit={"expel": False})
    summary = run(spec, Path(), tmp_path, 3)
    assert summary.state == "finished" and verify(tmp_path, range(1, 6), cores=CORES)
    silent, _, delayed, unsent = (min(one.members) for one in Roster(spec, Path()).coalitions)
    assert all({silent, unsent} <= set(step["left_out"]) for step in metrics(tmp_path))
    assert {conviction.worker for conviction in summary.convicted} <= {delayed}


def test_a_backdoor_in_the_data_takes_hold_and_convicts_nobody(tmp_path):
    attack = {"name": "backdoor", "via": "data", "share": 0.25, "size": 6}
    spec = make_spec(attack, steps=100, model={"hidden": [32]}, optimizer={"rate": 0.1})
    assert not simulate(spec, Path(), tmp_path, cores=CORES).convicted
    last = metrics(tmp_path)[-1]
    assert last["backdoor_rate"] > 0.8 and last["accuracy"] > 0.6


def test_a_plug_in_that_raises_ends_the_run_and_convicts_nobody(tmp_path):
    source = (EXAMPLES / "sparse_attack.py").read_text()
    (tmp_path / "broken.py").write_text(source.replace("self.z * shift", "self.z / (view.step - 3) * 0"))
    attack = {"file": "broken.py", "count": 2, "from_step": 3}
    spec = make_spec(attack, folder=tmp_path, model={"hidden": [8]})
    summary = simulate(spec, tmp_path, tmp_path / "out", cores=CORES)
    assert (summary.state, summary.steps, summary.convicted) == ("failed", 2, [])
    assert "ZeroDivisionError" in summary.reason and "broken.py" in summary.reason


def test_rush_is_refused_where_the_input_that_it_would_repeat_is_not_kept(tmp_path):
    def vet(**schedule):
        attack = [{"name": "rush", "count": 1, **schedule}]
        Roster(small_spec(tmp_path, attack=attack, optimizer={"worker_momentum": 0}), tmp_path).vet()

    vet()
    with pytest.raises(SpecError, match="worker_momentum"):
        vet(from_step=3)
