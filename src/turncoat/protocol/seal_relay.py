"""How a large seal reaches the hosts without the leader sending every entry to each of them.

The leader sends each host the seal without its entries, so it keeps its place among the other messages. The
entries go down a tree of hosts. A host holds the seal back until it has both, and with it the requests for
referees that follow. A lost link or host ends the attempt, as it does for any other message.
"""

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from turncoat.protocol.host import Host
from turncoat.protocol.messages import Begin, Entries, Recompute, Seal
from turncoat.protocol.ports import Ports, Setting
from turncoat.protocol.record import Admitted

FAN_BYTES = 400_000  # that a machine sends of one seal, unless that would reach fewer than
LEAST_FAN = 4

_entries = msgspec.msgpack.Decoder(list[Admitted])


def spread_seal(setting: Setting, ports: Ports, leader: int, begin: Begin, seal: Seal) -> None:
    """The last machines are the first to pass it on, since the first are the keepers'."""
    others = [member.machine for member in begin.members if member.machine != leader]
    entries, told = Entries(seal.ticket, msgspec.msgpack.encode(seal.entries) if others else b"", []), seal
    if others and len(others) > _fan(setting, entries):
        told = replace(seal, entries=[])
        _pass_on(setting, ports, entries, others[::-1])
    for member in begin.members:
        ports.send(member.machine, seal if member.machine == leader else told)


def _fan(setting: Setting, entries: Entries) -> int:
    return setting.fan or max(LEAST_FAN, FAN_BYTES // len(entries.encoded))


def _pass_on(setting: Setting, ports: Ports, entries: Entries, machines: Sequence[int]) -> None:
    fan = _fan(setting, entries)
    for index, machine in enumerate(machines[:fan]):
        ports.send(machine, replace(entries, onward=list(machines[fan + index :: fan])))


class SealRelay:
    def __init__(self, setting: Setting, ports: Ports, host: Host) -> None:
        self._setting, self._ports, self._host = setting, ports, host
        self._entries: Entries | None = None  # of the latest ticket
        self._seal: Seal | None = None  # that awaits its entries
        self._recomputes: list[Recompute] = []  # that have come since

    def on_seal(self, seal: Seal) -> None:
        if self._seal is None or seal.ticket > self._seal.ticket:
            self._seal, self._recomputes = seal, []
            self._deliver()

    def on_entries(self, entries: Entries) -> None:
        _pass_on(self._setting, self._ports, entries, entries.onward)
        if self._entries is None or entries.ticket > self._entries.ticket:
            self._entries = entries
            self._deliver()

    def on_recompute(self, recompute: Recompute) -> None:
        if self._seal and (self._seal.ticket.attempt, self._seal.step) == (recompute.attempt, recompute.step):
            self._recomputes.append(recompute)
        else:
            self._host.on_recompute(recompute)

    def _deliver(self) -> None:
        seal, entries = self._seal, self._entries
        if seal and entries and seal.ticket == entries.ticket:
            seal = replace(seal, entries=_entries.decode(entries.encoded))
        if seal and seal.entries:
            self._seal = None
            self._host.on_seal(seal)
            for recompute in self._recomputes:
                self._host.on_recompute(recompute)
