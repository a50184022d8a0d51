"""On a real cluster, a model that is wrong only now and then leaves no conviction standing."""

import signal

import pytest

import turncoat
from tests import wavering
from tests.cli.test_promises import ENDLESS, plug_in
from tests.support import eventually

pytestmark = pytest.mark.cluster


def test_a_model_that_is_wrong_in_one_call_of_fifty_is_found_before_any_conviction(experiment):
    model = plug_in(experiment, "model", wavering.at_random(0.02))
    experiment.run(model, ENDLESS, "--set=audit.spot=8", code=1)
    summary = experiment.read("summary")
    assert summary["state"] == "failed" and "the model does not repeat itself" in summary["reason"]
    assert not any(line["caught"] for line in experiment.lines("metrics"))


@pytest.mark.parametrize("late", ["drop", "wait"])
def test_an_odd_input_that_nobody_audits_ends_the_run_and_is_not_committed(experiment, late):
    flags = "--set=audit={peers=0,spot=0,outliers=0}", f"--set=exchange.late={late}", "--machines=1"
    experiment.run(plug_in(experiment, "model", wavering.ONCE), *flags, code=1)
    summary = experiment.read("summary")
    assert summary["state"] == "failed" and "the model does not repeat itself" in summary["reason"]
    assert summary["convicted"] == []
    assert turncoat.Run(experiment.out).verify(range(1, summary["steps"] + 1))


@pytest.mark.parametrize(
    ("command", "model"),
    [
        ("run --machines=1", "ONLY_IN_ITS_WORKER"),
        ("run --cores=1", "BY_ITS_PAST"),
        ("simulate --cores=1", "BY_ITS_PAST"),
        ("simulate --cores=2", "BY_ITS_PAST"),
    ],
)
def test_an_input_that_depends_on_its_process_is_not_committed(experiment, command, model):
    flags = plug_in(experiment, "model", getattr(wavering, model)), "--set=audit={peers=0,spot=0,outliers=0}"
    experiment.turncoat(*command.split(), experiment.spec, "--out", experiment.out, *flags, code=1)
    summary = experiment.read("summary")
    assert "the model does not repeat itself" in summary["reason"] and summary["steps"] == 1
    assert turncoat.Run(experiment.out).verify([1])


@pytest.mark.parametrize("once", ["false", "true"])
def test_state_that_all_processes_begin_to_keep_late_fails_the_run(experiment, once):
    source = """
KEPT = []
def send(gradient, slots, step, model):
    if step == 19 and not KEPT:
        KEPT.append(model.copy())
    return gradient + (model - KEPT[0] if KEPT else 0)
"""
    flags = "--set=audit={peers=0,spot=0,outliers=0}", "--set=exchange.late=wait", "--set=steps=30"
    flags += f"--set=compute.once={once}", plug_in(experiment, "worker", source)
    experiment.run("--machines=1", *flags, code=1)
    summary = experiment.read("summary")
    assert "the model does not repeat itself" in summary["reason"] and 19 <= summary["steps"] < 26


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_run_outlives_all_of_its_repeaters(experiment, fault):
    flags = plug_in(experiment, "model", wavering.at_random(0)), "--set=exchange.late=wait", ENDLESS
    experiment.launch("--machines=1", *flags)
    experiment.await_step(3)
    workers = eventually(lambda: experiment.listed(role="referee") and experiment.listed(role="worker"))
    repeaters = [each for each in workers[0].parent().children() if each.name() == "repeater"]
    assert repeaters
    for each in repeaters:
        each.send_signal(fault)
    experiment.await_step(len(experiment.lines("steps")) + 50)
    assert not any(line["left_out"] for line in experiment.lines("metrics"))


STRAGGLING = """
import ctypes, time

def send(gradient, slots, worker, step):
    ctypes.CDLL(None).prctl(16, name := ctypes.create_string_buffer(16))  # PR_GET_NAME
    if worker >= 12 and step > 3 and name.value == b"repeater":
        time.sleep(3600)
    return gradient
"""


def test_slow_workers_do_not_keep_the_repeaters_from_the_others(experiment):
    experiment._environment["TURNCOAT_HANG_LIMIT_S"] = "3600"
    experiment.launch("--cores=1", "--set=workers=16", plug_in(experiment, "worker", STRAGGLING), ENDLESS)
    experiment.await_step(12)


ODD_ATTACK = """
import sys
from turncoat.lab.attacks import Attack, write_scaled

class Odd(Attack):
    def write_input(self, job, turn):
        seen = vars(sys).setdefault("steps_seen", [])  # where no check looks for state
        seen.append(turn.step)
        return write_scaled(job, -2 if seen.count(6) == 1 and turn.step == 6 else -1)

attack = Odd
"""


@pytest.mark.parametrize("late", ["drop", "wait"])
def test_an_odd_input_of_an_attack_ends_the_run_and_is_not_committed(experiment, late):
    (experiment.spec.parent / "odd.py").write_text(ODD_ATTACK)
    experiment.add('[[attack]]\nfile = "odd.py"\nids = [1]\n')
    experiment.run("--set=audit.expel=false", f"--set=exchange.late={late}", "--machines=1", code=1)
    summary = experiment.read("summary")
    assert "does not repeat itself" in summary["reason"] and summary["steps"] <= 5


@pytest.mark.parametrize("steps", [2, 100_000], ids=["in the last step", "early"])
def test_a_conviction_that_no_repeat_could_prevent_fails_the_run_before_it_commits(experiment, steps):
    model = plug_in(experiment, "model", wavering.NEVER_BEFORE_A_REFEREE)
    experiment.run(model, f"--set=steps={steps}", "--set=audit.expel=false", code=1)
    summary = experiment.read("summary")
    assert (summary["state"], summary["steps"]) == ("failed", 1)
    assert summary["convicted"] == summary["honest_convicted"] == summary["void_convictions"] == []
    assert summary["reason"].endswith(
        " followed the protocol and would have been convicted at step 2. "
        "Either the model does not repeat itself, or a machine or Turncoat itself is faulty"
    )
    assert experiment.status()["state"] == "failed"
    if steps == 2:
        experiment.turncoat("verify", experiment.out, "--steps", 1, "--cores", 2)


def test_liars_are_convicted_although_referees_and_the_leader_fail_during_the_repeats(experiment):
    experiment.add('[[attack]]\nname = "sign_flip"\nids = [1, 6]\nfrom_step = 3\n')
    for action, target in (("kill", "referee"), ("pause", "referee"), ("kill", "leader")):
        experiment.add(f'[[fault]]\naction = "{action}"\ntarget = "{target}"\nstep = 3\nphase = "audit"\n')
        experiment.add("seconds = 1\n" * (action == "pause"))
    model = plug_in(experiment, "model", wavering.at_random(0))
    flags = model, "--set=steps=6", "--set=audit.spot=8", "--set=exchange.late=wait"
    experiment.run(*flags)
    summary = experiment.read("summary")
    assert [(each["worker"], each["step"]) for each in summary["convicted"]] == [(1, 3), (6, 3)]
    assert summary["model_hash"] == experiment.simulated_hash(*flags)
    assert sum(event["kind"] == "fault" for event in experiment.lines("events")) >= 2


SLOW_AND_ODD_AT_LAST = """
import collections, time
repeats = collections.Counter()

def is_far_in_the_repeats(x):
    repeats[batch := float(x.sum())] += 1
    time.sleep(0.05 * (repeats[batch] > 4))
    return repeats[batch] > 100
""" + wavering.SOURCE.format(when="is_far_in_the_repeats(x)")


def test_no_conviction_commits_before_a_slow_models_repeats_since_a_restart_would_drop_them(experiment):
    experiment.add('[[attack]]\nname = "sign_flip"\nids = [1]\nfrom_step = 3\n')
    flags = "--set=steps=5", "--set=audit.spot=8", "--set=exchange.late=wait", "--machines=1"
    experiment.run(plug_in(experiment, "model", SLOW_AND_ODD_AT_LAST), *flags, code=1)
    summary = experiment.read("summary")
    assert summary["steps"] == 2 and "referees got different results" in summary["reason"]
    assert summary["convicted"] == summary["void_convictions"] == []


NEVER_REPEATED_OFTEN = """
import collections
repeats = collections.Counter()

def is_far_in_the_repeats(x):
    repeats[batch := float(x.sum())] += 1
    if repeats[batch] == 40 and not any(name == "prepare.py" for name, _ in calls_so_far()):
        time.sleep(3600)
""" + wavering.SOURCE.format(when="is_far_in_the_repeats(x)").replace("import os", "import time, os")


def test_a_first_dispute_does_not_wait_for_repeats_that_the_steps_before_it_have_made(experiment):
    experiment.add('[[attack]]\nname = "sign_flip"\nids = [1]\nfrom_step = 40\n')
    flags = "--set=audit.spot=8", "--set=exchange.late=wait", "--machines=1", ENDLESS
    experiment._environment["TURNCOAT_HANG_LIMIT_S"] = "3600"
    experiment.launch(plug_in(experiment, "model", NEVER_REPEATED_OFTEN), *flags)
    experiment.await_step(40)
    assert eventually(lambda: experiment.lines("metrics")[39:])[0]["caught"]


ONCE_ODD = """
import sys
from turncoat.lab.attacks import CraftedAttack

def oddly(hook, step):
    seen = vars(sys).setdefault("calls_seen", [])  # where no check looks for state
    seen.append((hook, step))
    return 2 if (hook, step) == (ODD, 6) and seen.count((hook, step)) == 1 else 1

class attack(CraftedAttack):
    def craft(self, view):
        return -view.mean * oddly("craft", view.step)

    def learn(self, view, state):
        state["factor"] = oddly("learn", view.step)

def update(model, gradient, slots, rate, step):
    return model - rate * gradient * oddly("update", step)
"""


@pytest.mark.parametrize("command", ["run", "simulate"])
@pytest.mark.parametrize("hook", ["craft", "learn", "update"])
def test_an_odd_result_that_no_other_machine_computes_is_not_committed(experiment, hook, command):
    experiment.spec.with_name("odd.py").write_text(ONCE_ODD.replace("ODD", repr(hook)))
    table = "optimizer={file='odd.py'}" if hook == "update" else "attack=[{file='odd.py',ids=[1]}]"
    flags = f"--set={table}", "--set=audit.expel=false", "--machines=1" if command == "run" else "--cores=1"
    experiment.turncoat(command, experiment.spec, "--out", experiment.out, *flags, code=1)
    summary = experiment.read("summary")
    assert "does not repeat itself" in summary["reason"] and summary["steps"] <= 5
