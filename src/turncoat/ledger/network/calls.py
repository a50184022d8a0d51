"""Calling keepers, over channels that stay open."""

import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

import msgspec

from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import Missing, Unavailable
from turncoat.ledger.files.items import Item
from turncoat.ledger.network.messages import (
    PURPOSE,
    GetItem,
    GetReport,
    GetSize,
    GetSmallItems,
    KeeperReply,
    Report,
    Request,
    is_named_by_hash,
)
from turncoat.ledger.network.server import split
from turncoat.ledger.network.speeds import Speeds, TooSlow
from turncoat.ledger.network.wire import Channel, Progress
from turncoat.ledger.trust.permit import scope_of
from turncoat.protocol.statements import hash_of

HASTY_S, PATIENT_S = 0.4, 3.0  # of silence from one keeper, in the first and the second pass over them
SLOW_READ_BYTES_PER_S = 50e6  # at which a keeper reads and checks a file, before it sends any of it
SUSPECT_S = 3.0
REPORT_S = 1.0
MAX_IDLE = 4
_REPLY = msgspec.msgpack.Decoder(KeeperReply)


class Keepers:
    """Thread-safe. Every request is safe to repeat."""

    def __init__(self, cluster: Cluster, machine: int | None = None, others_only: bool = False) -> None:
        self._cluster, self._machine, self._left_out = cluster, machine, machine if others_only else None
        self._idle: dict[int, deque[Channel]] = defaultdict(deque)
        self._suspect_until: dict[int, float] = defaultdict(float)
        self._speeds = Speeds()

    @property
    def order(self) -> list[int]:
        """All that hold files at present."""
        return [keeper for keeper in self._cluster.holders_from(self._machine) if keeper != self._left_out]

    def call(
        self,
        keeper: int,
        request: Request,
        *parts: Any,
        patience_s: float,
        on_progress: Progress | None = None,
    ) -> tuple[KeeperReply, Any]:
        """Return the reply and its payload. `patience_s` bounds each silence, not the whole call."""
        header = msgspec.msgpack.encode(request)
        while True:
            channel: Channel | None = None
            try:
                channel, is_fresh = self._channel(keeper, patience_s)
                channel.send(header, *parts, bare=is_named_by_hash(request))
                answer, payload = channel.receive(on_progress=on_progress)
                break
            except TooSlow:
                assert channel
                channel.close()
                raise
            except OSError as error:
                if channel:
                    channel.close()
                if not channel or is_fresh or isinstance(error, TimeoutError):  # else it had gone stale
                    self._suspect_until[keeper] = time.monotonic() + SUSPECT_S
                    raise Unavailable(
                        f"keeper {keeper} does not answer ({error.strerror or error})"
                    ) from error
        if len(self._idle[keeper]) < MAX_IDLE:
            self._idle[keeper].append(channel)
        else:
            channel.close()
        reply = _REPLY.decode(answer)
        if reply.error:
            raise Unavailable(f"keeper {keeper}: {reply.error}")
        return reply, payload

    def answers(
        self, request: Request, problems: dict[int, str], among: Sequence[int] = ()
    ) -> Iterator[tuple[KeeperReply, Any]]:
        """Ask one keeper after another, and then with more patience those that failed or were too slow."""
        now, speed = time.monotonic(), self._speeds.bytes_per_s
        asked = [keeper for keeper in self.order if not among or keeper in among]
        remaining = sorted(asked, key=lambda k: (max(now, self._suspect_until[k]), -speed(k)))
        for is_hasty in (True, False):
            for keeper in list(remaining) if is_hasty else sorted(remaining, key=speed, reverse=True):
                others = {other: self._wait_s(other) for other in remaining if is_hasty and other != keeper}
                patience_s, watch = HASTY_S if is_hasty else PATIENT_S, self._speeds.watch(keeper, others)
                try:
                    answer = self.call(keeper, request, patience_s=patience_s, on_progress=watch)
                except Unavailable as error:
                    problems[keeper] = str(error)
                    continue
                remaining.remove(keeper)
                problems.pop(keeper, None)
                yield answer

    def first(
        self, request: Request, accept: Callable[[KeeperReply, Any], bool], what: str
    ) -> tuple[KeeperReply, Any]:
        problems: dict[int, str] = {}
        for reply, payload in self.answers(request, problems):
            if accept(reply, payload):
                return reply, payload
        error = Unavailable if problems else Missing
        raise error("; ".join([f"no keeper that answers has {what}", *problems.values()]))

    def fetch(self, run: str, item: Item) -> memoryview | None:
        """A file's checked bytes, or None if a keeper has thinned it."""

        def is_sound(reply: KeeperReply, payload: Any) -> bool:
            return reply.thinned or (reply.found and hash_of(payload) == item.hash)

        try:
            reply, payload = self.first(GetItem(run, item), is_sound, f"the {item.kind} of step {item.step}")
        except Missing:
            raise
        except Unavailable:
            if not (answer := next((each for each in self._large(run, item) if is_sound(*each)), None)):
                raise
            reply, payload = answer
        return None if reply.thinned else memoryview(payload)

    def _large(self, run: str, item: Item) -> Iterator[tuple[KeeperReply, Any]]:
        """The answers of keepers whose file may take longer to read than the usual patience."""
        for keeper in self.order if item.kind not in ("record", "lab") else ():
            with suppress(Unavailable):
                [size] = self.call(keeper, GetSize(run, item), patience_s=HASTY_S)[0].sizes
                if (reading_s := size / SLOW_READ_BYTES_PER_S) > PATIENT_S:
                    yield self.call(keeper, GetItem(run, item), patience_s=PATIENT_S + reading_s)

    def fetch_small(self, run: str, items: Sequence[Item]) -> dict[Item, memoryview]:
        """The checked bytes of as many of these files as one keeper sends in one answer."""
        for reply, payload in self.answers(GetSmallItems(run, list(items)), {}):
            sent = zip(items, split(memoryview(payload), reply.sizes), strict=True)
            return {item: data for item, data in sent if hash_of(data) == item.hash}
        return {}

    def reports(self, keepers: Sequence[int], request: Request | None = None) -> dict[int, Report]:
        """Ask several keepers at once, and leave out those that do not answer."""

        def ask(keeper: int) -> Report | None:
            try:
                return self.call(keeper, request or GetReport(), patience_s=REPORT_S)[0].report
            except Unavailable:
                return None

        with ThreadPoolExecutor(max(1, len(keepers))) as pool:
            return {k: report for k, report in zip(keepers, pool.map(ask, keepers), strict=True) if report}

    def close(self) -> None:
        for channels in list(self._idle.values()):
            while channels:
                channels.pop().close()

    def _wait_s(self, keeper: int) -> float:
        """What turning to a keeper may cost before it sends anything."""
        return PATIENT_S if self._suspect_until[keeper] > time.monotonic() else 0.0

    def _channel(self, keeper: int, patience_s: float) -> tuple[Channel, bool]:
        try:
            channel = self._idle[keeper].pop()
        except IndexError:
            machine, secret = self._cluster.current(keeper), self._cluster.secret
            where, purpose = (machine.address, machine.keeper_port), f"{PURPOSE} {keeper}"
            return Channel.connect(*where, secret, purpose, patience_s, scope_of(self._cluster.run)), True
        channel.socket.settimeout(patience_s)
        return channel, False
