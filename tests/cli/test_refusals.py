"""What cannot run is refused with exit code 2 and the field's name, before anything starts."""

import pytest


@pytest.mark.parametrize(
    ("flags", "words"),
    [
        ("--set wokers=8", 'Did you mean "workers"'),
        ("--set defense.name=centred_clip", 'Did you mean "centered_clip"'),
        ("--set defense.iteration=2", 'defense.iteration: is not a known key. Did you mean "iterations"'),
        ("--set data.path=nowhere.npz", "data.path"),
        ("--set workers=900 --set model.hidden=[8192,8192,8192]", "GiB of memory"),
        ("--set steps=10000000 --set storage.inputs_every=1 --set model.hidden=[2048,2048]", "GiB of disk"),
        ("--machines 0", "--machines: accepts 1 to 8"),
        ("--machines 2 --cores 1", "--cores"),
        ("--set fault=[{action='kill',target='keeper',step=1,machine=3}]", "fault.0.machine"),
    ],
)
def test_a_run_that_cannot_work_is_refused_and_leaves_no_folder(experiment, flags, words):
    printed = experiment.run(*flags.split(), code=2)
    assert words in printed
    assert "Traceback" not in printed, printed
    assert not experiment.out.exists()


@pytest.fixture
def old_etcd(tmp_path, monkeypatch):
    (tmp_path / "etcd").write_text("#!/bin/sh\necho etcd Version: 3.3.25\n")
    (tmp_path / "etcd").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")


def test_an_etcd_without_learners_is_refused(old_etcd, experiment):
    assert "is etcd 3.3. Put etcd 3.4 or later" in experiment.run(code=2)
    assert "is etcd 3.3" in experiment.turncoat("up", "--cluster", experiment.out, code=2)
    assert not experiment.out.exists()


def test_files_of_the_user_that_a_run_would_replace_are_kept(experiment):
    (experiment.out / "keys").mkdir(parents=True)
    (experiment.out / "keys" / "mine").write_text("kept")
    assert "--out" in experiment.run(code=2)
    assert (experiment.out / "keys" / "mine").read_text() == "kept"


@pytest.mark.parametrize("command", ["status", "verify"])
def test_a_folder_without_a_run_is_named(experiment, command):
    assert "is not the folder of a run" in experiment.turncoat(command, experiment.spec.parent, code=2)


def test_verify_refuses_steps_that_make_no_sense_and_run_refuses_a_simulation(experiment):
    experiment.simulated_hash()
    experiment.out = experiment.out.with_name("simulated")
    for steps in ("0", "5-3", "1,x", "21"):
        assert "steps" in experiment.turncoat("verify", experiment.out, "--steps", steps, code=2)
    assert "simulated" in experiment.run(code=2)
