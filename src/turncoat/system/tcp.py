"""How Linux is to treat TCP connections, and what it counts of them."""

import contextlib
import socket
import struct
from collections.abc import Iterable

_COUNTS = struct.Struct("=100xI16xQ8xI76xI")  # tcpi_total_retrans, _bytes_acked, _segs_out and _dsack_dups
_LAST_ACK = struct.Struct("=56xI")  # tcpi_last_ack_recv, in ms ago
_ROUND_TRIP = struct.Struct("=148xI")  # tcpi_min_rtt, in microseconds
_WRAP = 1 << 32
TCP_RTO_MIN_US = 45  # from Linux 6.15
LEAST_TIMEOUT_US = 20_000
QUEUED_BYTES, NEAR_US = 1 << 20, 10_000


def repeat_soon(connection: socket.socket) -> None:
    """Have a lost packet sent again sooner than after 200 ms, if the kernel allows."""
    with contextlib.suppress(OSError):
        connection.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MIN_US, LEAST_TIMEOUT_US)


def keep_queue_short(connection: socket.socket) -> None:
    """For the background: what the kernel has taken can no longer yield. A far peer needs more under way."""
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _ROUND_TRIP.size)
    if _ROUND_TRIP.unpack(info.ljust(_ROUND_TRIP.size, b"\0"))[0] < NEAR_US:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, QUEUED_BYTES // 2)  # Linux doubles it


class _Connection:
    def __init__(self, connection: socket.socket) -> None:
        self.socket = connection.dup()
        self._sent = self._resent = self._needless = self._acked_bytes = 0
        self._is_cut = False

    def take(self) -> tuple[int, int]:
        info = self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _COUNTS.size)
        resent, acked_bytes, sent, needless = _COUNTS.unpack(info.ljust(_COUNTS.size, b"\0"))
        repeats = (resent - self._resent) % _WRAP
        news = (sent - self._sent) % _WRAP, max(0, repeats - (needless - self._needless) % _WRAP)
        was_cut = self._is_cut
        self._is_cut = acked_bytes == self._acked_bytes and (was_cut or repeats > 0)
        self._sent, self._resent, self._needless, self._acked_bytes = sent, resent, needless, acked_bytes
        return (0, 0) if was_cut or self._is_cut else news


class Segments:
    """Of some connections together, which stay open until this is closed too."""

    def __init__(self, connections: Iterable[socket.socket]) -> None:
        self._connections = [_Connection(each) for each in connections]

    def take(self) -> tuple[int, int]:
        """How many were sent since the last call, and how many of those made up for a loss.

        A repeat that the receiver had already, as when its machine is busy and answers late, did not.
        A connection on which nothing got through is cut, not lossy. It counts again once it has made that up.
        """
        sent, resent = map(sum, zip(*(each.take() for each in self._connections), strict=True))
        return sent, resent

    def unacknowledged_s(self) -> float:
        """Since the other end's kernel last answered on any of them."""
        sockets = (each.socket for each in self._connections)
        infos = (each.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_ACK.size) for each in sockets)
        return float(min(_LAST_ACK.unpack(info)[0] for info in infos) / 1000)

    def close(self) -> None:
        for each in self._connections:
            each.socket.close()
