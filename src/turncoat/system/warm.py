"""Starts this package's programs in milliseconds, by forking a *starter* that has imported them.

Importing takes a host 0.7 s and PyTorch 2.5 s, which is more than all the steps of a small job. The
starter never runs a researcher's code or reads a secret, so each of its forks is as clean as a new
interpreter. A fork that leads a process group first forks a starter of its own, which keeps whatever
it starts among its descendants. Every process dies with its parent.

A request is one packet with descriptors, the first of which is for the answers: the pid, and later the
exit code. The process is not reaped until that socket closes, so its pid cannot be taken by another.
"""

import contextlib
import ctypes
import errno
import fcntl
import gc
import importlib
import os
import runpy
import select
import selectors
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import NoReturn, TypeVar

import msgspec

from turncoat.system import processes
from turncoat.system.family import is_paused
from turncoat.system.files import write_all
from turncoat.system.sandbox import Sandbox, enter, landlock_version

T = TypeVar("T")

MAX_REQUEST_BYTES = 1 << 17
MAX_DESCRIPTORS = 64
TITLE_BYTES = 2048  # of a command, that `ps` can show
RESTART_S = 0.2
PAUSE_S = 2.0  # after which a starter that can be replaced is killed
UNPINNED = "TURNCOAT_UNPINNED_NUMPY"  # in the environment of a process that a starter's NumPy would not suit
PRINTS_ANYTHING = {"PYTHONIOENCODING": "utf-8:backslashreplace"}
_ARGUMENTS = slice(
    45, 47
)  # their first and last address, among the fields after the name in proc_pid_stat(5)

_starter: socket.socket | None = None
_unawaited: "list[subprocess.Popen[bytes]]" = []


class _Request(msgspec.Struct, array_like=True):
    command: list[bytes]
    environment: dict[bytes, bytes]
    numbers: list[int]  # that the descriptors get
    leads: bool
    has_rules: bool  # of a sandbox, as the last descriptor


class Process:
    """A started program. Its pid is its own until `wait` returns."""

    def __init__(self, pid: int, source: "subprocess.Popen[bytes] | socket.socket", starter: int = 0) -> None:
        self.pid = pid
        self._source, self._starter = source, starter
        self._code: int | None = None

    def send_signal(self, number: int) -> None:
        if self._code is None:
            with contextlib.suppress(ProcessLookupError):  # it was lost with its starter
                os.kill(self.pid, number)

    def await_exit(self) -> None:
        if isinstance(self._source, socket.socket):
            self._source.recv(1, socket.MSG_PEEK)
        else:
            os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOWAIT)

    def has_ended(self) -> bool:
        if not isinstance(self._source, socket.socket):
            self._code = self._source.poll()
            return self._code is not None
        (answers := select.poll()).register(self._source, select.POLLIN)
        return bool(answers.poll(0))

    def is_paused(self) -> bool:
        """Or its starter is, which may answer its calls to files."""
        return is_paused(self.pid) or bool(self._starter and is_paused(self._starter))

    def let_go(self) -> None:
        """A starter then kills it, once no fork of this process holds it either."""
        if isinstance(self._source, socket.socket):
            self._source.close()

    def wait(self) -> int:
        """The exit code, or minus the signal that ended it."""
        if not isinstance(self._source, socket.socket):
            self._code = self._source.wait()
        elif self._code is None:
            with self._source:
                self._code = int(_answer(self._source, self._starter) or -signal.SIGKILL)
        return self._code


def keep_warm(module: str, env: Mapping[str, str]) -> None:
    """From now on this process has a starter, which has imported this module."""
    global _starter
    _starter, _ = _supervised_starter(module, env)  # at exit its thread may be frozen with the lock


@contextlib.contextmanager
def kept_starter(modules: str, env: Mapping[str, str]) -> Iterator[socket.socket]:
    """A starter that ends with the block."""
    ours, end = _supervised_starter(modules, env)
    try:
        yield ours
    finally:
        end()


def _supervised_starter(modules: str, env: Mapping[str, str]) -> tuple[socket.socket, Callable[[], None]]:
    """The socket of a starter, which is started again whenever it dies, and what ends it."""
    ours, requests = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    is_over, starting = threading.Event(), threading.Lock()
    latest: list[subprocess.Popen[bytes]] = []

    def supervise() -> None:
        while True:
            with contextlib.suppress(OSError):
                with starting:
                    if is_over.is_set():
                        return
                    latest[:] = [_start(requests, modules, {**env, **PRINTS_ANYTHING})]
                latest[0].wait()
            time.sleep(RESTART_S)

    def end() -> None:
        with starting, ours, requests:
            is_over.set()
            for process in latest:
                process.kill()
                process.wait()

    threading.Thread(target=supervise, name="starter", daemon=True).start()
    return ours, end


def new_starter(modules: str, env: Mapping[str, str]) -> tuple[socket.socket, int]:
    """Its socket and pid. It imports these modules, which commas separate, and is not started again."""
    ours, requests = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    with requests:
        _unawaited.append(started := _start(requests, modules, env))
    return ours, started.pid


def _start(requests: socket.socket, modules: str, env: Mapping[str, str]) -> "subprocess.Popen[bytes]":
    program = f"from {__name__} import serve; serve({requests.fileno()}, {modules!r})"
    command = [sys.executable, "-P", "-c", program, " " * TITLE_BYTES]
    return processes.spawn(
        command, stdin=subprocess.DEVNULL, pass_fds=[requests.fileno()], env=env, process_group=0
    )


def spawn(
    command: Sequence[str],
    outputs: Sequence[int] = (1, 2),
    pass_fds: Sequence[int] = (),
    env: Mapping[str, str] | None = None,
    leads: bool = False,
    cold: bool = False,
    sandbox: Sandbox | None = None,
    handed: bytes = b"",
    starter: socket.socket | None = None,
) -> Process:
    """Start `python -P -m MODULE ...` or `python -P -c PROGRAM`. Without a starter it starts `cold`.

    The process dies with this one, and the caller must keep its handle. One that `leads` has its own
    process group. A call waits while the starter is still importing. What is `handed` to the process
    passes through no file on a disk, and not through the starter's memory. A `starter` takes the place
    of this process's own.
    """
    with contextlib.ExitStack() as held:
        rules, stdin, env = None, None, {**(env or os.environ), **PRINTS_ANYTHING}
        if sandbox and landlock_version():
            rules = held.enter_context(sandbox.rules(outputs))
            env |= sandbox.environment()
        if handed:
            stdin = held.enter_context(os.fdopen(os.memfd_create("turncoat-handed"), "w+b")).fileno()
            write_all(stdin, memoryview(handed))
        if (starter := starter or _starter) and not cold and UNPINNED not in env:
            files = {number: number for number in pass_fds} | ({} if stdin is None else {0: stdin})
            files |= {1: outputs[0], 2: outputs[1]}
            # A forked starter may have died, and a process with threads cannot fork another.
            if process := ask_starter(starter, command, env, files, leads, rules):
                return process
        options = {
            "stdout": outputs[0],
            "stderr": outputs[1],
            "pass_fds": pass_fds,
            "process_group": 0 if leads else None,
        }
        stdin = subprocess.DEVNULL if stdin is None else stdin
        started = processes.spawn(command, rules, stdin=stdin, env=env, **options)
        return Process(started.pid, started)


def take_handed(kind: type[T]) -> T:
    """What `spawn` was handed for this process, as MessagePack. Its children then find nothing there."""
    data = os.pread(0, os.fstat(0).st_size, 0)
    os.ftruncate(0, 0)
    return msgspec.msgpack.decode(data, type=kind)


def ask_starter(
    starter: socket.socket,
    command: Sequence[str],
    env: Mapping[str, str],
    files: Mapping[int, int],
    leads: bool = False,
    rules: int | None = None,
    pid: int = 0,
) -> Process | None:
    """None if it has gone. `files` are descriptors, by the numbers that they get.

    With its `pid`, a starter that stays paused is killed.
    """
    environment = {os.fsencode(name): os.fsencode(value) for name, value in env.items()}
    request = _Request(list(map(os.fsencode, command)), environment, list(files), leads, rules is not None)
    answers, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    descriptors = [theirs.fileno(), *files.values(), *([] if rules is None else [rules])]
    try:
        with theirs:
            socket.send_fds(starter, [msgspec.msgpack.encode(request)], descriptors)
    except ConnectionError:
        answers.close()
        return None
    if not (forked := _answer(answers, pid)):
        answers.close()
        raise OSError(errno.ECHILD, "the starter could not fork")
    return Process(int(forked), answers, pid)


def _answer(answers: socket.socket, starter: int) -> bytes:
    (waiting := select.poll()).register(answers, select.POLLIN)
    was_paused = False
    while starter and not waiting.poll(1000 * PAUSE_S / 2):
        if (paused := is_paused(starter)) and was_paused:
            os.kill(starter, signal.SIGKILL)
        was_paused = paused
    return answers.recv(32)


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
        packet, descriptors, _, _ = socket.recv_fds(self._requests, MAX_REQUEST_BYTES, MAX_DESCRIPTORS)
        if not packet:
            os._exit(0)
        request, starter = msgspec.msgpack.decode(packet, type=_Request), os.getpid()
        answers = socket.socket(fileno=descriptors.pop(0))
        try:
            pid = os.fork()
        except OSError:
            pid = None
        if pid == 0:
            for sock in (self._requests, answers, *self._answers.values()):
                sock.close()
            for pidfd in self._pidfds.values():
                os.close(pidfd)
            _become(request, descriptors, starter)
        for each in descriptors:
            os.close(each)
        if pid is None:
            answers.close()
            return
        if request.leads:
            with contextlib.suppress(OSError):  # here too, so that the group exists before its id is told
                os.setpgid(pid, pid)
        self._answers[pid], self._pidfds[pid] = answers, os.pidfd_open(pid)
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


def _become(request: _Request, descriptors: list[int], starter: int) -> NoReturn:
    code = 1
    try:
        if request.has_rules:  # before it forks a starter, which would start anything for it
            enter(descriptors[-1])
            os.close(descriptors.pop())
            tempfile.tempdir = None
        processes.die_with_parent(starter)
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
        _run(*map(os.fsdecode, request.command[2:]))
        code = 0
    except SystemExit as exit_:
        if isinstance(exit_.code, str):
            print(exit_.code, file=sys.stderr)
        else:
            code = exit_.code or 0
    except BaseException:
        traceback.print_exc()
    finally:
        with contextlib.suppress(OSError, ValueError):
            sys.stdout.flush()
        os._exit(code)


def fork_starter() -> None:
    """From now on this process has a starter that is its copy. Call it before starting any thread."""
    global _starter
    ours, requests = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    parent = os.getpid()
    if os.fork() == 0:
        processes.die_with_parent(parent)
        ours.close()
        gc.freeze()  # collecting this garbage would close numbers that a fork has given to other files
        Starter(requests).serve()
    requests.close()
    _starter = ours


def _run(flag: str, what: str, *arguments: str) -> None:
    sys.argv = [what, *arguments]
    if flag == "-c":
        exec(what, {"__name__": "__main__"})
    else:
        sys.modules.pop(what, None)
        runpy.run_module(what, run_name="__main__", alter_sys=True)


def _set_title(command: Sequence[bytes]) -> None:
    """Have `ps` show this command, by writing over the arguments, of which Python keeps a copy."""
    fields = Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()
    start, end = map(int, fields[_ARGUMENTS])
    if start:
        ctypes.memmove(start, b"\0".join(command)[: end - start - 1].ljust(end - start, b"\0"), end - start)
