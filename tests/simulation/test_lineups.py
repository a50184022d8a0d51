"""A running job takes machines on and gives them back. No other host restarts, and no bit changes."""

from collections import Counter
from dataclasses import replace
from random import Random

import pytest

from tests.simulation.scenario import MOVING_SEEDS, make_scenario
from tests.simulation.test_planned_moves import TRANSFER_S, WORKERS, Cluster
from tests.simulation.world import World


@pytest.mark.parametrize(
    ("before", "after", "leaving"),
    [
        (range(3), range(8), ()),
        (range(8), range(5), (5, 6, 7)),
        (range(6), (0, 1, 2, 7, 4, 5), (3,)),
    ],
)
def test_no_step_stalls_or_lacks_an_input(monkeypatch, before, after, leaving):
    cluster = Cluster(monkeypatch, 8, machines=before)
    world, staying = cluster.world, {m: node for m, node in cluster.world.nodes.items() if m in after}
    world.change_lineup(after, leaving)
    assert cluster.longest_gap_s(4) < TRANSFER_S / 3
    shares = Counter(cluster.begin.placement)
    assert shares.keys() == {*after} and max(shares.values()) <= -(-WORKERS // len(after))
    world.change_lineup(after)
    assert cluster.longest_gap_s(2) < TRANSFER_S and cluster.has_all_inputs
    assert [member.machine for member in cluster.begin.members] == sorted(after)
    assert all(world.nodes[machine] is node for machine, node in staying.items())


def test_a_machine_that_never_starts_keeps_the_others_out_only_for_a_while(monkeypatch):
    cluster = Cluster(monkeypatch, 6, machines=range(3))
    cluster.world.take_down(5, 0, saves_inputs=False)
    cluster.world.change_lineup(range(6))
    assert cluster.longest_gap_s(cluster.world.scenario.timing.muster_s + 3) < TRANSFER_S / 3
    assert set(cluster.begin.placement) == set(range(5)) and cluster.has_all_inputs


def with_drawn_lineups(seed):
    """A drawn scenario without its lasting faults, whose machines change up to three times."""
    scenario, random = make_scenario(seed), Random(f"lineups {seed}")
    everyone = range(len(scenario.setting.capacities))

    def draw():
        return random.sample(everyone, random.randint(2, len(everyone)))

    def change():
        before, machines = lineups[-1], draw()
        lineups.append(machines)
        world.change_lineup(machines, [m for m in before if m not in machines and random.random() < 0.6])
        world.faults.changed_at = world.clock.now + 0.5

    lineups = [draw()]
    scenario.setting = replace(scenario.setting, machines=lineups[0])
    scenario.faults = [fault for fault in scenario.faults if not fault.lasts]
    world = World(scenario)
    for _ in range(random.randint(1, 3)):
        world.clock.after(random.choice([1.0, 3.0, 8.0]) * random.random(), change)
    world.run()
    if world.spec.exchange.late == "wait":
        world.recomputable.compare(World(replace(scenario, faults=[])).run())


@pytest.mark.parametrize("first", [0, 20, 40, MOVING_SEEDS[0], MOVING_SEEDS[20], MOVING_SEEDS[40]])
def test_the_promises_hold(first):
    for seed in range(first, first + 20):
        print("seed", seed)
        with_drawn_lineups(seed)
