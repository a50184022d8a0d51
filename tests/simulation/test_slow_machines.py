"""A slow machine is named and relieved, and nobody else is: in simulated time, with the real time limits."""

from itertools import groupby

import pytest

from tests.simulation import faults as simulated_faults
from tests.simulation.faults import Fault
from tests.simulation.lab import Traits
from tests.simulation.scenario import FIRST_SLOW_SEED, Scenario, make_scenario
from tests.simulation.workers import Liar
from tests.simulation.world import World, simulate
from tests.test_known_issues import holds, known
from turncoat.protocol.ports import Setting
from turncoat.protocol.timing import Timing
from turncoat.queue.machine.fitness import HUNG_S
from turncoat.spec.schema import AuditSpec, ExchangeSpec, Spec

MACHINES, WORKERS, FAULT_STEP = 6, 24, 20
KEEPER, PLAIN = 1, 4


class Watched:
    """Six machines, watched for so many simulated seconds."""

    def __init__(self, seconds, faults=(), liars=None, seed=0):
        spec = Spec(workers=WORKERS, steps=10_000, seed=seed, audit=AuditSpec(peers=2, spot=1, expel=False))
        setting = Setting(spec, WORKERS, [1] * MACHINES, [0, 1, 2])
        scenario = Scenario(
            seed, setting, Timing(), liars or {}, list(faults), Timing.tick_s, 0.04, 0.001, 0.003
        )
        self.commits, self.struck, self.named = [], [], []
        self.world = world = World(scenario, self._on_event)
        while world.clock.now < seconds:
            world.clock.run_for(0.1)
            self.named.append(
                [(each.machine, each.part, each.taken) for each in world.ledger.lead.status.slow]
            )

    def _on_event(self, time, actor, details):
        if details[0] == "commits step":
            self.commits.append(time)
        elif actor == "fault" and details[1] == "on":
            self.struck.append((time, details[2]))

    @property
    def story(self):
        return [named for named, _ in groupby(self.named)]

    @property
    def admitted(self):
        return 1 - sum(len(record.left_out) for record in self.world.records) / WORKERS / len(self.commits)

    def speed(self, start, end):
        """As a share of that before the fault."""
        calm = (FAULT_STEP - 6) / (self.commits[FAULT_STEP - 2] - self.commits[4])
        return sum(start <= time < end for time in self.commits) / (end - start) / calm


@pytest.mark.parametrize("aim", [PLAIN, KEEPER, "leader"])
@pytest.mark.parametrize(
    ("kind", "part"), [("cap_link", "link"), ("throttle", "processor"), ("crowd", "processor")]
)
def test_a_slow_machine_loses_its_workers_and_gets_them_back_once(kind, part, aim):
    run = Watched(38, [Fault(kind, FAULT_STEP, "Seal", 0, 20.0, aim)], seed=len(kind + str(aim)))
    ((struck_at, machine),) = run.struck
    assert run.story == [[], [(machine, part, "workers")], []]
    assert kind != "cap_link" or run.named[int(10 * (struck_at + 2)) - 1]  # found within two seconds
    assert run.speed(struck_at + 6, struck_at + 20) > 0.8
    assert run.admitted > 0.95 and run.world.records[-1].left_out == []
    assert machine in run.world.nodes[machine].agent.host.begin.placement


def test_a_long_healthy_past_does_not_count_as_probation():
    run = Watched(26, [Fault("crowd", 200, "Seal", 0, 4.0, PLAIN)])
    out_s = run.named.count([(PLAIN, "processor", "workers")]) / 10
    assert run.struck[0][0] > Timing.probation_s and out_s >= Timing.probation_s


@known("a processor's probation runs from its relief")
def test_the_probation_of_a_slow_processor_runs_from_its_last_sign():
    run = Watched(26, [Fault("crowd", 200, "Seal", 0, 4.0, PLAIN)])
    assert run.struck[0][0] > Timing.probation_s
    holds(run.named[-1] == [(PLAIN, "processor", "workers")])


@pytest.mark.parametrize("hung", [[0], [1], [0, 1]], ids=str)
def test_of_two_machines_one_whose_disk_hangs_loses_its_workers_before_its_node_sets_it_aside(hung):
    setting = Setting(
        Spec(workers=8, steps=10_000, audit=AuditSpec(peers=2, spot=1)), 8, [1] * 5, [2, 3, 4], [0, 1]
    )
    world = World(Scenario(0, setting, Timing(), {}, [], Timing.tick_s, 0.04, 0.001, 0.003))
    while world.ledger.lead.step < FAULT_STEP:
        world.clock.run_for(0.1)
    for tenth in range(1, 10 * int(HUNG_S)):
        for machine in hung:
            world.disk_slowness[machine] = tenth / 10 / world.scenario.disk_s
        world.clock.run_for(0.1)
    assert set(world.nodes[0].agent.host._placement) == ({0, 1}.difference(hung) or {0, 1})
    for machine in hung:
        world.disk_slowness[machine] = 1
    world.clock.run_for(2 * Timing.probation_s)
    assert set(world.nodes[0].agent.host.begin.placement) == {0, 1} and world.records[-1].left_out == []


def test_a_slow_disk_that_no_step_waits_for_is_only_named():
    run = Watched(10, [Fault("cap_disk", FAULT_STEP, "Seal", 0, 20.0, KEEPER)])
    assert run.story == [[], [(KEEPER, "disk", "nothing")]] and run.admitted == 1


def test_a_disk_that_hangs_loses_its_workers_at_once(monkeypatch):
    def hang(self, machine):
        return simulated_faults._raised(self._world.disk_slowness, machine, 1000)

    monkeypatch.setattr(simulated_faults.Faults, "cap_disk", hang)
    run = Watched(10, [Fault("cap_disk", FAULT_STEP, "Seal", 0, 20.0, PLAIN)])
    assert run.story == [[], [(PLAIN, "disk", "workers")]]


def test_a_machine_that_turns_out_slow_again_stays_out_for_twice_as_long():
    spells = [Fault("crowd", step, "Seal", 0, 4.0, PLAIN) for step in (FAULT_STEP, 200)]
    run = Watched(52, spells)
    first, second = (len(list(same)) / 10 for is_slow, same in groupby(run.named, bool) if is_slow)
    assert second - first == pytest.approx(Timing.probation_s, abs=1.5)


@pytest.mark.parametrize("habit", ["slow", "silent", "hasty"])
def test_liars_make_no_machine_look_slow_even_if_they_fill_most_of_it(habit):
    liars = dict.fromkeys([0, 1, 2, 4, 5, 6], Liar((habit,), 5, 1.0))
    run = Watched(10, liars=liars)
    assert run.story == [[]]
    assert all(liars.keys() >= set(record.left_out) for record in run.world.records)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("habits", [("slow",), ("slow", "held")], ids=str)
def test_one_liar_for_whom_every_step_waits_gets_no_machine_blamed(habits, seed):
    """Some hosts then wait in an exchange that they began on a guess, and others do not."""
    spec = Spec(workers=12, steps=10_000, seed=seed, exchange=ExchangeSpec(late="wait"))
    setting = Setting(spec, 12, [1] * (3 + seed), [0, 1, 2], most_ahead=4, seals_early=True)
    liars = {11: Liar(habits, 3, 1.0)}
    scenario = Scenario(seed, setting, Timing(), liars, [], Timing.tick_s, 0.03, 0.01, 0.005)
    scenario.traits = Traits(learns=seed % 2)
    world = World(scenario)
    for _ in range(15):
        world.clock.run_for(1.0)
        assert not world.ledger.lead.status.slow
    assert len(world.records) > 3


@pytest.mark.parametrize("kind", ["freeze", "lose_power", "cut_off_minority"])
def test_a_machine_that_was_away_once_is_not_called_slow(kind):
    assert Watched(10, [Fault(kind, FAULT_STEP, "Seal", 0, 3.0, PLAIN)]).story == [[]]


def test_nobody_is_blamed_for_what_slows_all_machines():
    faults = [Fault("crowd", FAULT_STEP, "Seal", 0, 20.0, machine) for machine in range(MACHINES)]
    assert Watched(12, faults).story == [[]]


@pytest.mark.parametrize("first", range(FIRST_SLOW_SEED, FIRST_SLOW_SEED + 100, 25))
def test_the_promises_hold_while_work_is_taken_and_given_back(first):
    for seed in range(first, first + 25):
        try:
            simulate(make_scenario(seed))
        except Exception as error:
            error.add_note(f"replay it with: python -m tests.simulation {seed}")
            raise
