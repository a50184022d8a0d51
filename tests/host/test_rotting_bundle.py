"""A host's copy of the bundle is checked as it starts, and may rot at any time after that."""

import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from tests.training.bundles import clouds, make_task, new_input
from turncoat.training.data import checked_rows
from turncoat.training.task import Task


def spoil(path):
    with path.open("r+b") as file:
        start = path.stat().st_size // 4
        file.seek(start)
        file.write(bytes(path.stat().st_size - start))


def test_a_lasting_task_gives_the_same_inputs_after_its_data_has_rotted(tmp_path, monkeypatch):
    monkeypatch.setattr(checked_rows, "free_memory_bytes", lambda: 1 << 30)
    model = make_task(tmp_path).initial_model
    task = Task(tmp_path, in_memory=True)
    before = [new_input(task, model, 1, worker) for worker in range(5)]
    for name in ("train_x", "train_y", "order"):
        spoil(tmp_path / "arrays" / f"{name}.npy")
    assert np.array_equal(before, [new_input(task, model, 1, worker) for worker in range(5)])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a scorer maps its test set")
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

    monkeypatch.setattr(checked_rows, "free_memory_bytes", lambda: free_bytes)
    x, y = clouds().values()
    np.savez(tmp_path / "own.npz", x=(20 * abs(x)).astype(dtype), y=y)
    mapped = make_task(tmp_path, poison, data={"name": "arrays", "path": "own.npz"})
    checked, model = Task(tmp_path, in_memory=True), mapped.initial_model
    for step, worker in np.ndindex(8, 5):
        assert np.array_equal(*(new_input(task, model, step + 1, worker) for task in (mapped, checked)))
    assert np.array_equal(*(task.root_gradient(model, 1, 1000) for task in (mapped, checked)))


FORKS_A_WORKER = """
import os, sys
from pathlib import Path
from tests.host.test_rotting_bundle import Task, checked_rows, new_input, spoil

checked_rows.free_memory_bytes = int
task = Task(bundle := Path(sys.argv[1]), in_memory=True)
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
