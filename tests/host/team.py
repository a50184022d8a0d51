"""Hosts on threads, whose frames go straight into each other's mailboxes and are counted."""

from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from types import SimpleNamespace

import msgspec
import numpy as np

from turncoat.exchange.group import Group
from turncoat.exchange.mailbox import Abandoned, Mailbox, Part
from turncoat.protocol.messages import Attempt, Member, Ticket
from turncoat.protocol.placement import borders

TICKET = Ticket(Attempt(1, 1), 1)


class CountingMailbox(Mailbox):
    """`rounds` is the longest chain of frames in series that its host has waited for."""

    def __init__(self):
        super().__init__()
        self.rounds, self.chains = 0, {}

    def get(self, ticket, call, *given):
        arrived = super().get(ticket, call, *given)
        self.rounds = max([self.rounds, *(self.chains[call, machine] for machine in arrived)])
        return arrived


class Team:
    def __init__(self, layout, size, packs=True):
        self.layout, self.is_on_one_computer = layout, not packs
        cuts = pairwise(borders(layout.stripes, [1] * size))
        self.members = [Member(rank, 1, *cut) for rank, cut in enumerate(cuts)]
        self.mailboxes = [CountingMailbox() for _ in range(size)]
        self.bytes_sent, self.frames_sent = [0] * size, [0] * size

    def run(self, work):
        """The results of `work` on each member's group."""
        with ThreadPoolExecutor(len(self.members)) as pool:
            try:
                return list(pool.map(lambda each: self._on(each.machine, work), self.members, timeout=300))
            finally:
                self._close()

    def _on(self, rank, work):
        def send_to_each(machines, header, parts):
            part, data = msgspec.msgpack.decode(header, type=Part), np.concatenate(parts, axis=None)
            for mailbox in map(self.mailboxes.__getitem__, machines):
                target = mailbox.allocate(rank, part)
                target[...] = data.reshape(part.shape)
                self.bytes_sent[rank] += len(header) + data.nbytes
                self.frames_sent[rank] += 1
                mailbox.chains[part.call, rank] = self.mailboxes[rank].rounds + 1
                mailbox.put(rank, part, target)

        mesh = SimpleNamespace(send_to_each=send_to_each)
        mesh.send_bulk = mesh.send_background = lambda machine, *frame: send_to_each([machine], *frame)
        self.mailboxes[rank].open(TICKET)
        try:
            return work(Group(mesh, self.mailboxes[rank], self.layout, rank, self, TICKET))
        except BaseException as error:
            if type(error) is Abandoned:  # since another has failed
                return None
            self._close()
            raise

    def _close(self):
        for mailbox in self.mailboxes:
            mailbox.close(TICKET)
