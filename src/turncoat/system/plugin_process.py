"""What Turncoat needs of a process that is a plug-in's for good. All else that the plug-in sets simply holds.

Its forks, such as those of a pool, end as they do in a script: on SIGTERM, and with this process.
"""

import ctypes
import fcntl
import os
import signal
import stat
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import numpy as np

from turncoat.system.processes import die_with_parent

OURS = "TURNCOAT_OWN_PROCESS"  # in the environment of those that Turncoat starts
OMP_PAUSE_HARD = 2

_first: tuple[dict[str, str], str] | None = None
_forking = threading.local()


def give_to_plugins() -> None:
    """Call it before each top level. It leaves a researcher's own process alone."""
    global _first
    if not (_first or OURS in os.environ):
        return
    if torch := sys.modules.get("torch"):  # which lets a process set their number only once
        vars(torch)["set_num_interop_threads"] = lambda count: None
    if _first is None:
        _first = first_surroundings()
        os.register_at_fork(before=_before_fork, after_in_parent=_unblock, after_in_child=_in_fork)


def bar_threads(is_barred: bool) -> None:
    """Have PyTorch keep to one thread, however many a plug-in asks for: their number changes the bits."""
    if OURS in os.environ:
        ask = (torch := sys.modules["torch"])._C.set_num_threads
        vars(torch)["set_num_threads"] = (lambda count: ask(1)) if is_barred else ask


def keep_positions_apart(folders: tuple[str, ...]) -> None:
    """Have each later fork read the open files below these folders from a position of its own."""
    os.register_at_fork(after_in_child=partial(_open_again, folders))


def _open_again(folders: tuple[str, ...]) -> None:
    """What may be a log keeps its one position, or the forks would write over each other's lines."""
    for link in Path("/proc/self/fd").iterdir():
        with suppress(OSError):
            if not (
                str(link.readlink()).startswith(folders)
                and stat.S_ISREG(os.fstat(old := int(link.name)).st_mode)
            ):
                continue
            size = os.fstat(old).st_size  # before the position, since a sibling may be writing
            flags, position = fcntl.fcntl(old, fcntl.F_GETFL), os.lseek(old, 0, os.SEEK_CUR)
            may_grow = flags & (os.O_ACCMODE | os.O_APPEND) == os.O_RDWR and position >= size
            if may_grow:  # c/forks.h knows it by this flag, which means nothing for a file
                fcntl.fcntl(old, fcntl.F_SETFL, flags | os.O_NONBLOCK)
            elif flags & os.O_ACCMODE != os.O_WRONLY:
                new = os.open(link, flags & (os.O_ACCMODE | os.O_APPEND))
                os.lseek(new, position, os.SEEK_SET)
                os.dup2(new, old, os.get_inheritable(old))
                os.close(new)


def first_surroundings() -> tuple[dict[str, str], str]:
    """The environment and the working folder before any plug-in ran here, for the process of another."""
    with suppress(FileNotFoundError):
        return _first or (dict(os.environ), str(Path.cwd()))
    return dict(os.environ), os.sep


@contextmanager
def passing_settings() -> Iterator[None]:
    """The number of threads would change our bits, and `np.seterr` have our arithmetic raise."""
    try:
        with np.errstate():
            yield
    finally:
        if (torch := sys.modules.get("torch")) and torch.get_num_threads() != 1:
            torch.set_num_threads(1)


def _before_fork() -> None:
    """Python forgets a signal that reaches a new fork before its handler is changed, so it has to wait."""
    if library := getattr(sys.modules.get("torch._C"), "__file__", None):
        ctypes.CDLL(library).omp_pause_resource_all(OMP_PAUSE_HARD)  # a fork would wait for OpenMP's threads
    _forking.mask = signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM})
    _forking.parent = os.getpid() if threading.current_thread() is threading.main_thread() else None


def _unblock() -> None:
    signal.pthread_sigmask(signal.SIG_SETMASK, _forking.mask)


def _in_fork() -> None:
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    _unblock()
    if _forking.parent:  # any other thread might end before its fork is done
        die_with_parent(_forking.parent)
