"""What `[worker]` asks for is what a plain PyTorch loop computes on the same batches."""

import copy

import pytest
import torch
from torch import nn
from torch.nn import functional

import turncoat
from tests.lab.small_runs import simulated, small_spec
from tests.training.bundles import EXAMPLES
from turncoat.bundle.bundle import check_settings
from turncoat.simulate.command import simulate
from turncoat.spec import SpecError, load_spec
from turncoat.training.task import Task

WORKERS, STEPS = 4, 3
PLAIN = {"workers": WORKERS, "steps": STEPS, "defense": {"name": "mean"}, "exchange": {"encoding": "float32"}}


def plain_model(run):
    model = nn.Sequential(nn.Flatten(), nn.Linear(40, 24), nn.ReLU(), nn.Linear(24, 3))
    model.load_state_dict(turncoat.Run(run).state_dict(0))
    return model


def loss_on(model, batch):
    x, y = map(torch.from_numpy, batch)
    return functional.cross_entropy(model(x), y)


@pytest.mark.parametrize(("batch", "keys"), [(8, {}), (80, {"local_rate": 0.1})], ids=["native", "autograd"])
def test_local_steps_are_federated_averaging(tmp_path, batch, keys):
    run, _ = simulated(
        tmp_path,
        **PLAIN,
        data={"name": "arrays", "path": "data.npz", "batch": batch},
        worker={"local_steps": 4, **keys},
        optimizer={"rate": 0.4, "worker_momentum": 0},
    )
    task, model = Task(run / "bundle"), plain_model(run)
    assert len({task.batch(1, 0, turn)[0].tobytes() for turn in range(4)}) == 4
    for step in range(1, STEPS + 1):
        ends = []
        for worker in range(WORKERS):
            local = copy.deepcopy(model)
            sgd = torch.optim.SGD(local.parameters(), lr=0.1)
            for turn in range(4):
                sgd.zero_grad()
                loss_on(local, task.batch(step, worker, turn)).backward()
                sgd.step()
            ends.append(local.state_dict())
        model.load_state_dict({name: sum(end[name] for end in ends) / WORKERS for name in ends[0]})
    torch.testing.assert_close(turncoat.Run(run).state_dict(), dict(model.state_dict()))


def test_only_sgd_gives_local_steps_a_default_rate(tmp_path):
    with pytest.raises(SpecError, match=r"worker\.local_rate: is missing"):
        check_settings(small_spec(tmp_path, worker={"local_steps": 2}, optimizer={"name": "adamw"}), tmp_path)


@pytest.mark.parametrize("name", ["local-steps", "resnet"])
def test_an_example_learns(tmp_path, name):
    spec = load_spec(EXAMPLES / f"{name}.toml", ["steps=12", "evaluate_every=12"])
    assert simulate(spec, EXAMPLES, tmp_path / "run", cores=2).accuracy > 0.3
