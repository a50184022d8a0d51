"""A process with its descendants, and waiting until they are gone."""

import os
import signal
import time
from contextlib import suppress
from pathlib import Path

import psutil

VANISH_S = 10.0
VANISH_POLL_S = 0.005
PROCESS_CLOCK = 2  # Linux's CPUCLOCK_SCHED
EXIT_CODE_FIELD = 49  # the 52nd of proc_pid_stat(5), counted from the one after the name


def family(pid: int) -> list[psutil.Process]:
    """A process and all its descendants."""
    try:
        process = psutil.Process(pid)
        return [process, *process.children(recursive=True)]
    except psutil.NoSuchProcess:
        return []


def session(leader: int) -> list[psutil.Process]:
    """What is left of the session that this process began, orphans included."""
    members = []
    for pid in psutil.pids():
        with suppress(OSError, psutil.NoSuchProcess):
            if os.getsid(pid) == leader:
                members.append(psutil.Process(pid))
    return members


def await_death(processes: list[psutil.Process]) -> None:
    """Wait until the kernel has taken these killed processes apart. Reaping them is for their parents."""
    deadline = time.monotonic() + VANISH_S
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            while process.is_running() and process.status() != psutil.STATUS_ZOMBIE:
                if time.monotonic() > deadline:
                    return
                time.sleep(VANISH_POLL_S)


def is_paused(pid: int) -> bool:
    try:
        return psutil.Process(pid).status() in (psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP)
    except psutil.NoSuchProcess:
        return False


def is_runnable(pid: int, or_at_disk: bool = False) -> bool:
    """Whether one of its threads runs, or waits only for a core."""
    states = (b" R", b" D") if or_at_disk else b" R"
    with suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):
                if (thread / "stat").read_bytes().rpartition(b")")[2].startswith(states):
                    return True
    return False


def processor_ns(pid: int | None) -> int | None:
    """The time for which all its threads have run, from the clock of clock_getcpuclockid(3)."""
    try:
        return None if pid is None else time.clock_gettime_ns(~pid << 3 | PROCESS_CLOCK)
    except OSError:
        return None


def was_killed(pid: int) -> bool:
    """Whether this dead process, which nobody has reaped yet, was ended by SIGKILL or SIGTERM."""
    return _wait_status(pid) in (signal.SIGKILL, signal.SIGTERM)


def has_exited_with(pid: int, code: int) -> bool:
    """Likewise, whether it ended by itself with this code."""
    return _wait_status(pid) == code << 8


def _wait_status(pid: int) -> int | None:
    try:
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
    except OSError:
        return None
    return int(fields[EXIT_CODE_FIELD])
