"""A worker's process: it answers its host's numbered requests, and signs each answer.

A referee is the same process with an honest conduct, and with no id, outbox or log.
"""

import contextlib
import os
import select
import socket
import time
import traceback
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
import numpy as np
from msgspec.structs import replace

from turncoat.defenses import Defense
from turncoat.kernels.combine import SliceAdder
from turncoat.kernels.examine import hash_rows
from turncoat.protocol.statements import Signed, Signer, hash_of
from turncoat.spec.errors import PluginError, as_reason
from turncoat.spec.layout import Bytes, Floats
from turncoat.system.scheduling import give_way
from turncoat.worker.adoptions import AdoptionLog, Bulletin
from turncoat.worker.arena import ArenaView, input_slots, outbox_bytes, slate_offset
from turncoat.worker.frames import (
    MAX_ORDER_BYTES,
    AuditRequest,
    InputRequest,
    Order,
    Request,
    SliceRequest,
    Start,
    SumsWork,
    decode_order,
    encode_answer,
    receive_whole,
)
from turncoat.worker.hooks import Conduct, InputJob, Reply
from turncoat.worker.memory import ask_for_huge_pages, map_shared
from turncoat.worker.slate import SLATE_BYTES, Slate
from turncoat.worker.slice_check import combine_slice

if TYPE_CHECKING:
    from turncoat.training.task import Task


@dataclass
class Kit:
    """What every process of a machine inherits from the fork server."""

    task: "Task"
    defense: Defense
    arena: ArenaView
    outboxes: int  # a file descriptor
    bulletin: Bulletin
    make_conduct: Callable[[bytes], Conduct]


class Worker:
    def __init__(self, kit: Kit, sock: socket.socket) -> None:
        self._kit, self._layout, self._socket = kit, kit.task.layout, sock
        self._buffer = memoryview(bytearray(MAX_ORDER_BYTES))
        self._waiting = select.poll()
        self._waiting.register(sock, select.POLLIN)
        start = msgspec.msgpack.decode(receive_whole(sock), type=Start)
        self._is_referee = start.worker is None
        self._signer = Signer(start.key)
        self._script = start.script
        with contextlib.suppress(PluginError):  # each request tries again, and is answered with the error
            _ = self._conduct
        self._log = AdoptionLog(Path(start.log)) if start.log else None
        self._adder = SliceAdder(kit.arena.memory, self._layout.width)
        self._inputs = input_slots(kit.arena.memory, self._layout)
        self._patience_s = 0.0
        if start.worker is not None:
            size = outbox_bytes(self._layout)
            memory = map_shared(kit.outboxes, writable=True, size=size, offset=start.worker * size)
            ask_for_huge_pages(memory)
            self._outbox = np.frombuffer(memory, np.uint8, self._layout.input_bytes)
            offset = slate_offset(self._layout, start.worker)
            self._slate = Slate(map_shared(kit.outboxes, writable=True, size=SLATE_BYTES, offset=offset))
            self._slate.wipe()
        os.close(kit.outboxes)
        give_way(self._layout.slices)
        sock.send(str(os.getpid()).encode())

    @cached_property
    def _conduct(self) -> Conduct:
        return self._kit.make_conduct(self._script) if self._script else Conduct()

    @cached_property
    def _scratch(self) -> Bytes:
        return np.zeros(self._layout.input_bytes, np.uint8)

    def serve(self) -> None:
        """Return when the host has gone."""
        with contextlib.suppress(ConnectionError):
            while orders := self._receive():
                asked_at = time.monotonic()
                try:
                    for order in orders:
                        if not isinstance(order, int):
                            if isinstance(order, InputRequest) and order is not orders[0]:
                                os.sched_yield()  # to other owners and peers, whom the commit waits for
                            self._answer(order, asked_at)
                        elif order:
                            self._socket.send(encode_answer(order))
                finally:
                    if self._log:
                        self._log.follow(self._kit.bulletin)

    def _receive(self) -> list[Order]:
        """Every order that has queued up, or none once the host has closed the socket."""
        orders = []
        while size := self._socket.recv_into(self._buffer):
            orders.append(decode_order(self._buffer[:size]))
            if not self._waiting.poll(0):
                break
        if len(orders) > 1:  # the host has withdrawn all requests for an input but the last
            older = [order.number for order in orders if isinstance(order, InputRequest)][:-1]
            return [order for order in orders if isinstance(order, int) or order.number not in older]
        return orders

    def _answer(self, request: Request, asked_at: float) -> None:
        try:
            result, loss = self._compute_in_sight(request)
            if result is None:
                self._slate.on_withheld(request.number)
                return
            finite = not (
                self._is_referee and isinstance(request, AuditRequest) and self._scratch_overflows()
            )

            def frame(signed: Signed) -> bytes:
                return encode_answer(request.number, signed.statement.result, signed.signature, loss, finite)

            signed = self._signer.sign(replace(request.claim, result=result))
            if isinstance(request, InputRequest) and request.draft:
                self._socket.send(frame(signed))
                return
            reply = Reply(signed, self._signer, frame, self._patience_s, asked_at)
            with self._speaking(request, asked_at):
                if not sum(map(self._socket.send, self._conduct.speak(reply))):
                    self._slate.on_withheld(request.number)
        except ConnectionError:
            raise
        except Exception:  # the researcher's code raised, or the request is stale and its buffers reused
            self._socket.send(encode_answer(request.number, error=as_reason(traceback.format_exc())))

    def _speaking(self, request: Request, asked_at: float) -> contextlib.AbstractContextManager[None]:
        """A script that sets its own pace gets back the time that the answer took to compute."""
        if not self._conduct.sets_pace(request.claim.step):
            return contextlib.nullcontext()
        return self._slate.speaking(request.number, min(time.monotonic() - asked_at, self._patience_s))

    def _compute_in_sight(self, request: Request) -> tuple[bytes | None, float]:
        if self._is_referee or isinstance(request, SliceRequest):
            return self._compute(request)
        self._slate.on_computing(request.number)
        try:
            return self._compute(request)
        finally:
            self._slate.on_computing(0)

    def _compute(self, request: Request) -> tuple[bytes | None, float]:
        """The hash to sign, if any, and the loss."""
        kit, claim = self._kit, request.claim
        if isinstance(request, SliceRequest):
            result = self._conduct.own(claim.step, self._slice(request))
            return None if result is None else hash_of(result), 0.0
        parent = None if request.parent is None else self._inputs[request.parent]
        if isinstance(request, AuditRequest):
            model = kit.arena.array(request.model)

            def recompute() -> bytes:
                return kit.task.recompute(
                    model, claim.step, claim.subject, parent, self._scratch, claim.result
                )

            return self._conduct.audit(claim.step, claim.subject, claim.result, recompute), 0.0
        self._patience_s = request.patience_s
        state = kit.arena.array(request.state)
        if not self._script:
            return kit.task.hash_input(state[1], claim.step, claim.subject, parent, self._outbox)
        crafted = [self._inputs[slot] for slot, _ in request.crafted]
        job = InputJob(
            kit.task,
            claim.step,
            claim.subject,
            state[1],
            parent,
            self._outbox,
            crafted,
            request.draft,
            request.patience_s,
            state,
        )
        if (index := self._conduct.repeats(job)) is not None:
            return request.crafted[index][1], 0.0
        loss = self._conduct.write_input(job)
        return (None, 0.0) if loss is None else (hash_rows(self._outbox[None])[0], float(loss))

    def _slice(self, request: SliceRequest) -> Floats:
        kit, claim, work = self._kit, request.claim, request.work
        if isinstance(work, SumsWork):
            return self._adder.add(claim.subject - work.first_slice, work.additions)
        return combine_slice(kit.defense, self._layout, kit.arena, work, claim.step, claim.subject)

    def _scratch_overflows(self) -> bool:
        return bool(np.isnan(self._layout.scales(self._scratch)).any())
