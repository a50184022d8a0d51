"""The log of how long after a process's start each part of it was ready."""

import functools
import logging
import os
import time
from pathlib import Path

_START_TIME = 19  # among the fields after the name, in proc_pid_stat(5)

log = logging.getLogger(__name__)


def start_log(label: str = "%(levelname)s") -> None:
    """`label` stands between each line's time and its message."""
    logging.basicConfig(level=logging.INFO, format=f"%(asctime)s {label} %(message)s")
    logging.raiseExceptions = False  # the log may lie on a full disk


def age_s() -> float:
    """Since the kernel made this process, so the interpreter's start and the imports count."""
    ticks = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[_START_TIME])
    return time.clock_gettime(time.CLOCK_BOOTTIME) - ticks / os.sysconf("SC_CLK_TCK")


@functools.cache
def reached(milestone: str) -> None:
    """Only the first time counts."""
    log.info("%s after %.1f s", milestone, age_s())
