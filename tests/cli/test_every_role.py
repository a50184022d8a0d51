"""One process of every role is killed, or paused for good, in turn. The run finishes all the same.

Roles are read from the tree of processes, so one that is added later is struck too.
"""

import json
import random
import re
import signal
from contextlib import suppress

import psutil
import pytest

from tests.service.lasting import lasting_cluster
from tests.support import PATIENCE_S, eventually
from turncoat.system.family import is_paused
from turncoat.system.stopwatch import Stopwatch

SEED, STEPS = 1, 220
MODEL = """
import torch

class Own(torch.nn.Linear):  # a stock layer would need no repeaters
    def forward(self, x):
        return super().forward(x.tanh())

def build(shape, classes):
    return Own(shape[0], classes)
"""
DEFENSE = """
import os, time

def defend(norms):
    time.sleep(0.2 * os.path.exists({flag!r}))  # so that the run outlasts the faults
    return norms / norms.sum()
"""
PROGRAM = re.compile(r"turncoat-starter|turncoat\.[\w.]+( import \w+)?")
EVERYWHERE = {"turncoat-starter", "server import serve", "clean_process import serve"}
OF_A_RUN = EVERYWHERE | {"host", "keeper", "etcd", "fork_server_main", "worker", "referee", "repeater"}
OF_A_JOB = OF_A_RUN | {"node", "relay", "watch"}

faults = pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])


def with_plugins(experiment, flag):
    flag.touch()
    experiment.spec.with_name("model.py").write_text(MODEL)
    experiment.spec.with_name("defense.py").write_text(DEFENSE.format(flag=str(flag)))
    spec = re.sub(r"hidden = \[[^]]*\]", 'file = "model.py"', experiment.spec.read_text())
    experiment.spec.write_text(re.sub(r"steps = \d+", f"steps = {STEPS}\nevaluate_every = 4", spec))
    experiment.add('[defense]\nfile = "defense.py"')


def by_role(experiment):
    """A role is a process's program or listed role, after those of its ancestors."""
    listed = {}
    for path in experiment.out.glob("processes.json"):
        with suppress(OSError):
            listed |= {entry["pid"]: entry["role"] for entry in json.loads(path.read_text())}
    living, roles = {process.pid: process for process in experiment.survivors()}, {}
    for pid in listed.keys() - living.keys():  # etcd has an environment of its own
        with suppress(psutil.NoSuchProcess):
            if (process := psutil.Process(pid)).ppid() in living:
                living[pid] = process

    def role_of(process):
        program = PROGRAM.search(" ".join(process.cmdline()))
        is_named = process.name() == "repeater" or not program
        own = listed.get(process.pid) or (process.name() if is_named else program[0].rpartition(".")[2])
        return (*role_of(momentum), own) if (momentum := living.get(process.ppid())) else (own,)

    for process in living.values():
        with suppress(psutil.NoSuchProcess):
            if process.status() != psutil.STATUS_STOPPED:
                roles.setdefault(role_of(process), []).append(process)
    return roles


def is_on(machines, process):
    with suppress(psutil.NoSuchProcess):
        words = {word for each in (process, *process.parents()) for word in each.cmdline()}
        return any(f"--machine={machine}" in words for machine in machines)


def strike_all(experiment, fault, step, may_strike, known):
    """Children go before their momenta. After each fault, more steps must commit than were under way."""
    chance, struck = random.Random(SEED), set()

    def left():
        roles = {role: [*filter(may_strike, found)] for role, found in by_role(experiment).items()}
        return {role: found for role, found in roles.items() if found and role not in struck}

    def are_all_struck():
        return known <= {role[-1] for role in struck}

    eventually(lambda: step() > 4)
    while (roles := eventually(lambda: left() or are_all_struck())) is not True:
        struck.add(role := max(sorted(roles), key=lambda role: (len(role), chance.random())))
        print("striking", *role, "at step", before := step(), flush=True)
        with suppress(psutil.NoSuchProcess):
            chance.choice(roles[role]).send_signal(fault)
        eventually(lambda: step() >= before + 3)
    assert step() < STEPS


@pytest.mark.cluster
@faults
@pytest.mark.parametrize("command", ["run", "simulate"])
def test_a_local_run_finishes(experiment, flag, command, fault):
    with_plugins(experiment, flag)
    flags = ["--cores=2"] * (command == "simulate")
    launcher = experiment.start(command, experiment.spec, "--out", experiment.out, *flags)

    def step():
        assert launcher.poll() is None, experiment.logs()
        return len(experiment.lines("steps"))

    def may_strike(process):
        return process.pid != launcher.pid and not is_on([1, 2], process)  # a majority of the keepers

    strike_all(experiment, fault, step, may_strike, OF_A_RUN if command == "run" else EVERYWHERE)
    flag.unlink()
    assert launcher.wait(PATIENCE_S) == 0, experiment.logs()
    assert experiment.read("summary")["state"] == "finished"
    assert not any(line["convicted"] for line in experiment.lines("metrics"))
    eventually(lambda: not experiment.survivors())
    experiment.turncoat("verify", experiment.out)


@pytest.mark.cluster
@faults
def test_a_job_finishes(tmp_path, flag, fault):
    """All faults strike the scheduler's machine, since a cluster can spare only one.

    But for the defense's process, which only two machines have.
    """

    def may_strike(process):
        with suppress(psutil.NoSuchProcess):
            return "server import serve" in " ".join(process.cmdline()) or is_on([machine], process)

    with lasting_cluster(tmp_path, "--machines", 3) as cluster:
        with_plugins(cluster, flag)
        admin, machine = cluster.admin, cluster.scheduler()
        [job] = admin.submit(cluster.spec, ["exchange.late=drop"], machines=3)
        try:
            strike_all(cluster, fault, lambda: admin.job(job).step, may_strike, OF_A_JOB)
            flag.unlink()
            cluster.await_job(job, lambda now: now.state == "finished")
            cluster.on("fetch", job, "--out", tmp_path / "fetched")
        finally:
            for process in cluster.survivors():
                with suppress(psutil.NoSuchProcess):
                    process.resume()
    cluster.turncoat("verify", tmp_path / "fetched")


@pytest.mark.cluster
def test_a_model_that_opens_files_outlives_a_pause_of_its_fork_server(experiment):
    """That process answers the calls to files of all its forks."""
    opens = "torch.nn.modules.module.register_module_forward_hook(lambda *_: open('/dev/null').close())"
    experiment.spec.with_name("model.py").write_text(MODEL + opens)
    experiment.machines = None
    experiment.launch("--set=model={file='model.py'}", "--set=steps=20000", "--set=exchange.late=wait")
    experiment.await_step(2)
    fork_server = eventually(lambda: experiment.listed(role="worker"))[0].parent()
    fork_server.suspend()
    paused = Stopwatch()  # which leaves out any time in which the whole computer stands still
    eventually(lambda: paused.read() > 1 and not is_paused(fork_server.pid))
    assert paused.read() < 10
    experiment.await_step(len(experiment.lines("steps")) + 100)
