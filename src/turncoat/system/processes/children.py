"""Children that cannot outlive their parent.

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
import traceback
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path
from typing import Any

from turncoat.system import sandbox
from turncoat.system.file_calls import leave_unnoted

PR_SET_PDEATHSIG = 1

_prctl = ctypes.CDLL(None, use_errno=True).prctl
_prctl.argtypes = (ctypes.c_int, *[ctypes.c_ulong] * 4)


def die_with_parent(parent_pid: int) -> None:
    """Call this first in a forked child, with the pid that its parent had before the fork."""
    if _prctl(PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0) != 0:
        raise OSError(ctypes.get_errno(), "cannot ask for a signal at the parent's death")
    if os.getppid() != parent_pid:
        os._exit(1)  # it died before we asked


def fork(work: Callable[[], int | None]) -> int:
    """The pid of a copy of this process that does only `work`, which may return its exit code."""
    parent, code = os.getpid(), 1
    if pid := os.fork():
        return pid
    try:
        die_with_parent(parent)
        code = (work() or 0) & 0xFF
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(code)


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
