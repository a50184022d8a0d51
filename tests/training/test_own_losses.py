"""A score is that of plain PyTorch on the saved weights, or the run is refused."""

import runpy

import numpy as np
import pytest
import torch

import turncoat
from tests.lab.small_runs import simulated, small_spec
from turncoat.spec import SpecError
from turncoat.training.prepare import check_task

MODEL = """
import torch

class Net(torch.nn.Linear):
    def __init__(self, *sizes):
        super().__init__(*sizes)
        self.aux = 0.0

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


@pytest.mark.parametrize("tensor", ["margin", "plain"])
def test_a_parameter_of_the_loss_fails_the_run_once_a_batch_reaches_it(tmp_path, tensor):
    tables = own(tmp_path, f"cross_entropy(logits, labels) * ({tensor} if (labels == 2).sum() > 5 else 1)")
    _, summary = simulated(tmp_path, **tables | {"steps": 100})
    assert summary.state == "failed" and "would never be trained" in summary.reason


def with_line(base, line, loss="cross_entropy(logits, labels)"):
    tables = own(base, loss)
    (base / "model.py").write_text(MODEL.replace("self.aux = 0.0", line) + "KEPT = []\n")
    return small_spec(base, **tables)


@pytest.mark.parametrize(
    "line",
    [
        "self.view = self.weight.detach()",
        "self.array = self.weight.detach().numpy()[1:]",
        "self.rows = {1: (self.weight.data[2].numpy(),)}",
        "KEPT.append(self.weight.T)",
        "self.weight = torch.nn.Parameter(it := torch.ones(3, 40)); self.shape = lambda: it.shape",
        "self.weight.data = torch.from_numpy(it := torch.ones(3, 40).numpy()); KEPT.append(it)",
    ],
)
def test_a_kept_view_is_refused_whether_or_not_a_trial_reads_it(tmp_path, line):
    with pytest.raises(SpecError, match='keeps a view of "weight"'):
        check_task(with_line(tmp_path, line), tmp_path)


@pytest.mark.parametrize(
    "line",
    [
        "__import__('gc').disable(); garbage = [self.weight.data]; garbage.append(garbage)",
        "self.first_result = self.forward(torch.ones(1, 40, requires_grad=True))",
        "self.rnn = torch.nn.LSTM(3, 3); torch.nn.utils.parametrizations.weight_norm(self)",
        "self.weight = torch.nn.Parameter((it := torch.ones(3, 40)).clone()); KEPT.append(it)",
        "self.aux = self.weight.data",  # until the first pass
    ],
)
def test_garbage_graphs_and_copies_are_no_views(tmp_path, line):
    assert check_task(with_line(tmp_path, line), tmp_path).size >= 123


@pytest.mark.parametrize(
    "dummy", ["torch.ones(1, requires_grad=True)", "[torch.nn.Parameter(torch.ones(1))]"]
)
def test_a_reentrant_checkpoint_with_a_kept_dummy_trains_its_layers(tmp_path, dummy):
    (tmp_path / "model.py").write_text(f"""
import torch._dynamo, torch.utils.checkpoint  # or each fork would import the first
class Net(torch.nn.Linear):
    dummy = {dummy}
    def forward(self, x):
        inner = lambda x, _: torch.nn.Linear.forward(self, x)
        dummy = self.dummy[0] if isinstance(self.dummy, list) else self.dummy
        return torch.utils.checkpoint.checkpoint(inner, x, dummy, use_reentrant=True)
def build(shape, classes): return Net(shape[0], classes)
""")
    folder, summary = simulated(tmp_path, workers=4, steps=3, model={"file": "model.py"})
    first, last = (turncoat.Run(folder).state_dict(step)["weight"] for step in (0, 3))
    assert summary.state == "finished" and (first != last).all()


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
