"""A call that outlasts the limit ends the run, also if its job was abandoned meanwhile."""

from unittest.mock import Mock

import pytest

import turncoat
from turncoat.host.jobs import Jobs, TicketJob
from turncoat.system.hangs import HANG_LIMIT_VARIABLE


@pytest.mark.parametrize("is_abandoned", [False, True])
@pytest.mark.parametrize(("body", "words"), [("while True: pass", "hung"), ("1 / 0", "ZeroDivisionError")])
def test_only_a_hang_outlasts_its_job(tmp_path, monkeypatch, is_abandoned, body, words):
    (file := tmp_path / "mine.py").write_text(f"def defend(rows):\n    {body}")
    monkeypatch.setenv(HANG_LIMIT_VARIABLE, "2")
    monkeypatch.setattr("turncoat.host.jobs.ThreadPool", Mock(return_value=(pool := Mock())))
    jobs = Jobs(Mock(post=lambda call, *given: call(*given)), 1.0, fail := Mock(), Mock())
    (job := TicketJob(jobs, Mock())).start(lambda: turncoat.aggregate([[0.0]], file))
    if is_abandoned:
        job.abandon()
    run, *arguments = pool.submit.call_args.args
    run(*arguments)
    assert fail.called == (words == "hung" or not is_abandoned)
    assert all(words in call.args[0].text for call in fail.call_args_list)
