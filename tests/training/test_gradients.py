"""A task's gradient is the one that plain autograd gives, whichever native path it takes."""

import numpy as np
import pytest
import torch
from torch.nn import functional

from tests.decoding import decode_input
from tests.training import zoo
from tests.training.bundles import ZOO, make_spec, make_task, new_input
from turncoat.kernels import isa, linear
from turncoat.spec import PluginError
from turncoat.spec.flaws import as_of
from turncoat.training import autograd
from turncoat.training.prepare import prepare_task
from turncoat.training.randomness import seeded
from turncoat.training.task import Task

LEFT_TO_PYTORCH = ("node_hook", "old_backward_hook", "recomputed")


def is_untried(task):
    sizes = task._description.sizes
    parts = np.split(task.gradient(task.initial_model, 1, 0)[0], np.cumsum(sizes))
    return not task.is_stack and any(
        size >= 4096 and not part.any() for size, part in zip(sizes, parts, strict=False)
    )


def plain_gradient(task, module, model, step, worker):
    module.load_state_dict(task.state_dict(model))
    x, y = map(torch.from_numpy, task.batch(step, worker))
    with seeded(task._seed("globals", step, worker)):
        loss = functional.cross_entropy(module(x), y)
        module.zero_grad()
        loss.backward()
    trained = [parameter for parameter in module.parameters() if parameter.requires_grad]
    gradients = [torch.zeros_like(p) if p.grad is None else p.grad.to_dense() for p in trained]
    return torch.cat([gradient.flatten() for gradient in gradients]).numpy(), loss.item()


@pytest.mark.parametrize("kind", [*zoo.BODIES, *zoo.CHANGES, *zoo.STACKS, *zoo.NEAR_STACKS])
def test_the_gradient_is_that_of_autograd(tmp_path, kind, monkeypatch):
    monkeypatch.setattr(autograd, "MIN_STREAMED", 1)
    task = make_task(tmp_path, model={"file": ZOO, "kind": kind}, workers=40)
    module = zoo.build(None, task.classes, kind)
    assert (task._stack is not None) == (kind in zoo.STACKS)
    if kind not in (
        "branching",
        "seed_choice",
        "python_choice",
        "numpy_choice",
    ):  # which may leave a layer out
        assert (task._description.shortcuts == "none") == (kind in LEFT_TO_PYTORCH or is_untried(task)), kind
    for step in range(1, 5):
        model = task.initial_model * np.float32(1 + step / 10)
        gradient, loss = task.gradient(model, step, 2)
        expected, expected_loss = plain_gradient(task, module, model, step, 2)
        assert loss == pytest.approx(expected_loss, rel=1e-4)
        np.testing.assert_allclose(gradient[: len(expected)], expected, atol=1e-5 * np.abs(expected).max())
        assert not gradient[len(expected) :].any()


@pytest.mark.parametrize("kind", ["damped_weight", "frozen_later", "old_backward_hook"])
def test_a_job_of_an_earlier_release_keeps_the_gradient_that_it_would_have_had(tmp_path, kind):
    prepare_task(as_of(0, make_spec(tmp_path, model={"file": ZOO, "kind": kind})), tmp_path)
    task = Task(tmp_path)
    model = task.initial_model * np.float32(1.5)
    expected, _ = plain_gradient(task, zoo.build(None, task.classes, kind), model, 1, 2)
    assert not np.allclose(task.gradient(model, 1, 2)[0][: len(expected)], expected, atol=1e-4)


def test_a_forward_that_raises_only_later_is_still_called(tmp_path, monkeypatch):
    task = make_task(tmp_path, model={"file": ZOO, "kind": "raising_later"})
    task.gradient(task.initial_model, 1, 0)
    monkeypatch.setenv("ZOO_BROKEN", "1")
    with pytest.raises(PluginError, match="ZeroDivisionError"):
        task.gradient(task.initial_model, 2, 0)


def test_the_built_in_mlp_is_a_stack(tmp_path):
    assert make_task(tmp_path)._stack is not None


@pytest.mark.parametrize(
    ("kind", "rows", "calls"),
    [
        ("three_dimensions", 24, 2),
        ("subclass", 8, 2),
        ("functional", 8, 2),
        ("transposed", 8, 2),
        ("by_columns", 8, 1),
    ],
)
def test_the_products_of_any_model_use_the_native_kernels(tmp_path, monkeypatch, kind, rows, calls):
    task = make_task(tmp_path, model={"file": ZOO, "kind": kind})
    shapes, forward = [], linear.forward
    monkeypatch.setattr(
        linear, "forward", lambda *arguments: (shapes.append(arguments[4]), forward(*arguments))
    )
    task.gradient(task.initial_model, 1, 0)
    assert shapes == [(rows, 81, 81)] * calls * 2  # a plug-in's gradient is computed twice


@pytest.mark.parametrize("batch", [1, 13, 64, 65])
def test_any_batch_size_gives_the_bare_loss_and_gradient(tmp_path, batch):
    task = make_task(tmp_path, data={"name": "arrays", "path": "clouds.npz", "batch": batch})
    gradient, loss = task.gradient(task.initial_model, 3, 1)
    assert loss == pytest.approx(task.bare_gradient(3, 1), rel=1e-5)
    expected = torch.cat([parameter.grad.flatten() for parameter in task._bare_network.parameters])
    np.testing.assert_allclose(gradient[: len(expected)], expected, atol=1e-6)


@pytest.mark.parametrize("encoding", ["int8", "float32"])
@pytest.mark.parametrize("dropout", [0, 0.2])
def test_an_input_is_the_momentum_of_its_momentum_and_the_gradient(tmp_path, encoding, dropout):
    task = make_task(
        tmp_path, model={"hidden": [70, 67], "dropout": dropout}, exchange={"encoding": encoding}
    )
    layout, model = task.layout, task.initial_model
    momentum, sent = None, 0
    for step in (1, 2, 3):
        out = new_input(task, model, step, 4, momentum)
        expected = 0.9 * sent + 0.1 * task.gradient(model, step, 4)[0]
        momentum, sent = out, decode_input(layout, out)
        rounding = np.repeat(layout.scales(out), layout.width) if encoding == "int8" else 0
        assert np.all(np.abs(sent - expected) <= rounding + 1e-7)


@pytest.mark.parametrize("kind", ["stack", "tanh"])
def test_every_instruction_set_gives_the_same_probe(tmp_path, kind):
    task = make_task(tmp_path, model={"file": ZOO, "kind": kind})
    probes = set()
    for name in isa.available():
        with isa.forced(name):
            probes.add(task.probe())
    assert len(probes) == 1


@pytest.mark.parametrize("kind", ["stack", "tanh"])
def test_a_model_that_overflows_gives_an_input_that_says_so(tmp_path, kind):
    task = make_task(tmp_path, model={"file": ZOO, "kind": kind})
    model = np.full(task.layout.padded, np.nan, np.float32)
    assert np.isnan(task.layout.scales(new_input(task, model, 1, 0))).any()
    assert np.isnan(task.gradient(model, 1, 0)[0]).any()
    assert task.evaluate(model)[1] == 0


@pytest.mark.parametrize("encoding", ["int8", "float32"])
@pytest.mark.parametrize("kind", ["many_rows", "also_read", "sparse", "reentrant_twice", "reentrant_rows"])
def test_encoding_early_changes_no_bit(tmp_path, monkeypatch, kind, encoding):
    tables = {"model": {"file": ZOO, "kind": kind}, "exchange": {"encoding": encoding}, "workers": 40}
    expected = make_task(tmp_path, **tables).probe()
    monkeypatch.setattr(autograd, "MIN_STREAMED", 1)
    assert Task(tmp_path).probe() == expected


def test_no_two_large_gradients_are_held_at_once(tmp_path):
    data = {"name": "arrays", "path": "clouds.npz", "batch": 65}
    task = make_task(tmp_path, model={"hidden": [300] * 4}, data=data, workers=64)
    large, held = [each for each in task._network.parameters if each.shape == (300, 300)], []
    last = task._network.parameters[0]
    last.register_hook(lambda _: held.extend(each.grad is not None for each in large))
    new_input(task, task.initial_model, 1, 0)
    assert held == [False] * 3


def test_a_model_whose_first_gradients_are_zero_is_left_to_pytorch(tmp_path):
    task = make_task(tmp_path, model={"file": ZOO, "kind": (kind := "node_hook_below_zeros")})
    model = task.initial_model + np.random.default_rng(0).normal(0, 0.02, task.layout.padded).astype("f4")
    expected, _ = plain_gradient(task, zoo.build(None, task.classes, kind), model, 1, 2)
    np.testing.assert_allclose(task.gradient(model, 1, 2)[0][: len(expected)], expected, atol=1e-5)


@pytest.mark.parametrize(
    ("width", "inner", "has_witness"),
    [(2048, "nn.Linear(2048, 2048)", True), (8, "nn.Identity()", False), (300, "Dense(300, 300)", False)],
    ids=["factors", "small", "streamed"],
)
def test_a_second_process_encodes_only_a_gradient_that_is_not_the_first_ones(
    tmp_path, width, inner, has_witness
):
    (file := tmp_path / "own.py").write_text(f"""
from torch import nn
class Dense(nn.Linear):
    def forward(self, x): return (x[:, None] * self.weight).sum(2)
def build(shape, classes):
    first, last = nn.Linear(81, {width}), nn.Linear({width}, classes)
    return nn.Sequential(nn.Flatten(), first, nn.Tanh(), {inner}, last)
""")
    task = make_task(tmp_path / "task", model={"file": file}, exchange={"encoding": "int8"})
    model, other = task.initial_model, task.initial_model * np.float32(1.001)
    momentum = new_input(task, model, 1, 0)
    out, scratch = np.zeros((2, len(momentum)), np.uint8)
    digest, _, witness = task.compared_input(model, 2, 0, momentum, out)
    assert out.tobytes() == new_input(task, model, 2, 0, momentum).tobytes() and bool(witness) == has_witness
    assert digest == task.hash_input(model, 2, 0, momentum, scratch)[0]
    assert task.compared_input(model, 2, 0, momentum, scratch, witness)[0] == (b"" if has_witness else digest)
    assert task.compared_input(other, 2, 0, momentum, scratch, witness)[0] not in (b"", digest)
