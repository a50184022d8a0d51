"""Release 0.5.0 pinned each file that a plug-in read. Those of pinned-by-0.5.0.tar.xz are gone."""

import json
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest

import turncoat
from tests.plugins.test_files_by_seed import places
from tests.spec.test_flaws import prepared_from_package
from turncoat.queue.submission import earlier_identity, identity, pack
from turncoat.simulate.command import simulate
from turncoat.spec import PluginError, load_spec
from turncoat.spec.frozen.boundary import RUN_VARIABLE, STEPS_VARIABLE
from turncoat.system.sandbox import MARK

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


def test_its_waiting_job_fails_rather_than_read_a_file_without_a_pin(stored, tmp_path_factory, monkeypatch):
    bundle = prepared_from_package(stored, load_spec(stored / "spec.toml"), edition=EDITION)
    (live := tmp_path_factory.mktemp("own") / "factor").write_text("1")
    (plugin := bundle / "plugins/defense/live.py").write_text(
        f"def defend(rows): return rows[int(open({str(live)!r}).read())]"
    )
    for name, value in {MARK: 1, STEPS_VARIABLE: bundle, RUN_VARIABLE: stored}.items():
        monkeypatch.setenv(name, str(value))
    with pytest.raises(PluginError, match=f"{live}.*submit it again"):
        turncoat.aggregate(np.ones((4, 2)), plugin)


def test_its_submission_is_known_again_though_a_helper_now_travels_with_it(tmp_path):
    (tmp_path / "mine.py").write_text("from helper import defend\n")
    (tmp_path / "helper.py").write_text("def defend(rows): return rows.mean(0)\n")
    spec = turncoat.Experiment(tmp_path, workers=4, steps=1, defense={"file": "mine.py"}).spec
    body = pack([spec], tmp_path)
    in_its_receipt = "e245ef135e4ab827924a034011aa6f554c11d4d3a612ea6579566088382ec1d0"
    assert earlier_identity(body) == in_its_receipt != identity(body)


def test_its_runs_are_apart_if_one_read_a_file_more_unless_the_other_wrote_it_or_ended_early(stored):
    def copy(name, digest):
        run = shutil.copytree(stored / "run", stored / name)
        with (run / "bundle/read/index.jsonl").open("a") as index:
            print(
                json.dumps({"name": "k", "place": "/k", "digest": digest, "reader": "defense call"}),
                file=index,
            )
        return run

    plain, reader, writer = stored / "run", copy("reader", "ab"), copy("writer", "")
    assert len(set(places([plain, reader]))) == 2
    assert len(set(places([writer, reader]))) == 1
    (plain / "summary.json").unlink()
    assert len(set(places([plain, reader]))) == 1
