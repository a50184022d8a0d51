"""Drawn specs give one model however they are run, and every step of each run verifies."""

import json
import random
import subprocess
import sys

import pytest
import tomli_w

from tests.plugins.files import FIRST_LINES, SOURCES, write
from tests.service.lasting import lasting_cluster
from tests.support import PATIENCE_S
from turncoat.defenses.defense import RULES
from turncoat.training.arithmetic import PINNED

SEED = 25
STEPS = 6
BUILT_IN = 3  # defenses drawn, besides the one that takes the root's gradient
NOTEBOOK = """
import sys, torch, turncoat
torch.set_flush_denormal(True), torch.set_default_dtype(torch.float64), torch.manual_seed(1)
turncoat.Experiment.load(sys.argv[1]).run(sys.argv[2], machines=3).state_dict(5)
"""


def drawn():
    """Each draw names a defense, and the other plug-ins that go with it. All kinds occur."""
    draws = random.Random(SEED)
    defenses = [
        "whole",
        "by_coordinate",
        "fltrust",
        *draws.sample(sorted(RULES.keys() - {"fltrust"}), BUILT_IN),
    ]
    kinds = {defense: [] for defense in defenses}
    for kind in sorted(SOURCES.keys() - set(defenses)):
        for defense in draws.sample(defenses, len(defenses) // 2):
            kinds[defense].append(kind)
    return list(kinds.items())


def tables_for(folder, defense, kinds):
    draws = random.Random(f"{SEED} {defense}")

    def file(kind):
        return {"file": write(folder, kind, SOURCES[kind], *draws.sample(FIRST_LINES, 3))}

    tables = {
        "workers": 12,
        "steps": STEPS,
        "evaluate_every": 1,
        "seed": draws.randrange(100),
        "model": {"hidden": [64], "dropout": 0.2},
        "data": {"name": "arrays", "path": "../shared data/blobs.npz"},
        "defense": file(defense) if defense in SOURCES else {"name": defense},
        "audit": {"peers": 2, "spot": 1, "key": "the same everywhere", "expel": draws.random() < 0.5},
        "exchange": {"late": "wait", "encoding": draws.choice(["int8", "float32"])},
        "attack": [file(kind) | {"count": 1} for kind in ("crafted", "solo") if kind in kinds],
    }
    tables |= {kind: file(kind) for kind in ("model", "data", "loss", "optimizer") if kind in kinds}
    if "optimizer" in kinds:
        tables["optimizer"]["slots"] = 1
    if "stage" in kinds:
        tables["defense"]["before"] = [file("stage")]
    return tables


@pytest.mark.cluster
@pytest.mark.parametrize(
    ("defense", "kinds"), drawn(), ids=lambda each: "+".join(each) if isinstance(each, list) else each
)
def test_a_command_a_notebook_a_job_and_a_simulation_give_one_model(tmp_path, monkeypatch, defense, kinds):
    for name in (*PINNED, "PYTHONHASHSEED"):
        monkeypatch.delenv(name, raising=False)
    runs = {name: tmp_path / name for name in ("simulated", "command", "notebook", "job")}
    with lasting_cluster(tmp_path, "--machines", 3) as cluster:
        spec = cluster.spec
        spec.write_text(tomli_w.dumps(tables_for(spec.parent, defense, kinds)))
        job = cluster.on("submit", spec).split()[-1]
        assert cluster.admin.wait(job).state == "finished"
        cluster.on("fetch", job, "--out", runs["job"])
    cluster.turncoat("simulate", spec, "--out", runs["simulated"], "--cores", 2)
    cluster.turncoat("run", spec, "--out", runs["command"], "--machines", 2)
    subprocess.run(
        [sys.executable, "-c", NOTEBOOK, spec, runs["notebook"]], check=True, timeout=2 * PATIENCE_S
    )

    summaries = {name: json.loads((run / "summary.json").read_text()) for name, run in runs.items()}
    ends = {name: (each["state"], each["model_hash"], each["accuracy"]) for name, each in summaries.items()}
    assert ends == dict.fromkeys(runs, ("finished", *ends["simulated"][1:]))
    for run in runs.values():
        cluster.turncoat("verify", run, "--steps", f"1-{STEPS}", "--cores", 2)
