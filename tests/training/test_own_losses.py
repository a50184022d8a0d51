"""A score is that of plain PyTorch on the saved weights, or the run is refused."""

import runpy

import numpy as np
import pytest
import torch

import turncoat
from tests.lab.small_runs import simulated, small_spec
from turncoat.spec import SpecError
from turncoat.spec.errors import PluginError
from turncoat.training.prepare import check_task
from turncoat.training.views import watch_for_views

MODEL = """
import torch

class Net(torch.nn.Linear):
    def __init__(self, *sizes):
        super().__init__(*sizes)
        self.aux, self.view, self.array = 0.0, self.weight.detach(), self.weight.detach().numpy()

    def forward(self, x):
        logits = super().forward(x)
        self.aux = logits.square().mean()
        return logits

def build(shape, classes):
    return Net(shape[0], classes)
"""
LOSS = """
import torch
from torch.nn.functional import cross_entropy, mse_loss

margin, plain = torch.nn.Parameter(torch.ones(())), torch.ones((), requires_grad=True)

def loss(logits, labels, model):
    return {}
"""


def own(base, loss):
    (base / "model.py").write_text(MODEL)
    (base / "loss.py").write_text(LOSS.format(loss))
    return {"workers": 4, "steps": 2, "model": {"file": "model.py"}, "loss": {"file": "loss.py"}}


def outputs_of(base, folder, classes):
    run, model = turncoat.Run(folder), runpy.run_path(base / "model.py")["build"]((40,), classes)
    model.load_state_dict(run.state_dict())
    x, y = run.test_set()
    return model(x).detach(), y, model


def regression(base, *weights):
    x = np.random.default_rng(0).normal(size=(400, 40))
    y = 0.1 + x[:, : len(weights)] * weights
    np.savez(base / "targets.npz", train_x=x[:100], train_y=y[:100], test_x=x[100:], test_y=y[100:])
    return {
        "data": {"name": "arrays", "path": "targets.npz", "task": "regression"},
        "metric": [{"name": "r2"}],
    }


def test_on_a_device_a_loss_and_a_metric_get_what_the_pass_has_left(tmp_path):
    tables = own(tmp_path, "cross_entropy(logits, labels) + model.aux")
    (tmp_path / "aux.py").write_text("def metric(logits, labels, model):\n    return model.aux\n")
    folder, summary = simulated(
        tmp_path, **tables, compute={"device": "cpu-process"}, metric=[{"file": "aux.py"}]
    )
    logits, y, model = outputs_of(tmp_path, folder, 3)
    assert summary.loss == pytest.approx(
        (torch.nn.functional.cross_entropy(logits, y) + model.aux).item(), 1e-4
    )
    assert summary.metrics["aux"] == pytest.approx(model.aux.item(), 1e-4)


def test_a_regression_has_its_own_loss_over_several_batches_and_the_r2_of_what_varies(tmp_path):
    folder, summary = simulated(
        tmp_path, **own(tmp_path, "mse_loss(logits, labels)"), **regression(tmp_path, 1, 0)
    )
    outputs, y, _ = outputs_of(tmp_path, folder, 2)
    squares = (outputs - y).square()
    assert summary.loss == pytest.approx(squares.mean().item(), 1e-4)
    r2 = 1 - squares[:, 0].mean() / y[:, 0].var(correction=0)
    assert summary.metrics["r2"] == pytest.approx(r2.item(), abs=1e-4)


def test_r2_is_refused_if_no_target_varies(tmp_path):
    with pytest.raises(SpecError, match="every target is constant"):
        check_task(small_spec(tmp_path, **regression(tmp_path, 0, 0)), tmp_path)


@pytest.mark.parametrize("scale", ["model.view.norm()", "float(abs(model.array).sum())"])
def test_a_kept_view_that_only_the_loss_or_numpy_reads_is_refused(tmp_path, scale):
    with pytest.raises(SpecError, match='keeps a view of "weight"'):
        check_task(
            small_spec(tmp_path, **own(tmp_path, f"cross_entropy(logits / {scale}, labels)")), tmp_path
        )


@pytest.mark.parametrize("tensor", ["margin", "plain"])
def test_a_parameter_of_the_loss_fails_the_run_once_a_batch_reaches_it(tmp_path, tensor):
    tables = own(tmp_path, f"cross_entropy(logits, labels) * ({tensor} if (labels == 2).sum() > 5 else 1)")
    _, summary = simulated(tmp_path, **tables | {"steps": 100})
    assert summary.state == "failed" and "would never be trained" in summary.reason


@pytest.mark.parametrize(
    "scale",
    [
        "view.norm()",
        pytest.param("array.max()", marks=pytest.mark.xfail(strict=True, reason="NumPy has no hook")),
    ],
)
def test_so_does_a_kept_view(tmp_path, scale):
    rare = "model.training and (labels == 2).sum() > 5"
    tables = own(tmp_path, f"cross_entropy(logits, labels) * (model.{scale} if {rare} else 1)")
    _, summary = simulated(tmp_path, **tables | {"steps": 100})
    assert summary.state == "failed" and 'keeps a view of "weight"' in summary.reason


def test_only_a_model_whose_memory_is_held_elsewhere_is_watched_for_views():
    layers = torch.nn.ModuleList([torch.nn.LSTM(3, 3), torch.nn.TransformerEncoderLayer(4, 2, 4)])
    assert watch_for_views(layers) is None
    embedding = torch.nn.Embedding.from_pretrained(pretrained := torch.ones(5, 3), freeze=False)
    with watch_for_views(embedding):
        assert embedding.weight.T.sum() == 15
        with pytest.raises(PluginError, match="keeps a view"):
            pretrained.sum()


def test_a_state_dict_has_the_models_extra_state(tmp_path):
    extra = """
    def get_extra_state(self):
        return {"version": (2, "b"), "tensor": torch.ones(2), "array": torch.arange(3).numpy()}

    def set_extra_state(self, state):
        self.loaded = state

def build"""
    tables = own(tmp_path, "cross_entropy(logits, labels)")
    (tmp_path / "model.py").write_text(MODEL.replace("\ndef build", extra))
    folder, summary = simulated(tmp_path, **tables)
    logits, y, model = outputs_of(tmp_path, folder, 3)
    assert repr(model.loaded) == repr(model.get_extra_state())
    assert summary.loss == pytest.approx(torch.nn.functional.cross_entropy(logits, y).item(), 1e-4)


def test_logits_of_a_models_own_autocast_are_scored_on_a_device_as_in_pytorch(tmp_path):
    cast = 'with torch.autocast("cpu", torch.bfloat16): logits = super()'
    (tmp_path / "model.py").write_text(MODEL.replace("logits = super()", cast))
    tables = {"workers": 4, "steps": 2, "model": {"file": "model.py"}, "compute": {"device": "cpu-process"}}
    folder, summary = simulated(
        tmp_path, **tables, metric=[{"name": "perplexity"}, {"name": "accuracy_by_class"}]
    )
    logits, y, _ = outputs_of(tmp_path, folder, 3)
    last_place = torch.finfo(logits.dtype).eps  # which the order of the examples decides
    assert summary.loss == pytest.approx(torch.nn.functional.cross_entropy(logits, y).item(), 2 * last_place)
    assert summary.accuracy == pytest.approx((logits.argmax(1) == y).double().mean().item())


def test_a_device_computes_in_float32_whatever_a_models_file_asks_for(tmp_path):
    check = """
        kinds = torch.backends.cuda.matmul, torch.backends.cudnn.conv, torch.backends.cudnn.rnn
        assert "turncoat.device.lane" not in sys.modules or {it.fp32_precision for it in kinds} == {"ieee"}
        return logits"""
    asks = 'import sys\ntorch.set_float32_matmul_precision("high")\ntorch.backends.fp32_precision = "tf32"'
    (tmp_path / "model.py").write_text(MODEL.replace("\n        return logits", check) + asks)
    tables = {"workers": 4, "steps": 1, "model": {"file": "model.py"}, "compute": {"device": "cpu-process"}}
    assert simulated(tmp_path, **tables)[1].state == "finished"


def test_the_shape_and_the_type_of_a_kept_view_may_be_read():
    embedding, x = torch.nn.Embedding.from_pretrained(kept := torch.ones(5, 3), freeze=False), torch.ones(3)
    with watch_for_views(embedding):
        assert (kept.shape, kept.dtype, len(kept), kept.size(1)) == ((5, 3), torch.float32, 5, 3)
        assert (x.to(kept).expand_as(kept) + kept.new_ones(3) + torch.ones_like(kept)).sum() == 45
        for read in (lambda: kept.T, lambda: kept.data, lambda: kept.to(x), lambda: x.new_tensor(kept)):
            with pytest.raises(PluginError, match="keeps a view"):
                read()
