"""A run of 0.5.0 whose model, optimizer, defense and attack each patch a library inside their calls."""

import json
import tarfile
from pathlib import Path

from tests.command import Experiment
from tests.makers import as_other_maker, is_intel


def test_it_verifies_and_extends_with_patches_that_end_with_their_calls(tmp_path, monkeypatch):
    for name, value in ({} if is_intel() else as_other_maker(tmp_path)).items():  # it was made on an Intel
        monkeypatch.setenv(name, value)
    with tarfile.open(Path(__file__).with_name("patched-by-0.5.0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    stored = Experiment(tmp_path / "spec.toml", tmp_path / "run")
    stored.turncoat("verify", stored.out, "--steps", "1-3", "--cores", 2)
    stored.turncoat("simulate", stored.spec, "--out", stored.out, "--set=steps=6", "--cores", 2)
    assert stored.read("summary")["model_hash"] == json.loads((tmp_path / "extended.json").read_text())
