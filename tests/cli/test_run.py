"""`turncoat run` from start to end, through every way of stopping it."""

import os
import shutil
import signal
import socket
import tomllib
from contextlib import ExitStack
from pathlib import Path

import pytest

from tests.support import assert_no_traceback, eventually

pytestmark = pytest.mark.cluster

WAIT = ("--set", "exchange.late=wait")
ENDLESS = ("--set", "steps=100000")
SIGN_FLIP = '[[attack]]\nname = "sign_flip"\nids = [2, 5]\nfrom_step = 6\n'

# Holds the run at a step until the test has done something to it, however fast the computer is.
GATE = '[[fault]]\naction = "pause"\ntarget = "worker"\nworker = 0\nstep = {step}\nseconds = 3600\n'


def steps_of(experiment):
    return [line["step"] for line in experiment.lines("steps")]


@pytest.mark.quick
def test_a_run_trains_convicts_the_attackers_verifies_and_leaves_nothing(experiment):
    experiment.add(SIGN_FLIP.replace("from_step = 6", "from_step = 3"))
    shared_memory = set(Path("/dev/shm").glob("*turncoat*"))
    printed = experiment.run()

    summary = experiment.read("summary")
    assert (summary["state"], summary["steps"], summary["attackers"]) == ("finished", 20, [2, 5])
    assert sorted(conviction["worker"] for conviction in summary["convicted"]) == [2, 5]
    assert summary["accuracy"] > 0.9
    assert summary["model_hash"] == experiment.lines("steps")[-1]["model_hash"]
    assert summary["model_hash"] in printed
    assert steps_of(experiment) == list(range(1, 21))
    assert experiment.status() == {"state": "finished", "step": 20, "reason": ""}
    assert experiment.survivors() == experiment.read("processes") == []
    assert set(Path("/dev/shm").glob("*turncoat*")) == shared_memory

    experiment.turncoat("verify", experiment.out, "--steps", "1,3-5,20", "--cores", 2)
    experiment.run()
    assert experiment.read("summary") == summary


@pytest.mark.parametrize("machines", [1, 3, 5])
def test_any_cluster_gives_the_bits_of_a_simulation(experiment, machines):
    experiment.add(SIGN_FLIP)
    experiment.run(*WAIT, "--machines", machines)
    assert experiment.read("summary")["model_hash"] == experiment.simulated_hash(*WAIT)


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL], ids=["ctrl-c", "killed"])
@pytest.mark.usefixtures("any_hosts")
def test_a_stopped_run_leaves_nothing_and_resumes_elsewhere_on_other_ports(experiment, number):
    experiment.add(GATE.format(step=8))
    launcher = experiment.launch(*WAIT)
    held_at = experiment.await_stall()
    assert held_at in (6, 7)  # step 7's audits overlap the send of step 8, and may need that worker
    before = experiment.lines("steps")
    launcher.send_signal(number)
    assert launcher.wait() == (130 if number == signal.SIGINT else -number)
    eventually(lambda: not experiment.survivors())
    assert (experiment.status()["state"], experiment.status()["step"]) == ("stopped", held_at)

    experiment.out = experiment.out.rename(experiment.out.with_name("moved"))
    first_port = tomllib.loads((experiment.out / "cluster.toml").read_text())["machine"][0]["port"]
    with ExitStack() as taken:
        for port in range(first_port, first_port + 5):
            taken.enter_context(socket.create_server(("127.0.0.1", port)))
        experiment.run(*WAIT)
    assert experiment.lines("steps")[:held_at] == before
    assert steps_of(experiment) == list(range(1, 21))
    assert experiment.read("summary")["model_hash"] == experiment.simulated_hash(*WAIT)


@pytest.mark.usefixtures("any_hosts")
def test_ctrl_c_pressed_again_and_again_leaves_nothing_and_loses_nothing(experiment, capfd):
    experiment.add(GATE.format(step=8))
    launcher = experiment.launch(*WAIT)
    experiment.await_stall()
    before = experiment.lines("steps")
    eventually(lambda: launcher.send_signal(signal.SIGINT) or launcher.poll() is not None)
    assert launcher.returncode == 130
    assert_no_traceback(capfd.readouterr().err)
    eventually(lambda: not experiment.survivors())
    assert experiment.status()["state"] == "stopped"

    experiment.run(*WAIT)
    assert experiment.lines("steps")[: len(before)] == before
    assert experiment.read("summary")["model_hash"] == experiment.simulated_hash(*WAIT)
    experiment.turncoat("verify", experiment.out, "--cores", 2)


@pytest.mark.quick
def test_a_live_run_lists_its_processes_restarts_them_and_refuses_company(experiment):
    launcher = experiment.launch(*ENDLESS)
    experiment.await_step(2)
    expected = {"host": 4, "keeper": 3, "etcd": 3, "worker": 8}
    eventually(lambda: {role: len(experiment.listed(role=role)) for role in expected} == expected)
    eventually(lambda: len(experiment.listed(role="host", leader=True)) == 1)
    apart = [process for process in experiment.listed() if os.getsid(process.pid) != os.getsid(launcher.pid)]
    assert set(apart) == set(experiment.listed(role="etcd"))
    assert "in use" in experiment.run(*ENDLESS, code=2)

    for whom in ({"role": "host", "machine": 1}, {"role": "keeper", "machine": 2}, {"worker": 3}):
        (victim,) = eventually(lambda whom=whom: experiment.listed(**whom))
        victim.kill()
        eventually(lambda whom=whom, victim=victim: experiment.listed(**whom) not in ([], [victim]))
    experiment.await_step(len(steps_of(experiment)) + 5)

    launcher.terminate()
    assert launcher.wait() == 130
    assert experiment.survivors() == []
    assert experiment.read("summary")["state"] == "stopped"
    assert "steps: is 20" in experiment.run(code=2)
    assert "--machines" in experiment.run(*ENDLESS, "--machines", 3, code=2)


@pytest.mark.quick
@pytest.mark.usefixtures("any_hosts")
def test_status_names_a_ledger_without_a_quorum_and_the_run_goes_on_by_itself(experiment):
    experiment.launch(*ENDLESS)
    experiment.await_step(2)
    paused = eventually(lambda: experiment.listed(role="etcd"))[:2]
    for process in paused:
        process.suspend()
    eventually(lambda: "ledger" in (found := experiment.status())["reason"] and found["state"] == "stalled")
    stalled_at = experiment.status()["step"]
    for process in paused:
        process.resume()
    experiment.await_step(stalled_at + 5)
    eventually(lambda: experiment.status()["state"] == "running")
    assert "stalled" in [event["state"] for event in experiment.lines("events")]


def test_a_machine_whose_folder_is_deleted_comes_back(experiment):
    experiment.add(GATE.format(step=8))
    launcher = experiment.launch(*WAIT)
    experiment.await_stall()
    (gate,) = experiment.listed(worker=0)
    machine = next(k for k in (1, 2) if gate not in experiment.listed(machine=k))
    (host,) = experiment.listed(role="host", machine=machine)
    shutil.rmtree(experiment.out / "machines" / str(machine), ignore_errors=True)
    eventually(lambda: not host.is_running())
    if gate.is_running():
        gate.resume()
    assert launcher.wait() == 0, experiment.logs()
    assert experiment.read("summary")["model_hash"] == experiment.simulated_hash(*WAIT)
    experiment.turncoat("verify", experiment.out, "--cores", 2)
