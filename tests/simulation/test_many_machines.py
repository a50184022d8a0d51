"""What a machine sends and asks does not grow with the machines, and faults still cost little time."""

from collections import Counter
from itertools import pairwise

import pytest

from bench.control_plane import Cluster
from tests.simulation.faults import Fault
from tests.simulation.scenario import Scenario
from tests.simulation.test_recovery import commit_times
from tests.simulation.world import simulate
from turncoat.protocol.agent import Agent
from turncoat.protocol.messages import Ping
from turncoat.protocol.pinging import FEW
from turncoat.protocol.ports import Setting
from turncoat.protocol.relief import Relief
from turncoat.protocol.seal_relay import FAN_BYTES, LEAST_FAN
from turncoat.protocol.timing import Timing
from turncoat.spec.schema import AuditSpec, Spec

MACHINES = 32


def run(steps, faults=(), seed=0):
    spec = Spec(workers=MACHINES, steps=steps, seed=seed, audit=AuditSpec(peers=2, spot=1))
    setting, events = Setting(spec, MACHINES, [1] * MACHINES, [0, 1, 2]), []
    scenario = Scenario(seed, setting, Timing(), {}, list(faults), Timing.tick_s, 0.08, 0.001, 0.003)
    return simulate(scenario, lambda time, actor, details: events.append((time, *details))), events


def test_a_calm_host_sends_few_pings_and_seldom_reads_etcd(monkeypatch):
    def on_lead(self, lead):
        reads[self] += lead.step > 0 and not self.leader
        real_on_lead(self, lead)

    def on_message(self, machine, message):
        pings[machine] += type(message) is Ping and self.host.step > 0
        real_on_message(self, machine, message)

    real_on_lead, real_on_message, reads, pings = Agent.on_lead, Agent.on_message, Counter(), Counter()
    monkeypatch.setattr(Agent, "on_message", on_message)
    monkeypatch.setattr(Agent, "on_lead", on_lead)
    world, events = run(30)
    first, *_, last = commit_times(events)
    del pings[world.ledger.lead.leader]
    assert max(pings.values()) <= 1.25 * (FEW + 1) * (last - first) / Timing.ping_s
    assert max(reads.values()) <= last - first + 5
    assert world.ledger.lead.epoch == 1 and not any(record.left_out for record in world.records)


def traffic(workers, machines):
    """Of the protocol, without pings and probes: each machine's messages and bytes in a step."""
    cluster, steps = Cluster(workers, machines), 4
    cluster.run_to(2)
    cluster.forget_costs()
    cluster.run_to(2 + steps)
    return [
        [
            sum(sent[kind] for kind in sent.keys() - {"Ping", "Probe", "Vitals"}) / steps
            for sent in (each.messages, each.bytes)
        ]
        for each in sorted(cluster.machines, key=lambda each: each.index != cluster.lead.leader)
    ]


@pytest.mark.parametrize(("workers", "machines"), [(512, 16), (512, 64), (4096, 16), (4096, 64)])
def test_no_machine_sends_bytes_for_each_pair_of_worker_and_machine(workers, machines):
    (messages, sent_bytes), *hosts = traffic(workers, machines)
    relayed_bytes, record_bytes = max(FAN_BYTES, LEAST_FAN * 48 * workers), 185 * workers
    assert messages <= 4 * machines + 16 + 16  # and for referees, and entries
    assert sent_bytes <= relayed_bytes + 2 * record_bytes + (500 + workers / 8) * machines
    assert max(sent for _, sent in hosts) <= relayed_bytes + 1000 + 200 * workers / machines
    if workers / machines <= 64:  # or their inputs take long enough for more reports
        assert sum(count for count, _ in hosts) <= 4 * machines + 32 + 16


def test_reports_that_wait_do_not_make_a_machine_look_late(monkeypatch):
    measured = []
    monkeypatch.setattr(Relief, "on_inputs", lambda self, halfway_s: measured.extend(halfway_s.values()))
    Cluster(2048, 32).run_to(10)  # half of a machine's inputs take 27 ms
    assert 0.026 < min(measured) <= max(measured) < 0.028 + Timing.tick_s


@pytest.mark.parametrize("victim", ["leader", "any"])
@pytest.mark.parametrize("kind", ["kill_host", "lose_power", "freeze"])
def test_commits_resume_soon_and_the_machine_returns(kind, victim):
    world, events = run(45, [Fault(kind, 4, "Seal", 0, 1.5, victim)])
    assert max(after - before for before, after in pairwise(commit_times(events))) < 1.5
    assert world.ledger.lead.epoch <= 2
    assert any(record.left_out for record in world.records) and world.records[-1].left_out == []
