"""One thing changes at a time. Resumes, sweeps, keys, reports and branches all see it, or no result does."""

import copy
import random
import shutil
from functools import reduce

import msgspec
import numpy as np
import pytest
from msgspec import inspect
from msgspec.structs import replace

from tests.plugins.test_files_by_seed import places
from tests.plugins.test_frozen_folder import make
from turncoat.bundle.bundle import check_sources, open_bundle
from turncoat.bundle.changes import Changes
from turncoat.process.clean_process import run_apart
from turncoat.queue.machine.bundle_builder import seen_in_checks
from turncoat.queue.parts import Parts
from turncoat.queue.submission import pack
from turncoat.replay.inheritance import PARTS, Inheritance
from turncoat.report.runs import read_run
from turncoat.simulate.command import simulate
from turncoat.spec import Spec, SpecError, set_key, spec_from_dict
from turncoat.spec.schema import DECLARED
from turncoat.spec.sweep import expand

SEED = 7
TOP = """
import os, numpy as np
from pathlib import Path
from of_{} import M
HERE = Path(__file__).parent
K = M * float((HERE / "factor").read_text()) * len(os.listdir(HERE / "pool"))
"""
SOURCES = {
    "data": "def load(path, k):\n    found = np.load(path)\n"
    "    return dict(x=found['x'] ** (K * k), y=found['y'])",
    "model": "def build(shape, classes, k):\n    from torch import nn\n"
    "    return nn.Sequential(nn.Linear(shape[0], classes), nn.LeakyReLU(K * k))",
    "loss": "def loss(logits, labels, k):\n    import torch\n"
    "    return K * k * torch.nn.functional.cross_entropy(logits, labels)",
    "worker": "def send(gradient, slots, k): return K * k * gradient",
    "optimizer": "def update(model, gradient, slots, rate, k): return model - K * k * rate * gradient",
    "defense": "def defend(rows, k): return K * k * rows.mean(0)",
    "attack": "from turncoat.lab.attacks import CraftedAttack\nclass attack(CraftedAttack):\n    k: int = 1\n"
    "    def craft(self, view): return -K * self.k * view.mean",
    "metric": "def metric(outputs, y, k): return K * k",
}
TABLES = {"workers": 8, "steps": 2, "audit": {"key": "one", "expel": False}, "exchange": {"encoding": "int8"}}
TABLES |= {part: {"file": f"{part}/own.py", "k": 1} for part in SOURCES}
TABLES["data"]["path"] = "data.npz"
TABLES |= {"attack": [TABLES["attack"] | {"count": 1}], "metric": [TABLES["metric"]]}

NEVER_WRITTEN = ("origin", "flaws")
REPEATS = ("seed", "audit.key")  # over which a report averages
WITHOUT_BEARING = ("name", "evaluate_every", "files", "storage.", "metric.0.rank", "exchange.precision")
WITHOUT_BEARING += DECLARED  # of `env`, only the values count
# What docs/reference/commands.md lets a branch change while it goes on with that part.
INHERITED_ACROSS = (
    "optimizer.",
    "worker.",
    "defense.scope",
    "data.batch",
    "data.split",
    "data.alpha",
    "data.among",
)


def keys_of(kind, where=""):
    """Each dotted key of the spec's definition, with its type. `k` stands for a table's own settings."""
    for field in kind.fields:
        key, inner = where + field.name, getattr(field.type, "item_type", None)
        if isinstance(field.type, inspect.StructType):
            yield from keys_of(field.type, f"{key}.")
        elif isinstance(inner, inspect.StructType):
            yield from keys_of(inner, f"{key}.0.")
        elif key not in NEVER_WRITTEN:
            yield (f"{where}k", inspect.IntType()) if field.name == "settings" else (key, field.type)


KEYS = dict(keys_of(inspect.type_info(Spec)))


def values_of(key, kind):
    match kind:
        case inspect.UnionType():
            return [value for each in kind.types for value in values_of(key, each)]
        case inspect.LiteralType():
            return [value for value in kind.values if value != "auto"]
        case inspect.ListType():
            return [[value] for value in values_of(key, kind.item_type)]
        case inspect.StrType() if key in DECLARED:
            return [f"own_{key}"]
        case inspect.StrType():
            return [f"{key.partition('.')[0]}/other.py"] if key.endswith(".file") else ["other"]
    by_kind = {"NoneType": [], "BoolType": [False, True], "IntType": [5, 6, 7], "FloatType": [0.5, 0.75]}
    return by_kind[type(kind).__name__]


def value_in(tables, key):
    return reduce(lambda at, part: at[int(part)] if part.isdecimal() else at[part], key.split("."), tables)


def lay_out(base):
    x = np.random.default_rng(0).uniform(1, 2, size=(100, 3))
    make(base, {"other": ""})
    np.savez(base / "data.npz", x=x, y=x.argmax(1))
    for part, source in SOURCES.items():
        code = {"own.py": TOP.format(part) + source, "other.py": f"{TOP.format(part)}K *= 2\n{source}"}
        make(base / part, code | {f"of_{part}.py": "M = 1", "factor": "1", "pool/1": ""})
    return base


def ran(base, tables, out):
    assert simulate(spec_from_dict(tables, base), base, out, cores=1).state == "finished"
    return read_run(out)


def results(run):
    return (
        run.summary.model_hash,
        run.summary.loss,
        run.summary.accuracy,
        sorted(run.summary.figures.values()),
    )


def resumes(run, spec, base):
    try:
        open_bundle(spec, base, run.folder / "bundle")
    except SpecError:
        return False
    return not Changes(run.spec, run.folder / "bundle", spec, base).first()


def begun_afresh(run, spec, base):
    return set(PARTS) - Inheritance(spec, base, run.spec, run.folder / "bundle").kept


def as_sent(spec, base, is_checked=False):
    return Parts(
        pack([spec], base, None, run_apart(seen_in_checks, [spec], base) if is_checked else None)
    ).digests()


@pytest.fixture(scope="module")
def first(tmp_path_factory):
    """Every test lays the files out anew, so the folder has always moved."""
    folder = tmp_path_factory.mktemp("first")
    return ran(lay_out(folder / "project"), TABLES, folder / "run")


@pytest.fixture
def base(tmp_path):
    return lay_out(tmp_path / "project")


def test_any_key(first, base, tmp_path):
    draw, plain, stored = random.Random(SEED), spec_from_dict(TABLES, base), msgspec.to_builtins(first.spec)
    assert resumes(first, plain, base) and not begun_afresh(first, plain, base)
    assert as_sent(plain, base) == as_sent(plain, first.folder.with_name("project"))
    unseen = copy.deepcopy(TABLES)
    for key, kind in KEYS.items():
        part, is_setting = key.partition(".")[0], key.endswith(".k")
        value = draw.choice([it for it in values_of(key, kind) if is_setting or it != value_in(stored, key)])
        set_key(tables := copy.deepcopy(TABLES), key, value, is_beside=True)
        spec, is_a_name = (
            spec_from_dict(tables, base),
            key.endswith(".name"),
        )  # a plug-in is known by its code
        assert resumes(first, spec, base) == (is_a_name or key == "steps"), key  # more steps extend it
        assert as_sent(spec, base)[part] != as_sent(plain, base).get(part), key
        cases = [{part: [each[part]]} if part in each else {} for each in (TABLES, tables)]
        assert len({cell.key for cell in expand(TABLES | {"sweep": {"case": cases}}, base)}) == 2, key
        stays = is_a_name or (key.startswith(INHERITED_ACROSS) and not key.endswith((".file", ".slots")))
        assert begun_afresh(first, spec, base) == (set() if stays else {part} & {*PARTS}), key
        if key.startswith(WITHOUT_BEARING) or is_a_name:
            set_key(unseen, key, value, is_beside=True)
        elif key not in REPEATS and part != "metric" and not key.endswith(".file"):  # those are run below
            set_key(
                other := copy.deepcopy(stored), f"{key[:-2]}.settings.k" if is_setting else key, value, True
            )
            twin = shutil.copytree(first.folder / "bundle", tmp_path / key / "bundle")
            (twin / "manifest.json").write_bytes(
                replace(first.manifest, spec=msgspec.convert(other, Spec)).encode()
            )
            assert len(set(places([first.folder, twin.parent]))) == 2, key
    assert results(ran(base, unseen, tmp_path / "run")) == results(first)


def changed(base, part, way):
    """The tables, after that change to a plug-in."""
    tables, where = copy.deepcopy(TABLES), f"{part}.0" if isinstance(TABLES[part], list) else part
    if way == "setting":
        set_key(tables, f"{where}.k", 2)
    elif way == "examples":
        found = dict(np.load(base / "data.npz"))
        np.savez(base / "data.npz", x=found["x"], y=2 - found["y"])
    else:
        folder, what = base / part, way.removesuffix(" elsewhere")
        if what != way:
            folder = shutil.copytree(folder, base / "elsewhere")
            set_key(tables, f"{where}.file", "elsewhere/own.py")
        name = {"code": "own.py", "module": f"of_{part}.py", "file": "factor", "listing": "pool/2"}[what]
        make(folder, {name: {"code": (folder / "other.py").read_text(), "module": "M = 2"}.get(what, "2")})
    return tables


WAYS = [
    "setting",
    "code",
    *(what + at for what in ("module", "file", "listing") for at in ("", " elsewhere")),
]
DRAWN = [(part, random.Random(f"{SEED} {part}").choice(WAYS)) for part in SOURCES] + [("data", "examples")]


def test_any_file_of_a_step_stops_a_resume_and_what_a_branch_inherits(first, tmp_path):
    for part, way in ((part, way) for part in sorted(SOURCES.keys() - {"data"}) for way in WAYS):
        base = lay_out(tmp_path / part / way / "project")
        spec = spec_from_dict(changed(base, part, way), base)
        assert not resumes(first, spec, base), (part, way)
        stays = way == "setting" and f"{part}." in INHERITED_ACROSS
        assert begun_afresh(first, spec, base) == (set() if stays else {part} & {*PARTS}), (part, way)


@pytest.mark.parametrize(("part", "way"), DRAWN)
def test_a_file_that_changes_a_result_makes_another_experiment(first, base, tmp_path, part, way):
    before = as_sent(spec_from_dict(TABLES, base), base, is_checked="file" in way)
    spec = spec_from_dict(tables := changed(base, part, way), base)
    assert results(run := ran(base, tables, tmp_path / "run")) != results(first)
    assert as_sent(spec, base, is_checked="file" in way) != before
    assert (
        run.columns != first.columns
        if part == "metric"
        else len(set(places([first.folder, run.folder]))) == 2
    )
    with pytest.raises(SpecError):
        open_bundle(spec, base, first.folder / "bundle")
        check_sources(spec, base, first.folder / "bundle")
