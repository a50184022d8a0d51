"""A job keeps what its plug-ins write in `outputs`, and nothing else, until it is deleted."""

import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

from tests.service.lasting import lasting_cluster
from tests.support import eventually
from turncoat import Run
from turncoat.queue.errors import WrongState

WRITING = """
def defend(rows, step):
    for name in (f"logs/{step}.txt", "elsewhere.txt"):
        with open(name, "w") as file:
            file.write(str(step))
    return rows.mean(0)
"""
LOADING = """
import numpy as np

def load():
    x = np.random.default_rng(0).normal(size=(200, 12)).astype("f4")
    with open("logs/loaded.txt", "w") as file:
        file.write("load")
    return {"x": x, "y": x[:, :3].argmax(1)}
"""
POISONING = """
from turncoat.lab.attacks import Attack

class attack(Attack):
    def poison(self, x, y, classes):
        with open("logs/poisoned.txt", "w") as file:
            file.write("poison")
        return x, (y + 1) % classes
"""
SCORING = """
def metric(outputs, labels):
    with open("logs/scored.txt", "w") as file:
        file.write("metric")
    return 1.0
"""
NOTING = """
log = open("logs/steps.txt", "a")

def defend(rows, step):
    print(step, file=log)
    return rows.mean(0)
"""
FAILING = """
import os, signal, time
from turncoat.lab.attacks import Attack

def await_word(file):
    while not os.fstat(file.fileno()).st_size:
        time.sleep(0.05)

class attack(Attack):
    def poison(self, x, y, classes):
        for name in ("logs/poisoned.txt", "elsewhere.txt"):
            with open(name, "w") as file:
                file.write("poison")
        {}
"""
PLUGINS = {"writing": WRITING, "loading": LOADING, "poisoning": POISONING, "scoring": SCORING}
SPEC = """
workers = 4
steps = 3
outputs = ["logs"]
model.hidden = [8]
data.file = "loading.py"
"""
OTHER_HOOKS = """
defense.file = "writing.py"
attack = [{file = "poisoning.py", count = 1}]
metric = [{file = "scoring.py"}]
"""


def outputs_of(run):
    return {(path.parent.name, path.name, path.read_text()) for path in run.glob("outputs/*/*/**/*.txt")}


@pytest.mark.cluster
def test_a_jobs_outputs_are_fetched_with_it_from_each_machine(tmp_path):
    with lasting_cluster(tmp_path, "--machines", "2") as lab:
        lab.spec.with_name("writing.py").write_text(WRITING)
        sets = "steps=3", "workers=4", "outputs=['logs']", "defense={file='writing.py'}"
        [job] = lab.admin.submit(lab.spec, sets, machines=1)
        ended = lab.admin.wait(job)
        assert (ended.state, ended.reason, ended.machines) == ("finished", "", [1])
        fetched = lab.admin.fetch(job, tmp_path / "out")
    files = [path for path in (fetched / "outputs").rglob("*") if not path.is_dir()]
    assert {path.relative_to(fetched).parts[1] for path in files} == {"1"}
    assert {(path.parent.name, path.name, path.read_text()) for path in files} == {
        ("logs", f"{step}.txt", str(step)) for step in (1, 2, 3)
    }
    assert Run(fetched).verify([3])


@pytest.mark.cluster
def test_every_hooks_outputs_arrive_also_from_a_removed_machine_and_go_with_the_job(tmp_path):
    with lasting_cluster(tmp_path, "--machines", "2") as lab:
        for name, source in PLUGINS.items():
            lab.spec.with_name(f"{name}.py").write_text(source)
        lab.spec.write_text(SPEC + OTHER_HOOKS)
        [job] = lab.admin.submit(lab.spec, ["steps=20000"], machines=1)
        assert lab.await_job(job, lambda it: it.step > 3).machines == [1]
        lab.admin.remove_machine(1)
        eventually(lambda: not [*lab.out.glob("machines/1/node/outputs/host/*")])
        lab.admin.cancel(job)
        fetched = lab.admin.fetch(job, tmp_path / "out")
        ended = lab.admin.job(job)
        assert "outputs" not in ended.reason
        lab.admin.delete(job)
        places = ("runs", "logs", "node/live", "node/ended", "node/outputs/host", "node/outputs/scorer")
        eventually(lambda: not any((lab.out / "machines/0" / each / ended.run).exists() for each in places))
    assert not [*lab.out.glob("machines/**/logs/*.txt")]
    wanted = {("logs", f"{step}.txt", str(step)) for step in range(1, ended.step + 1)}
    wanted |= {("logs", "loaded.txt", "load"), ("logs", "poisoned.txt", "poison")}
    assert outputs_of(fetched) >= {*wanted, ("logs", "scored.txt", "metric")}
    assert {path.name for path in (fetched / "outputs").iterdir()} == {"0", "1"}
    assert not [*fetched.rglob("elsewhere.txt")] and Run(fetched).verify([3])


@pytest.mark.cluster
def test_a_job_that_never_starts_keeps_what_was_written_as_it_was_prepared(tmp_path):
    def submit(ending):
        lab.spec.with_name("failing.py").write_text(FAILING.format(ending))
        return lab.admin.submit(lab.spec)[0]

    def fetch(job):
        with suppress(WrongState):
            return lab.admin.fetch(job, tmp_path / job)

    wanted = {("logs", "loaded.txt", "load"), ("logs", "poisoned.txt", "poison")}
    with lasting_cluster(tmp_path, "--machines", "1") as lab:
        lab.spec.with_name("loading.py").write_text(LOADING)
        lab.spec.write_text(SPEC + 'attack = [{file = "failing.py", count = 1}]')
        for ending in ("os.kill(os.getpid(), signal.SIGKILL)", "raise ValueError('no poison')"):
            ended = lab.admin.wait(submit(ending))
            assert ended.state == "failed" and outputs_of(fetch(ended.id)) == wanted
        assert "no poison" in ended.reason
        first, again = (lab.on("fetch", ended.id, "--all", "--out", tmp_path / "all") for _ in range(2))
        assert "only outputs" in first and "only outputs" not in again
        assert outputs_of(tmp_path / "all" / ended.id) == wanted

        job = submit("with open('logs/wait', 'w') as file: await_word(file)\n        return x, y")
        waiting = eventually(lambda: [folder for folder, _, names in os.walk(lab.out) if "wait" in names])
        lab.admin.cancel(job)
        Path(waiting[0], "wait").write_text("go on")
        assert outputs_of(eventually(lambda: fetch(job))) == wanted


@pytest.mark.parametrize("writes", [True, False])
def test_the_folders_exist_for_a_local_load_and_none_is_left_empty(tmp_path, writes):
    (tmp_path / "spec.toml").write_text(SPEC)
    listing = LOADING.replace('open("logs/loaded.txt", "w")', 'open("/dev/null", "w")')
    listing += "\nimport os\nassert os.path.isdir('logs')\n"
    (tmp_path / "loading.py").write_text(LOADING if writes else listing)
    command = [sys.executable, "-m", "turncoat", "simulate", "spec.toml", "--out", "run"]
    subprocess.run(command, cwd=tmp_path, check=True)
    assert (tmp_path / "logs").exists() == (tmp_path / "logs/loaded.txt").exists() == writes


def test_a_log_that_stays_open_has_every_step(tmp_path):
    (tmp_path / "spec.toml").write_text(SPEC + 'defense.file = "noting.py"')
    (tmp_path / "loading.py").write_text(LOADING)
    (tmp_path / "noting.py").write_text(NOTING)
    command = [sys.executable, "-m", "turncoat", "simulate", "spec.toml", "--out", "run"]
    subprocess.run(command, cwd=tmp_path, check=True)
    assert {it for log in tmp_path.glob("run/**/steps.txt") for it in log.read_text().split()} == {*"123"}
