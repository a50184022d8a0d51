"""However a lane's bytes are cut or spoilt, its receiver gets only frames that were sent, in their order."""

import contextlib
import queue
import select
import socket
import threading

import numpy as np
import pytest

from tests.support import PATIENCE_S
from turncoat.kernels import _lanes
from turncoat.kernels._lanes import BACKGROUND, INCOMING, LANES_PER_PEER, MAIN

KEY = bytes(range(32))
SIZES = 0, 1, 63, 4097, 65_535, 65_537, 300_001


class Loop:
    """Lanes that send to themselves through the test."""

    def __init__(self, lacking=0):
        self.lanes, self.frames, self._lacking = _lanes.start(1, 1), queue.SimpleQueue(), lacking
        _lanes.set_patience(self.lanes, 2**31 - 1)
        threading.Thread(target=self._deliver, daemon=True).start()

    def _deliver(self):
        try:
            while True:
                _lanes.deliver(self.lanes, self, lambda *_: None)
        except ValueError as error:
            self.frames.put(error)

    def allocate(self, machine, header, size):
        return np.empty(size - self._lacking, np.uint8)

    def on_bulk(self, machine, header, payload):
        self.frames.put((header, bytes(payload)))

    @contextlib.contextmanager
    def end_of(self, lane):
        (ours, theirs), (idle, twin) = socket.socketpair(), socket.socketpair()
        _lanes.attach(self.lanes, lane, 0, (theirs.detach(), twin.detach()), KEY)
        ours.settimeout(PATIENCE_S)
        with ours, idle:
            yield ours

    def relay(self, kind, frames, random, spoilt_at=-1):
        """Until all have arrived or the receiver has hung up. Returns whether it has."""
        with self.end_of(kind) as source, self.end_of(INCOMING + kind) as sink:
            for header, data in frames:
                cuts = np.sort(random.integers(len(data) + 1, size=random.integers(4)))
                _lanes.send(
                    self.lanes,
                    kind,
                    True,
                    header,
                    list(map(np.copy, np.split(np.frombuffer(data, "u1"), cuts))),
                )
            while self.frames.qsize() < len(frames):
                ready = select.poll()
                for each in source, sink:
                    ready.register(each, select.POLLIN)
                if sink.fileno() in (events := dict(ready.poll(10))):
                    return True
                if events:
                    chunk = bytearray(source.recv(int(2 ** random.uniform(0, 17))))
                    if 0 <= spoilt_at < len(chunk):
                        chunk[spoilt_at] ^= 1 << int(random.integers(8))
                    spoilt_at -= len(chunk)
                    with contextlib.suppress(ConnectionError):
                        sink.sendall(chunk)
        return False


def frames_from(random):
    return [
        (random.bytes(header), random.bytes(data)) for header, data in random.choice(SIZES, (6, 2)) // (9, 1)
    ]


@pytest.mark.parametrize("kind", [MAIN, BACKGROUND])
def test_frames_arrive_however_their_bytes_are_cut(kind):
    loop = Loop()
    for random in map(np.random.default_rng, range(20)):
        assert not loop.relay(kind, frames := frames_from(random), random)
        assert [loop.frames.get_nowait() for _ in frames] == frames


@pytest.mark.parametrize("kind", [MAIN, BACKGROUND])
def test_one_wrong_bit_ends_the_connection_before_its_frame_is_delivered(kind):
    loop, random = Loop(), np.random.default_rng(kind)
    frames = [(b"header", random.bytes(70))]
    stretch, sizes = 16, 13  # bytes. A wrong size may leave the receiver waiting for later frames
    for at in *range(stretch), *range(stretch + sizes, stretch + sizes + 6 + 32 + 70 + 32):
        assert loop.relay(kind, frames, random, at)
    assert not loop.relay(kind, [(b"sound", b"")], random)
    assert loop.frames.get_nowait() == (b"sound", b"")


@pytest.mark.parametrize("kind", [MAIN, BACKGROUND])
def test_too_little_room_for_a_payload_is_refused(kind):
    (loop := Loop(lacking=1)).relay(kind, [(b"", bytes(5000))], np.random.default_rng(0))
    assert "no room" in str(loop.frames.get(timeout=PATIENCE_S))


def test_what_is_no_lane_is_refused():
    lanes = _lanes.start(1, 1)
    for lane in -1, LANES_PER_PEER:
        with pytest.raises(ValueError, match="no lane"):
            _lanes.send(lanes, lane, True, b"", ())
    for sockets, key in ((2**30, -1), KEY), ((2**30, 2**30), KEY[:-1]):
        with pytest.raises(ValueError, match="two sockets and a key"):
            _lanes.attach(lanes, MAIN, 0, sockets, key)
    with pytest.raises(ValueError, match="too many"):
        _lanes.start(2**31 - 1, 1)
