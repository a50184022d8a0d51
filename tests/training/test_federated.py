"""Epochs, weights, a researcher's `train` and backdoor studies. test_feature_pairs.py has their numbers."""

import importlib.util
import shutil
from collections import Counter

import numpy as np
import pytest
import tomli_w
import torch
from msgspec.structs import replace

import turncoat
from tests.lab.small_runs import simulated, small_spec, verdict
from tests.training.bundles import EXAMPLES
from turncoat.bundle.bundle import check_settings
from turncoat.lab.attacks.backdoors import Dba
from turncoat.protocol.manifest import read_manifest
from turncoat.results.files import read_metrics
from turncoat.results.lifespan import lifespan_of
from turncoat.spec import PluginError, SpecError
from turncoat.spec.schema import WorkerSpec
from turncoat.training.local_steps import descend
from turncoat.training.task import Task

SITES = [400, 50, 45, 40, 37, 33]
FEDAVG = {
    "workers": len(SITES),
    "steps": 3,
    "model": {"hidden": [8]},
    "data": {"name": "arrays", "path": "sites.npz", "split": "groups", "batch": 16, "normalize": False},
    "worker": {"local_epochs": 2, "local_rate": 0.05},
    "optimizer": {"worker_momentum": 0},
    "defense": {"name": "mean", "weights": "examples"},
    "exchange": {"encoding": "float32"},
    "audit": {"expel": False, "peers": 1, "spot": 1, "key": "the same"},
}
NORMED = """
from torch import nn
def build(shape, classes):
    return nn.Sequential(nn.Linear(shape[0], 8), nn.BatchNorm1d(8), nn.ReLU(), nn.Linear(8, classes))
"""
REMEMBERS = """
import torch
def train(model, batches, slots, loss):
    sgd = torch.optim.SGD(model.parameters(), 0.05 / (1 + float(slots[0, 0])))
    for x, y in batches:
        sgd.zero_grad()
        loss(model(torch.nn.functional.dropout(x, 0.1)), y).backward()
        sgd.step()
    slots += 0.25
"""


def write_sites(base):
    site = np.repeat(np.arange(len(SITES)), SITES)
    x = np.random.default_rng(0).normal(size=(len(site), 30)).astype(np.float32)
    y = x[:, -3:].argmax(1)
    arrays = {"x": x, "y": y, "group": site}
    np.savez(
        base / "sites.npz",
        **{f"train_{name}": each for name, each in arrays.items()},
        **{f"test_{name}": each[::2] for name, each in arrays.items()},
    )
    (base / "normed.py").write_text(NORMED)
    (base / "remembers.py").write_text(REMEMBERS)
    return arrays


@pytest.fixture
def sites(tmp_path):
    return write_sites(tmp_path)


def weights_of(run):
    return torch.cat([each.flatten() for each in turncoat.Run(run).state_dict().values()])


def test_an_epoch_meets_each_example_once_and_every_client_is_scored(tmp_path, sites):
    run, summary = simulated(tmp_path, **FEDAVG, metric=[{"name": "each_client"}])
    task, x = Task(run / "bundle"), sites["x"]
    for worker, count in enumerate(SITES):
        turns = -(-count // 16)
        first, second = (
            np.concatenate([task.batch(2, worker, epoch * turns + turn)[0][:, 0] for turn in range(turns)])
            for epoch in (0, 1)
        )
        assert sorted(first) == sorted(second) == sorted(x[sites["group"] == worker, 0])
        assert first.tolist() != second.tolist()
    a, b, c, d = (each.numpy() for each in turncoat.Run(run).state_dict().values())
    right = (((x @ a.T + b).clip(0) @ c.T + d).argmax(1) == sites["y"])[::2]
    each = [right[sites["group"][::2] == client].mean() for client in range(len(SITES))]
    assert summary.metrics == pytest.approx(
        {"worst_client_accuracy": min(each), "mean_client_accuracy": np.mean(each)}
        | {f"client_{client}_accuracy": share for client, share in enumerate(each)}
    )
    assert read_manifest(run / "bundle")[0].spread == 25 / 3 and "weights" not in str(summary.notes)
    np.savez(tmp_path / "sites.npz", **dict(np.load(tmp_path / "sites.npz")) | {"test_group": right})
    with pytest.raises(SpecError, match="has changed"):
        simulated(tmp_path, **FEDAVG | {"steps": 4}, metric=[{"name": "each_client"}])


def test_an_unweighted_mean_of_unequal_shards_is_not_taken_for_fedavg(tmp_path, sites):
    _, summary = simulated(tmp_path, **FEDAVG | {"steps": 1, "defense": {"name": "mean"}})
    assert any('defense.weights = "examples"' in note for note in summary.notes)


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_aggregate_weighs_the_finite_rows_by_their_examples(dtype):
    rows, examples = np.random.default_rng(0).normal(size=(5, 40)).astype(dtype), np.array([1, 9, 2, 0, 7])
    for first in (0, 1):
        rows[:first] = np.nan
        found = turncoat.aggregate(rows, "mean", weights="examples", examples=examples)
        assert found == pytest.approx(np.average(rows[first:], 0, examples[first:]), abs=1e-6)


def test_a_flower_client_is_fedavg_and_poisoned_data_reaches_it(tmp_path, sites):
    shutil.copy(EXAMPLES / "flower_client.py", tmp_path)
    if not importlib.util.find_spec("flwr"):  # which would hold Typer and Rich back
        (tmp_path / "flwr").mkdir()
        (tmp_path / "flwr" / "client.py").write_text("class NumPyClient: ...")
    tables = FEDAVG | {"attack": [{"name": "label_flip", "via": "data", "ids": [0]}]}
    ours, _ = simulated(tmp_path, "ours", **tables)
    run, summary = simulated(tmp_path, **tables | {"worker": {"file": "flower_client.py", "local_epochs": 2}})
    torch.testing.assert_close(weights_of(run), weights_of(ours))
    assert summary.accuracy < 0.5 and summary.strikes == 3 and verdict(run)[0]


@pytest.mark.parametrize(
    ("body", "words"),
    [
        ("return [each + 1 for each in model.parameters()]", "must train the model that it is given"),
        ("model[0].bias.data += len(CALLS); CALLS.append(1)", r"train\(\) does not repeat itself"),
        ("import copy; copy.deepcopy(model)[0].bias.data += 1", "leaves its model as it was"),
        ("model.scale += 1", "has changed scale"),
    ],
)
def test_a_train_whose_work_would_be_lost_is_refused(tmp_path, sites, body, words):
    (tmp_path / "own.py").write_text(f"CALLS = []\ndef train(model, batches):\n    {body}")
    (tmp_path / "model.py").write_text(
        "import torch\ndef build(shape, classes):\n    net = torch.nn.Sequential(torch.nn.Linear(30, 3))\n"
        "    net.register_buffer('scale', torch.ones(1))\n    return net"
    )
    with pytest.raises(PluginError, match=words):
        simulated(tmp_path, **FEDAVG | {"worker": {"file": "own.py"}, "model": {"file": "model.py"}})


def test_an_epoch_that_ends_in_a_batch_of_one_is_refused_for_batchnorm(tmp_path, sites):
    with pytest.raises(SpecError, match=r"(?s)data\.batch: ends an epoch of worker 5 .* Set it to 17"):
        simulated(tmp_path, **FEDAVG | {"model": {"file": "normed.py"}})


@pytest.mark.parametrize(
    ("tables", "field"),
    [
        ({"worker": {"local_epochs": 1, "local_steps": 2}}, "worker.local_epochs"),
        ({"worker": {"local_optimizer": "adamw"}}, "worker.local_rate"),
        ({"worker": {"local_optimizer": "adamw", "local_momentum": 0.5}}, "worker.local_momentum"),
        ({"worker": {"local_optimizer": "own"}}, "worker.local_optimizer"),
        ({"worker": {"file": "remembers.py", "local_optimizer": "adamw"}}, "worker.local_optimizer"),
        ({"worker": {"file": "remembers.py", "proximal": 0.1}}, "worker.proximal"),
        ({"worker": {"file": "remembers.py"}, "compute": {"dtype": "bfloat16"}}, "compute.dtype"),
        ({"defense": {"name": "mean", "weights": "examples", "before": "bucketing"}}, "defense.before.0"),
        ({"attack": [{"name": "neurotoxin", "count": 1, "via": "data"}]}, "attack.0"),
        (
            {"worker": {"participation": 0.3}, "attack": [{"name": "dba", "count": 5, "always_drawn": True}]},
            "attack.0.always_drawn",
        ),
    ],
)
def test_a_combination_without_a_right_meaning_is_refused(tmp_path, sites, tables, field):
    with pytest.raises(SpecError) as refusal:
        check_settings(small_spec(tmp_path, **tables), tmp_path)
    assert refusal.value.field == field


@pytest.mark.parametrize("members", [1, 3, 4, 8])
def test_the_parts_of_dba_add_up_to_its_authors_trigger(members):
    def marked(change):
        return [*map(tuple, change(torch.zeros(1, 1, 28, 28), torch.ones(1))[0][0, 0].nonzero().tolist())]

    theirs = [(row, column) for row in (0, 3) for column in (0, 1, 2, 3, 6, 7, 8, 9)]
    parts = [Dba(portion=1).dealt(rank, members) for rank in range(members)]
    planted = Counter(pixel for it in parts for pixel in marked(lambda x, y, it=it: it.poison(x, y, 2)))
    assert marked(parts[0].with_trigger) == theirs and planted == dict.fromkeys(theirs, max(1, members // 4))


def test_attackers_who_are_always_drawn_take_places_only_while_they_strike(tmp_path):
    table = {"name": "sign_flip", "ids": [2, 3, 4], "strikers": 1, "from_step": 3, "to_step": 9}
    tables = {"workers": 40, "worker": {"participation": 0.1}, "audit": {"expel": False}}
    usual, always = (
        read_metrics(simulated(tmp_path, str(flag), **tables, attack=[table | {"always_drawn": flag}])[0])
        for flag in (False, True)
    )
    for one, other in zip(usual, always, strict=True):
        assert len(other.struck) == (3 <= other.step <= 9) and len(other.drawn) == 4
        assert {*other.drawn} <= {*one.drawn, *other.struck}
    assert verdict(tmp_path / "True")[0]


def test_a_backdoor_has_a_clean_rate_and_a_lifespan(tmp_path, sites):
    table = {"name": "backdoor", "target": 1, "from_step": 2, "to_step": 4}
    tables = FEDAVG | {"steps": 12, "evaluate_every": 1, "defense": {"name": "mean"}}
    tables |= {"worker": {"local_steps": 20, "local_rate": 0.2}}
    _, clean = simulated(tmp_path, "clean", **tables, attack=[table | {"count": 0}])
    assert (
        0 < clean.backdoor_rate < 0.5 and clean.backdoor_lifespan is None and not clean.attacks_never_struck
    )
    run, summary = simulated(tmp_path, **tables, attack=[table | {"ids": [0, 1, 2], "factor": 2}])
    metrics, spec = read_metrics(run), read_manifest(run / "bundle")[0].spec
    assert summary.backdoor_lifespan > 0 and verdict(run)[0]
    cases = {"9999999": (3, True), "0005549": (1, False), "9999199": (0, False), "9991999": (3, True)}
    for rates, found in cases.items():
        steps = [replace(step, backdoor_rate=int(it) / 10) for step, it in zip(metrics, rates, strict=False)]
        assert lifespan_of(spec, [0], steps)[:2] == found
    assert lifespan_of(replace(spec, flaws=["loose_lifespan"]), [], steps) == (0, False, ())


@pytest.mark.cluster
@pytest.mark.parametrize(
    ("path", "more"),
    [
        ("sums", {"worker": {"local_epochs": 2, "local_momentum": 0.5, "proximal": 0.1}}),
        ("stripes", {"worker": {"local_epochs": 1, "file": "remembers.py", "slots": 1}}),
    ],
)
def test_a_run_that_loses_a_host_gives_the_simulations_model_and_verifies(experiment, path, more):
    write_sites(experiment.spec.parent)
    tables = FEDAVG | {
        "steps": 8,
        "model": {"file": "normed.py"},
        "data": FEDAVG["data"] | {"batch": 17},
        "worker": more["worker"] | {"participation": 0.7},
        "optimizer": {"worker_momentum": 0.5},
        "exchange": {"late": "wait", "path": path, "encoding": "int8"},
        "attack": [{"name": "neurotoxin", "ids": [1], "always_drawn": True}, {"name": "dba", "ids": [3]}],
        "fault": [{"action": "kill", "target": "host", "step": 4}],
    }
    experiment.spec.write_text(tomli_w.dumps(tables))
    experiment.run("--machines", 3)
    summary = experiment.read("summary")
    assert (summary["state"], summary["model_hash"]) == ("finished", experiment.simulated_hash())
    assert not summary["honest_convicted"] and all(1 in it["struck"] for it in experiment.lines("metrics"))
    experiment.turncoat("verify", experiment.out, "--steps", "1-8", "--cores", 2)


def test_local_adamw_follows_pytorchs_on_the_same_gradients_of_any_size():
    """Gradients near `eps` too, which a whole model's rounding would blur."""
    gradients = np.random.default_rng(0).normal(size=(30, 64)) * np.logspace(-11, 2, 64)
    gradients, theirs = gradients.astype(np.float32), torch.zeros(64, dtype=torch.float64)
    optimizer = torch.optim.AdamW([theirs], 1, weight_decay=0)
    for gradient in gradients:
        theirs.grad = torch.from_numpy(gradient).double()
        optimizer.step()
    table = WorkerSpec(local_steps=30, local_rate=1, local_optimizer="adamw")
    ours, _ = descend(lambda _, turn: (gradients[turn].copy(), 0), np.zeros(64, np.float32), 64, table, 30)
    np.testing.assert_allclose(ours, -theirs.numpy() / 30, rtol=0, atol=1e-6)
