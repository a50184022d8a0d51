"""Where hosts keep the recent models, a lost machine's workers move at once, and come home without a gap."""

from itertools import pairwise

import pytest

from tests.simulation.faults import Fault
from tests.simulation.node import Node
from tests.simulation.scenario import MOVING_SEEDS, Scenario, make_scenario
from tests.simulation.test_slow_machines import FAULT_STEP, KEEPER, PLAIN, Watched
from tests.simulation.world import simulate
from turncoat.protocol.ports import Setting
from turncoat.protocol.timing import Timing
from turncoat.spec.schema import AuditSpec, Spec

WORKERS, LARGE = 16, 7.5


def run(faults, steps, seed=0, scale=1.0, gradient_s=0.04):
    """The world of eight machines, and the times between its commits."""
    spec, commits = Spec(workers=WORKERS, steps=steps, seed=seed, audit=AuditSpec(peers=4, spot=2)), []
    setting = Setting(spec, WORKERS, [1] * 8, [0, 1, 2], keeps_models=True)
    scenario = Scenario(seed, setting, Timing(scale), {}, faults, Timing.tick_s, gradient_s, 0.001, 0.003)
    world = simulate(scenario, lambda time, _, details: details[0] == "commits step" and commits.append(time))
    return world, [after - before for before, after in pairwise(commits)]


def last_begin(world):
    return world.nodes[world.ledger.lead.leader].agent.host.begin


@pytest.mark.parametrize("first", MOVING_SEEDS[:200:25])
def test_the_promises_hold(first):
    for seed in range(first, first + 25):
        try:
            simulate(make_scenario(seed))
        except Exception as error:
            error.add_note(f"replay it with: python -m tests.simulation {seed}")
            raise


@pytest.mark.parametrize("success", [1.0, 0.9, 0.5])
@pytest.mark.parametrize("aim", ["leader", 6])
@pytest.mark.parametrize("seed", range(3))
def test_workers_are_out_only_while_their_momenta_are_replayed(monkeypatch, seed, aim, success):
    """A replay takes up to three steps. It can fail as they leave, or as they come home."""
    monkeypatch.setattr("tests.simulation.node.REPLAY_SUCCESS", success)
    world, _ = run([Fault("lose_power", 8, "Seal", 0, 2.0, aim)], 70, seed)
    short = [record.step for record in world.records if record.left_out]
    assert short and sum(step > 8 + 4 for step in short) <= 3 * world.failed_replays
    assert len(set(last_begin(world).placement)) == 8


def test_a_host_that_never_ends_its_fetching_holds_up_no_restart_and_gets_its_workers_anyway(monkeypatch):
    monkeypatch.setattr(Node, "stand_by", lambda *_: None)
    run([Fault("black_out", 4, "Seal", 0, 0.5)], 8)
    world, _ = run([Fault("lose_power", 8, "Seal", 0, 2.0, 6)], 220)
    assert 6 in last_begin(world).placement


@pytest.mark.parametrize("delay_s", [0.0, 0.3, 0.6, 0.9])
def test_a_large_models_leader_that_loses_power_costs_a_gap_of_two_steps(delay_s):
    calm_s = max(run([], 12, scale=LARGE, gradient_s=0.5)[1])
    _, gaps_s = run(
        [Fault("lose_power", 8, "Seal", delay_s, 20.0, "leader")], 12, scale=LARGE, gradient_s=0.5
    )
    assert max(gaps_s) < 2 * calm_s


def test_a_large_models_host_that_stands_still_stays_in_unless_its_kernel_is_ignored(monkeypatch):
    def attempt():
        return last_begin(run([Fault("pause_host", 4, "Seal", 0, 1.2, 6)], 8, scale=LARGE)[0]).attempt

    assert attempt() == (1, 1)
    monkeypatch.setattr(Node, "unacknowledged_s", lambda *_: 9.0)
    assert attempt() != (1, 1)


@pytest.mark.parametrize(
    ("slow", "working", "work", "is_blamed"),
    [
        (PLAIN, PLAIN, "recovers", False),
        (KEEPER, PLAIN, "reads_history", False),
        (KEEPER, PLAIN, "recovers", True),
        (PLAIN, KEEPER, "reads_history", True),
    ],
)
def test_no_machine_is_blamed_for_recovery_work_and_any_is_after_it(
    monkeypatch, slow, working, work, is_blamed
):
    def gauges(self):
        return real(self)._replace(**{work: self.machine == working and self.now() < 10})

    real = Node.gauges
    monkeypatch.setattr(Node, "gauges", gauges)
    watched = Watched(16, [Fault("crowd", FAULT_STEP, "Seal", 0, 20.0, slow)])
    assert any(watched.named[:100]) == is_blamed
    assert [machine for machine, *_ in watched.named[-1]] == [slow]
