"""A step that is proposed is committed as it stands, whoever is lost then."""

from collections import Counter

import pytest

from tests.simulation.faults import Fault
from tests.simulation.promises import Breach
from tests.simulation.test_recovery import FAULT_STEP, run
from tests.simulation.workers import Workers
from tests.simulation.world import World
from turncoat.protocol.host_seal import HostSeal
from turncoat.protocol.messages import Finish, Seal
from turncoat.protocol.succession import Succession

SEEDS = range(6)


@pytest.fixture(autouse=True)
def slow_disks(monkeypatch):
    """So that a loss is noticed before the keepers are done."""
    monkeypatch.setattr(World, "disk_s", lambda self: 0.01 + 0.03 * self.random.random())


def lose(seed, aim, kind="kill_host"):
    world, events = run(seed, FAULT_STEP + 3, [Fault(kind, FAULT_STEP, "Propose", 0.011, 5.0, aim)])
    return world, [event[3] for event in events if event[1] == "from"]


@pytest.mark.parametrize("aim", ["leader", 7])
@pytest.mark.parametrize("kind", ["kill_host", "lose_power"])
def test_no_seal_and_no_surviving_input_is_made_twice(monkeypatch, kind, aim):
    def ask_inputs(self, version, momenta, patience_s):
        asked.update((version.chain_state.basis, worker) for worker in momenta)
        return real(self, version, momenta, patience_s)

    real = Workers.ask_inputs
    monkeypatch.setattr(Workers, "ask_inputs", ask_inputs)
    for seed in SEEDS:
        asked = Counter()
        world, messages = lose(seed, aim, kind)
        assert world.records[FAULT_STEP - 1].left_out == [] != world.records[-1].left_out
        assert len({m.ticket for m in messages if isinstance(m, Seal) and m.step == FAULT_STEP}) == 1
        assert max(asked.values()) == 1


def test_a_proposal_that_the_keepers_cannot_complete_is_made_again(monkeypatch):
    monkeypatch.setattr(HostSeal, "on_finish", lambda *_: None)
    world, messages = lose(0, "leader")
    assert any(isinstance(message, Finish) for message in messages)
    assert world.records[FAULT_STEP - 1].left_out and world.ledger.lead.epoch == 2


def one_keeper_is_enough(patch):
    patch(Succession, "_has_majority", lambda self: bool(self._acks))


def a_host_vouches_for_keepers_that_have_not_answered(patch):
    def on_finish(self, leader):
        self._acks = dict.fromkeys(self._setting.keepers, 1)
        real(self, leader)

    real = HostSeal.on_finish
    patch(HostSeal, "on_finish", on_finish)


@pytest.mark.parametrize("plant", [one_keeper_is_enough, a_host_vouches_for_keepers_that_have_not_answered])
def test_a_planted_bug_fails_the_checker_of_durable(monkeypatch, plant):
    def slow_two_keepers(self, sender, node, message):
        if isinstance(message, Seal) and message.step == FAULT_STEP:
            quick = (sender + 1) % 3
            self.disk_slowness.update({keeper: 100 for keeper in range(3) if keeper != quick})
        real(self, sender, node, message)

    real = World.on_message
    monkeypatch.setattr(World, "on_message", slow_two_keepers)
    lose(0, "leader")
    plant(monkeypatch.setattr)
    with pytest.raises(Breach, match="Durable"):
        lose(0, "leader")
