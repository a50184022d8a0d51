"""Seeds whose steps come to different files are still seeds of one experiment."""

import pytest

from tests.lab.small_runs import simulated, small_spec
from tests.plugins.files import write
from turncoat.protocol.manifest import read_manifest
from turncoat.replay.branching import Fork
from turncoat.report.labels import place_runs
from turncoat.report.runs import read_run
from turncoat.simulate.command import simulate

EACH_ITS_OWN = """
from turncoat.lab.attacks import Attack, write_scaled
class Mine(Attack):
    def write_input(self, job, turn):
        return write_scaled(job, float(open({!r} + str(turn.worker)).read()))
attack = Mine
"""


@pytest.fixture
def seeds(tmp_path):
    """Two runs with other attackers, each of whom reads its own file."""
    for worker in range(13):
        (tmp_path / f"factor{worker}").write_text(str(-worker))
    file = write(tmp_path, "mine", EACH_ITS_OWN.format(str(tmp_path / "factor")))
    tables = {"steps": 1, "attack": [{"file": file, "count": 2}]}
    runs = dict(simulated(tmp_path, str(seed), 1, seed=seed, **tables) for seed in (1, 2))
    assert len({tuple(summary.attackers) for summary in runs.values()}) == 2
    return list(runs), tables


class Apart(Exception):
    """The one failure that is expected."""


@pytest.mark.xfail(
    strict=True, raises=Apart, reason="nothing tells whether it was the seed that chose a file"
)
def test_they_are_averaged(seeds):
    if len(set(place_runs(list(map(read_run, seeds[0]))))) > 1:
        raise Apart


@pytest.mark.xfail(
    strict=True, raises=Apart, reason="a branch knows its origin by one hash of all that it read"
)
def test_so_are_their_branches(tmp_path, seeds):
    runs, tables = seeds
    for seed, run in enumerate(runs, 1):
        spec = small_spec(tmp_path, seed=seed, **tables)
        simulate(spec, tmp_path, run.with_suffix(".branch"), cores=1, fork=Fork(run, 1))
    if len({read_manifest(run.with_suffix(".branch") / "bundle")[0].trunk for run in runs}) > 1:
        raise Apart


CACHING_HELPER = """
import os, numpy as np
RAW, CACHE = (os.path.join(os.path.dirname(__file__), name) for name in ("raw.txt", "cache.npy"))
if os.path.exists(CACHE):
    Y = np.load(CACHE)
else:
    np.save(CACHE, Y := np.loadtxt(RAW, int))
"""


def test_so_are_seeds_of_which_the_first_made_the_cache_of_a_data_helper(tmp_path):
    (tmp_path / "raw.txt").write_text("0 1 " * 30)
    (tmp_path / "labels.py").write_text(CACHING_HELPER)
    finding = f"import sys; sys.path.insert(0, {str(tmp_path)!r}); from labels import Y"
    data = write(tmp_path, "own", "def load():\n    return {'x': np.eye(2)[Y], 'y': Y}", finding)
    defense = write(tmp_path, "rule", "def defend(rows):\n    return rows.mean(0)")
    tables = {"workers": 4, "steps": 1, "data": {"file": data}, "defense": {"file": defense}}
    runs = [simulated(tmp_path, str(seed), 1, seed=seed, **tables)[0] for seed in (1, 2)]
    if len(set(place_runs(list(map(read_run, runs))))) > 1:
        raise Apart
