"""Starts a tracker's process, and ends it. Whatever that does, the command ends as it would have."""

import os
import socket
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from importlib.util import find_spec
from typing import Literal

import msgspec
from msgspec import Struct

from turncoat.spec import SpecError
from turncoat.system.processes import spawn
from turncoat.system.processes.programs import module_command

Name = Literal["wandb", "mlflow", "tensorboard"]

SILENCE_S, HURRIED_S = 30.0, 5.0  # of a tracker once the work is done; once it was cut short
NICENESS = 10


class Order(Struct, frozen=True):
    tracker: Name
    root: str  # where a tracker may keep its files
    folders: list[str] = []
    jobs: list[str] = []
    cluster: str | None = None
    token: str | None = None


@contextmanager
def tracking(order: Order) -> Iterator[None]:
    if (name := order.tracker) != "tensorboard" and find_spec(name) is None:
        raise SpecError("--track", f"needs {name}. Install it with: pip install 'turncoat[{name}]'")
    ours, theirs = socket.socketpair()
    with ours:
        with theirs:
            command = module_command("turncoat.tracking.feed")
            process = spawn(command, stdin=theirs, stdout=sys.stderr, start_new_session=True)
        with suppress(OSError):
            os.setpriority(os.PRIO_PGRP, process.pid, NICENESS)
        teller = threading.Thread(target=_tell, args=(ours, order), daemon=True)
        teller.start()
        patience_s = HURRIED_S
        try:
            yield
            patience_s = SILENCE_S
        finally:
            try:
                teller.join(patience_s)
                if not _ends_well(process, ours, patience_s):
                    print(f"{name} lacks some steps. The same command sends them.", file=sys.stderr)
            finally:
                process.kill()
                process.wait()


def _tell(line: socket.socket, order: Order) -> None:
    with suppress(OSError):
        line.sendall(msgspec.json.encode(order) + b"\n")


def _ends_well(process: "subprocess.Popen[bytes]", line: socket.socket, patience_s: float) -> bool:
    try:
        line.shutdown(socket.SHUT_WR)
        line.settimeout(patience_s)
        while line.recv(1 << 16):
            pass
        return process.wait(patience_s) == 0
    except (OSError, subprocess.TimeoutExpired):
        return False
