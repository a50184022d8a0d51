"""When all hosts keep waiting for a core, putting some of them out only adds to the load."""

import pytest

from tests.simulation.node import Node
from tests.simulation.test_silences import settled
from turncoat.protocol.timing import Timing


def crowded(machines, seed=0):
    """As `settled`, with each machine's stutter."""
    world, _, commits = settled(machines, seed)
    courses = [world.faults.stutter(machine, (0.1, 0.8), (0.05, 0.3)) for machine in range(machines)]
    for course in courses:
        next(course)
    world.clock.run_for(10.0)
    return world, world.ledger.lead.leader, commits, courses


def graces_s(world):
    return [node.agent.grace_s for node in world.nodes.values()]


def test_hosts_that_all_keep_standing_still_keep_their_leader():
    world, _, commits, _ = crowded(4)
    epoch, steps = world.ledger.lead.epoch, len(commits)
    world.clock.run_for(40.0)
    assert world.ledger.lead.epoch == epoch and len(commits) >= steps + 4


@pytest.mark.parametrize("seed", range(3))
def test_they_keep_their_places_and_none_is_named_slow(seed):
    world, leader, _, _ = crowded(8, seed)
    world.clock.run_for(20.0)  # one that was named before the crowding showed is on probation
    attempt = world.nodes[leader].agent.host.begin.attempt
    world.clock.run_for(20.0)
    begin = world.nodes[leader].agent.host.begin
    assert (begin.attempt, len(begin.members), world.ledger.lead.status.slow) == (attempt, 8, ())


@pytest.mark.parametrize("leads", [True, False])
def test_one_that_stops_for_good_still_goes(leads):
    world, leader, _, courses = crowded(8)
    victim = leader if leads else (leader + 3) % 8
    next(courses[victim], None)
    world.clock.run_for(1.0)
    world.nodes[victim].process.pause()
    world.clock.run_for(Timing.most_grace_s + 4.0)
    members = world.nodes[world.ledger.lead.leader].agent.host.begin.members
    assert [member.machine for member in members] == [m for m in range(8) if m != victim]


def test_the_grace_ends_after_the_crowding():
    world, _, _, courses = crowded(4)
    assert graces_s(world) == [Timing.most_grace_s] * 4
    for course in courses:
        next(course, None)
    world.clock.run_for(40.0)
    assert not any(graces_s(world))


def test_half_of_the_hosts_earn_no_grace_and_nor_does_one_pause_of_all():
    world, _, _ = settled(4)
    pauses = [world.faults.pause_host(machine) for machine in range(4)]
    for course in pauses:
        next(course)
    world.clock.run_for(8.0)
    for course in [*pauses, *(world.faults.stutter(machine) for machine in range(2))]:
        next(course, None)
    for _ in range(100):
        world.clock.run_for(0.1)
        assert not any(graces_s(world))
    assert [node.agent.is_crowded for node in world.nodes.values()] == [True, True, False, False]


def throttled(seed, running_s=(0.04, 0.06)):
    """Three crowded machines, of which one now runs only for a moment in each 2 s."""
    world, _, commits = settled(3, seed)
    courses = [world.faults.stutter(machine, (0.15, 0.2), (0.4, 0.45)) for machine in range(3)]
    for course in courses:
        next(course)
    world.clock.run_for(15.0)
    assert all(graces_s(world))
    victim = (world.ledger.lead.leader + 1) % 3
    next(courses[victim], None)
    world.clock.run_for(1.0)
    courses[victim] = world.faults.stutter(victim, (1.9, 2.0), running_s)
    next(courses[victim])
    return world, victim, commits, courses


def named(world):
    return [(each.machine, each.taken) for each in world.ledger.lead.status.slow]


def test_one_that_hardly_runs_beside_the_others_still_loses_its_work():
    world, victim, commits, _ = throttled(0)
    world.clock.run_for(25.0)
    assert named(world) == [(victim, "workers")]
    steps = len(commits)
    world.clock.run_for(10.0)
    assert len(commits) > steps + 4


def slow_replays(monkeypatch, took_s):
    """As real ones, they read from the keepers meanwhile."""
    recover, gauges, until = Node.recover_momenta, Node.gauges, {}

    def recover_slowly(node, *arguments):
        until[node] = node.now() + took_s
        node.process.later(took_s, recover, node, *arguments)

    def read(node):
        replays = node.now() < until.get(node, 0.0)
        return gauges(node)._replace(recovers=replays, reads_history=replays)

    monkeypatch.setattr(Node, "recover_momenta", recover_slowly)
    monkeypatch.setattr(Node, "gauges", read)


@pytest.mark.parametrize("seed", [2, 3, 6])
def test_it_does_not_get_its_work_back_while_its_workers_are_replayed(seed, monkeypatch):
    slow_replays(monkeypatch, 7.0)
    world, victim, commits, _ = throttled(seed, running_s=(0.001, 0.003))
    world.clock.run_for(20.0)
    steps = len(commits)
    world.clock.run_for(10.0)
    assert named(world) == [(victim, "workers")] and len(commits) > steps + 4


def test_a_stall_that_lasts_still_gives_all_work_back(monkeypatch):
    slow_replays(monkeypatch, 100.0)
    world, victim, commits, _ = throttled(2, running_s=(0.001, 0.003))
    world.clock.run_for(25.0)
    assert named(world) == [(victim, "workers")]
    world.clock.run_for(commits[-1] + 31.0 - world.clock.now)
    assert named(world) == []


@pytest.mark.parametrize("seed", range(2))
def test_a_link_that_keeps_dropping_out_is_named_on_crowded_cores_too(seed):
    world, _, commits = settled(3, seed)
    courses = [world.faults.stutter(machine, (0.15, 0.2), (0.4, 0.45)) for machine in range(3)]
    for course in courses:
        next(course)
    world.clock.run_for(15.0)
    victim = (world.ledger.lead.leader + 1) % 3
    pairs = [pair for other in {0, 1, 2} - {victim} for pair in ((victim, other), (other, victim))]
    for outage in range(10):
        if outage == 6:
            steps = len(commits)
        world.network.cut(pairs)
        world.clock.run_for(2.0)
        world.network.heal(pairs)
        world.clock.run_for(1.0)
    assert named(world) == [(victim, "workers")] and len(commits) > steps + 10
