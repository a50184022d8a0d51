import errno
import itertools
import math
import shutil
import threading
import time
from contextlib import suppress

import pytest

from tests.lab.small_runs import simulated, verdict
from tests.support import eventually
from turncoat.ledger.errors import Missing, Unavailable
from turncoat.ledger.files.history import FolderHistory
from turncoat.ledger.files.items import Commit
from turncoat.ledger.keyspace import Resumes
from turncoat.process.clean_process import Killed
from turncoat.results import score, trouble
from turncoat.results.files import Evaluation, read_metrics, read_steps
from turncoat.results.score import Scorer
from turncoat.spec.errors import Hindered
from turncoat.system.failures import Failure

RESULTS = ("steps.jsonl", "metrics.jsonl", "summary.json")


class Growing(FolderHistory):
    """Shows the steps that have a time, as a cluster would while it commits them."""

    def __init__(self, run, times):
        super().__init__(run)
        self.times, self.down = times, False

    def head(self):
        return len(self.times), self.commit(len(self.times)).record_hash

    def commit(self, step):
        return Commit(super().commit(step).record_hash, self.times[step - 1])

    def lab(self, step):
        if self.down:
            raise Unavailable("no keeper answers")
        return super().lab(step)


def half_right(model):
    return Evaluation(loss=1.0, accuracy=0.5)


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    attack = [{"name": "sign_flip", "count": 3, "from_step": 3, "strikers": 1}]
    data = {"name": "arrays", "path": "data.npz", "among": "all"}
    return simulated(
        tmp_path_factory.mktemp("score"), attack=attack, data=data, audit={"peers": 2, "spot": 3}
    )


@pytest.fixture
def run(original, tmp_path):
    return shutil.copytree(original[0], tmp_path / "run", ignore=lambda *_: RESULTS)


def test_results_are_rebuilt_from_the_store_past_torn_lines(original, run):
    for name in RESULTS[:2]:
        (run / name).write_bytes((original[0] / name).read_bytes()[:700] + bytes(50))
    scorer = Scorer(run)
    scorer.catch_up(FolderHistory(run))
    assert read_steps(run) == read_steps(original[0])
    assert scorer.finish("finished") == original[1]
    assert verdict(run)[0]


def test_metrics_that_outlasted_their_steps_are_written_again(original, run):
    (run / "metrics.jsonl").write_bytes((original[0] / "metrics.jsonl").read_bytes())
    Scorer(run, half_right).close()
    assert read_metrics(run) == []


def test_the_live_speed_leaves_out_a_stall_which_the_summary_counts(run):
    now, scorer = time.time() + 600, Scorer(run, half_right)
    scorer.catch_up(Growing(run, [now + seconds for seconds in (0, 0.5, 1, 13, 13.5)]))
    summary = scorer.finish("stopped", "interrupted")
    assert (scorer.latest.steps_per_s, summary.steps_per_s) == pytest.approx((2, 4 / 13.5))


def test_speed_leaves_out_the_time_between_resumes(run):
    now = time.time()
    for times in ([now - 100, now - 99.5, now - 99], [now - 100, now - 99.5, now - 99, now + 50, now + 50.5]):
        scorer = Scorer(run, half_right)
        scorer.catch_up(Growing(run, times))
        summary = scorer.finish("stopped", "interrupted")
    assert [step.step_s for step in read_metrics(run)] == pytest.approx([None, 0.5, 0.5, None, 0.5])
    assert summary.steps_per_s == scorer.latest.steps_per_s == pytest.approx(2)
    assert (summary.state, summary.steps, summary.accuracy) == ("stopped", 5, 0.5)


def test_metrics_catch_up_when_the_keepers_return(run):
    history, scorer = Growing(run, list(range(12))), Scorer(run, half_right)
    history.down = True
    scorer.catch_up(history)
    assert len(read_steps(run)) == 12 and not read_metrics(run)
    history.down = False
    scorer.catch_up(history)
    eventually(lambda: len(read_metrics(run)) == 12)
    assert scorer.finish("stopped").state == "finished"


def test_a_summary_says_when_steps_went_unmeasured(run):
    history, scorer = Growing(run, list(range(5))), Scorer(run, half_right)
    history.down = True
    scorer.catch_up(history)
    summary = scorer.finish("stopped")
    assert summary.steps == 5 and summary.accuracy is None and "first 0 of 5" in summary.notes[-1]


def test_strikes_are_counted_until_their_conviction(original):
    run, summary = original
    metrics = read_metrics(run)
    assert summary.convicted and summary.uncaught_strikes == summary.strikes - len(summary.convicted) > 0
    for conviction in summary.convicted:
        strikes = [step.step for step in metrics if conviction.worker in step.struck]
        assert (conviction.first_strike, conviction.step) == (strikes[0], strikes[-1])
        assert conviction.steps_to_conviction == strikes[-1] - strikes[0]


@pytest.mark.parametrize("joined_at", [-1, 0.2, 10, 30, 100])
def test_a_jobs_stall_is_a_slow_step_and_its_pause_is_none_whenever_its_scorer_began(run, joined_at):
    history = Growing(run, [time.time() - joined_at + at for at in (0, 0.5, 20.5, 21, 81, 81.5)])
    scorer = Scorer(run, half_right)
    scorer.catch_up(history, Resumes(head=6, after=frozenset({4})))
    assert scorer.finish("stopped").longest_step_s == pytest.approx(20, abs=0.1)
    assert [line.step for line in read_steps(run) if line.resumed] == [5]


def test_scoring_that_keeps_failing_is_stuck_until_it_gets_on(run, monkeypatch):
    def evaluate(model):
        if failures:
            raise failures[0]
        return half_right(model)

    monkeypatch.setattr(trouble, "STUCK_S", 0)
    failures, scorer = [Killed("for want of memory")], Scorer(run, evaluate)
    scorer.catch_up(FolderHistory(run))
    eventually(lambda: "memory" in scorer.stuck and "memory" in scorer.trouble)
    failures.clear()
    eventually(lambda: scorer.measured == 12)
    assert not scorer.stuck and scorer.finish("finished").state == "finished"


def killed_at_first(times, then=half_right):
    def evaluate(model):
        if next(tries) < times:
            raise Killed("for want of memory")
        return then(model)

    tries = itertools.count()
    return evaluate


def test_a_slow_evaluation_after_a_kill_is_not_stuck(run, monkeypatch):
    def slow(model):
        began.set()
        may_end.wait()
        return half_right(model)

    monkeypatch.setattr(trouble, "STUCK_S", 0)
    began, may_end, scorer = threading.Event(), threading.Event(), Scorer(run, killed_at_first(1, slow))
    scorer.catch_up(FolderHistory(run))
    eventually(began.is_set)
    stuck = [scorer.stuck, scorer.stuck]
    may_end.set()
    assert not any(stuck) and scorer.finish("finished").state == "finished"


def test_kills_give_no_cause_to_end_a_run_that_is_stopping(run):
    scorer = Scorer(run, killed_at_first(math.inf))
    scorer.catch_up(Growing(run, list(range(5))))
    assert scorer.finish("stopped", "interrupted").state == "stopped" and scorer.failure is None


@pytest.mark.parametrize(("steps", "state"), [(12, "finished"), (5, "diverged")])
@pytest.mark.parametrize(("kills", "patience_s"), [(3, 60), (math.inf, 0)])
def test_the_last_scoring_outlasts_kills_that_pass(run, monkeypatch, steps, state, kills, patience_s):
    monkeypatch.setattr(score, "STUCK_S", patience_s)
    monkeypatch.setattr(score, "RETRY_S", 0.01)
    scorer = Scorer(run, killed_at_first(kills))
    scorer.measure_the_rest()  # so that no thread meets the kills first
    scorer.catch_up(Growing(run, list(range(steps))))
    assert scorer.finish(state).state == (state if patience_s else "failed")


@pytest.mark.parametrize("is_job", [False, True])
def test_a_plugins_disk_error_is_not_held_against_the_run(run, monkeypatch, is_job):
    def evaluate(model):
        if next(tries) < 3:
            raise Failure("no room", errno=errno.ENOSPC).exception()
        return half_right(model)

    monkeypatch.setattr(score, "RETRY_S", 0.01)
    tries, scorer = itertools.count(), Scorer(run, evaluate, is_job=is_job)
    scorer.measure_the_rest()  # so that no thread meets the errors first
    scorer.catch_up(FolderHistory(run))
    if is_job:
        with pytest.raises(Hindered, match="no room"):
            scorer.finish("finished")
        assert scorer.failure is None and not scorer.measured
    else:
        assert scorer.finish("finished").state == "finished"


@pytest.mark.parametrize("kind", ["record", "lab", "aggregate"])
@pytest.mark.parametrize("error", [Unavailable, Missing])
def test_an_unreadable_step_is_named_and_awaited_only_while_a_keeper_is_away(run, monkeypatch, kind, error):
    class Rotten(FolderHistory):
        def read(self, item):
            if (item.kind, item.step) == (kind, 3):
                tries.append(item)
                raise error("no keeper has step 3")
            return super().read(item)

    def look():
        with suppress(Unavailable):
            scorer.catch_up(history)
        return scorer.stuck

    monkeypatch.setattr(trouble, "STUCK_S", 0)
    tries, history, scorer = [], Rotten(run), Scorer(run, half_right)
    eventually(look if error is Missing else lambda: not look() and len(tries) > 3)
    assert "step 3" in scorer.hindrance and scorer.stuck == (scorer.hindrance if error is Missing else "")
    scorer.close()


def test_slices_without_a_parameter_give_the_attackers_no_weight(tmp_path):
    attack = [{"name": "gaussian", "ids": [0, 1], "sigma": 100}]
    tables = {
        "model": {"hidden": []},
        "defense": {"name": "krum", "scope": "slice"},
        "audit": {"expel": False},
    }
    run, _ = simulated(tmp_path, steps=2, attack=attack, **tables)
    assert [step.attacker_weight for step in read_metrics(run)] == [0, 0] and verdict(run)[0]
    run, _ = simulated(
        tmp_path, "equal", steps=1, attack=attack, **tables | {"defense": {"scope": "slice", "radius": 1e9}}
    )
    assert read_metrics(run)[0].attacker_weight == pytest.approx(2 / 13)
