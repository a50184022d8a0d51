"""What others read of a run or a sweep. Each test states what should hold, and fails today."""

import os
import subprocess
import sys

import pytest

from tests.lab.small_runs import simulated
from tests.lab.test_verify_after_crash import crash
from tests.support import PATIENCE_S
from tests.test_known_issues import Shown, holds, known
from turncoat import Run
from turncoat.simulate.sweep_folder import SweepFolder

OPENING = """
import multiprocessing, pathlib, mlflow
from turncoat.report.live import Stretch
from turncoat.tracking.trackers import MLflow

def open_run(identity, steps):
    MLflow(identity, Stretch("run", None, {"steps": steps}, {}, [], "finished"), pathlib.Path()).close(True)
"""
EXTENDING = """
open_run("the same", 10)
open_run("the same", 25)
client = mlflow.MlflowClient()
runs = client.search_runs([client.get_experiment_by_name("turncoat").experiment_id])
told = [(key, value) for run in runs for key, value in (run.data.params | run.data.tags).items()]
print(any("steps" in key and value == "25" for key, value in told))
"""
SHARDING = """
import mlflow.store.tracking.sqlalchemy_store

shards = [multiprocessing.get_context("fork").Process(target=open_run, args=(name, 1)) for name in "ab"]
for shard in shards: shard.start()
for shard in shards: shard.join()
print(not any(shard.exitcode for shard in shards))
"""


def with_mlflow(script, folder):
    """Whether it prints True, with MLflow's default store."""
    environment = {name: value for name, value in os.environ.items() if not name.startswith("MLFLOW_")}
    environment["MLFLOW_DISABLE_TELEMETRY"] = "true"
    command = [sys.executable, "-c", OPENING + script]
    said = subprocess.check_output(command, cwd=folder, env=environment, text=True, timeout=2 * PATIENCE_S)
    return {"True": True, "False": False}[said.splitlines()[-1]]


@known("a setting whose key is stored is skipped, whatever its value")
def test_mlflow_has_the_steps_of_an_extended_run(tmp_path):
    holds(with_mlflow(EXTENDING, tmp_path))


@pytest.mark.xfail(raises=Shown, reason="each migrates the new database")  # not strict, since it is a race
def test_shards_that_open_a_new_mlflow_database_together_keep_their_trackers(tmp_path):
    holds(with_mlflow(SHARDING, tmp_path))


@known("every version on the import path is listed")
def test_a_sweep_lists_only_the_version_of_a_library_that_python_imports(tmp_path, monkeypatch):
    for version in "1.0", "2.0":
        (record := tmp_path / version / f"tinylib-{version}.dist-info").mkdir(parents=True)
        (record / "METADATA").write_text(f"Metadata-Version: 2.1\nName: tinylib\nVersion: {version}\n")
        monkeypatch.syspath_prepend(record.parent)
    SweepFolder(tmp_path, None).note_libraries()
    [file] = tmp_path.glob("libraries-*.txt")
    listed = file.read_text().split()
    assert "tinylib==2.0" in listed
    holds("tinylib==1.0" not in listed)


@known("they read only the steps that a keeper has logged")
def test_a_killed_run_gives_its_suspicions_and_its_last_model(tmp_path):
    folder, _ = simulated(tmp_path, cores=1, defense={"name": "krum"})
    crash(folder, logged=10)
    try:
        steps, model = Run(folder).suspicion["step"], Run(folder).state_dict()
    except LookupError as error:
        assert "step 11 is not committed" in str(error) or "steps 0 to 10" in str(error)
        raise Shown from error
    assert max(steps) == 12 and model
