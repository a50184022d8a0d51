"""`[compute]`: the precision and the instructions of a gradient, and how often it is computed."""

import os
import subprocess
import sys

import numpy as np
import pytest
import torch

import turncoat
from tests.lab.small_runs import simulated, small_spec
from tests.training.bundles import make_task, new_input
from turncoat.kernels.examine import examine
from turncoat.spec import PluginError, SpecError, spec_to_dict
from turncoat.training.arithmetic import PINNED
from turncoat.training.forked import in_fork
from turncoat.training.task import Task

MODEL = """
from torch import nn

def build(shape, classes):
    return nn.Sequential(
        nn.Unflatten(1, (1, 5, 8)), nn.Conv2d(1, 32, 3), nn.ReLU(), nn.Conv2d(32, 32, 3), nn.Flatten(),
        nn.Linear(128, classes),
    )
"""
PLAIN_STEP = """
import sys, torch
weights, batches = torch.load(sys.argv[1])
(model := build((40,), 3)).load_state_dict(weights)
gradients = []
for x, y in batches:
    with torch.autocast("cpu", enabled=sys.argv[2] == "bfloat16"):
        logits = model(x)
    gradients.append(torch.autograd.grad(nn.functional.cross_entropy(logits.float(), y), model.parameters()))
medians = (torch.stack(each).median(0).values for each in zip(*gradients))
torch.save({name: weights[name] - median for name, median in zip(weights, medians)}, sys.argv[1])
"""
COUNTING = """
from torch import nn

class Model(nn.Linear):
    passes, odd = 0, ()
    def forward(self, x):
        self.passes += 1
        return super().forward(x.flatten(1)) * (2 if self.passes in self.odd else 1)

def build(shape, classes):
    return Model(81, classes)
"""


@pytest.mark.parametrize(
    ("dtype", "instructions"),
    [("float32", None), ("float32", "native"), ("bfloat16", None), ("bfloat16", "portable")],
)
def test_a_step_has_the_very_bits_of_plain_pytorch_on_the_same_instructions(tmp_path, dtype, instructions):
    (tmp_path / "model.py").write_text(MODEL)
    folder, _ = simulated(
        tmp_path,
        workers=5,
        steps=1,
        model={"file": "model.py"},
        compute={"dtype": dtype, "instructions": instructions},
        optimizer={"rate": 1, "worker_momentum": 0},
        defense={"name": "median"},
        exchange={"encoding": "float32"},
    )
    run, file = turncoat.Run(folder), tmp_path / "step.pt"
    batches = in_fork(lambda: [Task(folder / "bundle").batch(1, worker) for worker in range(5)], list)
    torch.save((run.state_dict(0), [[torch.tensor(each) for each in batch] for batch in batches]), file)
    is_native = instructions == "native" or (dtype, instructions) == ("bfloat16", None)
    lifted = ("ONEDNN_MAX_CPU_ISA", "MKL_CBWR") if is_native else ()
    env = {name: value for name, value in (os.environ | PINNED).items() if name not in lifted}
    subprocess.run([sys.executable, "-c", MODEL + PLAIN_STEP, file, dtype], check=True, env=env)
    torch.testing.assert_close(run.state_dict(), torch.load(file), rtol=0, atol=0)


def test_bfloat16_reaches_a_stack_of_linear_layers_too(tmp_path):
    tasks = [
        make_task(tmp_path / dtype, compute={"dtype": dtype, "instructions": "portable"})
        for dtype in ("float32", "bfloat16")
    ]
    full, half = (task.gradient(task.initial_model, 1, 0)[0] for task in tasks)
    assert 1e-4 < np.linalg.norm(half - full) / np.linalg.norm(full) < 0.2


def test_a_branch_must_keep_its_instructions(tmp_path):
    run, _ = simulated(tmp_path, steps=1)
    branch = turncoat.Experiment(
        tmp_path, **spec_to_dict(small_spec(tmp_path, compute={"dtype": "bfloat16"}))
    )
    with pytest.raises(SpecError, match=r"compute\.instructions: is 'native', and a branch must keep"):
        branch.simulate(tmp_path / "branch", 2, (run, 1))


@pytest.mark.parametrize("once", [False, True])
def test_a_gradient_is_repeated_unless_it_confirms_another_or_the_spec_says_once(tmp_path, once):
    (tmp_path / "counting.py").write_text(COUNTING)
    task = make_task(tmp_path / "task", model={"file": tmp_path / "counting.py"}, compute={"once": once})
    module, times = task._network.module, 1 if once else 2
    true = examine(task.layout, out := new_input(task, task.initial_model, 1, 0)).digest
    assert module.passes == times
    for committed, passes in ((true, 1), (bytes(32), times)):
        module.passes = 0
        assert task.recompute(task.initial_model, 1, 0, None, out, committed) == true
        assert module.passes == passes
    if not once:
        module.passes, module.odd = 0, [1]
        with pytest.raises(PluginError, match="does not repeat itself"):
            task.recompute(task.initial_model, 1, 0, None, out, true)
