"""A call is charged for computing and sleeping, and never for waiting for a core."""

import os
import signal
import subprocess
import sys
import time

import pytest

from turncoat.system import hangs
from turncoat.system.family import processor_ns
from turncoat.system.hangs import HangClock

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
