"""What a job can do to the processes and files of its node and of other jobs."""

import os
import subprocess
import sys
import tempfile
import time

import msgspec
import psutil
import pytest

from tests.support import eventually
from turncoat.faults.script import STRIKES_FILE, Fault, Strike, Victim
from turncoat.faults.strikes import Strikes
from turncoat.system import sandbox
from turncoat.system.family import is_paused
from turncoat.system.labels import with_library
from turncoat.system.processes import PROCESSES_FILE, read_processes
from turncoat.system.sandbox import landlock_version

NODE = """
import ctypes, fcntl, json, os, resource, shutil, signal, subprocess, sys, tempfile, psutil
from pathlib import Path
from turncoat.launch.sandboxes import for_a_job
from turncoat.system.processes import programs, starter

os.environ["HOME"] = os.environ["XDG_STATE_HOME"] = str(root := Path(sys.argv[1]))
os.chdir(root)
os.setsid()
if sys.argv[2] == "user" and not os.getuid():
    os.chown(root, 54321, 54321), os.setgid(54321), os.setuid(54321)
    ctypes.CDLL(None).prctl(4, 1)  # as if it had begun without root
for folder in ("disk/a", "disk/b", "lab/keys", "tmp"):
    Path(folder).mkdir(parents=True)
for file in ("lab/keys/secret", "lab/cluster.toml", "disk/b/log"):
    Path(file).touch()
tempfile.tempdir = str(root / "tmp")
starter.fork_starter()

def start(name, code, *arguments, **options):
    limits = for_a_job(root / "lab/cluster.toml", root / "disk", root / "disk" / name)
    return programs.start_program(["", "-P", "-c", code, *map(str, arguments)], sandbox=limits, **options)

def state():
    processes = [psutil.Process(pid) for pid in pids]
    return [
        [(it.nice(), it.ionice(), it.cpu_affinity(), it.rlimit(7)) for it in processes],
        [os.sched_getscheduler(pid) for pid in pids],
        {str(path): path.stat().st_ctime_ns for path in paths},
    ]

heard, told = os.pipe()
other = start("b", '''
import signal
from turncoat.system.scratch import new_scratch, temporary_root
print(new_scratch(temporary_root())[0], flush=True)
signal.pause()''', outputs=(told, 2))
scratch, pids = Path(os.fdopen(heard).readline().strip()), [os.getpid(), other.pid]
paths = [root, scratch, scratch.parent, *root.glob("lab/**/*"), *root.glob("disk/b/*"), root / "disk"]
before = state()
assert not start("a", sys.argv[3], json.dumps(pids), *paths).wait()
assert state() == before
"""
TRYING = """
import ctypes, fcntl, json, os, resource, signal, sys, psutil

pids, paths, libc = json.loads(sys.argv[1]), sys.argv[2:], ctypes.CDLL(None)

def works(way):
    try:
        way()
    except OSError:
        return False
    return True
"""
SIGNALS = """
for pid in pids:
    assert not works(lambda: os.kill(pid, signal.SIGCONT))
    assert not works(lambda: signal.pidfd_send_signal(os.pidfd_open(pid), signal.SIGCONT))
    assert libc.tgkill(pid, pid, signal.SIGCONT) and libc.sigqueue(pid, signal.SIGCONT, 0)
    heard, told = os.pipe()  # SIGIO would end it
    fcntl.fcntl(heard, fcntl.F_SETOWN, pid), fcntl.fcntl(heard, fcntl.F_SETFL, os.O_ASYNC)
    os.write(told, b"x")
"""
STARVING = """
for pid in pids:
    assert libc.ptrace(0x4206, pid, 0, 0)  # PTRACE_SEIZE
    assert not works(lambda: open(f"/proc/{pid}/oom_score_adj", "w"))
    works(lambda: resource.prlimit(pid, resource.RLIMIT_NOFILE, (99, 99)))
    works(lambda: os.setpriority(os.PRIO_PROCESS, pid, 19))
    works(lambda: os.sched_setaffinity(pid, [min(os.sched_getaffinity(0))]))
    works(lambda: os.sched_setscheduler(pid, os.SCHED_BATCH, os.sched_param(0)))
    works(lambda: psutil.Process(pid).ionice(psutil.IOPRIO_CLASS_BE, 7))
works(lambda: os.setpriority(os.PRIO_PGRP, 0, 19))
assert os.nice(0) + 1 == os.nice(1)
"""
LABELS = """
for path in paths:
    opened = [os.open(path, os.O_RDONLY)] if works(lambda: os.open(path, os.O_RDONLY)) else []
    for file in (path, f"/proc/self/fd/{os.open(path, os.O_PATH)}", *opened):
        assert not works(lambda: os.chmod(file, 0o777)), path
        assert not works(lambda: os.chown(file, os.getuid(), os.getgid()))
        assert not works(lambda: os.utime(file))
        assert not works(lambda: os.setxattr(file, "user.k", b""))
    assert libc.syscall(452, -100, path.encode(), 0o777, 0)  # fchmodat2
    for file in opened:
        assert not works(lambda: fcntl.ioctl(file, 0x40086602, bytes(8)))  # FS_IOC_SETFLAGS
"""
OWN_LABELS = """
import shutil, subprocess, tempfile
for folder in (os.path.abspath("disk/a"), tempfile.mkdtemp()):
    os.chdir(folder), os.mkdir("d"), os.mkdir("out"), open("d/k", "w").close()
    os.chmod("d/k", 0o4751), os.utime("d/k", (5, 7)), shutil.copy2("d/k", "copy")
    subprocess.run("cp -p d/k cp && tar cf t d && tar xpf t -C out", shell=True, check=True)
    for file in map(os.stat, ("copy", "cp", "out/d/k")):
        assert (file.st_mode & 0o7777, file.st_mtime) == (0o751, 7)
"""
OWN_LIMITS = """
import subprocess
most = resource.getrlimit(resource.RLIMIT_NOFILE)[1] - 1  # it also bounds all that the user has in sockets
with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as child:
    for pid in (os.getpid(), child.pid):
        before = resource.prlimit(pid, resource.RLIMIT_CPU)
        assert resource.prlimit(pid, resource.RLIMIT_CPU, (999, before[1])) == before
        assert resource.prlimit(pid, resource.RLIMIT_CPU, before) == (999, before[1])
        psutil.Process(pid).rlimit(resource.RLIMIT_NOFILE, (most - 1, most))
        assert resource.prlimit(pid, resource.RLIMIT_NOFILE) == (most - 1, most)
for pid in (*pids, *map(int, os.listdir(f"/proc/{pids[0]}/task")), child.pid, -1):
    assert not works(lambda: resource.prlimit(pid, resource.RLIMIT_NOFILE, (99, 99)))
resource.prlimit(os.getpid(), resource.RLIMIT_NOFILE, (most, most))
"""
OWN_MEMORY = """
os.fchmod(file := os.memfd_create("k"), 0o640), os.utime(file, (5, 7))
assert (os.fstat(file).st_mode & 0o777, os.fstat(file).st_mtime) == (0o640, 7)
"""
WAYS = {"signals": SIGNALS, "starving": STARVING, "labels": LABELS}
WAYS |= {"own labels": OWN_LABELS, "own limits": OWN_LIMITS, "own memory": OWN_MEMORY}
WAITING = [sys.executable, "-c", "import sys; sys.stdin.read()"]


@pytest.mark.parametrize("who", ["as it is", "user"])
@pytest.mark.parametrize("way", WAYS)
def test_a_job_changes_nothing_of_its_node_or_of_another_job(way, who):
    if landlock_version() < (6 if way == "signals" else 1):
        pytest.skip("needs a later Landlock")
    with tempfile.TemporaryDirectory(dir="/var/tmp") as root:
        command = [sys.executable, "-c", NODE, root, who, TRYING + WAYS[way]]
        done = subprocess.run(command, env=with_library(os.environ), capture_output=True, text=True)
    assert not done.returncode, done.stderr


@pytest.mark.parametrize(("version", "words"), [(0, "no Landlock"), (5, "does not govern signals"), (6, "")])
def test_a_node_knows_what_its_kernel_lacks(monkeypatch, version, words):
    monkeypatch.setattr(sandbox, "landlock_version", lambda: version)
    assert words in sandbox.what_is_missing() and bool(words) == bool(sandbox.what_is_missing())


def test_a_node_outlives_what_a_job_puts_in_the_place_of_its_hosts_files(tmp_path):
    (tmp_path / STRIKES_FILE / "k").mkdir(parents=True), (tmp_path / PROCESSES_FILE).mkdir()
    assert Strikes(tmp_path).read_new() == read_processes(tmp_path) == []


def test_a_node_strikes_nothing_beyond_a_job_whatever_its_log_says(tmp_path):
    with (
        subprocess.Popen(WAITING, stdin=subprocess.PIPE) as host,
        subprocess.Popen(WAITING, stdin=subprocess.PIPE) as other,
    ):
        strikes = Strikes(tmp_path, lambda: host.pid)
        victims = [Victim(each.pid, psutil.Process(each.pid).create_time()) for each in (other, host)]
        kinds = [("pause", "host"), ("wipe", "host"), ("kill", "keeper"), ("kill", "machine")]
        faults = [Fault(action=action, target=target, step=1, seconds=0) for action, target in kinds]
        lines = [
            Strike(index=index, fault=fault, step=1, time=time.time(), victims=victims, workers=[])
            for index, fault in enumerate(faults)
        ]
        (tmp_path / STRIKES_FILE).write_bytes(msgspec.json.Encoder().encode_lines(lines))
        try:
            assert strikes.read_new() == lines[:1]
            psutil.Process(host.pid).suspend(), psutil.Process(other.pid).suspend()
            eventually(lambda: is_paused(host.pid) and is_paused(other.pid))
            strikes.tick()
            eventually(lambda: not is_paused(host.pid))
            assert is_paused(other.pid)
        finally:
            host.kill(), other.kill()
