"""Calls to etcd's JSON gateway, over mutual TLS and connections that stay open.

A member that is paused, or that forwarded a write to a leader that has just died, says nothing for
seconds. So a call that is safe to repeat goes to one more member at every `HEDGE_S`, without giving
up on the earlier ones, and the first answer counts. Members that kept us waiting are asked last.

Connecting does not block either, or a dead member would keep a call from the answer of a live one.

A member that is merely overloaded looks the same, and must not be given more to do. So repeats and new
connections are paid for from a budget, which is the smaller the more clients there are. And an attempt
outlives its call: later calls see it to its end and use its connection, so no handshake is wasted.
"""

import contextlib
import http.client
import os
import select
import socket
import ssl
import threading
import time
from collections import deque
from collections.abc import Callable, Collection, Generator, Sequence
from dataclasses import dataclass
from random import SystemRandom
from typing import NamedTuple

import msgspec

from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import NoQuorum, Unavailable
from turncoat.system import linux

FEW_CLIENTS = 8  # each of a larger crowd has the next five figures stretched or shrunk in proportion
HEDGE_S = 0.1
RETRY_S = 0.02  # after a member refused
CONNECT_S = 1.0  # before a second connection is begun beside one that is not made yet
BUDGET, BUDGET_PER_S = 32.0, 4.0  # repeats and new connections
LEAST_BUDGET = 6.0
BUDGET_PER_ANSWER = 0.1
MAX_STRETCH = 8.0  # of the waits, so that a call still gets to every member
SUSPECT_S = 10.0
ABANDON_S = 10.0  # etcd itself gives a request up after 5.5 s
MAX_OUTSTANDING = 6  # in one call's care, at one member
MAX_IDLE = 32
_TRY_ELSEWHERE = {1, 2, 4, 13, 14}  # gRPC's cancelled, unknown, deadline exceeded, internal, unavailable
_NOT_PROPOSED = ("not supported for learner", "too many requests")
_BROKEN = (OSError, http.client.HTTPException, msgspec.DecodeError)


class Refused(Unavailable):
    """etcd understood the request and turned it down."""


class _Failure(msgspec.Struct):
    message: str = ""
    code: int = 2


class _Wait(NamedTuple):
    descriptor: int
    events: int
    is_for_answer: bool = False


@dataclass
class _Request:
    path: str
    body: bytes
    deadline: float
    repeatable: bool
    check: Callable[[bytes], object]
    on_sending: Callable[[], object]
    is_spent: bool = False  # it is not repeatable, and a member may have it
    is_over: bool = False  # its call has ended

    @property
    def patience_s(self) -> float:
        return max(HEDGE_S, self.deadline - time.monotonic())


_Steps = Generator[_Wait, None, bytes | None]


@dataclass(eq=False)
class _Attempt:
    keeper: int
    request: _Request
    steps: _Steps
    began_at: float
    wait: _Wait | None = None  # None until it has begun


class _Budget:
    """A token bucket."""

    def __init__(self, most: float, per_s: float) -> None:
        self._most = self._left = most
        self._per_s, self._filled_at = per_s, time.monotonic()
        self._lock = threading.Lock()

    def add(self, amount: float) -> bool:
        """False, with nothing changed, if that would overdraw it."""
        with self._lock:
            now = time.monotonic()
            left = min(self._most, self._left + self._per_s * (now - self._filled_at)) + amount
            if left >= 0:
                self._left, self._filled_at = left, now
            return left >= 0


def tls_context(cluster: Cluster) -> ssl.SSLContext:
    if cluster.tls:
        context = ssl.create_default_context(cadata=cluster.tls[0].decode())
        with os.fdopen(linux.memory_file("turncoat-tls"), "wb", buffering=0) as file:  # ssl takes only paths
            file.write(cluster.tls[1])
            context.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
    else:
        context = ssl.create_default_context(cafile=cluster.ca_file)
        context.load_cert_chain(cluster.cert_file, cluster.key_file)
    context.maximum_version = ssl.TLSVersion.TLSv1_2  # 1.3's tickets make a socket readable with no answer
    return context


def _ready(waits: Collection[_Wait], timeout_s: float) -> set[int]:
    poll = select.poll()
    for wait in waits:
        poll.register(wait.descriptor, wait.events)
    return {descriptor for descriptor, _ in poll.poll(max(0.0, timeout_s) * 1000)}


def _due(attempts: Sequence[_Attempt], until: float) -> list[_Attempt]:
    """Those that can go on, as soon as there are any."""
    waits = [each.wait for each in attempts if each.wait]
    ready = _ready(waits, until - time.monotonic() if len(waits) == len(attempts) else 0)
    return [each for each in attempts if each.wait is None or each.wait.descriptor in ready]


def _give_up(attempts: list[_Attempt], attempt: _Attempt) -> None:
    attempts.remove(attempt)
    attempt.steps.close()


def _see_out(attempts: list[_Attempt], attempt: _Attempt) -> None:
    """Advance an attempt whose answer nobody wants any more."""
    try:
        attempt.wait = next(attempt.steps)
    except (StopIteration, Unavailable, *_BROKEN):
        attempts.remove(attempt)


class Gateway:
    """Thread-safe. Not to be carried over a fork. `crowd` is how many clients do as this one does."""

    def __init__(self, cluster: Cluster, keepers: Sequence[int], crowd: int = 1) -> None:
        self._cluster = cluster
        self._keepers = list(keepers)
        self.shunned: Collection[int] = ()  # asked last, however well they answer
        self._tls = tls_context(cluster)
        self._idle: dict[int, deque[http.client.HTTPSConnection]] = {keeper: deque() for keeper in keepers}
        self._left_over: deque[_Attempt] = deque()  # of calls that have ended
        self._suspect_until = dict.fromkeys(keepers, 0.0)
        share = min(1.0, FEW_CLIENTS / crowd)
        self._stretch = min(MAX_STRETCH, 1 / share)
        self._budget = _Budget(max(LEAST_BUDGET, share * BUDGET), share * BUDGET_PER_S)

    def call(
        self,
        path: str,
        body: bytes,
        timeout_s: float,
        repeatable: bool,
        check: Callable[[bytes], object] = len,
        on_sending: Callable[[], object] = lambda: None,
    ) -> bytes:
        """Return the first answer. A call that is not `repeatable` reaches at most one member's log.

        An answer for which `check` raises a `DecodeError` counts as a failure of its member.
        """
        began = next_try = time.monotonic()
        request = _Request(path, body, began + timeout_s, repeatable, check, on_sending)
        order = deque(
            sorted(
                self._keepers,
                key=lambda keeper: (keeper in self.shunned, max(began, self._suspect_until[keeper])),
            )
        )
        attempts = self._take_left_over()
        problems: dict[int, str] = {}
        answered: int | None = None
        is_first = True
        try:
            while (now := time.monotonic()) < request.deadline:
                if now >= next_try and not request.is_spent:
                    if is_added := self._add_attempt(attempts, order[0], request, is_first):
                        is_first = False
                    order.rotate(-1)
                    next_try = now + self._pause_s(HEDGE_S if is_added else RETRY_S)
                until = request.deadline if request.is_spent else min(next_try, request.deadline)
                for attempt in _due(attempts, until):
                    if attempt.request is not request:
                        _see_out(attempts, attempt)
                        continue
                    try:
                        attempt.wait = next(attempt.steps)
                    except StopIteration as end:
                        attempts.remove(attempt)
                        if isinstance(end.value, bytes):
                            answered = attempt.keeper
                            return end.value
                    except Unavailable as error:
                        attempts.remove(attempt)
                        if isinstance(error, Refused):
                            answered = attempt.keeper
                        else:
                            self._suspect(attempt.keeper, problems, error)
                        raise
                    except _BROKEN as error:
                        attempts.remove(attempt)
                        self._suspect(attempt.keeper, problems, error)
                        self._budget.add(isinstance(error, ConnectionRefusedError))  # it cost no member
                        next_try = min(next_try, time.monotonic() + self._pause_s(RETRY_S))
        finally:
            request.is_over = True
            for attempt in attempts:
                if attempt.request is request:
                    self._suspect(attempt.keeper, problems, problems.get(attempt.keeper, "no answer"))
            self._left_over.extend(attempt for attempt in attempts if attempt.wait)
            if answered is not None:
                self._suspect_until[answered] = 0.0
                self._budget.add(BUDGET_PER_ANSWER)
        details = "; ".join(f"keeper {keeper}: {problem}" for keeper, problem in sorted(problems.items()))
        raise NoQuorum(details or "backing off")

    def close(self) -> None:
        for attempt in self._take_left_over():
            attempt.steps.close()
        for connections in self._idle.values():
            while connections:
                connections.pop().close()

    def _pause_s(self, base_s: float) -> float:
        """A crowd's clients wait longer, and not all equally long."""
        return base_s * SystemRandom().uniform((1 + self._stretch) / 2, self._stretch)

    def _take_left_over(self) -> list[_Attempt]:
        """Those still under way, after the answered ones have given their connections back."""
        attempts, oldest = [], time.monotonic() - ABANDON_S
        with contextlib.suppress(IndexError):
            while True:
                attempts.append(self._left_over.popleft())
        for attempt in _due(attempts, 0.0) if attempts else ():
            _see_out(attempts, attempt)
        for attempt in [each for each in attempts if each.began_at < oldest]:
            _give_up(attempts, attempt)
        return attempts

    def _add_attempt(self, attempts: list[_Attempt], keeper: int, request: _Request, is_first: bool) -> bool:
        """False if it is too soon. A first attempt over an open connection is free."""
        earlier = [each for each in attempts if each.keeper == keeper]
        connecting = (each.began_at for each in earlier if each.wait and not each.wait.is_for_answer)
        connection = self._take_idle(keeper)
        if not connection and any(time.monotonic() - at < CONNECT_S * self._stretch for at in connecting):
            return False
        if not (is_first and connection) and not self._budget.add(-1):
            if connection:
                self._put_idle(keeper, connection)
            return False
        if len(earlier) >= MAX_OUTSTANDING:  # the oldest may just be slow
            _give_up(attempts, earlier[MAX_OUTSTANDING // 2])
        attempts.append(_Attempt(keeper, request, self._ask(keeper, request, connection), time.monotonic()))
        return True

    def _suspect(self, keeper: int, problems: dict[int, str], problem: object) -> None:
        self._suspect_until[keeper] = time.monotonic() + SUSPECT_S
        problems[keeper] = getattr(problem, "strerror", None) or str(problem)

    def _ask(self, keeper: int, request: _Request, idle: http.client.HTTPSConnection | None) -> _Steps:
        """Yields what it waits for. Returns the answer, or None if it is too late to send the request."""
        connection = idle or (yield from self._connect(keeper))
        if request.is_spent or request.is_over:
            self._put_idle(keeper, connection)
            return None
        with contextlib.ExitStack() as unless_answered:
            unless_answered.callback(connection.close)
            connection.sock.settimeout(request.patience_s)
            request.on_sending()
            connection.request("POST" if request.body else "GET", request.path, request.body)
            request.is_spent = not request.repeatable
            yield _Wait(connection.sock.fileno(), select.POLLIN, is_for_answer=True)
            connection.sock.settimeout(request.patience_s)
            try:
                response = connection.getresponse()
                body = response.read()
                unless_answered.pop_all()
                self._put_idle(keeper, connection)  # after an error too, which overload brings in numbers
                request.check(_checked(response.status, body))
                return body
            except _BROKEN as error:
                if not request.repeatable:
                    if not any(words in str(error) for words in _NOT_PROPOSED):
                        raise Unavailable(f"etcd may or may not have taken a write: {error}") from error
                    request.is_spent = False
                raise

    def _take_idle(self, keeper: int) -> http.client.HTTPSConnection | None:
        while True:
            try:
                connection = self._idle[keeper].pop()
            except IndexError:
                return None
            if connection.sock and not _ready([_Wait(connection.sock.fileno(), select.POLLIN)], 0):
                return connection
            connection.close()  # the member has closed its end

    def _put_idle(self, keeper: int, connection: http.client.HTTPSConnection) -> None:
        if len(self._idle[keeper]) < MAX_IDLE:
            self._idle[keeper].append(connection)
        else:
            connection.close()

    def _connect(self, keeper: int) -> Generator[_Wait, None, http.client.HTTPSConnection]:
        machine = self._cluster.current(keeper)
        connection = http.client.HTTPSConnection(machine.address, machine.etcd_port, context=self._tls)
        with contextlib.ExitStack() as unless_connected:
            plain = unless_connected.enter_context(socket.socket())
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            plain.setblocking(False)
            with contextlib.suppress(BlockingIOError):
                plain.connect((machine.address, machine.etcd_port))
            yield _Wait(plain.fileno(), select.POLLOUT)
            if code := plain.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                raise OSError(code, os.strerror(code))
            sock = self._tls.wrap_socket(
                plain, server_hostname=machine.address, do_handshake_on_connect=False
            )
            unless_connected.enter_context(sock)
            while connection.sock is None:
                try:
                    sock.do_handshake()
                    connection.sock = sock
                except ssl.SSLWantReadError:
                    yield _Wait(sock.fileno(), select.POLLIN)
                except ssl.SSLWantWriteError:
                    yield _Wait(sock.fileno(), select.POLLOUT)
            unless_connected.pop_all()
        return connection


def _checked(status: int, body: bytes) -> bytes:
    if status == http.HTTPStatus.OK:
        return body
    failure = msgspec.json.decode(body, type=_Failure)
    if failure.code in _TRY_ELSEWHERE or any(words in failure.message for words in _NOT_PROPOSED):
        raise http.client.HTTPException(failure.message)
    raise Refused(failure.message)
