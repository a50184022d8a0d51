"""Runs of which a machine has been removed from the cluster, and stays to hand over."""

from dataclasses import replace

import pytest

from tests.simulation.scenario import Scenario, make_scenario
from tests.simulation.world import World, simulate
from turncoat.protocol.ports import Setting
from turncoat.protocol.timing import Timing
from turncoat.spec.schema import AuditSpec, Spec


@pytest.mark.parametrize(("dead", "left_out"), [(4, 0), (3, 4)])
def test_a_death_during_the_restart_for_a_removal_is_awaited_only_briefly(dead, left_out):
    spec = Spec(workers=16, steps=1000, audit=AuditSpec(peers=4, spot=2))
    setting = Setting(spec, 16, [1] * 5, range(3), range(5), leaving=[4])
    world = World(Scenario(0, setting, Timing(), {}, [], Timing.tick_s, 0.04, 0.001, 0.003))
    world.take_down(dead, 0, saves_inputs=False)
    world.clock.run_for(5)
    assert world.ledger.lead.step and len(world.records[-1].left_out) <= left_out


@pytest.mark.parametrize("seed", range(12))
def test_every_invariant_holds_under_drawn_faults(seed):
    setting = (scenario := make_scenario(seed)).setting
    machines = setting.machines or range(len(setting.capacities))
    simulate(replace(scenario, setting=replace(setting, leaving=machines[:-1][:1])))


def with_a_spare(stripes, steps, faults=(), seed=0):
    """The last machine leaves, and the others have all the stripes."""
    spec = Spec(workers=stripes, steps=steps, audit=AuditSpec(peers=1, spot=1))
    setting = Setting(spec, stripes, [1] * (stripes + 1), range(3), range(stripes + 1), leaving=[stripes])
    return Scenario(seed, setting, Timing(), {}, list(faults), Timing.tick_s, 0.04, 0.001, 0.003)


def test_a_leaver_for_whom_there_is_no_stripe_is_still_asked_for_momenta():
    (world := World(with_a_spare(4, 1000))).clock.run_for(Timing.absence_s + 2)
    agent = world.nodes[0].agent
    assert world.ledger.lead.step > 50 and 4 in agent.donors(-1)
    assert [member.machine for member in agent.host.begin.members] == [0, 1, 2, 3]


@pytest.mark.parametrize("seed", range(24))
def test_every_invariant_holds_beside_a_leaver_without_a_stripe(seed):
    drawn = make_scenario(seed)
    passing = [fault for fault in drawn.faults if not fault.lasts]
    simulate(with_a_spare(4, drawn.setting.spec.steps, passing, seed))
