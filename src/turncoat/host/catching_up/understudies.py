"""Takes a worker's momentum on through the steps whose models this host keeps.

An understudy is forked for that in milliseconds, and computes what an honest worker would have. Every input
must come out with the digest that committed. One that does not was a lie, and is left to the full replay.
"""

import contextlib
import mmap
import os
import select
import signal
import socket
import threading
import time
from collections import defaultdict, deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import Any, NamedTuple

import numpy as np

from turncoat.host.copies.momentum_copies import PATIENCE_S, Copy
from turncoat.host.copies.recent_models import RecentModels
from turncoat.host.requests.children import open_process
from turncoat.protocol.statements import NOTHING, hash_of
from turncoat.spec.layout import Bytes
from turncoat.system import linux
from turncoat.system.hangs import HangClock, hang_limit_s
from turncoat.worker.arena import Arena
from turncoat.worker.frames import MAX_ORDER_BYTES, encode
from turncoat.worker.memory import shared_file
from turncoat.worker.understudy import Redo

KEPT_S = 5.0  # for which a result or an idle process is. It grows with the model
AWAITED_FACTOR = (
    120  # for a worker's present momentum, which is fetched only once all that went with it are back
)
LOOK_S = 0.25


class Untrue(Exception):
    """An honest worker's input would have been another."""


class _Held(NamedTuple):
    copy: Copy
    data: Bytes
    since: float


class _Process:
    def __init__(self, sock: socket.socket, input_bytes: int, patience_s: float) -> None:
        """It may compute for as long as a worker, and stand still for `patience_s`."""
        sock.settimeout(patience_s)
        self._patience_s, self._pid, self._answered = patience_s, 0, select.poll()
        self._answered.register(sock, select.POLLIN)
        self._socket, self._has_started, self.used_at = sock, False, 0.0
        self._pidfd: int | None = None
        with os.fdopen(shared_file("turncoat-understudy", 2 * input_bytes), "rb") as file:
            self.inputs = np.frombuffer(mmap.mmap(file.fileno(), 0), np.uint8).reshape(2, -1)
            socket.send_fds(sock, [b"f"], [file.fileno()])

    def redo(self, redo: Redo) -> bytes:
        self._socket.send(encode(redo))
        if not self._has_started:
            self._has_started = True
            self._pid = int(self._receive())
            self._pidfd = open_process(self._pid, self._socket)
        clock, charged_s, moved_at = HangClock(hang_limit_s()), 0.0, time.monotonic()
        while not self._answered.poll(1000 * LOOK_S):
            if clock.look(self._pid) or time.monotonic() - moved_at > self._patience_s:
                raise TimeoutError("the understudy hangs, or is held up")
            if clock.charged_s > charged_s:
                charged_s, moved_at = clock.charged_s, time.monotonic()
        return self._receive()

    def stop(self) -> None:
        if self._pidfd is not None:
            with contextlib.suppress(ProcessLookupError):
                linux.pidfd_send_signal(self._pidfd, signal.SIGKILL)
            os.close(self._pidfd)
        self._socket.close()

    def _receive(self) -> bytes:
        if not (frame := self._socket.recv(MAX_ORDER_BYTES)):
            raise ConnectionError("the understudy has ended")
        return frame


class Understudies:
    """Blocks, and is safe on any thread but the loop's."""

    def __init__(
        self, recent: RecentModels, arena: Arena, fork: Callable[[], socket.socket], cores: int, scale: float
    ) -> None:
        self.recent, self._arena, self._fork, self._scale = recent, arena, fork, scale
        self._pool = ThreadPoolExecutor(cores, "understudy")
        self._going: dict[int, tuple[Copy, Future[tuple[Copy, Bytes]]]] = {}  # by worker, with its start
        self._idle: deque[_Process] = deque()  # the longest idle first
        self._held: dict[int, _Held] = {}  # by worker
        self._locks: dict[int, threading.Lock] = defaultdict(threading.Lock)  # likewise

    @property
    def is_empty(self) -> bool:
        return not (self._held or self._idle)

    def copies(self) -> list[Copy]:
        return [held.copy for held in self._held.copy().values() if len(held.data)]

    def held(self, worker: int) -> tuple[Copy, Bytes] | None:
        return held[:2] if (held := self._held.get(worker)) else None

    def hold(self, copy: Copy, data: Any) -> None:
        self._held[copy.worker] = _Held(copy, np.frombuffer(data, np.uint8), time.monotonic())

    def advance(self, copy: Copy, last: int, fetch: Callable[[], Any]) -> Copy:
        """Go on towards step `last` for a moment, and hold the result. Raises OSError if this host cannot."""
        until = time.monotonic() + PATIENCE_S * self._scale / 3
        with self._locks[copy.worker]:
            held = self._held.get(copy.worker)
            if not (held and copy.step <= held.copy.step <= last):
                if not self.recent.stride(copy.worker, copy.step, copy.digest):
                    raise OSError(f"step {copy.step} is not kept here with that momentum")
                self.hold(copy, b"" if copy.digest == NOTHING else fetch())
            copy, data, _ = self._held[copy.worker]
            if copy.step < last:
                copy, data = self._await(copy, data, last, until)
            self.hold(copy, data)
        return copy

    def tidy(self) -> None:
        now, kept_s, latest = time.monotonic(), KEPT_S * self._scale, self.recent.latest
        for worker in self._held.copy():
            with self._locks[worker]:
                copy, _, since = self._held[worker]
                is_awaited = latest is not None and latest.momenta[worker] == copy.digest
                if now - since > kept_s * (AWAITED_FACTOR if is_awaited else 1):
                    del self._held[worker]
                    self._drop(worker)
        with contextlib.suppress(IndexError):
            while now - self._idle[0].used_at > kept_s:
                self._idle.popleft().stop()

    def _await(self, copy: Copy, data: Bytes, last: int, until: float) -> tuple[Copy, Bytes]:
        """An input may outlast the call that began it, whose caller then asks again."""
        if copy.worker not in self._going or self._going[copy.worker][0] != copy:
            self._drop(copy.worker)
            self._going[copy.worker] = copy, self._pool.submit(self._in_a_process, copy, data, last, until)
        going = self._going[copy.worker][1]
        if not wait([going], max(0.0, until - time.monotonic())).done:
            return copy, data
        del self._going[copy.worker]
        return found if (found := going.result())[0].step <= last else (copy, data)

    def _drop(self, worker: int) -> None:
        if going := self._going.pop(worker, None):
            going[1].cancel()

    def _in_a_process(self, copy: Copy, data: Bytes, last: int, until: float) -> tuple[Copy, Bytes]:
        try:
            process = self._idle.pop()
        except IndexError:
            process = _Process(self._fork(), self._arena.slots.shape[1], PATIENCE_S * self._scale)
        try:
            found = self._redo(process, copy, data, last, until)
        except (OSError, Untrue):
            process.stop()
            raise
        process.used_at = time.monotonic()
        self._idle.append(process)
        return found

    def _redo(
        self, process: _Process, copy: Copy, data: Bytes, last: int, until: float
    ) -> tuple[Copy, Bytes]:
        (step, worker, sent_step, digest), side = copy, 0
        process.inputs[side, : len(data)] = data
        while step < last and (stride := self.recent.stride(worker, step, digest)):
            step += 1
            if stride.model is not None:
                redo = Redo(self._arena.ref(stride.model), step, worker, 1 - side, digest != NOTHING)
                digest, sent_step, side = process.redo(redo), step, redo.out
            if digest != stride.digest:
                raise Untrue
            if time.monotonic() > until:
                break
        if step == copy.step:
            raise OSError(f"the model of step {step} is not kept here")
        if digest != copy.digest and hash_of(data := process.inputs[side].copy()) != digest:
            raise OSError("the understudy's input has another digest than it said")
        return Copy(step, worker, sent_step, digest), data
