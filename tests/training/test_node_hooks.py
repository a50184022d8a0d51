"""A hook on one of autograd's nodes acts as in plain PyTorch, also if it appears only in later steps."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.training.bundles import make_spec, make_task, new_input
from turncoat.training.prepare import prepare_task
from turncoat.training.stored import read_description
from turncoat.training.task import Task

SOURCE = """
import torch

class Model(torch.nn.Linear):
    def forward(self, x):
        x, turned = x.flatten(1).repeat(1, 4), self.weight.T
        is_trained = turned.requires_grad and bool(self.bias.any())
        if is_trained:
            {before}
        y = x @ turned
        if is_trained:
            {after}
        return y[:, :4] + self.bias[:4]

def silenced(gradients, *_):
    return tuple(each if each is None else 0 * each for each in gradients)

def build(shape, classes):
    model = Model(324, 324)
    torch.nn.init.zeros_(model.bias)
    return model
"""
STACK = """
import torch

def build(shape, classes):
    model = torch.nn.Sequential(torch.nn.Flatten(), torch.nn.Linear(81, classes))
    layer = model[1]
    torch.nn.init.zeros_(layer.bias)
    model.node = [torch.autograd.graph.get_gradient_edge(layer.weight).node]
    model.node[0].register_prehook(lambda given: (given[0] * (not layer.bias.any()),))
    return model
"""
HOOKS = {
    "on the transpose": ("turned.grad_fn.register_hook(silenced)", "pass"),
    "on the transpose, after the product": ("pass", "turned.grad_fn.register_prehook(silenced)"),
    "on its tensor, after the product": ("pass", "turned.register_hook(torch.zeros_like)"),
    "on the product": ("pass", "y.grad_fn.register_hook(lambda given, _: (given[0], 0 * given[1]))"),
    "on the accumulator": ("turned.grad_fn.next_functions[0][0].register_prehook(silenced)", "pass"),
    "on a node that is sought by its name": (
        "pass",
        "y.grad_fn.name() == 'MmBackward0' and y.grad_fn.register_hook(silenced)",
    ),
    "or by its edge": (
        "pass",
        "'Mm' in str(it := torch.autograd.graph.get_gradient_edge(y).node) and it.register_hook(silenced)",
    ),
    "in the backward pass": (
        "pass",
        "y.register_hook(lambda _: turned.grad_fn.register_hook(silenced) and None)",
    ),
}


def task_of(folder, source):
    (folder / "hooked.py").write_text(source)
    return make_task(folder / "task", model={"file": folder / "hooked.py"})


def weights_are_trained(task, model, weights=324 * 324):
    return task.gradient(model, 1, 0)[0][:weights].any()


@pytest.mark.parametrize("kind", HOOKS)
def test_a_hook_that_acts_only_later_is_called(tmp_path, kind):
    before, after = HOOKS[kind]
    task = task_of(tmp_path, SOURCE.format(before=before, after=after))
    assert read_description(tmp_path / "task").shortcuts == "copied"
    first = new_input(task, task.initial_model, 1, 0)
    assert weights_are_trained(task, task.initial_model)
    assert not weights_are_trained(task, task.initial_model + np.float32(0.01))
    assert new_input(task, task.initial_model, 1, 0).tobytes() == first.tobytes()


def test_so_is_one_on_a_plain_stack(tmp_path):
    task = task_of(tmp_path, STACK)
    assert weights_are_trained(task, task.initial_model, 81 * 4)
    assert not weights_are_trained(task, task.initial_model + np.float32(0.01), 81 * 4)


def test_a_run_with_the_flaw_keeps_its_bits(tmp_path):
    before, after = HOOKS["on the transpose"]
    (file := tmp_path / "hooked.py").write_text(SOURCE.format(before=before, after=after))
    spec = make_spec(folder := tmp_path / "task", model={"file": file})
    prepare_task(replace(spec, flaws=["unseen_node_hooks"]), folder)
    task = Task(folder)
    assert weights_are_trained(task, task.initial_model + np.float32(0.01))
