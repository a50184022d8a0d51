"""A researcher's `train` trains the whole model, and leaves nothing behind in it."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from tests.training.bundles import make_spec
from turncoat.training.borrowing import borrowed
from turncoat.training.prepare import prepare_task
from turncoat.training.task import Task

CLIENT = """
import torch

def train(model, batches, loss):
    sgd = torch.optim.SGD(model.parameters(), 0.1)
    for x, y in batches:
        sgd.zero_grad()
        loss(model(x), y).backward()
        sgd.step()
"""
MODEL = """
import torch
from torch import nn

def build(shape, classes):
    first, side, head, kept = nn.Linear(81, 6), nn.Linear(81, 6), nn.Linear(6, classes), {{}}

    class Net(nn.Module):
        def forward(self, x):
            x = x.flatten(1)
            return self.head(({hidden}).tanh())

    net = Net()
    net.first, net.side, net.head, net.kept = first, side, head, kept
    {change}
    return net
"""
WAYS = {
    "a hook": ("self.first(x)", "first.register_forward_hook(lambda _, x, out: out + net.side(x[0]))"),
    "a lambda": ("self.first(x) + self.more(x)", "net.more = lambda x: x @ side.weight.T + side.bias"),
    "a local class": ("self.first(x) + side(x)", ""),
    "a dict that a hook fills": (
        "self.first(x) + 0 * self.side(x) + self.kept.pop('out')",
        "side.register_forward_hook(lambda _, x, out: kept.update(out=out))",
    ),
    "a tensor's hook": ("self.first(x) + self.side(x)", "side.weight.register_hook(lambda grad: 3 * grad)"),
    "weight_norm": ("self.first(x) + self.side(x)", "nn.utils.weight_norm(side)"),
}


def task_with(folder, way, flaws=()):
    source = MODEL.format(hidden=WAYS[way][0], change=WAYS[way][1])
    (folder / "net.py").write_text(source)
    worker = {"file": "client.py", "local_steps": 3, "local_optimizer": "own"}
    (run := folder / "run").mkdir()
    (run / "client.py").write_text(CLIENT)
    spec = make_spec(run, model={"file": folder / "net.py"}, worker=worker)
    prepare_task(replace(spec, flaws=list(flaws)), run, None)
    return Task(run), source


@pytest.mark.filterwarnings("ignore:.*weight_norm")
@pytest.mark.parametrize("way", WAYS)
def test_train_moves_every_layer_as_it_does_in_plain_pytorch(tmp_path, way):
    task, source = task_with(tmp_path, way)
    exec(source + CLIENT, plain := {})
    for worker in (0, 1):
        net = plain["build"]((1, 9, 9), 4)
        start = torch.tensor(task.initial_model[: task.layout.size])
        nn.utils.vector_to_parameters(start.clone(), net.parameters())
        batches = [tuple(map(torch.tensor, task.batch(1, worker, turn))) for turn in range(3)]
        plain["train"](net, batches, nn.functional.cross_entropy)
        moved = (start - nn.utils.parameters_to_vector(net.parameters())).detach().numpy()
        assert np.count_nonzero(moved) == len(moved)
        np.testing.assert_allclose(
            task.gradient(task.initial_model, 1, worker)[0][: len(moved)], moved, atol=1e-6
        )


def test_a_stored_run_keeps_its_untrained_layer(tmp_path):
    task, _ = task_with(tmp_path, "a hook", ["copied_module"])
    assert not task.gradient(task.initial_model, 1, 0)[0][492:984].any()


def test_a_borrowed_module_comes_back_as_it_was_also_after_an_error():
    net, x = (
        nn.Sequential(nn.Linear(3, 4), nn.BatchNorm1d(4), nn.Dropout(0), nn.Linear(4, 2)),
        torch.randn(5, 3),
    )
    net.notes = {"seen": [1], "counts": np.zeros(2)}

    def looks():
        with borrowed(net):
            net(x).square().sum().backward()
            gradients = [each.grad.tolist() for each in net.parameters()]
        values = {name: each.tolist() for name, each in net.state_dict().items()}
        layers = [(id(each), type(each), each.training, sorted(vars(each))) for each in net.modules()]
        return gradients, values, layers, repr(net.notes), [each.data_ptr() for each in net.parameters()]

    before = looks()
    with pytest.raises(ZeroDivisionError), borrowed(net):
        net(x).sum().backward()
        torch.optim.SGD(net.parameters(), 1).step()
        net[0].bias.register_hook(torch.zeros_like)
        net[0].register_forward_hook(lambda _, x, out: 2 * out)
        nn.utils.parametrizations.weight_norm(net[0])
        net[1].requires_grad_(False)
        net.double().eval()
        net[3], net.added = nn.Identity(), 1
        net.notes["seen"].append(2)
        net.notes["counts"] += 1
        raise ZeroDivisionError
    assert looks() == before and all(each.grad is None for each in net.parameters())


@pytest.mark.filterwarnings("ignore:.*torch.jit")
def test_a_scripted_module_gets_its_own_tensors_back():
    net = torch.jit.script(nn.Linear(2, 2))
    weight, values = net.weight, net.weight.tolist()
    with borrowed(net):
        net.load_state_dict({name: each + 1 for name, each in net.state_dict().items()}, assign=True)
        net.eval()
    assert net.weight is weight and weight.tolist() == values and net.training
