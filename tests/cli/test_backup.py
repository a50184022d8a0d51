"""A run's backup goes on and verifies. A copy whose files are of different moments is refused."""

import shutil
import signal
import subprocess

import pytest

from tests.support import eventually


@pytest.mark.cluster
def test_a_backup_of_a_stopped_run_goes_on_and_a_torn_one_is_refused(experiment):
    folder, flags = experiment.out.parent, ["--set", "steps=120", "--machines", 3]
    flags += ["--set", "optimizer.worker_momentum=0"]  # so that no resume waits for a replay

    def archive(name, step, how):
        launcher = experiment.launch(*flags)
        experiment.await_step(step)
        launcher.send_signal(how)
        launcher.wait()
        eventually(lambda: not experiment.survivors())
        subprocess.run(
            ["tar", "-cSf", folder / name, "--exclude=*.tmp", "-C", experiment.out, "."], check=True
        )

    def restore(name, *parts):
        for part in parts:
            shutil.rmtree(experiment.out / part, ignore_errors=True)
        experiment.out.mkdir(exist_ok=True)
        subprocess.run(["tar", "-xf", folder / name, "-C", experiment.out, *parts], check=True)

    archive("early", 3, signal.SIGKILL)
    archive("late", len(experiment.lines("steps")) + 5, signal.SIGINT)
    etcds, stores = ([f"./machines/{k}/{name}" for k in range(3)] for name in ("etcd", "store"))
    for earlier in (etcds, stores, ["./machines"]):
        restore("early", *earlier)
        assert "copied while it ran" in experiment.run(*flags, code=2)
        shutil.rmtree(experiment.out)
        restore("late")
    before = experiment.lines("steps")
    experiment.run(*flags)
    assert experiment.lines("steps")[: len(before)] == before
    experiment.turncoat("verify", experiment.out, "--cores", 2)
