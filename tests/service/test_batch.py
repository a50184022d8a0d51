"""`turncoat sweep`, with real simulations."""

import json
import signal
import subprocess

import numpy as np
import pytest

from tests.command import COMMAND
from tests.support import eventually
from turncoat.report.contents import gather
from turncoat.simulate import batch
from turncoat.spec import Spec, SpecError
from turncoat.spec.sweep import load_sweep
from turncoat.system.files import lock_folder
from turncoat.training.checked_task import CheckedTask

FAILS_LATE = """
import torch
from torch import nn

class Model(nn.Linear):
    def forward(self, x):
        if self.bias.abs().max() > 1e3:
            raise RuntimeError("the researcher's own bug")
        return super().forward(x)

def build(shape, classes):
    return Model(shape[0], classes)
"""


def sweep(experiment, *flags, code=0):
    return experiment.turncoat(
        "sweep", experiment.spec, "--out", experiment.out, "--cores", 2, *flags, code=code
    )


def summaries(experiment):
    return {path: json.loads(path.read_text()) for path in experiment.out.glob("runs/*/summary.json")}


def test_a_cell_has_the_bits_of_its_own_simulation_and_a_longer_sweep_runs_only_what_is_new(experiment):
    alone = experiment.simulated_hash("--set", "seed=2")
    experiment.add("[sweep]\nseed = [1, 2]\n")
    assert str(experiment.out / "report.html") in sweep(experiment)
    before = {path: path.stat().st_mtime_ns for path in summaries(experiment)}
    hashes = {summary["name"]: summary["model_hash"] for summary in summaries(experiment).values()}
    assert hashes["experiment: seed=2"] == alone != hashes["experiment: seed=1"]

    sweep(experiment, "--set", "sweep.seed=[1, 2, 3]", "--export")
    assert len(summaries(experiment)) == 3
    assert before == {path: path.stat().st_mtime_ns for path in before}
    assert "3 seeds" in (experiment.out / "report.html").read_text()
    assert (experiment.out / "export" / "table.csv").exists()


def test_one_bad_cell_refuses_the_sweep_before_anything_starts(experiment):
    experiment.add('[sweep]\ndefense = ["mean", "medain"]\n')
    said = sweep(experiment, code=2)
    assert 'Did you mean "median"' in said and "defense=medain" in said
    assert not experiment.out.exists()


@pytest.mark.parametrize(
    ("axis", "words"),
    [
        ('optimizer.schedule = ["cosine", "cosin"]', "optimizer.schedule"),
        ('data.path = ["blobs.npz", "absent.npz"]', "absent.npz"),
        (
            'attack = "backdoor"\n"attack.0.count" = 1\n"attack.0.target" = [9, 0]',
            "target accepts the classes",
        ),
    ],
)
def test_a_dry_run_refuses_a_bad_cell_in_the_words_of_the_real_one(experiment, axis, words):
    experiment.add(f"[sweep]\n{axis}\n")
    said = sweep(experiment, "--dry-run", code=2)
    assert words in said and said == sweep(experiment, code=2)


def test_a_dry_run_refuses_a_trigger_that_is_no_token(experiment):
    tokens = np.arange(1600).reshape(200, 8) % 5
    x, y = tokens[:, :-1], tokens[:, 1:]
    arrays = {"x_train": x, "y_train": y, "x_test": x, "y_test": y}
    np.savez(experiment.spec.with_name("blobs.npz"), **arrays)
    experiment.add('[[attack]]\nname = "backdoor"\ncount = 1\n[sweep]\nattack.0.value = [2.5, 2]\n')
    said = sweep(experiment, "--dry-run", "--set", 'model={name="transformer"}', code=2)
    assert "value accepts the tokens 0 to 4, not 2.5" in said


def test_a_dry_run_refuses_a_folder_that_the_real_one_could_not_use(experiment):
    with lock_folder(experiment.spec.parent):
        experiment.out = experiment.spec.parent
        assert "in use" in sweep(experiment, "--dry-run", code=2)
    experiment.out = experiment.spec / "below"
    assert f"{experiment.spec} is a file" in sweep(experiment, "--dry-run", code=2)


FINE_TUNED = """
import pathlib, torch

def build(shape, classes):
    model = torch.nn.Linear(shape[0], classes)
    pathlib.Path(__file__).with_name("base.bin").read_bytes()
    model.register_buffer("frozen", torch.randn(5_000_000))
    return model
"""


def test_the_disk_that_a_sweep_needs_counts_frozen_weights_and_their_files(experiment):
    base = experiment.spec.parent
    (base / "net.py").write_text(FINE_TUNED), (base / "base.bin").write_bytes(bytes(30_000_000))
    experiment.add("[sweep]\nseed = [1, 2]\n")
    cells = load_sweep(experiment.spec, ["model={file='net.py'}"])
    assert 70e6 < batch.check_sweep(cells, base, experiment.out).kept_bytes < 75e6


def test_fewer_cells_run_at_once_on_a_small_disk_and_a_sweep_that_cannot_fit_is_refused(
    tmp_path, monkeypatch
):
    task = CheckedTask(100_000, None, 50_000_000, 0)
    cells = [(Spec(workers=8, steps=1000, seed=seed), task) for seed in range(40)]
    for free, at_once in ((10e9, 8), (2e9, 2)):
        monkeypatch.setattr(batch, "free_disk_bytes", lambda _, free=free: free)
        needs = batch._within_disk(cells, 8, tmp_path)
        assert (needs.at_once, round(needs.kept_bytes / 1e9, 1)) == (
            at_once,
            1.1,
        ) and needs.most_bytes <= free
    monkeypatch.setattr(batch, "free_disk_bytes", lambda _: 1e9)
    with pytest.raises(SpecError, match=r"40 new cells need 1\.5 GB of disk, and .* has 1\.0 GB"):
        batch._within_disk(cells, 8, tmp_path)


def test_a_dry_run_lists_the_cells_and_writes_nothing(experiment):
    experiment.add("[sweep]\nseed = [1, 2]\n")
    disk, *lines = sweep(experiment, "--dry-run").splitlines()
    assert disk.startswith("The new cells leave about")
    names = [line.split(" ", 1)[1] for line in lines]
    assert names == ["experiment: seed=1", "experiment: seed=2"]
    assert not experiment.out.exists()


def test_a_failing_cell_harms_no_other(experiment):
    experiment.spec.with_name("model.py").write_text(FAILS_LATE)
    experiment.add("[sweep]\noptimizer.rate = [1e6, 0.1]\n")
    said = sweep(experiment, "--set", 'model={file="model.py"}', code=1)
    assert "the researcher's own bug" in said and "1 of 2 cells have no result" in said
    assert sorted(summary["state"] for summary in summaries(experiment).values()) == ["failed", "finished"]
    assert "1 failed" in (experiment.out / "report.html").read_text()


def test_an_interrupted_sweep_resumes_and_its_cells_share_their_data_on_disk(experiment):
    random = np.random.default_rng(0)
    x, y = random.normal(size=(20_000, 20)).astype(np.float32), random.integers(4, size=20_000)
    np.savez(experiment.spec.with_name("blobs.npz"), x_train=x, y_train=y, x_test=x[:100], y_test=y[:100])
    experiment.add("[sweep]\nsteps = 300\nseed = [1, 2]\n")
    with subprocess.Popen(
        [*COMMAND, "sweep", experiment.spec, "--out", experiment.out, "--cores", "1"]
    ) as first:
        eventually(lambda: any(path.stat().st_size for path in experiment.out.glob("runs/*/steps.jsonl")))
        first.send_signal(signal.SIGTERM)
        assert first.wait() == 130
    assert len(summaries(experiment)) < 2
    [grid] = gather([experiment.out]).grids
    [cell] = grid.groups.values()  # a run that has not begun is in the same cell as one that has
    assert sorted(run.spec.seed for run in cell.runs) == [1, 2]

    sweep(experiment)
    assert [summary["steps"] for summary in summaries(experiment).values()] == [300, 300]
    one, other = experiment.out.glob("runs/*/bundle/arrays/train_x.npy")
    assert one.samefile(other)
    for path in summaries(experiment):
        experiment.turncoat("verify", path.parent, "--steps", 300, "--cores", 2)
