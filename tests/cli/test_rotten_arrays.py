"""A run's folder has one original of its data. Nothing trains on it, or copies it, once it has rotted."""

import os
import signal

import pytest

from tests.cli.test_run import ENDLESS
from tests.support import eventually


def flip_last_row(experiment, name="arrays/train_x.npy"):
    path = experiment.out / "bundle" / name
    sound = path.read_bytes()
    path.write_bytes(sound[:-4] + bytes([sound[-4] ^ 1]) + sound[-3:])
    return path, sound


def use_tokens(experiment):
    experiment.spec.with_name("t.bin").write_bytes(20 * bytes(experiment.out))  # which no other run shares
    experiment.spec.write_text(
        'workers = 8\nsteps = 1\nmodel = {name = "transformer", width = 8, layers = 1}\n'
        'data = {name = "tokens", path = "t.bin", dtype = "uint8", context = 8}'
    )


@pytest.mark.cluster
@pytest.mark.parametrize("command", ["run", "simulate"])
def test_a_resume_on_rotten_data_is_refused_until_the_file_is_restored(experiment, command):
    def go(steps, code=0):
        flags = "--out", experiment.out, "--set", f"steps={steps}"
        return experiment.turncoat(command, experiment.spec, *flags, code=code)

    go(2)
    (experiment.spec.parent / "blobs.npz").unlink()  # with which it could be compared
    path, sound = flip_last_row(experiment)
    go(2)  # which trains no more
    assert "train_x.npy has changed" in go(4, code=2)
    path.write_bytes(sound)
    go(4)


def test_rotten_frozen_weights_reach_neither_an_extension_nor_a_branch(experiment):
    experiment.turncoat("simulate", experiment.spec, "--out", experiment.out, "--set", "steps=2")
    path, _ = flip_last_row(experiment, "fixed_tensors.safetensors")
    for where in ([experiment.out], [experiment.out.with_name("branch"), "--from", f"{experiment.out}@2"]):
        said = experiment.turncoat("simulate", experiment.spec, "--set", "steps=4", "--out", *where, code=2)
        assert f"{path.name} has changed" in said


@pytest.mark.cluster
def test_a_host_does_not_start_again_on_rotten_data(experiment):
    experiment.launch(*ENDLESS, "--machines", 1)
    experiment.await_step(1)
    path, sound = flip_last_row(experiment)
    [host] = eventually(lambda: experiment.listed(role="host"))
    os.kill(host.pid, signal.SIGKILL)
    eventually(lambda: "train_x.npy has changed" in experiment.status()["reason"])
    assert [copy.read_bytes() for copy in experiment.out.glob(f"machines/**/{path.name}")] == [sound]
    step = len(experiment.lines("steps"))
    path.write_bytes(sound)
    experiment.await_step(step + 3)


@pytest.mark.cluster
def test_tokens_that_rot_during_a_run_stall_it_and_convict_nobody(experiment):
    use_tokens(experiment)
    experiment.launch(*ENDLESS, "--machines", 1)
    experiment.await_step(1)
    path, sound = flip_last_row(experiment)
    eventually(lambda: "train_x.npy has changed" in experiment.status()["reason"])
    step = len(experiment.lines("steps"))
    path.write_bytes(sound)
    eventually(lambda: len(experiment.lines("metrics")) > step + 3)
    assert not any(line["convicted"] for line in experiment.lines("metrics"))


def test_a_simulation_names_tokens_that_rot(experiment):
    use_tokens(experiment)
    command = experiment.start("simulate", experiment.spec, "--out", experiment.out, *ENDLESS, "--cores=1")
    experiment.await_step(1)
    path, sound = flip_last_row(experiment)
    eventually(lambda: command.poll() is not None)
    summary = experiment.read("summary")
    assert "train_x.npy has changed" in summary["reason"] and "signal 9" not in summary["reason"]
    path.write_bytes(sound)
    experiment.start("simulate", experiment.spec, "--out", experiment.out, *ENDLESS, "--cores=1")
    experiment.await_step(summary["steps"] + 3)
