"""Attack plug-ins in whole simulations: what counts as a strike, what is stored, and what is refused."""

import pytest
import torch

from tests.lab.small_runs import simulated, stored_file, verdict
from turncoat.lab.adversary import make_lab
from turncoat.protocol.manifest import read_manifest
from turncoat.results.files import read_metrics
from turncoat.spec import load_plugin
from turncoat.training.traces import traces

HEAD = """
from copy import copy
from dataclasses import replace
import numpy as np
from turncoat.kernels.codec import encode_input
from turncoat.lab.attacks import DECLINE, Attack, CraftedAttack, write_scaled

def flip(job, turn):
    gradient, loss = job.task.gradient(job.model, job.step, job.worker)
    encode_input(job.task.layout, -gradient, job.out, turn.seed)
    return loss
"""
QUIET = {"peers": 0, "spot": 0, "outliers": 0}


def attacked(folder, source, table=(), **tables):
    (folder / "mine.py").write_text(f"{HEAD}\n{source}\nattack = Mine\n")
    return simulated(folder, attack=[{"file": "mine.py", "ids": [3, 7], **dict(table)}], **tables)


def steps_struck(run):
    return {step.step: step.struck for step in read_metrics(run) if step.struck}


@pytest.mark.parametrize(
    ("truth", "tables"),
    [
        ("super().write_input(job, turn)", {}),
        ("DECLINE", {}),
        ("write_scaled(replace(job, parent=copy(job.parent)), 1)", {}),
        ("job.task.compute_input(job.model, job.step, job.worker, job.parent, job.out, lambda *b: b)", {}),
        (
            "encode_input(job.task.layout, job.task.gradient(job.model, job.step, job.worker)[0], job.out, "
            "turn.seed) or 0.0",
            {"exchange": {"encoding": "float32"}, "optimizer": {"worker_momentum": 0}},
        ),
    ],
    ids=["inherited", "declined", "on a copy of the momentum", "by a tamper that changes nothing", "by hand"],
)
def test_only_false_inputs_are_strikes_and_none_is_stored(tmp_path, truth, tables):
    source = f"""
class Mine(Attack):
    def write_input(self, job, turn):
        return flip(job, turn) if turn.step == 5 else {truth}
    def audit(self, turn, committed, recompute):
        return recompute()
"""
    run, summary = attacked(tmp_path, source, steps=7, audit={"expel": False}, **tables)
    assert steps_struck(run) == {5: [3, 7]}
    assert (summary.uncaught_strikes, [c.steps_to_conviction for c in summary.convicted]) == (0, [0, 0])
    assert stored_file(run, 5, "lab").stat().st_size < 400
    assert verdict(run, [4, 7])[0]


def test_a_crafted_attack_may_decline_and_is_then_honest(tmp_path):
    source = """
class Mine(CraftedAttack):
    def craft(self, view):
        return {3: -view.mean, 4: view.mean * np.nan}.get(view.step, DECLINE)
"""
    run, _ = attacked(tmp_path, source, steps=6, audit={"expel": False})
    metrics = read_metrics(run)
    assert [step.caught for step in metrics] == [[], [], [3, 7], [], [], []]
    assert (steps_struck(run), metrics[3].left_out) == ({3: [3, 7]}, [3, 7])
    assert verdict(run, [6])[0]


@pytest.mark.parametrize(
    ("source", "name"),
    [
        (
            """
class Mine(Attack):
    def audit(self, turn, committed, recompute):
        self.__dict__["asked"] = turn.step
        return recompute()
""",
            "self.asked",
        ),
        (
            """
CALLS = []
class Mine(Attack):
    def write_input(self, job, turn):
        CALLS.append(turn.step)
        return flip(job, turn) if CALLS[0] < turn.step else super().write_input(job, turn)
""",
            "CALLS",
        ),
        (
            """
class Mine(CraftedAttack):
    last = None
    def craft(self, view):
        last, Mine.last = Mine.last, view.mean
        return view.mean if last is None else last
""",
            "Mine",
        ),
    ],
    ids=["on the object", "in the module", "on the class"],
)
def test_state_that_a_crash_would_lose_is_refused_by_name(tmp_path, source, name):
    _, summary = attacked(tmp_path, source, audit={"expel": False})
    assert summary.state == "failed" and f"keeps state in {name}" in summary.reason


@pytest.mark.parametrize(
    ("kept", "use"),
    [
        ("itertools.count()", "next(KEPT)"),
        ("itertools.cycle([1, 2, 3])", "next(KEPT)"),
        ("iter([1, 2, 3])", "next(KEPT)"),
        ("(k for k in range(9))", "next(KEPT)"),
        ("random.Random(0)", "KEPT.random()"),
        ("np.random.RandomState(0)", "KEPT.rand()"),
        ("np.random.default_rng(0)", "KEPT.random()"),
        ("torch.Generator()", "torch.rand(1, generator=KEPT)"),
        ("itertools.repeat(torch.Generator())", "torch.rand(1, generator=next(KEPT))"),
        ("functools.partial(next, itertools.count())", "KEPT()"),
        ("functools.cache(lambda: [])", "KEPT().append(1)"),
    ],
)
def test_state_in_a_librarys_object_is_noticed(tmp_path, kept, use):
    (tmp_path / "mine.py").write_text(
        "import functools, itertools, random, numpy as np, torch\nfrom turncoat.lab.attacks import Attack\n"
        f"KEPT = {kept}\nclass attack(Attack):\n    def use(self): {use}"
    )
    attack, held = load_plugin(tmp_path / "mine.py", "attack")(), []
    for _ in range(2):
        before = traces(attack)
        held += [torch.zeros(1) for _ in range(100)]  # so that no new object lies where an earlier one did
        assert traces(attack) == before
        attack.use()
        assert [name for name, trace in traces(attack).items() if trace != before[name]] == ["KEPT"]


def test_a_cache_is_not_state(tmp_path):
    source = """
NOISE = {}
class Mine(CraftedAttack):
    def craft(self, view):
        return NOISE.setdefault(view.slices, view.noise(view.seed))
"""
    assert attacked(tmp_path, source, steps=3, audit=QUIET)[1].state == "finished"


def test_each_run_has_its_own_audit_key_which_no_attack_is_given_and_which_repeats_the_run(tmp_path):
    tables = {"steps": 3, "attack": [{"name": "alie", "count": 2}]}
    runs = [simulated(tmp_path, name, audit={"key": None, "peers": 2, "spot": 1}, **tables) for name in "ab"]
    first, second = (read_manifest(run / "bundle")[0].spec for run, _ in runs)
    assert len(first.audit.key) == 32 and first.audit.key != second.audit.key
    lab = make_lab(first, tmp_path)
    assert first.audit.key.encode() not in lab.script(lab.roster.attackers[0])
    _, again = simulated(tmp_path, "again", audit={"key": first.audit.key, "peers": 2, "spot": 1}, **tables)
    assert again.record_hash == runs[0][1].record_hash != runs[1][1].record_hash
