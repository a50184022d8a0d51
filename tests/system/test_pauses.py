"""The limit on a plug-in's time counts only the time in which its process ran."""

import subprocess
import sys
import time

import psutil
import pytest

from tests.support import eventually

LIMIT_S = 2
CALLED = """
import ctypes, time
from pathlib import Path
import turncoat
from turncoat.process.clean_process import watched
from turncoat.process.fork_pool import ForkPool

def hook(folder: str) -> int:
    Path(folder, "begun").touch()
    while not Path(folder, "woken").exists():
        time.sleep(0.01)
    time.sleep(0.3)  # long enough to be looked at
    return 7

def alone(folder: str) -> int:
    with watched():
        return hook(folder)

def pooled(folder: str) -> int:
    with ForkPool([hook], 1) as pool:
        return pool.map(hook, [folder])[0]

def guarded(folder: str) -> int:
    return int(turncoat.aggregate([[0.0]], __file__, folder=folder)[0])

def defend(rows, folder):
    return [hook(folder)]

def deadlocked(folder: str) -> int:
    with watched():
        ctypes.PyDLL(None).pause()  # with the GIL
"""
CALLER = """
import sys, called
from turncoat.process.clean_process import run_apart
print(run_apart(getattr(called, sys.argv[1]), sys.argv[2]))
"""


@pytest.fixture
def call(tmp_path, monkeypatch):
    (tmp_path / "called.py").write_text(CALLED)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    monkeypatch.setenv("TURNCOAT_HANG_LIMIT_S", str(LIMIT_S))
    command = [sys.executable, "-c", CALLER]
    return lambda name: subprocess.Popen(
        [*command, name, tmp_path], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )


@pytest.mark.parametrize("with_caller", [False, True], ids=["sigstop", "ctrl-z"])
@pytest.mark.parametrize("name", ["alone", "pooled", "guarded"])
def test_a_pause_is_no_hang(call, tmp_path, name, with_caller):
    caller = psutil.Process((started := call(name)).pid)
    eventually((tmp_path / "begun").exists)
    paused = [caller] * with_caller + caller.children(recursive=True)
    for process in paused:
        process.suspend()
    time.sleep(LIMIT_S + 0.5)  # the fault itself
    (tmp_path / "woken").touch()
    for process in paused:
        process.resume()
    assert started.communicate()[0] == "7\n"


@pytest.mark.parametrize("name", ["alone", "pooled", "guarded", "deadlocked"])
def test_a_hang_ends_with_its_place(call, name):
    said = call(name).communicate()[0]
    assert f"for more than {LIMIT_S} s" in said and "called.py" in said
