"""Calls to etcd by way of the node's relay (`relay.py`), for a process that has no certificate."""

import contextlib
import os
import socket
import time
from collections import deque
from collections.abc import Collection, Sequence
from typing import Any

import msgspec
from msgspec import Struct

from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.gateway import RETRY_S, Refused
from turncoat.ledger.network.wire import Channel
from turncoat.ledger.trust.permit import scope_of

PURPOSE = "relay"
GRACE_S = 0.25  # after the deadline, for the relay to say which keepers kept it waiting


class Caller(Struct, frozen=True):
    """The first frame of each connection."""

    run: str
    client: bytes
    keepers: tuple[int, ...]
    crowd: int


class RelayedCall(Struct):
    path: str
    request: Any
    deadline: float  # on time.monotonic(), so that a relay which was paused sends nothing late
    repeatable: bool
    shunned: list[int]


class RelayedAnswer(Struct):
    body: bytes = b""
    error: str = ""
    is_refused: bool = False


class Relayed:
    """Thread-safe. It takes the place of a `Gateway`."""

    def __init__(self, cluster: Cluster, keepers: Sequence[int], crowd: int) -> None:
        assert cluster.run is not None
        self._cluster = cluster
        self._caller = Caller(cluster.run, os.urandom(16), tuple(keepers), crowd)
        self._idle: deque[Channel] = deque()
        self.shunned: Collection[int] = ()

    def call(self, path: str, request: object, timeout_s: float, repeatable: bool) -> bytes:
        """Rides out a restart of the relay, unless that may have sent a call which is not `repeatable`."""
        call = RelayedCall(path, request, time.monotonic() + timeout_s, repeatable, list(self.shunned))
        while True:
            channel, patience_s = None, max(0.0, call.deadline - time.monotonic()) + GRACE_S
            try:
                channel = self._channel(patience_s)
                channel.socket.settimeout(patience_s)
                channel.send(msgspec.msgpack.encode(call))
                answer = msgspec.msgpack.decode(channel.receive()[0], type=RelayedAnswer)
                break
            except OSError as error:
                if channel:
                    channel.close()
                if (channel and not repeatable) or time.monotonic() >= call.deadline:
                    raise Unavailable(f"this machine's relay to etcd does not answer ({error})") from error
                if not channel:
                    time.sleep(RETRY_S)
        self._idle.append(channel)
        if answer.error:
            raise (Refused if answer.is_refused else Unavailable)(answer.error)
        return answer.body

    def close(self) -> None:
        while self._idle:
            self._idle.pop().close()

    def _channel(self, patience_s: float) -> Channel:
        with contextlib.suppress(IndexError):
            return self._idle.pop()
        with contextlib.ExitStack() as unless_greeted:
            sock = unless_greeted.enter_context(socket.socket(socket.AF_UNIX))
            sock.settimeout(patience_s)
            sock.connect(f"\0{self._cluster.relay}")
            sock.sendall(scope_of(self._caller.run))
            channel = Channel(sock, self._cluster.secret, PURPOSE, caller=True)
            channel.send(msgspec.msgpack.encode(self._caller))
            unless_greeted.pop_all()
        return channel
