"""One life of a machine's host: the real `Agent` and `Runner` behind fake `Ports`.

It assumes of the state machines all that `turncoat.host` does, and fails where that would crash.
"""

import heapq
import math
from functools import partial
from types import SimpleNamespace

import msgspec

from tests.simulation.arithmetic import honest_input, layout_of
from tests.simulation.clock import Process
from tests.simulation.lab import Lab
from tests.simulation.ledger_calls import LedgerCalls
from tests.simulation.network import BULK, CONTROL, Lane
from tests.simulation.stepping import Mesh, Stepping, Threads
from tests.simulation.workers import Request, Workers
from turncoat.exchange.mailbox import Mailbox, Part
from turncoat.host.aggregation.runner import Runner
from turncoat.host.services import Services
from turncoat.protocol.agent import Agent
from turncoat.protocol.entries import contents_of
from turncoat.protocol.host_seal import HostSeal
from turncoat.protocol.messages import Message, Ping, Probe, Vitals
from turncoat.protocol.placement import linked_machines
from turncoat.protocol.ports import Readings
from turncoat.protocol.statements import NOTHING
from turncoat.protocol.timing import Timing

REPLAY_SUCCESS = 0.9

_messages = msgspec.msgpack.Decoder(Message)


class Node:
    def __init__(self, world, machine, inputs):
        self._world, self.machine, self.inputs = world, machine, inputs
        scenario, random = world.scenario, world.random
        self.process = Process(world.clock, random)
        self.links, setting = {}, world.lineups.get(machine, scenario.setting)
        self._link(setting)
        self._host_workers = host_workers = Workers(world, self)
        self._ledger_calls = ledger_calls = LedgerCalls(world, self)
        self.cancel_inputs = host_workers.cancel_inputs
        self.take_over, self.beat, self.commit = (
            ledger_calls.take_over,
            ledger_calls.beat,
            ledger_calls.commit,
        )
        self.hash_snapshot, self.has_input = ledger_calls.hash_snapshot, inputs.has
        self.step_of_input = inputs.step_of

        self._cores_free_at = [0.0] * (scenario.cores or 0)
        self._dismissals = 0
        self._requests = []
        self._borrowed, self.followed = set(), set()  # the last are workers whose momenta are up to date here
        self._lent, self._borrowers = {}, {}  # by ticket and worker
        self._handouts, self._handed_out = {}, {}  # by ticket, and those of the seal that is being checked
        self.runner = self._new_runner()
        self.runner.mailbox = Mailbox(self.now)
        self.take_waits = self.runner.mailbox.take_waits

        self.agent = Agent(setting, scenario.timing, self, machine, random.getrandbits(56))
        self.process.later(random.uniform(0.05, 0.4), self.agent.on_workers_started)
        self.process.later(random.uniform(0, scenario.tick_s), self._tick, source="tick")
        ledger_calls.watch()

    def _link(self, setting):
        for peer in linked_machines(setting):
            if peer != self.machine and peer not in self.links:
                self.links[peer] = [Lane(self._world, self, peer, kind) for kind in (CONTROL, BULK)]

    def on_lineup(self, setting):
        self._link(setting)
        self.agent.on_lineup(setting)

    def _new_runner(self):
        world, lab = self._world, Lab(self._world.scenario)
        self._threads = threads = Threads(self)
        manifest = SimpleNamespace(spec=world.spec, layout=layout_of(world.spec))
        hooks = SimpleNamespace(after_hooks=lambda call: call())
        return Runner(
            Services(manifest, lab, None, self.inputs, hooks, threads.inbox),
            self.machine,
            Mesh(self.links),
            self._host_workers,
            SimpleNamespace(handouts=self._handouts, abandon=self._abandon_checks),
            stepping := Stepping(world, lab, threads),
            stepping.take_step,
            threads,
            phases=SimpleNamespace(end=lambda step, phase: None),
            at=lambda step, phase: None,
            may_work=lambda: True,
            agent=lambda: self.agent,
        )

    def now(self):
        return self._world.clock.now

    def gauges(self):
        world = self._world
        return Readings(
            1.0 if world.slowness[self.machine] > 1 else 0.6,
            world.scenario.disk_s * world.disk_slowness[self.machine],
            world.stolen[self.machine],
        )

    def take_segments(self):
        return {}

    def unacknowledged_s(self, machine):
        """It is asked only about one that has been silent for `Timing.dead_s`."""
        world = self._world
        return 0.0 if machine in world.nodes and world.network.joins(self.machine, machine) else math.inf

    def work_s(self, size):
        """How long `size` times the work of one gradient takes here, with its wait for a core."""
        world, cores = self._world, self._cores_free_at
        slowness = world.slowness[self.machine] / (1 - world.stolen[self.machine])
        took_s = size * world.scenario.gradient_s * slowness * (0.5 + world.random.random())
        if cores:
            heapq.heapreplace(cores, end := max(cores[0], self.now()) + took_s)
            return end - self.now()
        return took_s

    def work(self, size, call, *args):
        self.process.later(self.work_s(size), call, *args)

    def _tick(self):
        self.process.later(self._world.scenario.tick_s, self._tick, source="tick")
        self.agent.on_tick()

    def _on_host_seal(self, ticket, handler, *args):
        if host_seal := self.agent.host.host_seal_of(ticket):
            handler(host_seal, *args)

    # Messages

    def send(self, machine, message):
        data = msgspec.msgpack.encode(message)
        if machine == self.machine:
            self.process.later(0, self.on_control, machine, data, source="self")
        else:
            self.links[machine][CONTROL].send(data)

    def on_control(self, machine, data):
        message = _messages.decode(data)
        if type(message) not in (Ping, Probe, Vitals):
            self._world.on_message(machine, self, message)
        self.agent.on_message(machine, message)

    def on_link(self, machine, up):
        self._world.log(self.machine, "link to", machine, "up" if up else "down")
        self.runner.mailbox.on_link(machine)
        self.agent.on_link(machine, up)

    def on_bulk(self, machine, frame):
        header, payload = frame
        if isinstance(header, Part):
            self.runner.mailbox.put(machine, header, payload)
            self._threads.wake()
        else:
            self._lent[header] = payload
            self._pass_on_momentum(header)

    def _pass_on_momentum(self, key):
        if key in self._lent and key in self._borrowers:
            self.work(0.1, self._borrowers.pop(key), self._lent.pop(key))

    # The ledger and the workers

    def store(self, propose, keeper, version, inputs):
        assert all(self.inputs.has(worker, digest) for digest, worker in inputs.items())
        then = partial(self._on_host_seal, propose.ticket, HostSeal.on_stored, keeper)
        self._ledger_calls.store(propose, keeper, version, inputs.keys(), then)

    def restore(self, version):
        self._ledger_calls.restore(version)

    def adopt(self, version):
        self._world.on_adopt(self, version)
        self.inputs.prune(version.chain_state)
        self.process.later(0, self.runner.on_room, source="self")

    def place(self, workers):
        self._host_workers.place(workers)
        self._world.ordered.on_placed(self, workers)

    def stand_by(self, sources):
        def is_at_hand(worker):
            chain_state, nodes = (
                self._world.versions[-1].chain_state,
                (self, self._world.nodes.get(sources[worker])),
            )
            momentum, is_expelled = (
                chain_state.momenta[worker],
                worker in chain_state.expelled(self._world.spec),
            )
            return (
                momentum == NOTHING
                or is_expelled
                or any(node and node.has_input(worker, momentum) for node in nodes)
            )

        def finish():
            if sources is not self._sources:
                return
            if not all(map(is_at_hand, sources)):
                self.process.later(Timing.vitals_s, finish)
            else:
                self.followed.update(sources)
                self.agent.standing_by.on_ready(sources)

        self._sources = sources
        self._host_workers.fork_ahead(sources)
        self.followed &= {*sources, *self.agent.host.workers}
        if sources and self.followed >= {*sources}:
            self.process.later(0, finish)
        elif sources and self._world.scenario.setting.keeps_models:
            self.process.later(self._world.random.uniform(0.05, 0.6), finish)
        elif sources:
            self.work(3, finish)

    def tell_workers(self, moved_at):
        self._world.ordered.on_told(self, moved_at)

    def ask_inputs(self, version, momenta, patience_s):
        head_start_s = self._host_workers.ask_inputs(version, momenta, patience_s)
        self.runner.on_asked(self.agent.host.begin, version)
        return head_start_s

    def recover_momenta(self, chain_state, workers):
        def sent_step(worker):
            records = self._world.records[: chain_state.step]
            return max(record.step for record in records if any(e.worker == worker for e in record.entries))

        def finish():
            if self._world.ledger.within_reach(self.machine) and self._world.random.random() < REPLAY_SUCCESS:
                for worker in workers:
                    self.inputs.add(worker, sent_step(worker), chain_state.momenta[worker])
            else:
                self._world.failed_replays += 1
            self.followed.difference_update(workers)
            self.agent.host.on_momenta_recovered(workers)

        self.work(1 if self.followed.issuperset(workers) else 3, finish)

    def copy_momenta(self, begin, version, replay_from):
        pass

    def oldest_copy(self, chain_state):
        return chain_state.step

    def objection(self, step, convictions):
        """None, so that the checker of Fair sees every conviction."""
        return ""

    def held(self, workers):
        return len(self._host_workers.held.keys() & workers)

    def withheld(self):
        return 0

    def is_at_work_on_inputs(self, workers):
        return False

    def is_at_work_on_seal(self, workers):
        return False

    def is_combining(self):
        return self._threads.working > 0

    def wind_up(self, begin, chain_state):
        return ""

    # The work of one ticket

    def abandon(self):
        self.runner.abandon()

    def _abandon_checks(self):
        self._handouts.clear()
        self.dismiss()

    def dismiss(self):
        self._dismissals += 1
        for request in self._requests:
            request.withdrawn = True
        self._requests, self._borrowed, self._handed_out = [], set(), {}

    def _unless_dismissed(self, call):
        dismissals = self._dismissals
        return lambda *args: call(*args) if dismissals == self._dismissals else None

    def preview(self, begin, version, preview):
        self.runner.preview(begin, version, preview, self.agent.host.on_previewed)
        guess = self.runner._guess
        self._decided(preview.ticket, guess.job, "combines" if guess.sealed else "crafts")

    def combine(self, begin, version, seal):
        self._world.recomputable.require(
            contents_of(seal.entries) == seal.contents, "a host has other entries"
        )
        self.runner.combine(begin, version, seal, partial(self._on_host_seal, seal.ticket), None)
        self._decided(seal.ticket, self.runner._unnoted[-1], "combines")

    def _decided(self, ticket, job, course):
        decision = course, job.group._ticket.number
        self._world.log(self.machine, "answers", ticket, "with the job that", *decision)
        self._world.live.on_decided(ticket, decision)

    def lend_momentum(self, ticket, machine, worker, digest):
        assert self.inputs.has(worker, digest)
        self.links[machine][BULK].send(((ticket, worker), digest))

    def ask_peer(self, ticket, version, claim, lender):
        self._world.on_draw_shown(version)

        @self._unless_dismissed
        def ask(momentum):
            self._borrowed.add((claim.subject, momentum))
            then = partial(self._on_host_seal, ticket, HostSeal.on_peer, claim.signer)
            self._ask(Request(claim, honest_input(version, claim.subject, momentum), then))

        if lender is None:
            ask(self._momentum(claim.subject, claim.given))
        else:
            self._borrowers[ticket, claim.subject] = ask
            self._pass_on_momentum((ticket, claim.subject))

    def ask_owners(self, ticket, claims):
        self._handed_out = self._handouts.pop(ticket)
        for claim in claims:
            then = partial(self._on_host_seal, ticket, HostSeal.on_owner, claim.signer, claim.subject)
            self._ask(Request(claim, self._handed_out[claim.subject], then))

    def recheck_slice(self, ticket, index):
        self._referee(
            self._handed_out[index],
            partial(self._on_host_seal, ticket, HostSeal.on_slice_rechecked, index),
        )

    def stand_in(self, ticket, slices, truths):
        wrong = [at for at, index in enumerate(slices) if truths[at] != self._handed_out[index]]
        agreed = min(wrong, default=len(slices))
        self._referee(None, lambda _: self._on_host_seal(ticket, HostSeal.on_stood_in, slices, agreed))

    def recompute(self, version, recheck):
        worker, momentum = recheck.subject
        then = partial(self.agent.host.on_recomputed, version.chain_state.step + 1, recheck, finite=True)
        self._referee(honest_input(version, worker, self._momentum(worker, momentum)), then)

    def _momentum(self, worker, digest):
        is_held = any(self.inputs.has(sender, digest) for sender in self.inputs.digests)
        is_here = digest == NOTHING or is_held or (worker, digest) in self._borrowed
        assert is_here, "a momentum stays until it is built on"
        return digest

    def _ask(self, request):
        self._requests.append(request)
        self._host_workers.ask(request)

    def _referee(self, truth, then):
        world = self._world

        @self._unless_dismissed
        def answer():
            if world.stopped_referees[self.machine]:
                self.process.later(0.1, answer)
            else:
                then(world.referee(truth))

        self.work(1, answer)
