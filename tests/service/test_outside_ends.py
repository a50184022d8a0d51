"""A process that is ended from outside has not crashed, also if it stops in good order."""

import sys
from itertools import count
from types import SimpleNamespace

import pytest

from tests.host.test_crash_loop import supervising, verdicts
from turncoat.host.daemon import STOPPED
from turncoat.host.health.crash_loop import CRASH_FILE, MAX_CRASHES
from turncoat.launch import crashes, launcher
from turncoat.process.exits import CRASHED_ASIDE, exit_code
from turncoat.process.supervised import LOOP_CRASHES, Supervised
from turncoat.protocol.lead import Status


def test_orderly_stops_are_no_crash_loop(tmp_path):
    codes = []
    command = [sys.executable, "-c", f"exit({STOPPED})"]
    child = Supervised(
        command, tmp_path / "log", exited=lambda it: codes.append(it) or len(codes) > LOOP_CRASHES
    )
    child.start()
    child.join()
    assert set(codes) == {STOPPED} and child.trouble is None


@pytest.mark.parametrize(("code", "is_crash"), [(STOPPED, False), (-15, False), (-9, False), (-11, True)])
def test_only_a_crash_of_a_host_is_noted(tmp_path, code, is_crash):
    machine, _ = supervising(tmp_path)
    machine._on_host_exit("run", code)
    assert (tmp_path / CRASH_FILE).exists() == is_crash


def test_the_loss_of_the_fork_server_is_no_crash_of_a_step(tmp_path):
    assert not any(verdicts(tmp_path, [(9, True, (CRASHED_ASIDE, ""))] * 20))


@pytest.mark.parametrize(
    ("code", "stride", "other", "words"),
    [
        (-11, 0, "running", "keeps failing: it was killed by signal 11"),
        (-9, 0, "running", "out of memory"),
        (CRASHED_ASIDE, 0, "running", "keeps failing"),
        (-11, 0, "refused", "signal 11"),
        (-11, 1, "running", "on request"),
        (exit_code(OSError(28, "No space left on device")), 0, "running", "on request"),
    ],
)
def test_crashing_hosts_stop_a_run_only_while_no_step_commits(
    tmp_path, monkeypatch, code, stride, other, words
):
    monkeypatch.setattr(crashes, "PATIENCE_S", 0.0)
    monkeypatch.setattr("turncoat.launch.machine.memory_kills", count(1 << 62).__next__)
    follower = SimpleNamespace(
        status=Status("running"), lead=True, step=0, stuck="", scorer=SimpleNamespace(latest=None)
    )
    (supervisor, _), ends = supervising(tmp_path), []

    def crash(lead):
        follower.step += stride
        ends.append(supervisor._on_host_exit("run", code))

    def machine(state):
        own = supervisor.crashes if state == "running" else lambda _: []
        return SimpleNamespace(host_state=lambda _: state, crashes=own)

    me = SimpleNamespace(_hosting=[machine(other), machine("running")], _list_processes=crash)
    manifest = SimpleNamespace(run="run")
    end = launcher.Launcher._await_end(me, manifest, b"", None, follower, lambda *_: len(ends) > 8)
    assert words in end.reason and len(ends) > MAX_CRASHES  # so a step that causes them fails the run first
