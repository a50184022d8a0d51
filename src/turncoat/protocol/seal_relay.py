"""How a seal reaches the hosts without the leader sending every entry to each of them.

The leader sends each host the seal without its entries, so it keeps its place among the other messages. The
entries go down a tree of hosts. After a preview most have gone ahead, and the seal names only the rest.

A host holds the seal back until it has both, and with it what the leader says of it meanwhile. A lost link
or host ends the attempt, as it does for any other message.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from turncoat.protocol.entries import EntryTable
from turncoat.protocol.host import Host
from turncoat.protocol.messages import Alike, Begin, Recompute, Relayed, Seal, Ticket, as_bits, workers_in
from turncoat.protocol.ports import Ports, Setting

FAN_BYTES = 400_000  # that a machine sends of one seal
ENTRY_BYTES = 42
LEAST_FAN, MOST_FAN = 4, 16  # machines to which it sends them
MOST_ADDED = 4  # different inputs. With more, all entries go down the tree again


class SealSender:
    """The leader's side."""

    def __init__(self, setting: Setting, ports: Ports, machine: int) -> None:
        self._setting, self._ports, self._machine = setting, ports, machine
        self._shown: tuple[Ticket, int, EntryTable] | None = (
            None  # the last preview, its step and its entries
        )

    def send_ahead(self, begin: Begin, ticket: Ticket, step: int, shown: EntryTable) -> None:
        if others := self._others(begin):
            self._shown = ticket, step, shown
            _pass_on(self._setting, self._ports, relayed := Relayed(ticket, shown, []), others)
            self._ports.send(self._machine, relayed)

    def send(self, begin: Begin, seal: Seal) -> None:
        others, told = self._others(begin), self._without_the_shown(seal)
        if told is seal and len(others) > _fan(self._setting, seal.entries):
            told = replace(seal, entries=EntryTable())
            _pass_on(self._setting, self._ports, Relayed(seal.ticket, seal.entries, []), others)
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
        entries, added = seal.entries, list[Alike]()
        is_new = np.ones(self._setting.spec.workers, np.bool_)
        is_new[shown.workers] = False
        rest = entries.at(np.flatnonzero(is_new[entries.workers]))
        if (ticket.attempt, step) != (seal.ticket.attempt, seal.step) or len(shown) + len(rest) != len(
            entries
        ):
            return seal
        while rest and len(added) < MOST_ADDED:
            is_alike = (rest.digests == rest.digests[0]) & (rest.norms == rest.norms[0])
            added.append(Alike(as_bits(rest.workers[is_alike]), rest[0].digest, rest[0].norm))
            rest = rest.at(np.flatnonzero(~is_alike))
        return seal if rest else replace(seal, entries=EntryTable(), preview=ticket, added=added)


def _fan(setting: Setting, entries: EntryTable) -> int:
    return setting.fan or min(max(LEAST_FAN, FAN_BYTES // ENTRY_BYTES // max(1, len(entries))), MOST_FAN)


def _pass_on(setting: Setting, ports: Ports, relayed: Relayed, machines: Sequence[int]) -> None:
    fan, last = _fan(setting, relayed.entries), replace(relayed, onward=[])  # which is encoded once for all
    for index, machine in enumerate(machines[:fan]):
        onward = list(machines[fan + index :: fan])
        ports.send(machine, replace(relayed, onward=onward) if onward else last)


class SealRelay:
    def __init__(self, setting: Setting, ports: Ports, host: Host) -> None:
        self._setting, self._ports, self._host = setting, ports, host
        self._entries: tuple[Ticket, EntryTable] | None = None  # the latest
        self._seal: Seal | None = None  # that awaits its entries
        self._recomputes: list[Recompute] = []  # that have come since
        self._cut_short: Ticket | None = None  # the last seal that failed while it was held back

    def on_seal(self, seal: Seal) -> None:
        if self._seal is None or seal.ticket > self._seal.ticket:
            self._seal, self._recomputes = seal, []
            self._deliver()

    def on_entries(self, relayed: Relayed) -> None:
        _pass_on(self._setting, self._ports, relayed, relayed.onward)
        if self._entries is None or relayed.ticket > self._entries[0]:
            self._entries = relayed.ticket, relayed.entries
            self._deliver()

    def entries_of(self, ticket: Ticket) -> EntryTable:
        """Those of a preview among several hosts, if they have come."""
        return self._entries[1] if self._entries and self._entries[0] == ticket else EntryTable()

    def on_recompute(self, recompute: Recompute) -> None:
        if self._seal and (self._seal.ticket.attempt, self._seal.step) == (recompute.attempt, recompute.step):
            self._recomputes.append(recompute)
        else:
            self._host.on_recompute(recompute)

    def on_cut_short(self, ticket: Ticket) -> None:
        if self._seal and self._seal.ticket == ticket:
            self._cut_short = ticket
        elif host_seal := self._host.host_seal_of(ticket):
            host_seal.on_cut_short()

    def _deliver(self) -> None:
        seal = self._seal
        if seal and self._entries and self._entries[0] == (seal.preview or seal.ticket):
            added = (
                EntryTable.alike(workers_in(each.workers), each.digest, each.norm) for each in seal.added
            )
            seal = replace(seal, entries=EntryTable.joined([self._entries[1], *added]))
        if seal and seal.entries:
            self._seal = None
            self._host.on_seal(seal)
            for recompute in self._recomputes:
                self._host.on_recompute(recompute)
            if self._cut_short == seal.ticket:
                self.on_cut_short(seal.ticket)
