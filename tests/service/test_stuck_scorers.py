"""A killed scorer may not go, as when it waits for a disk that hangs. Its job does not wait for it."""

import signal
import sys
import threading
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tests.service.test_scheduler import RUNNING
from tests.support import PATIENCE_S, eventually
from turncoat.ledger.cluster import load_cluster, write_local_cluster
from turncoat.process.supervised import Supervised
from turncoat.queue.errors import NotNow
from turncoat.queue.files.job_files import JobFiles
from turncoat.queue.scheduling import job_actions, scorer

JOB = replace(RUNNING, phase="closing", outcome="finished")
SLEEPS = f"import time; time.sleep({PATIENCE_S})"


@pytest.fixture
def actions(tmp_path, monkeypatch):
    """Its scorers sleep, and no signal reaches them."""
    killed = set()
    monkeypatch.setattr(scorer, "module_command", lambda *_, **__: [sys.executable, "-c", SLEEPS])
    monkeypatch.setattr(scorer.SupervisedScorer, "_prepare", lambda _: None)
    monkeypatch.setattr(Supervised, "stop", lambda self, _: self._stopping.set())
    monkeypatch.setattr(Supervised, "kill", lambda self: killed.add(self))
    monkeypatch.setattr(scorer, "VANISH_S", 0)
    cluster = load_cluster(write_local_cluster(tmp_path / "cluster", 1))
    actions = job_actions.JobActions(cluster, 0, None, JobFiles(cluster, 0, tmp_path / "node"))
    actions._close = Mock()
    yield actions
    actions.close()
    for child in killed.copy():
        child.signal_group(signal.SIGKILL)
        child.join()


def test_one_that_hangs_is_replaced(actions, monkeypatch):
    first = actions.score(JOB)
    eventually(lambda: first.child.pid)
    for _ in range(3):
        actions.score_only([JOB.run])
    assert actions.score(JOB) is first
    monkeypatch.setattr(scorer, "HUNG_S", 0)
    actions.score_only([JOB.run])
    assert not actions.is_scored(JOB) and not first.child.done


def give_up(actions, hopeless):
    hopeless._failed_at = [0.0] * scorer.TRIES + [scorer.PATIENCE_S]
    actions._store_results(JOB, hopeless, 7)


def test_a_job_closes_beside_one_that_is_given_up(actions):
    hopeless = actions.score(JOB)
    eventually(lambda: hopeless.child.pid)
    give_up(actions, hopeless)
    assert actions._close.call_args.kwargs["outcome"] == "failed" and not hopeless.child.done


def test_but_not_while_its_logs_are_being_put_back(actions, monkeypatch):
    began, may_end = threading.Event(), threading.Event()

    def prepare(_):
        began.set()
        may_end.wait(PATIENCE_S)

    monkeypatch.setattr(scorer.SupervisedScorer, "_prepare", prepare)
    hopeless = actions.score(JOB)
    assert began.wait(PATIENCE_S)
    with pytest.raises(NotNow, match="scorer"):
        give_up(actions, hopeless)
    may_end.set()
    hopeless.child.join()
    give_up(actions, hopeless)
    assert actions._close.call_count == 1
