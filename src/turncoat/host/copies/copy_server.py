"""Serves this host's copies of momenta to the other hosts, and replays lost ones for them."""

import logging
import math
import threading
import time
from collections.abc import Callable, Collection, Mapping
from typing import Protocol

import msgspec
from msgspec.structs import replace

from turncoat.exchange.mesh import Directory
from turncoat.exchange.threads import Inbox, start_thread
from turncoat.host.catching_up.quick_replay import QuickReplay
from turncoat.host.catching_up.trailing import Shares
from turncoat.host.copies.momentum_copies import (
    PATIENCE_S,
    Advance,
    Copy,
    CopyFolder,
    CopyReply,
    Get,
    Look,
    Newest,
    Put,
    Rebuild,
    ReplayFailure,
    Share,
    decode_call,
)
from turncoat.host.health.gauges import RecoveryWork
from turncoat.host.requests.inputs import Inputs
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.network.wire import Channel
from turncoat.process.clean_process import Crashed
from turncoat.protocol.audit import NotRepeatable
from turncoat.protocol.statements import hash_of
from turncoat.spec.errors import PluginError, as_reason
from turncoat.spec.layout import Bytes
from turncoat.system.failures import Failure

log = logging.getLogger(__name__)

GATHER_S = 0.1  # for other hosts' requests, which the same replay can serve
RETRY_S = 1.0
UNASKED_S = 2 * PATIENCE_S  # after which a replay is given up. This and the next grow with the model
LONG_S = 5.0  # a replay that takes longer may lack copies that a silent host has


class Replay(Protocol):
    def __call__(
        self,
        step: int,
        workers: Collection[int],
        directory: Directory,
        on_momentum: Callable[[Copy, bytes], None],
        on_stage: Callable[[list[int]], None],
        is_useful: Callable[[], bool],
    ) -> None:
        """Blocks while it `is_useful`. `on_stage` names workers once all have been given to `on_momentum`."""


class CopyServer:
    """Answers the calls of `Holders`, each connection on a thread of its own."""

    def __init__(
        self,
        inputs: Inputs,
        folder: CopyFolder,
        inbox: Inbox,
        replay: Replay,
        directory: Callable[[], Directory],
        fail: Callable[[str], None],
        scale: float = 1.0,
        quick: QuickReplay | None = None,
        work: RecoveryWork | None = None,
        shares: Shares | None = None,
    ) -> None:
        self._shares = shares
        self._quick, self._work = quick, work or RecoveryWork()
        self._inputs, self._folder, self._inbox = inputs, folder, inbox
        self._replay, self._directory, self._fail, self._scale = replay, directory, fail, scale
        self._changed = threading.Condition()  # guards these:
        self._rebuilding: dict[bytes, float] = {}  # when each was last asked for
        self._gathered: dict[int, dict[int, bytes]] = {}  # those whose replay has yet to start, by step
        self._failures: dict[bytes, ReplayFailure] = {}  # of each one's latest replay

    def serve(self, channel: Channel) -> None:
        """Raises OSError when the caller has gone."""
        channel.is_urgent = True  # steps leave a worker out until it has what is asked for here
        while True:
            self._serve_one(channel)

    def _serve_one(self, channel: Channel) -> None:
        header, payload = channel.receive()
        reply = CopyReply()
        data: bytes | Bytes | None = None
        call, quick = decode_call(header), self._quick
        if not isinstance(call, Put | Look | Share):
            self._work.note()
        match call:
            case Put(copy) if hash_of(payload) != copy.digest:
                reply = CopyReply(error="the copy has another digest")
            case Put(copy):
                try:
                    self._folder.write(copy, payload)
                except OSError as error:
                    reply = CopyReply(error=str(error))
            case Get(copy) if quick and (held := quick.understudies.held(copy.worker)) and held[0] == copy:
                data = held[1]
            case Get(copy):
                data = self._folder.read(copy)
                if data is None:
                    data = self._inbox.ask(self._inputs.find, copy.worker, copy.digest)
            case Look():
                with self._changed:  # first, so that a momentum that is just done is in one list or both
                    rebuilding = list(self._rebuilding)
                copies = [*self._inbox.ask(self._inputs.copies), *self._folder.copies()]
                reply = CopyReply(copies=copies, rebuilding=rebuilding)
                if quick:
                    copies += quick.understudies.copies()
                    reply = replace(reply, models=quick.recent.steps())
            case Share() if self._shares:
                reply, data = self._shares.serve(call)
            case Advance() if quick:
                reply = quick.serve(call)
            case Newest(worker) if quick and (held := self._inbox.ask(quick.newest, worker)):
                reply, data = CopyReply(copies=[held[0]]), held[1]
            case Rebuild(step, momenta):
                with self._changed:
                    rebuilding = self._rebuild(step, momenta)
                    failed = self._failures.keys() & momenta.values()
                    reply = CopyReply(rebuilding=rebuilding, failures={d: self._failures[d] for d in failed})
        channel.send(msgspec.msgpack.encode(reply), b"" if data is None else data)

    def _rebuild(self, step: int, momenta: Mapping[int, bytes]) -> list[bytes]:
        """Wait a moment for any of them, and return those that are still under way."""
        with self._changed:
            done = {copy.digest for copy in self._folder.copies()}
            fresh = {w: d for w, d in momenta.items() if d not in self._rebuilding and d not in done}
            for digest in fresh.values():
                self._failures.pop(digest, None)
            if fresh:
                if step not in self._gathered:
                    start_thread("rebuild", self._run_replay, step)
                self._gathered.setdefault(step, {}).update(fresh)
            asked = {*fresh.values(), *(self._rebuilding.keys() & momenta.values())}
            self._rebuilding.update(dict.fromkeys(asked, time.monotonic()))
            self._changed.wait_for(lambda: set(momenta.values()) - self._rebuilding.keys(), PATIENCE_S / 3)
            return [digest for digest in momenta.values() if digest in self._rebuilding]

    def _run_replay(self, step: int) -> None:
        time.sleep(GATHER_S)
        with self._changed:
            momenta = self._gathered.pop(step)

        def on_stage(workers: list[int]) -> None:
            with self._changed:
                for worker in workers:
                    self._rebuilding.pop(momenta.pop(worker), None)
                self._changed.notify_all()

        def is_useful() -> bool:
            self._work.note(reads_history=True)
            with self._changed:
                asked_at = max((self._rebuilding.get(d, 0.0) for d in momenta.values()), default=math.inf)
            now, has_news = time.monotonic(), self._directory().ports.keys() - directory.ports.keys()
            is_asked_for = now - asked_at < UNASKED_S * self._scale
            return is_asked_for and not (has_news and now - began_at > LONG_S * self._scale)

        began_at, directory = time.monotonic(), self._directory()
        try:
            self._replay(step, list(momenta), directory, self._folder.hold, on_stage, is_useful)
        except NotRepeatable as error:
            self._inbox.post(self._fail, str(error))
            time.sleep(RETRY_S)
        except Exception as error:  # whatever it was, the others go on and the replay is tried again
            log.warning("the replay of %d momenta failed: %s", len(momenta), error)
            time.sleep(RETRY_S)
            is_in_code = isinstance(error, PluginError | Crashed) and Failure.of(error).blame != "machine"
            with self._changed:
                self._failures |= dict.fromkeys(
                    momenta.values(),
                    ReplayFailure(as_reason(str(error)), is_in_code, isinstance(error, Unavailable)),
                )
        on_stage(list(momenta))
