"""Running statistics, and the built-in network that has them, against plain PyTorch."""

import copy
import runpy
from itertools import count, product
from operator import methodcaller

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn
from torch.nn import functional

import turncoat
from tests.lab.small_runs import simulated, small_spec, verdict
from tests.training.bundles import make_spec, make_task, new_input
from turncoat.host.aggregation.statistics import VARIANCE_REACH, next_statistics
from turncoat.kernels.examine import examine
from turncoat.protocol.participation import line
from turncoat.spec import SpecError, spec_to_dict
from turncoat.spec.layout import Layout, layout_in
from turncoat.spec.schema import ModelSpec
from turncoat.training.models import build_model, built_in_size
from turncoat.training.prepare import check_task
from turncoat.training.statistics import Statistics
from turncoat.training.stored import Form
from turncoat.training.task import Task

MODEL = """
from torch import nn

def build(shape, classes):
    return nn.Sequential(
        nn.Linear(40, 120), nn.BatchNorm1d(120), nn.Tanh(),
        nn.Unflatten(1, (4, 30)), nn.InstanceNorm1d(4, track_running_stats=True), nn.Flatten(),
        nn.Linear(120, 9), nn.BatchNorm1d(9, momentum=None), nn.Linear(9, classes),
    )
"""
OWN_SGD = """
def update(model, gradient, slots, rate, weight_decay):
    model -= rate * (gradient + weight_decay * model)
"""
WRECKER = """
from turncoat.lab.attacks import Attack

class attack(Attack):
    def write_input(self, job, turn):
        loss = job.task.compute_input(job.model, job.step, job.worker, job.parent, job.out)
        job.task.layout.report(job.out)[1:] = [-1e30, 3e38, float("nan"), -5][job.worker]
        return loss
"""
FORGER = WRECKER.replace('[-1e30, 3e38, float("nan"), -5][job.worker]', "7")
PULL = """
import numpy as np
from turncoat.kernels.codec import encode_input
from turncoat.lab.attacks import Attack

class attack(Attack):
    def write_input(self, job, turn):
        vector = job.model * np.float32(10 / np.linalg.norm(job.model))
        vector[job.task.layout.size :] = 1
        encode_input(job.task.layout, vector, job.out, turn.seed)
        return 0.0
"""


@pytest.fixture
def base(tmp_path):
    for name, text in {
        "model": MODEL,
        "own": OWN_SGD,
        "wrecker": WRECKER,
        "pull": PULL,
        "forger": FORGER,
    }.items():
        (tmp_path / f"{name}.py").write_text(text)
    return tmp_path


@pytest.mark.parametrize(("local_steps", "optimizer"), [(1, {"file": "own.py"}), (3, {})])
def test_a_run_and_its_branch_have_the_mean_of_the_workers_statistics(base, local_steps, optimizer):
    tables = {
        "workers": 4,
        "steps": 3,
        "model": {"file": "model.py"},
        "data": {"name": "arrays", "path": "data.npz", "normalize": False},
        "worker": {"local_steps": local_steps, "local_rate": 0.05},
        "optimizer": {"rate": 0.05 * local_steps, "weight_decay": 0.5, "worker_momentum": 0, **optimizer},
        "defense": {"name": "mean"},
        "exchange": {"encoding": "float32"},
    }
    folder, _ = simulated(base, **tables)
    run, model = turncoat.Run(folder), runpy.run_path(base / "model.py")["build"]((40,), 3)
    task = Task(folder / "bundle")
    model.load_state_dict(run.state_dict(0))
    for step in (1, 2, 3):
        workers = [copy.deepcopy(model) for _ in range(4)]
        for worker, local in enumerate(workers):
            sgd = torch.optim.SGD(local.parameters(), lr=0.05)
            for turn in range(local_steps):
                x, y = map(torch.from_numpy, task.batch(step, worker, turn))
                sgd.zero_grad()
                functional.cross_entropy(local(x), y).backward()
                sgd.step()
        for name, value in model.state_dict().items():
            ends = torch.stack([local.state_dict()[name].float() for local in workers])
            is_buffer = name in dict(model.named_buffers())
            value.copy_(ends.mean(0) if is_buffer else ends.mean(0) - 0.025 * local_steps * value)
    torch.testing.assert_close(run.state_dict(), dict(model.state_dict()))
    tests = {name: torch.from_numpy(array) for name, array in np.load(base / "data.npz").items()}
    loss = functional.cross_entropy(model.eval()(tests["test_x"]), tests["test_y"])
    assert run.metrics.loss[3] == pytest.approx(loss.item(), rel=1e-4)

    last = turncoat.Experiment(base, **spec_to_dict(small_spec(base, **tables | {"steps": 1})))
    branch = last.simulate(base / "branch", cores=2, start=(folder, 2))
    assert branch.summary.model_hash == run.summary.model_hash


def test_false_statistics_convict_and_wreck_nothing_even_if_nobody_is_expelled(base):
    attack = [{"file": "wrecker.py", "ids": [0, 1, 2, 3]}]
    task = {"model": {"file": "model.py"}, "data": {"name": "arrays", "path": "data.npz", "among": "all"}}
    run, summary = simulated(base, **task, attack=attack, audit={"expel": False})
    clean, its_summary = simulated(base, "clean", **task)
    assert sorted(each.worker for each in summary.convicted) == [0, 1, 2, 3]
    assert summary.accuracy >= its_summary.accuracy - 0.01 > 0.9
    attacked, wanted = (turncoat.Run(each).state_dict() for each in (run, clean))
    for name in wanted:  # the defense has seen nothing of them
        slack = 0.2 if "running" in name else 0
        torch.testing.assert_close(attacked[name], wanted[name], rtol=slack, atol=slack)
    assert verdict(run)[0]


def test_the_default_audits_keep_out_the_statistics_of_a_draw_that_is_mostly_forgers(base):
    task = {"model": {"file": "model.py"}, "workers": 16, "worker": {"participation": 0.25}, "steps": 3}
    spec = small_spec(base, **task)
    seed = next(k for k in count() if sum(worker < 4 for worker in line(replace(spec, seed=k), 1)[:4]) > 2)
    attack = [{"file": "wrecker.py", "ids": [0, 1, 2, 3]}]
    run, summary = simulated(base, **task, seed=seed, attack=attack, audit={})
    assert sum(each.step == 1 for each in summary.convicted) > 2
    for name, values in turncoat.Run(run).state_dict().items():
        assert "running_var" not in name or 0 < values.min() <= values.max() < 10


def test_a_minority_keeps_each_statistic_within_the_honest_range_and_an_empty_report_has_no_say():
    layout, random = Layout(9, 100, statistics=50), np.random.default_rng(0)
    state, inputs = np.ones((2, layout.padded), np.float32), np.zeros((12, layout.input_bytes), np.uint8)
    honest = random.normal(size=(5, 50)).astype(np.float32)
    for data, change in zip(inputs, [*honest, *random.choice([-3e38, 3e38, -9], (4, 50))], strict=False):
        layout.report(data)[:] = [1, *change]
    [section] = next_statistics(layout, state, product(inputs, [1]), None).values()
    values = np.frombuffer(section, np.float32)
    assert ((1 + honest.min(0) <= values) & (values <= 1 + honest.max(0))).all()
    assert [section] == list(next_statistics(layout, state, product(inputs[8::-1], [1]), None).values())


def combined(module, passes, forged=(), poisoned=0):
    """The module's statistics after a step in which each worker makes one of these passes, and PyTorch's."""
    statistics, ends = Statistics(module), []
    for run in passes:
        run(local := copy.deepcopy(module))
        ends.append(Statistics(local).values())
    attackers = len(forged) + poisoned + 1  # the last reports nothing
    layout = Layout(4, 10, statistics=statistics.size, norms=statistics.norms, attackers=attackers)
    changes = [*(ends - statistics.values()), *(np.full(statistics.size, each) for each in forged)]
    state = np.zeros((2, layout.padded), np.float32)
    inputs = np.zeros((len(changes) + 1, layout.input_bytes), np.uint8)
    statistics.within(state[1])[:] = statistics.values()
    for data, change in zip(inputs, changes, strict=False):
        layout.report(data)[:] = [1, *change]
    [section] = next_statistics(layout, state, product(inputs, [1]), None).values()
    assert [section] == list(next_statistics(layout, state, product(inputs[::-1], [1]), None).values())
    return np.frombuffer(section, np.float32), np.array(ends)


@pytest.mark.parametrize("forged", [(), [3e38] * 7, [-1e6, 1e6, np.nan, np.inf]])
@pytest.mark.parametrize(("rare", "usual"), [(1, 0), (1000, 1), (1e5, 1e4)])
def test_a_feature_that_one_worker_meets_counts_as_in_pytorch_and_wild_reports_do_not(rare, usual, forged):
    batches = usual * torch.randn(16, 8, 3, generator=torch.Generator().manual_seed(0))
    batches[:, :, 0] = 0
    batches[5, 0, 0] = rare
    forged = [each * max(1, usual) ** 2 if abs(each) < 1e7 else each for each in forged]
    got, ends = combined(nn.BatchNorm1d(3), [methodcaller("forward", x) for x in batches], forged)
    np.testing.assert_allclose(got, ends.mean(0), rtol=1e-5)


def test_a_layer_moves_by_the_mean_of_the_few_who_pass_it_but_not_without_bound():
    batches = 5 + torch.randn(8, 8, 3, generator=torch.Generator().manual_seed(0))
    passes = [lambda layers, k=k: layers[k // 6](batches[k]) for k in range(8)]
    layers = nn.ModuleList(nn.BatchNorm1d(3) for _ in range(3))
    got, ends = combined(layers, passes)
    np.testing.assert_allclose(got, [*ends[:6, :7].mean(0), *ends[6:, 7:].mean(0)], rtol=1e-5)
    batches[6:] *= 1e15
    assert abs(combined(layers, passes, poisoned=2)[0]).max() <= 1 + VARIANCE_REACH


def followed(steps, poisoned):
    """The running means and variances after each step, which has one batch for each worker."""
    layer, found = nn.BatchNorm1d(steps.shape[-1]), []
    for batches in steps:
        found.append(combined(layer, [methodcaller("forward", x) for x in batches], (), poisoned)[0])
        Statistics(layer).load(found[-1])
    return np.split(np.array(found)[:, :-1], 2, axis=1)


def test_without_attackers_every_report_counts_however_far_it_lies():
    batches = torch.randn(16, 8, 3, generator=torch.Generator().manual_seed(0))
    batches[5, 0, 0], batches[6] = 1e5, 300 * batches[6] + 5000
    got, ends = combined(nn.BatchNorm1d(3), [methodcaller("forward", x) for x in batches])
    np.testing.assert_allclose(got, ends.mean(0), rtol=1e-5)


@pytest.mark.parametrize("value", [2, 4, 10, 100, 1e6])
@pytest.mark.parametrize(("poisoned", "examples"), [(1, 4), (5, 1), (5, 4), (5, 8)])
def test_poisoned_batches_of_any_size_leave_each_channel_near_its_honest_values(poisoned, examples, value):
    steps, scales = torch.randn(120, 16, 8, 3, generator=torch.Generator().manual_seed(0)), [0.1, 1, 1000]
    steps[:, :poisoned, :examples] = value
    means, variances = followed(steps * torch.tensor(scales), poisoned)
    assert abs(means[-1] / scales).max() < 0.7
    assert (abs(np.log(np.sqrt(variances[-1]) / scales)) < np.log(1.5)).all()


def test_rare_features_keep_their_variance_beside_poisoned_batches():
    random = np.random.default_rng(0)
    categories = np.eye(40)[random.integers(40, size=(60, 16, 8))]
    steps = torch.tensor(
        np.concatenate([random.normal(size=(60, 16, 8, 4)), categories * 40**0.5], -1)
    ).float()
    steps[:, :5, :4, :4] = 100
    variances = followed(steps, 5)[1][-1]
    assert 0.6 < variances.min() <= variances.max() < 1.5


@pytest.mark.parametrize("value", [20, 1e15])
@pytest.mark.parametrize("held", [5, 9])
def test_a_stored_runs_draw_that_is_mostly_poisoned_does_not_set_the_statistics(held, value):
    steps = torch.randn(30, 10, 8, 3, generator=torch.Generator().manual_seed(0))
    steps[::2, :held, :4] = value
    means, variances = followed(steps, 333)
    assert abs(means).max() < 0.3 and 0.6 < variances.min() <= variances.max() < 1.5


@pytest.mark.parametrize("encoding", ["float32", "int8"])
def test_an_attack_neither_sees_statistics_in_the_model_nor_sends_padding(base, encoding):
    tables = {"model": {"file": "model.py"}, "workers": 4, "steps": 3, "defense": {"name": "mean"}}
    tables |= {"exchange": {"encoding": encoding}, "audit": {"expel": False}}
    folder, _ = simulated(base, **tables, attack=[{"file": "pull.py", "ids": [0]}])
    run = turncoat.Run(folder)
    model = runpy.run_path(base / "model.py")["build"]((40,), 3)
    model.load_state_dict(run.state_dict(2))
    weights, sent = nn.utils.parameters_to_vector(model.parameters()).detach(), run.inputs(3)
    torch.testing.assert_close(sent[0], 10 * weights / weights.norm(), rtol=0, atol=0.01)
    rows = torch.stack([sent[worker] for worker in range(4)])
    distance = (rows.mean(0) - rows[1:].mean(0)).norm().item()
    assert run.metrics.distance[3] == pytest.approx(distance, rel=0.01)


@pytest.mark.parametrize("attack", [{"name": "rush"}, {"file": "forger.py"}])
def test_half_of_the_inputs_have_no_say_without_a_pass_even_without_audits(base, attack):
    audit = {"expel": False, "peers": 0, "spot": 0, "outliers": 0}
    tables = {"model": {"file": "model.py"}, "workers": 4, "steps": 2, "audit": audit}
    folder, _ = simulated(base, **tables, attack=[attack | {"ids": [0, 1], "from_step": 2}])
    run, task, ends = turncoat.Run(folder), Task(folder / "bundle"), []
    model = runpy.run_path(base / "model.py")["build"]((40,), 3)
    for worker in (2, 3):
        model.load_state_dict(run.state_dict(1))
        model(torch.from_numpy(task.batch(2, worker)[0]))
        ends.append(Statistics(model).values())
    model.load_state_dict(run.state_dict(2))
    np.testing.assert_allclose(Statistics(model).values(), np.mean(ends, 0), atol=1e-5)


def test_an_inputs_digest_covers_every_byte_of_its_report(tmp_path):
    task = make_task(tmp_path, model={"name": "resnet", "depth": 8})
    data, other = new_input(task, task.initial_model, 1, 0), np.full(task.layout.input_bytes, 7, np.uint8)
    task.compute_input(task.initial_model, 1, 0, None, other)
    true = examine(task.layout, other)
    assert examine(task.layout, data, copied := np.zeros_like(data)).digest == true.digest
    assert np.array_equal(copied, data)
    task.layout.report(data)[-1] += 1
    assert examine(task.layout, data).digest != true.digest
    assert examine(task.layout, data).norm == true.norm


def plain_resnet(weights, x, norm):
    """From the names of its weights alone."""

    def layer(x, convolution, its_norm, stride=1):
        kernel, affine = (
            weights[f"{convolution}.weight"],
            (weights[f"{its_norm}.{n}"] for n in ("weight", "bias")),
        )
        x = functional.conv2d(x, kernel, None, stride, kernel.shape[-1] // 2)
        if norm == "group":
            return functional.group_norm(x, 2, *affine)
        return functional.batch_norm(x, None, None, *affine, training=True)

    x = layer(x, "conv1", "bn1").relu()
    for block in [name.removesuffix("conv1.weight") for name in weights if name.endswith(".conv1.weight")]:
        stride = 2 if block.endswith(".0.") and block != "layer1.0." else 1
        y = layer(layer(x, block + "conv1", block + "bn1", stride).relu(), block + "conv2", block + "bn2")
        if block + "downsample.0.weight" in weights:
            x = layer(x, block + "downsample.0", block + "downsample.1", stride)
        elif stride == 2:
            zeros = torch.zeros_like(y[:, : x.shape[1] // 2])
            x = torch.cat([zeros, x[..., ::2, ::2], zeros], 1)
        x = (x + y).relu()
    return functional.linear(x.mean((2, 3)), weights["fc.weight"], weights["fc.bias"])


@pytest.mark.parametrize(("depth", "norm"), [(20, "batch"), (8, "group"), (18, "batch")])
def test_a_resnet_has_the_gradient_of_a_plain_one(tmp_path, depth, norm):
    """In float64, since float32's rounding flips a ReLU now and then."""
    torch.manual_seed(0)
    spec = ModelSpec(name="resnet", settings={"depth": depth, "norm": norm})
    module = build_model(spec, Form((3, 11, 9), 4, False), tmp_path).double()
    weights, x = dict(module.named_parameters()), torch.randn(4, 3, 11, 9).double()
    ours, plain = (
        torch.autograd.grad(functional.cross_entropy(logits, torch.arange(4)), list(weights.values()))
        for logits in (module(x), plain_resnet(weights, x, norm))
    )
    torch.testing.assert_close(ours, plain)


@pytest.mark.parametrize(
    ("depth", "size"), [(20, 269_722), (56, 853_018), (18, 11_173_962), (34, 21_282_122), (50, 23_520_842)]
)
def test_a_resnet_has_its_usual_size_on_cifar_10(depth, size):
    model = ModelSpec(name="resnet", settings={"depth": depth})
    assert built_in_size(model, Form((3, 32, 32), 10, False), 1) == size


def test_a_depth_that_no_resnet_has_is_refused(tmp_path):
    with pytest.raises(SpecError, match=r"model\.depth: accepts 18, 34"):
        check_task(make_spec(tmp_path, model={"name": "resnet", "depth": 21}), tmp_path)


def test_a_stored_runs_reports_are_doubted_only_while_an_attack_changes_examples(tmp_path):
    attack = [
        {"name": "sign_flip", "count": 1},
        {"name": "backdoor", "count": 1, "from_step": 2, "to_step": 3},
    ]
    spec, norms = make_spec(tmp_path, attack=attack), Statistics(nn.BatchNorm1d(3)).norms
    layout = Layout(5, 10, norms=norms, attackers=2)
    assert [layout_in(step, layout, spec).attackers for step in (1, 2, 3, 4)] == [0, 2, 2, 0]


ON_INPUTS = """
from torch import nn

def build(shape, classes):
    return nn.Sequential(nn.BatchNorm1d(shape[0]), nn.Linear(shape[0], classes))
"""
SCALER = """
from turncoat.lab.attacks import Attack

class attack(Attack):
    def poison(self, x, y, classes):
        return 100 * x + 7, y
"""
RENORM = """
from torch import nn

class Renorm(nn.BatchNorm1d):
    def forward(self, x):
        return super().forward(x) + self.running_mean.clone()

def build(shape, classes):
    return nn.Sequential(Renorm(shape[0]), nn.Linear(shape[0], classes))
"""


def on_rare_features(base):
    """They have noise on them, so they look like poison."""
    random = np.random.default_rng(0)
    x = 0.002 * random.normal(size=(900, 12)) + (random.random((900, 12)) < 0.02)
    np.savez(base / "rare.npz", x=x, y=np.arange(900) % 3)
    (base / "first.py").write_text(ON_INPUTS), (base / "scaler.py").write_text(SCALER)
    return {"model": {"file": "first.py"}, "data": {"name": "arrays", "path": "rare.npz"}, "workers": 8}


def assert_statistics_of(folder, workers_in):
    run, task, layer = turncoat.Run(folder), Task(folder / "bundle"), nn.BatchNorm1d(12)
    for step in range(1, run.spec.steps + 1):
        ends = []
        for worker in workers_in(step):
            (local := copy.deepcopy(layer))(torch.from_numpy(task.batch(step, worker)[0]))
            ends.append(Statistics(local).values())
        if ends:
            Statistics(layer).load(np.mean(ends, 0))
    for name, values in layer.named_buffers():
        torch.testing.assert_close(run.state_dict()[f"0.{name}"], values, rtol=1e-4, atol=1e-5)


@pytest.mark.parametrize(
    ("attack", "expel"),
    [
        ({"file": "scaler.py"}, False),
        ({"name": "backdoor", "value": 50, "from_step": 2, "to_step": 3}, False),
        ({"name": "label_flip"}, True),
    ],
)
def test_only_honest_passes_on_unpoisoned_examples_set_the_statistics(base, attack, expel):
    tables = on_rare_features(base) | {"steps": 4, "audit": {"expel": expel}}
    folder, _ = simulated(base, **tables, attack=[attack | {"ids": [0, 1]}])
    strikes = range(attack.get("from_step", 1), attack.get("to_step", 4) + 1)
    assert_statistics_of(folder, lambda step: range(2 * (step in strikes), 8))
    assert verdict(folder)[0]


def test_a_draw_that_is_all_poisoned_leaves_the_statistics_alone(base):
    tables = on_rare_features(base) | {"workers": 16, "worker": {"participation": 0.25}, "steps": 3}
    spec = small_spec(base, **tables)
    poisoned = list(map(int, line(spec, 2)[:4]))
    folder, _ = simulated(base, **tables, attack=[{"file": "scaler.py", "ids": poisoned}])
    assert_statistics_of(folder, lambda step: set(map(int, line(spec, step)[:4])) - set(poisoned))


def test_without_any_honest_worker_all_set_the_statistics(base):
    tables = on_rare_features(base) | {"steps": 2}
    folder, _ = simulated(base, **tables, attack=[{"file": "scaler.py", "share": 1}])
    assert_statistics_of(folder, lambda _: range(8))


@pytest.mark.cluster
def test_hosts_leave_out_the_same_reports(base):
    tables = on_rare_features(base) | {"steps": 3, "attack": [{"file": "scaler.py", "ids": [0, 1, 2, 3]}]}
    spec = small_spec(base, **tables, exchange={"late": "wait"})
    run = turncoat.Experiment(base, **spec_to_dict(spec)).run(base / "run", machines=2)
    assert_statistics_of(base / "run", lambda _: range(4, 8))
    assert run.verify([1, 2, 3])


def test_who_attacks_reaches_no_gradient_through_the_statistics(base):
    tables = on_rare_features(base) | {"steps": 1}
    (base / "first.py").write_text(RENORM)
    assert simulated(base, "clean", **tables)[1].state == "finished"
    with pytest.raises(SpecError, match="reads running statistics as it trains"):
        simulated(base, **tables, attack=[{"name": "sign_flip", "count": 1}])
