"""A keeper's port: one thread for each connection, and one handler for each message."""

import contextlib
import itertools
import logging
import socket
import threading
from collections import deque
from collections.abc import Callable
from typing import Any

import msgspec
import numpy as np

from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import ClusterError, Unavailable
from turncoat.ledger.messages import PURPOSE, PutInputs, Reply, Request
from turncoat.ledger.wire import Channel
from turncoat.spec.layout import Bytes

log = logging.getLogger(__name__)

MAX_CONNECTIONS = 2048
IDLE_S = 600.0
REUSED_BYTES = 1 << 24  # buffers for steps are used again, but not those for the rare batch of inputs
SPARE_BUFFERS = 2  # for all connections together
_REQUEST: msgspec.msgpack.Decoder[Request] = msgspec.msgpack.Decoder(Request)

Handler = Callable[[Request, memoryview], tuple[Reply, bytes]]


def split(payload: memoryview, sizes: list[int]) -> list[memoryview]:
    if min(sizes, default=0) < 0 or sum(sizes) != len(payload):
        raise ValueError("the sizes of the parts do not add up to the payload's")
    return [payload[end - size : end] for size, end in zip(sizes, itertools.accumulate(sizes), strict=True)]


class Server:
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
        self._spares: deque[Bytes] = deque(maxlen=SPARE_BUFFERS)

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
                channel = Channel.accept(connection, self._secret, self._purpose)
                while True:
                    self._serve_one(channel, handle)
            finally:
                self._room.release()

    def _serve_one(self, channel: Channel, handle: Handler) -> None:
        """A call of its own, so that a connection holds no large buffer while it waits."""
        borrowed: list[Bytes] = []

        def allocate(header: bytes, size: int) -> Bytes:
            if size > REUSED_BYTES or isinstance(_REQUEST.decode(header), PutInputs):
                return np.empty(size, np.uint8)
            borrowed.append(self._spare_for(size))
            return borrowed[0][:size]

        reply, data = _answer(handle, *channel.receive(allocate))
        self._spares.extend(borrowed)
        channel.send(msgspec.msgpack.encode(reply), data)

    def _spare_for(self, size: int) -> Bytes:
        with contextlib.suppress(IndexError):
            if len(spare := self._spares.pop()) >= size:
                return spare
        return np.empty(size + size // 8, np.uint8)


def _answer(handle: Handler, header: bytes, payload: Any) -> tuple[Reply, bytes]:
    try:
        return handle(_REQUEST.decode(header), memoryview(payload))
    except OSError as error:
        return Reply(error=error.strerror or str(error)), b""
    except (Unavailable, ValueError) as error:
        return Reply(error=str(error)), b""
