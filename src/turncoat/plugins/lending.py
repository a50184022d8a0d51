"""How forks get a new loader from the process that they were forked from, once the shared one has died.

Otherwise each would start its own, and import PyTorch for that.
"""

import os
import select
import socket
from collections.abc import Callable
from contextlib import suppress

from turncoat.spec.errors import PluginError
from turncoat.system.family import is_paused
from turncoat.system.processes.programs import PAUSE_S
from turncoat.system.processes.starter import NUMBER_BYTES

Address = tuple[socket.socket, int]  # a loader's socket and pid


class Lender:
    def __init__(self, provide: Callable[[bool], Address]) -> None:
        """`provide` gives a loader that lives, for calls anew or for the others."""
        self._provide, self._pid, self._has_failed = provide, os.getpid(), False
        self.asked, self._asking = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)

    def answer(self) -> None:
        """Once `asked` can be read. If the plug-in no longer loads, each fork is left to find out why."""
        anew, descriptors, _, _ = socket.recv_fds(self.asked, 1, 1)
        for descriptor in descriptors:
            with socket.socket(fileno=descriptor) as asker, suppress(OSError):
                try:
                    if not self._has_failed:
                        requests, pid = self._provide(anew == b"1")
                        socket.send_fds(asker, [b"%d" % pid], [requests.fileno()])
                except PluginError:
                    self._has_failed = True

    def borrow(self, anew: bool) -> Address | None:
        """None for the lender itself, and if it has none or stays paused."""
        if os.getpid() == self._pid:
            return None
        answers, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        with answers:
            with theirs:
                socket.send_fds(self._asking, [b"%d" % anew], [theirs.fileno()])
            (waiting := select.poll()).register(answers, select.POLLIN)
            while not waiting.poll(1000 * PAUSE_S):
                if is_paused(self._pid):
                    return None
            pid, descriptors, _, _ = socket.recv_fds(answers, NUMBER_BYTES, 1)
        return (socket.socket(fileno=descriptors[0]), int(pid)) if descriptors else None
