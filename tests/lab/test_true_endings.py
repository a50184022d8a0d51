"""`finished` means that every step is listed and scored, and `diverged` that training overflowed."""

import shutil

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from tests.lab.small_runs import simulated, verdict
from tests.support import eventually
from tests.trained import IS_TRAINED
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.files.history import FolderHistory
from turncoat.ledger.keyspace import Resumes
from turncoat.protocol.lead import Lead, Status
from turncoat.results import follow
from turncoat.results.files import SUMMARY_FILE, read_metrics, write_json
from turncoat.results.follow import Follower
from turncoat.results.score import Scorer

RESULTS = ("steps.jsonl", "metrics.jsonl", SUMMARY_FILE)
NORMED = """
from torch import nn

def build(shape, classes):
    return nn.Sequential(nn.Linear(shape[0], 32), nn.LayerNorm(32), nn.GELU(), nn.Linear(32, classes))
"""
RMSPROP = """
import numpy as np

def update(model, gradient, slots, rate):
    slots[0] = 0.99 * slots[0] + 0.01 * gradient * gradient
    return model - rate * gradient / (np.sqrt(slots[0]) + 1e-8)
"""
UNSCORABLE = """
import time, torch

class Moody(torch.nn.Linear):
    def forward(self, x):
        if not self.training and IS_TRAINED:
            MISCHIEF
        return super().forward(x.tanh())

def build(shape, classes):
    model = Moody(shape[0], classes)
    torch.nn.init.zeros_(model.bias)
    return model
""".replace("IS_TRAINED", IS_TRAINED)


class EndedLedger(FolderHistory):
    """A finished run. A `kind` of file is out of reach from step 7 on, until `finish` has had its `tries`."""

    def __init__(self, run, kind, tries):
        super().__init__(run)
        self._kind, self._tries = kind, tries
        self.finishing = False

    def history(self):
        return self

    def note_scored(self, step):
        pass

    def resumes(self):
        return Resumes(12, frozenset())

    def read(self, item=None):
        if item is None:
            return Lead(step=12, record_hash=b"", status=Status("finished"))
        if item.kind == self._kind and item.step >= 7 and self._tries > 0:
            self._tries -= self.finishing
            raise Unavailable("no keeper answers")
        return super().read(item)


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    return simulated(
        tmp_path_factory.mktemp("endings"), attack=[{"name": "ipm", "ids": [3], "from_step": 11}]
    )


@pytest.fixture
def run(original, tmp_path):
    return shutil.copytree(original[0], tmp_path / "run", ignore=lambda *_: RESULTS)


@pytest.fixture
def finish(run, monkeypatch):
    monkeypatch.setattr(follow, "RETRY_S", 0, raising=False)

    def finish(kind, tries, **options):
        ledger = EndedLedger(run, kind, tries)
        with Follower(run, ledger, **options) as follower:
            eventually(lambda: follower.status.ended)
            ledger.finishing = True
            return follower.finish("finished")

    return finish


@pytest.mark.parametrize("kind", ["record", "lab"])
def test_the_last_scoring_waits_for_keepers_who_are_away(original, finish, kind):
    assert finish(kind, tries=30) == original[1]


@pytest.mark.parametrize(("kind", "state", "steps"), [("record", "stopped", 6), ("lab", "failed", 12)])
def test_a_run_that_could_not_be_read_is_not_finished_until_it_can(original, run, finish, kind, state, steps):
    summary = finish(kind, tries=10**9)
    assert (summary.state, summary.steps) == (state, steps) and "could not be read" in summary.reason
    assert verdict(run, [1])[0]
    write_json(run / SUMMARY_FILE, replace(summary, state="finished", reason=""))
    assert "wrong about how the run ended" in verdict(run, [1])[1]
    assert finish(kind, tries=0) == original[1]


@pytest.mark.parametrize("kind", ["record", "lab"])
def test_a_job_that_could_not_be_read_gets_no_summary(run, finish, kind):
    with pytest.raises(Unavailable):
        finish(kind, tries=10**9, is_job=True)
    assert not (run / SUMMARY_FILE).exists()


@pytest.mark.cluster
def test_a_job_that_is_cancelled_after_its_last_step_stays_stopped(experiment):
    experiment.machines = None
    experiment.run("--set=steps=4")  # since nobody can cancel a simulation
    run = experiment.out
    for name in RESULTS:
        (run / name).unlink()
    scorer = Scorer(run)
    scorer.catch_up(FolderHistory(run))
    assert scorer.finish("stopped", "cancelled by ada").state == "stopped"
    assert verdict(run, [1])[0]


def test_an_overflow_in_the_last_step_is_divergence(tmp_path):
    attack = [{"name": "gaussian", "sigma": 1e35, "count": 2, "from_step": 4}]
    run, summary = simulated(
        tmp_path, steps=4, attack=attack, defense={"name": "mean"}, audit={"expel": False}
    )
    assert (summary.state, summary.steps) == ("diverged", 4) and verdict(run)[0]


def attacked_through(base, optimizer, sigma):
    (base / "rmsprop.py").write_text(RMSPROP)
    attack = [{"name": "gaussian", "sigma": sigma, "count": 2, "from_step": 5}]
    tables = {"attack": attack, "defense": {"name": "mean"}, "audit": {"expel": False}}
    return simulated(base, optimizer=optimizer | {"rate": 0.01}, evaluate_every=3, **tables)


def rewrite_results(run, summary, overflows):
    lines = [replace(line, overflows=overflows) if line.is_scored else line for line in read_metrics(run)]
    (run / "metrics.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(lines))
    write_json(run / SUMMARY_FILE, summary)


@pytest.mark.parametrize("optimizer", [{"name": "adamw"}, {"file": "rmsprop.py", "slots": 1}])
def test_an_optimizer_whose_state_overflows_has_diverged(tmp_path, optimizer):
    run, summary = attacked_through(tmp_path, optimizer, 1e30)
    assert (summary.state, summary.steps) == ("diverged", 12) and summary.loss is not None
    assert "the optimizer's state overflows by step 6" in summary.reason
    assert [line.step for line in read_metrics(run) if line.overflows] == [6, 9, 12]
    assert verdict(run)[0]

    write_json(run / SUMMARY_FILE, finished := replace(summary, state="finished", reason=""))
    assert "wrong about how the run ended" in verdict(run)[1]
    rewrite_results(run, finished, None)  # as only a release up to 0.7.0 would have written
    assert "gives overflows as None" in verdict(run)[1]


def test_an_optimizer_whose_state_is_only_large_has_not_diverged(tmp_path):
    run, summary = attacked_through(tmp_path, {"name": "adamw"}, 1e10)
    assert summary.state == "finished" and verdict(run)[0]

    reason = "the optimizer's state overflows by step 3, which halts training"
    rewrite_results(run, replace(summary, state="diverged", reason=reason), True)
    assert "gives overflows as True" in verdict(run)[1]


@pytest.mark.parametrize("every", [None, 12])
def test_one_extreme_test_example_is_no_divergence(tmp_path, every):
    x = np.random.default_rng(0).normal(size=(500, 8)).astype(np.float32)
    y, x[0, 0] = x[:, 1:4].argmax(1), 1e36
    np.savez(tmp_path / "filled.npz", x_train=x[100:], y_train=y[100:], x_test=x[:100], y_test=y[:100])
    (tmp_path / "model.py").write_text(NORMED)
    run, summary = simulated(
        tmp_path,
        model={"file": "model.py"},
        data={"name": "arrays", "path": "filled.npz"},
        evaluate_every=every,
    )
    assert (summary.state, summary.loss) == ("finished", None) and summary.accuracy > 0.4
    assert "extreme test examples" in str(summary.notes)
    assert verdict(run)[0]


@pytest.mark.parametrize(("poisoned", "state", "steps"), [(4, "finished", 12), (5, "stalled", 0)])
def test_an_overflow_on_poisoned_data_is_absence(tmp_path, poisoned, state, steps):
    (tmp_path / "model.py").write_text(NORMED)
    attack = [{"name": "backdoor", "via": "data", "value": 1e25, "count": poisoned}]
    run, summary = simulated(tmp_path, model={"file": "model.py"}, attack=attack)
    assert (summary.state, summary.steps) == (state, steps)
    assert (summary.attackers_included or 0) < 0.2  # a batch may have no poisoned example
    assert verdict(run)[0]


@pytest.mark.parametrize(
    ("mischief", "words"),
    [
        ("time.sleep(1000)", "hung for more than 15 s"),
        (r"raise ValueError('caf\udce9' * 999_999)", r"caf\udce9"),
    ],
    ids=["hangs", "raises"],
)
def test_a_model_that_cannot_be_scored_ends_the_run_there(tmp_path, monkeypatch, mischief, words):
    (tmp_path / "model.py").write_text(UNSCORABLE.replace("MISCHIEF", mischief))
    if words.startswith("hung"):
        monkeypatch.setenv("TURNCOAT_HANG_LIMIT_S", "3")
    run, summary = simulated(tmp_path, workers=4, steps=100_000, evaluate_every=3, model={"file": "model.py"})
    assert summary.state == "failed" and summary.steps < 100_000 and len(read_metrics(run)) == 2
    assert (
        summary.reason.startswith("its model of step 3 could not be scored") and "model.py" in summary.reason
    )
    assert words in summary.reason and len(summary.reason) <= 4000
