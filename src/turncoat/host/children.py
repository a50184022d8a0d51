"""The host's handle on its fork server, and on each process that the fork server forks for it."""

import asyncio
import contextlib
import os
import select
import signal
import socket
from collections import deque
from collections.abc import Callable, Sequence

from turncoat.system.family import was_killed
from turncoat.system.packets import PacketReader
from turncoat.system.warm import spawn
from turncoat.training.arithmetic import worker_environment
from turncoat.worker.fork_server import READY
from turncoat.worker.frames import (
    MAX_ANSWER_BYTES,
    MAX_ORDER_BYTES,
    Answer,
    Plan,
    Start,
    decode_answer,
    encode,
    send_whole,
)

JUNK_PAUSE_S = 0.008  # for which a process is not read after unasked frames
JUNK_FRAME_S = 0.0002  # and for each of them
RESTART_S = 0.02  # doubles while a process keeps dying young
MAX_RESTART_S = 2.0

_packets = PacketReader(MAX_ANSWER_BYTES + 1)


def _socket_pair() -> tuple[socket.socket, socket.socket]:
    ours, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    ours.setblocking(False)
    return ours, theirs


def _has_hung_up(sock: socket.socket) -> bool:
    hung_up = select.poll()
    hung_up.register(sock, select.POLLRDHUP)
    return bool(hung_up.poll(0))


def _open_process(pid: int, sock: socket.socket) -> int | None:
    """A pidfd of the process at the other end of `sock`, unless it has died.

    The fork server reaps its children, so a dead one's pid may already be another process's.
    """
    try:
        pidfd = os.pidfd_open(pid)
    except ProcessLookupError:
        return None
    if _has_hung_up(sock):
        os.close(pidfd)
        return None
    return pidfd


class ForkServer:
    def __init__(self, command: Sequence[str], plan: Plan, on_lost: Callable[[str | None], None]) -> None:
        """`on_lost` gets the reason why this machine may not join, or None if the fork server died."""
        self._loop = asyncio.get_running_loop()
        self._on_lost = on_lost
        self._socket, theirs = _socket_pair()
        with theirs:
            descriptors = [theirs.fileno(), plan.arena, plan.outboxes]
            self._process = spawn(
                [*command, str(theirs.fileno())], pass_fds=descriptors, env=worker_environment()
            )
        send_whole(self._socket, encode(plan))
        self._births: deque[socket.socket] = deque()
        self._loop.add_reader(self._socket, self._on_readable)

    @property
    def was_killed(self) -> bool:
        """Once it is lost: whether it was ended from outside, as against by itself."""
        return was_killed(self._process.pid)

    def fork(self) -> socket.socket:
        """The socket of a new process, which takes frames at once and answers when it has started."""
        ours, theirs = _socket_pair()
        self._births.append(theirs)
        self._flush()
        return ours

    def _flush(self) -> None:
        self._loop.remove_writer(self._socket)
        try:
            while self._births:
                socket.send_fds(self._socket, [b"f"], [self._births[0].fileno()])
                self._births.popleft().close()
        except BlockingIOError:
            self._loop.add_writer(self._socket, self._flush)
        except ConnectionError:
            pass  # the reader reports it

    def _on_readable(self) -> None:
        """Reads all there is. If it ended with our frames unread, a reset comes first, and no second call."""
        frame = READY
        with contextlib.suppress(BlockingIOError):
            while frame == READY:
                with contextlib.suppress(ConnectionResetError):
                    frame = self._socket.recv(MAX_ORDER_BYTES)
        if frame != READY:
            self._on_lost(frame.decode() or None)


class Child:
    """One worker or referee, restarted whenever it dies, until it is stopped."""

    def __init__(
        self,
        fork_server: ForkServer,
        start: Start,
        on_answer: Callable[[Answer], bool],
        on_ready: Callable[[bool], None],
        owes: Callable[[], bool],
    ) -> None:
        """`on_answer` says whether the answer was asked for, and `owes` whether any is.

        `on_ready` is called when frames can be sent again, with True if it is to a new process.
        """
        self._loop = asyncio.get_running_loop()
        self._fork_server, self._start = fork_server, start
        self._on_answer, self._on_ready, self._owes = on_answer, on_ready, owes
        self._muted = False
        self.is_awaited = False  # then its junk is read without pauses
        self.pid: int | None = None  # None until the process has started
        self.was_killed = False  # the last process that had started, as against ending by itself
        self._pidfd: int | None = None
        self._socket: socket.socket | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._restart_s = RESTART_S
        self._fork()

    def send(self, frame: bytes) -> bool:
        """Whether the frame went out. If not, `on_ready` will follow."""
        if self._socket is None or self.pid is None:
            return False
        if self._muted:  # all that it has sent since is unasked
            _packets.discard(self._socket)
            self._listen()
        try:
            self._socket.send(frame)
        except BlockingIOError:
            self._loop.add_writer(self._socket, self._on_writable)
            return False
        except ConnectionError:
            return False
        return True

    def restart(self) -> None:
        self.stop()
        young = self._loop.time() - self._forked_at < MAX_RESTART_S
        self._restart_s = min(2 * self._restart_s, MAX_RESTART_S) if young else RESTART_S
        self._timer = self._loop.call_later(self._restart_s, self._fork)

    def stop(self) -> None:
        if self._timer:
            self._timer.cancel()
        if self._pidfd is not None:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(self._pidfd, signal.SIGKILL)
            os.close(self._pidfd)
        if self._socket:
            self._loop.remove_reader(self._socket)
            self._loop.remove_writer(self._socket)
            self._socket.close()
        self._socket = self._timer = self._pidfd = self.pid = None

    def _fork(self) -> None:
        self._forked_at = self._loop.time()
        self._socket = self._fork_server.fork()
        send_whole(self._socket, encode(self._start))
        self._listen()

    def _listen(self) -> None:
        assert self._socket
        self._muted = False
        self._loop.add_reader(self._socket, self._on_readable, self._socket)

    def _on_writable(self) -> None:
        assert self._socket
        self._loop.remove_writer(self._socket)
        self._on_ready(False)

    def _on_readable(self, sock: socket.socket) -> None:
        """One plain `recv`, the cheapest way to one frame. Only junk is read in batches, by `_sift`."""
        try:
            frame = sock.recv(MAX_ANSWER_BYTES + 1)
        except BlockingIOError:
            return
        except ConnectionError:
            frame = b""
        if not frame and (self.pid is None or _has_hung_up(sock)):  # or else it is an empty packet
            if self.pid is not None:
                self.was_killed = was_killed(self.pid)
            self.restart()
        elif self.pid is None:
            self._on_started(sock, int(frame))
        elif not self._take(frame):
            self._on_junk(sock, 1)

    def _on_started(self, sock: socket.socket, pid: int) -> None:
        """The first frame is sent before any conduct runs, so it can be believed."""
        if (pidfd := _open_process(pid, sock)) is None:
            self.restart()
            return
        self._pidfd, self.pid = pidfd, pid
        self._on_ready(True)

    def _on_junk(self, sock: socket.socket, frames: int) -> None:
        """Stop reading a process that owes nothing. Any other only waits a little: its answer may follow."""
        self._loop.remove_reader(sock)
        if self._owes():
            pause_s = 0.0 if self.is_awaited else JUNK_PAUSE_S + frames * JUNK_FRAME_S
            self._timer = self._loop.call_later(pause_s, self._sift, sock)
        else:
            self._muted = True

    def _sift(self, sock: socket.socket) -> None:
        """Take the answers out of all that has queued up. Listening finds out whether the process died."""
        frames = _packets.read(sock)
        junk = sum(not self._take(frame) for frame in frames if frame and self._socket is sock)
        if self._socket is not sock:
            return
        if junk:
            self._on_junk(sock, junk)
        else:
            self._listen()

    def _take(self, frame: bytes) -> bool:
        answer = decode_answer(frame)
        return answer is not None and self._on_answer(answer)
