"""A score is that of the whole test set over the labels that count, and every parameter is trained."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch.nn.functional import cross_entropy

from tests.lab.small_runs import simulated, verdict
from tests.training.bundles import clouds, make_spec
from turncoat.results.files import read_metrics
from turncoat.spec import SpecError
from turncoat.training.prepare import check_task, prepare_task
from turncoat.training.task import Task

IMPORTS = "import torch\nfrom torch import nn\nfrom torch.nn.functional import cross_entropy\n"
FILLING_IN = """
class Model(nn.Embedding):
    def forward(self, x):
        return super().forward(x).mean(1, keepdim=True).expand(-1, x.shape[1], -1)

def build(shape, classes):
    return Model(classes, classes)
"""


def linear(init="pass", result="logits"):
    return f"""
class Model(nn.Linear):
    def forward(self, x):
        self.seen = x.detach().mean()
        logits = super().forward(x)
        return {result}

def build(shape, classes):
    model = Model(shape[0], classes)
    {init}
    return model
"""


def loss(result, top=""):
    return f"{top}\ndef loss(logits, labels, model):\n    return {result}"


def spec_with(folder, arrays, data=None, **sources):
    for name, source in sources.items():
        (folder / f"{name}.py").write_text(IMPORTS + source)
    np.savez(folder / "set.npz", **arrays)
    tables = {name: {"file": folder / f"{name}.py"} for name in sources}
    data = {"name": "arrays", "path": str(folder / "set.npz")} | (data or {})
    return make_spec(folder / "task", data=data, **tables), folder / "task"


def rare_class():
    x, y = clouds(1200, (6,), 2)["x"], (np.arange(1200) % 97 == 0).astype(int)
    return {"train_x": x[:200], "train_y": y[:200], "test_x": x[200:], "test_y": y[200:]}


def masked_tokens(ignored):
    """Each row repeats one token. Most rows have no label that counts."""
    random = np.random.default_rng(0)
    y = np.repeat(random.integers(8, size=(4000, 1)), 12, axis=1)
    mask = random.random(y.shape) < 0.02
    return {"x": np.where(mask, 8, y), "y": np.where(mask, y, ignored)}


@pytest.mark.parametrize(
    "result", ["cross_entropy(logits, labels, torch.tensor([1.0, 99]))", "cross_entropy(logits, labels) ** 9"]
)
def test_the_test_loss_is_that_of_the_whole_test_set(tmp_path, result):
    spec, folder = spec_with(
        tmp_path, rare_class(), model=linear("model.bias.data[0] = 3"), loss=loss(result)
    )
    assert "scores.loss" not in prepare_task(spec, folder).remarks
    task = Task(folder)
    x, labels = (torch.from_numpy(np.load(folder / f"arrays/test_{part}.npy")) for part in "xy")
    weight, bias = task.state_dict(task.initial_model).values()
    names = {
        "logits": x @ weight.T + bias,
        "labels": labels.long(),
        "cross_entropy": cross_entropy,
        "torch": torch,
    }
    assert task.evaluate(task.initial_model)[0] == pytest.approx(float(eval(result, names)), rel=1e-4)


def test_a_loss_that_reads_the_last_pass_is_scored_by_batches_and_says_so(tmp_path):
    result = "0 * cross_entropy(logits, labels) + model.seen"
    spec, folder = spec_with(tmp_path, rare_class(), model=linear(), loss=loss(result))
    assert "mean over batches" in prepare_task(spec, folder).remarks["scores.loss"]
    task = Task(folder)
    mean = np.load(folder / "arrays/test_x.npy").mean()
    assert task.evaluate(task.initial_model)[0] == pytest.approx(mean, abs=1e-5)


@pytest.mark.parametrize("why", ["reads the pass", "reads each row", "too many logits"])
def test_class_weights_count_in_full_where_a_loss_is_scored_by_batches(tmp_path, monkeypatch, why):
    extra = {"reads the pass": "1e-3 * model.seen", "reads each row": "0 * (model.rows * labels).sum()"}
    if why == "too many logits":
        monkeypatch.setattr("turncoat.training.evaluation.MAX_JOINED_LOGITS", 100)
    model = linear("model.bias.data[0] = 3").replace(
        "logits = ", "self.rows = x.detach()[:, 0]\n        logits = "
    )
    own = loss(f"cross_entropy(logits, labels, torch.tensor([1.0, 99])) + {extra.get(why, 0)}")
    spec, folder = spec_with(tmp_path, rare_class(), model=model, loss=own)
    assert "scores.loss" in prepare_task(spec, folder).remarks
    task = Task(folder)
    x, labels = (torch.from_numpy(np.load(folder / f"arrays/test_{part}.npy")) for part in "xy")
    weight, bias = task.state_dict(task.initial_model).values()
    whole = float(cross_entropy(x @ weight.T + bias, labels.long(), torch.tensor([1.0, 99])))
    assert task.evaluate(task.initial_model)[0] == pytest.approx(whole, rel=2e-4)
    (earlier := tmp_path / "earlier").mkdir()
    spec, folder = spec_with(earlier, rare_class(), model=model, loss=own)
    prepare_task(replace(spec, flaws=["batches_by_labels"]), folder)
    assert Task(folder).evaluate(task.initial_model)[0] != pytest.approx(whole, rel=1e-2)


@pytest.mark.parametrize(("ignored", "via"), [(-100, "input"), (9, "data")])
def test_a_masked_model_is_scored_on_its_masks_and_no_figure_is_blank(tmp_path, ignored, via):
    np.savez(tmp_path / "masked.npz", **masked_tokens(ignored))
    (tmp_path / "model.py").write_text(IMPORTS + FILLING_IN)
    data = {"name": "arrays", "path": "masked.npz", "kind": "tokens"} | (
        {"ignore_label": 9} if ignored == 9 else {}
    )
    attack = [{"name": name, "via": via, "count": 1} for name in ("backdoor", "label_flip")]
    tables = {"data": data, "model": {"file": "model.py"}, "optimizer": {"rate": 10}, "attack": attack}
    run, summary = simulated(tmp_path, steps=60, **tables)
    assert (summary.state, summary.accuracy) == ("finished", 1) and summary.loss < 1
    assert summary.backdoor_rate < 0.5 and all(step.train_loss for step in read_metrics(run))
    assert verdict(run)[0]


def test_a_batch_whose_labels_an_attack_takes_away_has_no_gradient(tmp_path):
    spec, folder = spec_with(tmp_path, masked_tokens(-100), {"kind": "tokens"}, model=FILLING_IN)
    prepare_task(spec, folder)
    task = Task(folder)
    gradient, value = task.gradient(task.initial_model, 1, 0, lambda x, y: (x, 0 * y - 100))
    assert value == 0 and not gradient.any()


@pytest.mark.parametrize(
    ("label", "result"),
    [
        (3, "cross_entropy(logits, labels, ignore_index=3)"),
        (255, "cross_entropy(logits, labels, ignore_index=255)"),
        (-1, "cross_entropy(logits[labels >= 0], labels[labels >= 0])"),
        (3, "(cross_entropy(logits, labels, reduction='none') * (labels != 3)).mean()"),
    ],
)
def test_a_loss_that_ignores_a_label_is_refused_until_the_data_does(tmp_path, label, result):
    x, y = clouds(200, (6,)).values()
    sources, arrays = {"model": linear(), "loss": loss(result)}, {"x": x, "y": np.where(y == 3, label, y)}
    spec, folder = spec_with(tmp_path, arrays, **sources)
    with pytest.raises(SpecError, match=rf"label {label}\b.*data\.ignore_label"):
        check_task(spec, folder)
    assert check_task(replace(spec, flaws=["loss_by_batches"]), folder)[1].classes == 4
    assert check_task(*spec_with(tmp_path, arrays, {"ignore_label": label}, **sources))[1].classes == 3


@pytest.mark.parametrize(
    "result",
    [
        "nn.functional.multi_margin_loss(logits, labels)",
        "cross_entropy(logits, labels, reduction='none').max()",
        "-(logits.log_softmax(1) * (labels[:, None] == torch.arange(4))).mean()",
        "(logits[:, 0] - logits[:, :1])[labels > labels[:, None]].sigmoid().sum()",
        "cross_entropy(logits + torch.zeros(4, requires_grad=True), labels)",
    ],
    ids=["hinge", "hardest", "one-hot", "pairs", "a leaf of one pass"],
)
def test_a_loss_with_zeros_in_its_gradient_or_leaves_of_its_own_is_accepted(tmp_path, result):
    x, y = clouds(200, (6,)).values()
    assert check_task(*spec_with(tmp_path, {"x": x, "y": y + 1}, model=linear(), loss=loss(result)))[0] == 28


@pytest.mark.parametrize(
    ("model", "own_loss"),
    [
        (linear(), loss("cross_entropy(logits * scale, labels)", "scale = nn.Parameter(torch.ones(4))")),
        (
            linear(),
            loss("cross_entropy(logits * scale, labels)", "scale = torch.ones(4, requires_grad=True)"),
        ),
        (linear(), loss("cross_entropy(nn.PReLU(4)(logits), labels)")),
        (linear("model.more = [nn.PReLU(4)]", "self.more[0](logits)"), None),
        (linear("model.used_later = {'head': nn.PReLU(4)}"), None),
        (linear("model.scale = torch.ones(4, requires_grad=True)", "logits * self.scale"), None),
    ],
    ids=["in the loss", "a tensor", "made anew", "in a list", "not used yet", "an attribute"],
)
def test_a_parameter_that_would_never_be_trained_is_refused(tmp_path, model, own_loss):
    spec, folder = spec_with(
        tmp_path, clouds(200, (6,)), model=model, **({"loss": own_loss} if own_loss else {})
    )
    with pytest.raises(SpecError, match=r"shape \(4,\).*never be trained"):
        check_task(spec, folder)
    check_task(replace(spec, flaws=["untrained_parameters"]), folder)


def test_a_frozen_parameter_may_lie_anywhere(tmp_path):
    model = linear("model.more = [nn.PReLU(4).requires_grad_(False)]", "self.more[0](logits)")
    assert check_task(*spec_with(tmp_path, clouds(200, (6,)), model=model))[0] == 28
