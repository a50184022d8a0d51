"""Work that begins before its preview or seal changes no bit, whether the guess is right or wrong."""

from collections import Counter

import pytest

from tests.host.test_exchanges import AS_IF_APART

pytestmark = pytest.mark.cluster

# The guess of the preview lacks a worker in step 3. The lab's forecast lacks one in step 5, and has the wrong
# vector in step 9.
WATCHED = """
from turncoat.host.aggregation.guess import Guess
from turncoat.host.aggregation.runner import Runner
from turncoat.lab.adversary import Adversary

def copies(self, step, sound=Adversary.copies):
    return {{5: {{1: 0}}, 9: {{1: 0, 6: 0}}}}.get(step) or sound(self, step)

def is_right(self, chain_state, seal, sound=Guess.is_right):
    verdict = sound(self, chain_state, seal)
    if self.sealed:
        with open({log!r}, "a") as file:
            file.write(f"{{verdict}}\\n")
    return {answer}

def is_shown(self, chain_state, preview, sound=Guess.is_shown):
    shown = sound(self, chain_state, preview)
    with open({log!r}, "a") as file:
        file.write(f"shown-{{shown}}\\n")
    return {shown}

def begin(self, begin, version, forecast, sound=Runner._new_guess, begun=set()):
    is_early = version.chain_state.step == 2 and not version.record_hash and begin.attempt not in begun
    begun.update([begin.attempt] * is_early)  # the preview's own work comes second
    if is_early:
        forecast = self._forecast_of(begin, 3, forecast.shown[1:], set(forecast.copies))
    return sound(self, begin, version, forecast)

Adversary.copies, Guess.is_right, Guess.is_shown, Runner._new_guess = copies, is_right, is_shown, begin
"""
ATTACKS = "attack=[{name='alie', ids=[1]}, {name='ipm', ids=[6]}]"
SETS = "workers=9", "steps=12", "exchange.late=wait", "audit.expel=false", "audit.key=k"
FLAGS = [f"--set={each}" for each in (*SETS, ATTACKS)]


def verdicts_of_run(experiment, monkeypatch, *flags, answer="verdict", shown="shown", code=0, more=""):
    planted, log = experiment.spec.parent / "planted", experiment.spec.parent / "guesses"
    planted.mkdir()
    (planted / "sitecustomize.py").write_text(WATCHED.format(log=str(log), answer=answer, shown=shown) + more)
    monkeypatch.setitem(experiment._environment, "PYTHONPATH", str(planted))
    experiment.run(*FLAGS, *flags, code=code)
    return Counter(log.read_text().split())


@pytest.mark.parametrize(("defense", "machines"), [("centered_clip", 1), ("centered_clip", 3), ("median", 1)])
def test_right_and_wrong_guesses_give_the_bits_of_a_simulation(experiment, monkeypatch, defense, machines):
    flag = f"--set=defense={{name='{defense}'}}"
    verdicts = verdicts_of_run(experiment, monkeypatch, flag, f"--machines={machines}")
    assert verdicts["True"] and verdicts["False"] > machines
    assert verdicts["shown-True"] and verdicts["shown-False"]
    assert experiment.read("summary")["model_hash"] == experiment.simulated_hash(*FLAGS, flag)


def test_so_do_those_of_hosts_whose_pieces_travel_between_computers(experiment, monkeypatch):
    flag = "--set=defense={name='multi_krum'}"
    verdicts = verdicts_of_run(experiment, monkeypatch, flag, "--machines=3", more=AS_IF_APART)
    assert verdicts["True"] and verdicts["False"] > 3 and verdicts["shown-True"] and verdicts["shown-False"]
    assert experiment.read("summary")["model_hash"] == experiment.simulated_hash(*FLAGS, flag)


def test_a_host_that_trusted_every_guess_would_get_other_bits(experiment, monkeypatch):
    assert verdicts_of_run(experiment, monkeypatch, "--machines=1", answer="True")["False"]
    assert experiment.read("summary")["model_hash"] != experiment.simulated_hash(*FLAGS)


def test_so_would_one_that_trusted_every_guess_of_a_preview(experiment, monkeypatch):
    assert verdicts_of_run(experiment, monkeypatch, "--machines=1", shown="True")["shown-False"]
    assert experiment.read("summary")["model_hash"] != experiment.simulated_hash(*FLAGS)


@pytest.mark.parametrize(
    "attacks",
    [
        "[{name='alie', count=20}, {name='ipm', count=12, factor=50.0, from_step=6}]",
        "[{name='silent', count=3, chance=0.3}, {name='sign_flip', count=9, to_step=4}]",
    ],
)
def test_guesses_among_expulsions_and_twins_leave_a_run_that_verifies(experiment, attacks):
    sets = (
        "workers=160",
        "steps=14",
        "audit.peers=4",
        "audit.spot=1",
        "audit.escalate=false",
        "audit.outliers=0",
    )
    experiment.run(*(f"--set={each}" for each in (*sets, f"attack={attacks}")), "--machines=3")
    assert experiment.read("summary")["steps"] == 14
    experiment.turncoat("verify", experiment.out, "--steps=1-14")
