"""Only a step on which a host crashes again and again ends the run."""

import socket
from types import SimpleNamespace

import pytest

from turncoat.host.health.crash_loop import MAX_CRASHES, CrashLoop
from turncoat.launch.machine import Machine, SupervisedHost
from turncoat.process.exits import exit_code
from turncoat.process.supervised import Supervised

SEGFAULT = -11, ""


def supervising(folder):
    with Machine(folder / "cluster.toml", 0, folder / "disk", keeper=False) as machine:
        pass
    child = Supervised([], folder / "log")
    machine._hosts["run"] = SupervisedHost(folder, folder, child, SimpleNamespace(read_new=list))
    return machine, child


def verdicts(folder, lives):
    """Each life ends with an exit code and a last line."""
    machine, child = supervising(folder)
    for head, works, (code, words) in lives:
        loop = CrashLoop(folder)
        yield loop.on_head(head)
        if works:
            loop.on_work()
        child.last_logged = words.strip
        machine._on_host_exit("run", code)


@pytest.mark.parametrize(
    "crash",
    [
        SEGFAULT,
        (1, "FileNotFoundError: [Errno 2] No such file or directory: 'table'"),
        (1, "PermissionError: [Errno 13] Permission denied: 'table'"),
        (1, "ConnectionRefusedError: [Errno 111] Connection refused"),
        (exit_code(ValueError("[Errno 28] No space left on device")), "the fork server died"),
    ],
)
def test_crashes_on_one_step_end_the_run_whatever_was_printed(tmp_path, crash):
    *before, last = verdicts(tmp_path, [(9, True, crash)] * (MAX_CRASHES + 1))
    assert not any(before) and "step 10" in last and (crash[1] or "signal 11") in last


@pytest.mark.parametrize(
    "lives",
    [
        [(9, True, (-9, ""))] * 20,
        [(9, False, SEGFAULT)] * 20,
        [(head, True, SEGFAULT) for head in range(20)],
    ],
    ids=["killed", "before any work", "the run goes on"],
)
def test_other_deaths_do_not(tmp_path, lives):
    assert not any(verdicts(tmp_path, lives))


@pytest.mark.parametrize(
    "error",
    [
        *(OSError(number, "words") for number in (28, 122, 30, 13, 5, 12, 24, 98)),
        FileNotFoundError(2, "No usable temporary directory found in ['/tmp']"),
        socket.gaierror(-3, "Temporary failure in name resolution"),
        MemoryError(),
    ],
    ids=repr,
)
def test_an_error_of_the_machine_ends_nothing(tmp_path, error):
    assert not any(verdicts(tmp_path, [(9, True, (exit_code(error), ""))] * 20))


def test_after_an_error_of_its_disk_a_host_starts_only_once_that_works(tmp_path, monkeypatch):
    def refuse(_):
        raise full

    (machine, _), full = supervising(tmp_path), OSError(28, "still full")
    monkeypatch.setattr("turncoat.launch.machine.require_working", refuse)
    machine._on_host_exit("run", exit_code(full))
    with pytest.raises(OSError, match="still full"):
        machine._prepare_host("run", lambda: None, False, 0)
