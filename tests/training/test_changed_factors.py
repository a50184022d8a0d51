"""What a model's own backward function changes in place does not reach a product that has had its turn."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.training.bundles import make_spec
from tests.training.test_gradients import plain_gradient
from turncoat.training.prepare import prepare_task
from turncoat.training.task import Task

SOURCE = """
import torch

class Spoiling(torch.autograd.Function):
    @staticmethod
    def forward(ctx, bias, x):
        ctx.x, ctx.is_later = x, bool(bias.any())
        return bias.repeat(len(x), 1)

    @staticmethod
    def backward(ctx, gradient):
        total = gradient.sum(0)
        if ctx.is_later:
            {spoilt}.data.zero_()
        return total, None

class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.bias, self.layer = torch.nn.Parameter(torch.zeros(81)), torch.nn.Linear(81, 81)

    def forward(self, x):
        x = x.flatten(1).clone()
        return (Spoiling.apply(self.bias, x) + self.layer(x))[:, :4]

def build(shape, classes):
    return Model()
"""


@pytest.mark.parametrize("spoilt", ["gradient", "ctx.x"])
@pytest.mark.parametrize("flaws", [[], ["shared_factors"]])
def test_the_gradient_is_that_of_pytorch_unless_the_run_has_the_flaw(tmp_path, spoilt, flaws):
    (file := tmp_path / "spoiling.py").write_text(source := SOURCE.format(spoilt=spoilt))
    spec = make_spec(folder := tmp_path / "task", model={"file": file})
    prepare_task(replace(spec, flaws=flaws), folder)
    exec(source, names := {})
    task = Task(folder)
    model = task.initial_model + np.float32(0.01)
    expected, _ = plain_gradient(task, names["Model"](), model, 1, 0)
    assert np.allclose(task.gradient(model, 1, 0)[0][: len(expected)], expected, atol=1e-5) == (not flaws)
