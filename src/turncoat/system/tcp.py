"""What Linux counts of TCP connections."""

import socket
import struct
from collections.abc import Iterable

_COUNTS = struct.Struct("=100xI16xQ8xI76xI")  # tcpi_total_retrans, _bytes_acked, _segs_out and _dsack_dups
_LAST_ACK = struct.Struct("=56xI")  # tcpi_last_ack_recv, in ms ago
_WRAP = 1 << 32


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
