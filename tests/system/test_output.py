"""Printing never fails and never waits, whatever becomes of its destination."""

import os
import subprocess
import sys
import threading

import pytest

from tests.support import eventually
from turncoat.process.supervised import Supervised

PRINTS = """
import ctypes, os
print("\\udc80 \\u2192" * 100_000, flush=True)
assert ctypes.CDLL(None).write(2, b"native\\n", 7) == 7
with open("/dev/stdout", "a") as again:
    print("the last line", file=again)
"""


@pytest.mark.parametrize("disk", ["sound", "full", "hung"])
def test_a_child_prints_whatever_becomes_of_its_log(tmp_path, disk):
    log, codes = tmp_path / "child.log", []
    if disk == "full":
        log.symlink_to("/dev/full")
    elif disk == "hung":
        os.mkfifo(log)
    child = Supervised([sys.executable, "-c", PRINTS], log, exited=lambda code: codes.append(code) or True)
    child.start()
    eventually(lambda: child.done)
    assert codes == [0] and child.last_logged() == "the last line"
    if disk == "sound":
        assert log.read_text() == "\\udc80 \u2192" * 100_000 + "\nnative\nthe last line\n"


def test_a_log_goes_on_without_the_zeros_of_a_power_loss(tmp_path):
    (log := tmp_path / "child.log").write_bytes(b"before\n" + bytes(9000))
    Supervised([sys.executable, "-c", "print('after')"], log, exited=lambda _: True).start()
    eventually(lambda: log.read_bytes().endswith(b"after\n"))
    assert log.read_bytes() == b"before\nafter\n"


def test_a_clean_process_prints_though_its_callers_output_is_full(tmp_path, monkeypatch):
    (tmp_path / "called.py").write_text(f"def talk() -> None:\n    exec({PRINTS!r})")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    caller = "import called; from turncoat.process.clean_process import run_apart; run_apart(called.talk)"
    with open("/dev/full", "wb") as full:  # noqa: PTH123
        assert subprocess.run([sys.executable, "-c", caller], stdout=full, stderr=full).returncode == 0
    said = subprocess.run([sys.executable, "-c", caller], capture_output=True, text=True)
    assert said.stdout.endswith("\nthe last line\n") and said.stderr == "native\n"


def test_what_a_hung_log_does_not_take_is_not_kept_in_memory():
    from turncoat.process.output import MAX_BEHIND_BYTES, Output

    thawed = threading.Event()
    output = Output(lambda _: thawed.wait())
    os.write(output.descriptor, b"first\n")
    output.flush()
    os.write(output.descriptor, bytes(3 * MAX_BEHIND_BYTES))
    eventually(lambda: os.fstat(output.descriptor).st_blocks * 512 < 1.5 * MAX_BEHIND_BYTES)
    thawed.set()
    output.close()


def test_a_process_frees_what_a_stopped_parent_does_not_take_but_spares_any_other_file(monkeypatch, tmp_path):
    from turncoat.process.output import MAX_BEHIND_BYTES, Output, drop_backlog

    monkeypatch.setattr(Output, "_follow", lambda _: None)
    output, printed = Output((passed := []).append), b"x" * 4 * MAX_BEHIND_BYTES
    with (tmp_path / "log").open("w+b") as log:
        for descriptor in output.descriptor, log.fileno():
            os.write(descriptor, printed)
            drop_backlog(descriptor)
    assert os.fstat(output.descriptor).st_blocks * 512 < 2.5 * MAX_BEHIND_BYTES
    assert 0 not in (tmp_path / "log").read_bytes()
    (tmp_path / "log").unlink()
    output.close()
    assert 0 not in eventually(lambda: passed)[0]
