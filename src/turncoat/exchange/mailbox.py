"""Holds the frames of exchanges until their call is made. They may arrive before their ticket does."""

import math
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from typing import Any, NoReturn

import numpy as np
from msgspec import Struct

from turncoat.defenses.pieces import Array
from turncoat.exchange.balance import DECIDED_DIFFERENTLY, miscomputed
from turncoat.exchange.last_sent import LastSent
from turncoat.exchange.round_times import RoundTime, RoundTimes
from turncoat.exchange.waits import Waits
from turncoat.ledger.network.parcels import checksum_of
from turncoat.protocol.messages import Ticket, Waited
from turncoat.system.right_of_way import lending

REQUEST = "request"  # the purpose of frames that say what their members are about to do


class Abandoned(BaseException):
    """The ticket is over. Not an Exception, so that it is never taken for a plug-in's failure."""


class Refused(Abandoned):
    """Values from one of these machines are not as they were sent. Only a new attempt can go on."""

    def __init__(self, ticket: Ticket, senders: list[int]) -> None:
        self.ticket, self.senders = ticket, senders


class Part(Struct, frozen=True, tag=True, array_like=True):
    """The header of one member's array in one exchange."""

    ticket: Ticket
    call: int
    dtype: str
    shape: tuple[int, ...]
    purpose: str  # of the call. Members who differ in it would otherwise wait for each other
    checksum: int  # of the arrays that were joined
    sent_at: float = 0.0  # by the sender's `Mailbox.now`


@dataclass
class _Box:
    step: int | None = None  # once it is open
    arrays: dict[tuple[int, int], tuple[Part, Array]] = field(default_factory=dict)  # by call and machine
    targets: dict[tuple[int, int], Array] = field(default_factory=dict)
    purposes: dict[int, str] = field(default_factory=dict)
    odd_from: float = math.inf  # the first call for which members have named different purposes
    missing: set[tuple[int, int]] = field(default_factory=set)  # for the call that is waiting
    may_miss: int = 0
    call: int | None = None  # that one. Before the first, the host waits for its workers
    heard: Counter[int] = field(default_factory=Counter)  # machines, by call
    last: int | None = None  # the machine that it has heard last

    def note(self, call: int, purpose: str) -> None:
        if self.purposes.setdefault(call, purpose) != purpose:
            self.odd_from = min(self.odd_from, call)

    def stragglers(self) -> list[int]:
        """A call that awaits one machine, such as the one that decides for all, has none."""
        has_heard_half = self.call is not None and len(self.missing) <= self.heard[self.call]
        return [machine for _, machine in self.missing] if has_heard_half else []

    def is_at_odds(self, call: int, purpose: str) -> bool:
        """What follows a request differs if that does, which is for its caller to say."""
        return self.odd_from <= call if purpose == REQUEST else self.odd_from < math.inf


class Mailbox:
    def __init__(self, now: Callable[[], float] = time.monotonic) -> None:
        self._changed = threading.Condition()
        self._boxes: dict[Ticket, _Box] = defaultdict(_Box)
        self._latest = _Box()  # that was opened
        self._overdue: _Box | None = None  # one call of which was waiting at the last two `take_waits`
        self._were_waiting: set[tuple[Ticket, int | None]] = set()
        self._times = RoundTimes()
        self.now, self._waits = now, Waits(now)
        self.last_sent: LastSent | None = None  # which outlasts its ticket too

    def open(self, ticket: Ticket, step: int = 0) -> None:
        with self._changed:
            self._latest = self._boxes[ticket]
            self._latest.step = step
            self._note_waits()

    def close(self, ticket: Ticket) -> None:
        """Abandon it, and drop what has come for earlier ones that are not open."""
        with self._changed:
            for each, box in list(self._boxes.items()):
                if each == ticket or (each < ticket and box.step is None):
                    del self._boxes[each]
                    box.missing = set()
                    self._latest = _Box() if box is self._latest else self._latest
            self._note_waits()
            self._changed.notify_all()

    def on_sent(self, ticket: Ticket, call: int) -> None:
        with self._changed:
            if (box := self._boxes.get(ticket)) and box.step is not None:
                self._times.on_sent(box.step, ticket, call)

    def take_times(self, step: int) -> list[RoundTime]:
        with self._changed:
            return self._times.take(step)

    def on_link(self, machine: int) -> None:
        with self._changed:
            self._waits.forget(machine)

    def take_waits(self) -> Waited:
        with self._changed:
            waiting = {(ticket, box.call): box for ticket, box in self._boxes.items() if box.missing}
            self._overdue = next((box for key, box in waiting.items() if key in self._were_waiting), None)
            self._were_waiting = set(waiting)
            self._note_waits()
            return self._waits.take()

    def _note_waits(self) -> None:
        """The rounds of an earlier ticket than the latest are checks, which no step awaits for a while."""
        box = self._latest
        stragglers = box.stragglers() or (self._overdue.stragglers() if self._overdue else [])
        self._waits.on_change(stragglers, awaits_workers=box.step is not None and box.call is None)

    def expect(self, ticket: Ticket, call: int, machine: int, target: Array) -> None:
        """Have a frame that is not yet under way read straight into `target`."""
        with self._changed:
            if box := self._boxes.get(ticket):
                box.targets[call, machine] = target

    def allocate(self, machine: int, part: Part) -> Array:
        with self._changed:
            self._waits.on_header(machine, part.sent_at)
            target = self._boxes[part.ticket].targets.pop((part.call, machine), None)
        fits = target is not None and (target.shape, target.dtype.str) == (part.shape, part.dtype)
        return target if fits and target is not None else np.empty(part.shape, part.dtype)

    def put(self, machine: int, part: Part, payload: Any) -> None:
        array = payload if isinstance(payload, np.ndarray) else np.empty(part.shape, part.dtype)
        with self._changed:
            box = self._boxes[part.ticket]
            box.arrays[part.call, machine] = part, array
            box.note(part.call, part.purpose)
            was_missed = (part.call, machine) in box.missing
            box.missing.discard((part.call, machine))
            box.heard[part.call] += 1
            self._waits.on_frame(machine, part.sent_at)
            if was_missed:
                box.last = machine
                self._note_waits()
            if box.odd_from < math.inf or (was_missed and len(box.missing) <= box.may_miss):
                self._changed.notify_all()

    def get(
        self, ticket: Ticket, call: int, purpose: str, machines: Collection[int], least: int
    ) -> dict[int, Array]:
        """The arrays that have come from these machines, once there are `least` of them. Each is checked."""
        with self._changed:
            box = self._boxes.get(ticket)
            if box is None or box.step is None:
                raise Abandoned
            box.note(call, purpose)
            keys = [(call, machine) for machine in machines]
            box.missing, box.may_miss = set(keys) - box.arrays.keys(), max(0, len(keys) - least)
            box.call, box.last, since = call, None, time.monotonic()
            self._note_waits()

            def is_over() -> bool:
                is_lost = self._boxes.get(ticket) is not box or box.is_at_odds(call, purpose)
                return is_lost or len(box.missing) <= box.may_miss

            if not is_over():
                with lending():
                    self._changed.wait_for(is_over)
            if self._boxes.get(ticket) is not box:
                raise Abandoned
            if box.is_at_odds(call, purpose):
                raise miscomputed(DECIDED_DIFFERENTLY, box.step)
            if keys:
                self._times.on_received(box.step, ticket, call, purpose, since, box.last)
            for key in box.targets.keys() & box.arrays.keys():  # they came too soon for their target
                del box.targets[key]
            arrived = {key[1]: box.arrays.pop(key) for key in keys if key in box.arrays}
        for machine, (part, array) in arrived.items():
            if checksum_of([array]) != part.checksum:
                self.refuse(ticket, [machine])
        return {machine: array for machine, (_, array) in arrived.items()}

    def refuse(self, ticket: Ticket, senders: list[int]) -> NoReturn:
        """No later call of the ticket succeeds, whoever may catch this."""
        self.close(ticket)
        raise Refused(ticket, senders)
