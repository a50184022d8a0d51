"""What brings a run's only host back at once, since no step commits without it.

A starter has its code and PyTorch loaded, and a shelf keeps its momenta (host/copies/left_momenta.py).
"""

import socket
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from typing import NamedTuple

from turncoat.system.processes.programs import kept_starter
from turncoat.training.arithmetic import worker_environment

MODULES = ("launch.host_main", "launch.fork_server_main", "training.task", "replay.replayer")


class Standby(NamedTuple):
    starter: socket.socket
    shelf: list[int]  # the descriptors of its two ends


@contextmanager
def standing_by(flaws: Collection[str]) -> Iterator[Standby]:
    modules = ",".join(f"turncoat.{name}" for name in MODULES)
    taken, given = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    with taken, given, kept_starter(modules, worker_environment(flaws)) as starter:
        yield Standby(starter, [taken.fileno(), given.fileno()])
