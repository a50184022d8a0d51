"""A new leader's first act: to commit the records that the leader before had proposed, one by one.

Such a record has every verdict, and the keepers have it or soon will. So its step is not made again, and the
next step's inputs, which were computed on top of it, still count.
"""

from turncoat.protocol.host import Host
from turncoat.protocol.lead import Lead, Status
from turncoat.protocol.messages import Attempt, Finish, Stored, Ticket
from turncoat.protocol.ports import Ports, Setting
from turncoat.protocol.timing import Timing


def has_proposal(host: Host, seen: Lead) -> bool:
    """Whether a host knows of a record on top of this head. etcd may refuse it, so it gets one try."""
    host_seal = host.host_seal
    if not (host_seal and host_seal.proposed):
        return False
    return (host.step, host_seal.ticket.attempt.epoch) == (seen.step, seen.epoch)


class Succession:
    def __init__(self, setting: Setting, timing: Timing, ports: Ports, host: Host, seen: Lead) -> None:
        assert host.begin and host.host_seal and host.host_seal.proposed
        self._ports, self._keepers, self.seen = ports, setting.keepers, seen
        self._proposal, self._record_hash = host.host_seal.ticket, host.host_seal.proposed.record_hash
        self.ticket = Ticket(Attempt(seen.epoch + 1, 0), 0)  # of its commit
        self._acks: dict[int, int] = {}  # incarnations, by keeper. Once a majority, the commit is under way
        self._until = ports.now() + timing.finish_s
        for member in host.begin.members:
            ports.send(member.machine, Finish(self._proposal))

    @property
    def is_overdue(self) -> bool:
        """The lost machine may have owed the keepers a part of the step."""
        return not self._has_majority() and self._ports.now() >= self._until

    @property
    def after(self) -> Lead:
        """What its leader begins from, once the record is committed."""
        seen = self.seen
        status = Status("running", slow=seen.status.slow)
        return Lead(step=seen.step + 1, record_hash=self._record_hash, epoch=seen.epoch, status=status)

    def on_stored(self, stored: Stored) -> None:
        if stored.ticket != self._proposal or stored.incarnation is None or self._has_majority():
            return
        self._acks[stored.keeper] = stored.incarnation
        if self._has_majority():
            seen = self.seen
            self._ports.commit(self.ticket, seen.step + 1, seen.record_hash, self._record_hash, self._acks)

    def _has_majority(self) -> bool:
        return 2 * len(self._acks) > len(self._keepers)
