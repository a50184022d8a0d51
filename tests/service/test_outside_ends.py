"""A process that is ended from outside has not crashed, also if it stops in good order."""

import sys
import time
from types import SimpleNamespace

import pytest

from tests.host.test_crash_loop import verdicts
from turncoat.host.daemon import STOPPED
from turncoat.host.health.crash_loop import CRASH_FILE
from turncoat.launch import launcher
from turncoat.launch.machine import Machine, SupervisedHost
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
    with Machine(tmp_path / "cluster.toml", 0, tmp_path / "disk", keeper=False) as machine:
        pass
    machine._hosts["run"] = SupervisedHost(
        tmp_path, tmp_path, Supervised([], tmp_path / "log"), SimpleNamespace(read_new=list)
    )
    machine._on_host_exit("run", code)
    assert (tmp_path / CRASH_FILE).exists() == is_crash


def test_the_loss_of_the_fork_server_is_no_crash_of_a_step(tmp_path):
    assert not any(verdicts(tmp_path, [(9, True, "exited with code 70 (the fork server died)")] * 20))


@pytest.mark.parametrize(("stride", "words"), [(1, "on request"), (0, "keeps failing")])
def test_crashing_hosts_stop_a_run_only_while_no_step_commits(monkeypatch, stride, words):
    monkeypatch.setattr(launcher, "CRASHING_S", -1.0)
    status = Status("running")
    follower = SimpleNamespace(
        stuck="", status=status, lead=True, step=1, scorer=SimpleNamespace(latest=None)
    )

    def commit(lead):
        follower.step += stride

    machine = SimpleNamespace(host_state=lambda run: "running", crash_loop=lambda run: "a segfault")
    me = SimpleNamespace(_hosting=[machine], _list_processes=commit)
    manifest = SimpleNamespace(run="run")
    end = launcher.Launcher._await_end(me, manifest, b"", None, follower, lambda *_: follower.step > 3)
    assert words in end.reason


@pytest.mark.parametrize(
    ("how", "stride", "other", "words"),
    [
        ("was killed by signal 11", 0, "running", "keeps failing: it was killed by signal 11"),
        ("was killed as its machine ran out of memory", 0, "running", "out of memory"),
        ("was killed by signal 11", 0, "refused", "signal 11"),
        ("was killed by signal 11", 1, "running", "on request"),
        ("exited with code 1 (OSError: [Errno 28] No space left on device)", 0, "running", "on request"),
    ],
)
def test_hosts_that_live_long_between_crashes_stop_a_run_too(monkeypatch, how, stride, other, words):
    monkeypatch.setattr(launcher, "CRASHING_S", -1.0)
    status, crashes = Status("running"), []
    follower = SimpleNamespace(
        status=status, lead=True, step=0, stuck="", scorer=SimpleNamespace(latest=None)
    )

    def crash(lead):
        follower.step += stride
        crashes.append(SimpleNamespace(at=time.monotonic(), how=how))

    def machine(state):
        own = crashes if state == "running" else []
        return SimpleNamespace(host_state=lambda _: state, crash_loop=lambda _: "", crashes=lambda _: own)

    me = SimpleNamespace(_hosting=[machine(other), machine("running")], _list_processes=crash)
    manifest = SimpleNamespace(run="run")
    end = launcher.Launcher._await_end(me, manifest, b"", None, follower, lambda *_: len(crashes) > 8)
    assert words in end.reason and len(crashes) >= 4
