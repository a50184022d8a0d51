"""A keeper's port: one thread for each connection, and one handler for each message."""

import contextlib
import itertools
import logging
import socket
import threading
from collections.abc import Callable
from functools import partial
from typing import Any

import msgspec

from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import ClusterError, Unavailable
from turncoat.ledger.network.messages import PURPOSE, GetDate, GetReport, KeeperReply, Request
from turncoat.ledger.network.wire import Channel
from turncoat.ledger.trust.permit import EVERYTHING, SCOPE_BYTES, scope_of, secret_for

log = logging.getLogger(__name__)

MAX_CONNECTIONS = 2048
IDLE_S = 600.0
_REQUEST: msgspec.msgpack.Decoder[Request] = msgspec.msgpack.Decoder(Request)

Handler = Callable[[Request, memoryview], tuple[KeeperReply, bytes]]


def split(payload: memoryview, sizes: list[int]) -> list[memoryview]:
    if min(sizes, default=0) < 0 or sum(sizes) != len(payload):
        raise ValueError("the sizes of the parts do not add up to the payload's")
    return [payload[end - size : end] for size, end in zip(sizes, itertools.accumulate(sizes), strict=True)]


class KeeperServer:
    def __init__(self, cluster: Cluster, keeper: int) -> None:
        machine = cluster.machines[keeper]
        try:
            self._listener = socket.create_server(
                (machine.listen_address(), machine.keeper_port), backlog=512
            )
        except OSError as error:
            raise ClusterError(
                f"keeper {keeper} cannot listen on {machine.address}:{machine.keeper_port}: {error.strerror}"
            ) from error
        self._secret, self._purpose = cluster.secret, f"{PURPOSE} {keeper}"
        self._room = threading.Semaphore(MAX_CONNECTIONS)

    def serve(self, handle: Handler) -> None:
        while self._room.acquire():
            try:
                connection, _ = self._listener.accept()
            except ConnectionAbortedError:
                self._room.release()
                continue
            threading.Thread(target=self._converse, args=(connection, handle), daemon=True).start()

    def _converse(self, connection: socket.socket, handle: Handler) -> None:
        with connection, contextlib.suppress(OSError, msgspec.DecodeError):
            try:
                connection.settimeout(IDLE_S)
                scope = Channel.read_scope(connection, SCOPE_BYTES)
                channel = Channel.accept(connection, secret_for(self._secret, scope), self._purpose)
                while True:
                    _serve_one(channel, handle if scope == EVERYTHING else partial(_within, scope, handle))
            finally:
                self._room.release()


def _within(
    scope: bytes, handle: Handler, request: Request, payload: memoryview
) -> tuple[KeeperReply, bytes]:
    if not isinstance(request, GetReport | GetDate) and scope_of(getattr(request, "run", None)) != scope:
        raise ValueError("a run's processes may ask only about that run")
    return handle(request, payload)


def _serve_one(channel: Channel, handle: Handler) -> None:
    """A call of its own, so that a connection holds no large buffer while it waits."""
    reply, data = _answer(handle, *channel.receive())
    channel.send(msgspec.msgpack.encode(reply), data)


def _answer(handle: Handler, header: bytes, payload: Any) -> tuple[KeeperReply, bytes]:
    try:
        reply, data = handle(request := _REQUEST.decode(header), memoryview(payload))
        return reply, bytes(payload) if isinstance(request, GetReport) else data  # which tries the link
    except OSError as error:
        return KeeperReply(error=error.strerror or str(error)), b""
    except (Unavailable, ValueError) as error:
        return KeeperReply(error=str(error)), b""
