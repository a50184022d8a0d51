"""Forked processes that run batches of small jobs.

They inherit the caller's memory, so a job names its data rather than carrying it, and large results
go to arrays made by `shared` before the fork. A batch is sent to all of them, and each takes the next
job that nobody has taken. Nothing here has a name in the file system, and the processes die with
their parent, so a crash leaves nothing behind. Make a pool before starting any thread.

Between the caller and them stands their *founder*, which loads what only they may hold: the model.
"""

import fcntl
import gc
import math
import mmap
import os
import signal
import socket
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from multiprocessing.connection import Connection, wait
from typing import Any, Generic, NamedTuple, Self, TypeVar, get_type_hints

import msgspec
import numpy as np
from numpy.typing import DTypeLike, NDArray

from turncoat.process.clean_process import Crashed, death, held_up, watched
from turncoat.system import linux, watchdog
from turncoat.system.failures import Failure
from turncoat.system.processes import fork
from turncoat.system.stopwatch import TICK_S
from turncoat.system.watchdog import Watchdog
from turncoat.training.forked import in_fork

J = TypeVar("J")
R = TypeVar("R")

MIN_PROCESSES = 2  # a second opinion must come from another process

_UNREAPED = 256  # in place of an exit code
MAP_NORESERVE = 0x4000  # of mmap(2): without it, Linux refuses a mapping larger than its memory


def shared(shape: tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
    """Zeros that later forks share. Only the pages that are touched take memory."""
    memory = mmap.mmap(-1, math.prod(shape) * np.dtype(dtype).itemsize, mmap.MAP_SHARED | MAP_NORESERVE)
    return np.frombuffer(memory, dtype).reshape(shape)


class Done(NamedTuple, Generic[R]):
    result: R
    process: int


class _Batch(msgspec.Struct, array_like=True):
    function: int
    jobs: list[msgspec.Raw]
    mine: list[int] | None  # None: take whichever is next


class _Answer(msgspec.Struct, array_like=True):
    results: list[tuple[int, msgspec.Raw]]
    failure: Failure | None


class ForkPool:
    """Each of `functions` has one annotated argument and an annotated result.

    A *spare* process gets only the jobs that are meant for it, and has each made by a new fork.
    """

    def __init__(
        self,
        functions: Sequence[Callable[[Any], Any]],
        cores: int,
        load: Callable[[], object] = object,
        has_spare: bool = False,
    ) -> None:
        self._functions = list(functions)
        hints = [get_type_hints(function) for function in functions]
        self._result_decoders = [msgspec.msgpack.Decoder(hint.pop("return")) for hint in hints]
        self._job_decoders = [msgspec.msgpack.Decoder(*hint.values()) for hint in hints]
        self._taken = shared((1,), np.int64)
        self._lock = os.fdopen(linux.memory_file("turncoat-lock"), "wb")  # a sandbox may forbid semaphores
        self._spare, self._cores = max(cores, MIN_PROCESSES), cores  # its number is that of the others
        count = self._spare + has_spare
        self._pids, self._codes = shared((2, count + 1), np.int64)  # by process; the founder is the last
        self._codes[:] = _UNREAPED
        self._watchdogs = [Watchdog() for _ in range(count + 1)]
        pairs = [[Connection(end.detach()) for end in socket.socketpair()] for _ in range(count + 1)]
        self._connections, theirs = map(list, zip(*pairs, strict=True))
        self._pids[-1] = self._fork(count, partial(self._found, load, theirs))
        for connection in theirs:
            connection.close()
        try:
            self._collect({self._connections[count]: count}, 0)
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        *others, founder = range(len(self._pids))
        for process in others if self._pids[others].all() else [founder]:
            if self._codes[process] == _UNREAPED:
                with suppress(ProcessLookupError):
                    os.kill(self._pids[process], signal.SIGKILL)
        if any(each.is_held_up for each in self._watchdogs):  # it would wait as long as the disk
            os.kill(self._pids[founder], signal.SIGKILL)
        elif self._codes[founder] == _UNREAPED:
            os.kill(self._pids[founder], signal.SIGCONT)
            self._reap_founder()
        for connection in self._connections:
            connection.close()
        self._lock.close()

    def map(self, function: Callable[[J], R], jobs: Sequence[J]) -> list[R]:
        return [done.result for done in self.start(function, jobs)()]

    def start(
        self, function: Callable[[J], R], jobs: Sequence[J], avoid: Sequence[int] | None = None
    ) -> Callable[[], list[Done[R]]]:
        """Begin a batch and return what waits for it, which must be called before the next batch.

        `avoid` names for each job a process that must not run it. After a failure, close the pool.
        """
        index = self._functions.index(function)
        encoded = [msgspec.Raw(msgspec.msgpack.encode(job)) for job in jobs]
        if avoid is None:
            self._taken[0] = 0
            message = msgspec.msgpack.encode(_Batch(index, encoded, None))
            messages = dict.fromkeys(range(min(self._cores, len(jobs))), message)
        else:
            messages = {
                process: msgspec.msgpack.encode(_Batch(index, encoded, mine))
                for process, mine in self._spread(avoid).items()
            }
        return self._send(messages, index)

    def start_afresh(self, function: Callable[[J], R], job: J) -> Callable[[], list[Done[R]]]:
        """As `start`, for the spare. It may overlap a batch."""
        batch = _Batch(self._functions.index(function), [msgspec.Raw(msgspec.msgpack.encode(job))], [0])
        return self._send({self._spare: msgspec.msgpack.encode(batch)}, batch.function)

    def _send(self, messages: dict[int, bytes], index: int) -> Callable[[], list[Done[Any]]]:
        for process, message in messages.items():
            try:
                self._connections[process].send_bytes(message)
            except ConnectionError:
                raise self._death(process) from None
        return lambda: self._collect({self._connections[process]: process for process in messages}, index)

    def _spread(self, avoid: Sequence[int]) -> dict[int, list[int]]:
        count = self._spare
        shares: dict[int, list[int]] = {}
        for job, avoided in enumerate(avoid):
            process = job % count if job % count != avoided else (job + 1) % count
            shares.setdefault(process, []).append(job)
        return shares

    def _collect(self, busy: dict[Connection, int], index: int) -> list[Done[Any]]:
        done: dict[int, Done[Any]] = {}
        while busy:
            while not (answered := wait(list(busy), TICK_S)):
                for each in busy.values():
                    self._watchdogs[each].look(int(self._pids[each]))
                    if self._watchdogs[each].is_held_up:
                        raise held_up(self._watchdogs[each])
            for connection in answered:
                assert isinstance(connection, Connection)
                try:
                    answer = msgspec.msgpack.decode(connection.recv_bytes(), type=_Answer)
                except (EOFError, ConnectionError):
                    raise self._death(busy[connection]) from None
                if answer.failure is not None:
                    raise answer.failure.exception()
                process = busy.pop(connection)
                for job, result in answer.results:
                    done[job] = Done(self._result_decoders[index].decode(result), process)
        return [done[job] for job in range(len(done))]

    def _death(self, process: int) -> Crashed:
        """A process whose connection has closed has its code noted, unless its founder has died."""
        if self._codes[process] == _UNREAPED:
            self._reap_founder()
        return death(int(self._codes[process]), verdict=self._watchdogs[process].verdict)

    def _reap_founder(self) -> None:
        _, status = os.waitpid(self._pids[-1], 0)
        self._codes[self._codes == _UNREAPED] = os.waitstatus_to_exitcode(status)

    def _fork(self, process: int, work: Callable[[], None]) -> int:
        def become() -> None:
            signal.signal(signal.SIGTERM, signal.SIG_IGN)  # the caller finishes its step, then kills us
            watchdog.own = watchdog.own and self._watchdogs[process]
            work()

        sys.stdout.flush()
        return fork(become)

    def _found(self, load: Callable[[], object], ends: list[Connection]) -> None:
        """It keeps a process's end of the connection open until it has noted how that process died."""
        answer, living = _Answer([], None), {}
        try:
            load()
            gc.freeze()  # or the forks' collections would copy every page of objects that they share
            for process in range(len(ends) - 1):
                self._pids[process] = pid = self._fork(process, partial(self._serve, ends, process))
                living[pid] = process
        except (Exception, SystemExit) as error:
            answer.failure = Failure.of(error)
        sys.stdout.flush()
        ends[-1].send_bytes(msgspec.msgpack.encode(answer))
        while living:
            pid, status = os.wait()
            if pid in living:
                self._codes[living[pid]] = os.waitstatus_to_exitcode(status)
                ends[living.pop(pid)].close()

    def _serve(self, ends: list[Connection], process: int) -> None:
        connection = ends.pop(process)
        for other in ends:
            other.close()
        with suppress(OSError):  # or it would take the caller's core before the others have their batch
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        while True:
            batch = msgspec.msgpack.decode(connection.recv_bytes(), type=_Batch)
            function, decoder = self._functions[batch.function], self._job_decoders[batch.function]
            answer = _Answer([], None)
            try:
                for job in self._take(len(batch.jobs)) if batch.mine is None else batch.mine:
                    work = partial(function, decoder.decode(batch.jobs[job]))
                    with watched():
                        result = in_fork(work, Any) if process == self._spare else work()
                    answer.results.append((job, msgspec.Raw(msgspec.msgpack.encode(result))))
            except (Exception, SystemExit) as error:
                answer.failure = Failure.of(error)
            sys.stdout.flush()
            connection.send_bytes(msgspec.msgpack.encode(answer))

    def _take(self, count: int) -> Iterator[int]:
        while True:
            fcntl.lockf(self._lock, fcntl.LOCK_EX)
            job = int(self._taken[0])
            self._taken[0] = job + 1
            fcntl.lockf(self._lock, fcntl.LOCK_UN)
            if job >= count:
                return
            yield job
