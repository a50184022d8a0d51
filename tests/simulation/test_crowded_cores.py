"""When all hosts keep waiting for a core, putting some of them out only adds to the load."""

import pytest

from tests.simulation.test_silences import settled


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="crowded cores cause storms of elections")
def test_hosts_that_all_keep_standing_still_keep_their_leader():
    world, _, commits = settled(4)
    courses = [world.faults.stutter(machine, (0.1, 0.8), (0.05, 0.3)) for machine in range(4)]
    for course in courses:
        next(course)
    world.clock.run_for(10.0)
    epoch, steps = world.ledger.lead.epoch, len(commits)
    world.clock.run_for(40.0)
    assert world.ledger.lead.epoch == epoch and len(commits) >= steps + 4
