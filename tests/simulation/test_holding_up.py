"""When a host's loop is needed for a commit, and so gives no step the right of way."""

from dataclasses import replace

import pytest

from tests.simulation.test_trailing_commits import scenario_of
from tests.simulation.world import simulate
from turncoat.protocol.host import Host
from turncoat.protocol.host_seal import HostSeal


@pytest.mark.parametrize("machines", [1, 4])
def test_that_is_from_its_candidate_until_its_keepers_have_the_step(monkeypatch, machines):
    seen = {}

    def watch(owner, name, host_of):
        real = getattr(owner, name)

        def call(self, *given):
            real(self, *given)
            seen.setdefault(name, set()).add(host_of(self).holds_up_a_commit)

        monkeypatch.setattr(owner, name, call)

    watch(Host, "on_seal", lambda host: host)
    for name in ("on_built", "on_stored"):
        watch(HostSeal, name, lambda host_seal: host_seal._ports.agent.host)
    scenario = scenario_of(0, steps=1)
    keepers = [0, 1, 2][:machines]
    scenario.setting = replace(scenario.setting, capacities=[1] * machines, keepers=keepers)
    simulate(scenario)
    assert seen == {"on_seal": {False}, "on_built": {machines > 1}, "on_stored": {False}}
