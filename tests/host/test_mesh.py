"""Frames between hosts arrive whole and in order, or else their sender is told that the link broke."""

import contextlib
import os
import queue
import socket
import struct
import threading
import weakref

import numpy as np
import pytest

from tests.ledger.rig import eventually
from tests.support import PATIENCE_S
from turncoat.exchange import mesh
from turncoat.exchange.mesh import Mesh
from turncoat.kernels._lanes import INCOMING, SMALL_BYTES
from turncoat.ledger.cluster import load_cluster, write_local_cluster

BLOCK = 1 << 16
GREETING_BYTES = 64 + 12 + 14 + 32  # the handshake and the first frame
PREFIX_BYTES = 16  # of a stretch: its offset, length and check
SO_ATTACH_FILTER, BPF_RETURN, BPF_LENGTH, BPF_IF_ABOVE = 26, 6, 0x80, 0x25


class Host:
    def __init__(self, cluster, machine, ports):
        self.frames, self.links = queue.SimpleQueue(), queue.SimpleQueue()
        self.mesh = Mesh(cluster, "run", machine, [m for m in range(len(cluster.machines)) if m != machine])
        self.mesh.start(self, ports.get)

    def on_control(self, machine, header):
        self.frames.put((machine, header, None))

    def allocate(self, machine, header, size):
        return np.empty(size, np.uint8)

    def on_bulk(self, machine, header, payload):
        self.frames.put((machine, header, bytes(payload)))

    def on_link(self, machine, up):
        self.links.put((machine, up))

    def on_visit(self, channel):
        channel.receive()

    def frame(self):
        return self.frames.get(timeout=PATIENCE_S)

    def link(self):
        return self.links.get(timeout=PATIENCE_S)


def start(folder, count):
    """Each knows only the ports of those before it."""
    cluster, hosts = load_cluster(write_local_cluster(folder, count)), []
    for machine in range(count):
        hosts.append(Host(cluster, machine, {m: host.mesh.port for m, host in enumerate(hosts)}))
    for host in hosts:
        assert all(host.link()[1] for _ in range(count - 1))
    return hosts


def test_frames_of_every_size_and_cut_arrive_whole_and_each_lane_keeps_its_order(tmp_path):
    sender, receiver = start(tmp_path, 2)
    random, sent = np.random.default_rng(0), []
    sizes = [0, 1, BLOCK - 1, BLOCK, BLOCK + 1, SMALL_BYTES - 4, SMALL_BYTES, 70 * BLOCK, 70 * BLOCK + 3]
    for number, size in enumerate(map(int, random.choice(sizes, 150))):
        header, data = number.to_bytes(4), random.bytes(size)
        if number % 5 == 0:
            sender.mesh.send_control(1, header + data)
            sent.append((0, header + data, None))
        else:
            cuts = np.sort(random.integers(0, size + 1, random.choice([0, 1, 300])))
            sender.mesh.send_bulk(1, header, np.split(np.frombuffer(data, np.uint8), cuts))
            sent.append((0, header, data))
    received = [receiver.frame() for _ in sent]

    def by_lane(frames):
        return sorted(frames, key=lambda frame: len(frame[2] or b"") + 4 > SMALL_BYTES)

    assert by_lane(received) == by_lane(sent)
    assert sender.mesh.bytes_sent == sum(len(header) + len(data or b"") for _, header, data in sent)


def test_the_background_keeps_its_order_beside_bulk_for_every_peer(tmp_path):
    sender, receiver, other = start(tmp_path, 3)
    random = np.random.default_rng(0)
    sent = [(0, b"trails", random.bytes(size)) for size in [70 * BLOCK, 0, 1, SMALL_BYTES + 1, 9]]
    for _, header, data in sent:
        sender.mesh.send_to_each([1, 2], b"round", [sent[0][2]])
        sender.mesh.send_background(1, header, [data])
    rounds = [(0, b"round", sent[0][2])] * len(sent)
    assert sorted((receiver.frame() for _ in 2 * sent), key=lambda frame: frame[1]) == rounds + sent
    assert [other.frame() for _ in sent] == rounds


def test_an_array_is_held_until_it_is_written_and_no_longer(tmp_path):
    sender, receiver = start(tmp_path, 2)
    array = np.full(1 << 24, 7, np.uint8)
    sender.mesh.send_bulk(1, b"", [array])
    alive = weakref.ref(array)
    del array
    assert receiver.frame()[2] == bytes([7]) * (1 << 24)
    eventually(lambda: receiver.mesh.send_control(0, b"ping") or alive() is None)


def test_what_is_not_one_piece_of_memory_is_refused(tmp_path):
    sender, receiver = start(tmp_path, 2)
    with pytest.raises(ValueError, match="contiguous"):
        sender.mesh.send_bulk(1, b"", [np.zeros(4), np.zeros(8)[::2]])
    sender.mesh.send_control(1, b"next")
    assert receiver.frame() == (0, b"next", None)


def test_threads_do_not_grow_with_the_peers(tmp_path):
    before, count = len(os.listdir("/proc/self/task")), 12  # noqa: PTH208
    hosts = start(tmp_path, count)
    for machine, host in enumerate(hosts):
        for peer in set(range(count)) - {machine}:
            host.mesh.send_bulk(peer, bytes([peer]), [bytes([machine]) * 1000])
    for machine, host in enumerate(hosts):
        expected = {(peer, bytes([machine]), bytes([peer]) * 1000) for peer in set(range(count)) - {machine}}
        assert {host.frame() for _ in expected} == expected
    eventually(lambda: len(os.listdir("/proc/self/task")) - before <= 10 * count)  # noqa: PTH208


def test_hosts_that_were_told_wrong_ports_link_once_either_learns_the_right_one(tmp_path):
    cluster = load_cluster(write_local_cluster(tmp_path, 2))
    told = [{1 - machine: cluster.machines[1 - machine].host_ports[-1]} for machine in range(2)]
    first, second = (Host(cluster, machine, told[machine]) for machine in range(2))
    eventually(lambda: first.mesh.directory([1]).ports.get(1) and second.mesh.directory([0]).ports.get(0))
    told[0][1] = second.mesh.port
    assert (first.link(), second.link()) == ((1, True), (0, True))


@pytest.fixture
def twins(monkeypatch):
    """The two sockets of each lane that comes in. No lane is given up, however long one of them is deaf."""
    found, own, attach, begin = {}, [], Mesh._attach, Mesh.start

    def note(self, peer, kind, channels):
        """The hosts of earlier tests live on, and any host may call again if its first call was slow."""
        if kind >= INCOMING and self in own:
            found[self, peer, kind] = [stack.enter_context(channel.socket.dup()) for channel in channels]
        return attach(self, peer, kind, channels)

    monkeypatch.setattr(Mesh, "start", lambda self, *given: own.append(self) or begin(self, *given))
    monkeypatch.setattr(Mesh, "_attach", note)
    monkeypatch.setattr(mesh, "UNACKNOWLEDGED_MS", 0)
    monkeypatch.setattr(mesh, "PATIENCE_US", 0)
    with contextlib.ExitStack() as stack:
        yield found.values()


def deafen(twins, which):
    """The kernel drops every packet for this twin of each lane, and none for the other."""
    eventually(lambda: len(twins) == 2 * INCOMING)
    for index, sock in (each for pair in twins for each in enumerate(pair)):
        program = np.array([BPF_RETURN, 0 if index == which else -1], np.int32)
        sock.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, program.ctypes.data))


@pytest.mark.parametrize("size", [1, 3 * BLOCK, 70 * BLOCK + 3])
@pytest.mark.parametrize("send", [Mesh.send_bulk, Mesh.send_background])
def test_frames_pass_a_connection_that_loses_packets_and_arrive_once(tmp_path, twins, send, size):
    sender, receiver = start(tmp_path, 2)
    random = np.random.default_rng(size)
    for deaf, most in [(None, size), (0, size), (None, size), (1, 100), (None, size), (0, 100)]:
        deafen(twins, deaf)
        sent = [(0, bytes([number]), random.bytes(most // (1 + number))) for number in range(4)]
        for _, header, data in sent:
            send(sender.mesh, 1, header, [data[:7], data[7:]])
        assert [receiver.frame() for _ in sent] == sent
    assert sender.links.empty()


def relay(listener, port, damage):
    """Passes connections on, and flips a bit of what the caller sends if `damage` holds its place."""

    def pump(source, target, places):
        passed = 0
        with contextlib.suppress(OSError):
            while data := bytearray(source.recv(BLOCK)):
                if places and passed <= places[0] < passed + len(data):
                    data[places.pop() - passed] ^= 1
                passed += len(data)
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        threading.Thread(target=pump, args=(near, far, damage), daemon=True).start()
        threading.Thread(target=pump, args=(far, near, []), daemon=True).start()


@pytest.mark.parametrize("size", [100, SMALL_BYTES + BLOCK])
def test_a_changed_frame_is_not_delivered_and_its_sender_is_told_and_reconnects(tmp_path, size):
    cluster, damage = load_cluster(write_local_cluster(tmp_path, 2)), []
    receiver = Host(cluster, 1, {})
    receiver.mesh._call = lambda *_: threading.Event().wait()  # or it would tell its true port
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=relay, args=(listener, receiver.mesh.port, damage), daemon=True).start()
    sender = Host(cluster, 0, {1: listener.getsockname()[1]})
    payload_at = 13 + 4 + 32
    for place in [
        -16,
        -9,
        -8,
        -5,
        -1,
        0,
        4,
        11,
        12,
        13,
        17,
        payload_at,
        payload_at + size - 1,
        payload_at + size + 31,
    ]:
        assert sender.link() == (1, True)
        damage.append(GREETING_BYTES + PREFIX_BYTES + place)
        sender.mesh.send_bulk(1, b"head", [bytes(size)])
        assert sender.link() == (1, False)
    assert sender.link() == (1, True)
    sender.mesh.send_bulk(1, b"sound", [bytes(size)])
    assert receiver.frame() == (0, b"sound", bytes(size))


@pytest.mark.parametrize(("is_caller", "kind"), [(True, mesh.MAIN), (False, mesh.BACKGROUND)])
def test_neither_a_lane_nor_a_visit_stands_on_a_link_that_drops_large_packets(
    tmp_path, monkeypatch, is_caller, kind
):
    caller, other = start(tmp_path, 2)
    steps = [(BPF_LENGTH, 0, 0, 0), (BPF_IF_ABOVE, 0, 1, 1400), (BPF_RETURN, 0, 0, 0), (BPF_RETURN, 0, 0, -1)]
    program, begin = np.array(steps, "u2, u1, u1, i4"), mesh.Channel.__init__

    def narrow(channel, sock, *arguments, caller):
        if caller == is_caller:
            sock.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 4, program.ctypes.data))
        begin(channel, sock, *arguments, caller=caller)

    monkeypatch.setattr(mesh.Channel, "__init__", narrow)
    with pytest.raises(TimeoutError):
        caller.mesh._call(1, kind, 7, 1)
    with pytest.raises(TimeoutError):
        mesh.visit(caller.mesh._cluster, other.mesh.directory([]), 1, 1.0)
