"""What ends a run, of a worker whose attack is a plug-in and who does not answer."""

import os
import subprocess

import psutil

from tests.support import eventually
from turncoat.host.requests.roll_call import LOOK_S, MAX_DEATHS, PATIENCE, RollCall


def test_only_deaths_in_a_row_with_a_request_in_hand_count():
    roll_call = RollCall(3)
    for reprieve in (roll_call.on_input, roll_call.on_present, lambda: None):
        assert not any(roll_call.on_new_process(had_live=True) for _ in range(MAX_DEATHS - 1))
        assert not roll_call.on_new_process(had_live=False)
        reprieve()
    assert "worker 3 crashes" in roll_call.on_new_process(had_live=True)


def test_a_worker_that_runs_and_never_answers_hangs_and_a_paused_one_is_excused(monkeypatch):
    monkeypatch.setenv("TURNCOAT_HANG_LIMIT_S", "1")
    roll_call, looks = RollCall(3), int(PATIENCE / LOOK_S)
    with subprocess.Popen(["sleep", "600"]) as body:
        (paused := psutil.Process(body.pid)).suspend()
        eventually(lambda: paused.status() == psutil.STATUS_STOPPED)
        verdicts = [roll_call.on_tick(LOOK_S, body.pid) for _ in range(3 * looks)]
        body.kill()
    assert not any(verdicts) and roll_call.is_excused
    *before, last = [roll_call.on_tick(1000, os.getpid()) for _ in range(looks)]
    assert not any(before) and "hung" in last and not roll_call.is_excused
