"""Exchanges among the members of an attempt, for code that runs on all of them at once.

Every member makes the same calls in the same order, so a count of the calls pairs up their frames.
A call blocks until the others' frames are in, or until the ticket's work is abandoned.
"""

import threading
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import msgspec
import numpy as np
from msgspec import Struct

from turncoat.defenses.pieces import Array, Chooser, Doubles, add_in_order
from turncoat.exchange.balance import Balance, insist_on_balance
from turncoat.exchange.mesh import Mesh
from turncoat.kernels.combine import copy
from turncoat.kernels.packing import pack, unpack
from turncoat.kernels.parallel import parallel
from turncoat.protocol.messages import Begin, Ticket
from turncoat.spec.layout import Floats, Layout

SMALL_PARTIAL_BYTES = 1 << 16


class Abandoned(BaseException):
    """The ticket is over. Not an Exception, so that it is never taken for a plug-in's failure."""


class Part(Struct, frozen=True, tag=True, array_like=True):
    """The header of one member's array in one exchange."""

    ticket: Ticket
    call: int
    dtype: str
    shape: tuple[int, ...]


class Mailbox:
    """Holds frames until their call is made. They may arrive before the ticket does."""

    def __init__(self) -> None:
        self._changed = threading.Condition()
        self._arrays: dict[tuple[Ticket, int, int], Array] = {}
        self._targets: dict[tuple[Ticket, int, int], Array] = {}
        self._open: Ticket | None = None
        self._missing: set[tuple[Ticket, int, int]] = set()  # for the call that is waiting

    def open(self, ticket: Ticket | None) -> None:
        """Serve this ticket alone. None abandons the current one."""
        with self._changed:
            over = ticket or self._open
            self._open = ticket
            self._targets = {}
            if over:
                keep = self._arrays.items()
                self._arrays = {key: array for key, array in keep if key[0] > over or key[0] == ticket}
            self._changed.notify_all()

    def expect(self, ticket: Ticket, call: int, machine: int, target: Array) -> None:
        """Have a frame that is not yet under way read straight into `target`."""
        with self._changed:
            if ticket == self._open:
                self._targets[ticket, call, machine] = target

    def allocate(self, machine: int, part: Part) -> Array:
        with self._changed:
            target = self._targets.pop((part.ticket, part.call, machine), None)
        return np.empty(part.shape, part.dtype) if target is None else target

    def put(self, machine: int, part: Part, payload: Any) -> None:
        array = payload if isinstance(payload, np.ndarray) else np.empty(part.shape, part.dtype)
        with self._changed:
            self._arrays[part.ticket, part.call, machine] = array
            self._missing.discard((part.ticket, part.call, machine))
            if not self._missing:
                self._changed.notify_all()

    def get(self, ticket: Ticket, call: int, machines: Sequence[int]) -> list[Array]:
        keys = [(ticket, call, machine) for machine in machines]
        with self._changed:
            if self._open == ticket:
                self._missing = set(keys) - self._arrays.keys()
            self._changed.wait_for(lambda: self._open != ticket or not self._missing)
            if self._open != ticket:
                raise Abandoned
            return [self._arrays.pop(key) for key in keys]


class Group:
    """Members are addressed by rank, which is the order of their stripes."""

    def __init__(
        self, mesh: Mesh, mailbox: Mailbox, layout: Layout, machine: int, begin: Begin, ticket: Ticket
    ):
        self._mesh, self._mailbox, self._ticket = mesh, mailbox, ticket
        self._machines = [member.machine for member in begin.members]
        self.is_on_one_computer = mesh.is_on_one_computer
        self.rank = self._machines.index(machine)
        self.size = len(self._machines)
        # Starting with the next rank spreads the first frames over all receivers.
        self.others = [(self.rank + offset) % self.size for offset in range(1, self.size)]
        self.held = [layout.slices_of(member.first_stripe, member.end_stripe) for member in begin.members]
        self.cuts = [slice(slices.start, slices.stop) for slices in self.held]
        self.plans: list[Array] = []  # every answer of `agree` and `collect`, for the owners
        self._new_balance = partial(Balance, layout.slices, self.cuts[self.rank], self.size)
        self.balance = self._new_balance()
        self._calls = 0

    def next_call(self, count: int = 1) -> int:
        """Reserve the numbers of `count` calls, and return the first."""
        self._calls += count
        return self._calls - count

    def send(self, rank: int, call: int, parts: Sequence[Array], shape: tuple[int, ...]) -> None:
        """Send contiguous arrays, which arrive joined as one of this shape."""
        header = msgspec.msgpack.encode(Part(self._ticket, call, parts[0].dtype.str, shape))
        self._mesh.send_bulk(self._machines[rank], header, parts)

    def expect(self, rank: int, call: int, target: Array) -> None:
        self._mailbox.expect(self._ticket, call, self._machines[rank], target)

    def receive(self, ranks: Sequence[int], call: int) -> list[Array]:
        return self._mailbox.get(self._ticket, call, [self._machines[rank] for rank in ranks])

    def all_to_all(self, arrays: Sequence[Array]) -> list[Array]:
        """Send each rank its array, and return each rank's array for this one."""
        return self.begin_all_to_all(arrays)()

    def begin_all_to_all(self, arrays: Sequence[Array]) -> Callable[[], list[Array]]:
        """Send now, and return the function that waits for the answer."""
        call = self.next_call()
        for rank in self.others:
            self._send_array(rank, call, arrays[rank])

        def finish() -> list[Array]:
            received = dict(zip(self.others, self.receive(self.others, call), strict=True))
            return [received.get(rank, arrays[rank]) for rank in range(self.size)]

        return finish

    def all_gather(self, array: Array) -> list[Array]:
        return self.all_to_all([np.ascontiguousarray(array)] * self.size)

    def begin_settling(self, step: int) -> Callable[[], None]:
        """Close the balance. Return the function that waits for the others', and raises if any is wrong."""
        finish = self.begin_all_to_all([self.balance.closed(self.plans)] * self.size)
        self.plans, self.balance = [], self._new_balance()
        return lambda: insist_on_balance(finish(), step, self._machines)

    def join(self, part: Array, whole: Array, like: Floats | None = None) -> None:
        """Fill `whole`, which leads with all slices, from each member's `part` for its own slices.

        Less travels if all members have the same floats that are `like` the whole.
        """
        self.begin_join(part, whole, like)()

    def begin_join(self, part: Array, whole: Array, like: Floats | None = None) -> Callable[[], None]:
        """Send now, and return the function that waits until `whole` is filled."""
        call, sent = self.next_call(), self.packed(np.ascontiguousarray(part), self._cut(like, self.rank))
        receive = self.expect_packed(call, [whole[self.cuts[rank]] for rank in self.others], like)
        for rank in self.others:
            self._send_array(rank, call, sent)

        def finish() -> None:
            copy(np.ascontiguousarray(part), whole[self.cuts[self.rank]])
            receive()

        return finish

    def packed(self, array: Array, like: Floats | None = None) -> Array:
        """What to send of a large array. Within one computer, packing costs more than it saves."""
        return array if self.is_on_one_computer else pack(array, like)

    def expect_packed(
        self, call: int, targets: Sequence[Array], like: Floats | None = None
    ) -> Callable[[], None]:
        """Return the function that waits until what the `others` send `packed` fills their targets."""
        if self.is_on_one_computer:
            for rank, target in zip(self.others, targets, strict=True):
                self.expect(rank, call, target)

        def finish() -> None:
            arrived = zip(self.others, self.receive(self.others, call), targets, strict=True)
            apart = [(rank, array, target) for rank, array, target in arrived if array is not target]

            def fill(first: int, end: int) -> None:
                for rank, array, target in apart[first:end]:
                    unpack(array, target, self._cut(like, rank))

            parallel(fill, len(apart), sum(target.nbytes for *_, target in apart))

        return finish

    def agree(self, measure: Callable[[], Sequence[Doubles]], choose: Callable[[Doubles], Array]) -> Array:
        """`Link.agree`. Small partials go to everyone at once; large ones are added on their way."""
        partials = measure()
        if partials[0].nbytes <= SMALL_PARTIAL_BYTES:
            everyone = self.all_gather(np.stack(partials))
            plan = np.asarray(choose(add_in_order(part for each in everyone for part in each)))
        else:
            plan = self._agree_in_turn(partials, choose)
        self.plans.append(plan)
        return plan

    def collect(self, part: Callable[[], Array], choose: Chooser, copies: int) -> list[Array]:
        """`Link.collect`. The last ranks choose, since the first are the keepers' machines."""
        choosers = [(self.size - 1 - copy) % self.size for copy in range(copies)]
        mine, bringing, telling = part(), self.next_call(), self.next_call(copies)
        for rank in set(choosers) - {self.rank}:
            self._send_array(rank, bringing, mine)
        chosen: dict[int, Array] = {}
        if self.rank in choosers:
            parts = dict(zip(self.others, self.receive(self.others, bringing), strict=True))
            for call in (call for call, rank in enumerate(choosers, telling) if rank == self.rank):
                chosen[call] = choose([parts.get(rank, mine) for rank in range(self.size)])
                for rank in self.others:
                    self._send_array(rank, call, chosen[call])
        plans = [
            chosen[call] if rank == self.rank else self.receive([rank], call)[0]
            for call, rank in enumerate(choosers, telling)
        ]
        self.plans.append(plans[0])
        return plans

    def _agree_in_turn(self, partials: Sequence[Doubles], choose: Callable[[Doubles], Array]) -> Array:
        passing, telling, last = self.next_call(), self.next_call(), self.size - 1
        total = add_in_order([*self.receive([self.rank - 1] if self.rank else [], passing), *partials])
        if self.rank < last:
            self._send_array(self.rank + 1, passing, total)
            return self.receive([last], telling)[0]
        plan = np.asarray(choose(total))
        for rank in self.others:
            self._send_array(rank, telling, plan)
        return plan

    def _cut(self, whole: Floats | None, rank: int) -> Floats | None:
        return None if whole is None else whole[self.cuts[rank]]

    def _send_array(self, rank: int, call: int, array: Array) -> None:
        self.send(rank, call, [np.ascontiguousarray(array)], array.shape)
