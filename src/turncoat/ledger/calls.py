"""Calling keepers, over channels that stay open."""

import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import msgspec

from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.items import Item
from turncoat.ledger.messages import PURPOSE, GetItem, GetReport, Reply, Report, Request
from turncoat.ledger.wire import Channel, no_limit
from turncoat.protocol.statements import hash_of

PATIENCE_S = (0.4, 3.0)  # of silence from one keeper, in the first and the second pass over them
SUSPECT_S = 3.0
PROMPT_S, PROMPT_BYTES_PER_S = 0.05, 100e6  # an answer that takes longer than these allow is slow
TRIAL_BYTES_PER_S = 50e6  # below which a keeper that was not known to be slow is left in mid-answer
SLOW_FACTOR, MAX_SUSPECT_S = 20, 30.0  # a slow keeper is asked last for that many times its delay
REPORT_S = 1.0
MAX_IDLE = 4
_REPLY = msgspec.msgpack.Decoder(Reply)


class Keepers:
    """Thread-safe. Every request is safe to repeat."""

    def __init__(self, cluster: Cluster, machine: int | None = None, others_only: bool = False) -> None:
        self._cluster = cluster
        self.order = [k for k in cluster.keepers_from(machine) if not (others_only and k == machine)]
        self._idle: dict[int, deque[Channel]] = {keeper: deque() for keeper in cluster.keepers}
        self._suspect_until = dict.fromkeys(cluster.keepers, 0.0)

    def call(
        self,
        keeper: int,
        request: Request,
        *parts: Any,
        patience_s: float,
        limit_s: Callable[[int], float] = no_limit,
    ) -> tuple[Reply, Any]:
        """Return the reply and its payload. `patience_s` bounds each silence, and `limit_s` the payload."""
        header = msgspec.msgpack.encode(request)
        while True:
            channel: Channel | None = None
            try:
                channel, is_fresh = self._channel(keeper, patience_s)
                channel.send(header, *parts)
                answer, payload = channel.receive(limit_s=limit_s)
                break
            except OSError as error:
                if channel:
                    channel.close()
                if not channel or is_fresh or isinstance(error, TimeoutError):  # else it had gone stale
                    self._suspect(keeper, SUSPECT_S)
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

    def answers(self, request: Request, problems: dict[int, str]) -> Iterator[tuple[Reply, Any]]:
        """Ask one keeper after another, and then again with more patience those that failed.

        Those that lately failed or were slow come last, or a host could chase the head for good.
        """
        now = time.monotonic()
        remaining = sorted(self.order, key=lambda keeper: max(now, self._suspect_until[keeper]))
        for patience_s in PATIENCE_S:
            for keeper in list(remaining):
                try:
                    answer = self._ask(keeper, request, patience_s)
                except Unavailable as error:
                    problems[keeper] = str(error)
                    continue
                remaining.remove(keeper)
                problems.pop(keeper, None)
                yield answer

    def first(self, request: Request, accept: Callable[[Reply, Any], bool], what: str) -> tuple[Reply, Any]:
        problems: dict[int, str] = {}
        for reply, payload in self.answers(request, problems):
            if accept(reply, payload):
                return reply, payload
        raise Unavailable("; ".join([f"no keeper that answers has {what}", *problems.values()]))

    def fetch(self, run: str, item: Item) -> memoryview | None:
        """A file's checked bytes, or None if a keeper has thinned it."""
        reply, payload = self.first(
            GetItem(run, item),
            lambda reply, payload: reply.thinned or (reply.found and hash_of(payload) == item.hash),
            f"the {item.kind} of step {item.step}",
        )
        return None if reply.thinned else memoryview(payload)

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
        for channels in self._idle.values():
            while channels:
                channels.pop().close()

    def _ask(self, keeper: int, request: Request, patience_s: float) -> tuple[Reply, Any]:
        """A suspect is asked only for want of a better keeper, so it may take its time."""
        asked_at, payload = time.monotonic(), b""
        is_on_trial = patience_s == PATIENCE_S[0] and self._suspect_until[keeper] <= asked_at
        limit_s = (lambda size: patience_s + size / TRIAL_BYTES_PER_S) if is_on_trial else no_limit
        try:
            reply, payload = self.call(keeper, request, patience_s=patience_s, limit_s=limit_s)
            return reply, payload
        finally:
            delay_s = time.monotonic() - asked_at - PROMPT_S - len(payload) / PROMPT_BYTES_PER_S
            self._suspect(keeper, min(MAX_SUSPECT_S, SLOW_FACTOR * delay_s))

    def _suspect(self, keeper: int, for_s: float) -> None:
        self._suspect_until[keeper] = max(self._suspect_until[keeper], time.monotonic() + for_s)

    def _channel(self, keeper: int, patience_s: float) -> tuple[Channel, bool]:
        try:
            channel = self._idle[keeper].pop()
        except IndexError:
            machine, secret = self._cluster.current(keeper), self._cluster.secret
            purpose = f"{PURPOSE} {keeper}"
            return Channel.connect(machine.address, machine.keeper_port, secret, purpose, patience_s), True
        channel.socket.settimeout(patience_s)
        return channel, False
