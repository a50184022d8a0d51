"""Under default settings a crash makes workers late, and changes nothing that they send."""

import re
import shutil
import sys
from itertools import chain
from pathlib import Path

import pytest

from tests import command
from tests.support import eventually
from turncoat.host.copies.momentum_copies import FOLDER
from turncoat.host.requests.inputs import SAVED
from turncoat.ledger.files.history import FolderHistory
from turncoat.process.clean_process import run_apart
from turncoat.protocol.manifest import read_manifest
from turncoat.protocol.record import COPY_PERIOD, decode_record, outcome_of
from turncoat.replay.engine import Engine

pytestmark = pytest.mark.cluster

MACHINES = 4
MARK = 3 * COPY_PERIOD  # by when the first aggregates are thinned
THINNED = f"[storage]\naggregates_mb = 0\nsnapshot_every = 10\ninputs_every = {MARK}\n"
ATTACKS = """
[[attack]]
name = "alie"
ids = [1, 6]

[[attack]]
name = "ipm"
ids = [7]
jitter = 0.1
chance = 0.5
"""
CAUTIOUS = """
import os

from turncoat.lab.attacks import CraftedAttack


class Cautious(CraftedAttack):
    def learn(self, view, state):
        state["has_learned"] = True

    def craft(self, view):
        return view.mean - view.deviation

    def write_input(self, job, turn):
        if "has_learned" not in turn.state:
            os.write(2, b"it has no state\\n")
            os._exit(7)
        return super().write_input(job, turn)


attack = Cautious
"""
CAUTIOUS_TABLES = """
[[attack]]
file = "cautious.py"
ids = [5]
from_step = 3
jitter = 0.1

[[fault]]
action = "kill"
target = "host"
machine = 2
step = 6
"""
WITHOUT_MEMORY = """
import sys

if "clean_process" in " ".join(sys.orig_argv):
    from turncoat.replay import lost_momenta

    lost_momenta.free_memory_bytes = int
"""
CRASHING_SHORTCUT = """
import os, sys

if "clean_process" in " ".join(sys.orig_argv):
    from turncoat.replay import lost_momenta

    lost_momenta.recraft = lambda *_: os._exit(7)
"""
SHORT_KEEPERS = """
import sys

if "keeper" in " ".join(sys.orig_argv):
    from turncoat.ledger.files import window

    window.free_disk_bytes = lambda _: 0
"""
LINEAR = "import torch\ndef build(shape, classes): return torch.nn.Linear(shape[0], classes)"
LEAVES_MOMENTA_TO_HOSTS = """
from turncoat.cli.main import main
from turncoat.launch import local

local.give_momenta_back = lambda *_: None
main()
"""
FLAGS = ("--set", "workers=12", "--set", "steps=1000000", "--set", "audit.expel=false")


def host_logs(experiment):
    return "".join(path.read_text() for path in experiment.out.glob("machines/*/runs/*/host.log"))


def replayed_steps(logs):
    return [int(steps) for steps in re.findall(r"replayed \d+ parents over (\d+) steps", logs)]


def model_hash_without_a_crash(run: Path) -> str:
    """Of a single process that loses nothing, and admits the workers that each record does."""
    history = FolderHistory(run)
    with Engine(read_manifest(run / "bundle")[0], run / "bundle", 1) as engine:
        for step in range(1, history.head()[0] + 1):
            entries = decode_record(history.record(step)).entries
            admitted = [entry.worker for entry in entries]
            held = set(engine.lab.held(step))
            plain = [worker for worker in admitted if worker not in held]
            engine.run([engine.order(worker) for worker in plain])
            crafted = engine.craft(engine.lab.roster.visible(step, plain), ())
            engine.run([engine.order(worker, crafted=crafted) for worker in held.intersection(admitted)])
            engine.advance(engine.combine(entries).aggregate)
            engine.admit(admitted)
        return outcome_of(engine.state).model.hex()


def test_killing_one_host_and_then_all_changes_no_input(experiment, monkeypatch):
    def await_everyone(after):
        eventually(lambda: any(line["inputs"] == 12 for line in experiment.lines("steps")[after + 5 :]))
        return len(experiment.lines("steps"))

    def stored_since_the_mark():
        return [history.outline(step).stored_inputs for step in range(MARK, history.head()[0] + 1)]

    history = FolderHistory(experiment.out)
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    experiment.add(THINNED + ATTACKS)
    launcher = experiment.launch(*FLAGS)
    experiment.await_step(MARK + 1)
    experiment.listed(role="host", machine=3)[0].kill()
    step = await_everyone(len(experiment.lines("steps")))
    marked = {entry.digest for entry in decode_record(history.record(MARK)).entries}
    eventually(lambda: marked.issubset(chain(*stored_since_the_mark())))
    experiment.await_step(step + COPY_PERIOD + 10)
    experiment.kill_launched()
    eventually(lambda: not experiment.survivors())
    step = history.head()[0]
    launcher = experiment.launch(*FLAGS)
    await_everyone(step)
    launcher.terminate()
    launcher.wait()

    assert experiment.read("summary")["model_hash"] == run_apart(model_hash_without_a_crash, experiment.out)
    logs = host_logs(experiment)
    assert replayed_steps(logs) and max(replayed_steps(logs)) <= MARK, logs
    assert "failed" not in logs
    assert max(map(len, stored_since_the_mark())) <= MACHINES
    experiment.turncoat("verify", experiment.out)


def test_a_window_that_only_hosts_hold_outlives_a_crash_of_all_and_two_lost_disks(experiment):
    """Each momentum is copied after steps 45 and 90. Without the window, its replay would begin at step 1."""
    history = FolderHistory(experiment.out)
    experiment.plant(SHORT_KEEPERS)
    experiment.add("[storage]\naggregates_mb = 0\nsnapshot_every = 5\n")
    flags = "--set=workers=8", "--set=exchange.late=wait"
    experiment.launch("--machines=8", *flags, "--set=steps=1000000")
    experiment.await_step(100)
    eventually(lambda: not history.has_aggregate(94))
    experiment.kill_launched()
    eventually(lambda: not experiment.survivors())
    step = history.head()[0]
    for machine in (3, 5):
        shutil.rmtree(experiment.out / f"machines/{machine}")
    launcher = experiment.launch(*flags, "--set=steps=1000000")
    experiment.await_step(step + 5)
    launcher.terminate()
    launcher.wait()

    summary, logs = experiment.read("summary"), host_logs(experiment)
    assert summary["model_hash"] == experiment.simulated_hash(*flags, f"--set=steps={summary['steps']}")
    assert max(replayed_steps(logs)) <= step - 40 and "failed" not in logs, logs
    experiment.turncoat("verify", experiment.out)


def test_on_five_machines_momenta_are_replayed_where_the_models_lie_and_lies_in_full(experiment, monkeypatch):
    def await_everyone():
        after = len(experiment.lines("steps"))
        eventually(lambda: any(line["inputs"] == 15 for line in experiment.lines("steps")[after + 5 :]))

    def lose(machine):
        """Returns the steps whose lies had a copy when the machine's workers moved."""
        (host := experiment.listed(role="host", machine=machine)[0]).suspend()
        eventually(lambda: len(experiment.listed(role="worker", worker=3 * machine)) == 2)
        names = [path.name for path in experiment.out.glob(f"machines/*/runs/*/{FOLDER}/*")]
        await_everyone()
        host.kill()
        eventually(lambda: all(len(experiment.listed(role="worker", machine=m)) == 3 for m in range(5)))
        await_everyone()
        return {int(found[1]) for name in names if (found := re.match(r"\d+_8_(\d+)_", name))}

    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    experiment.add(ATTACKS + '[[attack]]\nname = "sign_flip"\nids = [8]\n')
    launcher = experiment.launch(*FLAGS, "--set", "workers=15", "--machines", 5)
    experiment.await_step(2 * COPY_PERIOD - 2)  # so that the models since the copies are in two shifts
    lose(3)
    assert re.search(r"replayed \d+ parents over \d+ steps after \S+ s\n", host_logs(experiment))
    assert "has fetched its workers' momenta" in host_logs(experiment)
    before = len(experiment.lines("steps"))
    copied = lose(2)
    launcher.terminate()
    launcher.wait()

    missed = next(line["step"] for line in experiment.lines("metrics")[before:] if 8 in line["left_out"])
    assert "planned after" in host_logs(experiment) or missed - 1 in copied  # which leaves nothing to replay
    assert "failed" not in host_logs(experiment)
    assert experiment.read("summary")["model_hash"] == run_apart(model_hash_without_a_crash, experiment.out)


def test_a_liars_machine_is_lost_in_each_step_around_its_copy(experiment, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    experiment.add(ATTACKS + '[[attack]]\nname = "sign_flip"\nids = [8]\n')
    steps = range(COPY_PERIOD - 2, 5 * COPY_PERIOD + 3, COPY_PERIOD + 1)
    for step in steps:
        experiment.add(f'[[fault]]\naction = "kill"\ntarget = "host"\nmachine = 2\nstep = {step}\n')
    flags = *FLAGS, "--set=workers=15", f"--set=steps={steps[-1] + 5}", "--set=exchange.late=wait"
    experiment.run(*flags, "--machines", 5)

    assert [event["step"] for event in experiment.lines("events") if event["kind"] == "fault"] == [*steps]
    assert "failed" not in host_logs(experiment) and "planned after" in host_logs(experiment)
    assert experiment.read("summary")["model_hash"] == experiment.simulated_hash(*flags)


def test_an_attack_that_dies_of_a_shortcuts_made_up_state_is_replayed_in_full(experiment):
    experiment.spec.with_name("cautious.py").write_text(CAUTIOUS)
    experiment.add(CAUTIOUS_TABLES)
    experiment.run("--machines", 3, "--set", "workers=6", "--set", "steps=8", "--set", "audit.expel=false")
    logs = host_logs(experiment)
    assert "it has no state" in logs and replayed_steps(logs) and "momenta failed" not in logs


def test_so_is_one_whose_shortcut_crashes_the_replay_itself(experiment):
    experiment.plant(CRASHING_SHORTCUT)
    experiment.spec.with_name("cautious.py").write_text(CAUTIOUS)
    experiment.add(CAUTIOUS_TABLES)
    experiment.run("--machines", 3, "--set", "workers=6", "--set", "steps=8", "--set", "audit.expel=false")
    logs = host_logs(experiment)
    assert "the full replay follows" in logs and replayed_steps(logs) and "momenta failed" not in logs


def leave_no_memory(experiment):
    experiment.plant(WITHOUT_MEMORY)
    experiment.spec.with_name("model.py").write_text(LINEAR)
    experiment.spec.write_text(experiment.spec.read_text().replace("hidden = [16]", 'file = "model.py"'))


def test_a_replay_that_does_not_fit_in_memory_gives_the_same_momenta_from_the_disk(experiment):
    leave_no_memory(experiment)
    experiment.spec.with_name("cautious.py").write_text(CAUTIOUS)
    experiment.add(CAUTIOUS_TABLES)
    flags = [f"--set={each}" for each in ("workers=6", "steps=8", "audit.expel=false", "exchange.late=wait")]
    experiment.run("--machines", 3, *flags)
    assert "go to the disk" in host_logs(experiment) and "momenta failed" not in host_logs(experiment)
    assert [line["inputs"] for line in experiment.lines("steps")] == [6] * 8
    assert experiment.read("summary")["model_hash"] == experiment.simulated_hash(*flags)
    experiment.turncoat("verify", experiment.out, "--steps", "1-8")


def test_so_does_one_from_the_mark_with_thinned_aggregates_and_no_copy(experiment, monkeypatch):
    """An ended run is so at once, while one that is under way thins nothing for a hundred steps."""
    leave_no_memory(experiment)
    experiment.add("[storage]\naggregates_mb = 0\nsnapshot_every = 4\n")
    flags = "--set=workers=6", "--set=exchange.late=wait"
    experiment.run("--machines=2", *flags, "--set=steps=9")
    assert not any(map(FolderHistory(experiment.out).has_aggregate, range(1, 9)))
    for momenta in [*experiment.out.rglob(FOLDER), *experiment.out.rglob(SAVED)]:
        shutil.rmtree(momenta)
    before = host_logs(experiment)
    with monkeypatch.context() as patch:
        patch.setattr(command, "COMMAND", [sys.executable, "-P", "-c", LEAVES_MOMENTA_TO_HOSTS])
        experiment.run(*flags, "--set=steps=11")

    logs = host_logs(experiment)
    assert logs.count("go to the disk") > before.count("go to the disk") and "failed" not in logs
    assert max(replayed_steps(logs)) >= 9, logs
    assert [line["inputs"] for line in experiment.lines("steps")] == [6] * 11
    assert experiment.read("summary")["model_hash"] == experiment.simulated_hash(*flags, "--set=steps=11")


HANGING_READS = """
import sys, time

if {"--machine=1", "--machine=2"} & {*sys.orig_argv} and "host_main" in " ".join(sys.orig_argv):
    from turncoat.host.copies.momentum_copies import CopyFolder

    CopyFolder.read = lambda *_: time.sleep(1e6)
"""


def test_momenta_that_their_holder_lists_and_cannot_read_are_replayed_elsewhere(experiment):
    experiment.plant(HANGING_READS)
    experiment.add(
        '[exchange]\nlate = "wait"\n[[fault]]\naction = "kill"\ntarget = "host"\nmachine = 1\nstep = 6'
    )
    experiment.run()
    replayers = {log.parts[-4] for log in experiment.out.rglob("host.log") if replayed_steps(log.read_text())}
    assert replayers & {"1", "2"} and replayers & {"0", "3"}  # a late home leaves the first try to machine 2
    assert experiment.read("summary")["model_hash"] == experiment.simulated_hash()
