"""The connections between the hosts of a run.

A frame is a control message, or bulk: a header with arrays. Each ordered pair has three one-way lanes.
Only large bulk takes the second, so that nothing small queues behind it. The third is for the background,
which yields the machine's link to the other two. A lane has two connections, its twins, so that it need not
wait for one that has lost a packet. This module makes them, and kernels/c/lanes.c moves their frames on a
few threads, however many peers there are.

If a lane breaks, all to that peer drop what they hold and reconnect, and the sender is told. A host
that calls says where it listens, so only the later of two hosts has to look the other up.
"""

import contextlib
import socket
import struct
import threading
import time
from collections.abc import Callable, Collection, Iterable, Sequence
from itertools import chain
from random import SystemRandom
from typing import Any, NamedTuple, Protocol

from turncoat.exchange.threads import start_thread
from turncoat.kernels import _lanes
from turncoat.kernels._lanes import BACKGROUND, INCOMING, LANES_PER_PEER, LARGE, MAIN
from turncoat.ledger.cluster import Cluster
from turncoat.ledger.network.wire import HANDSHAKE_S, Channel
from turncoat.system import linux
from turncoat.system.release import RELEASE
from turncoat.system.tcp import Segments

KINDS = MAIN, LARGE, BACKGROUND
MAX_LARGE_THREADS = 6
PATIENCE_US, LOSSY_PATIENCE_US = 30_000, 1500  # before a lane turns to its other twin
LOSSY_SHARE, LOSS_MEMORY = 0.001, 0.9  # of the segments; the weight that each count leaves those before
CONNECT_S = 0.5
CALLS = 3  # that may time out for each connection, once the peer has answered another
RECONNECT_S = 0.2
LATER_PEERS = 64  # that may be added to the first
FEW_MISSING = 8  # peers; with more, each is called less often
UNACKNOWLEDGED_MS = 3000  # after a partition a fresh connection is quicker than TCP's backoff
UNSENT_BYTES = 1 << 19  # in the kernel, all of which the other twin may have to repeat
SILENT_S = 30  # before the receiving end of a lane is given up
MAX_STRANGERS = 512  # connections that have not yet proved that they hold the cluster's secret
WELCOME = bytes(9000)  # fills a packet, so that a link which passes only small packets counts as cut
VISIT = b"visit"  # the first frame of a connection that is no lane
_GREETING = struct.Struct("<HHHQ")  # that of a lane: the caller's machine and port, its kind, and its name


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
    address, purpose = cluster.current(machine).address, _purpose(cluster, directory.run, machine)
    channel = Channel.connect(address, directory.ports[machine], cluster.secret, purpose, timeout_s)
    with contextlib.ExitStack() as unless_welcome:
        unless_welcome.callback(channel.close)
        channel.send(VISIT, WELCOME)
        channel.receive()
        unless_welcome.pop_all()
    return channel


def _purpose(cluster: Cluster, run: str, machine: int) -> str:
    """Hosts that differ in their release or their keepers never get as far as a frame."""
    return f"host {machine} of run {run}, release {RELEASE}, keepers {cluster.keepers}"


class Mesh:
    def __init__(self, cluster: Cluster, run: str, machine: int, peers: Sequence[int]) -> None:
        self._cluster, self._run, self._machine = cluster, run, machine
        self._first_lanes = {peer: rank * LANES_PER_PEER for rank, peer in enumerate(peers)}
        self._peers, self._most_peers = set(peers), len(peers) + LATER_PEERS * bool(peers)
        threads = min(MAX_LARGE_THREADS, round(cluster.machines[machine].cores))
        self._lanes = _lanes.start(self._most_peers, max(2, threads))
        _lanes.set_patience(self._lanes, PATIENCE_US)
        self._excess_losses = 0.0
        self.bytes_sent = 0
        self._ports: dict[int, int] = {}
        self._has_called = {peer: threading.Event() for peer in peers}
        self._connections: dict[int, list[int]] = {}  # of the lanes to each peer that is linked
        self._segments: dict[int, Segments] = {}  # likewise
        self._first_twins: dict[
            tuple[int, int], tuple[int, Channel]
        ] = {}  # by caller and kind, with the name
        self._pairing = threading.Lock()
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

    @property
    def is_on_one_computer(self) -> bool:
        return len({self._cluster.machines[each].address for each in (self._machine, *self._peers)}) == 1

    def has_room_for(self, peers: Collection[int]) -> bool:
        return len(self._first_lanes.keys() | peers) <= self._most_peers

    def link_with(self, peers: Collection[int]) -> None:
        """Any other keeps its lanes while they last, and is not called again."""
        self._peers = set(peers)
        for peer in peers:
            if peer not in self._first_lanes:
                self._has_called[peer] = threading.Event()
                self._first_lanes[peer] = len(self._first_lanes) * LANES_PER_PEER
                start_thread("link", self._link, peer)
            self._has_called[peer].set()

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
        """By peer, as in `Segments.take`. While these show losses, the lanes have little patience."""
        with self._lock:
            counts = {peer: segments.take() for peer, segments in self._segments.items()}
        self._excess_losses *= LOSS_MEMORY
        self._excess_losses += sum(resent - LOSSY_SHARE * sent for sent, resent in counts.values())
        _lanes.set_patience(self._lanes, LOSSY_PATIENCE_US if self._excess_losses > 0 else PATIENCE_US)
        return counts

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
                    _lanes.attach(self._lanes, self._first_lanes[peer] + kind)
                self._receiver.on_link(peer, False)
                start_thread("link", self._link, peer)

    def _link(self, peer: int) -> None:
        """Call a peer until both lanes stand. Then the thread ends."""
        located = self._locate(peer) if peer in self._ports else None
        while True:
            self._has_called[peer].clear()
            if peer not in self._peers:
                self._has_called[peer].wait()
                continue
            if (port := self._locate(peer)) is not None and port != located:
                self._ports[peer] = located = port
            if peer in self._ports:
                with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
                    name = SystemRandom().getrandbits(64)
                    lanes: dict[int, list[Channel]] = {}
                    for kind in sorted(2 * KINDS):
                        channel = self._call(peer, kind, name, CALLS if lanes else 1)
                        lanes.setdefault(kind, []).append(stack.enter_context(contextlib.closing(channel)))
                    with self._lock:
                        self._segments[peer] = Segments(each.socket for each in chain(*lanes.values()))
                        self._connections[peer] = [self._attach(peer, *each) for each in lanes.items()]
                        self._receiver.on_link(peer, True)
                    return
            missing = len(self._peers) - len(self._connections) if peer in self._ports else 0
            self._has_called[peer].wait(
                RECONNECT_S * SystemRandom().uniform(1, max(1, missing / FEW_MISSING))
            )

    def _connect(self, peer: int, calls: int) -> socket.socket:
        where = self._cluster.current(peer).address, self._ports[peer]
        for _ in range(calls - 1):
            with contextlib.suppress(TimeoutError):
                return socket.create_connection(where, CONNECT_S)
        return socket.create_connection(where, CONNECT_S)

    def _call(self, peer: int, kind: int, name: int, calls: int) -> Channel:
        sock = self._connect(peer, calls)
        with contextlib.ExitStack() as unless_greeted:
            unless_greeted.enter_context(sock)
            sock.settimeout(HANDSHAKE_S)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, UNACKNOWLEDGED_MS)
            sock.setsockopt(socket.IPPROTO_TCP, linux.TCP_NOTSENT_LOWAT, UNSENT_BYTES)
            channel = Channel(
                sock, self._cluster.secret, _purpose(self._cluster, self._run, peer), caller=True
            )
            if kind == BACKGROUND:
                channel.put_in_background()
            # Among more machines, a lane that keeps choking is what gets its link named and relieved.
            is_large = kind == BACKGROUND and len(self._peers) == 1
            channel.send(_GREETING.pack(self._machine, self.port, kind, name), WELCOME * is_large)
            channel.receive()  # so that the peer's channel reads nothing that is meant for its lane
            unless_greeted.pop_all()
        return channel

    def _attach(self, peer: int, kind: int, twins: Sequence[Channel]) -> int:
        sockets, keys = zip(*(twin.detach() for twin in twins), strict=True)
        return _lanes.attach(self._lanes, self._first_lanes[peer] + kind, peer, sockets, keys[0])

    def _accept(self) -> None:
        while self._strangers.acquire():
            try:
                start_thread("greet", self._greet, self._listener.accept()[0])
            except OSError:
                self._strangers.release()
                time.sleep(RECONNECT_S)

    def _greet(self, sock: socket.socket) -> None:
        with contextlib.ExitStack() as unless_kept, contextlib.suppress(OSError):
            unless_kept.enter_context(sock)
            try:
                channel = Channel.accept(
                    sock, self._cluster.secret, _purpose(self._cluster, self._run, self._machine)
                )
            finally:
                self._strangers.release()
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, SILENT_S)
            if (greeting := channel.receive()[0]) == VISIT:
                channel.send(b"", WELCOME)
                return self._receiver.on_visit(channel)
            if len(greeting) != _GREETING.size:  # from another release
                return
            peer, port, kind, name = _GREETING.unpack(greeting)
            if peer in self._first_lanes:
                self._ports[peer] = port
                with self._pairing:
                    channel.send(b"", WELCOME * (kind == MAIN))
                    self._pair(peer, kind, name, channel)
                unless_kept.pop_all()
                self._has_called[peer].set()

    def _pair(self, peer: int, kind: int, name: int, channel: Channel) -> None:
        """A caller makes one connection after another, and a lane's twins in a row."""
        first_name, first = self._first_twins.pop((peer, kind), (None, None))
        if first and first_name == name:
            self._attach(peer, INCOMING + kind, [first, channel])  # which drops any that its sender gave up
            return
        if first:
            first.close()
        self._first_twins[peer, kind] = name, channel
