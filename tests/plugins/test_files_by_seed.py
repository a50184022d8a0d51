"""Runs that hold other files are other experiments, and seeds that hold the same are one."""

import pytest

from tests.lab.small_runs import simulated, small_spec
from tests.plugins.files import write
from tests.plugins.test_frozen_folder import AT_THE_TOP, finished, make
from turncoat.protocol.manifest import read_manifest
from turncoat.replay.branching import Fork
from turncoat.report.labels import place_runs
from turncoat.report.runs import read_run
from turncoat.simulate.command import simulate

EACH_ITS_OWN = """
class attack(Attack):
    def write_input(self, job, turn):
        return write_scaled(job, float(open(f"factors/{turn.worker}").read()))
"""
CACHING_HELPER = """
import os, numpy as np
RAW, CACHE = (os.path.join(os.path.dirname(__file__), name) for name in ("raw.txt", "cache.npy"))
if os.path.exists(CACHE):
    Y = np.load(CACHE)
else:
    np.save(CACHE, Y := np.loadtxt(RAW, int))
"""


def places(runs):
    return place_runs(list(map(read_run, runs)))


def trunks(folder, runs, **tables):
    for run in runs:
        spec = small_spec(folder, seed=read_run(run).spec.seed, **tables)
        simulate(spec, folder, run.with_suffix(".branch"), cores=1, fork=Fork(run, 1))
    return {read_manifest(run.with_suffix(".branch") / "bundle")[0].trunk for run in runs}


def test_seeds_whose_attackers_read_other_files_are_averaged_and_so_are_their_branches(tmp_path):
    make(tmp_path, {f"factors/{worker}": str(-worker) for worker in range(13)})
    attack = [{"file": write(tmp_path, "mine", EACH_ITS_OWN), "count": 2}]
    tables = {"steps": 1, "attack": attack, "files": ["factors"]}
    runs = dict(simulated(tmp_path, str(seed), 1, seed=seed, **tables) for seed in (1, 2))
    assert len({tuple(summary.attackers) for summary in runs.values() if summary.steps}) == 2
    assert len(set(places(runs))) == len(trunks(tmp_path, runs, **tables)) == 1


@pytest.mark.parametrize("importer", ["data", "defense"])
def test_so_are_seeds_of_which_the_first_made_a_cache(tmp_path, importer):
    make(tmp_path, {"raw.txt": "0 1 " * 30, "labels.py": CACHING_HELPER})
    tops = {"data": "Y = np.arange(60) % 2", "defense": ""} | {importer: "from labels import Y"}
    data = write(tmp_path, "own", "def load():\n    return {'x': np.eye(2)[Y], 'y': Y}", tops["data"])
    defense = write(tmp_path, "rule", "def defend(rows):\n    return rows.mean(0)", tops["defense"])
    tables = {"workers": 4, "steps": 1, "data": {"file": data}, "defense": {"file": defense}}
    runs = [simulated(tmp_path, str(seed), 1, seed=seed, **tables)[0] for seed in (1, 2)]
    assert len(set(places(runs))) == 1


@pytest.mark.parametrize("files", [[], ["k"]])
def test_other_contents_or_none_make_another_experiment(tmp_path, files):
    source = AT_THE_TOP.format("open('k').read() if os.path.exists('k') else 1")
    finished(tmp_path, source, "0")
    for text in "12":
        make(tmp_path, {"k": text})
        finished(tmp_path, source, text, files=files)
    runs = [tmp_path / out for out in "012"]
    assert len(set(places(runs))) == len(trunks(tmp_path, runs, steps=1, workers=4)) == 3


def test_the_files_of_attacks_tell_only_the_attacks_apart(tmp_path):
    source = "K = int(open('k').read())\nclass attack(CraftedAttack):\n def craft(_, v): return K * v.mean"
    for text in "12":
        make(tmp_path, {"k": text})
        simulated(tmp_path, text, 1, steps=1, attack=[{"file": write(tmp_path, "a", source), "count": 2}])
    found = places([tmp_path / out for out in "12"])
    assert len({place.attack for place in found}) == 2 and not any(place.variant for place in found)
