"""etcd and the keepers, with the guarantees that `turncoat.ledger` gives and no more.

A call to etcd may be lost, answered too late, or applied long after its caller gave up. A keeper's disk
holds only what was synced, and one that returns with another disk has a higher incarnation.
"""

from dataclasses import dataclass, field
from itertools import combinations
from typing import NamedTuple

from msgspec.structs import replace

from tests.simulation.arithmetic import GENESIS
from turncoat.protocol.lead import Lead
from turncoat.protocol.ports import Version
from turncoat.protocol.record import decode_record

TIMEOUT_S = 0.6
LATEST_S = 4.0  # after its call, that a transaction may still be applied


class StepFiles(NamedTuple):
    record: bytes
    lab: bytes
    snapshot: Version | None


@dataclass
class Disk:
    steps: dict = field(default_factory=dict)  # by the record's hash
    inputs: set = field(default_factory=set)  # pairs of step and digest

    def copy(self):
        return Disk(dict(self.steps), set(self.inputs))


@dataclass
class Keeper:
    disk: Disk = field(default_factory=Disk)
    incarnation: int = 1
    lives: int = 0  # a write that is not synced within one life is lost
    down: int = 0  # counts of the faults that cause each
    full: int = 0


class Ledger:
    def __init__(self, world):
        self._world = world
        self.lead = Lead(step=0, record_hash=GENESIS)
        self.chain = [GENESIS]
        self.keepers = {machine: Keeper() for machine in world.scenario.setting.keepers}
        self.majority = len(self.keepers) // 2 + 1
        self.outages = self.flaky = 0

    # etcd

    def call(self, node, transaction, then):
        """`then` gets the transaction's result, or None if the outcome is unknown."""
        world = self._world
        luck = world.random.random() if self.flaky else 1.0

        def arrive():
            result = transaction() if luck > 0.1 and self._serves(node.machine) else None
            if result is None or luck < 0.45:
                node.process.later(TIMEOUT_S * world.random.random(), then, None, source="etcd")
            else:
                node.process.later(world.disk_s(), then, result, source="etcd")

        if 0.1 < luck < 0.3:
            world.clock.after(world.random.uniform(0, LATEST_S), transaction)
            node.process.later(TIMEOUT_S, then, None, source="etcd")
        else:
            world.clock.after(world.disk_s(), arrive)

    def read(self):
        return self.lead

    def take_over(self, seen, machine):
        won = self._leads(seen.epoch) and (seen.step, seen.beat) == (self.lead.step, self.lead.beat)
        if won:
            self.lead = replace(self.lead, epoch=seen.epoch + 1, leader=machine)
            self._world.log("etcd", "machine", machine, "leads epoch", self.lead.epoch)
            self._world.faults.at(self.lead.step + 1, "elected")
        return won

    def beat(self, epoch, status):
        if self._leads(epoch):
            if status != self.lead.status:
                self._world.log("etcd", status)
            self.lead = replace(self.lead, beat=self.lead.beat + 1, status=status)
        return True

    def commit(self, ticket, step, previous, record_hash, acks):
        follows = (self.lead.step, self.lead.record_hash) == (step - 1, previous)
        if follows and self._leads(ticket.attempt.epoch) and self.still_incarnate(acks):
            self.lead = replace(self.lead, step=step, record_hash=record_hash)
            self.chain.append(record_hash)
            self._world.on_commit(ticket, record_hash)
        return self.chain[step : step + 1] == [record_hash]

    def still_incarnate(self, acks):
        return all(self.keepers[machine].incarnation == seen for machine, seen in acks.items())

    def _leads(self, epoch):
        return self.lead.epoch == epoch and not self.lead.status.ended

    def _serves(self, machine):
        return not self.outages and any(
            len(self.within_reach(k)) >= self.majority for k in self.within_reach(machine)
        )

    # Keepers

    def within_reach(self, machine):
        joins = self._world.network.joins
        return [other for other, keeper in self.keepers.items() if not keeper.down and joins(machine, other)]

    def find(self, record_hash, machines):
        disks = (self.keepers[machine].disk for machine in machines)
        return next((disk.steps[record_hash] for disk in disks if record_hash in disk.steps), None)

    def put(self, node, machine, written, then):
        """Add a `Disk` of new files to a keeper's. `then` gets its incarnation, or None and the reason."""
        world, keeper = self._world, self.keepers[machine]
        life = keeper.lives

        def sync():
            if keeper.lives != life or machine not in self.within_reach(node.machine):
                node.process.later(TIMEOUT_S * world.random.random(), then, None, "it does not answer")
            else:
                reason = self._write(machine, written)
                node.process.later(world.disk_s(), then, None if reason else keeper.incarnation, reason)

        world.clock.after(world.disk_s() * world.slowness[machine] * world.disk_slowness[machine], sync)

    def _write(self, machine, written):
        """A step is taken only with the steps before it and all its inputs, which may come from others."""
        disk, others = self.keepers[machine].disk, [self.keepers[k].disk for k in self.within_reach(machine)]
        if self.keepers[machine].full:
            return "its disk is full"
        disk.inputs.update(written.inputs)
        for files in written.steps.values():
            record = decode_record(files.record)
            inputs = {(record.step, digest) for digest in record.stored_inputs}
            if not all(any(each in other.inputs for other in others) for each in inputs):
                return "no keeper that answers has an input"
            if not self.catch_up(machine):
                return "it is behind"
            if record.previous not in (GENESIS, *disk.steps):
                return "it lacks the record before"
            disk.inputs.update(inputs)
        disk.steps.update(written.steps)
        return ""

    def is_healthy(self):
        """Whether a majority of the keepers can write, and all of those reach each other."""
        sound = [machine for machine, keeper in self.keepers.items() if not (keeper.down or keeper.full)]
        groups = combinations(sound, self.majority)
        return any(all(self._world.network.joins(*pair) for pair in combinations(g, 2)) for g in groups)

    def catch_up(self, machine):
        """Copy the committed steps that a keeper lacks from those it reaches, and say if it has them all."""
        disk = self.keepers[machine].disk
        for step, record_hash in enumerate(self.chain):
            if step and record_hash not in disk.steps:
                others = self.within_reach(machine)
                files = self.find(record_hash, others)
                if files is None:
                    return False
                disk.steps[record_hash] = files
                disk.inputs.update(i for k in others for i in self.keepers[k].disk.inputs if i[0] == step)
        return True

    def rejoin(self, machine, disk):
        """Bring back a keeper on another disk, if a majority is there to let it in."""
        if len(self.within_reach(machine)) < self.majority:
            return False
        keeper = self.keepers[machine]
        keeper.disk, keeper.incarnation = disk, keeper.incarnation + 1
        self.catch_up(machine)
        return True
