"""What an experiment makes of its data and model: who holds the examples, and how it is scored."""

import numpy as np
import pytest

from tests.lab.small_runs import CORES, simulated, small_spec, verdict
from turncoat.protocol.manifest import read_manifest
from turncoat.results.due_steps import default_period
from turncoat.results.files import read_metrics
from turncoat.simulate.command import simulate
from turncoat.spec import Spec, SpecError

OWN_MODEL = """
import os
import torch

class Model(torch.nn.Linear):
    def forward(self, x):
        if not self.training and self.bias.any() and os.path.exists({broken!r}):
            raise RuntimeError("cannot evaluate")
        return super().forward(x)

def build(shape, classes):
    model = Model(shape[0], classes)
    model.bias.data.zero_()
    model.weight.data.fill_(float(open({start!r}).read()))
    return model
"""


@pytest.mark.parametrize(("among", "learns_all"), [({}, True), ({"among": "all"}, False)])
def test_attackers_who_send_the_honest_mean_keep_no_class_from_the_model(tmp_path, among, learns_all):
    data = {"name": "arrays", "path": "data.npz", "split": "sorted", **among}
    attack = [{"name": "ipm", "factor": -1, "count": 5, "placement": "together"}]
    tables = {"data": data, "attack": attack, "defense": {"name": "mean"}, "audit": {"expel": False}}
    run, summary = simulated(tmp_path, steps=30, **tables)
    assert (summary.accuracy > 0.95) == learns_all
    assert read_manifest(run / "bundle")[0].spec.data.among == among.get("among", "honest")


def test_a_run_is_not_passed_off_as_that_of_changed_data(tmp_path):
    run, summary = simulated(tmp_path, steps=2)
    spec, arrays = small_spec(tmp_path, steps=2), dict(np.load(tmp_path / "data.npz"))
    np.savez_compressed(tmp_path / "data.npz", **arrays)
    assert simulate(spec, tmp_path, run) == summary
    for name in arrays:
        np.savez(tmp_path / "data.npz", **arrays | {name: arrays[name][::-1]})
        with pytest.raises(SpecError, match=r"data\.path: has changed"):
            simulate(spec, tmp_path, run)
    (tmp_path / "data.npz").unlink()
    assert simulate(spec, tmp_path, run) == summary


def test_a_run_without_a_score_has_failed_and_one_with_other_initial_values_is_another(tmp_path, flag):
    broken, start = flag, tmp_path / "start"
    (tmp_path / "model.py").write_text(OWN_MODEL.format(broken=str(broken), start=str(start)))
    broken.touch()
    start.write_text("0.1")
    run, summary = simulated(tmp_path, steps=3, model={"file": "model.py"})
    assert summary.state == "failed" and "cannot evaluate" in summary.reason
    broken.unlink()
    assert verdict(run)[0]
    spec = small_spec(tmp_path, steps=3, model={"file": "model.py"})
    summary = simulate(spec, tmp_path, run, cores=CORES)
    assert summary.state == "finished" and summary.accuracy > 0.5
    start.write_text("0.2")
    with pytest.raises(SpecError, match="start: is read by a plug-in, and has other contents"):
        simulate(spec, tmp_path, run)


def test_the_steps_that_are_asked_for_are_evaluated_however_soon_they_are_thinned(tmp_path):
    storage = {"snapshot_every": 4, "aggregates_mb": 0}
    run, _ = simulated(tmp_path, steps=20, evaluate_every=3, storage=storage)
    assert [step.step for step in read_metrics(run) if step.accuracy] == [3, 6, 9, 12, 15, 18, 20]
    assert read_manifest(run / "bundle")[0].made_with.startswith("PyTorch 2.")


@pytest.mark.parametrize(
    ("workers", "steps", "period"), [(512, 20_000, 100), (512, 200, 20), (8, 20_000, 1000), (8, 5, 1)]
)
def test_by_default_a_curve_has_round_steps_and_costs_little(workers, steps, period):
    assert default_period(Spec(workers=workers, steps=steps), 10_000) == period
