"""A step whose inputs take long to reach the keepers."""

from functools import partial
from itertools import pairwise

import pytest

from tests.simulation.ledger_calls import LedgerCalls
from tests.simulation.scenario import Scenario
from tests.simulation.test_recovery import commit_times
from tests.simulation.world import WATCH_S, simulate
from turncoat.protocol.host_seal import HostSeal
from turncoat.protocol.ports import Setting
from turncoat.protocol.timing import Timing
from turncoat.spec.schema import AuditSpec, Spec, StorageSpec

MARK = 3
TAKES_S = 15


@pytest.mark.usefixtures("slow_steps")
@pytest.mark.parametrize("moving", [True, False])
def test_it_is_sealed_again_only_if_they_stop_moving(monkeypatch, moving):
    store, tickets, slowed = LedgerCalls.store, set(), set()

    def slowly(self, propose, keeper, version, *rest):
        node, finish = self._node, partial(store, self, propose, keeper, version, *rest)
        if version.chain_state.step == MARK:
            tickets.add(propose.ticket)
        if version.chain_state.step != MARK or len(tickets) > 1 or (node, keeper) in slowed:
            return finish()
        slowed.add((node, keeper))
        for after_s in range(TAKES_S * moving):
            node.process.later(
                after_s, node._on_host_seal, propose.ticket, HostSeal.on_storing, keeper, "on its way"
            )
        return node.process.later(TAKES_S, finish)

    monkeypatch.setattr(LedgerCalls, "store", slowly)
    spec = Spec(workers=8, steps=5, audit=AuditSpec(peers=2, spot=1), storage=StorageSpec(inputs_every=MARK))
    setting = Setting(spec, 8, [1] * 4, [0, 1, 2])
    events, scenario = [], Scenario(0, setting, Timing(), {}, [], Timing.tick_s, 0.04, 0.001, 0.003)
    world = simulate(scenario, lambda time, actor, details: events.append((time, *details)))
    gap_s = max(after - before for before, after in pairwise(commit_times(events)))
    assert moving or gap_s < Timing().stuck_s + WATCH_S
    assert Timing().stuck_s < TAKES_S
    assert (len(world.records), len(tickets)) == (5, 1 if moving else 2)
