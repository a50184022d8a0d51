"""A host's copy of the bundle is checked as it starts, and may rot at any time after that."""

import shutil
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from tests.lab.small_runs import simulated, small_spec, verdict
from tests.training.bundles import clouds, make_task, new_input
from turncoat.ledger.files.history import FolderHistory
from turncoat.protocol.manifest import read_manifest
from turncoat.results.files import read_metrics
from turncoat.results.score import Scorer
from turncoat.simulate.command import simulate
from turncoat.training.data import checked_rows
from turncoat.training.precedent import READING_FILE
from turncoat.training.task import Task


def spoil(path):
    with path.open("r+b") as file:
        start = path.stat().st_size // 4
        file.seek(start)
        file.write(bytes(path.stat().st_size - start))


def test_a_lasting_task_gives_the_same_inputs_after_its_data_has_rotted(tmp_path, monkeypatch):
    monkeypatch.setattr(checked_rows, "free_memory_bytes", lambda: 1 << 30)
    model = make_task(tmp_path).initial_model
    task = Task(tmp_path)
    before = [new_input(task, model, 1, worker) for worker in range(5)]
    for name in ("train_x", "train_y", "order"):
        spoil(tmp_path / "arrays" / f"{name}.npy")
    assert np.array_equal(before, [new_input(task, model, 1, worker) for worker in range(5)])


def test_a_scorers_task_gives_the_same_scores_after_its_data_has_rotted(tmp_path):
    task = make_task(tmp_path)
    before = task.evaluate(task.initial_model)
    spoil(tmp_path / "arrays/test_x.npy")
    assert task.evaluate(task.initial_model) == before


@pytest.mark.parametrize("free_bytes", [0, 100_000], ids=["nothing is held", "the labels are held"])
@pytest.mark.parametrize("dtype", [np.float32, np.uint8])
def test_data_that_is_too_large_to_hold_gives_the_same_bits(tmp_path, monkeypatch, free_bytes, dtype):
    def poison(worker, x, y, classes):
        return (x / 3, classes - 1 - y) if worker == 2 else None

    x, y = clouds().values()
    np.savez(tmp_path / "own.npz", x=(20 * abs(x)).astype(dtype), y=y)
    held = make_task(tmp_path, poison, data={"name": "arrays", "path": "own.npz"})
    held.probe()
    monkeypatch.setattr(checked_rows, "free_memory_bytes", lambda: free_bytes)
    checked, model = Task(tmp_path), held.initial_model
    for step, worker in np.ndindex(8, 5):
        assert np.array_equal(*(new_input(task, model, step + 1, worker) for task in (held, checked)))
    assert np.array_equal(*(task.root_gradient(model, 1, 1000) for task in (held, checked)))


FORKS_A_WORKER = """
import os, sys
from pathlib import Path
from tests.host.test_rotting_bundle import Task, checked_rows, new_input, spoil

checked_rows.free_memory_bytes = int
task = Task(bundle := Path(sys.argv[1]))
task.probe()
spoil(bundle / "arrays/train_x.npy")
if os.fork():
    os.wait()
else:
    try:
        new_input(task, task.initial_model, 1, 0)
    finally:
        print("an answer")
"""


def test_rot_in_data_that_is_too_large_to_hold_ends_the_fork_server_before_any_answer(tmp_path):
    make_task(tmp_path)
    command = [sys.executable, "-c", FORKS_A_WORKER, tmp_path]
    ran = subprocess.run(command, capture_output=True, text=True, cwd=Path(__file__).parents[2], check=False)
    assert (ran.returncode, ran.stdout) == (-signal.SIGKILL, "")
    assert "train_x.npy has changed" in ran.stderr


@pytest.fixture(scope="module")
def finished(tmp_path_factory):
    attack = [{"name": "label_flip", "via": "data", "count": 1}]
    return simulated(tmp_path_factory.mktemp("finished"), workers=4, steps=2, attack=attack)[0]


OF_STRIKES = "arrays/changed_rows.npy", "arrays/changed_shards.npy"  # which only a scorer reads


def flip(path):
    data = bytearray(path.read_bytes())
    data[-3] ^= 1
    path.write_bytes(data)


@pytest.mark.parametrize("free_bytes", [0, 1 << 30])
def test_a_task_uses_no_file_that_has_rotted_before_it_is_read(finished, tmp_path, monkeypatch, free_bytes):
    monkeypatch.setattr(checked_rows, "free_memory_bytes", lambda: free_bytes)
    digests = read_manifest(finished / "bundle")[0].files
    for index, name in enumerate(digests.keys() - {"arrays/poisoned_rows.npy", READING_FILE, *OF_STRIKES}):
        bundle = shutil.copytree(finished / "bundle", tmp_path / str(index))
        (bundle / READING_FILE).unlink()  # it is for branches, and a task must do without
        flip(bundle / name)
        with pytest.raises(OSError, match=f"{name} has changed"):
            task = Task(bundle, digests)
            task.probe(), task.evaluate(task.initial_model)


@pytest.mark.parametrize("is_job", [False, True])
@pytest.mark.parametrize("name", ["arrays/test_y.npy", *OF_STRIKES])
def test_a_scorer_that_finds_rot_writes_no_score(finished, tmp_path, name, is_job):
    run = shutil.copytree(finished, tmp_path / "run")
    (run / "metrics.jsonl").unlink()
    flip(run / "bundle" / name)
    scorer = Scorer(run, is_job=True) if is_job else Scorer(run)
    scorer.catch_up(FolderHistory(run))
    if is_job:  # which is not failed for one disk
        with pytest.raises(OSError, match=f"{name} has changed"):
            scorer.finish("finished")
        assert scorer.rot and not scorer.failure
    else:
        summary = scorer.finish("finished")
        assert summary.state == "failed" and f"{name} has changed" in summary.reason
    assert not read_metrics(run)


def test_a_simulation_is_the_same_if_its_data_rots_meanwhile(tmp_path):
    arrays, sound = tmp_path / "run/bundle/arrays", {}

    def rot(progress):
        if progress.accuracy is not None and not sound:
            for path in (arrays / "train_x.npy", arrays / "test_x.npy"):
                sound[path] = path.read_bytes()
                spoil(path)

    tables = {"workers": 4, "steps": 300, "evaluate_every": 10}
    summary = simulate(small_spec(tmp_path, **tables), tmp_path, tmp_path / "run", rot, cores=2)
    for path, data in sound.items():
        path.write_bytes(data)
    assert sound and summary.state == "finished" and verdict(tmp_path / "run", [300])[0]
