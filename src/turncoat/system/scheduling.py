"""How soon Linux gives a process a core."""

import ctypes
import os
import platform
import struct

_SCHED_SETATTR = {"x86_64": 314, "aarch64": 274}  # system calls; glibc has a wrapper only from 2.41
_ATTRIBUTES = struct.Struct("=IIQiIQQQ")  # of sched_setattr(2)


def take_turns_of(turn_us: int) -> None:
    """Ask for this time slice for the calling thread and all that it starts later.

    From Linux 6.12 a thread with shorter turns gets a core sooner, but no larger share. Older ones ignore it.
    """
    if number := _SCHED_SETATTR.get(platform.machine()):
        niceness = os.getpriority(os.PRIO_PROCESS, 0)
        fields = _ATTRIBUTES.size, os.sched_getscheduler(0), 0, niceness, 0, 1000 * turn_us, 0, 0
        ctypes.CDLL(None).syscall(number, 0, _ATTRIBUTES.pack(*fields), 0)
