"""What the protocol alone costs: the real state machines of a cluster, in one thread and simulated time.

    python -m bench.control_plane WORKERS MACHINES [--lies] [--expel] [--profile leader|host]

Workers, links, data rounds and the ledger only take time here. A quarter of the workers is held back, as in
the main job. With `--lies` their inputs are false, so audits convict some in every step, and hosts send
the lab's notes. With `--expel` they all begin to lie in one measured step, and are all convicted in it.
It prints each step's processor time, messages and bytes, for the leader and the other hosts.
"""

import argparse
import cProfile
import gc
import heapq
import itertools
import os
import pstats
import statistics
import time
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence
from functools import cached_property
from typing import Any, cast

import msgspec
import numpy as np
from msgspec.structs import replace

from turncoat.defenses import Deviation
from turncoat.lab.notes import FORMAT, Note, Observed, Sight, pack
from turncoat.protocol.agent import Agent
from turncoat.protocol.audit import Recheck
from turncoat.protocol.host_seal import HostSeal
from turncoat.protocol.lead import Lead, Status
from turncoat.protocol.messages import Begin, Message, Preview, Propose, Seal, Ticket, Waited
from turncoat.protocol.ports import Built, Ports, Readings, Setting, Version
from turncoat.protocol.record import ChainState, Outcome
from turncoat.protocol.statements import NOTHING, Signed, Statement
from turncoat.protocol.timing import Timing
from turncoat.spec.layout import slices_for, stripes_for
from turncoat.spec.schema import AuditSpec, DefenseSpec, OptimizerSpec, Spec

WARM_STEPS, STEPS, NEVER = 10, 20, 1000
GRADIENT_S, CORES = 0.004, 4
LINK_S, ROUNDS_S, SYNC_S = 0.001, 0.03, 0.005  # the craft and the combine each take `ROUNDS_S`
SIGNATURE, TRUTH = os.urandom(64), os.urandom(32)

_messages: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(Message)


class Cluster:
    def __init__(self, workers: int, machines: int, lies_from: int = NEVER, expel: bool = False) -> None:
        audit, optimizer = AuditSpec(peers=32, spot=16, expel=expel), OptimizerSpec(worker_momentum=0.9)
        self.lies_from = lies_from
        order = np.arange(workers) if lies_from == NEVER else np.random.default_rng(0).permutation(workers)
        self.attackers = frozenset(order[::4].tolist())
        self.seen, self.sealed = pack(set(range(workers)) - self.attackers), pack(range(workers))
        spec = Spec(
            workers=workers, steps=1000, audit=audit, optimizer=optimizer, defense=DefenseSpec(name="mean")
        )
        self.setting = Setting(
            spec,
            stripes_for(workers),
            [CORES] * machines,
            [0, 1, 2],
            most_ahead=2,
            seals_early=True,
            heeds_convictions=expel,
        )
        self.now, self.lead = 0.0, Lead(step=0, record_hash=TRUTH)
        self.profile, self.profiled = cProfile.Profile(), -1
        self._events: list[tuple[float, int, Machine, Callable[..., None], tuple[Any, ...]]] = []
        self._order = itertools.count()
        self.machines = [Machine(self, machine) for machine in range(machines)]
        for machine in self.machines:
            machine.start()

    def later(self, delay_s: float, machine: "Machine", call: Callable[..., None], *args: Any) -> None:
        heapq.heappush(self._events, (self.now + delay_s, next(self._order), machine, call, args))

    def run_to(self, step: int) -> None:
        while self.lead.step < step:
            self.now, _, machine, call, args = heapq.heappop(self._events)
            began_s = time.perf_counter()
            self.profile.runcall(call, *args) if machine.index == self.profiled else call(*args)
            machine.busy_s += time.perf_counter() - began_s

    def forget_costs(self) -> None:
        for machine in self.machines:
            machine.busy_s, machine.messages, machine.bytes = 0.0, Counter(), Counter()

    def digest(self, worker: int, step: int) -> bytes:
        return (step << 32 | (0 if worker in self.attackers else 1 + worker)).to_bytes(32, "little")

    def truth(self, worker: int, step: int) -> bytes:
        return TRUTH if step >= self.lies_from and worker in self.attackers else self.digest(worker, step)


class Machine:
    """The `Ports` of one host. Those that it lacks do nothing."""

    def __init__(self, cluster: Cluster, index: int) -> None:
        self._cluster, self.index, self.busy_s = cluster, index, 0.0
        self.messages, self.bytes = Counter[str](), Counter[str]()
        self._last_sent: tuple[Message | None, bytes] = None, b""
        self._held: dict[int, Signed] = {}
        self._refereed_at = 0.0

    def __getattr__(self, name: str) -> Callable[..., int]:
        setattr(self, name, nothing := lambda *_: False if name.startswith("is_") else 0)
        return nothing

    def start(self) -> None:
        self.agent = Agent(self._cluster.setting, Timing(), cast(Ports, self), self.index, self.index)
        self.agent.on_workers_started()
        for machine in self._cluster.machines:
            self.agent.on_link(machine.index, True)
        self._later(self.index * 0.37 % 1 * Timing.tick_s, self._tick, 0)

    def _later(self, delay_s: float, call: Callable[..., None], *args: Any) -> None:
        self._cluster.later(delay_s, self, call, *args)

    def _tick(self, count: int) -> None:
        self._later(Timing.tick_s, self._tick, count + 1)
        self.agent.on_tick()
        if self.agent.wants_read and count % round(Timing.poll_s / Timing.tick_s) == 0:
            self.agent.on_lead(self._cluster.lead)

    def _tell_seal(self, ticket: Ticket, handler: Callable[..., None], *args: Any) -> None:
        if host_seal := self.agent.host.host_seal_of(ticket):
            handler(host_seal, *args)

    def now(self) -> float:
        return self._cluster.now

    def gauges(self) -> Readings:
        return Readings(0.5, SYNC_S)

    def take_waits(self) -> Waited:
        return Waited()

    def take_segments(self) -> dict[int, tuple[int, int]]:
        return {}

    def send(self, machine: int, message: Message) -> None:
        other = self._cluster.machines[machine]
        if other is self:
            self._later(0, self.agent.on_message, machine, message)
            return
        if message is not self._last_sent[0]:  # as in a host
            self._last_sent = message, msgspec.msgpack.encode(message)
        data, kind = self._last_sent[1], type(message).__name__
        self.messages[kind] += 1
        self.bytes[kind] += len(data)
        self._cluster.later(LINK_S, other, other.on_control, self.index, data)

    def on_control(self, machine: int, data: bytes) -> None:
        self.agent.on_message(machine, _messages.decode(data))

    def take_over(self, seen: Lead) -> None:
        if won := self._cluster.lead.epoch == seen.epoch:
            self._cluster.lead = replace(self._cluster.lead, epoch=seen.epoch + 1, leader=self.index)
        self._later(SYNC_S, self.agent.on_took_over, seen, won)

    def beat(self, epoch: int, status: Status) -> None:
        assert not status.ended, status
        self._cluster.lead = replace(self._cluster.lead, beat=self._cluster.lead.beat + 1, status=status)

    def commit(self, ticket: Ticket, step: int, previous: bytes, record: bytes, *_: Any) -> None:
        self._cluster.lead = replace(self._cluster.lead, step=step, record_hash=record)
        self._later(SYNC_S, self.agent.on_commit, ticket, True)

    def store(self, propose: Propose, keeper: int, *_: Any) -> None:
        self._later(SYNC_S, self._tell_seal, propose.ticket, HostSeal.on_stored, keeper, 1)

    def restore(self, version: Version | None) -> None:
        momenta = [NOTHING] * self._cluster.setting.spec.workers
        first = Version(ChainState(step=0, basis=TRUTH, momenta=momenta, convicted=[]), None, TRUTH)
        self._later(0, self.agent.host.on_restored, first)

    def has_input(self, worker: int, digest: bytes) -> bool:
        return True

    def ask_inputs(self, version: Version, momenta: Mapping[int, bytes], *_: Any) -> float:
        step, basis, turns = version.chain_state.step + 1, version.chain_state.basis, itertools.count(CORES)
        for worker, momentum in momenta.items():
            claim = Statement(
                "input", worker, step, basis, worker, momentum, self._cluster.digest(worker, step)
            )
            if worker not in self._cluster.attackers:
                wait_s = next(turns) / CORES * GRADIENT_S
                self._later(wait_s, self.agent.host.on_input, worker, Signed(claim, SIGNATURE), 1.0)
            else:
                self._held[worker] = Signed(claim, SIGNATURE)
        return 0.0

    def held(self, workers: Collection[int]) -> int:
        return len(self._held.keys() & workers)

    def preview(self, begin: Begin, version: Version, preview: Preview) -> None:
        self._later(ROUNDS_S, self._release)

    def _release(self) -> None:
        held, self._held = self._held, {}
        self.agent.host.on_previewed()
        for worker, signed in held.items():
            self._later(LINK_S, self.agent.host.on_input, worker, signed, 1.0)

    def combine(self, begin: Begin, version: Version, seal: Seal) -> None:
        setting, member = self._cluster.setting, begin.members[self.index]
        width = slices_for(setting.spec) // setting.stripes
        slices = range(member.first_stripe * width, member.end_stripe * width)
        built = Built(None, Outcome(TRUTH, TRUTH, TRUTH), lambda _: TRUTH, 0, ROUNDS_S)
        self._later(ROUNDS_S / 2, self._tell_seal, seal.ticket, HostSeal.on_combined, slices)
        self._later(ROUNDS_S, self._tell_seal, seal.ticket, HostSeal.on_built, built)
        self._later(ROUNDS_S + LINK_S, self._tell_seal, seal.ticket, HostSeal.on_noted, self._note)

    @cached_property
    def _note(self) -> bytes:
        cluster, here = self._cluster, set(self.agent.host.begin.workers_on[self.index])  # type: ignore[union-attr]
        held, observed = pack(here & cluster.attackers), Observed(cluster.sealed, 0, 1, Deviation(), 0.25)
        sights = [Sight(held, cluster.seen)]
        return Note(FORMAT, pack(here - cluster.attackers), 1.0, sights, {}, observed, held).encode()

    def ask_peer(self, ticket: Ticket, version: Version, claim: Statement, lender: int | None) -> None:
        signed = Signed(replace(claim, result=self._cluster.truth(claim.subject, claim.step)), SIGNATURE)
        self._later(GRADIENT_S, self._tell_seal, ticket, HostSeal.on_peer, claim.signer, signed)

    def ask_owners(self, ticket: Ticket, claims: Sequence[Statement]) -> None:
        for claim in claims:
            signed = Signed(replace(claim, result=TRUTH), SIGNATURE)
            self._later(
                LINK_S, self._tell_seal, ticket, HostSeal.on_owner, claim.signer, claim.subject, signed
            )

    def recompute(self, version: Version, recheck: Recheck) -> None:
        step = version.chain_state.step + 1
        digest = self._cluster.truth(recheck.subject.worker, step)
        self._refereed_at = max(self._refereed_at, self.now()) + GRADIENT_S / CORES
        self._later(
            self._refereed_at - self.now(), self.agent.host.on_recomputed, step, recheck, digest, True
        )


def describe(name: str, machines: Sequence[Machine]) -> None:
    busy_ms = 1000 * statistics.median(machine.busy_s for machine in machines) / STEPS
    most = max(machines, key=lambda machine: machine.bytes.total())
    kinds = (
        f"{kind} {count / STEPS:.1f} ({most.bytes[kind] // STEPS})" for kind, count in most.messages.items()
    )
    print(f"{name}: {busy_ms:.2f} ms, {most.bytes.total() // STEPS} bytes at most: {', '.join(kinds)}")


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("workers", type=int)
    parser.add_argument("machines", type=int)
    parser.add_argument("--lies", action="store_true")
    parser.add_argument("--expel", action="store_true")
    parser.add_argument("--profile", choices=["leader", "host"])
    arguments = parser.parse_args()
    gc.disable()  # as in a host
    lies_from = WARM_STEPS + STEPS // 2 if arguments.expel else 1 if arguments.lies else NEVER
    cluster = Cluster(arguments.workers, arguments.machines, lies_from, arguments.expel)
    cluster.run_to(WARM_STEPS)
    cluster.forget_costs()
    leader, began_at = cluster.machines[cluster.lead.leader or 0], cluster.now
    others = [machine for machine in cluster.machines if machine is not leader]
    if arguments.profile:
        cluster.profiled = leader.index if arguments.profile == "leader" else others[-1].index
    cluster.run_to(WARM_STEPS + STEPS)
    print(f"a step takes {1000 * (cluster.now - began_at) / STEPS:.1f} simulated ms")
    assert leader.agent.host.version
    print(f"{len(leader.agent.host.version.chain_state.convicted)} are convicted")
    describe("leader", [leader])
    if others:
        describe("host", others)
    if arguments.profile:
        pstats.Stats(cluster.profile).strip_dirs().sort_stats("cumulative").print_stats(60)


if __name__ == "__main__":
    main()
