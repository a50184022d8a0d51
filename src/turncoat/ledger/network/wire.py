"""Authenticated frames over TCP, between processes that hold the same secret.

Both ends send a fresh nonce and prove that they know the secret and want the same purpose. Every
frame then carries a keyed BLAKE3 tag over its number and bytes, so none can be forged, changed,
replayed or dropped unnoticed. Frames are not encrypted. Calls block and release the GIL.

A sender may leave a payload *bare*, without its tag, if the receiver will believe only the payload's hash.

No round of a step waits for a channel. So in a host, large requests to another computer are background,
which yields the link to the frames of exchange/mesh.py. Answers are not, since a recovery waits for them.
"""

import contextlib
import hmac
import mmap
import os
import socket
import struct
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np
from blake3 import blake3

from turncoat.kernels._lanes import SMALL_BYTES, await_link
from turncoat.spec.seeds import derive
from turncoat.system.files import LEAST_DIRECT_BYTES, as_bytes
from turncoat.system.tcp import keep_queue_short, repeat_soon

MAX_HEADER_BYTES = 1 << 28
MAX_PAYLOAD_BYTES = 1 << 40  # more than the largest state. Room is made only for an authentic header
CHUNK_BYTES = 1 << 22  # hashed and copied while it is in cache
READ_AHEAD_BYTES = 1 << 17
MAX_BUFFERS = 512  # in one write; the system's limit is 1024
HANDSHAKE_S = 2.0
_SIZES = struct.Struct("<IQ")
_BARE = 1 << 63  # in the size of the payload
_TAG_BYTES = 32

Progress = Callable[[int, int], None]  # a payload's bytes so far, and all of them


class WireError(OSError):
    """The other end is gone, is not one of ours, or broke the framing."""


def _new_buffer(header: bytes, size: int) -> Any:
    """A large one begins at a page's border, so that a disk can take it without a copy."""
    if size < LEAST_DIRECT_BYTES:
        return np.empty(size, np.uint8)
    room = np.empty(size + mmap.PAGESIZE, np.uint8)
    return room[-room.ctypes.data % mmap.PAGESIZE :][:size]


class Channel:
    """One thread may send while another receives. After any error the channel must be closed."""

    def __init__(self, sock: socket.socket, secret: bytes, purpose: str, *, caller: bool) -> None:
        self.socket = sock
        self._sent = self._received = 0
        self._buffer = memoryview(bytearray(READ_AHEAD_BYTES))
        self._ahead = self._buffer[:0]  # read from the socket, and not yet used
        self.is_urgent = False  # then it does not yield
        self._is_distant = self._is_background = False
        timeout_s = sock.gettimeout()
        try:
            if sock.family != socket.AF_UNIX:
                sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self._is_distant = sock.getsockname()[0] != sock.getpeername()[0]
            if self._is_distant:
                repeat_soon(sock)
            sock.settimeout(min(timeout_s or HANDSHAKE_S, HANDSHAKE_S))
            mine = os.urandom(32)
            sock.sendall(mine)
            theirs = self._read(32)
            self._send_key = derive(secret, "wire", purpose, caller, mine, theirs)
            self._receive_key = derive(secret, "wire", purpose, not caller, theirs, mine)
            self._callers_key = self._send_key if caller else self._receive_key
            sock.sendall(derive(self._send_key, "proof"))
            if not hmac.compare_digest(self._read(32), derive(self._receive_key, "proof")):
                raise WireError("the other end has another cluster key, or serves something else")
            sock.settimeout(timeout_s)
        except OSError:
            sock.close()
            raise

    @classmethod
    def connect(
        cls, address: str, port: int, secret: bytes, purpose: str, timeout_s: float, scope: bytes = b""
    ) -> "Channel":
        """The timeout stays on `socket`, where it bounds each later read and write.

        A `scope` goes first, to a server that chooses the secret by it.
        """
        with contextlib.ExitStack() as unless_sent:
            sock = unless_sent.enter_context(socket.create_connection((address, port), timeout_s))
            sock.sendall(scope)
            unless_sent.pop_all()
        channel = cls(sock, secret, purpose, caller=True)
        channel.put_in_background()
        return channel

    @classmethod
    def accept(cls, sock: socket.socket, secret: bytes, purpose: str) -> "Channel":
        return cls(sock, secret, purpose, caller=False)

    @staticmethod
    def read_scope(sock: socket.socket, size: int) -> bytes:
        """Before `accept`."""
        scope, timeout_s = b"", sock.gettimeout()
        sock.settimeout(HANDSHAKE_S)
        while len(scope) < size:
            scope += (part := sock.recv(size - len(scope)))
            _expect_bytes(len(part))
        sock.settimeout(timeout_s)
        return scope

    def put_in_background(self) -> None:
        if self._is_distant:
            keep_queue_short(self.socket)
            self._is_background = True

    def send(self, header: bytes, *parts: Any, bare: bool = False) -> None:
        """Send a header, and contiguous buffers that arrive joined as one payload."""
        for views in self.frame(header, parts, bare):
            self._write(views)

    def frame(self, header: bytes, parts: Sequence[Any], bare: bool = False) -> Iterator[list[memoryview]]:
        """The next frame's bytes, which must all be written, in batches that are still in cache."""
        views = [view for view in map(as_bytes, parts) if view]
        size = sum(map(len, views))
        _check_sizes(len(header), size)
        start = _SIZES.pack(len(header), size + bare * _BARE) + header
        tag = self._tag(self._send_key, self._sent, start)
        self._sent += 1
        batch, batch_bytes = [memoryview(start + tag.digest())], 0
        for chunk in (
            view[at : at + CHUNK_BYTES] for view in views for at in range(0, len(view), CHUNK_BYTES)
        ):
            if batch_bytes >= CHUNK_BYTES or len(batch) >= MAX_BUFFERS:
                yield batch
                batch, batch_bytes = [], 0
            if not bare:
                tag.update(chunk)
            batch.append(chunk)
            batch_bytes += len(chunk)
        yield [*batch, memoryview(tag.digest())] if size and not bare else batch

    def _write(self, views: list[memoryview]) -> None:
        is_background, written = self._is_background and sum(map(len, views)) > SMALL_BYTES, 0
        while views:
            if is_background and not self.is_urgent:
                await_link(written)
            written = sent = self.socket.sendmsg(views)
            while views and sent >= len(views[0]):
                sent -= len(views.pop(0))
            if sent:
                views[0] = views[0][sent:]

    def receive(
        self, allocate: Callable[[bytes, int], Any] = _new_buffer, on_progress: Progress | None = None
    ) -> tuple[bytes, Any]:
        """Return a header and its payload, read into `allocate(authentic header, size)`."""
        sizes = self._read(_SIZES.size)
        header_size, size = _SIZES.unpack(sizes)
        bare, size = divmod(size, _BARE)
        _check_sizes(header_size, size)
        rest = self._read(header_size + _TAG_BYTES)
        header = rest[:header_size]
        tag = self._tag(self._receive_key, self._received, sizes + header)
        self._received += 1
        _check_tag(tag, rest[header_size:])
        if not size:
            return header, b""
        payload = allocate(header, size)
        view, received = as_bytes(payload), 0
        for offset in range(0, size, CHUNK_BYTES):
            end = min(size, offset + CHUNK_BYTES)
            while received < end:
                received += self._read_some(view[received:end])
                if on_progress:
                    on_progress(received, size)
            if not bare:
                tag.update(view[offset:end])
        if not bare:
            _check_tag(tag, self._read(_TAG_BYTES))
        return header, payload

    def detach(self) -> tuple[int, bytes]:
        """Give up the socket, for frames of another kind from the caller, and return it with their key."""
        return self.socket.detach(), derive(self._callers_key, "detached")

    def close(self) -> None:
        """Close the channel, waking any thread that is blocked on it."""
        with contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)
        self.socket.close()

    @staticmethod
    def _tag(key: bytes, number: int, start: bytes) -> blake3:
        return blake3(number.to_bytes(8, "little") + start, key=key)

    def _read(self, size: int) -> bytes:
        buffer = bytearray(size)
        view = memoryview(buffer)
        while view:
            view = view[self._read_some(view) :]
        return bytes(buffer)

    def _read_some(self, view: memoryview) -> int:
        """Every call of the system costs a turn at the GIL, so a small frame is taken in one."""
        if not self._ahead:
            if len(view) >= READ_AHEAD_BYTES:
                return _expect_bytes(self.socket.recv_into(view, len(view), socket.MSG_WAITALL))
            self._ahead = self._buffer[: _expect_bytes(self.socket.recv_into(self._buffer))]
        count = min(len(view), len(self._ahead))
        view[:count], self._ahead = self._ahead[:count], self._ahead[count:]
        return count


def _expect_bytes(count: int) -> int:
    if not count:
        raise WireError("the other end closed the connection")
    return count


def _check_sizes(header_size: int, size: int) -> None:
    if header_size > MAX_HEADER_BYTES or size > MAX_PAYLOAD_BYTES:
        raise WireError(
            f"a frame of {header_size} + {size} bytes is over the limit "
            f"of {MAX_HEADER_BYTES} + {MAX_PAYLOAD_BYTES}"
        )


def _check_tag(tag: blake3, claimed: bytes) -> None:
    if not hmac.compare_digest(tag.digest(), claimed):
        raise WireError("a frame was changed on its way")
