"""What attackers send, and what is said of them, where draws are small or workers keep slots."""

from statistics import NormalDist

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

import turncoat
from tests.lab.small_runs import simulated, verdict
from turncoat.results.files import read_metrics
from turncoat.training.task import Task

MOMENTUM = """
def send(gradient, slots):
    slots[0] = 0.9 * slots[0] + 0.1 * gradient
    return slots[0].copy()
"""
PLAIN = {"exchange": {"encoding": "float32"}, "audit": {"expel": False}, "optimizer": {"worker_momentum": 0}}


def test_a_coalition_sees_what_its_workers_would_send_from_their_slots(tmp_path):
    (tmp_path / "momentum.py").write_text(MOMENTUM)
    attack = [{"name": "ipm", "ids": [0, 1], "factor": 4, "sees": "coalition", "from_step": 2}]
    folder, _ = simulated(
        tmp_path, **PLAIN, workers=7, steps=4, worker={"file": "momentum.py", "slots": 1}, attack=attack
    )
    run, task = turncoat.Run(folder), Task(folder / "bundle")
    model = nn.Sequential(nn.Flatten(), nn.Linear(40, 24), nn.ReLU(), nn.Linear(24, 3))
    slots = torch.zeros(2, task.layout.size)
    for step in range(1, 5):
        model.load_state_dict(run.state_dict(step - 1))
        for worker in (0, 1):
            x, y = map(torch.from_numpy, task.batch(step, worker))
            gradient = torch.autograd.grad(functional.cross_entropy(model(x), y), list(model.parameters()))
            slots[worker] = 0.9 * slots[worker] + 0.1 * nn.utils.parameters_to_vector(gradient)
        if step > 1:
            torch.testing.assert_close(run.inputs(step, [0])[0], -4 * slots.mean(0))
    assert verdict(folder)[0]


def test_alie_shifts_in_every_strike_however_few_are_drawn(tmp_path):
    attack = [{"name": "alie", "ids": [0, 1]}]
    folder, _ = simulated(
        tmp_path, **PLAIN, workers=12, steps=4, worker={"participation": 0.5}, attack=attack
    )
    struck = [line for line in read_metrics(folder) if line.struck]
    assert struck
    for line in struck:
        sent = turncoat.Run(folder).inputs(line.step)
        honest = np.array([each.numpy() for worker, each in sent.items() if worker > 1])
        z = NormalDist().inv_cdf(0.5 + 0.5 / len(honest))
        np.testing.assert_allclose(
            sent[line.struck[0]], honest.mean(0) - z * honest.std(0, ddof=1), atol=1e-5
        )


@pytest.mark.parametrize("participation", [0.7, 1.0])
def test_steps_beyond_the_breakdown_point_are_counted_among_the_admitted(tmp_path, participation):
    tables = {"worker": {"participation": participation}, "defense": {"name": "median"}}
    attack = [{"name": "ipm", "count": 4}, {"name": "silent", "count": 2}]
    folder, summary = simulated(tmp_path, **PLAIN, **tables, workers=10, attack=attack)
    lines = read_metrics(folder)
    beyond = sum(2 * line.attackers_admitted >= line.inputs for line in lines)
    assert beyond > sum(2 * line.attackers_admitted >= 10 * participation for line in lines)
    assert any(f" {beyond} of 12 steps had more" in note for note in summary.notes)
    assert verdict(folder)[0]
