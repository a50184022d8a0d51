"""A plug-in's failure on a seal changes nothing of what its audits find, and no later bit."""

import pytest

from tests.simulation.node import Node
from tests.simulation.promises import Breach
from tests.simulation.scenario import OddTiming, Scenario
from tests.simulation.workers import Liar, Workers
from tests.simulation.world import simulate
from turncoat.protocol.lead import Status
from turncoat.protocol.ports import Setting
from turncoat.protocol.seal_relay import SealRelay
from turncoat.spec.schema import AuditSpec, Spec

WORKERS, STRIKE, FAILING = 24, 8, 1
LIARS = range(3)


def scenario_of(habits, **audit):
    """No new attempt comes to the rescue."""
    spec = Spec(workers=WORKERS, steps=STRIKE + 2, audit=AuditSpec(peers=WORKERS, **audit))
    setting, timing = Setting(spec, WORKERS, [1] * 4, [0, 1, 2], fan=1), OddTiming(stuck_s=60.0)
    liars = {worker: Liar((habit,), STRIKE, 1.0) for worker, habit in habits.items()}
    return Scenario(0, setting, timing, liars, [], timing.tick_s, 0.028, 0.001, 0.005)


def fail_on_liars(monkeypatch):
    """One host fails at once on a seal with the first liar. The others wait for it in the exchange."""

    def combine(self, begin, version, seal):
        if seal.step < STRIKE or not seal.entries.among(LIARS[:1]):
            real(self, begin, version, seal)
        elif self.machine == FAILING:
            self.process.later(0, self._on_host_seal, seal.ticket, fail)

    def fail(host_seal):
        host_seal.on_failure(Status("failed", "too large"))

    real = Node.combine
    monkeypatch.setattr(Node, "combine", combine)


def outcome(scenario):
    world = simulate(scenario)
    return [
        (record.outcome, record.left_out, [(c.worker, c.reason) for c in record.convictions])
        for record in world.records
    ]


@pytest.mark.parametrize("entries_take_s", [0, 0.05])
def test_peers_keep_their_time_and_a_silent_one_holds_up_nothing(monkeypatch, entries_take_s):
    def ask(self, request, crafted=None):
        if (request.claim.kind, request.claim.step) != ("audit", STRIKE) or request.claim.signer % 6 != 5:
            real_ask(self, request, crafted)

    def on_entries(self, relayed):
        self._ports.process.later(entries_take_s, real_on_entries, self, relayed)

    real_ask, real_on_entries = Workers.ask, SealRelay.on_entries
    monkeypatch.setattr(Workers, "ask", ask)
    monkeypatch.setattr(SealRelay, "on_entries", on_entries)
    habits = dict.fromkeys(range(WORKERS), "cover_up") | dict.fromkeys(LIARS, "huge")
    borne = outcome(scenario_of(habits))
    assert {reason for _, reason in borne[STRIKE - 1][2]} == {"false_input", "cover_up"}
    fail_on_liars(monkeypatch)
    assert outcome(scenario_of(habits)) == borne


def test_a_failure_ends_the_run_if_accomplices_let_its_seal_stand(monkeypatch):
    habits = dict.fromkeys(range(WORKERS), "cover_up") | {LIARS[0]: "huge"}
    assert not any(convicted for *_, convicted in outcome(scenario_of(habits, spot=0, outliers=0)))
    fail_on_liars(monkeypatch)
    with pytest.raises(Breach, match=f"ends at step {STRIKE - 1} .*too large"):
        simulate(scenario_of(habits, spot=0, outliers=0))
