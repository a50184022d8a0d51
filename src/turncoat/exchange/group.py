"""Exchanges among the members of an attempt, for code that runs on all of them at once.

Every member makes the same calls in the same order, so a count of the calls pairs up their frames.
A call blocks until the others' frames are in, or until the ticket's work is abandoned.
Every frame carries a checksum of the arrays that it was made from, and the mailbox hands out no other.
"""

import math
import operator
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial, reduce
from itertools import accumulate, chain, islice, pairwise
from typing import NoReturn

import msgspec
import numpy as np

from turncoat.defenses.pieces import Array, Chooser, Doubles, Measure, add_in_order
from turncoat.exchange.balance import Balance, insist_on_balance
from turncoat.exchange.last_sent import LastSent
from turncoat.exchange.mailbox import REQUEST, Mailbox, Part
from turncoat.exchange.mesh import Mesh
from turncoat.kernels.sums import Checksums
from turncoat.ledger.network.parcels import Load, Spoilt, checksum_of, unpack_parcels
from turncoat.protocol.messages import Begin, Ticket
from turncoat.spec.layout import Bytes, Layout

SMALL_PARTIAL_BYTES = 1 << 16
AHEAD_BYTES = 1 << 29  # of large partials, which a member measures while it awaits the total before its own
LEAST_AHEAD = 16  # or so many, on a computer of its own
LEAST_CHUNK_BYTES, CHUNKS_PER_MEMBER = 1 << 20, 4  # in which that total is passed on
MOST_IN_ONE_LEVEL = 24  # members. With more, a gather takes two hops over far fewer links

Sections = list[Bytes]


class Group:
    """Members are addressed by rank, which is the order of their stripes."""

    def __init__(
        self, mesh: Mesh, mailbox: Mailbox, layout: Layout, machine: int, begin: Begin, ticket: Ticket
    ):
        self._mesh, self._mailbox, self._ticket = mesh, mailbox, ticket
        self._machines = [member.machine for member in begin.members]
        self.is_on_one_computer = begin.is_on_one_computer
        self.rank = self._machines.index(machine)
        self.size = len(self._machines)
        # Starting with the next rank spreads the first frames over all receivers.
        self.others = [(self.rank + offset) % self.size for offset in range(1, self.size)]
        self.held = [layout.slices_of(member.first_stripe, member.end_stripe) for member in begin.members]
        self.cuts = [slice(slices.start, slices.stop) for slices in self.held]
        self._most_stripes = max(member.end_stripe - member.first_stripe for member in begin.members)
        self.plans: list[Array] = []  # every answer of `agree` and `collect`, for the owners
        self._new_balance = partial(Balance, layout.slices, self.cuts[self.rank], self.size)
        self.balance = self._closed = self._new_balance()
        self._calls = 0
        self.packs = self.size > 1 and not self.is_on_one_computer
        self.last_sent = LastSent(ticket)  # as all members have it
        self._presumed: list[Callable[[], None]] = []
        self.on_joining: Callable[[], None] = lambda: None

    def next_call(self, count: int = 1) -> int:
        """Reserve the numbers of `count` calls, and return the first."""
        self._calls += count
        return self._calls - count

    @property
    def position(self) -> tuple[int, int]:
        """The same on all members at this point of their calls, and at no other in the attempt."""
        return self._ticket.number, self._calls

    def own_last_sent(self) -> LastSent:
        last = self._mailbox.last_sent
        if last is None or last.ticket.attempt != self._ticket.attempt:  # whose stripes were others
            self._mailbox.last_sent = last = LastSent(self._ticket)
        return last

    def on_last_sent(self, last: LastSent, is_shared: bool) -> None:
        """The table has shown whether all members have the same."""
        self.last_sent = last if is_shared else LastSent(self._ticket)

    def keep(self, **sent: Array) -> None:
        """Arrays that nobody changes any more, by their names in `LastSent`."""
        if self.packs:
            kept = self.last_sent._replace(**sent)  # type: ignore[arg-type]
            self._mailbox.last_sent = self.last_sent = kept.after(self._ticket, self._calls)

    def close(self) -> None:
        self._mailbox.close(self._ticket)

    def send(
        self, rank: int, call: int, parts: Sequence[Array], shape: tuple[int, ...], purpose: str = ""
    ) -> None:
        """Send contiguous arrays, which arrive joined as one of this shape."""
        self._mesh.send_bulk(self._machines[rank], self._header(call, parts, shape, purpose), parts)
        self._mailbox.on_sent(self._ticket, call)

    def send_sections(self, ranks: Sequence[int], call: int, purpose: str, sections: Sections) -> None:
        if ranks:
            borders = list(accumulate(map(len, sections), initial=8 * (len(sections) + 1)))
            parts = [np.array(borders).view(np.uint8), *sections]
            header = self._header(call, parts, (borders[-1],), purpose)
            self._mesh.send_to_each([self._machines[rank] for rank in ranks], header, parts)
            self._mailbox.on_sent(self._ticket, call)

    def expect(self, rank: int, call: int, target: Array) -> None:
        self._mailbox.expect(self._ticket, call, self._machines[rank], target)

    def receive(self, ranks: Sequence[int], call: int, purpose: str = "") -> list[Array]:
        return list(self.receive_some(ranks, call, purpose, len(ranks)).values())

    def receive_some(self, ranks: Collection[int], call: int, purpose: str, least: int) -> dict[int, Array]:
        """All that these ranks' frames have brought so far, once `least` are in."""
        self.confirm()
        by_machine = {self._machines[rank]: rank for rank in ranks}
        arrived = self._mailbox.get(self._ticket, call, purpose, by_machine, least)
        return {by_machine[machine]: array for machine, array in arrived.items()}

    def unpack(self, parcels: Mapping[int, Bytes], places: Sequence[range], loads: Sequence[Load]) -> None:
        """`unpack_parcels`, for those of these ranks."""
        try:
            unpack_parcels(list(parcels.values()), places, loads)
        except Spoilt:
            self.refuse(parcels)

    def refuse(self, ranks: Iterable[int]) -> NoReturn:
        """Values from one of these are not as they were sent."""
        self._mailbox.refuse(self._ticket, [self._machines[rank] for rank in ranks])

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
        if self.size <= MOST_IN_ONE_LEVEL:
            return self.all_to_all([np.ascontiguousarray(array)] * self.size)
        gathered = self.begin_gather("", [np.array(array.shape), array])()
        return [data.view(array.dtype).reshape(shape.view(np.int64)) for shape, data in gathered]

    def begin_gather(
        self,
        purpose: str,
        arrays: Sequence[Array],
        merge: Callable[[list[Sections]], list[Array]] | None = None,
    ) -> Callable[[], list[Sections]]:
        """Send now, and return the function that waits for the bytes of each member's arrays, by rank.

        Many members first gather in blocks of neighbours, each of whom then serves one of every other block.
        If that can `merge` a block's arrays, they come as if from one member.
        """
        span = self.size if self.size <= MOST_IN_ONE_LEVEL else math.isqrt(self.size - 1) + 1
        blocks = [range(self.size)[first : first + span] for first in range(0, self.size, span)]
        block, column, call = blocks[self.rank // span], self.rank % span, self.next_call(min(2, len(blocks)))
        near, mine = [rank for rank in self.others if rank in block], as_sections(arrays)
        self.send_sections(near, call, purpose, mine)

        def finish() -> list[Sections]:
            came = dict(zip(near, map(sections_in, self.receive(near, call, purpose)), strict=True))
            ours = [came.get(rank, mine) for rank in block]
            if len(blocks) == 1:
                return ours
            joined = as_sections(merge(ours)) if merge else list(chain(*ours))
            served = [
                rank for rank in self.others if rank not in block and rank % span % len(block) == column
            ]
            self.send_sections(served, call + 1, purpose, joined)
            servers = [each[column % len(each)] for each in blocks if each != block]
            theirs = list(map(sections_in, self.receive(servers, call + 1, purpose)))
            theirs.insert(self.rank // span, joined)
            return [each[at : at + len(mine)] for each in theirs for at in range(0, len(each), len(mine))]

        return finish

    @contextmanager
    def presuming(self, said: bytes, otherwise: Callable[[], Exception]) -> Iterator[None]:
        """Inside, frames leave as if all members had `said` the same. None is taken before that is known.

        What needs no frame goes on without waiting, so the next round or `confirm` may raise for it.
        """
        hear = self.begin_gather(REQUEST, [np.frombuffer(said, np.uint8)])

        def compare() -> None:
            if any(each.tobytes() != said for [each] in hear()):
                raise otherwise()

        self._presumed.append(compare)
        try:
            yield
        except Exception:
            self.confirm()
            raise

    def confirm(self) -> None:
        """All that was presumed, in its order: after a difference the members' calls no longer pair up."""
        presumed, self._presumed = self._presumed, []
        for compare in presumed:
            compare()

    def close_balance(self) -> Checksums:
        """What every member must be told of the arithmetic so far."""
        closed = self.balance.closed(self.plans)
        self._closed, self.plans, self.balance = self.balance, [], self._new_balance()
        return closed

    def settle(self, step: int, closed: Sequence[Checksums] = ()) -> None:
        """Raise if the members' balances show a fault. Unless they are given, close and exchange them."""
        closed = closed or self.all_gather(self.close_balance())
        insist_on_balance(closed, step, self._machines, partial(self.all_gather, self._closed.sums))

    def agree(self, measure: Measure, choose: Callable[[Doubles], Array]) -> Array:
        """`Link.agree`. Small partials go to everyone at once. Large ones take the way with less in series.

        In turn, that is one partial for each host. In shares, it is a host's partials and then one more.
        """
        partials = iter(measure())
        ready = deque([next(partials)])
        if ready[0].nbytes <= SMALL_PARTIAL_BYTES:
            everyone = self.all_gather(np.stack([*ready, *partials]))
            plan = np.asarray(choose(add_in_order(part for each in everyone for part in each)))
        elif self.is_on_one_computer or self.size <= self._most_stripes + 1:
            plan = self._agree_in_turn(ready, partials, choose)
        else:
            plan = np.asarray(choose(self._add_in_shares([*ready, *partials])))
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

    def tell(self, known: Array) -> Array:
        self.plans.append(known)
        return known

    def _add_in_shares(self, partials: Sequence[Doubles]) -> Doubles:
        """Each member adds a share of the entries, over all stripes in order, and tells the others."""
        shares = np.array_split(np.reshape(partials, (len(partials), -1)), self.size, axis=1)
        total = add_in_order(chain(*self.all_to_all(shares)))
        return np.concatenate(self.all_gather(total)).reshape(partials[0].shape)

    def _agree_in_turn(
        self, ready: deque[Doubles], others: Iterator[Doubles], choose: Callable[[Doubles], Array]
    ) -> Array:
        """The total moves on in chunks, so all add side by side unless they cannot hold their partials."""
        size, shape, last = ready[0].nbytes, ready[0].shape, self.size - 1
        ahead = max(AHEAD_BYTES // size, 1 if self.is_on_one_computer else LEAST_AHEAD) if last else 0
        ready.extend(islice(others, ahead))
        has_all, total = len(ready) <= ahead, np.empty(shape)
        count = min(-(-size // LEAST_CHUNK_BYTES), CHUNKS_PER_MEMBER * self.size)
        cuts = [slice(total.size * at // count, total.size * (at + 1) // count) for at in range(count)]
        chunks, telling = dict(enumerate(cuts, self.next_call(count))), self.next_call()

        def pass_on(call: int) -> None:
            if self.rank < last:
                self._send_array(self.rank + 1, call, total.ravel()[chunks[call]])

        for call, cut in chunks.items():
            before = self.receive([self.rank - 1] if self.rank else [], call)
            total.ravel()[cut] = add_in_order([*before, *(each.reshape(-1)[cut] for each in ready)])
            if has_all:
                pass_on(call)
        ready.clear()
        if not has_all:
            reduce(operator.iadd, others, total)
            for call in chunks:
                pass_on(call)
        if self.rank < last:
            return self.receive([last], telling)[0]
        plan = np.asarray(choose(total))
        for rank in self.others:
            self._send_array(rank, telling, plan)
        return plan

    def _header(self, call: int, parts: Sequence[Array], shape: tuple[int, ...], purpose: str) -> bytes:
        dtype = parts[0].dtype.str
        part = Part(self._ticket, call, dtype, shape, purpose, checksum_of(parts), self._mailbox.now())
        return msgspec.msgpack.encode(part)

    def _send_array(self, rank: int, call: int, array: Array) -> None:
        self.send(rank, call, [np.ascontiguousarray(array)], array.shape)


def as_sections(arrays: Sequence[Array]) -> Sections:
    return [array.ravel().view(np.uint8) for array in arrays]


def sections_in(frame: Bytes) -> Sections:
    """It begins with their borders, the first of which is the end of those."""
    borders = frame[: frame[:8].view(np.int64)[0]].view(np.int64).tolist()
    return [frame[first:end] for first, end in pairwise(borders)]
