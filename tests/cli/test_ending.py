"""What a run that has all its steps still owes: every worker's last adoption, and the summary."""

import json
import signal

import numpy as np
import pytest

from tests.lab.test_true_endings import UNSCORABLE
from tests.support import PATIENCE_S, eventually
from turncoat.launch.local import run
from turncoat.results.score import Scorer
from turncoat.spec import load_spec
from turncoat.worker.adoptions import read_adoptions

pytestmark = pytest.mark.cluster

BRITTLE = """
import torch

class Brittle(torch.nn.Linear):
    def forward(self, x):
        return super().forward(x) * (1e38 if self.training and x.abs().max() > 20 else 1) ** 2

def build(shape, classes):
    return Brittle(shape[0], classes)
"""
DELAYED_AT_THE_END = """
[[fault]]
action = "pause"
target = "worker"
worker = 3
step = 20
phase = "commit"
seconds = 1
"""


def test_neither_a_slow_worker_nor_ctrl_c_cuts_the_end_short(experiment, monkeypatch):
    finish = Scorer.finish

    def interrupted(*arguments):
        signal.raise_signal(signal.SIGINT)
        return finish(*arguments)

    monkeypatch.setattr(Scorer, "finish", interrupted)
    experiment.add(DELAYED_AT_THE_END)
    handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        run(load_spec(experiment.spec), experiment.spec.parent, experiment.out, machines=1)
    signal.signal(signal.SIGINT, handler)

    summary = experiment.read("summary")
    assert (summary["state"], summary["steps"]) == ("finished", 20) and summary["accuracy"] > 0.5
    assert [read_adoptions(log)[-1].step for log in experiment.out.rglob("adopted/*.log")] == [20] * 8


KILLED_AT_THE_END = """
[[fault]]
action = "kill"
target = "host"
machine = 3
step = 19
phase = "send"
"""
CRASHING_DEFENSE = """
import ctypes, os

def defend(rows):
    if os.path.exists(FLAG):
        MISCHIEF
    return rows.mean(axis=0)
"""
CRASHING_HOST = """
import ctypes, os
from turncoat.host.aggregation.runner import Runner

def combine(self, begin, version, seal, *rest, sound=Runner.combine):
    if seal.step == 3:
        MISCHIEF
    sound(self, begin, version, seal, *rest)

Runner.combine = combine
"""
DOWN_FOR_GOOD = KILLED_AT_THE_END.replace("19", "20").replace('"send"', '"apply"') + "seconds = 1000"
PAUSED_FOR_GOOD = KILLED_AT_THE_END.replace("kill", "pause") + "seconds = 1000"


@pytest.mark.parametrize(
    "fault", [KILLED_AT_THE_END, DOWN_FOR_GOOD, PAUSED_FOR_GOOD], ids=["restarted", "down for good", "paused"]
)
def test_the_workers_of_a_host_that_is_killed_at_the_end_adopt_the_last_step(experiment, fault):
    experiment.add(fault)
    experiment.run("--machines", 4)
    logs = [experiment.out.glob(f"machines/*/runs/*/adopted/{worker}.log") for worker in range(8)]
    assert [max(each.step for log in own for each in read_adoptions(log)) for own in logs] == [20] * 8


@pytest.mark.parametrize(
    ("mischief", "words"),
    [
        ("ctypes.string_at(0)", "mine.py crashes"),
        (r"raise ValueError('caf\udce9')", r"caf\udce9"),
        ("os._exit(0)", "mine.py crashes"),
        ("raise KeyboardInterrupt", "KeyboardInterrupt"),
    ],
    ids=["segfault", "surrogate", "exit", "interrupt"],
)
def test_a_plugin_that_crashes_ends_the_run(experiment, flag, mischief, words):
    source = CRASHING_DEFENSE.replace("FLAG", repr(str(flag))).replace("MISCHIEF", mischief)
    (experiment.spec.parent / "mine.py").write_text(source)
    experiment.spec.write_text(experiment.spec.read_text().replace("steps = 20", "steps = 20000"))
    experiment.add('[defense]\nfile = "mine.py"')
    launcher = experiment.launch("--machines", 1)
    experiment.await_step(2)
    flag.touch()
    assert launcher.wait(2 * PATIENCE_S) == 1
    summary = experiment.read("summary")
    assert summary["state"] == "failed" and words in summary["reason"]


@pytest.mark.parametrize("mischief", ["ctypes.string_at(0)", "os._exit(0)"], ids=["segfault", "exit"])
def test_a_step_that_crashes_its_host_ends_the_run(experiment, mischief):
    experiment.plant(CRASHING_HOST.replace("MISCHIEF", mischief))
    experiment.run("--machines", 1, code=1)
    summary = experiment.read("summary")
    assert summary["state"] == "failed" and "crashes its host" in summary["reason"]
    assert summary["steps"] < 3  # a seal may come before the commit of the step before


def test_a_model_that_cannot_be_scored_ends_a_cluster_too(experiment):
    (experiment.spec.parent / "model.py").write_text(UNSCORABLE.replace("MISCHIEF", "1 / 0"))
    experiment.spec.write_text(experiment.spec.read_text().replace("hidden = [16]", 'file = "model.py"'))
    experiment.run("--machines", 1, "--set=steps=20000", code=1)
    summary = experiment.read("summary")
    assert summary["state"] == "failed" and summary["steps"] < 20000
    assert "step 1 could not be scored" in summary["reason"] and "ZeroDivisionError" in summary["reason"]


def test_the_same_command_mends_a_summary_that_says_finished_too_soon(experiment):
    experiment.run("--machines", 1)
    summary = experiment.read("summary")
    for path in (experiment.out / "steps.jsonl", experiment.out / "metrics.jsonl"):
        path.write_text("".join(path.read_text().splitlines(keepends=True)[:5]))
    (experiment.out / "summary.json").write_text(json.dumps(summary | {"steps": 5}))
    experiment.run()
    assert experiment.read("summary") == summary


def test_an_overflow_beside_silent_attackers_ends_the_run_as_it_does_a_simulation(experiment):
    x, y = np.load(data := experiment.spec.with_name("blobs.npz")).values()
    x[500, 0] = 1e4
    np.savez(data, x_train=x[100:], y_train=y[100:], x_test=x[:100], y_test=y[:100])
    experiment.spec.with_name("brittle.py").write_text(BRITTLE)
    experiment.spec.write_text(experiment.spec.read_text().replace("hidden = [16]", 'file = "brittle.py"'))
    experiment.add('[[attack]]\nname = "silent"\ncount = 3')
    experiment.run("--machines=2", "--set=workers=12", "--set=steps=200", code=1)
    assert experiment.read("summary")["state"] == "diverged"


@pytest.mark.parametrize(
    ("number", "words"), [(signal.SIGKILL, "signal 9"), (signal.SIGSEGV, "fork server died")]
)
def test_a_host_ends_as_its_fork_server_did(experiment, number, words):
    def exits():
        return [line["text"] for line in experiment.lines("events") if line["kind"] == "exit"]

    launcher = experiment.launch("--machines", 1, "--set=steps=20000")
    experiment.await_step(2)
    experiment.listed(role="worker")[0].parent().send_signal(number)
    eventually(exits)
    launcher.terminate()
    launcher.wait()
    assert words in exits()[0]
