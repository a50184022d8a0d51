"""A slow hook costs time and never the attack, and one that fails ends the run."""

import pytest

pytestmark = pytest.mark.cluster

ATTACK = """
import os, time

from turncoat.lab.attacks import Attack, write_scaled

class Late(Attack):
    def write_input(self, job, turn):
        if turn.step >= FIRST:
            MISCHIEF
        return write_scaled(job, -1)

attack = Late
"""
HOOKS = """
import os, time

from turncoat.lab.attacks import Attack, write_scaled

class Writes(Attack, kw_only=True):
    silent_in: int = 0

    def withholds(self):
        return bool(self.silent_in)

    def write_input(self, job, turn):
        time.sleep(0.7)
        return None if turn.step == self.silent_in else write_scaled(job, -1)

class Speaks(Writes):
    def speak(self, turn, reply, frames):
        time.sleep(3 * (turn.step == 11 and reply.statement.kind == "input"))
        return frames

class Owns(Attack):
    def own(self, turn, result):
        time.sleep(0.7)
        return result + 1

class Crashes(Attack):
    def own(self, turn, result):
        os._exit(1)

class Raises(Attack):
    def own(self, turn, result):
        raise ValueError("too late")

LATEST = [0]

class MindsOrder(Attack):
    def write_input(self, job, turn):
        LATEST[0] = turn.step
        assert turn.step < 12, "the twelfth"
        return write_scaled(job, -1)

    def own(self, turn, result):
        assert LATEST[0] <= turn.step, "out of order"
        return result

class Audits(Attack):
    def audit(self, turn, committed, recompute):
        time.sleep(0.7)
        return bytes(32)

"""
DYING_WORKER = """
import os
from turncoat.lab.conduct import Attacker

def hook(self, first, *rest, sound=Attacker.{hook}):
    if getattr(first, "step", first) >= {step}:
        {mischief}
    return sound(self, first, *rest)

Attacker.{hook} = hook
"""
PAUSED_OWNER = """
import os, signal, time
from turncoat.{0} import {1}

def paused(self, first, *rest, sound={1}.{2}):
    if isinstance(first, int) or (first.claim.step, first.claim.signer) == (8, 2):
        if not os.fork():
            while len(open({steps!r}).readlines()) < 12:
                time.sleep(0.01)
            os.kill(os.getppid(), signal.SIGCONT)
            os._exit(0)
        os.kill(os.getpid(), signal.SIGSTOP)
    return sound(self, first, *rest)

{1}.{2} = paused
"""


def add_hooks(experiment, name, keys):
    experiment.spec.with_name(f"{name}.py").write_text(f"{HOOKS}attack = {name}")
    experiment.add(f'[[attack]]\nfile = "{name}.py"\n{keys}')


def run_with(experiment, first, mischief, code):
    source = ATTACK.replace("FIRST", str(first)).replace("MISCHIEF", mischief)
    (experiment.spec.parent / "late.py").write_text(source)
    experiment.add('[[attack]]\nfile = "late.py"\nids = [2]')
    experiment.run("--machines", 1, "--set=audit.expel=false", code=code)
    return experiment.read("summary")


@pytest.mark.parametrize(
    ("first", "mischief", "words"),
    [
        (10, "time.sleep(1000)", "late.py hung for more than 8 s"),
        (20, "time.sleep(1000)", "late.py hung for more than 8 s"),
        (10, "time.sleep(2); raise ValueError('too late')", "too late"),
    ],
    ids=["hangs", "hangs in the last step", "raises"],
)
def test_a_hook_that_fails_after_the_deadline_fails_the_run(experiment, first, mischief, words):
    experiment._environment["TURNCOAT_HANG_LIMIT_S"] = "8"
    summary = run_with(experiment, first, mischief, code=1)
    assert summary["state"] == "failed" and summary["steps"] < 20 and words in summary["reason"]


def test_a_hook_that_is_only_slow_is_waited_for_and_named(experiment):
    assert run_with(experiment, 20, "time.sleep(5)", code=0)["state"] == "finished"
    assert [line["attackers_admitted"] for line in experiment.lines("metrics")] == [1] * 20
    assert any("hook that is slow; awaiting worker 2" in str(event) for event in experiment.lines("events"))


def test_a_steps_slices_wait_behind_no_hook_of_the_next_whose_error_leaves_it_committed(experiment):
    add_hooks(experiment, "MindsOrder", "ids = [2]")
    experiment.run("--machines=2", "--set=audit.expel=false", "--set=exchange.late=wait", code=1)
    summary = experiment.read("summary")
    assert summary["steps"] == 11 and "the twelfth" in summary["reason"]


def test_a_hook_that_kills_its_process_fails_the_run_in_the_last_step_too(experiment):
    experiment._environment["TURNCOAT_HANG_LIMIT_S"] = "8"
    summary = run_with(experiment, 20, "os.kill(os.getpid(), 9)", code=1)
    assert summary["steps"] == 19 and "killed before it answers" in summary["reason"]


def test_a_hook_for_slices_that_crashes_fails_the_run_at_its_first_step(experiment):
    add_hooks(experiment, "Crashes", "ids = [2]\nfrom_step = 8")
    experiment.run("--machines=1", code=1)
    summary = experiment.read("summary")
    assert summary["steps"] == 7 and all(
        each in summary["reason"] for each in ("worker 2", "Crashes.py crashes")
    )


def test_an_attacker_whose_worker_is_always_killed_fails_the_run_in_the_last_step_too(experiment):
    experiment._environment["TURNCOAT_HANG_LIMIT_S"] = "8"
    experiment.plant(DYING_WORKER.format(hook="write_input", step=20, mischief="os.kill(os.getpid(), 9)"))
    summary = run_with(experiment, 20, "pass", code=1)
    assert summary["steps"] == 19 and "worker 2 is killed before it answers" in summary["reason"]


def test_one_whose_worker_crashes_on_its_slices_fails_the_run_at_its_first_step(experiment):
    experiment.plant(DYING_WORKER.format(hook="own", step=8, mischief="os._exit(1)"))
    add_hooks(experiment, "Owns", "ids = [2]\nfrom_step = 8")
    experiment.run("--machines=1", code=1)
    summary = experiment.read("summary")
    assert summary["steps"] == 7 and "worker 2 crashes" in summary["reason"]


@pytest.mark.parametrize("is_in_hook", [True, False])
def test_a_paused_owner_fails_the_run_by_its_hooks_error_and_never_by_reused_buffers(experiment, is_in_hook):
    place = ("lab.conduct", "Attacker", "own") if is_in_hook else ("worker.worker", "Worker", "_slices")
    experiment.plant(PAUSED_OWNER.format(*place, steps=str(experiment.out / "steps.jsonl")))
    add_hooks(experiment, "Raises", "ids = [2]\nfrom_step = 8\nto_step = 8")
    steps = 100_000 if is_in_hook else 300
    experiment.run("--machines=1", f"--set=steps={steps}", code=int(is_in_hook))
    assert ("too late" in str(experiment.read("summary")["reason"])) == is_in_hook
    left_out = [2 in line["left_out"] for line in experiment.lines("metrics")]
    assert left_out[9] and (is_in_hook or not all(left_out[9:]))


def test_every_kind_of_slow_hook_strikes_and_what_is_scripted_to_be_late_is_late(experiment):
    add_hooks(experiment, "Writes", "ids = [1]\nfrom_step = 8\nsilent_in = 9")
    add_hooks(experiment, "Speaks", "ids = [6]\nfrom_step = 8")
    add_hooks(experiment, "Owns", "ids = [9]\nfrom_step = 8\nto_step = 8")
    add_hooks(experiment, "Audits", "ids = [14]\nfrom_step = 10\nto_step = 10")
    experiment.run("--machines=2", "--set=workers=16", "--set=steps=11", "--set=audit={expel=false,peers=16}")
    lines = {line["step"]: line for line in experiment.lines("metrics")}
    assert [lines[step]["attackers_admitted"] for step in (8, 9, 10, 11)] == [4, 3, 4, 3]
    assert 9 in lines[8]["caught"] and 14 in lines[10]["caught"]


def test_a_paused_attacker_is_late_and_a_killed_one_is_waited_for(experiment):
    experiment.add('[[attack]]\nname = "sign_flip"\nids = [2, 5]')
    experiment.add('[[fault]]\naction = "pause"\ntarget = "worker"\nworker = 2\nstep = 8\nseconds = 1000')
    experiment.add('[[fault]]\naction = "kill"\ntarget = "worker"\nworker = 5\nstep = 12\nevery = 1')
    experiment.run("--machines=1", "--set=steps=16", "--set=audit.expel=false")
    assert [line["attackers_admitted"] for line in experiment.lines("metrics")[8:]] == [1] * 8
    lacking = [line for line in experiment.lines("metrics") if 2 in line["left_out"]]
    assert not any(line["attack_delivered"] or 2 in line["struck"] for line in lacking)
    assert experiment.read("summary")["steps_not_delivered"] >= 8
