"""Plug-ins and defenses that remember, in whole runs: their scope, crashes, resuming and `verify`."""

import shutil
from pathlib import Path

import numpy as np
import pytest

from tests.lab.small_runs import simulated, verdict
from turncoat.ledger.files.history import FolderHistory
from turncoat.replay.rebuild import state_after
from turncoat.spec import PluginError
from turncoat.spec.memory import (
    fixed_rows,
    logged,
    memory_of,
    next_state,
    pack_state,
    state_from_log,
    unpack_state,
)

EXAMPLES = Path(__file__).parents[2] / "examples"
UNAUDITED = {"expel": False, "peers": 0, "spot": 0, "key": "k"}
KRUM = """
import numpy as np

def defend(rows, f):
    distances = ((rows[:, None] - rows[None]) ** 2).sum(-1)
    return rows[np.sort(distances, axis=1)[:, 1 : len(rows) - f - 1].sum(1).argmin()]
"""
# Its state grows, so the rows that hold it change in number.
COUNTING = """
import numpy as np

def stage(norms, workers, step, state):
    state[step] = np.full(100, norms.sum())
    assert list(state) == list(range(1, step + 1))
    return 1 + (workers == step % 8) * np.mean([sums[0] for sums in state.values()]) / norms.sum()
"""


def test_krum_as_a_function_of_rows_trains_as_the_built_in_rule_does(tmp_path):
    (tmp_path / "mine.py").write_text(KRUM)
    tables = {
        "audit": UNAUDITED,
        "exchange": {"encoding": "float32"},
        "attack": [{"name": "ipm", "count": 3}],
    }
    own, sliced, built_in = (
        simulated(tmp_path, str(index), defense={"f": 3, **table}, **tables)[1].model_hash
        for index, table in enumerate(
            [{"file": "mine.py"}, {"file": "mine.py", "scope": "slice"}, {"name": "krum"}]
        )
    )
    assert own == built_in != sliced


def test_a_stage_before_a_function_of_each_coordinate_works_on_whole_vectors(tmp_path):
    (tmp_path / "mine.py").write_text(
        "import numpy as np\nPER_COORDINATE = True\ndef defend(rows):\n    return np.sort(rows, axis=0)[6]"
    )
    own, built_in = (
        simulated(tmp_path, str(index), defense={"before": ["nnm"], **table})[1].model_hash
        for index, table in enumerate([{"file": "mine.py"}, {"name": "median"}])
    )
    assert own == built_in


@pytest.mark.parametrize("name", ["fltrust", "foolsgold"])
def test_an_example_plugin_trains_as_its_built_in_twin_and_both_verify_when_thinned(tmp_path, name):
    shutil.copy(EXAMPLES / f"{name}.py", tmp_path)
    attack = [{"name": "sign_flip" if name == "fltrust" else "alie", "count": 3}]
    tables = {"audit": UNAUDITED, "attack": attack, "storage": {"aggregates_mb": 0, "snapshot_every": 5}}
    tables["exchange"] = {"encoding": "float32"}
    models = []
    for index, defense in enumerate([{"name": name}, {"file": f"{name}.py"}]):
        run, summary = simulated(tmp_path, str(index), defense=defense, **tables)
        assert summary.state == "finished" and summary.accuracy > 0.9 and not summary.convicted
        assert FolderHistory(run).aggregate(3) is None and verdict(run, [3, 12])[0]
        models.append(state_after(run, 12)[1])
    np.testing.assert_allclose(*models, atol=1e-3)


@pytest.mark.cluster
def test_state_and_the_root_set_survive_the_loss_of_every_host_and_give_the_simulations_hash(experiment):
    (experiment.spec.parent / "first.py").write_text(COUNTING)
    shutil.copy(EXAMPLES / "fltrust.py", experiment.spec.parent)
    experiment.add('[defense]\nfile = "fltrust.py"\nbefore = [{file = "first.py"}]\n')
    experiment.add('[exchange]\nlate = "wait"\n[storage]\nsnapshot_every = 7\n')
    flags = ["--set=steps=40"]
    launcher = experiment.launch(*flags)
    experiment.await_step(10)
    for host in experiment.listed(role="host"):
        host.kill()
    assert launcher.wait() == 0, experiment.logs()
    assert any(event["kind"] == "exit" for event in experiment.lines("events"))
    assert experiment.read("summary")["model_hash"] == experiment.simulated_hash(*flags)
    experiment.turncoat("verify", experiment.out, "--steps", "1,9-12,40", "--cores", 2)


def test_a_state_carries_its_memory_through_the_log_as_that_grows_and_goes():
    state = np.ones((3, 256), np.float32)
    for size in (0, 1, 1000, 1004, 1005, 5000, 0):
        section = bytes(range(251)) * 20
        before, state = state, next_state(state, {"a": section[:size]})
        fixed_rows(state)[:] = size
        again = state_from_log(before, logged(state))
        fixed_rows(again)[1:] = size
        assert again.tobytes() == state.tobytes() and len(fixed_rows(state)) == 3
        assert memory_of(state) == ({"a": section[:size]} if size else {})
    assert len(state) == 3


def test_a_plugins_state_comes_back_as_a_copy_and_has_a_limit(monkeypatch):
    state = {np.int64(3): np.arange(6.0).reshape(2, 3).T, "seen": [1, 2.5, "x", None], "last": np.float32(2)}
    back = unpack_state(pack_state(state))
    np.testing.assert_equal(back, state)
    back[3] += 1
    monkeypatch.setattr("turncoat.spec.memory.MAX_MEMORY_BYTES", 100)
    with pytest.raises(PluginError, match="`state` of defense has grown"):
        next_state(np.ones((2, 256), np.float32), {"defense": pack_state(back)})
