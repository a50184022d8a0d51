"""Signals and pauses change no answer to a watched file call, and still end a call that blocks."""

import os
import signal
import subprocess
import sys
import time

import pytest

from tests.plugins.test_frozen_folder import make
from tests.support import PATIENCE_S

WATCHED = """
import ctypes, fcntl, os, posix, signal, sys
from turncoat.system.file_calls import FileCalls
listdir, libc, top = posix.listdir, ctypes.CDLL(None), sys.argv[1]
calls = FileCalls(f"{top}/copies/own", ["/usr"], [], False, is_ordered=True)
def ask_natively():
    assert listdir(top) == ["copies"]
    assert (file := libc.open(b"/held", 0)) > 2 and os.read(file, 1) == b"k", file
    assert not libc.close(file) and not libc.access(b"/held", 0)
    assert not libc.mkdir(new := f"{top}/new".encode(), 0o700) and not libc.rmdir(new)
"""
SIGNALLED = """
signal.signal(signal.SIGALRM, lambda *_: None), signal.setitimer(0, 0.001, 0.001)
for _ in range(3000):
    ask_natively()
signal.setitimer(0, 0)
"""
LOCKING = """
signal.signal(signal.SIGALRM, lambda *_: None), signal.setitimer(0, 0.001, 0.001)
file, whole = os.open(f"{top}/copies/own/lock", os.O_CREAT | os.O_RDWR), ctypes.create_string_buffer(32)
for _ in range(3000):
    assert not libc.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB) and not libc.flock(file, fcntl.LOCK_UN)
    assert not libc.fcntl(file, fcntl.F_SETLK, whole)
signal.setitimer(0, 0)
"""
PAUSED = """
if fork := os.fork():
    sys.exit(os.wait()[1] and 1)
print(os.getppid(), os.getpid(), flush=True)
for _ in range(3000):
    ask_natively()
os.mkdir(f"{top}/done"), sys.stdin.read()
"""
BLOCKED = """
def give_up(*_):
    raise TimeoutError
os.mkfifo(pipe := f"{top}/pipe")
fcntl.flock(held := open(lock := f"{top}/copies/own/lock", "w"), fcntl.LOCK_EX)
if os.fork():
    sys.exit(os.wait()[1] and 1)
calls.claim(), signal.signal(signal.SIGALRM, give_up)
own = open(lock, "w")
for wait in (lambda: open(pipe), lambda: os.read(os.pipe()[0], 1), lambda: fcntl.flock(own, fcntl.LOCK_EX)):
    try:
        signal.setitimer(0, 0.2), wait(), sys.exit("it did not block")
    except TimeoutError:
        pass
"""
KEEPS_ANSWERS = tuple(map(int, os.uname().release.split(".")[:2])) >= (6, 18)
on_a_late_linux = pytest.mark.xfail(not KEEPS_ANSWERS, strict=False, reason="Linux may drop an answer")


def command(folder, source):
    make(folder, {"copies/own/held": "k"})
    return [sys.executable, "-c", WATCHED + source, folder]


@on_a_late_linux
@pytest.mark.parametrize("source", [SIGNALLED, LOCKING], ids=["files", "locks that do not wait"])
def test_signals_change_no_native_call(tmp_path, source):
    subprocess.run(command(tmp_path, source), check=True)


@pytest.mark.xfail(strict=False, reason="only Python's handlers repeat an interrupted call, and it is a race")
def test_nor_do_those_that_native_code_handles(tmp_path):
    source = SIGNALLED.replace(
        "signal.signal(signal.SIGALRM, lambda *_: None)",
        "libc.signal(14, libc.getpid), libc.siginterrupt(14, 1)",
    )
    subprocess.run(command(tmp_path, source), check=True)


@on_a_late_linux
@pytest.mark.parametrize("paused", [0, 1], ids=["the one that answers", "the one that asks"])
def test_pauses_change_no_native_call(tmp_path, paused):
    with subprocess.Popen(command(tmp_path, PAUSED), stdin=subprocess.PIPE, stdout=subprocess.PIPE) as both:
        target = os.pidfd_open(int(both.stdout.readline().split()[paused]))
        while not (tmp_path / "done").exists() and both.poll() is None:
            for each in (signal.SIGSTOP, signal.SIGCONT):
                signal.pidfd_send_signal(target, each), time.sleep(0.0002)
        os.close(target)
    assert both.returncode == 0


def test_an_alarm_still_ends_a_call_that_blocks(tmp_path):
    subprocess.run(command(tmp_path, BLOCKED), check=True, timeout=PATIENCE_S)
