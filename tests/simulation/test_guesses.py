"""A guess saves time only if it is right. test_planted.py has those that are trusted when they are wrong."""

import pytest

from tests.simulation.lab import Traits
from tests.simulation.scenario import Scenario
from tests.simulation.stepping import Stepping
from tests.simulation.workers import Liar
from tests.simulation.world import simulate
from turncoat.host.aggregation.guess import Guess
from turncoat.protocol.ports import Setting
from turncoat.protocol.timing import Timing
from turncoat.spec.schema import AuditSpec, Spec, WorkerSpec

STEPS = 12
HELD = dict.fromkeys([2, 4, 10], Liar(("held",), 1, 1.0))


@pytest.fixture(params=[False, True], ids=["seals in turn", "early seals"])
def guessed(request, monkeypatch):
    """Gives the steps whose combine every host began before it had a preview or a seal."""

    def is_right(self, chain_state, seal, sound=Guess.is_right):
        verdict = sound(self, chain_state, seal)
        if verdict and self.sealed and not self.start and self.job.group._ticket.number % 2:
            steps.append(seal.step)
        return verdict

    def run(liars, participation=1.0, **traits):
        audit, worker = AuditSpec(peers=0, spot=0, expel=False), WorkerSpec(participation=participation)
        spec = Spec(workers=16, steps=STEPS, audit=audit, worker=worker)
        ahead = {"most_ahead": 4, "seals_early": request.param, "heeds_convictions": False}
        setting = Setting(spec, 16, [1] * 4, [0, 1, 2], **ahead)
        simulate(
            Scenario(0, setting, Timing(), liars, [], Timing.tick_s, 0.04, 0.001, 0.003, Traits(**traits))
        )
        return {step for step in steps if steps.count(step) == 4}

    steps = []
    monkeypatch.setattr(Guess, "is_right", is_right)
    return run


@pytest.mark.parametrize("participation", [1.0, 0.5])
@pytest.mark.parametrize("liars", [{}, HELD], ids=["honest", "held"])
def test_every_step_of_a_calm_run_but_the_first_begins_on_a_right_guess(guessed, liars, participation):
    assert guessed(liars, participation) == set(range(2, STEPS + 1))


@pytest.mark.parametrize("liars", [{}, HELD], ids=["honest", "held"])
def test_a_worker_who_falls_silent_spoils_at_most_two_guesses(guessed, liars):
    missed = set(range(2, STEPS + 1)) - guessed(liars | {0: Liar(("silent",), 5, 1.0)})
    assert {5} <= missed <= {5, 6}


@pytest.mark.parametrize("traits", [{"stripes_from": 0}, {"may_craft_in_vain": False}])
def test_nothing_begins_early_that_would_be_noticed(guessed, traits):
    assert not guessed(HELD, **traits)


def test_a_step_that_is_sealed_again_keeps_the_pieces_that_have_travelled(monkeypatch):
    """A host has only the exchange that it last asked for."""

    def exchange_for(self, attempt, version, group):
        steps.extend([version.chain_state.step + 1] * (group.rank == 0))
        return "stripes"

    steps, liars = [], {3: Liar(("huge",), 2, 1.0)}
    monkeypatch.setattr(Stepping, "exchange_for", exchange_for)
    setting = Setting(Spec(workers=16, steps=3), 16, [1] * 4, [0, 1, 2])
    simulate(
        Scenario(0, setting, Timing(), liars, [], Timing.tick_s, 0.04, 0.001, 0.003, Traits(stripes_from=0))
    )
    assert steps == [1, 2, 2, 3]
