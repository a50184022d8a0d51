"""Hypervisors rob 16 machines, whose workers share their cores. So relief has a price."""

from random import Random

import pytest

from tests.simulation.scenario import Scenario
from tests.simulation.world import World
from turncoat.protocol.ports import Setting
from turncoat.protocol.relief import Relief
from turncoat.protocol.timing import Timing
from turncoat.spec.schema import AuditSpec, Spec

MACHINES, WORKERS, CORES, WARM_S = 16, 64, 2, 2.0


class Pool:
    def __init__(self, seed=0):
        spec = Spec(workers=WORKERS, steps=10_000, seed=seed, audit=AuditSpec(peers=0, spot=1))
        quick = {"keeps_models": True, "most_ahead": 2, "seals_early": True}
        setting = Setting(spec, WORKERS, [1] * MACHINES, [0, 1, 2], **quick)
        self.world = World(
            Scenario(seed, setting, Timing(), {}, [], Timing.tick_s, 0.03, 0.004, 0.003, cores=CORES)
        )
        self.world.clock.run_for(WARM_S)
        self.out = []  # at each half second

    def run(self, seconds, stolen):
        """Returns the steps."""
        world, before = self.world, len(self.world.records)
        world.stolen.update(dict.fromkeys(range(MACHINES), 0.0) | stolen)
        for _ in range(round(2 * seconds)):
            world.clock.run_for(0.5)
            self.out.append({each.machine for each in world.ledger.lead.status.slow})
        return len(world.records) - before

    def wander(self, seed):
        """All lose 5 to 16%, and every few seconds two others lose up to half."""
        random, steps = Random(seed), 0
        for _ in range(8):
            stolen = {machine: random.uniform(0.05, 0.16) for machine in range(MACHINES)}
            stolen |= {machine: random.uniform(0.3, 0.5) for machine in random.sample(range(MACHINES), 2)}
            steps += self.run(random.choice([2, 3, 4]), stolen)
        return steps


@pytest.mark.parametrize("seed", range(2))
def test_theft_that_wanders_keeps_under_one_machine_out_and_is_no_slower_than_without_relief(
    seed, monkeypatch
):
    steps = (pool := Pool(seed)).wander(seed)
    assert sum(map(len, pool.out)) < len(pool.out) and not any(each.left_out for each in pool.world.records)
    monkeypatch.setattr(Relief, "on_vitals", lambda *_: None)
    assert steps >= 0.98 * Pool(seed).wander(seed)  # the two runs draw other times


@pytest.mark.parametrize("victims", [{5}, {5, 9}], ids=str)
def test_machines_that_stay_robbed_go_in_one_attempt_and_their_workers_cost_the_others_time(victims):
    pool, stolen = Pool(), dict.fromkeys(victims, 0.6)
    calm = pool.run(3, {})
    robbed = pool.run(3, stolen)
    pool.run(4, stolen)
    assert pool.out[-1] == victims and 1.25 * robbed < pool.run(3, stolen) < 0.95 * calm
    assert pool.world.nodes[0].agent.host.begin.attempt == (1, 2)
