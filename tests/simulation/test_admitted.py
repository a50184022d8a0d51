"""No honest input is left out for a move between live hosts, or because a host is at work."""

import dataclasses

import pytest
from msgspec.structs import replace

from tests.simulation.faults import Fault
from tests.simulation.node import Node
from tests.simulation.scenario import Scenario
from tests.simulation.test_silences import settled
from tests.simulation.test_slow_machines import FAULT_STEP, PLAIN, Watched
from tests.simulation.world import World, simulate
from turncoat.protocol.ports import Setting
from turncoat.protocol.timing import Timing
from turncoat.spec.schema import AuditSpec, Spec


@pytest.fixture(autouse=True)
def sound_transfers(monkeypatch):
    monkeypatch.setattr("tests.simulation.node.REPLAY_SUCCESS", 1.0)


def scenario(machines, faults, steps, seed=0):
    spec = Spec(workers=16, steps=steps, seed=seed, audit=AuditSpec(peers=4, spot=2))
    setting = Setting(spec, 16, [1] * machines, [0, 1, 2], keeps_models=machines >= 5)
    return Scenario(seed, setting, Timing(), {}, faults, Timing.tick_s, 0.04, 0.001, 0.003)


def workers_of(world, machine):
    return world.nodes[world.ledger.lead.leader].agent.host.begin.placement.count(machine)


@pytest.mark.parametrize("seed", range(3))
def test_workers_leave_a_slow_machine_and_come_home_without_missing_a_step(monkeypatch, seed):
    """Its inputs take twice as long, which is within their deadline."""

    def work_s(self, size):
        return size * 0.04 * min(2, self._world.slowness[self.machine])

    monkeypatch.setattr(Node, "work_s", work_s)
    run = Watched(22, [Fault("crowd", FAULT_STEP, "Seal", 0, 6.0, PLAIN)], seed=seed)
    assert run.story[-2:] == [[(PLAIN, "processor", "workers")], []] and run.admitted == 1


@pytest.mark.parametrize("machines", [4, 8])
@pytest.mark.parametrize("seed", range(3))
def test_a_machine_that_starts_late_costs_no_input(machines, seed):
    world = World(scenario(machines, [], 10_000, seed))
    world.take_down(3, 0, saves_inputs=False)
    world.clock.run_for(Timing.muster_unheard_s + 2)
    assert len(world.records) > 3 and workers_of(world, 3) == 0
    world.bring_up(3)
    world.clock.run_for(3)
    assert workers_of(world, 3) == 16 // machines and not any(each.left_out for each in world.records)


@pytest.mark.parametrize("kind", ["freeze", "lose_power"])
@pytest.mark.parametrize("machines", [4, 8])
def test_once_all_are_back_after_a_loss_the_machine_s_return_leaves_nobody_out(machines, kind):
    world = simulate(scenario(machines, [Fault(kind, 8, "Seal", 0, 7.0, 3)], 110, seed=1))
    short = [each.step for each in world.records if each.left_out]
    assert short == list(range(short[0], short[-1] + 1)) and workers_of(world, 3) == 16 // machines


def test_a_momentum_that_does_not_come_holds_up_only_one_step(monkeypatch):
    world = World(scenario(8, [], 10_000))
    world.take_down(3, 0, saves_inputs=False)
    world.clock.run_for(Timing.muster_unheard_s + 2)
    monkeypatch.setattr(Node, "recover_momenta", lambda *_: None)
    world.bring_up(3)
    world.clock.run_for(Timing().cold_floor_s + 3)
    assert sum(each.left_out == [6, 7] for each in world.records) > 15


@pytest.mark.parametrize("is_leader", [False, True])
@pytest.mark.parametrize("is_at_work", [False, True])
def test_a_host_that_stands_still_stays_in_only_if_it_is_at_work(is_leader, is_at_work):
    world, leader, _ = settled(8)
    node = world.nodes[leader if is_leader else (leader + 3) % 8]
    node.process.pause()
    for _ in range(200):
        world.clock.run_for(0.004)
        if is_at_work:
            node.agent.repeat_ping()
    node.process.resume()
    world.clock.run_for(1.0)
    assert (node.agent.host.begin.attempt == (1, 1)) == is_at_work


def test_a_run_resumes_without_a_machine_that_had_been_relieved():
    run = Watched(8, [Fault("crowd", FAULT_STEP, "Seal", 0, 60.0, PLAIN)])
    world, step = run.world, run.world.ledger.lead.step
    assert run.named[-1] == [(PLAIN, "processor", "workers")]
    for machine in list(world.nodes):
        world.take_down(machine, 0, saves_inputs=True)
        if machine != PLAIN:
            world.bring_up(machine)
    world.clock.run_for(Timing.muster_unheard_s + 4)
    assert world.ledger.lead.step > step + 5 and world.records[-1].left_out == []


@pytest.mark.parametrize("is_at_work", [False, True])
def test_a_host_that_is_a_commit_behind_for_seconds_stays_in_only_if_it_is_at_work(is_at_work):
    world = World(scenario(8, [], 10_000))
    world.clock.run_for(2)
    leader = world.nodes[world.ledger.lead.leader]
    node = next(each for each in reversed(world.nodes.values()) if each is not leader)
    while not (node.agent.host.host_seal and node.agent.host.host_seal.proposed):
        world.clock.run_for(0.0002)
    node.process.pause()
    if not is_at_work:
        real = node.send
        node.send = lambda machine, ping: real(machine, replace(ping, is_repeat=False))
    for _ in range(300):
        world.clock.run_for(0.01)
        node.agent.repeat_ping()
    assert (len(leader.agent.host.begin.members) == 8) == is_at_work


@pytest.mark.parametrize(
    ("workers", "machines", "stays"), [(8192, 16, True), (512, 16, False), (8192, 1, False)]
)
def test_a_host_of_very_many_workers_may_stand_still_for_longer(workers, machines, stays):
    timing = Timing.for_hosts(2_000_000, workers, machines)
    paused = scenario(8, [Fault("pause_host", 4, "Seal", 0, 0.7, 6)], 8)
    world = simulate(dataclasses.replace(paused, timing=timing))
    assert (world.nodes[world.ledger.lead.leader].agent.host.begin.attempt == (1, 1)) == stays
