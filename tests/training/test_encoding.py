"""A run has 8-bit inputs only if its gradients fit in them, and keeps what it chose."""

import numpy as np
import pytest
from msgspec.structs import replace

import turncoat
from tests.defenses.test_recomputing import EDITION_OF_0_5
from tests.lab.small_runs import CORES
from tests.spec.test_flaws import prepared
from tests.test_known_issues import holds, known
from tests.training.bundles import EXAMPLES
from turncoat.bundle import needs
from turncoat.bundle.bundle import with_encoding
from turncoat.bundle.planned import plan, write_planned
from turncoat.protocol.manifest import read_manifest
from turncoat.queue.machine.bundle_builder import BundleBuilder
from turncoat.report.contents import gather
from turncoat.spec import SpecError, load_spec, spec_from_dict
from turncoat.spec.flaws import EDITION
from turncoat.spec.sweep import expand

MODEL = """
import torch
from torch import nn

class Model(nn.Module):
    def __init__(self, classes, side, head):
        super().__init__()
        self.side, self.small = side, nn.Linear(20, classes, bias=False)
        self.body = nn.Sequential(nn.Linear(20, 64), nn.Tanh(), nn.Linear(64, classes))
        self.body[2].weight.data *= head
        self.cancelled = nn.Parameter(torch.zeros(1))

    def forward(self, x):
        return self.body(x) + self.side * self.small(x) + self.cancelled

def build(shape, classes, side=1.0, head=1.0):
    return Model(classes, side, head)
"""
BAG = """
from torch import nn

def build(shape, classes):
    return nn.Sequential(nn.Embedding(1000, 2), nn.Flatten(), nn.Linear(6, 999), nn.Linear(999, classes))
"""


def tables_for(base, scales=(), **tables):
    """Clouds of points, whose first columns have these scales."""
    random = np.random.default_rng(0)
    y = random.integers(4, size=6000)
    x = random.normal(size=(4, 20))[y] * 0.6 + random.normal(size=(6000, 20))
    x[:, : len(scales)] *= scales
    np.savez(base / "data.npz", x=x.astype(np.float32), y=y)
    np.savez(base / "tokens.npz", x=random.integers(1000, size=(6000, 3)), y=y)
    (base / "model.py").write_text(MODEL)
    (base / "bag.py").write_text(BAG)
    data = {"name": "arrays", "path": "data.npz", "normalize": False}
    return {"workers": 8, "steps": 2, "model": {"hidden": []}, "data": data, "audit": {"key": "k"}} | tables


def wide(base, **tables):
    return turncoat.Experiment(base, **tables_for(base, [1000], **tables))


WIDENING = """
import torch

class Model(torch.nn.Linear):
    def forward(self, x):
        gain = 1 + 999 * (self.bias.detach().abs().max() > 0)
        return super().forward(torch.cat([x[:, :1] * gain, x[:, 1:]], 1))

def build(shape, classes):
    model = Model(20, classes)
    torch.nn.init.zeros_(model.bias)
    return model
"""


@known("the trial sees only the initial model")
def test_a_column_that_widens_only_in_training_costs_the_median_nothing(tmp_path):
    (tmp_path / "widening.py").write_text(WIDENING)
    tables = {
        "optimizer": {"name": "adamw", "rate": 0.003, "schedule": "cosine"},
        "defense": {"name": "median"},
    }
    asked = turncoat.Experiment(
        tmp_path, **tables_for(tmp_path, steps=200, model={"file": "widening.py"}, **tables)
    )
    default, exact = (
        asked.set(changes).simulate(tmp_path / str(len(changes)), cores=1).summary.accuracy
        for changes in ({}, {"exchange.encoding": "float32"})
    )
    holds(default > exact - 0.01)


def test_one_wide_column_costs_the_median_nothing_under_adamw(tmp_path):
    optimizer = {"name": "adamw", "rate": 0.003, "schedule": "cosine"}
    asked = wide(tmp_path, steps=400, optimizer=optimizer, defense={"name": "median"})
    default, short = (
        asked.set(changes).simulate(tmp_path / str(len(changes)), cores=1)
        for changes in ({}, {"exchange.encoding": "int8"})
    )
    assert default.summary.accuracy > 0.86 > short.summary.accuracy + 0.01
    assert (default.spec.exchange.encoding, short.spec.exchange.encoding) == ("float32", "int8")
    assert "inputs are float32, because" in default.summary.notes[0] and not short.summary.notes


@pytest.mark.parametrize(
    ("scales", "tables", "encoding"),
    [
        ([], {}, "int8"),
        ([10], {}, "int8"),
        ([100], {}, "float32"),
        ([1e9], {"model": {"hidden": [200, 200]}}, "float32"),
        ([1e-4], {}, "float32"),
        ([20], {"optimizer": {"worker_momentum": 0}}, "int8"),
        ([20], {"optimizer": {"worker_momentum": 0.999}}, "float32"),
        ([], {"model": {"file": "model.py"}}, "int8"),
        ([], {"model": {"file": "model.py", "side": 1e-3}}, "float32"),
        ([], {"model": {"file": "model.py", "head": 0}}, "float32"),
        (
            [],
            {"model": {"file": "bag.py"}, "data": {"name": "arrays", "path": "tokens.npz", "tokens": True}},
            "float32",
        ),
    ],
)
def test_the_choice_follows_the_gradients(tmp_path, scales, tables, encoding):
    spec = spec_from_dict(tables_for(tmp_path, scales, **tables), tmp_path)
    assert with_encoding(spec, tmp_path).exchange.encoding == encoding


@pytest.mark.parametrize("name", ["main", "headline"])
def test_the_main_job_keeps_8_bits(name):
    assert with_encoding(load_spec(EXAMPLES / f"{name}.toml"), EXAMPLES).exchange.encoding == "int8"


def test_the_choice_is_the_same_under_every_seed_even_at_the_limit(tmp_path):
    def chosen(scale, seed):
        (base := tmp_path / f"{scale}-{seed}").mkdir()
        spec = spec_from_dict(tables_for(base, [scale], seed=seed), base)
        return with_encoding(spec, base).exchange.encoding

    scales = range(30, 60, 3)
    [choices] = {tuple(chosen(scale, seed) for scale in scales) for seed in range(4)}
    assert set(choices) == {"int8", "float32"}


def test_the_choice_holds_in_an_extension_and_in_a_branch_on_other_data(tmp_path):
    asked = wide(tmp_path)
    asked.simulate(tmp_path / "run", cores=CORES)
    longer = asked.set(steps=4).simulate(tmp_path / "run", cores=CORES)
    named = asked.set({"exchange.encoding": "float32"}, steps=4).simulate(tmp_path / "named", cores=CORES)
    assert longer.summary.model_hash == named.summary.model_hash and longer.verify()
    with pytest.raises(SpecError, match=r"exchange\.encoding: is 'int8'"):
        asked.set({"exchange.encoding": "int8"}, steps=4).simulate(tmp_path / "run")
    arrays = np.load(tmp_path / asked.spec.data.settings["path"])
    np.savez(
        narrow := tmp_path / "narrow.npz",
        **{k: (a - a.mean(0)) / a.std(0) if k.endswith("x") else a for k, a in arrays.items()},
    )
    other = asked.set({"data.path": str(narrow)})
    assert other.simulate(tmp_path / "alone", CORES).spec.exchange.encoding == "int8"
    branch = other.simulate(tmp_path / "b", CORES, start=(tmp_path / "run", 2))
    assert branch.spec.exchange.encoding == "float32"

    missing = replace(asked.set(steps=4).spec, seed=1)
    write_planned(tmp_path, [plan(missing, tmp_path, "missing", "failed")])
    [group] = [g for grid in gather([tmp_path]).grids for g in grid.groups.values() if len(g.runs) > 1]
    assert len(group.runs) == 3


@pytest.mark.parametrize(("edition", "encoding"), [(EDITION, "float32"), (EDITION_OF_0_5, "int8")])
def test_a_job_is_sized_and_prepared_with_the_choice_unless_0_5_took_it(tmp_path, edition, encoding):
    bundle = prepared(tmp_path, wide(tmp_path).spec, defaults_of_0_4=True, edition=edition)
    assert read_manifest(bundle)[0].spec.exchange.encoding == encoding
    [checked] = BundleBuilder().check(tmp_path / "package", tmp_path / "checked")
    assert checked.spec.exchange.encoding == "float32"


def test_a_run_that_fits_only_in_8_bits_is_refused_if_it_cannot_have_them(tmp_path, monkeypatch):
    spec, size = wide(tmp_path).spec, 10**6
    monkeypatch.setattr(needs, "free_memory_bytes", lambda: needs.estimate(spec, size, 1).memory_bytes)

    def check(chosen):
        needs.check_any_encoding(lambda each: needs.check_room(each, size, 1, None), spec, lambda: chosen)

    check(spec.or_encoding("int8"))
    with pytest.raises(SpecError, match="with float32 inputs"):
        check(with_encoding(spec, tmp_path))


def test_sums_are_refused_where_8_bits_will_not_do(tmp_path):
    with pytest.raises(SpecError, match=r"exchange\.path: .*drown"):
        wide(tmp_path, exchange={"path": "sums"}).simulate(tmp_path / "run", cores=CORES)
    assert not (tmp_path / "run").exists()


def test_a_sweep_tells_the_three_settings_apart_and_finds_the_cells_of_0_5(tmp_path):
    size = {"workers": 4, "steps": 1}
    cells = expand(size | {"sweep": {"exchange.encoding": ["auto", "int8", "float32"]}}, tmp_path)
    assert len({cell.key for cell in cells}) == 3
    assert [cell.key for cell in expand(size | {"sweep": {"seed": [1]}}, tmp_path)] == ["f5190d3b5457e5d7"]
