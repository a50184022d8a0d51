"""Runs a model, a loss or a data plug-in in a fork, so that nothing which it sets reaches the caller.

Otherwise it is as if the caller had done the work: the fork draws what the caller would, its errors are
raised here, and if it dies, so does the caller. Its answer is MessagePack, with the arrays as .npy beside it.
"""

import os
import signal
import sys
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from typing import IO, Any, Generic, NoReturn, TypeVar

import msgspec
import numpy as np

from turncoat.system import linux
from turncoat.system.failures import Failure
from turncoat.system.processes import fork
from turncoat.system.stopwatch import TICK_S
from turncoat.training.randomness import get_states, set_states

T = TypeVar("T")

_AWAITED = {signal.SIGCHLD, signal.SIGALRM}


def in_fork(work: Callable[[], T], kind: Any = None, kills: int = 0) -> T:
    """The result of `work`, whose type is `kind`. It begins again after so many `kills` from outside."""
    with closing(_Fork(work, kind)) as forked:
        if not (kills and forked.wait() == -signal.SIGKILL):
            return forked.result()
    return in_fork(work, kind, kills - 1)


class Forks(ExitStack):
    """Each begins as this process is at that moment. Those that nobody has waited for end with the block."""

    def __init__(self, side_by_side: bool) -> None:
        super().__init__()
        self.side_by_side = side_by_side

    def start(self, work: Callable[[], T], kind: Any = None) -> Callable[[], T]:
        """What gives the result or raises the error, as `in_fork` would."""
        forked = self.enter_context(closing(_Fork(work, kind)))
        if not self.side_by_side:
            forked.wait()
        return forked.result


class _Fork(Generic[T]):
    def __init__(self, work: Callable[[], T], kind: Any) -> None:
        self._kind, self._answer, self._arrays = kind, _memory(), _memory()
        self._code: int | None = None
        _flush()
        drawn = get_states()

        def become() -> None:
            set_states(drawn)  # a fork seeds Python's generator anew
            _answer(work, self._answer, self._arrays)

        self._pid = fork(become)

    def wait(self) -> int:
        """Its exit code. SIGALRM ends a process that hangs and has it say where, so it is passed on."""
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, _AWAITED)
        try:
            while self._code is None:
                if (ended := os.waitpid(self._pid, os.WNOHANG))[0]:
                    self._code = os.waitstatus_to_exitcode(ended[1])
                elif (heard := signal.sigtimedwait(_AWAITED, TICK_S)) and heard.si_signo == signal.SIGALRM:
                    os.kill(self._pid, signal.SIGALRM)
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        return self._code

    def result(self) -> T:
        code = self.wait()
        self._answer.seek(0), self._arrays.seek(0)
        if code or not (said := self._answer.read()):
            _die(code)
        result, failure = msgspec.msgpack.decode(said, ext_hook=lambda *_: np.load(self._arrays))
        if failure:
            raise msgspec.convert(failure, Failure).exception((MemoryError,))
        converted: T = msgspec.convert(result, self._kind, dec_hook=lambda _, array: array)
        return converted

    def close(self) -> None:
        with self._answer, self._arrays:
            if self._code is None:
                os.kill(self._pid, signal.SIGKILL)
                os.waitpid(self._pid, 0)


def _memory() -> IO[bytes]:
    return os.fdopen(linux.memory_file("turncoat-forked"), "w+b", buffering=0)


def _flush() -> None:
    with suppress(OSError, ValueError):
        sys.stdout.flush(), sys.stderr.flush()


def _answer(work: Callable[[], object], answer: IO[bytes], arrays: IO[bytes]) -> None:
    def set_aside(array: np.ndarray) -> msgspec.msgpack.Ext:
        np.save(arrays, array, allow_pickle=False)
        return msgspec.msgpack.Ext(0, b"")

    try:
        said = msgspec.msgpack.encode((work(), None), enc_hook=set_aside)
    except BaseException as error:
        said = msgspec.msgpack.encode((None, Failure.of(error, (MemoryError,))))
    _flush()
    answer.write(said)


def _die(code: int) -> NoReturn:
    if code < 0:
        with suppress(OSError):  # SIGKILL has no handler
            signal.signal(-code, signal.SIG_DFL)
        signal.raise_signal(-code)
    os._exit(code)
