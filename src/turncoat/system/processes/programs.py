"""Starts this package's programs: in milliseconds by a starter (starter.py), or else in a new interpreter."""

import contextlib
import errno
import os
import select
import signal
import socket
import subprocess
import sys
import threading
import time
import weakref
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import NamedTuple, TypeVar

import msgspec

from turncoat.system import linux
from turncoat.system.family import VANISH_POLL_S, VANISH_S, is_paused
from turncoat.system.files import write_all
from turncoat.system.labels import ADDRESS_VARIABLE, Labeller, with_library
from turncoat.system.processes import starter as starters
from turncoat.system.processes.children import spawn
from turncoat.system.processes.starter import Request
from turncoat.system.sandbox import Sandbox, landlock_version
from turncoat.system.stopwatch import Stopwatch

T = TypeVar("T")

TITLE_BYTES = 2048  # of a command, that `ps` can show
RESTART_S = 0.2
PAUSE_S = 2.0  # after which a starter is woken, or killed if it can be replaced
UNPINNED = "TURNCOAT_UNPINNED_NUMPY"  # in the environment of a process that a starter's NumPy would not suit
PRINTS_ANYTHING = {"PYTHONIOENCODING": "utf-8:backslashreplace"}

_unawaited: "list[subprocess.Popen[bytes]]" = []


def module_command(module: str, **flags: object) -> list[str]:
    """Run one of our modules, safe from files in the current folder that are named like a library."""
    given = [f"--{flag}={value}" for flag, value in flags.items() if value is not None]
    return [sys.executable, "-P", "-m", module, *given]


def call_command(function: Callable[..., object], *literals: object) -> list[str]:
    """Likewise for one of our functions."""
    name = function.__name__
    return [sys.executable, "-P", "-c", f"from {function.__module__} import {name}; {name}(*{literals!a})"]


class _Starter(NamedTuple):
    requests: socket.socket
    replaceable: int  # its pid, if it may be killed

    @property
    def pid(self) -> int:
        return self.replaceable or starters.pids.get(self.requests, 0)

    def is_paused(self) -> bool:
        return bool(self.pid) and is_paused(self.pid)

    def end_pause(self) -> None:
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.kill(self.pid, signal.SIGKILL if self.replaceable else signal.SIGCONT)


class Process:
    """A started program. Its pid is its own until `wait` returns."""

    def __init__(
        self, pid: int, source: "subprocess.Popen[bytes] | socket.socket", starter: "_Starter | None" = None
    ) -> None:
        self.pid = pid
        self._source, self._starter = source, starter
        self._code: int | None = None
        self.on_end: Callable[[], object] = lambda: None

    def send_signal(self, number: int) -> None:
        if self._code is None:
            with contextlib.suppress(ProcessLookupError):  # it was lost with its starter
                os.kill(self.pid, number)

    def await_exit(self) -> None:
        if isinstance(self._source, socket.socket):
            _answer(self._source, self._starter, socket.MSG_PEEK)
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
        return is_paused(self.pid) or bool(self._starter and self._starter.is_paused())

    def let_go(self) -> None:
        """A starter then kills it, once no fork of this process holds it either."""
        if isinstance(self._source, socket.socket):
            self._source.close()

    def end(self) -> int | None:
        """Kill it, and `wait`. None if it does not go, as when it waits for a disk that hangs."""
        self.send_signal(signal.SIGKILL)
        stopwatch = Stopwatch()
        while self._code is None and not self.has_ended():
            if (waited_s := stopwatch.read()) > VANISH_S:
                self._code = -signal.SIGKILL
                self.let_go()
                self.on_end()
                return None
            if waited_s > PAUSE_S and self._starter and self._starter.is_paused():
                self._starter.end_pause()
            time.sleep(min(VANISH_POLL_S, waited_s))
        return self.wait()

    def wait(self) -> int:
        """The exit code, or minus the signal that ended it."""
        if not isinstance(self._source, socket.socket):
            self._code = self._source.wait() if self._code is None else self._code
        elif self._code is None:
            with self._source:
                self._code = int(_answer(self._source, self._starter) or -signal.SIGKILL)
        self.on_end()
        return self._code


def keep_warm(module: str, env: Mapping[str, str]) -> None:
    """From now on this process has a starter, which has imported this module."""
    starters.own, _ = _supervised_starter(module, env)  # at exit its thread may be frozen with the lock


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
                    starters.pids[ours] = latest[0].pid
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
    command = [*call_command(starters.serve, requests.fileno(), modules), " " * TITLE_BYTES]
    return spawn(command, stdin=subprocess.DEVNULL, pass_fds=[requests.fileno()], env=env, process_group=0)


def start_program(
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
    """Start a `module_command` or a `call_command`. Without a starter it starts `cold`.

    The process dies with this one, and the caller must keep its handle. One that `leads` has its own
    process group. A call waits while the starter is still importing. What is `handed` to the process
    passes through no file on a disk, and not through the starter's memory. A `starter` takes the place
    of this process's own.
    """
    labeller: Labeller | None = None

    def served(process: Process) -> Process:
        if labeller:
            labeller.on_start(process.pid)
        process.on_end = weakref.finalize(process, serving.pop_all().close)
        return process

    with contextlib.ExitStack() as held, contextlib.ExitStack() as serving:
        rules, stdin, env = None, None, {**(env or os.environ), **PRINTS_ANYTHING}
        if sandbox and landlock_version():
            sandbox = serving.enter_context(sandbox.for_a_process())
            rules = held.enter_context(sandbox.rules(outputs))
            labeller = serving.enter_context(contextlib.closing(Labeller(sandbox.may_label)))
            env = with_library(env) | sandbox.environment() | {ADDRESS_VARIABLE: labeller.address}
        if handed:
            stdin = held.enter_context(os.fdopen(linux.memory_file("turncoat-handed"), "w+b")).fileno()
            write_all(stdin, memoryview(handed))
        if (starter := starter or starters.own) and not cold and UNPINNED not in env:
            files = {number: number for number in pass_fds} | ({} if stdin is None else {0: stdin})
            files |= {1: outputs[0], 2: outputs[1]}
            # A forked starter may have died, and a process with threads cannot fork another.
            if process := ask_starter(starter, command, env, files, leads, rules):
                return served(process)
        options = {
            "stdout": outputs[0],
            "stderr": outputs[1],
            "pass_fds": pass_fds,
            "process_group": 0 if leads else None,
        }
        stdin = subprocess.DEVNULL if stdin is None else stdin
        started = spawn(command, rules, stdin=stdin, env=env, **options)
        return served(Process(started.pid, started))


def take_handed(kind: type[T]) -> T:
    """What `start_program` handed to this process, as MessagePack. Its children then find nothing there."""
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

    With its `pid`, a starter that stays paused is killed. Any other is woken.
    """
    environment = {os.fsencode(name): os.fsencode(value) for name, value in env.items()}
    request = Request(list(map(os.fsencode, command)), environment, list(files), leads, rules is not None)
    answers, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    descriptors = [theirs.fileno(), *files.values(), *([] if rules is None else [rules])]
    try:
        with theirs, os.fdopen(linux.memory_file("turncoat-request"), "rb") as file:
            write_all(file.fileno(), data := memoryview(msgspec.msgpack.encode(request)))
            socket.send_fds(starter, [b"%d" % len(data)], [file.fileno(), *descriptors])
    except ConnectionError:
        answers.close()
        return None
    if not (forked := _answer(answers, asked := _Starter(starter, pid))):
        answers.close()
        raise OSError(errno.ECHILD, "the starter could not fork")
    return Process(int(forked), answers, asked)


def _answer(answers: socket.socket, starter: _Starter | None, flags: int = 0) -> bytes:
    (waiting := select.poll()).register(answers, select.POLLIN)
    was_paused = False
    while starter and not waiting.poll(1000 * PAUSE_S / 2):
        if (paused := starter.is_paused()) and was_paused:
            starter.end_pause()
        was_paused = paused
    return answers.recv(starters.NUMBER_BYTES, flags)
