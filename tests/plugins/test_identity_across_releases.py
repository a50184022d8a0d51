"""A flaw sets an earlier release's runs apart only where it could matter, and stays with a branch's parts."""

import shutil
from contextlib import nullcontext

import numpy as np
import pytest
from msgspec.structs import replace

from tests.lab.small_runs import small_spec
from tests.plugins.test_files_by_seed import places
from tests.plugins.test_frozen_folder import IN_A_STEP, make
from turncoat.bundle import changes, identity
from turncoat.protocol.manifest import read_manifest
from turncoat.replay.branching import Fork, with_origin
from turncoat.simulate.command import simulate
from turncoat.spec import SpecError
from turncoat.spec.flaws import EDITION, EDITION_0_6, as_of
from turncoat.spec.frozen.index import read_index

MODEL = (
    "from torch import nn\ndef build(shape, classes):\n    return nn.Sequential({}, nn.Linear(128, classes))"
)
LINEAR = "nn.Linear(shape[0], 128)"
OWN_BACKWARD = "\nimport torch\nclass Sign(torch.autograd.Function):\n    def backward(context, given): ..."
DEFENSE = "import collections\ndef defend(rows, state):\n    state['kept'] = {}\n    return rows.mean(0)"
BY_ORDER = """
def defend(rows, k):
    return [*k.values()][0] * rows.mean(0)

def update(model, gradient, slots, rate, k):
    return model - [*k.values()][0] * rate * gradient
"""


def ran(base, name, edition=EDITION, fork=None, **tables):
    spec = as_of(edition, small_spec(base, **{"workers": 4, "steps": 1} | tables))
    return simulate(spec, base, base / name, cores=1, fork=fork and Fork(base / fork, 1))


@pytest.mark.parametrize(
    ("table", "source", "cells"),
    [
        ("model", MODEL.format(LINEAR), 1),
        ("model", MODEL.format(f"{LINEAR}, nn.BatchNorm1d(128)"), 2),
        ("model", MODEL.format(LINEAR) + OWN_BACKWARD, 2),
        ("defense", DEFENSE.format("[rows.mean(0), {1: rows.max()}]"), 1),
        ("defense", DEFENSE.format("collections.Counter()"), 2),
    ],
    ids=["plain", "statistics", "backward", "arrays", "counter"],
)
def test_runs_and_their_branches_are_apart_if_a_flaw_could_matter(tmp_path, table, source, cells):
    (tmp_path / "own.py").write_text(source)
    tables = {table: {"file": "own.py"}}
    for name, edition in (("old", EDITION_0_6), ("new", EDITION)):
        ran(tmp_path, name, edition, **tables)
    assert len(set(places([tmp_path / "old", tmp_path / "new"]))) == cells
    if table == "defense" or cells == 1:
        for name in ("old", "new"):
            ran(tmp_path, f"{name}.branch", fork=name, **tables | {"defense": {"name": "median"}})
        assert len(set(places(tmp_path.glob("*.branch")))) == cells


def test_an_unchanged_branch_gets_its_tables_in_the_order_that_its_origin_got(tmp_path):
    (tmp_path / "own.py").write_text(BY_ORDER)
    tables = {name: {"file": "own.py", "k": {"b": 2, "a": 1}} for name in ("defense", "optimizer")}
    origin = ran(tmp_path, "old", EDITION_0_6, steps=2, **tables)
    for _ in ("begun", "resumed"):
        assert ran(tmp_path, "branch", fork="old", **tables).model_hash == origin.model_hash


def test_a_tagger_keeps_its_shape_in_a_branch_with_another_file(tmp_path):
    x = np.random.default_rng(0).integers(50, size=(100, 8))
    np.savez(tmp_path / "tags.npz", x=x, y=x % 3)
    shutil.copy(tmp_path / "tags.npz", tmp_path / "copy.npz")
    model = {"name": "transformer", "width": 16, "layers": 1, "heads": 2}
    ran(tmp_path, "old", EDITION_0_6, model=model, data={"name": "arrays", "path": "tags.npz"})
    branch = ran(tmp_path, "branch", fork="old", model=model, data={"name": "arrays", "path": "copy.npz"})
    assert branch.state == "finished"


def test_an_origin_that_reads_nothing_is_like_one_of_which_no_dates_are_known(tmp_path, monkeypatch):
    (tmp_path / "own.py").write_text("def defend(rows): return rows.mean(0)")
    (tmp_path / "mine.py").write_text("def metric(outputs, labels): return outputs.std()")
    ran(tmp_path, "origin", defense={"file": "own.py"}, metric=[{"file": "mine.py"}])
    told = read_manifest(bundle := tmp_path / "origin/bundle")[0], bundle
    today, part_of = (identity.details_of(*told), identity.columns_of(*told)), identity.part_of
    monkeypatch.setattr(identity, "part_of", lambda *given: part_of(*given)._replace(dates=frozenset()))
    assert (identity.details_of(*told), identity.columns_of(*told)) == today


@pytest.mark.parametrize(
    ("scale", "is_apart", "is_refused"),
    [
        ("os.listdir('rates')[0]", True, True),
        ("sorted(os.listdir('rates'))[0]", True, False),
        ("os.path.realpath('latest').endswith('1')", True, True),
        ("os.path.getmtime('rates/1') > 0", True, True),
        ("len(os.path.realpath(__file__)) > 0", False, False),
    ],
)
def test_a_run_of_0_6_had_another_view_of_its_files(tmp_path, monkeypatch, scale, is_apart, is_refused):
    def as_of_0_6(store):
        frozen = read_index(store)
        return replace(frozen, is_ordered=False, targets={}, dates={}) if "old" in store.parts else frozen

    make(tmp_path, {"rates/1": "", "own.py": f"import os\n{IN_A_STEP.format(scale)}"})
    (tmp_path / "latest").symlink_to("rates/1")
    tables = {"defense": {"file": "own.py"}, "files": ["rates", "latest"]}
    ran(tmp_path, "old", **tables)
    shutil.copytree(tmp_path / "old", tmp_path / "new")
    for module in (identity, changes):
        monkeypatch.setattr(module, "read_index", as_of_0_6)
    assert len(set(places([tmp_path / "old", tmp_path / "new"]))) == 1 + is_apart

    def branch(name, **other):
        spec = small_spec(tmp_path, workers=4, **tables | other)
        with_origin(spec, tmp_path, Fork(tmp_path / name, 1), tmp_path / "out")

    branch("new"), branch("old", defense={"name": "median"})
    with pytest.raises(SpecError, match="Repeat that run") if is_refused else nullcontext():
        branch("old")
