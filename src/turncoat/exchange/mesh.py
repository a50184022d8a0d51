"""The connections between the hosts of a run.

A frame is a control message, or bulk: a header with arrays. Each ordered pair has three one-way lanes.
Only large bulk takes the second, so that nothing small queues behind it. The third is for the background,
which yields the machine's link to the other two. This module makes the connections, and kernels/c/lanes.c
moves their frames on a few threads, however many peers there are.

If a lane breaks, all to that peer drop what they hold and reconnect, and the sender is told. A host
that calls says where it listens, so only the later of two hosts has to look the other up.
"""

import contextlib
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from random import SystemRandom
from typing import Any, NamedTuple, Protocol

from turncoat.exchange.threads import start_thread
from turncoat.kernels import _lanes
from turncoat.kernels._lanes import BACKGROUND, INCOMING, LANES_PER_PEER, LARGE, MAIN
from turncoat.ledger.cluster import Cluster
from turncoat.ledger.wire import HANDSHAKE_S, Channel
from turncoat.system.tcp import Segments

KINDS = MAIN, LARGE, BACKGROUND
MAX_LARGE_THREADS = 6
BACKGROUND_UNSENT_BYTES = 1 << 17  # in the kernel, where they can no longer yield
CONNECT_S = 0.5
RECONNECT_S = 0.2
FEW_MISSING = 8  # peers; with more, each is called less often
UNACKNOWLEDGED_MS = 3000  # after a partition a fresh connection is quicker than TCP's backoff
SILENT_S = 30  # before the receiving end of a lane is given up
MAX_STRANGERS = 512  # connections that have not yet proved that they hold the cluster's secret
VISIT = b"visit"  # the first frame of a connection that is no lane
_GREETING = struct.Struct("<HHH")  # that of a lane: the caller's machine, its port, and the lane's kind


class Receiver(Protocol):
    """Frames come on one thread for all peers, so `on_control`, `allocate` and `on_bulk` must not wait."""

    def on_control(self, machine: int, header: bytes) -> None: ...

    def allocate(self, machine: int, header: bytes, size: int) -> Any: ...

    def on_bulk(self, machine: int, header: bytes, payload: Any) -> None: ...

    def on_link(self, machine: int, up: bool) -> None: ...

    def on_visit(self, channel: Channel) -> None:
        """Serve a connection from `visit` until it raises OSError."""


class Directory(NamedTuple):
    """Where a run's hosts listen, for any process of the cluster."""

    run: str
    ports: dict[int, int]


def visit(cluster: Cluster, directory: Directory, machine: int, timeout_s: float) -> Channel:
    """A two-way connection to a host, apart from the lanes."""
    address, purpose = cluster.current(machine).address, _purpose(directory.run, machine)
    channel = Channel.connect(address, directory.ports[machine], cluster.secret, purpose, timeout_s)
    channel.send(VISIT)
    return channel


def _purpose(run: str, machine: int) -> str:
    return f"host {machine} of run {run}"


class Mesh:
    def __init__(self, cluster: Cluster, run: str, machine: int, peers: Sequence[int]) -> None:
        self._cluster, self._run, self._machine = cluster, run, machine
        self._first_lanes = {peer: rank * LANES_PER_PEER for rank, peer in enumerate(peers)}
        threads = min(MAX_LARGE_THREADS, 2 * len(peers), round(cluster.machines[machine].cores))
        self._lanes = _lanes.start(len(peers), max(2, threads))
        self.bytes_sent = 0
        self.is_on_one_computer = len({each.address for each in cluster.machines}) == 1
        self._ports: dict[int, int] = {}
        self._has_called = {peer: threading.Event() for peer in peers}
        self._connections: dict[int, list[int]] = {}  # of the lanes to each peer that is linked
        self._segments: dict[int, Segments] = {}  # likewise
        self._lock = threading.Lock()
        self._strangers = threading.Semaphore(MAX_STRANGERS)
        self._listener, self.port = self._listen()

    def start(self, receiver: Receiver, locate: Callable[[int], int | None]) -> None:
        """`locate` gives the port that a peer announced, and is asked often while the peer is not linked."""
        self._receiver, self._locate = receiver, locate
        start_thread("deliver", self._deliver)
        start_thread("accept", self._accept)
        for peer in self._first_lanes:
            start_thread("link", self._link, peer)

    def directory(self, peers: Sequence[int]) -> Directory:
        """Of this host and these peers."""
        ports = {peer: self._ports[peer] for peer in peers if peer in self._ports}
        return Directory(self._run, ports | {self._machine: self.port})

    def send_control(self, machine: int, message: bytes) -> None:
        """Queue a message. Messages keep their order."""
        self.bytes_sent += _lanes.send(self._lanes, self._first_lanes[machine], False, message, ())

    def send_bulk(self, machine: int, header: bytes, parts: Sequence[Any] = ()) -> None:
        """Queue contiguous arrays, which must not change afterwards. Later frames may pass them."""
        self.bytes_sent += _lanes.send(self._lanes, self._first_lanes[machine], True, header, parts)

    def send_to_each(self, machines: Iterable[int], header: bytes, parts: Sequence[Any] = ()) -> None:
        """`send_bulk`, in this order. All are sent from the same memory."""
        for machine in machines:
            self.send_bulk(machine, header, parts)

    def send_background(self, machine: int, header: bytes, parts: Sequence[Any] = ()) -> None:
        """Bulk that no round waits for. It keeps its order, and gets a sixteenth of a link that is busy."""
        lane = self._first_lanes[machine] + BACKGROUND
        self.bytes_sent += _lanes.send(self._lanes, lane, True, header, parts)

    def take_segments(self) -> dict[int, tuple[int, int]]:
        """By peer, as in `Segments.take`."""
        with self._lock:
            return {peer: segments.take() for peer, segments in self._segments.items()}

    def unacknowledged_s(self, machine: int) -> float:
        with self._lock:
            return self._segments[machine].unacknowledged_s() if machine in self._segments else 0.0

    def _listen(self) -> tuple[socket.socket, int]:
        machine = self._cluster.machines[self._machine]
        for port in machine.host_ports:
            with contextlib.suppress(OSError):
                return socket.create_server((machine.listen_address(), port), backlog=MAX_STRANGERS), port
        raise OSError(f"no port in {machine.host_ports} is free on {machine.address}")

    def _deliver(self) -> None:
        while True:
            _lanes.deliver(self._lanes, self._receiver, self._on_broken)

    def _on_broken(self, peer: int, connection: int) -> None:
        with self._lock:
            if connection in self._connections.get(peer, ()):
                del self._connections[peer]
                self._segments.pop(peer).close()
                for kind in KINDS:
                    _lanes.attach(self._lanes, self._first_lanes[peer] + kind, peer, -1, b"")
                self._receiver.on_link(peer, False)
                start_thread("link", self._link, peer)

    def _link(self, peer: int) -> None:
        """Call a peer until both lanes stand. Then the thread ends."""
        located = self._locate(peer) if peer in self._ports else None
        while True:
            self._has_called[peer].clear()
            if (port := self._locate(peer)) is not None and port != located:
                self._ports[peer] = located = port
            if peer in self._ports:
                with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
                    channels = {
                        kind: stack.enter_context(contextlib.closing(self._call(peer, kind)))
                        for kind in KINDS
                    }
                    with self._lock:
                        self._segments[peer] = Segments(channel.socket for channel in channels.values())
                        self._connections[peer] = [self._attach(peer, *each) for each in channels.items()]
                        self._receiver.on_link(peer, True)
                    return
            missing = len(self._first_lanes) - len(self._connections) if peer in self._ports else 0
            self._has_called[peer].wait(
                RECONNECT_S * SystemRandom().uniform(1, max(1, missing / FEW_MISSING))
            )

    def _call(self, peer: int, kind: int) -> Channel:
        sock = socket.create_connection((self._cluster.current(peer).address, self._ports[peer]), CONNECT_S)
        with contextlib.ExitStack() as unless_greeted:
            unless_greeted.enter_context(sock)
            sock.settimeout(HANDSHAKE_S)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, UNACKNOWLEDGED_MS)
            channel = Channel(sock, self._cluster.secret, _purpose(self._run, peer), caller=True)
            unsent_bytes = BACKGROUND_UNSENT_BYTES if kind == BACKGROUND else 0  # 0 is the system's limit
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, unsent_bytes)
            channel.send(_GREETING.pack(self._machine, self.port, kind))
            channel.receive()  # so that the peer's channel reads nothing that is meant for its lane
            unless_greeted.pop_all()
        return channel

    def _attach(self, peer: int, kind: int, channel: Channel) -> int:
        return _lanes.attach(self._lanes, self._first_lanes[peer] + kind, peer, *channel.detach())

    def _accept(self) -> None:
        while self._strangers.acquire():
            try:
                start_thread("greet", self._greet, self._listener.accept()[0])
            except OSError:
                self._strangers.release()
                time.sleep(RECONNECT_S)

    def _greet(self, sock: socket.socket) -> None:
        with sock, contextlib.suppress(OSError):
            try:
                channel = Channel.accept(sock, self._cluster.secret, _purpose(self._run, self._machine))
            finally:
                self._strangers.release()
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, SILENT_S)
            if (greeting := channel.receive()[0]) == VISIT:
                return self._receiver.on_visit(channel)
            if len(greeting) != _GREETING.size:  # from another release
                return
            peer, port, kind = _GREETING.unpack(greeting)
            if peer in self._first_lanes:
                self._ports[peer] = port
                channel.send(b"")
                self._attach(peer, INCOMING + kind, channel)  # which drops any that its sender gave up
                self._has_called[peer].set()
