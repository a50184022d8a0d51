"""Release 0.5.0 pinned each file that a plug-in read. Those of pinned-by-0.5.0.tar.xz are gone."""

import subprocess
from pathlib import Path

import pytest

import turncoat
from tests.spec.test_flaws import prepared_from_package
from turncoat.simulate.command import simulate
from turncoat.spec import load_spec

EDITION = 26


@pytest.fixture
def stored(tmp_path):
    """A run of one step whose defense reads a file at its top and another in each step, and its job."""
    archive = Path(__file__).with_name("pinned-by-0.5.0.tar.xz")
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path, "--no-same-owner"], check=True)
    return tmp_path


def test_its_run_verifies_and_resumes(stored):
    assert turncoat.Run(stored / "run").verify([1])
    summary = simulate(load_spec(stored / "spec.toml", ["steps=2"]), stored, stored / "run", cores=1)
    assert summary.model_hash == (stored / "hash-of-step-2").read_text()


def test_its_waiting_job_has_the_files_as_submitted(stored):
    bundle = prepared_from_package(stored, load_spec(stored / "spec.toml"), edition=EDITION)
    assert "1.5" in [file.read_text() for file in (bundle / "read").iterdir()]
