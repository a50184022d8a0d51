"""What Python has of Linux only if it was built on a recent system, which conda-forge's is not."""

import ctypes
import fcntl
import os

SEAL_SEAL, SEAL_SHRINK, SEAL_GROW, SEAL_FUTURE_WRITE = 0x1, 0x2, 0x4, 0x10  # of fcntl(2)
TCP_NOTSENT_LOWAT = 25

_F_ADD_SEALS = 1033
_MFD_CLOEXEC, _MFD_ALLOW_SEALING = 0x1, 0x2
_PIDFD_SEND_SIGNAL, _PIDFD_OPEN = 424, 434  # on x86-64 and Arm alike

_libc = ctypes.CDLL(None, use_errno=True)


def memory_file(name: str, *, sealable: bool = False) -> int:
    """The descriptor of a new file without a path, which programs do not inherit."""
    return _checked(_libc.memfd_create(name.encode(), _MFD_CLOEXEC | _MFD_ALLOW_SEALING * sealable))


def add_seals(descriptor: int, seals: int) -> None:
    fcntl.fcntl(descriptor, _F_ADD_SEALS, seals)


def pidfd_open(pid: int) -> int:
    return _system_call(_PIDFD_OPEN, pid, 0)


def pidfd_send_signal(pidfd: int, number: int) -> None:
    _system_call(_PIDFD_SEND_SIGNAL, pidfd, number, 0, 0)


def _system_call(*numbers: int) -> int:
    return _checked(_libc.syscall(*map(ctypes.c_long, numbers)))


def _checked(result: int) -> int:
    if result < 0:
        raise OSError(number := ctypes.get_errno(), os.strerror(number))
    return result
