"""Whole runs whose inputs come from device processes."""

import json
import signal

import pytest

from tests.device.devices import DEVICES
from tests.service.lasting import lasting_cluster
from tests.support import eventually
from turncoat.system.gpus import CHOSEN, gpu_names

EXACT = "--set=exchange.late=wait", "--set=audit.expel=false", "--set=workers=12"
ATTACKS = "".join(f'[[attack]]\nname = "{name}"\ncount = 1\n' for name in ("alie", "sign_flip", "label_flip"))
HANGS_ONCE = """
import os, sys, time

if "turncoat.device.supervisor" in sys.orig_argv:
    from turncoat.device.lane import Lane
    from turncoat.system import hangs

    def begin(*arguments, usual=Lane.begin):
        try:
            os.remove({order!r})
        except FileNotFoundError:
            return usual(*arguments)
        time.sleep(1000)

    Lane.begin, hangs.sleep_limit_s = begin, lambda: 2.0
"""
KEEPS_CRASHING = """
import os, sys

if "turncoat.device.supervisor" in sys.orig_argv:
    from turncoat.device.server import DeviceServer

    def begin(self, connection, ask, usual=DeviceServer._begin):
        if (ask.wants == "logits") == {scores} and os.path.exists({steps!r}) and os.path.getsize({steps!r}):
            os._exit(7)
        return usual(self, connection, ask)

    DeviceServer._begin = begin
"""


@pytest.mark.parametrize("scores", [False, True])
def test_a_simulation_whose_device_keeps_crashing_fails_with_that_reason(experiment, scores):
    experiment.add('[compute]\ndevice = "cpu-process"\n')
    experiment.plant(KEEPS_CRASHING.format(scores=scores, steps=str(experiment.out / "steps.jsonl")))
    experiment.turncoat("simulate", experiment.spec, "--out", experiment.out, "--cores", 2, code=1)
    summary = experiment.read("summary")
    assert summary["state"] == "failed" and "the device process ended with code 7" in summary["reason"]


@pytest.mark.cluster
@pytest.mark.parametrize("device", DEVICES)
def test_a_run_whose_device_processes_fail_has_the_bits_of_a_simulation(experiment, tmp_path, device):
    experiment.add(f'[compute]\ndevice = "{device}"\n{ATTACKS}')
    experiment.plant(HANGS_ONCE.format(order=str(order := tmp_path / "hang")))
    experiment.machines = None
    launcher = experiment.launch(*EXACT, "--set=steps=1000000")

    def go_on():
        experiment.await_step(len(experiment.lines("steps")) + 20)
        eventually(lambda: len(experiment.listed(role="device")) == 2)
        return experiment.listed(role="device")

    experiment.await_step(1)
    for index, ending in (0, signal.SIGKILL), (1, signal.SIGKILL), (0, signal.SIGSTOP):
        (victim := go_on()[index]).send_signal(ending)
        eventually(lambda victim=victim: not victim.is_running())
    before = go_on()
    order.touch()
    eventually(lambda: not all(each.is_running() for each in before))
    go_on()[0].parent().kill()
    eventually(lambda: not experiment.listed(role="device"))
    eventually(lambda: experiment.listed(role="device"))
    go_on()
    launcher.terminate()
    launcher.wait()

    summary = experiment.read("summary")
    assert experiment.survivors() == [] and summary["convicted"] and summary["honest_convicted"] == []
    assert summary["model_hash"] == experiment.simulated_hash(*EXACT, f"--set=steps={summary['steps']}")
    experiment.turncoat("verify", experiment.out, "--cores", 2, "--steps", "1-30")
    if device == "cuda":
        assert "NVIDIA" in json.loads((experiment.out / "bundle/manifest.json").read_text())["made_with"]
        experiment._environment[CHOSEN] = ""
        said = experiment.turncoat("verify", experiment.out, "--steps", "1", code=3)
        assert "cannot reproduce" in said.lower() and "no NVIDIA GPU" in said


@pytest.mark.cluster
@pytest.mark.parametrize("device", DEVICES)
def test_jobs_run_on_the_machine_that_has_their_device(tmp_path, device):
    with lasting_cluster(tmp_path, "--machines", 3) as cluster:
        flags = f"--set=compute.device={device}", "--set=defense.name=fltrust"
        jobs = [
            cluster.on("submit", cluster.spec, *flags, f"--set=seed={seed}").split()[-1]
            for seed in range(1 + (device == "cuda"))
        ]
        views = [cluster.admin.wait(job) for job in jobs]
        assert all(view.state == "finished" for view in views), views
        cluster.on("fetch", jobs[0], "--out", tmp_path / "fetched")
        cluster.turncoat("verify", tmp_path / "fetched", "--cores", 2, "--steps", "1-10")
        if device == "cuda":
            assert [view.machines for view in views] == [[0], [0]] and views[1].started >= views[0].ended
        elif not gpu_names():
            assert "needs a keeper with `gpus`" in cluster.on(
                "submit", cluster.spec, "--set=compute.device=cuda", code=2
            )
