"""A channel delivers exactly what the holder of the key sent, in order, or else raises."""

import queue
import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import numpy as np
import pytest

from tests.support import PATIENCE_S
from turncoat.ledger.network import wire
from turncoat.ledger.network.wire import Channel, WireError

SECRET = bytes(range(32))
HANDSHAKE_BYTES = 64


@pytest.fixture
def pool():
    with ThreadPoolExecutor(2) as pool:
        yield pool


@pytest.fixture
def sockets(pool, monkeypatch):
    """Makes connected pairs on loopback."""
    monkeypatch.setattr(wire, "HANDSHAKE_S", PATIENCE_S)
    with ExitStack() as stack, socket.create_server(("127.0.0.1", 0)) as server:

        def connect():
            pair = socket.create_connection(server.getsockname()), server.accept()[0]
            for sock in pair:
                stack.enter_context(sock).settimeout(PATIENCE_S)
            return pair

        yield connect


@pytest.fixture
def channels(sockets, pool):
    def connect():
        near, far = sockets()
        accepted = pool.submit(Channel.accept, far, SECRET, "test")
        return Channel(near, SECRET, "test", caller=True), accepted.result()

    return connect


def framed(channel, header, *parts):
    return b"".join(view for batch in channel.frame(header, parts) for view in batch)


def deliver(sender, data):
    sender.socket.sendall(data)
    sender.socket.shutdown(socket.SHUT_WR)


def test_a_payload_is_reported_as_it_arrives(channels, pool):
    sender, receiver = channels()
    size, reports = wire.CHUNK_BYTES + 5, queue.SimpleQueue()
    data = framed(sender, b"header", bytes(size))
    receiving = pool.submit(receiver.receive, on_progress=lambda *report: reports.put(report))
    sender.socket.sendall(data[:100])
    assert 0 < reports.get(timeout=PATIENCE_S)[0] < 100
    sender.socket.sendall(data[100:])
    receiving.result()
    assert [reports.get() for _ in range(reports.qsize())][-1] == (size, size)


def test_only_the_sender_can_leave_a_payload_bare(channels):
    sender, receiver = channels()
    sender.send(b"header", b"payload", bare=True)
    assert list(map(bytes, receiver.receive())) == [b"header", b"payload"]
    data = bytearray(framed(sender, b"header", b"payload"))
    data[11] |= 0x80
    deliver(sender, data)
    with pytest.raises(WireError, match="changed"):
        receiver.receive()


def test_frames_of_every_size_arrive_whole_and_in_order(channels, pool):
    caller, callee = channels()
    random = np.random.default_rng(0)
    sizes = [0, 1, wire.READ_AHEAD_BYTES - 1, wire.READ_AHEAD_BYTES, 0, 2 * wire.CHUNK_BYTES + 3, 5]
    frames = [(random.bytes(index), [random.bytes(size)]) for index, size in enumerate(sizes)]
    frames.append((b"many", [random.bytes(index % 7) for index in range(3 * wire.MAX_BUFFERS)]))
    for sender, receiver in ((caller, callee), (callee, caller)):
        sending = pool.submit(lambda sender=sender: [sender.send(header, *parts) for header, parts in frames])
        for header, parts in frames:
            got_header, payload = receiver.receive()
            assert (got_header, bytes(payload)) == (header, b"".join(parts))
        sending.result()


@pytest.mark.parametrize(
    ("secret", "purpose", "caller"),
    [(bytes(32), "test", False), (SECRET, "another run", False), (SECRET, "test", True)],
    ids=["key", "purpose", "side"],
)
def test_both_ends_refuse_a_stranger(sockets, pool, secret, purpose, caller):
    near, far = sockets()
    other = pool.submit(Channel, far, secret, purpose, caller=caller)
    with pytest.raises(WireError, match="another cluster key"):
        Channel(near, SECRET, "test", caller=True)
    assert isinstance(other.exception(), WireError)
    assert near.fileno() == far.fileno() == -1


def test_an_echo_of_its_own_handshake_is_refused(sockets, pool):
    near, far = sockets()
    accepted = pool.submit(Channel.accept, far, SECRET, "test")
    for _ in range(HANDSHAKE_BYTES):
        near.sendall(near.recv(1))
    assert isinstance(accepted.exception(), WireError)


def test_a_change_to_any_byte_of_a_frame_is_noticed(channels):
    length = len(framed(channels()[0], b"head", b"payload"))
    for position in range(length):
        sender, receiver = channels()
        data = bytearray(framed(sender, b"head", b"payload"))
        data[position] ^= 1
        deliver(sender, data)
        with pytest.raises(WireError):
            receiver.receive(
                lambda header, size: bytearray(size) if (header, size) == (b"head", 7) else 1 / 0
            )


@pytest.mark.parametrize("kept", [0, 5, 20, 50, -1])
def test_a_frame_that_is_cut_short_is_not_delivered(channels, kept):
    sender, receiver = channels()
    deliver(sender, framed(sender, b"head", b"payload")[:kept])
    with pytest.raises(WireError, match="closed"):
        receiver.receive()


@pytest.mark.parametrize("second", ["replayed", "after a dropped one", "reflected", "of another connection"])
def test_an_authentic_frame_is_refused_out_of_its_place(channels, second):
    (sender, receiver), (other, _) = channels(), channels()
    ours, theirs, others = ([framed(end, b"same") for _ in range(3)] for end in (sender, receiver, other))
    misplaced = {
        "replayed": ours[0],
        "after a dropped one": ours[2],
        "reflected": theirs[1],
        "of another connection": others[1],
    }
    deliver(sender, ours[0] + misplaced[second])
    assert receiver.receive() == (b"same", b"")
    with pytest.raises(WireError, match="changed"):
        receiver.receive()


@pytest.mark.parametrize("sizes", [(wire.MAX_HEADER_BYTES + 1, 0), (0, wire.MAX_PAYLOAD_BYTES + 1)])
def test_an_oversized_frame_is_refused_before_it_is_read(channels, sizes):
    sender, receiver = channels()
    deliver(sender, struct.pack("<IQ", *sizes))
    with pytest.raises(WireError, match="over the limit"):
        receiver.receive()


def test_an_oversized_frame_is_not_sent(channels, monkeypatch):
    sender, receiver = channels()
    monkeypatch.setattr(wire, "MAX_PAYLOAD_BYTES", 8)
    with pytest.raises(WireError, match="over the limit"):
        sender.send(b"large", bytes(5), bytes(4))
    sender.send(b"fits", bytes(8))
    assert receiver.receive()[0] == b"fits"
