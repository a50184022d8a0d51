"""`--track`, against the trackers' real clients, offline."""

import struct
import subprocess
import sys

import pytest
from tensorboardX.proto.event_pb2 import Event

from tests.support import eventually

READ_MLFLOW = """
import mlflow
client = mlflow.MlflowClient()
[run] = client.search_runs([client.get_experiment_by_name("turncoat").experiment_id])
points = sorted((each.step, each.value) for each in client.get_metric_history(run.info.run_id, "train_loss"))
print((run.info.status, run.data.params["workers"], points))
"""


@pytest.fixture(autouse=True)
def offline(monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)
    for name, value in {
        "WANDB_MODE": "offline",
        "WANDB_ERROR_REPORTING": "false",
        "WANDB_CACHE_DIR": str(tmp_path),
        "WANDB_CONFIG_DIR": str(tmp_path),
        "MLFLOW_DISABLE_TELEMETRY": "true",
        "MLFLOW_TRACKING_URI": f"sqlite:///{tmp_path}/mlflow.db",
    }.items():
        monkeypatch.setenv(name, value)


def simulate(experiment, tracker, steps):
    flags = ["--out", experiment.out, "--cores=1", f"--set=steps={steps}", f"--track={tracker}"]
    return experiment.turncoat("simulate", experiment.spec, *flags)


def losses(experiment):
    return [(line["step"], line["train_loss"]) for line in experiment.lines("metrics")]


def tensorboard_losses(folder):
    found = []
    for file in folder.glob("tensorboard/*/events.out.tfevents.*"):
        data = file.read_bytes()
        while len(data) >= 12 and len(data) >= (end := 12 + struct.unpack_from("<Q", data)[0]) + 4:
            event, data = Event.FromString(data[12:end]), data[end + 4 :]
            found += [
                (event.step, it.simple_value) for it in event.summary.value if it.tag == "Loss/train_loss"
            ]
    return found


def wandb_losses(folder):
    """A short .wandb file is a header of 7 bytes, and records that each have another."""
    from wandb.proto.wandb_internal_pb2 import Record

    [file] = folder.glob("wandb/offline-run-*/*.wandb")
    data, found, part, at = file.read_bytes(), [], b"", 7
    while at + 7 <= len(data):
        if (room := -at % 32768) and room < 7:
            at += room
            continue
        _, length, kind = struct.unpack_from("<IHB", data, at)
        part, at = part + data[at + 7 : at + 7 + length], at + 7 + length
        if kind in (1, 4):  # a whole record, or the last part of one
            history, part = Record.FromString(part).history, b""
            values = {it.key or it.nested_key[0]: it.value_json for it in history.item}
            found += [(history.step.num, float(values["train_loss"]))] if values else []
    return found


def test_mlflow_has_each_step_once_after_an_extension(experiment):
    simulate(experiment, "mlflow", 3)
    assert "lacks" not in simulate(experiment, "mlflow", 5)
    read = subprocess.run([sys.executable, "-c", READ_MLFLOW], capture_output=True, text=True, check=True)
    workers = str(experiment.read("summary")["workers"])
    assert read.stdout.splitlines()[-1] == str(("FINISHED", workers, losses(experiment)))


def test_wandb_has_each_step_and_the_run_still_verifies(experiment):
    assert "lacks" not in simulate(experiment, "wandb", 4)
    assert wandb_losses(experiment.out) == losses(experiment)
    experiment.turncoat("verify", experiment.out, "--steps=1")


def test_tensorboard_has_steps_while_the_run_goes_on(experiment):
    flags = ["--out", experiment.out, "--cores=1", "--set=steps=100000", "--track=tensorboard"]
    command = experiment.start("simulate", experiment.spec, *flags)
    eventually(lambda: len(tensorboard_losses(experiment.out)) >= 2)
    assert command.poll() is None
    command.terminate()
    assert command.wait() == 130
    steps, values = zip(*tensorboard_losses(experiment.out), strict=True)
    assert steps == tuple(range(1, len(steps) + 1))
    assert values == pytest.approx([loss for _, loss in losses(experiment)[: len(steps)]], rel=1e-6)


def test_each_cell_of_a_sweep_is_a_run(experiment):
    experiment.add("[sweep]\nseed = [1, 2]")
    flags = ["--out", experiment.out, "--cores=1", "--set=steps=2", "--track=tensorboard"]
    experiment.turncoat("sweep", experiment.spec, *flags)
    assert [step for step, _ in tensorboard_losses(experiment.out)] == [1, 2, 1, 2]


@pytest.mark.parametrize("fault", ["raise RuntimeError('no network')", "import time; time.sleep(9999)"])
def test_a_tracker_that_fails_or_hangs_leaves_the_run_alone(experiment, fault):
    experiment.plant("from turncoat.tracking import order; order.SILENCE_S = 1")
    (experiment.spec.parent.with_name("site") / "wandb.py").write_text(fault)
    assert "wandb lacks some steps" in simulate(experiment, "wandb", 3)
    assert experiment.read("summary")["state"] == "finished"
    eventually(lambda: not experiment.survivors())


def test_a_tracker_that_is_not_installed_is_refused_before_anything_starts(experiment):
    experiment.plant("import sys; sys.modules['mlflow'] = None")
    said = experiment.turncoat("simulate", experiment.spec, "--out", experiment.out, "--track=mlflow", code=2)
    assert "turncoat[mlflow]" in said and not experiment.out.exists()
