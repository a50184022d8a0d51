"""Whoever replays a run under way may find that its keeper has thinned what the plan reads."""

import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from tests.lab.small_runs import CORES, record_of, simulated, verdict
from turncoat.ledger.files.store_reader import read_label
from turncoat.protocol.record import outcome_of
from turncoat.replay.rebuild import inputs_of, state_after

THINS_AFTER_THE_PLAN = """
import pathlib, sys

if "clean_process" in " ".join(sys.orig_argv):
    from turncoat.replay.plan import Planner

    def plan(self, goals, real=Planner.plan):
        works = real(self, goals)
        for kind in ("aggregate", "snapshot"):
            for path in pathlib.Path({run!r}).glob(f"machines/0/store/*/steps/*/*[1-9].{{kind}}.*"):
                path.unlink()
        return works

    Planner.plan = plan
"""


@pytest.fixture(scope="module")
def whole(tmp_path_factory):
    attack = [{"name": "alie", "count": 2, "from_step": 3}]
    tables = {"storage": {"snapshot_every": 4, "inputs_every": 10}, "audit": {"expel": False}}
    return simulated(tmp_path_factory.mktemp("whole"), steps=29, attack=attack, **tables)[0]


@pytest.fixture
def live(whole, tmp_path, monkeypatch):
    run = shutil.copytree(whole, tmp_path / "run")
    [store] = run.glob("machines/0/store/*")
    (store / "label").write_bytes(replace(read_label(store), closed=False).encode())
    (tmp_path / "sitecustomize.py").write_text(THINS_AFTER_THE_PLAN.format(run=str(run)))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    return run


def test_verify_plans_again_and_checks_each_step_once(live):
    sound, said = verdict(live, [1, 2, 17, 29])
    assert sound and said.count("replaying") == 2 and said.count("match bit for bit") == 4, said


def test_inputs_come_back_the_same(whole, live):
    found = inputs_of(live, 27, [1, 7])
    assert not list(live.rglob("00000025.aggregate.*"))
    np.testing.assert_equal(found, inputs_of(whole, 27, [1, 7]))


def test_a_state_comes_back_the_same(live):
    next(live.rglob("00000026.aggregate.*")).unlink()
    assert outcome_of(state_after(live, 27, CORES)) == record_of(live, 27).outcome
