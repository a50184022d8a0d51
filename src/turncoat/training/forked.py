"""Runs a model, a loss or a data plug-in in a fork, so that nothing which it sets reaches the caller.

Otherwise it is as if the caller had done the work: the fork draws what the caller would, its errors are
raised here, and if it dies, so does the caller. Its answer is MessagePack, with the arrays as .npy beside it.
"""

import os
import signal
import sys
from collections.abc import Callable
from contextlib import suppress
from typing import IO, Any, NoReturn, TypeVar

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
    with _memory() as answer, _memory() as arrays:
        _flush()
        drawn, mask = get_states(), signal.pthread_sigmask(signal.SIG_BLOCK, _AWAITED)

        def become() -> None:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)
            set_states(drawn)  # a fork seeds Python's generator anew
            _answer(work, answer, arrays)

        try:
            code = _exit_code(fork(become))
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        if kills and code == -signal.SIGKILL:
            return in_fork(work, kind, kills - 1)
        answer.seek(0), arrays.seek(0)
        if code or not (said := answer.read()):
            _die(code)
        result, failure = msgspec.msgpack.decode(said, ext_hook=lambda *_: np.load(arrays))
    if failure:
        raise msgspec.convert(failure, Failure).exception((MemoryError,))
    converted: T = msgspec.convert(result, kind, dec_hook=lambda _, array: array)
    return converted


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


def _exit_code(pid: int) -> int:
    """SIGALRM ends a process that hangs and has it say where, so it is passed on."""
    try:
        while not (ended := os.waitpid(pid, os.WNOHANG))[0]:
            if (heard := signal.sigtimedwait(_AWAITED, TICK_S)) and heard.si_signo == signal.SIGALRM:
                os.kill(pid, signal.SIGALRM)
    except BaseException:
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
        raise
    return os.waitstatus_to_exitcode(ended[1])


def _die(code: int) -> NoReturn:
    if code < 0:
        with suppress(OSError):  # SIGKILL has no handler
            signal.signal(-code, signal.SIG_DFL)
        signal.raise_signal(-code)
    os._exit(code)
