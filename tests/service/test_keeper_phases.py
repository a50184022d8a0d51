"""A change of keepers meets one fault in each of its phases, in both directions."""

import itertools
import random

import pytest

from tests.service.keeper_world import MACHINES, Client, World
from turncoat.ledger.errors import ClusterError

THREE, FIVE = [0, 2, 4], [0, 1, 2, 3, 4]
MOST_ACTS = 3000
FAULTS = [
    *itertools.product(["kill", "restart", "wipe", "wipe, and kill all"], [0, 2, 3]),
    *itertools.product(["kill all"], range(3)),
]
DIRECTIONS = {"to five": (THREE, FIVE, 9), "to three": (FIVE, THREE, 6)}  # with the number of phases


def begun(folder, before, after, seed, monkeypatch):
    folder.mkdir()
    world = World(folder, before, random.Random(seed), monkeypatch)
    for _ in range(6):
        world.commit_step()
    world.set_keepers(after)
    return world


def run(world, until, least_copies=2, must=True):
    for _ in range(MOST_ACTS if must else 100):
        if until():
            return
        world.act()
        assert world.fewest_copies() >= least_copies
    assert not must, f"stuck at {world.known} with {world.log[-1].members}"


def run_for_phases(world, count, goal):
    for _ in range(count):
        run(world, lambda phase=world.phase: world.phase != phase or world.is_settled(goal))


@pytest.mark.parametrize("direction", DIRECTIONS)
@pytest.mark.parametrize(("fault", "victim"), FAULTS)
def test_the_change_ends_with_every_step_and_every_write(tmp_path, monkeypatch, direction, fault, victim):
    before, after, phases = DIRECTIONS[direction]
    for phase, is_early in itertools.product(range(phases), [True, False]):
        seed = f"{direction} {fault} {victim} {phase} {is_early}"
        world = begun(tmp_path / seed, before, after, seed, monkeypatch)
        if is_early:
            world.copy_file()
        run_for_phases(world, phase, after)
        for node in world.nodes if "all" in fault else [world.nodes[victim]]:
            node.kill()
        least_copies = 1 if "wipe" in fault else 2
        if "wipe" in fault:
            world.nodes[victim].wipe()
        if fault in ("kill", "wipe"):  # it stays away, and the others go on
            steps = world.steps
            run(world, lambda world=world, steps=steps: world.steps > steps + 2, least_copies)
        for node in world.nodes:
            if not node.is_up:
                node.start()
        run(world, lambda world=world: world.is_settled(after), least_copies)
        world.append()  # which checks that etcd still has every write


@pytest.mark.parametrize("direction", DIRECTIONS)
def test_a_change_can_be_called_off_in_each_phase(tmp_path, monkeypatch, direction):
    before, after, phases = DIRECTIONS[direction]
    for phase in range(phases):
        world = begun(tmp_path / str(phase), before, after, phase, monkeypatch)
        run_for_phases(world, phase, after)
        if not world.known.is_changing:
            run(world, lambda world=world: world.is_settled(after))
            run(world, lambda: False, must=False)
        world.set_keepers(before)
        run(world, lambda world=world: world.is_settled(before))


@pytest.mark.parametrize("dead", [[1], [1, 3]])
def test_new_keepers_that_never_come_hold_up_neither_a_restart_nor_the_way_back(tmp_path, monkeypatch, dead):
    world = begun(tmp_path / "world", THREE, FIVE, 0, monkeypatch)
    for machine in dead:
        world.nodes[machine].kill()
    run(world, lambda: world.steps > 20)
    with pytest.raises(ClusterError, match=r"still changing to \[0, 1, 2, 3, 4\].*back to \[0, 2, 4\]"):
        world.set_keepers([0, 1, 2])
    for machine in set(MACHINES) - set(dead):
        world.nodes[machine].kill()
        world.nodes[machine].start()
    run(world, lambda: world.steps > 25)
    world.set_keepers(THREE)
    run(world, lambda: world.is_settled(THREE))


def test_the_keepers_rejoin_through_two_that_are_leaving(tmp_path, monkeypatch):
    world = begun(tmp_path / "world", FIVE, THREE, 0, monkeypatch)
    client, members = Client(world, world.nodes[0].cluster), world.log[-1].members
    for keeper in 2, 4:  # each restarts, and takes the first step of its rejoin
        world.nodes[keeper].kill()
        world.nodes[keeper].start()
        client.remove(members[keeper])
    world.nodes[0].kill()
    world.nodes[0].start()
    assert [node.index for node in world.nodes if node.votes] == [1, 3]
    run(world, lambda: world.is_settled(THREE))


@pytest.mark.parametrize("direction", DIRECTIONS)
def test_a_change_neither_begins_nor_ends_while_a_keeper_lacks_a_jobs_files(tmp_path, monkeypatch, direction):
    def file_problems(_, keepers):
        asked.append(keepers)
        return {keeper: "it lacks job 1" * (keeper == lacking) for keeper in keepers}

    (before, after, _), asked, lacking = DIRECTIONS[direction], [], 2
    world = World(tmp_path, before, random.Random(0), monkeypatch)
    monkeypatch.setattr("turncoat.queue.keeper_change.file_problems", file_problems)
    with pytest.raises(ClusterError, match=r"nothing was changed.*machine 2: it lacks job 1"):
        world.set_keepers(after)
    lacking = None
    world.set_keepers(after)
    asked, lacking = [], after[1]
    run(world, lambda: len(asked) > 5 or not world.known.is_changing)
    assert world.known.is_changing and all(node.has_keeper for node in world.nodes)
    lacking = None
    run(world, lambda: world.is_settled(after))


def test_a_file_that_cannot_be_written_changes_nothing(tmp_path, monkeypatch):
    def refuse(*_, **__):
        raise PermissionError(13, "Permission denied")

    world = World(tmp_path, THREE, random.Random(0), monkeypatch)
    monkeypatch.setattr("turncoat.ledger.cluster.write_atomically", refuse)
    with pytest.raises(ClusterError, match=r"nothing was changed.*Permission denied"):
        world.set_keepers(FIVE)
    assert len(world.log) == 1


def test_a_command_that_was_cut_short_can_be_repeated_or_left(tmp_path, monkeypatch):
    def interrupt(*_):
        raise KeyboardInterrupt

    world = World(tmp_path, FIVE, random.Random(0), monkeypatch)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("turncoat.queue.keeper_change._store", interrupt)
        world.set_keepers(THREE)
    world.copy_file()
    for node in world.nodes:
        node.kill()
        node.start()
    run(world, lambda: world.is_settled(FIVE))
    for _ in range(2):
        world.set_keepers(THREE)
    run(world, lambda: world.is_settled(THREE))
