"""A process that computes past inputs of honest workers again, for a host that replays their momenta."""

import os
import socket
from typing import TYPE_CHECKING

import msgspec
import numpy as np
from msgspec import Struct

from turncoat.spec.errors import PluginError
from turncoat.system.scheduling import give_way
from turncoat.worker.arena import ArenaView, Ref
from turncoat.worker.frames import MAX_ORDER_BYTES
from turncoat.worker.memory import map_shared

if TYPE_CHECKING:
    from turncoat.training.task import Task

BIRTH = b"u"  # what the fork server is told


class Redo(Struct, array_like=True):
    """Its host shares room for two inputs with it. One is the momentum, and the other is written."""

    model: Ref
    step: int
    worker: int
    out: int
    has_momentum: bool


def serve(task: "Task", arena: ArenaView, sock: socket.socket) -> None:
    """Answer each order with the digest, until the host has gone. The full replay reports what raises."""
    give_way(task.layout.workers)
    if not (descriptors := socket.recv_fds(sock, 1, 1)[1]):
        return
    inputs = np.frombuffer(map_shared(descriptors[0], writable=True), np.uint8).reshape(2, -1)
    sock.send(str(os.getpid()).encode())
    while frame := sock.recv(MAX_ORDER_BYTES):
        redo = msgspec.msgpack.decode(frame, type=Redo)
        model, momentum = arena.array(redo.model), inputs[1 - redo.out] if redo.has_momentum else None
        try:
            sock.send(task.hash_input(model, redo.step, redo.worker, momentum, inputs[redo.out])[0])
        except PluginError:
            return
