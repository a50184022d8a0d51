"""Faults that cost more time than they must. Each test states what should hold, and fails today."""

from collections import Counter
from itertools import pairwise
from unittest.mock import Mock

from msgspec.structs import replace

from tests.service.test_scheduler import RUNNING
from tests.simulation import workers
from tests.simulation.faults import Fault
from tests.simulation.test_slow_machines import FAULT_STEP, PLAIN, Watched
from tests.test_known_issues import holds, known
from turncoat.queue.machine.hosts import Hosts


@known("a host's links, stripes and homes are fixed as it starts")
def test_the_removal_of_another_machine_stops_no_host(tmp_path):
    jobs, cluster = [replace(RUNNING, machines=(0, 1, 2))], Mock(machines=[Mock(cores=1)] * 3, removed=[])
    machine = Mock(index=0, folder=tmp_path)
    machine.host_state = lambda _: "running" if machine.start_host.called else "absent"
    hosts = Hosts(cluster, Mock(live_jobs=lambda: jobs), machine, Mock(folder_of=lambda _: tmp_path))
    hosts.tick()
    hosts.tick()
    assert machine.start_host.called and not machine.stop_host.called
    jobs[0] = replace(RUNNING, machines=(0, 1))
    hosts.tick()
    holds(not machine.stop_host.called)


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
