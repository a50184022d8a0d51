"""A change that no fault forces stalls no step, and is made only where it gains something."""

from itertools import pairwise

import pytest

from tests.simulation.faults import Fault
from tests.simulation.node import Node
from tests.simulation.scenario import Scenario
from tests.simulation.world import World
from turncoat.protocol.messages import Seal
from turncoat.protocol.ports import Setting
from turncoat.protocol.timing import Timing
from turncoat.spec.schema import AuditSpec, Spec

WORKERS, TRANSFER_S, REPLAY_S, CALM_S = 48, 1.5, 2.0, 4.0


class Cluster:
    """Its momenta take as long to fetch as many steps, and longer to replay."""

    def __init__(self, monkeypatch, count, faults=(), **setting):
        def recover_momenta(node, chain_state, workers):
            others = self.world.nodes.values()
            is_held = all(any(each.inputs.has(w, chain_state.momenta[w]) for each in others) for w in workers)
            wait_s = 0.0 if node.followed.issuperset(workers) else TRANSFER_S if is_held else REPLAY_S
            node.process.later(wait_s, recover, node, chain_state, workers)

        def gauges(node):
            return read(node)._replace(stolen=0.5 * (node.machine in self.robbed))

        def work_s(node, size):
            return size * 0.04 * (self.robbed.get(node.machine) or 1)

        recover, read = Node.recover_momenta, Node.gauges
        for patched in recover_momenta, gauges, work_s:
            monkeypatch.setattr(Node, patched.__name__, patched)
        monkeypatch.setattr("tests.simulation.node.REPLAY_SUCCESS", 1.0)
        spec = Spec(workers=WORKERS, steps=10_000, audit=AuditSpec(peers=2, spot=1))
        self.robbed, self.commits, self.seals = {}, [], set()
        setting = {"keeps_models": True, "most_ahead": 4, "seals_early": True} | setting
        setting = Setting(spec, WORKERS, [1] * count, [0, 1, 2], **setting)
        scenario = Scenario(0, setting, Timing(), {}, list(faults), Timing.tick_s, 0.04, 0.001, 0.003)
        self.world = World(scenario, self._on_event)
        self.world.clock.run_for(CALM_S)

    def _on_event(self, time, actor, details):
        if details[0] == "commits step":
            self.commits.append(time)
        elif isinstance(details[-1], Seal):
            self.seals.add(details[-1].ticket)

    def longest_gap_s(self, seconds):
        first = len(self.commits) - 1
        self.world.clock.run_for(seconds)
        return max(
            after - before for before, after in pairwise([*self.commits[first:], self.world.clock.now])
        )

    @property
    def begin(self):
        return self.world.nodes[self.world.ledger.lead.leader].agent.host.begin

    @property
    def has_all_inputs(self):
        return not any(record.left_out for record in self.world.records)

    def plain(self, count):
        return [m for m in sorted(self.world.nodes, reverse=True) if m != self.world.ledger.lead.leader][
            :count
        ]


@pytest.mark.parametrize("keeps_models", [False, True])
def test_two_machines_are_relieved_and_come_back_without_a_stall_or_a_step_made_twice(
    monkeypatch, keeps_models
):
    cluster = Cluster(monkeypatch, 8, keeps_models=keeps_models)
    first, second = cluster.plain(2)
    cluster.robbed[first] = 2.5
    slow_s = cluster.longest_gap_s(0.7)
    cluster.robbed[second] = 2.5
    assert cluster.longest_gap_s(6) < 2 * slow_s and {first, second}.isdisjoint(cluster.begin.placement)
    cluster.robbed.clear()
    assert cluster.longest_gap_s(8) < 2 * slow_s and {first, second} < set(cluster.begin.placement)
    assert cluster.has_all_inputs and len(cluster.seals) - len(cluster.commits) <= 2  # which are under way


def test_a_robbed_machine_that_holds_no_step_up_keeps_its_work_for_long(monkeypatch):
    cluster = Cluster(monkeypatch, 8)
    cluster.robbed[cluster.plain(1)[0]] = 1
    cluster.longest_gap_s(2.7)
    cluster.robbed.clear()
    cluster.longest_gap_s(2)
    assert cluster.begin.attempt == (1, 1)


@pytest.mark.parametrize("leader_s", [0.0, 0.8])  # for which the leader alone still hears them
def test_a_third_of_the_machines_may_be_cut_off_while_others_are_relieved(monkeypatch, leader_s):
    cluster = Cluster(monkeypatch, 16)
    plain = cluster.plain(9)
    cluster.robbed = dict.fromkeys(plain[5:], 2.5)
    cluster.longest_gap_s(6)
    assert len(cluster.begin.members) == 12
    world = cluster.world
    others = world.nodes.keys() - {*plain[:5], world.ledger.lead.leader}
    for machine in plain[:5]:
        world.network.cut([pair for other in others for pair in ((machine, other), (other, machine))])
        world.clock.after(leader_s, world.take_down, machine, 3.0, False)
    assert cluster.longest_gap_s(REPLAY_S + 1) < REPLAY_S


@pytest.mark.parametrize("kind", ["freeze", "lose_power"])
def test_no_step_waits_for_the_momenta_of_a_machine_that_returns(monkeypatch, kind):
    cluster = Cluster(monkeypatch, 8, [Fault(kind, 8, "Seal", 0, CALM_S, 6)])
    assert 6 not in cluster.begin.placement
    assert cluster.longest_gap_s(4) < TRANSFER_S / 4 and 6 in cluster.begin.placement
