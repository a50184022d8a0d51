"""Children that cannot outlive their parent, and the lists that name them.

The kernel sends a child SIGKILL when its parent dies (PR_SET_PDEATHSIG in prctl(2)), which also ends
a paused child. The setting survives exec, is cleared by fork, and follows the *thread* that made the
child, so children are only ever made by a thread that lasts as long as its process.
"""

import ctypes
import os
import resource
import signal
import subprocess
import threading
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path
from typing import Any, Literal

import msgspec

from turncoat.system import sandbox
from turncoat.system.file_calls import leave_unnoted
from turncoat.system.files import write_atomically

PR_SET_PDEATHSIG = 1
PROCESSES_FILE = "processes.json"

Role = Literal["node", "host", "keeper", "etcd", "worker", "referee", "device"]

_prctl = ctypes.CDLL(None, use_errno=True).prctl
_prctl.argtypes = (ctypes.c_int, *[ctypes.c_ulong] * 4)


def die_with_parent(parent_pid: int) -> None:
    """Call this first in a forked child, with the pid that its parent had before the fork."""
    if _prctl(PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0) != 0:
        raise OSError(ctypes.get_errno(), "cannot ask for a signal at the parent's death")
    if os.getppid() != parent_pid:
        os._exit(1)  # it died before we asked


@cache
def _lasting_thread(pid: int) -> ThreadPoolExecutor:
    """One for each process, because a fork does not copy threads."""
    return ThreadPoolExecutor(1, thread_name_prefix="spawn")


def spawn(
    command: Sequence[str | Path], rules: int | None = None, /, **options: Any
) -> "subprocess.Popen[bytes]":
    """`subprocess.Popen` for a child that dies with this process, under any `rules` of a `Sandbox`.

    Any thread may call it.
    """
    pid = os.getpid()
    try:
        Path.cwd()
    except FileNotFoundError:  # PyTorch does not load in a folder that has been deleted
        options.setdefault("cwd", os.sep)

    def before_exec() -> None:
        leave_unnoted()
        if rules is not None:
            sandbox.enter(rules)
        die_with_parent(pid)

    def start() -> "subprocess.Popen[bytes]":
        return subprocess.Popen(command, preexec_fn=before_exec, **options)

    if threading.current_thread() is threading.main_thread():
        return start()
    return _lasting_thread(pid).submit(start).result()


def raise_open_files_limit() -> int:
    """Allow this process and its children as many open files as the system will. Returns how many."""
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
    return hard


class ProcessEntry(msgspec.Struct, frozen=True, omit_defaults=True):
    """One item of processes.json."""

    role: Role
    machine: int
    pid: int
    worker: int | None = None
    leader: bool = False


def write_processes(folder: Path, entries: Iterable[ProcessEntry]) -> None:
    write_atomically(folder / PROCESSES_FILE, msgspec.json.encode(list(entries)) + b"\n", durable=False)


def read_processes(folder: Path) -> list[ProcessEntry]:
    """The entries of a folder's processes.json: none if it is missing, or a power loss emptied it."""
    try:
        return msgspec.json.decode((folder / PROCESSES_FILE).read_bytes(), type=list[ProcessEntry])
    except (FileNotFoundError, msgspec.DecodeError):
        return []
