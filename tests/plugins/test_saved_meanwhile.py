"""A researcher edits the next experiment while this one starts."""

import subprocess
import sys
from functools import partial
from pathlib import Path

import pytest

from tests.lab.small_runs import small_spec
from turncoat.bundle import bundle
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


def build_and_save(base, name):
    def fill(original, *arguments):
        filled = original(*arguments)
        (base / name).write_text(FILES[name].replace("1", "2"))
        return filled

    bundle._fill = partial(fill, bundle._fill)
    bundle.build_bundle(small_spec(base, **SPEC), base, base / "run" / "bundle", "run", bytes(32))


@pytest.mark.parametrize("name", FILES)
def test_a_run_never_stores_another_text_than_made_its_first_model(tmp_path, name):
    (tmp_path / "kept").mkdir()
    for file, text in (FILES | {"model.py": MODEL}).items():
        (tmp_path / file).write_text(text)
    code = f"from {__name__} import *; build_and_save(Path({str(tmp_path)!r}), {name!r})"
    done = subprocess.run(
        [sys.executable, "-c", code],
        env=worker_environment(),
        cwd=Path(__file__).parents[2],
        capture_output=True,
        text=True,
    )
    is_read = name != "kept/log"
    assert (f"{name}: was saved while" in done.stderr) == is_read, done.stderr
    assert (tmp_path / "run" / "bundle").exists() != is_read, done.stderr
