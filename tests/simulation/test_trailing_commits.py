"""Steps go on while those before them are still being judged, stored and committed."""

from dataclasses import replace
from itertools import pairwise
from statistics import median

import pytest

from tests.simulation.faults import Fault
from tests.simulation.ledger_calls import LedgerCalls
from tests.simulation.node import Node
from tests.simulation.scenario import Scenario
from tests.simulation.workers import Liar
from tests.simulation.world import World, simulate
from turncoat.host.aggregation.room_ahead import with_room_ahead
from turncoat.protocol.host_seal import HostSeal
from turncoat.protocol.lead import Status
from turncoat.protocol.messages import Report, Seal
from turncoat.protocol.ports import Setting
from turncoat.protocol.timing import Timing
from turncoat.spec.schema import AuditSpec, Spec, StorageSpec

SLOW_STEP = 12


def scenario_of(most_ahead, steps=30, faults=(), inputs_every=4000, seals_early=False, expel=False):
    """Steps of about 80 ms, each with a preview."""
    audit, storage = AuditSpec(peers=4, spot=2, expel=expel), StorageSpec(inputs_every=inputs_every)
    spec = Spec(workers=16, steps=steps, audit=audit, storage=storage)
    setting = Setting(spec, 16, [1] * 4, [0, 1, 2], most_ahead=most_ahead, seals_early=seals_early)
    liars = {0: Liar(("held", "hasty"), 1, 1.0)}
    return Scenario(0, setting, Timing(), liars, list(faults), Timing.tick_s, 0.028, 0.001, 0.005)


def delay_commits(monkeypatch, steps, delay_s):
    def commit(self, ticket, step, *rest):
        self._node.process.later(delay_s * (step in steps), real, self, ticket, step, *rest)

    real = LedgerCalls.commit
    monkeypatch.setattr(LedgerCalls, "commit", commit)


def run(scenario):
    """Return the world, when each step was sealed, and how far beyond etcd's head each was reported."""
    sealed_at, steps, beyond, head = {}, {}, {}, [0]

    def note(time, actor, details):
        match details:
            case "commits step", step, _:
                head[0] = step
            case "from", _, Seal() as seal:
                sealed_at.setdefault(seal.step, time)
                steps[seal.ticket] = seal.step
            case "from", _, Report(ticket):
                beyond[steps[ticket]] = steps[ticket] - head[0]

    return simulate(scenario, note), sealed_at, beyond


@pytest.mark.parametrize("most_ahead", [0, 4])
def test_a_commit_of_250_ms_delays_no_step_where_hosts_have_room(monkeypatch, most_ahead):
    delay_commits(monkeypatch, [SLOW_STEP, SLOW_STEP + 8], 0.25)
    _, sealed_at, _ = run(scenario_of(most_ahead))
    gaps_s = [after - before for before, after in pairwise(sealed_at.values())][SLOW_STEP - 2 :]
    assert median(gaps_s) < 0.08
    assert (max(gaps_s) < 1.5 * median(gaps_s)) == bool(most_ahead)


def delay_notes(monkeypatch, steps, delay_s):
    def on_noted(self, note):
        self._ports.process.later(delay_s * (self.step in steps), real, self, note)

    real = HostSeal.on_noted
    monkeypatch.setattr(HostSeal, "on_noted", on_noted)


@pytest.mark.parametrize("seals_early", [False, True])
def test_neither_do_verdicts_that_take_250_ms(monkeypatch, seals_early):
    delay_notes(monkeypatch, [SLOW_STEP], 0.25)
    _, sealed_at, _ = run(scenario_of(4, seals_early=seals_early))
    gaps_s = [after - before for before, after in pairwise(sealed_at.values())][SLOW_STEP - 2 :]
    assert (max(gaps_s) < 1.5 * median(gaps_s)) == seals_early


@pytest.mark.parametrize(("lie", "reason"), [("bad_owner", "false_slice"), ("huge", "false_input")])
@pytest.mark.parametrize("expel", [False, True])
def test_steps_that_were_sealed_early_are_made_again_after_a_conviction(monkeypatch, lie, reason, expel):
    def versions(seals_early):
        scenario = scenario_of(4, SLOW_STEP + 6, seals_early=seals_early, expel=expel)
        scenario.liars[5] = Liar((lie,), SLOW_STEP, 1.0)
        world, sealed_at, _ = run(scenario)
        assert [each.reason for each in world.records[SLOW_STEP - 1].convictions] == [reason]
        assert (sealed_at[SLOW_STEP + 2] - sealed_at[SLOW_STEP] < 0.25) == (
            seals_early and lie == "bad_owner"
        )
        return [(version.chain_state, version.state) for version in world.versions]

    delay_notes(monkeypatch, [SLOW_STEP], 0.25)
    assert versions(True) == versions(False)


def test_they_stay_where_a_conviction_changes_no_result(monkeypatch):
    scenario = scenario_of(4, seals_early=True)
    scenario.setting = replace(scenario.setting, heeds_convictions=False)
    scenario.liars |= {worker: Liar(("huge",), SLOW_STEP + worker - 1, 1.0) for worker in (1, 2, 3)}
    delay_notes(monkeypatch, [SLOW_STEP], 0.25)
    world, sealed_at, _ = run(scenario)
    assert sealed_at[SLOW_STEP + 3] - sealed_at[SLOW_STEP] < 0.25
    assert [
        [each.worker for each in record.convictions] for record in world.records[SLOW_STEP - 1 :][:3]
    ] == [[1], [2], [3]]
    assert world.nodes[0].agent.host.begin.attempt == (1, 1)


@pytest.mark.parametrize("most_ahead", [0, 1, 4])
def test_hosts_go_only_as_far_as_their_room(monkeypatch, most_ahead):
    delay_commits(monkeypatch, [SLOW_STEP], 1.0)
    assert max(run(scenario_of(most_ahead))[2].values()) == 1 + most_ahead


def test_no_candidate_is_taken_on_top_of_a_mark_that_is_not_committed(monkeypatch):
    delay_commits(monkeypatch, [SLOW_STEP - 2], 1.0)
    beyond = run(scenario_of(4, inputs_every=SLOW_STEP))[2]
    assert (beyond[SLOW_STEP], beyond[SLOW_STEP + 1]) == (3, 1)


def test_a_machine_gets_back_in_although_the_commits_never_catch_up(monkeypatch):
    delay_commits(monkeypatch, range(80), 0.12)
    world, _, beyond = run(scenario_of(4, 80, [Fault("lose_power", SLOW_STEP, "Seal", 0, 1.0, 3)]))
    assert median(beyond.values()) == 5
    assert any(record.left_out for record in world.records) and world.records[-1].left_out == []


def test_a_failure_costs_none_of_the_steps_that_are_proposed(monkeypatch):
    def combine(self, begin, version, seal):
        if seal.step == SLOW_STEP + 3:
            assert self.agent.host.step < SLOW_STEP
            self.agent.on_failure(Status("failed", "the defense raised"))
        else:
            real_combine(self, begin, version, seal)

    real_combine = Node.combine
    monkeypatch.setattr(Node, "combine", combine)
    delay_commits(monkeypatch, [SLOW_STEP], 1.0)
    world = World(scenario_of(4))
    world.clock.run_for(5)
    assert (world.ledger.lead.step, world.ledger.lead.status.state) == (SLOW_STEP + 2, "failed")


@pytest.mark.parametrize(
    ("workers", "machines", "parameters", "steps"),
    [(512, 16, 2, 4), (4096, 64, 2, 2), (512, 4, 2, 1), (512, 1, 2, 2), (2048, 1, 2, 0), (512, 16, 60, 0)],
)
def test_the_room_follows_a_machine_s_inputs(workers, machines, parameters, steps):
    setting = Setting(Spec(workers=workers, steps=1), 64, [1] * machines, [0, 1, 2])
    assert with_room_ahead(setting, parameters * 10**6).most_ahead == steps
