"""A model may cache a function of its weights, and drop that by the signs which plain PyTorch gives."""

import pytest

from tests.lab.small_runs import simulated, verdict
from tests.plugins.files import write
from turncoat import Run, SpecError

MODEL = """
class Pruned(nn.Linear):
    made_for = mask = None

    def train(self, mode=True):
        {on_train}
        return super().train(mode)

    def forward(self, x):
        weight = self.weight
        if self.mask is None or {is_due}:
            self.made_for, self.mask = weight._version, weight.abs() > weight.abs().median()
        logits = nn.functional.linear(x, weight + (weight * self.mask - weight).detach(), self.bias)
        self.mask = None if self.training and {drops} else self.mask
        return logits

def build(shape, classes):
    model = Pruned(shape[0], classes)
    {in_build}
    return model
"""
TRIED = "model.eval()(torch.zeros(1, *shape))"


def run_of(base, name, device="cpu", **parts):
    source = MODEL.format(**{"on_train": "", "is_due": False, "drops": False, "in_build": ""} | parts)
    tables = {"model": {"file": write(base, name, source)}, "compute": {"device": device}}
    return simulated(base, f"{name}.run", steps=4, evaluate_every=1, optimizer={"rate": 1.0}, **tables)[0]


@pytest.mark.parametrize("device", ["cpu", "cpu-process"])
@pytest.mark.parametrize(
    "parts",
    [
        {"is_due": "self.made_for != weight._version", "in_build": TRIED},
        {"is_due": "self.training", "on_train": "self.mask = None if mode else self.mask"},
        {"drops": True},
    ],
    ids=["by_version", "by_mode", "by_training"],
)
def test_it_trains_and_scores_as_without_its_cache(tmp_path, parts, device):
    plain = run_of(tmp_path, "plain", device, is_due=True)
    cached = run_of(tmp_path, "cached", device, **parts)
    assert Run(cached).summary.model_hash == Run(plain).summary.model_hash
    assert list(Run(cached).metrics.loss) == list(Run(plain).metrics.loss)
    assert verdict(cached)[0]


@pytest.mark.parametrize("parts", [{}, {"drops": True, "in_build": TRIED}], ids=str)
def test_one_that_would_outlast_its_weights_is_refused(tmp_path, parts):
    with pytest.raises(SpecError, match="keeps something of earlier weights"):
        run_of(tmp_path, "cached", **parts)


@pytest.mark.parametrize(
    "frozen",
    [
        "model.weight",
        pytest.param("model", marks=pytest.mark.xfail(strict=True, reason="a check never unmerges")),
    ],
)
def test_a_layer_may_merge_into_a_frozen_weight_for_evaluation(tmp_path, frozen):
    source = f"""
class Merging(nn.Linear):
    is_merged = False

    def train(self, mode=True):
        if self.is_merged == mode:
            self.weight.data += (-1 if mode else 1) * self.delta.data
            self.is_merged = not mode
        return super().train(mode)

    def forward(self, x):
        return super().forward(x) + (0 if self.is_merged else x @ self.delta.T)

def build(shape, classes):
    model = Merging(shape[0], classes)
    {frozen}.requires_grad_(False)
    model.delta = nn.Parameter(torch.zeros_like(model.weight))
    return model
"""
    assert (
        simulated(tmp_path, steps=2, model={"file": write(tmp_path, "lora", source)})[1].state == "finished"
    )


def test_a_metric_is_not_blamed_for_the_models_cache(tmp_path):
    source = MODEL.format(on_train="", is_due="self.made_for != weight._version", drops=False, in_build="")
    source = source.replace("weight.abs() > weight.abs().median()", "weight > 0")
    metric = "def metric(outputs, labels, model): return model(torch.eye(40)).sum()"
    tables = {
        "model": {"file": write(tmp_path, "cached", source)},
        "metric": [{"file": write(tmp_path, "total", metric)}],
    }
    assert simulated(tmp_path, steps=1, **tables)[1].state == "finished"


@pytest.mark.parametrize("size", ["3, 3", "3"])
def test_a_stale_cache_of_what_starts_at_zero_is_refused(tmp_path, size):
    source = f"""
class Shifted(nn.Linear):
    def forward(self, x):
        self.shift = None if self.training else self.shift
        return super().forward(x) * (1 + (self.gain.sum() if self.shift is None else self.shift))

def build(shape, classes):
    model = Shifted(shape[0], classes)
    model.gain, model.shift = nn.Parameter(torch.zeros({size})), 0.0
    return model
"""
    with pytest.raises(SpecError, match="earlier weights"):
        simulated(tmp_path, steps=1, model={"file": write(tmp_path, "gated", source)})
