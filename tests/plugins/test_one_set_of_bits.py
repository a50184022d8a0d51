"""Drawn specs give one model however they are run, and every step of each run verifies."""

import functools
import json
import random
import subprocess
import sys

import pytest
import tomli_w

from tests.plugins.files import FIRST_LINES, SOURCES, write
from tests.service.lasting import Lasting, lasting_cluster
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


def ending(run):
    summary = json.loads((run / "summary.json").read_text())
    return summary["state"], summary["model_hash"], summary["accuracy"]


def write_spec(place, defense, kinds):
    place.spec.write_text(tomli_w.dumps(tables_for(place.spec.parent, defense, kinds)))


def verify(place, run):
    place.turncoat("verify", run, "--steps", f"1-{STEPS}", "--cores", 2)


@pytest.fixture(scope="session")
def simulated(tmp_path_factory):
    """How a draw's simulation ends. The tests of one draw run in one worker, which simulates it once."""

    @functools.cache
    def simulate(defense, *kinds):
        place = Lasting(tmp_path_factory.mktemp("simulated"))
        write_spec(place, defense, kinds)
        place.turncoat("simulate", place.spec, "--out", place.out, "--cores", 2)
        verify(place, place.out)
        return ending(place.out)

    return simulate


@pytest.mark.cluster
@pytest.mark.parametrize("way", ["command", "notebook", "job"])
@pytest.mark.parametrize(
    ("defense", "kinds"),
    [pytest.param(*draw, marks=pytest.mark.xdist_group(f"bits-{draw[0]}")) for draw in drawn()],
    ids=lambda each: "+".join(each) if isinstance(each, list) else each,
)
def test_each_way_of_running_gives_the_simulations_model(
    tmp_path, monkeypatch, simulated, defense, kinds, way
):
    for name in (*PINNED, "PYTHONHASHSEED"):
        monkeypatch.delenv(name, raising=False)
    run = tmp_path / way
    if way == "job":
        with lasting_cluster(tmp_path, "--machines", 3) as place:
            write_spec(place, defense, kinds)
            job = place.on("submit", place.spec, "--machines", 3).split()[-1]
            assert place.admin.wait(job).state == "finished"
            place.on("fetch", job, "--out", run)
    else:
        write_spec(place := Lasting(tmp_path), defense, kinds)
        if way == "command":
            place.turncoat("run", place.spec, "--out", run, "--machines", 2)
        else:
            subprocess.run(
                [sys.executable, "-c", NOTEBOOK, place.spec, run], check=True, timeout=2 * PATIENCE_S
            )

    assert ending(run) == ("finished", *simulated(defense, *kinds)[1:]) == simulated(defense, *kinds)
    verify(place, run)
