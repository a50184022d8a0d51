"""A call is charged for computing and sleeping, and never for waiting for a core."""

import os
import signal
import subprocess
import sys
import time

import psutil
import pytest

from tests.support import eventually
from turncoat.system import hangs
from turncoat.system.family import processor_ns
from turncoat.system.hangs import HangClock
from turncoat.system.processes import programs

SPIN = "while True: pass"


@pytest.fixture
def start(monkeypatch):
    monkeypatch.setattr(hangs, "sleep_limit_s", lambda: 1.0)
    monkeypatch.setattr(hangs, "WAKING_S", 0.1)
    started = []

    def start(program):
        """All on one core."""
        program = (
            f"import os, time\nos.sched_setaffinity(0, {[min(os.sched_getaffinity(0))]})\nprint()\n{program}"
        )
        command = [sys.executable, "-u", "-c", program]
        started.append(subprocess.Popen(command, stdout=subprocess.PIPE, process_group=0))
        started[-1].stdout.readline()
        return started[-1].pid

    yield start
    for process in started:
        os.killpg(process.pid, signal.SIGKILL)
        process.communicate()


def verdict(pid, limit_s):
    clock = HangClock(limit_s)
    while not (said := clock.look(pid)):
        time.sleep(0.05)
    return said


def test_waiting_for_a_core_is_no_hang(start):
    pid, *_ = [start(SPIN) for _ in range(5)]
    before_ns = processor_ns(pid)
    assert verdict(pid, 0.4) == "hung for more than 0.4 s"
    assert processor_ns(pid) - before_ns > 0.35e9


@pytest.mark.parametrize(
    "program", ["time.sleep(1e6)", "while True: time.sleep(0.05)", "os.system('sleep 1000')"]
)
def test_sleep_has_a_shorter_limit(start, program):
    assert verdict(start(program), 1000) == "hung for more than 1 s, asleep"


DOWNLOAD = "null = open(os.devnull, 'wb')\nwhile True: time.sleep(0.05), null.write(bytes(1 << 16))"


@pytest.mark.parametrize("program", [f"os.fork() and os.wait()\n{SPIN}", DOWNLOAD], ids=["child", "download"])
def test_a_call_that_waits_for_work_does_not_sleep(start, program):
    assert verdict(start(program), 1.5) == "hung for more than 1.5 s"


def test_a_paused_process_is_not_charged(start):
    os.kill(pid := start("time.sleep(1e6)"), signal.SIGSTOP)
    clock = HangClock(0.2)
    for _ in range(5):
        time.sleep(0.1)
        assert not clock.look(pid)


# A parent of vfork(2) waits as at a disk, here until its child has opened a pipe that nobody writes to.
AT_A_DISK = """
os.mkfifo({0!r})
os.posix_spawn("/bin/true", ["true"], {{}}, file_actions=[(os.POSIX_SPAWN_OPEN, 0, {0!r}, os.O_RDONLY, 0)])
"""


def test_a_wait_for_a_disk_is_excused_for_longer_and_then_blamed_on_the_machine(start, tmp_path, monkeypatch):
    monkeypatch.setattr(hangs, "FILE_PATIENCE", 2, raising=False)
    pid, clock = start(AT_A_DISK.format(str(tmp_path / "pipe"))), HangClock(0.5)
    eventually(lambda: psutil.Process(pid).status() == psutil.STATUS_DISK_SLEEP)
    assert eventually(lambda: clock.look(pid)) == "waited for a disk for more than 2 s" and clock.is_held_up


def test_a_killed_process_that_does_not_go_is_left_behind(monkeypatch):
    monkeypatch.setattr(programs, "VANISH_S", 0.2)
    with subprocess.Popen(["sleep", "600"]) as body:
        process = programs.Process(body.pid, body)
        process.send_signal = lambda number: None
        assert process.end() is None and process.wait() == -signal.SIGKILL
        assert programs.Process(body.pid, body).end() == -signal.SIGKILL
