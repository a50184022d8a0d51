"""The host's handle on its fork server, and on each process that the fork server forks for it."""

import asyncio
import contextlib
import os
import select
import signal
import socket
from collections import deque
from collections.abc import Callable, Sequence

from turncoat.kernels.switchboard import Switchboard
from turncoat.process.exits import MET_PASSING_ERROR
from turncoat.system import linux
from turncoat.system.family import has_exited_with, was_killed
from turncoat.system.packets import send_whole
from turncoat.system.processes.programs import start_program
from turncoat.training.arithmetic import worker_environment
from turncoat.training.device_frames import PIDS
from turncoat.worker.fork_server import READY
from turncoat.worker.frames import MAX_ORDER_BYTES, FirstFrame, ForkServerSetup, encode

RESTART_S = 0.02  # doubles while a process keeps dying young
MAX_RESTART_S = 2.0


def _socket_pair() -> tuple[socket.socket, socket.socket]:
    ours, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    ours.setblocking(False)
    return ours, theirs


def _has_hung_up(sock: socket.socket) -> bool:
    hung_up = select.poll()
    hung_up.register(sock, select.POLLRDHUP)
    return bool(hung_up.poll(0))


def open_process(pid: int, sock: socket.socket) -> int | None:
    """A pidfd of the process at the other end of `sock`, unless it has died.

    The fork server reaps its children, so a dead one's pid may already be another process's.
    """
    try:
        pidfd = linux.pidfd_open(pid)
    except ProcessLookupError:
        return None
    if _has_hung_up(sock):
        os.close(pidfd)
        return None
    return pidfd


class ForkServer:
    def __init__(
        self, command: Sequence[str], plan: ForkServerSetup, on_lost: Callable[[str | None], None]
    ) -> None:
        """`on_lost` gets the reason why this machine may not join, or None if the fork server died."""
        self._loop = asyncio.get_running_loop()
        self._on_lost = on_lost
        self._socket, theirs = _socket_pair()
        with theirs:
            descriptors = [theirs.fileno(), plan.arena, plan.outboxes]
            self._process = start_program(
                [*command, str(theirs.fileno())], pass_fds=descriptors, env=worker_environment()
            )
        send_whole(self._socket, encode(plan))
        self.changes = 0  # how often one of its children has started or been stopped
        self.device_pids: list[int] = []  # the workers' first, then the one for audits
        self._births: deque[tuple[bytes, socket.socket]] = deque()
        self._loop.add_reader(self._socket, self._on_readable)

    @property
    def was_killed(self) -> bool:
        """Once it is lost: whether it was ended from outside, as against by itself."""
        return was_killed(self._process.pid)

    @property
    def met_passing_error(self) -> bool:
        """Likewise, whether its machine lacked something for the moment, such as room for a process."""
        return has_exited_with(self._process.pid, MET_PASSING_ERROR)

    def fork(self, kind: bytes = b"f") -> socket.socket:
        """The socket of a new process, which takes frames at once and answers when it has started."""
        ours, theirs = _socket_pair()
        self._births.append((kind, theirs))
        self._flush()
        return ours

    def _flush(self) -> None:
        self._loop.remove_writer(self._socket)
        try:
            while self._births:
                kind, theirs = self._births[0]
                socket.send_fds(self._socket, [kind], [theirs.fileno()])
                self._births.popleft()[1].close()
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
                if frame.startswith(PIDS):
                    self.device_pids, frame = list(map(int, frame.split()[1:])), READY
                    self.changes += 1
        if frame != READY:
            self._on_lost(frame.decode() or None)


class Child:
    """One worker or referee, restarted whenever it dies, until it is stopped."""

    def __init__(
        self,
        fork_server: ForkServer,
        switchboard: Switchboard,
        line: int,
        start: FirstFrame,
        on_started: Callable[[bool], None],
    ) -> None:
        """`on_started` hears of each new process, and whether the last one ended with a request in hand."""
        self._loop = asyncio.get_running_loop()
        self._fork_server, self._switchboard, self._line = fork_server, switchboard, line
        self._start, self._on_started = start, on_started
        self.pid: int | None = None  # None until the process has started
        self.has_joined = False  # whether this process is known to follow the committed steps
        self.was_killed = False  # the last process that had started, as against ending by itself
        self._had_request = False
        self._pidfd: int | None = None
        self._socket: socket.socket | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._restart_s = RESTART_S
        self._fork()

    def wake(self, is_last_word: bool) -> None:
        """With an order to do nothing. After the last word it can send no more, so no flood holds it up."""
        if self._socket and self.pid:
            self.has_joined = True
            with contextlib.suppress(BlockingIOError, ConnectionError):  # it has orders enough, or has died
                self._socket.send(encode(0))
            if is_last_word:
                self._socket.shutdown(socket.SHUT_RD)

    def on_closed(self) -> None:
        if self.pid:
            self.was_killed = was_killed(self.pid)
            self.restart()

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
                linux.pidfd_send_signal(self._pidfd, signal.SIGKILL)
            os.close(self._pidfd)
        if self._socket:
            self._loop.remove_reader(self._socket)
            self._had_request |= self._switchboard.attach(self._line, -1)
            self._socket.close()
        self.has_joined = False
        self._fork_server.changes += 1
        self._socket = self._timer = self._pidfd = self.pid = None

    def _fork(self) -> None:
        self._forked_at = self._loop.time()
        self._socket = self._fork_server.fork()
        send_whole(self._socket, encode(self._start))
        self._loop.add_reader(self._socket, self._on_first_frame, self._socket)

    def _on_first_frame(self, sock: socket.socket) -> None:
        """The pid, which is sent before any conduct runs and so can be believed."""
        try:
            frame = sock.recv(MAX_ORDER_BYTES)
        except BlockingIOError:
            return
        except ConnectionError:
            frame = b""
        if not frame or (pidfd := open_process(int(frame), sock)) is None:
            self.restart()
            return
        self._loop.remove_reader(sock)
        self._pidfd, self.pid = pidfd, int(frame)
        self._fork_server.changes += 1
        had_request, self._had_request = self._had_request, False
        self._on_started(had_request)  # which may yet withdraw what was meant for the last process
        if self._socket is sock:
            self._switchboard.attach(self._line, sock.fileno())
