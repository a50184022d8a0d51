"""Regression, metrics, ranking and looking inside a run, each against plain PyTorch."""

import json
import math
import shutil
import subprocess
import sys

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.nn.utils import parameters_to_vector

import turncoat
from tests.lab.small_runs import small_spec, verdict
from tests.training.bundles import EXAMPLES, clouds
from turncoat.bundle.bundle import check_spec
from turncoat.report.compare import MEASURES
from turncoat.report.contents import gather
from turncoat.report.curves import NAMES
from turncoat.results.files import TAKEN_NAMES
from turncoat.training.data.shards import Shards
from turncoat.training.stored import read_description
from turncoat.training.task import Task

PLAIN = {
    "workers": 4,
    "steps": 3,
    "model": {"hidden": [7]},
    "defense": {"name": "mean"},
    "exchange": {"encoding": "float32"},
    "optimizer": {"rate": 0.1, "worker_momentum": 0},
}
OWN = """
def metric(outputs, labels, model, k):
    top = (outputs.topk(k).indices == labels[:, None]).any(1).float().mean()
    outputs.zero_(), labels.zero_()
    return {"top": top, "bias": model[1].bias.sum()}
"""
BY_BATCH = "def metric(outputs, labels): return -outputs.amax(1).mean()"


def plain_model(run, step=None):
    weights = run.state_dict(step)
    model = nn.Sequential(nn.Flatten(), nn.Linear(6, 7), nn.ReLU(), nn.Linear(7, len(weights["3.bias"])))
    model.load_state_dict(weights)
    return model


def prices(folder):
    random = np.random.default_rng(0)
    x = random.normal(size=(900, 6))
    y = x[:, :2] * [5e4, 0.1] + [3e5, -100] + random.normal(size=(900, 2)) * [1e3, 0.01]
    np.savez(folder / "d.npz", train_x=x[:300], train_y=y[:300], test_x=x[300:], test_y=y[300:])
    return {"name": "arrays", "path": "d.npz", "task": "regression"}, y[:300], y[300:]


@pytest.mark.parametrize(
    ("tables", "criterion"), [({}, nn.MSELoss()), ({"loss": {"name": "huber"}}, nn.HuberLoss())]
)
def test_regression_is_plain_sgd_on_standardised_targets(tmp_path, tables, criterion):
    data, train_y, test_y = prices(tmp_path)
    experiment = turncoat.Experiment(
        tmp_path, **PLAIN, **tables, data=data, metric=[{"name": "mae"}, {"name": "r2"}]
    )
    run = experiment.simulate(tmp_path / "run", 2)
    task, model = Task(run.folder / "bundle"), plain_model(run, 0)
    sgd = torch.optim.SGD(model.parameters(), lr=0.1)
    for step in (1, 2, 3):
        x, y = (
            torch.from_numpy(np.concatenate([task.batch(step, w)[at] for w in range(4)])) for at in (0, 1)
        )
        assert (y - x[:, :2]).abs().max() < 0.5
        sgd.zero_grad()
        criterion(model(x), y).backward()
        sgd.step()
    torch.testing.assert_close(run.state_dict(), dict(model.state_dict()))
    x, y = run.test_set()
    errors = model(x).detach().numpy() * train_y.std(0) + train_y.mean(0) - test_y
    r2 = np.mean(1 - (errors**2).mean(0) / test_y.var(0))
    expected = {"rmse": np.sqrt((errors**2).mean()), "mae": np.abs(errors).mean(), "r2": r2}
    assert run.summary.metrics == pytest.approx(expected, 1e-4)
    assert run.summary.loss == pytest.approx(criterion(model(x), y).item(), 1e-5)
    assert (run.summary.state, run.summary.accuracy, run.summary.notes) == ("finished", None, [])


def test_a_sweep_of_regressions_is_ranked_by_their_error_even_if_one_diverges(tmp_path):
    attacks = [{"name": "ipm", "count": 1, "factor": factor} for factor in (0.1, 1e9)]
    tables = PLAIN | {"workers": 5, "steps": 10, "data": prices(tmp_path)[0], "audit": {"expel": False}}
    experiment = turncoat.Experiment(
        tmp_path, **tables, sweep={"defense": ["mean", "median"], "attack": attacks}
    )
    with pytest.warns(RuntimeWarning, match="diverged"):
        runs = experiment.sweep(tmp_path / "out", 2)
    assert runs.table.measure[0] == "rmse" and "accuracy" not in set(runs.table.measure)
    assert sorted(np.isinf(runs.summaries.rmse)) == [False, False, False, True]
    assert "<th>Rmse</th>" in runs.report(tmp_path / "report.html").read_text()
    runs.export(tmp_path / "files")
    [worst] = (
        line for line in (tmp_path / "files/grid-rmse.tex").read_text().splitlines() if "worst" in line
    )
    assert ["infty" in cell for cell in worst.split("&")[1:]] == [True, False]
    runs[0].export(tmp_path / "files")
    assert not list(tmp_path.glob("files/grid-*"))


@pytest.fixture(scope="module")
def measured(tmp_path_factory):
    folder = tmp_path_factory.mktemp("measured")
    x, y = clouds(1000, (6,)).values()
    np.savez(folder / "d.npz", train_x=x[:300], train_y=y[:300], test_x=x[300:], test_y=y[300:])
    (folder / "own.py").write_text(OWN)
    (folder / "doubt.py").write_text(BY_BATCH)
    metrics = [{"file": "own.py", "k": 2}, {"name": "accuracy_by_class"}, {"name": "perplexity"}]
    metrics.append({"file": "doubt.py", "by_batch": True, "rank": True, "higher_is_better": False})
    experiment = turncoat.Experiment(
        folder, **PLAIN, data={"name": "arrays", "path": "d.npz"}, metric=metrics
    )
    return experiment, experiment.simulate(folder / "run", 2)


def test_metrics_are_what_the_state_dict_gives_on_the_test_set(measured):
    run, raw = measured[1], clouds(1000, (6,))
    model, (x, y) = plain_model(run), run.test_set()
    np.testing.assert_allclose(x, (raw["x"][300:] - raw["x"][:300].mean(0)) / raw["x"][:300].std(0), 1e-5)
    assert y.tolist() == raw["y"][300:].tolist()
    logits = model(x).detach()
    right = (logits.argmax(1) == y).float()
    by_class = {f"accuracy_{label}": right[y == label].mean().item() for label in range(4)}
    expected = by_class | {
        "mean_class_accuracy": np.mean([*by_class.values()]),
        "worst_class_accuracy": min(by_class.values()),
        "perplexity": math.exp(functional.cross_entropy(logits, y)),
        "top": ((logits > logits.gather(1, y[:, None])).sum(1) < 2).float().mean().item(),
        "bias": model[1].bias.sum().item(),
        "doubt": -logits.amax(1).mean().item(),
    }
    assert run.summary.metrics == pytest.approx(expected, 1e-5)
    assert run.summary.accuracy == pytest.approx(right.mean().item())
    assert run.metrics.loc[3, list(expected)].to_dict() == run.summary.metrics


def test_verify_repeats_the_metrics(measured, tmp_path):
    run = shutil.copytree(measured[1].folder, tmp_path / "run")
    assert verdict(run)[0]
    first, *others = (run / "metrics.jsonl").read_text().splitlines()
    (line := json.loads(first))["metrics"]["top"] += 0.001
    (run / "metrics.jsonl").write_text("\n".join([json.dumps(line), *others, ""]))
    is_sound, said = verdict(run, [1, 2, 3])
    assert not is_sound and "step 1: metrics.jsonl gives metrics" in said


def test_reports_rank_by_the_named_metric_and_keep_namesakes_apart(measured, tmp_path):
    experiment, run = measured
    other = experiment.set({"metric.0.k": 3}, seed=1).simulate(tmp_path / "run", 2)
    [grid] = gather([run.folder, other.folder]).grids
    assert (grid.headline.name, grid.headline.higher_is_better) == ("doubt", False)
    runs = turncoat.Runs(run, other)
    seeds = runs.table.set_index("measure").seeds
    assert seeds["perplexity"] == 2 and seeds.filter(like="top").tolist() == [1, 1]
    assert "Test accuracy_by_class" in runs.report(tmp_path / "report.html").read_text()


@pytest.mark.parametrize(
    ("result", "words"),
    [
        ("{'loss': 1}", "already have one"),
        ("{'../x': 1}", "A name is"),
        ("outputs", "must return a number"),
        ("__import__('time').time_ns() % 10**9", "does not repeat itself"),
    ],
)
def test_a_metric_that_cannot_be_a_column_is_refused(tmp_path, result, words):
    (tmp_path / "own.py").write_text(f"def metric(outputs, labels): return {result}")
    with pytest.raises((turncoat.SpecError, turncoat.PluginError), match=words):
        check_spec(small_spec(tmp_path, metric=[{"file": "own.py"}]), tmp_path)


def test_no_metric_can_take_the_name_of_a_curve_a_measure_or_a_column(measured):
    others = set(turncoat.Runs(measured[1]).summaries) - set(measured[1].summary.metrics)
    assert {*NAMES, *others, *(each.name for each in MEASURES)} <= TAKEN_NAMES


@pytest.mark.parametrize(("momentum", "encoding"), [(0, "float32"), (0.5, "float32"), (0.5, "int8")])
def test_inputs_are_what_each_worker_sent(measured, tmp_path, momentum, encoding):
    changes = {"optimizer.worker_momentum": momentum, "exchange.encoding": encoding, "audit.expel": False}
    attack = [{"name": "ipm", "ids": [4], "factor": 2}, {"name": "silent", "ids": [5]}]
    run = measured[0].set(changes, workers=6, metric=[], attack=attack).simulate(tmp_path / "run", 2)
    task, sent = Task(run.folder / "bundle"), dict.fromkeys(range(4), 0)
    for step in (1, 2):
        model = plain_model(run, step - 1)
        for worker in range(4):
            x, y = map(torch.from_numpy, task.batch(step, worker))
            gradient = torch.autograd.grad(functional.cross_entropy(model(x), y), [*model.parameters()])
            sent[worker] = momentum * sent[worker] + (1 - momentum) * parameters_to_vector(gradient)
    sent[4], inputs = -2 * sum(sent.values()) / 4, run.inputs(2)
    torch.testing.assert_close(inputs, sent, rtol=0, atol=1e-6 if encoding == "float32" else 1e-2)
    moved = parameters_to_vector(model.parameters()) - parameters_to_vector(plain_model(run, 2).parameters())
    torch.testing.assert_close(moved, 0.1 * sum(inputs.values()) / 5, rtol=0, atol=1e-6)
    torch.testing.assert_close(run.inputs(2, [4, 5]), {4: inputs[4]}, rtol=0, atol=0)
    with pytest.raises(LookupError, match="steps 1 to 3"):
        run.inputs(4)


def script(name, *arguments):
    command = [sys.executable, EXAMPLES / name, *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def test_a_hugging_face_model_on_a_token_file_has_its_own_loss_and_gradient(tmp_path):
    from transformers import GPT2Config, GPT2LMHeadModel

    script("write_tokens.py", tmp_path / "tokens.bin", EXAMPLES.parent / "docs/start/tutorial.md")
    data = {"data.name": "tokens", "data.path": tmp_path / "tokens.bin", "data.classes": 1024}
    experiment = turncoat.Experiment.load(EXAMPLES / "language.toml").set(data, steps=6)
    experiment = experiment.set({"model.dropout": 0.0, "exchange.encoding": "float32"})
    run = experiment.simulate(tmp_path / "run", 2)
    assert [each.worker for each in run.summary.convicted] == run.summary.attackers
    model = GPT2LMHeadModel(
        GPT2Config(vocab_size=1024, n_positions=32, n_embd=32, n_layer=2, n_head=2)
    ).eval()

    def loss(x, y):
        return model(x, labels=y, shift_labels=y).loss

    model.load_state_dict(run.state_dict())
    assert run.summary.metrics == pytest.approx({"perplexity": loss(*run.test_set()).exp().item()}, 1e-4)
    assert run.summary.metrics["perplexity"] < run.metrics.perplexity[1]
    model.load_state_dict(run.state_dict(0))
    batch = Shards(bundle := run.folder / "bundle", told := read_description(bundle), None)
    batch.draw(1, 0, 0, room := batch.room(told.batch))
    gradient = torch.autograd.grad(loss(*map(torch.from_numpy, (room.x, room.y))), [*model.parameters()])
    torch.testing.assert_close(run.inputs(1, [0])[0] / (1 - 0.9), parameters_to_vector(gradient))


def test_the_examples_learn(tmp_path):
    clinics = turncoat.Experiment.load(EXAMPLES / "clinics.toml").simulate(tmp_path / "a", 2)
    assert clinics.summary.metrics["r2"] > 0.7
    assert script("look_inside.py", clinics.folder, 10).count("attacker") == 3
    images = turncoat.Experiment.load(EXAMPLES / "images.toml").set(steps=50, evaluate_every=50)
    summary = images.simulate(tmp_path / "b", 2).summary
    assert summary.metrics["mean_class_accuracy"] == pytest.approx(summary.accuracy)  # its classes are even
    assert summary.accuracy > 0.3 and 0 < summary.metrics["calibration_error"] < 1


PAIRED = """
import numpy as np

def metric(outputs, labels):
    y = np.load("d.npz")["test_y"].ravel()
    return float(np.allclose(labels.numpy().ravel(), y[y != -100], atol=1e-4))
"""


@pytest.mark.parametrize("task", ["classes", "tags", "regression"])
def test_a_metric_gets_the_rows_in_the_test_sets_own_order(tmp_path, task):
    random = np.random.default_rng(0)
    x = random.integers(9, size=(700, 12))
    tags = np.where(random.random(x.shape) < 0.3, -100, x % 3)
    y, keys = {
        "classes": (x[:, 0] % 3, {}),
        "tags": (tags, {"kind": "tags"}),
        "regression": (x[:, :2] / 7, {"task": "regression"}),
    }[task]
    np.savez(tmp_path / "d.npz", train_x=x, train_y=y, test_x=x, test_y=y)
    (tmp_path / "paired.py").write_text(PAIRED)
    model = {"name": "transformer", "width": 8, "layers": 1, "heads": 1} if task == "tags" else {"hidden": []}
    tables = {"data": {"name": "arrays", "path": "d.npz", **keys}, "metric": [{"file": "paired.py"}]}
    experiment = turncoat.Experiment(tmp_path, workers=4, steps=1, model=model, **tables)
    assert experiment.simulate(tmp_path / "run", cores=1).summary.metrics["paired"] == 1
