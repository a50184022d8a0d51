"""A model's activations count before a run starts, and never for more than they are."""

import numpy as np
import pytest
import torch

from tests.lab.small_runs import small_spec
from turncoat.bundle import needs
from turncoat.bundle.bundle import check_spec
from turncoat.process.clean_process import run_apart
from turncoat.queue.machine.bundle_builder import check_all
from turncoat.spec import SpecError
from turncoat.spec.schema import ModelSpec
from turncoat.training import models
from turncoat.training.activations import saved_bytes
from turncoat.training.stored import Form

WIDE = {"workers": 4, "steps": 1, "model": {"hidden": [20_000]}}
WIDE["data"] = {"name": "arrays", "path": "data.npz", "batch": 512}
LAYER_BYTES = 4 * 512 * 20_000
OWN = """
from torch import nn

def build(shape, classes):
    return nn.Sequential(nn.Linear(shape[0], 20_000), nn.ReLU(), nn.Linear(20_000, classes))
"""


def test_parameters_constants_views_and_frozen_layers_do_not_count():
    layer, frozen, table = torch.nn.Linear(8, 100), torch.nn.Linear(8, 8), torch.ones(100, 7)
    frozen.requires_grad_(False)
    x = torch.ones(5, 8)
    assert saved_bytes(lambda: layer(frozen(frozen(x).relu())).relu().view(5, 100) @ table) == 20 * (
        8 + 100 + 7
    )
    assert saved_bytes(lambda: torch.func.grad(lambda x: layer(x).sum())(x)) == 0


def test_a_run_counts_a_plugins_activations_for_each_worker(tmp_path, monkeypatch):
    (tmp_path / "own.py").write_text(OWN)
    spec = small_spec(tmp_path, **WIDE | {"model": {"file": "own.py"}})
    size, _, _, saved, *_ = check_spec(spec, tmp_path)
    assert saved == pytest.approx(LAYER_BYTES, rel=0.01)
    free = needs.estimate(spec, size, 1).memory_bytes + 4 * saved
    monkeypatch.setattr(needs, "free_memory_bytes", lambda: free)
    needs.check_room(spec, size, 1, None, activation_bytes=saved)
    free -= 1
    with pytest.raises(SpecError, match="Activations"):
        needs.check_room(spec, size, 1, None, activation_bytes=saved)


def test_a_job_counts_those_of_the_built_in_mlp_and_of_a_model_too_large_to_try(tmp_path):
    np.save(tmp_path / "t.npy", np.random.default_rng(0).integers(99, size=20_000).astype(np.uint16))
    large = {"model": {"name": "transformer", "width": 2048, "layers": 12}, "exchange": {"encoding": "int8"}}
    large["data"] = {"name": "tokens", "path": "t.npy", "test_tokens": 256, "context": 64, "batch": 8}
    specs = [small_spec(tmp_path, **tables) for tables in (WIDE, large)]
    (*_, of_mlp, _), (_, size, *_, of_large, _) = run_apart(check_all, specs, tmp_path)
    assert of_mlp >= 2 * LAYER_BYTES
    assert size > 500e6 and of_large >= 12 * 8 * 64 * 2048 * 4 * 10


def test_a_simulation_whose_activations_do_not_fit_is_refused(experiment):
    experiment.plant("from turncoat.system import room; room.free_memory_bytes = lambda: 1 << 29")
    flags = "--set=model.hidden=[20000]", "--set=data.batch=4096", "--set=steps=1", "--cores=1"
    assert "smaller batch" in experiment.turncoat(
        "simulate", experiment.spec, "--out", experiment.out, *flags, code=2
    )


@pytest.mark.parametrize("heads", [1, 16])
def test_a_transformer_too_large_to_compute_weighs_what_it_does_on_the_processor(heads, monkeypatch):
    monkeypatch.setattr(torch, "set_num_threads", lambda _: None)
    model = ModelSpec(name="transformer", settings={"width": 64, "layers": 2, "heads": heads})
    form = Form((256,), 9, tokens=True)
    computed, large = (models.built_in_activation_bytes(model, form, size, 8) for size in (1, 10**9))
    assert 0.9 * computed < large <= computed
