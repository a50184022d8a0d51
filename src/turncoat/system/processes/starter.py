"""The *starter*: a process that has imported this package's programs, and forks one on each request.

Importing takes a host 0.7 s and PyTorch 2.5 s, which is more than all the steps of a small job. The
starter never runs a researcher's code or reads a secret, so each of its forks is as clean as a new
interpreter. A fork that leads a process group first forks a starter of its own, which keeps whatever
it starts among its descendants. Every process dies with its parent.

A request is one packet with its size, and descriptors. The first is a file with the request itself, since an
environment may fit in no packet. The second is for the answers: the pid, and later the exit code. The process
is not reaped until that socket closes, so its pid cannot be taken by another.
"""

import contextlib
import ctypes
import fcntl
import gc
import importlib
import os
import runpy
import selectors
import signal
import socket
import sys
import tempfile
from collections.abc import Sequence
from functools import cache, partial
from pathlib import Path
from typing import NoReturn
from weakref import WeakKeyDictionary

import msgspec

from turncoat.system import linux
from turncoat.system.processes.children import fork
from turncoat.system.sandbox import enter

NUMBER_BYTES = 32
MAX_DESCRIPTORS = 64
# Their first and last address, among the fields after the name in proc_pid_stat(5).
_ARGUMENTS = slice(45, 47)

own: socket.socket | None = None  # of this process's starter
pids: "WeakKeyDictionary[socket.socket, int]" = WeakKeyDictionary()  # of those that are woken if paused


class Request(msgspec.Struct, array_like=True):
    command: list[bytes]
    environment: dict[bytes, bytes]
    numbers: list[int]  # that the descriptors get
    leads: bool
    has_rules: bool  # of a sandbox, as the last descriptor


def serve(descriptor: int, modules: str) -> None:
    """The starter's program."""
    gc.disable()  # imports leave little garbage, and looking for it takes a sixth of their time
    with contextlib.suppress(Exception):  # the program that needs what failed will fail, in its own log
        for module in modules.split(","):
            importlib.import_module(module)
    gc.collect()
    gc.freeze()  # or the forks' collections would copy every page of objects that they share
    gc.enable()
    Starter(socket.socket(fileno=descriptor)).serve()


class Starter:
    def __init__(self, requests: socket.socket) -> None:
        self._requests = requests
        self._waiting = selectors.PollSelector()
        self._answers: dict[int, socket.socket] = {}  # by pid, until the requester has let go
        self._pidfds: dict[int, int] = {}  # by pid, until the process has ended

    def serve(self) -> NoReturn:
        _set_title([b"turncoat-starter"])
        self._waiting.register(self._requests, selectors.EVENT_READ, self._on_request)
        while True:
            self._waiting.select()[0][0].data()

    def _on_request(self) -> None:
        packet, descriptors, _, _ = socket.recv_fds(self._requests, NUMBER_BYTES, MAX_DESCRIPTORS)
        if not packet:
            os._exit(0)
        request = msgspec.msgpack.decode(os.pread(descriptors[0], int(packet), 0), type=Request)
        os.close(descriptors.pop(0))
        answers = socket.socket(fileno=descriptors.pop(0))

        def become() -> int:
            for sock in (self._requests, answers, *self._answers.values()):
                sock.close()
            for pidfd in self._pidfds.values():
                os.close(pidfd)
            _settle(request, descriptors)
            return _run(*map(os.fsdecode, request.command[2:]))

        try:
            pid = fork(become)
        except OSError:
            pid = None
        for each in descriptors:
            os.close(each)
        if pid is None:
            answers.close()
            return
        if request.leads:
            with contextlib.suppress(OSError):  # here too, so that the group exists before its id is told
                os.setpgid(pid, pid)
        self._answers[pid], self._pidfds[pid] = answers, linux.pidfd_open(pid)
        self._waiting.register(answers, selectors.EVENT_READ, partial(self._on_let_go, pid))
        self._waiting.register(self._pidfds[pid], selectors.EVENT_READ, partial(self._on_exit, pid))
        _tell(answers, pid)

    def _on_let_go(self, pid: int) -> None:
        self._waiting.unregister(self._answers[pid])
        self._answers.pop(pid).close()
        if pid in self._pidfds:
            os.kill(pid, signal.SIGKILL)
        else:
            os.waitpid(pid, 0)

    def _on_exit(self, pid: int) -> None:
        self._waiting.unregister(self._pidfds[pid])
        os.close(self._pidfds.pop(pid))
        if pid not in self._answers:
            os.waitpid(pid, 0)
        elif ended := os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT):
            _tell(self._answers[pid], ended.si_status * (1 if ended.si_code == os.CLD_EXITED else -1))


def _tell(answers: socket.socket, number: int) -> None:
    with contextlib.suppress(ConnectionError):
        answers.send(b"%d" % number)


def _settle(request: Request, descriptors: list[int]) -> None:
    """Give this fork what the request would give a new interpreter."""
    if request.has_rules:  # before it forks a starter, which would start anything for it
        enter(descriptors[-1])
        os.close(descriptors.pop())
        tempfile.tempdir = None
    lowest = max(request.numbers, default=0) + 1
    moved = [fcntl.fcntl(each, fcntl.F_DUPFD, lowest) for each in descriptors]
    for each in descriptors:
        os.close(each)
    for number, each in zip(request.numbers, moved, strict=True):
        os.dup2(each, number)
        os.close(each)
    if request.environment:
        os.environb.clear()
        os.environb.update(request.environment)
    sys.dont_write_bytecode = bool(os.environ.get("PYTHONDONTWRITEBYTECODE"))
    if request.leads:
        os.setpgid(0, 0)
        fork_starter()
    _set_title(request.command)


def fork_starter() -> None:
    """From now on this process has a starter that is its copy. Call it before starting any thread."""
    global own
    ours, requests = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)

    def become() -> None:
        ours.close()
        gc.freeze()  # collecting this garbage would close numbers that a fork has given to other files
        Starter(requests).serve()

    pids[ours] = fork(become)
    requests.close()
    own = ours


def _run(flag: str, what: str, *arguments: str) -> int:
    """The program's exit code."""
    sys.argv = [what, *arguments]
    try:
        if flag == "-c":
            exec(what, {"__name__": "__main__"})
        else:
            sys.modules.pop(what, None)
            runpy.run_module(what, run_name="__main__", alter_sys=True)
    except SystemExit as exit_:
        if isinstance(exit_.code, int | None):
            return exit_.code or 0
        print(exit_.code, file=sys.stderr)
        return 1
    finally:
        with contextlib.suppress(OSError, ValueError):
            sys.stdout.flush()
    return 0


@cache
def _place_of_arguments() -> list[int]:
    """A fork has the same, and may be unable to ask."""
    return [*map(int, Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[_ARGUMENTS])]


def _set_title(command: Sequence[bytes]) -> None:
    """Have `ps` show this command, by writing over the arguments, of which Python keeps a copy."""
    start, end = _place_of_arguments()
    if start:
        ctypes.memmove(start, b"\0".join(command)[: end - start - 1].ljust(end - start, b"\0"), end - start)
