"""Faults that leave every host in touch with the others, in simulated time and with the real limits."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from tests.simulation.scenario import Scenario
from tests.simulation.world import World
from turncoat.protocol.lead import Status
from turncoat.protocol.ports import Setting
from turncoat.protocol.timing import Timing
from turncoat.spec.schema import AuditSpec, Spec, StorageSpec

WORKERS = 16


def world_of(keepers, commits, **storage):
    """Four machines that are no keepers work. `commits` gets the time of each."""

    def note(time, actor, details):
        if details[0] == "commits step":
            commits.append(time)

    spec = Spec(workers=WORKERS, steps=1000, audit=AuditSpec(peers=4, spot=2), storage=StorageSpec(**storage))
    setting = Setting(spec, WORKERS, [1] * (keepers + 4), range(keepers), range(keepers, keepers + 4))
    return World(Scenario(0, setting, Timing(), {}, [], Timing.tick_s, 0.04, 0.001, 0.003), note)


def longest_gap_s(world, commits, machine, keepers, seconds):
    """While the machine is cut off from these keepers."""
    pairs = [pair for keeper in keepers for pair in ((machine, keeper), (keeper, machine))]
    del commits[:-1]
    world.network.cut(pairs)
    world.clock.run_for(seconds)
    world.network.heal(pairs)
    return max(after - before for before, after in pairwise([*commits, world.clock.now]))


@pytest.mark.parametrize(("keepers", "down", "cut"), [(3, [2], [1]), (5, [3, 4], [1, 2])])
def test_another_host_serves_a_keeper_that_its_server_cannot_reach(keepers, down, cut):
    world = world_of(keepers, commits := [])
    for keeper in down:
        world.ledger.keepers[keeper].down += 1
    world.clock.run_for(3)
    for machine in range(keepers, keepers + 4):
        assert longest_gap_s(world, commits, machine, cut, 3) < 1.5
    assert world.ledger.lead.epoch == 1


def test_a_member_that_reaches_no_keeper_is_put_out_and_comes_back():
    world = world_of(3, commits := [], inputs_every=10)
    world.clock.run_for(3)
    machine = next(m for m in range(3, 7) if m != world.ledger.lead.leader)
    assert longest_gap_s(world, commits, machine, range(3), 12) < Timing().blind_s + 2
    world.clock.run_for(Timing.move_s)
    assert world.nodes[machine].agent.host.begin and world.records[-1].left_out == []


@pytest.mark.parametrize("outage_s", [2.0, 3.5, 3.9, 4.5, 7.0])
def test_an_outage_of_etcd_puts_nobody_out(outage_s):
    world = world_of(3, [])
    world.clock.run_for(3)
    world.ledger.outages += 1
    world.clock.run_for(outage_s)
    world.ledger.outages -= 1
    step = len(world.records)
    world.clock.run_for(4)
    assert len(world.records) > step > 0 and not any(record.left_out for record in world.records)


def test_nothing_is_sent_to_a_leader_whose_place_a_spare_has_taken():
    world = world_of(3, [])
    world.ledger.lead = replace(world.ledger.lead, epoch=1, leader=0)
    take_over, world.ledger.take_over = world.ledger.take_over, lambda *_: False
    world.clock.run_for(2 * Timing.absence_s)
    world.nodes[3].agent.on_failure(Status("failed", "the model raised"))
    world.ledger.take_over = take_over
    world.clock.run_for(3)
    assert world.ledger.lead.status == Status("failed", "the model raised")
