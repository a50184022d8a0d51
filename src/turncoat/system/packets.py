"""Reads all that waits on a packet socket with one system call. See recvmmsg(2)."""

import ctypes
import socket

import numpy as np

BATCH = 512  # packets, which is more than a socket holds by default

_IOVEC = np.dtype([("base", np.uintp), ("size", np.uintp)])
_MMSGHDR = np.dtype(
    {
        "names": ["iovecs", "count", "received"],
        "formats": [np.uintp, np.uintp, np.uint32],
        "offsets": [16, 24, 56],
        "itemsize": 64,
    }
)
_recvmmsg = ctypes.CDLL(None).recvmmsg


class PacketReader:
    """Packets are cut to `limit` bytes. For one thread."""

    def __init__(self, limit: int) -> None:
        self._limit = limit
        self._buffer = np.zeros(BATCH * limit, np.uint8)
        self._iovecs, self._headers = np.zeros(BATCH, _IOVEC), np.zeros(BATCH, _MMSGHDR)
        self._iovecs["base"], self._iovecs["size"] = _addresses(self._buffer, limit), limit
        self._headers["iovecs"], self._headers["count"] = _addresses(self._iovecs, _IOVEC.itemsize), 1
        self._address = ctypes.c_void_p(self._headers.ctypes.data)

    def read(self, sock: socket.socket) -> list[bytes]:
        """Never waits. As with `recv`, an empty packet means that the other end has closed."""
        sizes, data = self._headers["received"][: self._receive(sock)].tolist(), self._buffer.data
        return [bytes(data[i * self._limit : i * self._limit + size]) for i, size in enumerate(sizes)]

    def discard(self, sock: socket.socket) -> None:
        self._receive(sock)

    def _receive(self, sock: socket.socket) -> int:
        count: int = _recvmmsg(sock.fileno(), self._address, BATCH, socket.MSG_DONTWAIT, None)
        return max(0, count)


def _addresses(array: np.ndarray, stride: int) -> np.ndarray:
    return array.ctypes.data + stride * np.arange(BATCH)
