import os
from pathlib import Path

import pytest

from tests.lab.rough_run import write_rough_run, write_run_with_an_absence
from tests.lab.small_runs import CORES, record_of, simulated, small_spec, verdict
from turncoat.lab.adversary import make_lab
from turncoat.lab.notes import unpack
from turncoat.ledger.files.history import FolderHistory
from turncoat.process.clean_process import run_apart
from turncoat.protocol.manifest import read_manifest
from turncoat.protocol.record import outcome_of
from turncoat.protocol.statements import hash_of
from turncoat.replay.engine import Engine
from turncoat.replay.plan import Goals, Planner
from turncoat.replay.rebuild import state_after
from turncoat.replay.replayer import Replayer

ROOT = Path(__file__).parents[2]
NO_AUDITS = {"peers": 0, "spot": 0}
THINNED = {"snapshot_every": 4, "keep_every": 8, "inputs_every": 10, "aggregates_mb": 0}


def momenta_after(run: Path, step: int, workers: list[int]) -> list[bytes]:
    with Engine(read_manifest(run / "bundle")[0], run / "bundle", CORES) as engine:
        Replayer(engine, FolderHistory(run), engine.lab.roster).reach(Goals(last=step, momenta=workers))
        return [hash_of(engine.momentum(worker)) for worker in workers]


@pytest.fixture(autouse=True)
def clean_processes_can_import_the_tests(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(ROOT), prepend=os.pathsep)


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    attack = [{"name": "alie", "ids": [0, 1], "from_step": 12, "to_step": 12}]
    return simulated(
        tmp_path_factory.mktemp("replay"), steps=27, attack=attack, audit=NO_AUDITS, storage=THINNED
    )[0]


class Unthinned(FolderHistory):
    def aggregate(self, step):
        return b""


def plan_of(run, history=FolderHistory, **goals):
    lab = make_lab(read_manifest(run / "bundle")[0].spec, run / "bundle")
    plan = Planner(history(run), lab.roster, lab).plan(Goals(**goals))
    return {work.step: len(unpack(work.inputs)) for work in plan}


def test_the_last_step_stores_its_inputs_only_if_every_step_does(tmp_path):
    for every, expected in ((2, [0, 13, 0, 0]), (1, [13] * 4)):
        run, _ = simulated(tmp_path, f"every {every}", steps=4, storage={"inputs_every": every})
        assert [len(record_of(run, step).stored_inputs) for step in range(1, 5)] == expected


def test_a_step_is_replayed_from_the_last_stored_inputs_and_only_once(run):
    assert plan_of(run, steps=[22, 23, 3]) == {1: 13, 2: 13, 3: 13, 20: 0, 21: 13, 22: 13, 23: 13}


def test_one_momentum_needs_other_workers_only_where_aggregates_are_thinned(run):
    assert plan_of(run, last=27, momenta=[5]) == {
        20: 0,
        21: 13,
        22: 13,
        23: 13,
        24: 13,
        25: 13,
        26: 13,
        27: 1,
    }


def test_a_crafted_momentum_needs_all_that_the_lab_saw(run):
    assert plan_of(run, Unthinned, last=13, momenta=[5]) == {10: 0, 11: 1, 12: 1, 13: 1}
    assert plan_of(run, Unthinned, last=13, momenta=[0]) == {10: 0, 11: 11, 12: 1, 13: 1}


def test_a_state_at_a_snapshot_needs_no_input(run):
    assert plan_of(run, last=16, state=True) == {16: 0}


@pytest.mark.parametrize("step", [13, 27])
def test_any_state_comes_back(run, step):
    assert (FolderHistory(run).aggregate(step) is None) == (step == 13)
    assert outcome_of(state_after(run, step, CORES)) == record_of(run, step).outcome


def test_lost_momenta_come_back_through_an_attack(run):
    digests = [entry.digest for entry in record_of(run, 14).entries if entry.worker in (1, 7)]
    assert run_apart(momenta_after, run, 14, [1, 7]) == digests


def test_replay_follows_late_workers_resets_and_missing_stored_inputs(tmp_path):
    attack = [{"name": "alie", "count": 3}]
    spec = small_spec(tmp_path, steps=25, attack=attack, audit=NO_AUDITS, storage=THINNED)
    run_apart(write_rough_run, spec, tmp_path, tmp_path / "run")
    sound, said = verdict(tmp_path / "run", [22])
    assert sound and "step 22: 12 inputs and their aggregate match" in said, said


def test_a_machine_that_is_away_when_inputs_are_stored_does_not_lengthen_a_replay(tmp_path):
    attack = [{"name": "alie", "count": 3}]
    spec = small_spec(tmp_path, steps=25, attack=attack, audit=NO_AUDITS, storage=THINNED)
    run_apart(write_run_with_an_absence, spec, tmp_path, tmp_path / "run", [*range(18, 23)])
    assert [step for step, inputs in plan_of(tmp_path / "run", steps=[25]).items() if inputs] == [
        *range(21, 26)
    ]
    sound, said = verdict(tmp_path / "run", [25])
    assert sound and "step 25: 13 inputs and their aggregate match" in said, said


@pytest.mark.parametrize(
    "tables",
    [
        {"attack": [{"name": "alie", "count": 3, "sees": "coalition", "jitter": 0.1, "chance": 0.6}]},
        {"attack": [{"name": "delayed", "count": 2}, {"name": "min_max", "count": 2}]},
        {
            "attack": [{"name": "backdoor", "count": 3}],
            "optimizer": {"name": "adamw", "worker_momentum": 0},
            "exchange": {"encoding": "float32"},
            "defense": {"name": "krum", "scope": "whole"},
        },
    ],
    ids=["drafts", "past means", "no momentum"],
)
def test_thinned_steps_of_other_experiments_come_back(tmp_path, tables):
    audit = {"peers": 1, "spot": 1, "expel": False}
    run, summary = simulated(tmp_path, steps=19, audit=audit, storage=THINNED, **tables)
    sound, said = verdict(run, [7, 14, 19])
    assert summary.state == "finished" and sound and said.count("match bit for bit") == 3, said


def momenta_as_attackers_leave(run: Path) -> list[tuple[bytes, bytes]]:
    """What each attacker sent last, and its momentum. Attacker k sends in steps 1 to k + 1."""
    with Engine(read_manifest(run / "bundle")[0], run / "bundle", CORES) as engine:
        honest, sent = list(range(5, 16)), []
        for first in range(5):
            engine.run([engine.order(worker) for worker in honest])
            crafted = engine.craft(honest, ())
            made = engine.run([engine.order(worker, crafted=crafted) for worker in range(first, 5)])
            assert made[0].repeats == 0
            sent.append(made[0].digest)
            engine.admit(range(first, 16))
        return [(digest, hash_of(engine.momentum(worker))) for worker, digest in enumerate(sent)]


def test_a_shared_input_stays_the_momentum_of_an_attacker_who_is_away(tmp_path):
    run, _ = simulated(tmp_path, workers=16, steps=1, attack=[{"name": "alie", "ids": list(range(5))}])
    sent, momenta = zip(*run_apart(momenta_as_attackers_leave, run), strict=True)
    assert sent == momenta
    assert len(set(sent)) == 5
