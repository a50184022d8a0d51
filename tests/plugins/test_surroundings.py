"""A plug-in's environment and import path are its own, and what it draws follows from the run's seed."""

import os
import sys

import numpy as np
import pytest
import torch
from msgspec.structs import replace

import turncoat
from tests.defenses.made import gaussian_rows, padded, pieces_of
from tests.lab.small_runs import simulated
from tests.plugins.files import write
from tests.training.bundles import make_spec, make_task
from turncoat.defenses import combine, make_defense
from turncoat.spec.seeds import derive
from turncoat.training.own_optimizer import OwnOptimizer

ROWS = np.ones((4, 1), np.float32)
LOOKING = """
import sys
def defend(rows):
    return [float(os.environ.get("OWN_FACTOR", 1)) * (1 + ("/own/folder" in sys.path))]
"""
SETTING = "import sys; os.environ['OWN_FACTOR'] = '5'; sys.path.insert(0, '/own/folder')"


def result_of(folder, name, source, *first_lines):
    return turncoat.aggregate(ROWS, folder / write(folder, name, source, *first_lines))[0]


def test_they_hold_for_its_calls_and_reach_no_other_code(tmp_path):
    before = dict(os.environ), sys.path[:]
    for _ in range(2):
        assert result_of(tmp_path, "setting", LOOKING, SETTING) == 10
        assert result_of(tmp_path, "other", LOOKING) == 1
        assert (os.environ, sys.path) == before


def test_a_library_that_is_imported_in_a_call_keeps_its_folder(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "vendoring.py").write_text("import sys; sys.path.append('/own/folder')")
    source = LOOKING.replace("    return", "    import vendoring\n    return")
    assert [result_of(tmp_path, "lazy", source) for _ in range(2)] == [2, 2]


def test_a_model_and_its_loss_share_theirs(tmp_path):
    model = "def build(shape, classes):\n    return nn.Sequential(nn.Flatten(), nn.Linear(81, classes))"
    loss = (
        "def loss(logits, labels):\n    return logits.mean() * len({'OF_MODEL', 'OF_LOSS'} & {*os.environ})"
    )
    files = {
        name: {"file": tmp_path / write(tmp_path, name, source, f"os.environ['OF_{name.upper()}'] = 'x'")}
        for name, source in (("model", model), ("loss", loss))
    }
    task = make_task(tmp_path / "task", **files)
    assert task.gradient(task.initial_model, 1, 0)[0][81 * 4] == pytest.approx(2 / 4)


def test_a_file_may_set_the_number_of_interop_threads(tmp_path):
    before = torch.get_num_interop_threads()
    assert result_of(tmp_path, "threads", LOOKING, "torch.set_num_interop_threads(1)") == 1
    assert result_of(tmp_path, "others", LOOKING, "torch.set_num_interop_threads(2)") == 1
    assert torch.get_num_interop_threads() == before


def drawn_by_defense(folder, source, seed, flaws):
    spec = replace(make_spec(folder, defense={"file": write(folder, "d", source)}), seed=seed, flaws=flaws)
    pieces, _ = pieces_of(gaussian_rows(5, 64), "float32", slices=1)
    return combine(make_defense(spec, folder), pieces, padded(pieces.layout, 0)).aggregate[0, 0]


def drawn_by_optimizer(folder, source, seed, flaws):
    spec = make_spec(folder / "task", optimizer={"file": folder / write(folder, "o", source)})
    state = np.zeros((1, 64), np.float32)
    OwnOptimizer(replace(spec, seed=seed, flaws=flaws)).update(folder, [64], 1, state[0], state, state)
    return state[0, 0]


@pytest.mark.parametrize(
    ("drawn", "name", "source", "flaw"),
    [
        (drawn_by_defense, "defend", "def defend(rows):\n    return np.random.rand(64)", "unseeded_defense"),
        (
            drawn_by_optimizer,
            "update",
            "def update(model, gradient, slots, rate):\n    return np.random.rand(64)",
            "unseeded_optimizer",
        ),
    ],
)
def test_what_it_draws_follows_from_the_seed_unless_its_run_is_older(tmp_path, drawn, name, source, flaw):
    first, again, other = (drawn(tmp_path, source, seed, []) for seed in (0, 0, 1))
    assert first == again != other
    earlier = np.random.RandomState(int.from_bytes(derive(0, name, 1)[8:12], "little")).rand()
    assert drawn(tmp_path, source, 7, [flaw]) == np.float32(earlier)


@pytest.mark.cluster
def test_owners_draw_what_their_hosts_do(experiment):
    source = "PER_COORDINATE = True\ndef defend(rows):\n    return rows.mean(0) * np.random.rand()"
    experiment.add(f"[defense]\nfile = '{write(experiment.spec.parent, 'd', source)}'")
    experiment.run("--set=steps=2", "--set=seed=5", "--set=exchange.late=wait", "--machines=1")
    assert [line["slices_by_owners"] for line in experiment.lines("metrics")] == [8, 8]


def test_an_attack_has_them_in_all_of_its_code(tmp_path):
    source = """
class Flip(Attack):
    def __post_init__(self):
        assert os.environ["SHIFT"]
    def write_input(self, job, turn):
        return write_scaled(job, 1, lambda x, y: (x, y * int(os.environ["SHIFT"])))
attack = Flip
"""
    file = write(tmp_path, "flip", source, "os.environ['SHIFT'] = '0'")
    assert simulated(tmp_path, steps=2, attack=[{"file": file, "count": 1}])[1].state == "finished"
