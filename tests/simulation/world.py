"""A whole cluster in one thread. All chance comes from the scenario's seed, so a run replays exactly."""

import dataclasses
from collections import Counter
from random import Random

from tests.simulation.arithmetic import initial_version, version_after
from tests.simulation.clock import Clock
from tests.simulation.faults import Faults
from tests.simulation.ledger import Ledger
from tests.simulation.network import Network
from tests.simulation.node import Node
from tests.simulation.promises import Durable, Fair, Live, Ordered, Recomputable
from tests.simulation.workers import Inputs
from turncoat.protocol.messages import Seal
from turncoat.protocol.record import decode_record
from turncoat.protocol.statements import SIGNATURE_BYTES, Signed

RESTART_S = 0.3  # longer than any frame travels
WATCH_S = 0.25


class World:
    def __init__(self, scenario, transcript=None):
        """`transcript` is called with the time, the actor and the details of each event."""
        self.scenario, self.spec, self._transcript = scenario, scenario.setting.spec, transcript
        self.clock, self.random = Clock(), Random(f"world {scenario.seed}")
        self.network, self.ledger, self.faults = Network(self), Ledger(self), Faults(self)
        machines = range(len(scenario.setting.capacities))
        self.nodes = {}  # of the machines whose host is running
        self.lineups = {}  # by machine, the latest change of the setting that its node has heard of
        self.slowness = dict.fromkeys(machines, 1)
        self.stolen = dict.fromkeys(machines, 0.0)  # the share of the cores' time
        self.disk_slowness = dict.fromkeys(machines, 1)
        self.stopped_workers, self.stopped_referees = Counter(), Counter()
        self._down, self._saved_inputs = Counter(), {}

        self.versions, self.records = [initial_version(self.spec)], []
        self.truths = {}  # the right result for every statement that a worker has signed
        self.recomputations = Counter()  # by their result
        self.failed_replays = 0
        self.durable, self.ordered, self.fair = Durable(self), Ordered(self), Fair(self)
        self.recomputable, self.live = Recomputable(self), Live(self)
        for machine in machines:
            self._down[machine] += machine not in (scenario.setting.machines or machines)
            self._start(machine)

    def run(self):
        while not self.live.is_over():
            self.clock.run_for(WATCH_S)
        return self

    def log(self, actor, *details):
        if self._transcript:
            self._transcript(self.clock.now, actor, details)

    def latency_s(self, lane):
        spike = 10 if self.random.random() < 0.02 else 1
        return self.scenario.latency_s * (1 + lane) * spike * self.random.random()

    def disk_s(self):
        return self.scenario.disk_s * (0.2 + self.random.random())

    # Hosts

    def take_down(self, machine, notice_s, saves_inputs):
        self._down[machine] += 1
        if node := self.nodes.pop(machine, None):
            node.process.alive = False
            self._saved_inputs[machine] = node.inputs if saves_inputs else Inputs()
            self.network.reset([(other, machine) for other in self.nodes], notice_s)

    def bring_up(self, machine):
        self._down[machine] -= 1
        self.clock.after(RESTART_S, self._start, machine)

    def change_lineup(self, machines, leaving=(), within_s=0.5):
        """Each node hears of it at its own time."""
        machines = (*machines, *leaving)
        self._lineup = dataclasses.replace(self.scenario.setting, machines=machines, leaving=leaving)
        for machine in range(len(self._lineup.capacities)):
            self.clock.after(within_s * self.random.random(), self._hear_lineup, machine)

    def _hear_lineup(self, machine):
        before, setting = self.lineups.get(machine, self.scenario.setting), self._lineup
        self.lineups[machine] = setting
        if machine in before.machines and machine not in setting.machines:
            self.take_down(machine, 0, saves_inputs=False)
        elif machine in setting.machines and machine not in before.machines:
            self.bring_up(machine)
        elif node := self.nodes.get(machine):
            node.process.post("lineup", node.on_lineup, setting)

    def _start(self, machine):
        if not self._down[machine] and machine not in self.nodes:
            self.log(machine, "starts")
            self.nodes[machine] = Node(self, machine, self._saved_inputs.pop(machine, Inputs()))

    # What the checkers get to see

    def sign(self, statement, truth):
        self.truths[statement] = truth
        return Signed(statement, bytes(SIGNATURE_BYTES))

    def referee(self, truth):
        self.recomputations[truth] += 1
        return truth

    def on_message(self, sender, node, message):
        self.log(node.machine, "from", sender, message)
        self.fair.on_message(sender, node, message)
        self.recomputable.on_message(message)
        own_step = message.step if isinstance(message, Seal) else 0  # it may come before the last commit
        self.faults.at(max(own_step, self.ledger.lead.step + 1), type(message).__name__)

    def on_draw_shown(self, version):
        self.recomputable.on_draw_shown(version)

    def on_adopt(self, node, version):
        self.log(node.machine, "applies step", version.chain_state.step)
        self.ordered.on_adopt(node, version)

    def on_commit(self, ticket, record_hash):
        before, files = self.versions[-1], self.ledger.find(record_hash, self.ledger.keepers)
        self.log("etcd", "commits step", len(self.versions), ticket)
        self.durable.require(files, f"step {len(self.versions)} is on no keeper")
        record = decode_record(files.record)
        self.records.append(record)
        self.versions.append(version_after(before, files.record))
        self.durable.check(record, self.versions[-1])
        self.ordered.on_commit(record, before)
        self.fair.on_commit(ticket, record)
        self.recomputable.on_commit(record, before, files.lab)
        self.live.committed_at = self.clock.now
        self.faults.at(record.step, "commit")

    def on_disk_changed(self):
        for record, version in zip(self.records, self.versions[1:], strict=True):
            self.durable.check(record, version)


def simulate(scenario, transcript=None):
    """Run a scenario to its end and return the world. Raises `Breach`, or whatever would crash a host."""
    world = World(scenario, transcript).run()
    if world.spec.exchange.late == "wait":
        world.recomputable.compare(World(dataclasses.replace(scenario, faults=[])).run())
    return world
