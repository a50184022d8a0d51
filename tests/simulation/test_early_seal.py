"""Where a commit takes longer than the gradients, the next step is sealed and combined meanwhile."""

import pytest

from tests.simulation.faults import Fault
from tests.simulation.node import Node
from tests.simulation.scenario import Scenario
from tests.simulation.workers import Liar
from tests.simulation.world import World, simulate
from turncoat.protocol.lead import Status
from turncoat.protocol.messages import Propose, Report, Seal
from turncoat.protocol.ports import Setting
from turncoat.protocol.timing import Timing
from turncoat.spec.schema import AuditSpec, ExchangeSpec, Spec

STEPS, FAULT_STEP = 10, 5
KINDS = [
    "kill_host",
    "lose_power",
    "freeze",
    "partition",
    "reset_link",
    "upset_etcd",
    "stop_etcd",
    "old_disk",
]


def scenario_of(seed, faults=(), liars=None, late="drop"):
    audit, exchange = AuditSpec(peers=4, spot=4), ExchangeSpec(late=late)
    spec = Spec(workers=16, steps=STEPS, seed=seed, audit=audit, exchange=exchange)
    setting = Setting(spec, 16, [1] * 4, [0, 1, 2])
    return Scenario(seed, setting, Timing(), liars or {}, list(faults), Timing.tick_s, 0.003, 0.0002, 0.02)


def run(scenario):
    """Return the world, and each message with the head of etcd as it arrived."""
    heard, head = [], [0]

    def note(time, actor, details):
        if details[0] == "commits step":
            head[0] = details[1]
        elif details[0] == "from":
            heard.append((head[0], details[2]))

    return simulate(scenario, note), heard


def sealed_early(heard):
    return {message.step for head, message in heard if isinstance(message, Seal) and message.step > head + 1}


@pytest.mark.parametrize("seed", range(3))
def test_a_step_is_sealed_before_the_last_is_committed_but_reported_and_proposed_only_after(seed):
    _, heard = run(scenario_of(seed))
    assert sealed_early(heard) == set(range(2, STEPS + 1))
    steps = {message.ticket: message.step for _, message in heard if isinstance(message, Seal)}
    assert all(steps[m.ticket] <= head + 1 for head, m in heard if isinstance(m, Report | Propose))


@pytest.mark.parametrize("late", ["drop", "wait"])
@pytest.mark.parametrize("kind", KINDS)
def test_the_promises_hold_when_a_fault_strikes_between_an_early_seal_and_the_commit_under_it(kind, late):
    liars = {3: Liar(("huge",), FAULT_STEP, 1.0), 9: Liar(("huge",), FAULT_STEP + 1, 1.0)}
    for seed in range(4):
        fault = Fault(kind, FAULT_STEP, "Stored", 0, 1.5, "any" if seed % 2 else "leader")
        world, heard = run(scenario_of(seed, [fault], liars, late))
        assert FAULT_STEP + 1 in sealed_early(heard)
        assert world.ledger.lead.step == STEPS
        for worker, liar in liars.items():  # one whose machine is away until the end tells no lie
            assert all(
                worker not in {e.worker for e in each.entries} for each in world.records[liar.from_step - 1 :]
            )
            is_away = late == "drop" and worker in world.records[-1].left_out
            assert worker in world.versions[-1].chain_state.convicted or is_away


@pytest.mark.parametrize("is_the_same", [True, False])
def test_an_early_seal_outlives_a_restored_version_only_if_that_is_the_proposal(is_the_same):
    world = World(scenario_of(0))
    world.on_adopt = lambda node, version: None  # etcd has committed neither
    host = world.nodes[3].agent.host
    while len(host._seals) < 2:
        world.clock.run_for(0.001)
    proposed, early = host.host_seal.proposed, host._seals[1]
    host.on_restored(proposed._replace(record_hash=proposed.record_hash if is_the_same else bytes(32)))
    assert (host.host_seal_of(early.ticket) is early) == is_the_same


def test_a_failure_under_an_early_seal_does_not_cost_the_step_before(monkeypatch):
    def combine(self, begin, version, seal):
        if seal.step == FAULT_STEP:
            self.agent.on_failure(Status("failed", "the defense raised"))
        else:
            real_combine(self, begin, version, seal)

    real_combine = Node.combine
    monkeypatch.setattr(Node, "combine", combine)
    world = World(scenario_of(0))
    world.clock.run_for(5)
    assert (world.ledger.lead.step, world.ledger.lead.status.state) == (FAULT_STEP - 1, "failed")
