"""The README's known issues that no other file shows. Each test states what should hold, and fails today."""

import subprocess
import sys

import pytest

import turncoat
from tests import wavering
from tests.cli.test_promises import plug_in
from tests.support import PATIENCE_S
from turncoat.bundle.disk import disk_of
from turncoat.launch.sandboxes import for_a_job
from turncoat.system import sandbox
from turncoat.system.processes.programs import start_program
from turncoat.system.sandbox import landlock_version
from turncoat.training.stored import read_description

LARGE_STATE = """
import numpy as np

def defend(rows, state):
    state["history"] = np.arange(100_000)
    return rows.mean(0)
"""
SIGNALLING = """
import os, signal, sys
try:
    os.kill(int(sys.argv[1]), signal.SIGCONT)
except (PermissionError, ProcessLookupError):
    sys.exit(13)
"""
PRYING = """
from contextlib import suppress
from turncoat.lab.attacks import CraftedAttack

class attack(CraftedAttack):
    def craft(self, view):
        with suppress(OSError), open("/proc/%d/cmdline") as line:
            if "audit.key" in line.read():
                raise ValueError("found " + "the key")
        return view.mean
"""
WAITING = [sys.executable, "-c", "import sys; sys.stdin.read()"]


class Shown(Exception):
    """The one failure that is expected."""


def known(reason):
    return pytest.mark.xfail(strict=True, raises=Shown, reason=reason)


def holds(condition):
    if not condition:
        raise Shown


@pytest.mark.cluster
@known("no fixed set of computations finds code that is wrong in just those")
def test_an_input_that_a_model_gets_wrong_alike_in_two_processes_is_never_committed(experiment):
    model = plug_in(experiment, "model", wavering.NEVER_BEFORE_A_REFEREE)
    experiment.run(model, "--set=steps=2", "--set=audit={peers=0,spot=0,outliers=0}", "--machines=1")
    holds(turncoat.Run(experiment.out).verify([2]))


@known("a plug-in's state has no size before it has run")
def test_a_run_takes_no_more_disk_than_was_foreseen(experiment):
    defense = plug_in(experiment, "defense", LARGE_STATE)
    experiment.turncoat(
        "simulate", experiment.spec, "--out", experiment.out, defense, "--set=steps=3", "--cores=1"
    )
    run, stored = turncoat.Run(experiment.out), experiment.out.glob("machines/0/store/*/steps/*/*")
    foreseen = disk_of(run.spec, read_description(experiment.out / "bundle").size).keeper
    holds(sum(path.stat().st_size for path in stored) <= 2 * foreseen)


def test_an_attack_cannot_read_a_key_on_a_command_line(experiment):
    with subprocess.Popen([*WAITING, "--set=audit.key=1"], stdin=subprocess.PIPE) as other:
        experiment.spec.with_name("prying.py").write_text(PRYING % other.pid)
        attack = "--set=attack=[{file='prying.py',share=0.25}]"
        flags = ["--out", experiment.out, attack, "--set=steps=1", "--cores=1"]
        command = [sys.executable, "-m", "turncoat", "simulate", experiment.spec, *flags]
        done = subprocess.run(command, capture_output=True, text=True, timeout=2 * PATIENCE_S)
    holds("found the key" not in done.stdout + done.stderr)
    assert done.returncode == 0, done.stderr


@pytest.mark.skipif(not landlock_version(), reason="needs Landlock")
def test_a_jobs_process_cannot_signal_one_outside_its_sandbox(tmp_path):
    (folder := tmp_path / "disk" / "job").mkdir(parents=True)
    limits = for_a_job(tmp_path / "lab" / "cluster.toml", folder.parent, folder)
    with subprocess.Popen(WAITING, stdin=subprocess.PIPE) as node:
        command = [sys.executable, "-P", "-c", SIGNALLING, str(node.pid)]
        code = start_program(command, cold=True, sandbox=limits).wait()
    holds({0: False, 13: True}[code])


@pytest.mark.skipif(not landlock_version(), reason="needs Landlock")
@known("Landlock can only allow, so each entry beside the way to a hidden folder needs a rule")
def test_a_jobs_start_does_no_work_for_each_entry_of_a_folder_above_its_node(tmp_path, monkeypatch):
    crowd, allowed, disk = {tmp_path.resolve() / str(k) for k in range(100)}, set(), tmp_path / "lab" / "disk"
    for path in crowd:
        path.touch()
    monkeypatch.setattr(sandbox, "_allow", lambda rules, path, rights: allowed.add(path))
    with for_a_job(disk.with_name("cluster.toml"), disk, disk / "job").rules():
        holds(not crowd <= allowed)
