"""A researcher edits the next experiment while this one starts."""

import subprocess
import sys
from functools import partial
from pathlib import Path

import pytest

from tests.lab.small_runs import simulated, small_spec
from turncoat.bundle import bundle
from turncoat.protocol.manifest import read_manifest
from turncoat.training import prepare
from turncoat.training.arithmetic import worker_environment

MODEL = """
import subprocess, torch, config

def build(shape, classes):
    model = torch.nn.Linear(shape[0], classes)
    model.weight.data *= config.GAIN * float(open("kept/python").read())
    model.bias.data *= int(subprocess.check_output(["cat", "kept/native"]))
    return model
"""
FILES = {"config.py": "GAIN = 1\n", "kept/python": "1", "kept/native": "1", "kept/log": "1"}
SPEC = {"model": {"file": "model.py"}, "files": ["kept"]}


LOAD = """
import numpy as np

def load(path, splits):
    x = np.random.default_rng(int(open(path).read())).normal(size=(200, 5)).astype("f4")
    x = np.random.permutation(x) if splits else x
    return {"x": x, "y": (x[:, 0] > 0).astype("i8")}
"""


def build_and_save(base, tables, name, before):
    """That file is saved just before the function of `prepare` that `before` names is called."""

    def saving(original, *arguments):
        (base / "draft").write_text((base / name).read_text().replace("1", "2"))
        (base / "draft").rename(base / name)
        return original(*arguments)

    setattr(prepare, before, partial(saving, getattr(prepare, before)))
    bundle.build_bundle(small_spec(base, **tables), base, base / "run" / "bundle", "run", bytes(32))


def errors_of(base, *arguments):
    code = f"from {__name__} import *; build_and_save(Path({str(base)!r}), *{arguments!r})"
    words, root = [sys.executable, "-c", code], Path(__file__).parents[2]
    return subprocess.run(words, env=worker_environment(), cwd=root, capture_output=True, text=True).stderr


@pytest.fixture
def base(tmp_path):
    (tmp_path / "kept").mkdir()
    for file, text in (FILES | {"model.py": MODEL, "mine.py": LOAD}).items():
        (tmp_path / file).write_text(text)
    return tmp_path


@pytest.mark.parametrize("name", FILES)
def test_a_run_never_stores_another_text_than_made_its_first_model(base, name):
    said, is_read = errors_of(base, SPEC, name, "_columns"), name != "kept/log"
    assert (f"{name}: was saved while" in said) == is_read, said
    assert (base / "run" / "bundle").exists() != is_read, said


def test_a_trial_that_a_save_has_spoilt_names_that_file(base):
    (base / "model.py").write_text(MODEL + 'assert open("kept/python").read() == "1"')
    assert "kept/python: was saved while" in errors_of(base, SPEC, "kept/python", "_encoding")


@pytest.mark.parametrize("splits", [False, True])
def test_new_data_never_gets_the_name_of_the_old(base, splits):
    tables = {"data": {"file": "mine.py", "path": "kept/python", "splits": splits}}
    said = errors_of(base, tables, "kept/python", "_encoding")
    if splits:
        assert "has changed while the run started" in said
        return
    (base / "run").rename(base / "first")
    errors_of(base, tables, "kept/log", "_encoding")
    first, second = (read_manifest(base / name / "bundle")[0].examples for name in ("first", "run"))
    assert first == second


@pytest.mark.parametrize("splits", [False, True])
def test_nor_is_it_named_by_a_split_that_only_the_check_has_kept(base, splits):
    draws = "if not os.path.exists('drawn'):\n        open('drawn', 'w').write(str(os.getpid()))\n"
    source = LOAD.replace("    x = np.random.default", f"    {draws}    x = np.random.default")
    (base / "mine.py").write_text("import os" + source.replace("open(path)", "open('drawn')"))
    data = {"file": "mine.py", "path": "kept/python", "splits": splits}
    runs = [simulated(base, f"runs/{seed}", steps=1, seed=seed, data=data)[0] for seed in (1, 2)]
    assert len({read_manifest(run / "bundle")[0].examples for run in runs}) == 1
