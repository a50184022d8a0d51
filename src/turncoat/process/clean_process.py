"""Calls a function of this package in a clean process.

Bits depend on settings that PyTorch reads when it is first imported, and a plug-in may hang or crash.
So whatever computes gradients outside a cluster runs in a fresh interpreter, and its caller may be a
notebook or a threaded server. Arguments and results travel as MessagePack, typed by the function's
annotations. The process dies with its caller.
"""

import contextlib
import faulthandler
import gc
import importlib
import io
import os
import signal
import socket
import sys
from collections.abc import Callable, Collection, Iterator
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, Self, TypeVar, get_type_hints

import msgspec

from turncoat.process.output import Output
from turncoat.system import linux, watchdog
from turncoat.system.failures import Failure, carried
from turncoat.system.hangs import hang_limit_s
from turncoat.system.pauses import Waker
from turncoat.system.processes.programs import call_command, start_program
from turncoat.system.sandbox import Sandbox
from turncoat.system.stopwatch import TICK_S
from turncoat.system.watchdog import Watchdog
from turncoat.training.arithmetic import pin, worker_environment

T = TypeVar("T")

STOP_GRACE_S = 20.0
KILLED_TRIES = 3
PART_BYTES = 1 << 30  # of an argument or a result, since MessagePack holds less than 4 GiB in one
MAX_LAST_WORDS_BYTES = 16_000
COLLECTION_THRESHOLDS = 700, 10, 100  # full ones would take a sixth of the time to import PyTorch

_NEWS = "message", "wait"  # what may come before an answer

_caller: Connection | None = None  # these two are set in a clean process
_last_words: int | None = None
_watching = True
hearers_of_waits: list[Callable[[str], None]] = []  # each is told again and again, for as long as one lasts


@carried("machine")
class CannotReproduce(Exception):
    """This machine's arithmetic is not the run's, which says nothing against the run."""


@carried("turncoat")
class Crashed(Exception):
    """A computing process hung, died, or met a bug."""


@carried("experiment")
class Hung(Crashed):
    """It ran for longer than its limit, so another try is of no use."""


@carried("machine")
class Killed(Crashed):
    """From outside, or for a disk that hangs. That says nothing against what it computed."""


@carried("machine")
class HeldUp(Killed):
    """For a disk that hangs, which may also keep it from ending."""


def watch_only_if(has_plugins: bool) -> None:
    """Our own code is given all the time it needs: a large step on a small computer is slow, not hung."""
    global _watching
    _watching = has_plugins


def watched(times: float = 1.0) -> contextlib.AbstractContextManager[None]:
    """In a clean process or its forks: die, leaving a traceback, if the block hangs.

    It is for a researcher's code that runs in this process. One in a process of its own has its own clock.
    """
    return (
        watchdog.own.limit(times * hang_limit_s()) if watchdog.own and _watching else contextlib.nullcontext()
    )


def unwatched() -> contextlib.AbstractContextManager[None]:
    """For our own long work inside a watched block."""
    return watched(0)


def tell(message: object) -> None:
    """In a clean process: pass a message to the caller's `hear`."""
    if _caller is not None:
        _caller.send_bytes(_encode(("message", message)))


@contextlib.contextmanager
def busy_with(task: str) -> Iterator[None]:
    """In a clean process: say what its caller waits for."""

    def say(words: str) -> None:
        if _caller is not None and not _caller.closed:
            _caller.send_bytes(_encode(("wait", words)))

    say(task)
    try:
        yield
    finally:
        say("")


def death(code: int, last_words: int | None = None, verdict: str = "") -> Crashed:
    """The end of a clean process, or in one of those the end of a fork, with the traceback that it left."""
    if code == -signal.SIGALRM:
        reason = f"a computation {verdict or 'hung'}"
    else:
        reason = f"a computing process ended with {f'signal {-code}' if code < 0 else f'exit code {code}'}"
    file = last_words or _last_words
    words = b"" if file is None else os.pread(file, MAX_LAST_WORDS_BYTES, 0)
    kind = {-signal.SIGALRM: Hung, -signal.SIGKILL: Killed, -signal.SIGTERM: Killed}.get(code, Crashed)
    return kind(f"{reason}\n{words.decode(errors='replace')}".strip())


def held_up(watch: Watchdog) -> Killed:
    return HeldUp(f"a computation {watch.verdict}")


class CleanProcess:
    """A clean process that answers one call at a time. It is killed if, during a call, it `must_end`.

    `flaws` are those of the run that it computes for.
    """

    def __init__(
        self,
        sandbox: Sandbox | None = None,
        must_end: Callable[[], bool] = lambda: False,
        flaws: Collection[str] = (),
    ) -> None:
        self._must_end, self._task = must_end, ""
        mine, theirs = socket.socketpair()
        self._last_words = os.fdopen(linux.memory_file("turncoat-last-words"), "rb")
        self._outputs = [Output(partial(_pass_on, number)) for number in (1, 2)]
        with theirs, os.fdopen(linux.memory_file("turncoat-watchdog"), "rb") as page:
            self._watchdog = Watchdog(page.fileno())
            files = (theirs.fileno(), self._last_words.fileno(), page.fileno())
            self._process = start_program(
                call_command(serve, *files),
                [output.descriptor for output in self._outputs],
                pass_fds=files,
                env={**worker_environment(flaws), "PYTHONDONTWRITEBYTECODE": "1"},
                sandbox=sandbox,
            )
        self._connection, self._waker = Connection(mine.detach()), Waker(self._process.pid)
        self.is_gone = False  # once it is closed, unless a disk that hangs keeps it

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def call(
        self, function: Callable[..., T], *arguments: object, hear: Callable[[Any], None] | None = None
    ) -> T:
        """On Ctrl-C the process gets SIGTERM and a moment to finish, and the interrupt is passed on."""
        try:
            with contextlib.suppress(ConnectionError):  # reading then tells how it died
                call = function.__module__, function.__name__, list(map(_in_parts, arguments))
                self._connection.send_bytes(_encode(call))
            while (answer := self._receive())[0] in _NEWS:
                if answer[0] == "wait":
                    self._task = answer[1]
                elif hear is not None:
                    hear(answer[1])
        except KeyboardInterrupt:
            self._process.send_signal(signal.SIGTERM)
            with contextlib.suppress(Crashed):
                while self._connection.poll(STOP_GRACE_S) and self._receive()[0] in _NEWS:
                    pass
            raise
        finally:
            for output in self._outputs:
                output.flush()
        if answer[0] == "failure":
            raise msgspec.convert(answer[1], Failure).exception()
        result: T = _convert(answer[1], get_type_hints(function)["return"])
        return result

    @property
    def pid(self) -> int:
        return self._process.pid

    def kill(self) -> None:
        """From any thread: make the current call fail."""
        self._process.send_signal(signal.SIGKILL)

    def close(self) -> None:
        self._waker.close()
        self.is_gone = self._process.end() is not None
        self._connection.close()
        self._last_words.close()
        for output in self._outputs:
            output.close()

    def _receive(self) -> Any:
        while not self._connection.poll(TICK_S):
            self._watchdog.look(self._process.pid)
            if self._watchdog.is_held_up:
                raise held_up(self._watchdog)
            for hear in hearers_of_waits if self._task else ():
                hear(self._task)
            if self._must_end():
                self.kill()
        try:
            return msgspec.msgpack.decode(self._connection.recv_bytes())
        except (EOFError, ConnectionError):
            raise death(self._process.wait(), self._last_words.fileno(), self._watchdog.verdict) from None


def _pass_on(descriptor: int, data: bytes) -> None:
    if (sys.__stdout__, sys.__stderr__)[
        descriptor - 1
    ]:  # else it was closed, and the number is another file's
        with os.fdopen(descriptor, "wb", closefd=False) as file:
            file.write(data)


def run_apart(
    function: Callable[..., T],
    *arguments: object,
    hear: Callable[[Any], None] | None = None,
    flaws: Collection[str] = (),
) -> T:
    with CleanProcess(flaws=flaws) as process:
        return process.call(function, *arguments, hear=hear)


def despite_kills(work: Callable[[], T]) -> T:
    """Begin the work again whenever one of its clean processes is killed from outside.

    That is not safe while plug-ins can change their own files: one might read back half of a cache.
    """
    for _ in range(KILLED_TRIES - 1):
        try:
            return work()
        except HeldUp:
            raise
        except Killed:
            pass
    return work()


def serve(channel: int, last_words: int, page: int) -> None:
    """The clean process."""
    global _caller, _last_words
    _last_words, watchdog.own = last_words, Watchdog(page)
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(line_buffering=True)  # it may lead to a terminal
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the caller decides what Ctrl-C means
    faulthandler.enable(last_words)
    faulthandler.register(signal.SIGALRM, last_words, chain=True)
    pin()
    gc.set_threshold(*COLLECTION_THRESHOLDS)
    os.set_inheritable(channel, False)
    _caller = Connection(channel)
    os.register_at_fork(after_in_child=_caller.close)
    with contextlib.suppress(EOFError, ConnectionError):  # the caller has died, and our signal is on its way
        while True:
            _caller.send_bytes(_answer(*msgspec.msgpack.decode(_caller.recv_bytes())))


def _answer(module: str, name: str, arguments: list[object]) -> bytes:
    try:
        function = getattr(importlib.import_module(module), name)
        kinds = get_type_hints(function).values()
        return _encode(("result", _in_parts(function(*map(_convert, arguments, kinds)))))
    except (Exception, SystemExit) as error:
        return _encode(("failure", Failure.of(error)))
    finally:
        sys.stdout.flush()


def _encode(value: object) -> bytes:
    return msgspec.msgpack.encode(value, enc_hook=_plain)


def _in_parts(value: object) -> object:
    if not isinstance(value, bytes | memoryview) or memoryview(value).nbytes <= PART_BYTES:
        return value
    data = memoryview(value).cast("B")
    return [data[at : at + PART_BYTES] for at in range(0, len(data), PART_BYTES)]


def _plain(value: Any) -> object:
    """Of a path, or of NumPy's or PyTorch's numbers. A path is whole, since a plug-in may change folders."""
    return os.fsencode(value.absolute()) if isinstance(value, Path) else value.tolist()


def _convert(value: object, kind: Any) -> Any:
    if kind is bytes and isinstance(value, list):
        return b"".join(value)
    return msgspec.convert(value, kind, dec_hook=lambda _, path: Path(os.fsdecode(path)))
