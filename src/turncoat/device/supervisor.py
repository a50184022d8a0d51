"""Keeps a task's device processes running, and hands each new connection to one of them.

There is one for each GPU, and one more for audits, so that no input is checked by the process that made it.
A plug-in's every score gets a new one, since a model may cache what follows from its weights.
Each is forked when it is first wanted. One that dies, hangs or stays paused is gone, with all that it had
under way on its device, before the next is forked. This process never touches a device.
"""

import contextlib
import errno
import itertools
import os
import select
import signal
import socket
import sys
import time
import traceback
from dataclasses import dataclass
from pathlib import Path

from turncoat.device.server import DeviceServer
from turncoat.spec.errors import PluginError, SpecError, as_reason
from turncoat.system.failures import errno_of
from turncoat.system.gpus import gpu_names
from turncoat.system.processes import fork, raise_open_files_limit
from turncoat.system.processes.programs import PAUSE_S, take_handed
from turncoat.system.stopwatch import TICK_S
from turncoat.system.watchdog import Watchdog
from turncoat.training.device_frames import AUDITS, ONE_SCORE, PIDS, Board, Setup
from turncoat.training.stored import read_description

EXPLAINED = 3  # the exit code of a device process that has put its cause on the board
RETRY_S = 1.0  # after one that ended by itself
AUDITOR, SCORER = -1, -2


@dataclass
class _Child:
    pid: int
    door: socket.socket
    watchdog: Watchdog
    paused_s: float = 0.0


class Supervisor:
    def __init__(self, setup: Setup) -> None:
        self._setup, self._board, self._door = setup, Board(setup.board), socket.socket(fileno=setup.door)
        self._folder = Path(os.fsdecode(setup.folder))
        is_cuda = read_description(self._folder, setup.digests).compute.device == "cuda"
        self._gpus = max(1, len(gpu_names())) if is_cuda else 1
        self._turns = itertools.cycle(range(self._gpus))
        self._children: dict[int, _Child] = {}

    def serve(self) -> None:
        (waiting := select.poll()).register(self._door, select.POLLIN)
        looked_at = time.monotonic()
        while True:
            is_knocked = waiting.poll(1000 * TICK_S)
            passed_s, looked_at = min(time.monotonic() - looked_at, 2 * TICK_S), time.monotonic()
            for index in list(self._children):
                self._look(index, passed_s)
            if is_knocked:
                purpose, descriptors, _, _ = socket.recv_fds(self._door, 1, 1)
                if not descriptors:
                    return
                self._hand_over(self._index_for(purpose), descriptors[0])

    def _index_for(self, purpose: bytes) -> int:
        if purpose != ONE_SCORE:
            return AUDITOR if purpose == AUDITS else next(self._turns)
        if used := self._children.get(SCORER):
            os.kill(used.pid, signal.SIGKILL)
            os.waitid(os.P_PID, used.pid, os.WEXITED | os.WNOWAIT)
            self._look(SCORER, 0.0)  # it may have crashed just before
        return SCORER

    def _hand_over(self, index: int, connection: int) -> None:
        if index not in self._children:
            ours, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
            ours.settimeout(TICK_S)
            watchdog = Watchdog()

            def become() -> int:
                for door in self._door, ours, *(child.door for child in self._children.values()):
                    door.close()
                for descriptor in filter(None, [connection, self._setup.listener]):
                    os.close(descriptor)
                return self._run_device(0 if index == SCORER else index % self._gpus, theirs, watchdog)

            with theirs:
                self._children[index] = _Child(fork(become), ours, watchdog)
            self._list()
        with contextlib.suppress(OSError):  # its client knocks again
            socket.send_fds(self._children[index].door, [b"c"], [connection])
        os.close(connection)

    def _run_device(self, gpu: int, door: socket.socket, watchdog: Watchdog) -> int:
        try:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            DeviceServer(self._folder, self._setup, gpu, door, watchdog).serve()
        except BaseException as error:
            cause = str(error) if isinstance(error, PluginError) else traceback.format_exc()
            cause = error.message if isinstance(error, SpecError) else cause
            self._board.on_end(as_reason(cause), is_crash=errno_of(error) != errno.ENOMEM)
        return EXPLAINED

    def _look(self, index: int, passed_s: float) -> None:
        child = self._children[index]
        has_ended, status = os.waitpid(child.pid, os.WNOHANG)
        if not has_ended:
            child.watchdog.look(child.pid)
            child.paused_s = child.paused_s + passed_s if _is_stopped(child.pid) else 0.0
            if child.paused_s > PAUSE_S or child.watchdog.verdict:
                os.kill(child.pid, signal.SIGKILL)
            return
        code, cause = os.waitstatus_to_exitcode(status), "" if index == SCORER else "it was killed"
        if child.watchdog.verdict or -code not in (signal.SIGKILL, signal.SIGTERM):
            if code != EXPLAINED:
                ending = (
                    child.watchdog.verdict or f"ended with {'signal' if code < 0 else 'code'} {abs(code)}"
                )
                self._board.on_end(f"the device process {ending}.", is_crash=True)
            cause = self._board.cause
            time.sleep(RETRY_S)
        if cause and self._board.has_served:
            print(f"Device process {child.pid} is replaced: {cause}", file=sys.stderr, flush=True)
        self._children.pop(index).door.close()
        self._list()

    def _list(self) -> None:
        if self._setup.listener is not None:
            pids = [b"%d" % child.pid for _, child in sorted(self._children.items(), reverse=True)]
            with contextlib.suppress(OSError):
                os.write(self._setup.listener, b" ".join([PIDS, *pids]))


def _is_stopped(child: int) -> bool:
    """It opens no file. A thread of the parent may answer such calls, and goes first when that is killed."""
    found = os.waitid(os.P_PID, child, os.WSTOPPED | os.WEXITED | os.WNOHANG | os.WNOWAIT)
    return found is not None and found.si_code == os.CLD_STOPPED


if __name__ == "__main__":
    for number in signal.SIGINT, signal.SIGTERM:  # its clients may yet finish a step
        signal.signal(number, signal.SIG_IGN)
    raise_open_files_limit()
    Supervisor(take_handed(Setup)).serve()
    os._exit(0)
