"""Faults that cost more time than they must. Each test states what should hold, and fails today."""

from collections import Counter
from itertools import pairwise

import numpy as np
import pytest

from tests.host.team import Team
from tests.host.test_agreeing import LAYOUT, PARTIALS
from tests.simulation import workers
from tests.simulation.faults import Fault
from tests.simulation.ledger import TIMEOUT_S, Ledger
from tests.simulation.scenario import Scenario
from tests.simulation.test_slow_machines import FAULT_STEP, PLAIN, Watched
from tests.simulation.world import World
from tests.support import eventually
from tests.test_known_issues import holds, known
from turncoat.exchange.group import Group
from turncoat.exchange.mesh import Directory
from turncoat.host.copies import copy_server
from turncoat.host.copies.momentum_copies import CopyFolder
from turncoat.protocol.ports import Setting
from turncoat.protocol.timing import Timing
from turncoat.spec.schema import AuditSpec, Spec, StorageSpec


@known("a returning machine's workers warm up in steps that wait for them")
def test_no_step_waits_for_a_machine_that_returns(monkeypatch):
    def ask(self, request, *crafted, real=workers.Workers.ask):
        asked[self, request.claim.signer] += 1
        is_cold = asked[self, request.claim.signer] == 1 and self._node.machine == PLAIN
        self._node.process.later(cold_s * is_cold, real, self, request, *crafted)

    asked, cold_s, away_s = Counter(), 2.0, 3.0
    monkeypatch.setattr(workers.Workers, "ask", ask)
    run = Watched(16, [Fault("lose_power", FAULT_STEP, "Seal", 0, away_s, PLAIN)])
    assert run.world.records[-1].left_out == []
    back_at = run.struck[0][0] + away_s
    holds(max(after - before for before, after in pairwise(run.commits) if after > back_at) < cold_s)


@pytest.mark.parametrize(
    "inputs_every", [4000, pytest.param(10, marks=known("only its node takes such a host out"))]
)
def test_steps_go_on_within_10_s_without_a_host_that_has_lost_the_keepers_stores(monkeypatch, inputs_every):
    def put(self, node, machine, written, then, real=Ledger.put):
        if node.machine == 3 and self.lead.step >= 8:
            return node.process.later(TIMEOUT_S, then, None, "it does not answer")
        return real(self, node, machine, written, then)

    monkeypatch.setattr(Ledger, "put", put)
    storage, audit = StorageSpec(inputs_every=inputs_every), AuditSpec(peers=2, spot=1)
    setting = Setting(Spec(workers=16, steps=20, audit=audit, storage=storage), 16, [1] * 4, [0, 1, 2])
    world = World(Scenario(0, setting, Timing(), {}, [], Timing.tick_s, 0.04, 0.001, 0.003))
    while world.ledger.lead.step < 9:
        world.clock.run_for(0.1)
    world.clock.run_for(10)
    holds(world.ledger.lead.step >= 10)


@known("any new host ends a long replay, and is not asked what it holds")
def test_a_long_replay_goes_on_when_a_machine_returns_without_copies(tmp_path, monkeypatch):
    def replay(step, workers, directory, on_momentum, on_stage, is_useful):
        verdicts.append(is_useful())
        ports[1] = 1  # where nobody offers a copy
        verdicts.append(is_useful())

    verdicts, ports = [], {0: 0}
    monkeypatch.setattr(copy_server, "LONG_S", 0)
    monkeypatch.setattr(copy_server, "UNASKED_S", 1e9)
    folder = CopyFolder(tmp_path)
    server = copy_server.CopyServer(None, folder, None, replay, lambda: Directory("run", dict(ports)), None)
    eventually(lambda: not server._rebuild(70, {0: b"lost"}))
    assert verdicts[0]
    holds(verdicts[1])


@pytest.mark.parametrize("held", [16, pytest.param(2, marks=known("it measures the rest in its turn"))])
def test_no_host_measures_pair_distances_while_the_next_awaits_their_total(monkeypatch, held):
    def noting(name, real):
        def noted(group, ranks, *rest):
            acts[group.rank] += [name] * (ranks != [])
            return real(group, ranks, *rest)

        monkeypatch.setattr(Group, name, noted)

    def work(group):
        def measure():
            member = team.members[group.rank]
            for partial in PARTIALS[member.first_stripe : member.end_stripe]:
                acts[group.rank].append("measure")
                yield partial

        return group.agree(measure, np.asarray)

    monkeypatch.setattr("turncoat.exchange.group.AHEAD_BYTES", held * PARTIALS[0].nbytes)
    noting("receive", Group.receive)
    noting("send", Group.send)
    team, acts = Team(LAYOUT, 4, packs=False), [[], [], [], []]
    team.run(work)
    holds(not any("measure" in each[each.index("receive") : each.index("send")] for each in acts))
