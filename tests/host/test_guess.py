"""A combine that begins before its seal changes no bit, whether the guess is right or wrong."""

from collections import Counter

import pytest

pytestmark = pytest.mark.cluster

# The lab's forecast lacks a worker in step 5, and has the wrong vector in step 9.
WATCHED = """
from turncoat.host.guess import Guess
from turncoat.lab.adversary import Adversary

def copies(self, step, sound=Adversary.copies):
    return {{5: {{1: 0}}, 9: {{1: 0, 6: 0}}}}.get(step) or sound(self, step)

def is_right(self, basis, seal, sound=Guess.is_right):
    verdict = sound(self, basis, seal)
    if self.sealed:
        with open({log!r}, "a") as file:
            file.write(f"{{verdict}}\\n")
    return {answer}

Adversary.copies, Guess.is_right = copies, is_right
"""
ATTACKS = "attack=[{name='alie', ids=[1]}, {name='ipm', ids=[6]}]"
SETS = "workers=9", "steps=12", "exchange.late=wait", "audit.expel=false", "audit.key=k"
FLAGS = [f"--set={each}" for each in (*SETS, ATTACKS)]


def verdicts_of_run(experiment, monkeypatch, *flags, answer="verdict", code=0):
    planted, log = experiment.spec.parent / "planted", experiment.spec.parent / "guesses"
    planted.mkdir()
    (planted / "sitecustomize.py").write_text(WATCHED.format(log=str(log), answer=answer))
    monkeypatch.setitem(experiment._environment, "PYTHONPATH", str(planted))
    experiment.run(*FLAGS, *flags, code=code)
    return Counter(log.read_text().split())


@pytest.mark.parametrize(("defense", "machines"), [("centered_clip", 1), ("centered_clip", 3), ("median", 1)])
def test_right_and_wrong_guesses_give_the_bits_of_a_simulation(experiment, monkeypatch, defense, machines):
    flag = f"--set=defense={{name='{defense}'}}"
    verdicts = verdicts_of_run(experiment, monkeypatch, flag, f"--machines={machines}")
    assert verdicts["True"] and verdicts["False"] > machines
    assert experiment.read("summary")["model_hash"] == experiment.simulated_hash(*FLAGS, flag)


def test_a_host_that_trusted_every_guess_would_get_other_bits(experiment, monkeypatch):
    assert verdicts_of_run(experiment, monkeypatch, "--machines=1", answer="True")["False"]
    assert experiment.read("summary")["model_hash"] != experiment.simulated_hash(*FLAGS)
