"""How a seal reaches the hosts without the leader sending every entry to each of them.

The leader sends each host the seal without its entries, so it keeps its place among the other messages. The
entries go down a tree of hosts. After a preview most have gone ahead, and the seal names only the rest.

A host holds the seal back until it has both, and with it the requests for referees that follow. A lost link
or host ends the attempt, as it does for any other message.
"""

from collections import defaultdict
from collections.abc import Sequence
from operator import attrgetter

import msgspec
from msgspec.structs import replace

from turncoat.protocol.host import Host
from turncoat.protocol.messages import Alike, Begin, Entries, Recompute, Seal, Ticket, as_bits, workers_in
from turncoat.protocol.ports import Ports, Setting
from turncoat.protocol.record import Admitted, Entry, admitted

FAN_BYTES = 400_000  # that a machine sends of one seal
LEAST_FAN, MOST_FAN = 4, 16  # machines to which it sends them
MOST_ADDED = 4  # different inputs. With more, all entries go down the tree again

_entries = msgspec.msgpack.Decoder(list[Admitted])
_worker = attrgetter("worker")


class SealSender:
    """The leader's side."""

    def __init__(self, setting: Setting, ports: Ports, machine: int) -> None:
        self._setting, self._ports, self._machine = setting, ports, machine
        self._shown: tuple[Ticket, int, set[int]] | None = None  # the last preview, its step and its workers

    def send_ahead(self, begin: Begin, ticket: Ticket, step: int, shown: Sequence[Entry]) -> None:
        if others := self._others(begin):
            self._shown = ticket, step, {entry.worker for entry in shown}
            _pass_on(self._setting, self._ports, entries := _encoded(ticket, admitted(shown)), others)
            self._ports.send(self._machine, entries)

    def send(self, begin: Begin, seal: Seal) -> None:
        others, told = self._others(begin), self._without_the_shown(seal)
        if others and told is seal:
            entries = _encoded(seal.ticket, seal.entries)
            if len(others) > _fan(self._setting, entries):
                told = replace(seal, entries=[])
                _pass_on(self._setting, self._ports, entries, others)
        for machine in others:
            self._ports.send(machine, told)
        self._ports.send(self._machine, seal)

    def _others(self, begin: Begin) -> list[int]:
        """The last machines are the first to pass entries on, since the first are the keepers'."""
        return [member.machine for member in reversed(begin.members) if member.machine != self._machine]

    def _without_the_shown(self, seal: Seal) -> Seal:
        if self._shown is None:
            return seal
        (ticket, step, shown), self._shown = self._shown, None
        senders = defaultdict(list)
        for entry in (rest := [entry for entry in seal.entries if entry.worker not in shown]):
            senders[entry.digest, entry.norm].append(entry.worker)
        follows = (ticket.attempt, step) == (seal.ticket.attempt, seal.step)
        if not follows or len(shown) + len(rest) != len(seal.entries) or len(senders) > MOST_ADDED:
            return seal
        added = [Alike(as_bits(workers), *sent) for sent, workers in senders.items()]
        return replace(seal, entries=[], preview=ticket, added=added)


def _encoded(ticket: Ticket, entries: list[Admitted]) -> Entries:
    return Entries(ticket, msgspec.msgpack.encode(entries), [])


def _fan(setting: Setting, entries: Entries) -> int:
    return setting.fan or min(max(LEAST_FAN, FAN_BYTES // len(entries.encoded)), MOST_FAN)


def _pass_on(setting: Setting, ports: Ports, entries: Entries, machines: Sequence[int]) -> None:
    fan = _fan(setting, entries)
    for index, machine in enumerate(machines[:fan]):
        ports.send(machine, replace(entries, onward=list(machines[fan + index :: fan])))


class SealRelay:
    def __init__(self, setting: Setting, ports: Ports, host: Host) -> None:
        self._setting, self._ports, self._host = setting, ports, host
        self._entries: tuple[Ticket, list[Admitted]] | None = None  # the latest
        self._seal: Seal | None = None  # that awaits its entries
        self._recomputes: list[Recompute] = []  # that have come since

    def on_seal(self, seal: Seal) -> None:
        if self._seal is None or seal.ticket > self._seal.ticket:
            self._seal, self._recomputes = seal, []
            self._deliver()

    def on_entries(self, entries: Entries) -> None:
        _pass_on(self._setting, self._ports, entries, entries.onward)
        if self._entries is None or entries.ticket > self._entries[0]:
            self._entries = entries.ticket, sorted(_entries.decode(entries.encoded), key=_worker)
            self._deliver()

    def entries_of(self, ticket: Ticket) -> Sequence[Admitted]:
        """Those of a preview among several hosts, if they have come."""
        return self._entries[1] if self._entries and self._entries[0] == ticket else ()

    def on_recompute(self, recompute: Recompute) -> None:
        if self._seal and (self._seal.ticket.attempt, self._seal.step) == (recompute.attempt, recompute.step):
            self._recomputes.append(recompute)
        else:
            self._host.on_recompute(recompute)

    def _deliver(self) -> None:
        seal = self._seal
        if seal and self._entries and self._entries[0] == (seal.preview or seal.ticket):
            added = [
                Admitted(w, each.digest, each.norm) for each in seal.added for w in workers_in(each.workers)
            ]
            seal = replace(seal, entries=sorted(self._entries[1] + added, key=_worker))
        if seal and seal.entries:
            self._seal = None
            self._host.on_seal(seal)
            for recompute in self._recomputes:
                self._host.on_recompute(recompute)
