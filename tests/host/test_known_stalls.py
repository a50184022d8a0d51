"""Faults that cost more time than they must. Each test states what should hold, and fails today."""

from collections import Counter
from itertools import pairwise

from tests.simulation import workers
from tests.simulation.faults import Fault
from tests.simulation.test_slow_machines import FAULT_STEP, PLAIN, Watched
from tests.test_known_issues import holds, known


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
