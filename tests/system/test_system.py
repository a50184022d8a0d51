import fcntl
import os
import signal
import subprocess
import sys
import threading

import psutil
import pytest

from tests.support import alive, eventually
from turncoat.system.files import (
    LOCK_FILE,
    FolderBusy,
    append_line,
    is_locked,
    lock_folder,
    salvage_lines,
    write_atomically,
)
from turncoat.system.processes import spawn


def test_a_failed_write_leaves_the_old_file_and_nothing_else(tmp_path):
    write_atomically(tmp_path / "file", b"old")
    with pytest.raises(TypeError):
        write_atomically(tmp_path / "file", "not bytes")
    assert [(path.name, path.read_bytes()) for path in tmp_path.iterdir()] == [("file", b"old")]


def test_a_torn_line_costs_only_itself(tmp_path):
    (tmp_path / "log").write_bytes(b"[1]\n[2")
    append_line(tmp_path / "log", b"[3]")
    assert salvage_lines(tmp_path / "log", list[int]) == [[1], [3]]


def test_a_folder_has_one_holder(tmp_path):
    with lock_folder(tmp_path):
        assert is_locked(tmp_path)
        with pytest.raises(FolderBusy), lock_folder(tmp_path):
            pass
    assert not is_locked(tmp_path)


def test_a_folder_is_busy_while_another_computer_holds_its_file(tmp_path):
    """That lock is all that NFS shows of a holder elsewhere."""
    with (tmp_path / LOCK_FILE).open("w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        assert is_locked(tmp_path)
        with pytest.raises(FolderBusy), lock_folder(tmp_path):
            pass
    assert not is_locked(tmp_path)
    with lock_folder(tmp_path), (tmp_path / LOCK_FILE).open() as file, pytest.raises(BlockingIOError):
        fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    assert not any(tmp_path.iterdir())


def test_a_paused_child_dies_with_its_killed_parent():
    program = (
        "from turncoat.system.processes import spawn\n"
        "child = spawn(['sleep', '600'])\n"
        "print(child.pid, flush=True)\n"
        "child.wait()"
    )
    with subprocess.Popen([sys.executable, "-c", program], stdout=subprocess.PIPE) as parent:
        child = psutil.Process(int(parent.stdout.readline()))
        child.suspend()
        parent.kill()
    eventually(lambda: not alive(child))


def test_a_child_outlives_the_thread_that_asked_for_it():
    children = []
    thread = threading.Thread(target=lambda: children.append(spawn(["sleep", "600"])))
    thread.start()
    thread.join()
    eventually(lambda: str(thread.native_id) not in os.listdir("/proc/self/task"))  # noqa: PTH208
    children[0].terminate()
    assert children[0].wait() == -signal.SIGTERM


def test_a_child_starts_in_a_folder_that_exists(tmp_path, monkeypatch):
    (gone := tmp_path / "gone").mkdir()
    monkeypatch.chdir(gone)
    gone.rmdir()
    assert spawn([sys.executable, "-c", "import os; os.getcwd()"]).wait() == 0


def test_a_users_file_with_the_locks_name_stays(tmp_path):
    (tmp_path / LOCK_FILE).write_text("mine")
    with lock_folder(tmp_path):
        assert is_locked(tmp_path)
    assert (tmp_path / LOCK_FILE).read_text() == "mine"
