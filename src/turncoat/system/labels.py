"""Changes the *labels* of files for a sandbox: their modes, owners and dates.

Landlock has no rule for those, and a filter of calls cannot see a path. So a sandbox may change none itself.
A library in each of its programs (c/labels.h) sends the open file to a thread of the process that made it.
That thread also sets limits of the sandbox's own processes (c/own_limits.h).
"""

import ctypes
import errno
import os
import resource
import secrets
import socket
import stat
import struct
import sysconfig
import threading
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path

import psutil

LIBRARY = Path(__file__).with_name(f"_preloaded{sysconfig.get_config_var('EXT_SUFFIX')}")
ADDRESS_VARIABLE = "TURNCOAT_LABELS"

_MODE, _OWNER, _DATES, _LIMIT = range(4)
_CHANGE = struct.Struct("=5q32s")
_AT_FDCWD = -100

_libc = ctypes.CDLL(None, use_errno=True)


def with_library(env: Mapping[str, str]) -> dict[str, str]:
    """For a program that is to enter a sandbox, or whose forks are, or that has a shadow folder."""
    if LIBRARY.name in env.get("LD_PRELOAD", ""):
        return dict(env)
    added = {"LD_PRELOAD": str(LIBRARY)}
    if " " in str(LIBRARY):  # which would end the name there
        added = {"LD_PRELOAD": LIBRARY.name, "LD_LIBRARY_PATH": str(LIBRARY.parent)}
    return {**env, **{name: ":".join(filter(None, [env.get(name), each])) for name, each in added.items()}}


def _lineage(pid: int) -> Iterator[int]:
    """psutil's `parents` compares dates, so it ends early if the clock is set meanwhile."""
    while pid:
        yield pid
        pid = psutil.Process(pid).ppid()


class Labeller:
    """Serves whoever knows its `address`, until it is closed."""

    def __init__(self, may_change: Callable[[Path], bool]) -> None:
        name, password = secrets.token_hex(16), secrets.token_hex(16)
        self.address, self._password, self._may_change = name + password, password.encode(), may_change
        self._is_closed, self._first_pid = False, 0
        self._has_started = threading.Event()
        self._requests = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        self._requests.bind(f"\0{name}")
        threading.Thread(target=self._serve, name="labeller", daemon=True).start()

    def on_start(self, pid: int) -> None:
        """That process and its descendants are the sandbox's own."""
        self._first_pid = pid
        self._has_started.set()

    def close(self) -> None:
        self._is_closed = True
        self.on_start(0)
        with suppress(OSError):
            self._requests.shutdown(socket.SHUT_RD)

    def _serve(self) -> None:
        with self._requests:
            while not self._is_closed:
                packet, files, _, _ = socket.recv_fds(self._requests, _CHANGE.size, 2)
                with suppress(OSError):  # the caller has died
                    if len(files) == 2 and secrets.compare_digest(packet[40:], self._password):
                        os.write(files[1], struct.pack("i", self._answer(files[0], packet)))
                for file in files:
                    with suppress(OSError):  # its disk's
                        os.close(file)

    def _answer(self, file: int, packet: bytes) -> int:
        """An errno, or 0."""
        kind, *values, _ = _CHANGE.unpack(packet)
        try:
            if kind == _LIMIT:
                return self._limit(*values)
            if not self._may_change((link := Path(f"/proc/self/fd/{file}")).readlink()):
                return errno.EPERM
            if kind == _MODE:  # no program is to run with the node's rights
                dropped = 0 if link.is_dir() else stat.S_ISUID | stat.S_ISGID
                result = _libc.chmod(bytes(link), values[0] & 0o7777 & ~dropped)
            elif kind == _OWNER:
                result = _libc.chown(bytes(link), *map(ctypes.c_uint, values[:2]))
            else:
                result = _libc.utimensat(_AT_FDCWD, bytes(link), struct.pack("4q", *values), 0)
        except OSError as error:
            return error.errno or errno.EPERM
        return ctypes.get_errno() if result else 0

    def _limit(self, pid: int, kind: int, soft: int, hard: int) -> int:
        self._has_started.wait()
        try:
            if self._first_pid not in _lineage(pid):
                return errno.EPERM
            resource.prlimit(pid, kind, (soft, hard))
        except psutil.Error:
            return errno.ESRCH
        except (ValueError, OverflowError):
            return errno.EINVAL
        return 0
