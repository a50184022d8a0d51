"""How a process that only computes takes its turns on the cores."""

import contextlib
import ctypes
import os
import platform
import struct
from collections.abc import Collection, Iterator
from pathlib import Path

TURN_NS = 20_000_000  # longer than most requests take, so each is done in one go with its data in cache
SHORTEST_TURN_NS = 4_000_000  # still longer than a host's
SHORT_TURN_NS = 300_000
FULL_TURN_WORKERS = 512
NICENESS = 4  # more loses too much to other programs, and less to hosts: see journal/fair-share.md
LEAST_HOME = 4  # processors
CORES_PER_SPARED, MOST_SPARED, CROWD = 16, 2, 8  # the last counts workers for each core

_SCHED_SETATTR = {"x86_64": 314, "aarch64": 274}  # system calls; glibc has a wrapper only from 2.41
_ATTRIBUTES = struct.Struct("=IIQiIQQQ")  # of sched_setattr(2)


def give_way(workers: int = FULL_TURN_WORKERS) -> None:
    """Run behind hosts and keepers, in long turns, and still get a share beside other programs.

    The batch class never takes a core on waking. From Linux 6.12 its turns can be set, and a process
    with shorter turns, such as a host, then takes the core when it wakes. A run of fewer `workers` has
    shorter ones too, so that they do not wait out the queue of a large run's workers on the same machine.
    """
    turn_ns = min(TURN_NS, SHORTEST_TURN_NS + TURN_NS * workers // FULL_TURN_WORKERS)
    with contextlib.suppress(OSError):  # a sandbox may refuse it
        niceness = os.nice(NICENESS)
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        _set_turns(0, niceness, turn_ns)


def take_short_turns(threads: Collection[int]) -> None:
    """So that they, and those that they start, get a core as they wake. Their share stays the same."""
    for thread in threads:
        with contextlib.suppress(OSError):  # it has ended
            _set_turns(thread, os.getpriority(os.PRIO_PROCESS, thread), SHORT_TURN_NS)


def _set_turns(thread: int, niceness: int, turn_ns: int) -> None:
    if number := _SCHED_SETATTR.get(platform.machine()):
        policy = os.sched_getscheduler(thread)
        attributes = _ATTRIBUTES.pack(_ATTRIBUTES.size, policy, 0, niceness, 0, turn_ns, 0, 0)
        ctypes.CDLL(None).syscall(ctypes.c_long(number), thread, attributes, 0)


def own_threads() -> list[int]:
    return [int(thread.name) for thread in Path("/proc/self/task").iterdir()]


def homes_for(machines: int) -> list[list[int]]:
    """Processors for the host of each machine on this computer, or none for all if there are too few.

    A host's threads hand work to each other a few hundred times a step, which is quicker among a few cores
    that no other host wakes threads on. Its workers run anywhere, so an uneven load still evens out.
    """
    usable = sorted(os.sched_getaffinity(0))
    if len(usable) < LEAST_HOME * machines:
        return [[] for _ in range(machines)]
    return [usable[k * len(usable) // machines : (k + 1) * len(usable) // machines] for k in range(machines)]


def spared_for_host(cores: int, workers: int) -> list[int]:
    """Processors that a crowd of workers leaves to their host's Python. See journal/right-of-way.md."""
    count = min(MOST_SPARED, cores // CORES_PER_SPARED) if workers >= CROWD * cores else 0
    return sorted(os.sched_getaffinity(0))[:count]


def keep_off(processors: Collection[int]) -> None:
    """This thread, and all that it starts."""
    if processors:
        with contextlib.suppress(OSError):  # the others have been taken away
            os.sched_setaffinity(0, os.sched_getaffinity(0).difference(processors))


@contextlib.contextmanager
def starting_off(processors: Collection[int]) -> Iterator[None]:
    """Threads that start inside keep off these."""
    before = os.sched_getaffinity(0)
    keep_off(processors)
    try:
        yield
    finally:
        if os.sched_getaffinity(0) != before:
            os.sched_setaffinity(0, before)


def confine_threads(processors: Collection[int]) -> None:
    """This process's threads, and so those that they start."""
    for thread in own_threads():
        with contextlib.suppress(OSError):  # it has ended, or these processors have been taken away
            os.sched_setaffinity(thread, processors)
