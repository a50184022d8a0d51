"""One life of a machine's host: the real `Agent` behind fake `Ports`.

It assumes of the state machines all that `turncoat.host` does, and fails where that would crash.
"""

import math
from functools import partial

import msgspec

from tests.simulation.arithmetic import advance, honest_input, pool, sight, slice_of
from tests.simulation.clock import Process
from tests.simulation.ledger_calls import LedgerCalls
from tests.simulation.network import BULK, CONTROL, Lane
from tests.simulation.workers import Request, Workers
from turncoat.protocol.agent import Agent
from turncoat.protocol.host_seal import HostSeal
from turncoat.protocol.messages import Message, Ping, Probe, Trial, Vitals
from turncoat.protocol.placement import place_workers, working_machines
from turncoat.protocol.ports import Built, Readings
from turncoat.protocol.record import contents_of
from turncoat.protocol.statements import NOTHING

REPLAY_SUCCESS = 0.9

_messages = msgspec.msgpack.Decoder(Message)


class Node:
    def __init__(self, world, machine, inputs):
        self._world, self.machine, self.inputs = world, machine, inputs
        scenario, random = world.scenario, world.random
        self.process = Process(world.clock, random)
        peers = [other for other in working_machines(scenario.setting) if other != machine]
        self.links = {peer: [Lane(world, self, peer, kind) for kind in (CONTROL, BULK)] for peer in peers}
        self._host_workers = host_workers = Workers(world, self)
        self._ledger_calls = ledger_calls = LedgerCalls(world, self)
        self.place, self.cancel_inputs, self.ask_inputs = (
            host_workers.place,
            host_workers.cancel_inputs,
            host_workers.ask_inputs,
        )
        self.take_over, self.beat, self.commit = (
            ledger_calls.take_over,
            ledger_calls.beat,
            ledger_calls.commit,
        )
        self.hash_snapshot, self.has_input = ledger_calls.hash_snapshot, inputs.has
        self.step_of_input = inputs.step_of

        self._generation = self._dismissals = 0  # of the work that has not been abandoned, and of the checks
        self._requests = []
        self._borrowed = set()
        self._parts = {}  # what each machine sent, by ticket and topic
        self._waiting = {}  # the machines whose parts are needed, and the call to make, likewise
        self._pooled = {}  # by the ticket of each seal that has been combined

        self.agent = Agent(scenario.setting, scenario.timing, self, machine, random.getrandbits(56))
        self.process.later(random.uniform(0.05, 0.4), self.agent.on_workers_started)
        self.process.later(random.uniform(0, scenario.tick_s), self._tick, source="tick")
        ledger_calls.watch()
        if scenario.setting.keeps_models and world.records:
            self.agent.is_fetching_parents = True
            self.process.later(random.uniform(0.05, 0.6), self._on_parents_fetched)

    def _on_parents_fetched(self):
        self.agent.is_fetching_parents = False
        homes = place_workers(self._world.scenario.setting)
        self.agent.host.nearly_back.update(w for w, machine in enumerate(homes) if machine == self.machine)

    def now(self):
        return self._world.clock.now

    def gauges(self):
        world = self._world
        return Readings(
            1.0 if world.slowness[self.machine] > 1 else 0.6,
            world.scenario.disk_s * world.disk_slowness[self.machine],
        )

    def take_segments(self):
        return {}

    def unacknowledged_s(self, machine):
        """It is asked only about one that has been silent for `Timing.dead_s`."""
        world = self._world
        return 0.0 if machine in world.nodes and world.network.joins(self.machine, machine) else math.inf

    def work_s(self, size):
        """How long something takes here that is `size` times the work of one gradient."""
        world = self._world
        return size * world.scenario.gradient_s * world.slowness[self.machine] * (0.5 + world.random.random())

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
        if type(message) not in (Ping, Probe, Trial, Vitals):
            self._world.on_message(machine, self, message)
        self.agent.on_message(machine, message)

    def on_link(self, machine, up):
        self._world.log(self.machine, "link to", machine, "up" if up else "down")
        self.agent.on_link(machine, up)

    def on_bulk(self, machine, frame):
        key, part = frame
        self._parts.setdefault(key, {})[machine] = part
        self._collect(key)

    def _await(self, key, machines, then):
        self._waiting[key] = machines, then
        self._collect(key)

    def _collect(self, key):
        if key in self._waiting and len(self._parts.get(key, ())) == len(self._waiting[key][0]):
            (machines, then), parts = self._waiting.pop(key), self._parts.pop(key)
            self.work(0.1, self._unless_abandoned(then), [item for m in machines for item in parts[m]])

    def _all_gather(self, begin, key, part, then):
        machines = [member.machine for member in begin.members]
        for machine in machines:
            if machine != self.machine:
                self.links[machine][BULK].send((key, part))
        self._parts.setdefault(key, {})[self.machine] = part
        self._await(key, machines, then)

    # The ledger and the workers

    def store(self, propose, keeper, version, inputs):
        assert all(self.inputs.has(worker, digest) for digest, worker in inputs.items())
        then = partial(self._on_host_seal, propose.ticket, HostSeal.on_stored, keeper)
        self._ledger_calls.store(propose, keeper, version, inputs.keys(), then)

    def restore(self, version):
        self._ledger_calls.restore(version)

    def adopt(self, version):
        self._world.on_adopt(self, version)
        self.inputs.prune(version.standing)

    def recover_parents(self, standing, workers):
        def sent_step(worker):
            records = self._world.records[: standing.step]
            return max(record.step for record in records if any(e.worker == worker for e in record.entries))

        def finish():
            if self._world.ledger.within_reach(self.machine) and self._world.random.random() < REPLAY_SUCCESS:
                for worker in workers:
                    self.inputs.add(worker, sent_step(worker), standing.parents[worker])
            else:
                self._world.failed_replays += 1
            self.agent.host.on_parents_recovered(workers)

        self.work(3, finish)

    def copy_parents(self, begin, version, replay_from):
        pass

    def oldest_copy(self, standing):
        return standing.step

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

    # The work of one ticket

    def abandon(self):
        self._generation += 1
        self._waiting, self._pooled = {}, {}
        self.dismiss()

    def dismiss(self):
        self._dismissals += 1
        for request in self._requests:
            request.withdrawn = True
        self._requests, self._borrowed = [], set()

    def _unless_dismissed(self, call):
        dismissals = self._dismissals
        return lambda *args: call(*args) if dismissals == self._dismissals else None

    def _unless_abandoned(self, call):
        generation = self._generation
        return lambda *args: call(*args) if generation == self._generation else None

    def _own_inputs(self, begin, step, workers):
        return [(w, self.inputs.digests[w][step]) for w in workers if begin.placement[w] == self.machine]

    def preview(self, begin, version, preview):
        def on_seen(inputs):
            self._host_workers.release(sight(self._world.scenario.setting, version, inputs))
            self.agent.host.on_previewed()

        shown = [w for w in preview.workers if "held" not in self._world.scenario.habits(w, preview.step)]
        inputs = self._own_inputs(begin, preview.step, shown)
        show = partial(self._all_gather, begin, (preview.ticket, "preview"), inputs, on_seen)
        self.work(0.3, self._unless_abandoned(show))

    def combine(self, begin, version, seal):
        ticket, began_at = seal.ticket, self.now()
        self._world.recomputable.require(
            contents_of(seal.entries) == seal.contents, "a host has other entries"
        )
        member = next(member for member in begin.members if member.machine == self.machine)
        slices = range(member.first_stripe, member.end_stripe)

        def on_pieces(inputs):
            self._pooled[ticket] = pool(version.state, inputs)
            hashes = [slice_of(self._pooled[ticket], index) for index in slices]
            then = partial(on_slices, dict(zip(slices, hashes, strict=True)), self.now() - began_at)
            self._on_host_seal(ticket, HostSeal.on_combined, slices)
            self._all_gather(begin, (ticket, "slices"), hashes, then)

        def on_slices(own, took_s, hashes):
            state = advance(version.state, hashes)
            self._on_host_seal(ticket, HostSeal.on_built, Built(state, state, own.get, 0, took_s))
            note = msgspec.msgpack.encode((contents_of(seal.entries), list(slices)))
            self.work(0.1, self._unless_abandoned(self._on_host_seal), ticket, HostSeal.on_noted, note)

        inputs = self._own_inputs(begin, version.standing.step + 1, [entry.worker for entry in seal.entries])
        self._all_gather(begin, (ticket, "pieces"), inputs, on_pieces)

    def lend_parent(self, ticket, machine, worker, digest):
        assert self.inputs.has(worker, digest)
        self.links[machine][BULK].send(((ticket, worker), [digest]))

    def ask_peer(self, ticket, version, claim, lender):
        self._world.on_draw_shown(version)

        @self._unless_dismissed
        def ask(parents):
            self._borrowed.add((claim.subject, parents[0]))
            then = partial(self._on_host_seal, ticket, HostSeal.on_peer, claim.signer)
            self._ask(Request(claim, honest_input(version, claim.subject, parents[0]), then))

        if lender is None:
            ask([self._parent(claim.subject, claim.given)])
        else:
            self._await((ticket, claim.subject), [lender], ask)

    def ask_owners(self, ticket, claims):
        for claim in claims:
            then = partial(self._on_host_seal, ticket, HostSeal.on_owner, claim.signer, claim.subject)
            self._ask(Request(claim, slice_of(self._pooled[ticket], claim.subject), then))

    def recheck_slice(self, ticket, index):
        self._referee(
            slice_of(self._pooled[ticket], index),
            partial(self._on_host_seal, ticket, HostSeal.on_slice_rechecked, index),
        )

    def recompute(self, version, recheck):
        worker, parent = recheck.subject
        then = partial(self.agent.host.on_recomputed, version.standing.step + 1, recheck, finite=True)
        self._referee(honest_input(version, worker, self._parent(worker, parent)), then)

    def _parent(self, worker, digest):
        is_held = any(self.inputs.has(sender, digest) for sender in self.inputs.digests)
        is_here = digest == NOTHING or is_held or (worker, digest) in self._borrowed
        assert is_here, "a parent stays until it is built on"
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
