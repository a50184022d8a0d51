"""A host's real intake and crew, with the test in the place of one worker's process."""

import asyncio
import mmap
import os
import socket
import subprocess
import time
from functools import partial

import numpy as np
from msgspec.structs import replace

from tests.support import PATIENCE_S
from turncoat.exchange.threads import Inbox
from turncoat.host.requests.inputs import Inputs
from turncoat.host.requests.intake import Intake, Outboxes
from turncoat.host.requests.workers import Live, Workers
from turncoat.host.services import Services
from turncoat.kernels.codec import encode_input
from turncoat.kernels.switchboard import Switchboard
from turncoat.protocol.manifest import Manifest
from turncoat.protocol.ports import Version
from turncoat.protocol.record import ChainState
from turncoat.protocol.statements import NOTHING, Signer, hash_of
from turncoat.spec import spec_from_dict
from turncoat.worker.adoptions import BULLETIN_BYTES, Bulletin
from turncoat.worker.arena import Arena, ArenaView
from turncoat.worker.frames import MAX_ORDER_BYTES, FirstFrame, decode_order, encode_answer
from turncoat.worker.hooks import Lab

WORKER = 0
SIGNERS = [Signer(bytes([worker]) * 32) for worker in range(4)]


async def until(condition):
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline
        await asyncio.sleep(0.001)


class SlowSwitchboard(Switchboard):
    """Each check's verdict waits among the `checks` until the test lets it through."""

    def listen(self, answer, on_news):
        def put_off(line, token, said):
            tell = partial(on_news, line, token, said)
            self.checks.append(tell) if isinstance(token, Live) else tell()

        self.checks = []
        super().listen(answer, put_off)


class Rig:
    """Also stands in for the fork server."""

    def __init__(self, folder, script=b""):
        self.manifest = Manifest(
            run="run",
            spec=spec_from_dict({"workers": len(SIGNERS), "steps": 9}, folder),
            size=1000,
            arithmetic=1,
            probe=NOTHING,
            model=NOTHING,
            public_keys=[signer.public for signer in SIGNERS],
            files={},
        )
        self.layout = layout = self.manifest.layout
        self.arena, self._outboxes = Arena(layout), Outboxes(layout)
        self.view = ArenaView(self.arena.read_only_descriptor)
        self.outbox = np.frombuffer(mmap.mmap(self._outboxes.descriptor, layout.input_bytes), np.uint8)
        self.inputs = Inputs(self.arena, folder)
        self.heard = []  # each commitment that reached the protocol, or None for an absence
        self.switchboard = SlowSwitchboard(self.manifest.public_keys, 2)
        self.bodies, self._sockets, self.changes = [], [], 0
        self.has_caught_up = True
        self.host_workers = Workers(
            self,
            self.switchboard,
            Bulletin(memoryview(bytearray(BULLETIN_BYTES))),
            lambda worker: FirstFrame(worker, b"", script, ""),
            lambda: None,
            lambda worker: None,
            lambda worker: False,
            None,
            self._outboxes.slate,
            lambda: self.has_caught_up,
        )
        inbox = Inbox(asyncio.get_running_loop())
        services = Services(self.manifest, Lab(), self.arena, self.inputs, self.host_workers, inbox)
        self.checks = self.switchboard.checks
        self.lab = services.lab
        self.intake = Intake(services, self._outboxes, lambda worker, signed, norm: self.heard.append(signed))
        self.host_workers.place([WORKER])

    def close(self):
        self.host_workers.place([])  # kills the last body
        for body in self.bodies:
            body.kill()
            body.wait()
        for sock in self._sockets:
            sock.close()
        os.close(self.arena.read_only_descriptor)
        os.close(self._outboxes.descriptor)

    def fork(self):
        ours, self.socket = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
        self._sockets.append(self.socket)
        self.bodies.append(subprocess.Popen(["sleep", str(PATIENCE_S)]))  # a pid that the host may kill
        self.socket.send(str(self.bodies[-1].pid).encode())
        self._has_started = False
        return ours

    async def die(self, number):
        """As for any process, the socket closes only once the signal has struck."""
        lives = len(self.bodies)
        self.bodies[-1].send_signal(number)
        os.waitid(os.P_PID, self.bodies[-1].pid, os.WEXITED | os.WNOWAIT)
        self.socket.close()
        await until(lambda: len(self.bodies) > lives)

    async def run_check(self):
        await until(lambda: self.checks)
        self.checks.pop(0)()

    async def ask(self, fill=0.0):
        """Ask for an input on a model that nothing else refers to, and return the worker's request."""
        self.begin_asking(fill)
        return await self.request()

    def begin_asking(self, fill=0.0):
        state = self.arena.share(np.full((2, self.layout.padded), fill, np.float32))
        version = Version(ChainState.initial(self.manifest, NOTHING), state)
        self.intake.ask(version, {WORKER: NOTHING}, 1.0)

    async def request(self):
        if not self._has_started:
            self._has_started = bool(await self._receive())
        return decode_order(await self._receive())

    def write(self, value):
        encode_input(self.layout, np.full(self.layout.padded, value, np.float32), self.outbox, b"")

    def answer(self, request, signer=WORKER, **changes):
        """The frame that commits to the outbox as it is now."""
        signed = SIGNERS[signer].sign(replace(request.claim, result=hash_of(self.outbox), **changes))
        return encode_answer(request.number, signed.statement.result, signed.signature)

    async def say(self, *frames):
        for frame in frames:
            await asyncio.get_running_loop().sock_sendall(self.socket, frame)

    async def _receive(self):
        receiving = asyncio.get_running_loop().sock_recv(self.socket, MAX_ORDER_BYTES)
        return await asyncio.wait_for(receiving, PATIENCE_S)
