"""Calls to etcd's JSON gateway, over mutual TLS and connections that stay open.

A member that is paused, or that forwarded a write to a leader that has just died, says nothing for
seconds. So a call that is safe to repeat goes to one more member at every `HEDGE_S`, without giving
up on the earlier ones, and the first answer counts. Members that kept us waiting are asked last.

Connecting does not block either, or a dead member would keep a call from the answer of a live one.
"""

import contextlib
import http.client
import os
import select
import socket
import ssl
import time
from collections import deque
from collections.abc import Collection, Generator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import msgspec

from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import Unavailable

HEDGE_S = 0.1
RETRY_S = 0.02  # after a member refused
SUSPECT_S = 10.0
MAX_OUTSTANDING = 6  # of one call, at one member
MAX_IDLE = 8
_TRY_ELSEWHERE = {1, 2, 4, 13, 14}  # gRPC's cancelled, unknown, deadline exceeded, internal, unavailable
_NOT_PROPOSED = ("not supported for learner", "too many requests")


class Refused(Unavailable):
    """etcd understood the request and turned it down."""


class _Failure(msgspec.Struct):
    message: str = ""
    code: int = 2


class _Wait(NamedTuple):
    descriptor: int
    events: int


@dataclass
class _Request:
    path: str
    body: bytes
    deadline: float
    repeatable: bool
    is_spent: bool = False  # it is not repeatable, and a member may have it

    @property
    def patience_s(self) -> float:
        return max(HEDGE_S, self.deadline - time.monotonic())


_Steps = Generator[_Wait, None, bytes | None]


@dataclass(eq=False)
class _Attempt:
    keeper: int
    steps: _Steps
    wait: _Wait | None = None  # None until it has begun


def tls_context(cluster: Cluster) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=cluster.ca_file)
    context.load_cert_chain(cluster.cert_file, cluster.key_file)
    context.maximum_version = ssl.TLSVersion.TLSv1_2  # 1.3's tickets make a socket readable with no answer
    return context


def _ready(waits: Collection[_Wait], timeout_s: float) -> set[int]:
    poll = select.poll()
    for wait in waits:
        poll.register(*wait)
    return {descriptor for descriptor, _ in poll.poll(max(0.0, timeout_s) * 1000)}


def _due(attempts: Sequence[_Attempt], until: float) -> list[_Attempt]:
    """Those that can go on, as soon as there are any."""
    waits = [each.wait for each in attempts if each.wait]
    ready = _ready(waits, until - time.monotonic() if len(waits) == len(attempts) else 0)
    return [each for each in attempts if each.wait is None or each.wait.descriptor in ready]


class Gateway:
    """Thread-safe. Not to be carried over a fork."""

    def __init__(self, cluster: Cluster, keepers: Sequence[int]) -> None:
        self._cluster = cluster
        self._keepers = list(keepers)
        self._tls = tls_context(cluster)
        self._idle: dict[int, deque[http.client.HTTPSConnection]] = {keeper: deque() for keeper in keepers}
        self._suspect_until = dict.fromkeys(keepers, 0.0)

    def call(self, path: str, body: bytes, timeout_s: float, repeatable: bool) -> bytes:
        """Return the first answer. A call that is not `repeatable` reaches at most one member's log."""
        began = next_try = time.monotonic()
        request = _Request(path, body, began + timeout_s, repeatable)
        order = deque(sorted(self._keepers, key=lambda keeper: max(began, self._suspect_until[keeper])))
        attempts: list[_Attempt] = []
        problems: dict[int, str] = {}
        answered: int | None = None
        try:
            while (now := time.monotonic()) < request.deadline:
                if now >= next_try and not request.is_spent:
                    self._add_attempt(attempts, order[0], request)
                    order.rotate(-1)
                    next_try = now + HEDGE_S
                until = request.deadline if request.is_spent else min(next_try, request.deadline)
                for attempt in _due(attempts, until):
                    try:
                        attempt.wait = next(attempt.steps)
                    except StopIteration as end:
                        attempts.remove(attempt)
                        if isinstance(end.value, bytes):
                            answered = attempt.keeper
                            return end.value
                    except Refused:
                        answered = attempt.keeper
                        raise
                    except (OSError, http.client.HTTPException, msgspec.DecodeError) as error:
                        attempts.remove(attempt)
                        self._suspect(attempt.keeper, problems, error)
                        next_try = min(next_try, time.monotonic() + RETRY_S)
        finally:
            for attempt in attempts:
                attempt.steps.close()
                self._suspect(attempt.keeper, problems, problems.get(attempt.keeper, "no answer"))
            if answered is not None:
                self._suspect_until[answered] = 0.0
        details = "; ".join(f"keeper {keeper}: {problem}" for keeper, problem in sorted(problems.items()))
        raise Unavailable(f"no majority of the keepers' etcd answers ({details})")

    def close(self) -> None:
        for connections in self._idle.values():
            while connections:
                connections.pop().close()

    def _add_attempt(self, attempts: list[_Attempt], keeper: int, request: _Request) -> None:
        earlier = [each for each in attempts if each.keeper == keeper]
        if len(earlier) == MAX_OUTSTANDING:  # the oldest may just be slow
            given_up = earlier[MAX_OUTSTANDING // 2]
            attempts.remove(given_up)
            given_up.steps.close()
        attempts.append(_Attempt(keeper, self._ask(keeper, request)))

    def _suspect(self, keeper: int, problems: dict[int, str], problem: object) -> None:
        self._suspect_until[keeper] = time.monotonic() + SUSPECT_S
        problems[keeper] = getattr(problem, "strerror", None) or str(problem)

    def _ask(self, keeper: int, request: _Request) -> _Steps:
        """Yields what it waits for. Returns the answer, or None if another member got the request first."""
        connection = self._take_idle(keeper) or (yield from self._connect(keeper))
        if request.is_spent:
            self._put_idle(keeper, connection)
            return None
        with contextlib.ExitStack() as unless_answered:
            unless_answered.callback(connection.close)
            connection.sock.settimeout(request.patience_s)
            connection.request("POST", request.path, request.body)
            request.is_spent = not request.repeatable
            yield _Wait(connection.sock.fileno(), select.POLLIN)
            connection.sock.settimeout(request.patience_s)
            try:
                body = _read_answer(connection)
            except (OSError, http.client.HTTPException, msgspec.DecodeError) as error:
                if request.is_spent and not any(words in str(error) for words in _NOT_PROPOSED):
                    raise Unavailable(f"etcd may or may not have taken a write: {error}") from error
                request.is_spent = False
                raise
            unless_answered.pop_all()
        self._put_idle(keeper, connection)
        return body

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


def _read_answer(connection: http.client.HTTPSConnection) -> bytes:
    response = connection.getresponse()
    body = response.read()
    if response.status == http.HTTPStatus.OK:
        return body
    failure = msgspec.json.decode(body, type=_Failure)
    if failure.code in _TRY_ELSEWHERE or any(words in failure.message for words in _NOT_PROPOSED):
        raise http.client.HTTPException(failure.message)
    raise Refused(failure.message)
