"""A strike is an input that differs from the honest one, and an attack without any is marked."""

import json

import numpy as np
import pytest

from tests.lab.small_runs import simulated, small_spec, verdict
from tests.service.test_report import read_csv
from turncoat.bundle.bundle import build_bundle
from turncoat.process.clean_process import run_apart
from turncoat.report.contents import gather
from turncoat.report.exports import summary_files
from turncoat.report.latex import latex_table
from turncoat.report.page import render_report
from turncoat.training.data import changed_rows
from turncoat.training.task import Task

ALL_AUDITED = {"expel": False, "peers": 0, "spot": 13, "outliers": 0}


def lines(run):
    return [json.loads(line) for line in (run / "metrics.jsonl").read_text().splitlines()]


def test_each_table_that_never_struck_is_named(tmp_path):
    attack = [
        {"name": "ipm", "ids": [0]},
        {"name": "sign_flip", "same_as": 0},  # the earlier table decides the input
        {"name": "label_flip", "via": "data", "same_as": 0},  # and reads no data
        {"name": "gaussian", "same_as": 0, "from_step": 50},
        {"name": "alie", "ids": [1], "sees": "coalition"},
        {"name": "label_flip", "via": "data", "ids": [2]},
    ]
    run, summary = simulated(tmp_path, attack=attack, audit=ALL_AUDITED, steps=4)
    assert summary.attacks_never_struck == [1, 2, 3, 4] and "gaussian (attack.3)" in summary.notes[0]
    assert {(*line["struck"], *line["attacks_struck"]) for line in lines(run)} == {(0, 2, 0, 5)}
    assert [each.worker for each in summary.convicted] == [0] and summary.steps_not_delivered == 4
    assert verdict(run, [4])[0]


def test_a_clean_baseline_is_no_attack_that_never_struck(tmp_path):
    run = simulated(tmp_path, attack=[{"name": "ipm", "count": 0}], steps=2)[0]
    assert [row["attacks_never_struck"] for row in read_csv(summary_files(gather([run]))["runs.csv"])] == [""]


def test_tables_mark_an_attack_that_never_struck_and_do_not_rank_it(tmp_path):
    late = [{"name": "ipm", "count": 2, "from_step": 50}]
    runs = [
        simulated(tmp_path, it, attack=late, defense={"name": it}, steps=2)[0] for it in ("mean", "median")
    ]
    contents = gather(runs)
    files, [grid] = summary_files(contents), contents.grids
    assert [row["attacks_never_struck"] for row in read_csv(files["runs.csv"])] == ["0", "0"]
    assert {row["caveat"] for row in read_csv(files["table.csv"])} == {"1 never struck"}
    table = latex_table(grid, grid.headline).decode()
    assert table.count("1 never struck") == 2 and "textbf" not in table
    assert "did not deliver its attack: ipm (attack.0) never struck" in render_report(runs[:1])


@pytest.mark.parametrize(
    ("name", "encoding", "momentum"),
    [("alie", "int8", 0.9), ("min_max", "float32", 0), ("mimic", "float32", 0)],
)
def test_a_coalition_strikes_only_with_a_false_input(tmp_path, name, encoding, momentum):
    run, summary = simulated(
        tmp_path,
        attack=[{"name": name, "count": 4, "sees": "coalition"}],
        worker={"participation": 0.4},
        optimizer={"worker_momentum": momentum},
        exchange={"encoding": encoding},
        audit=ALL_AUDITED,
    )
    alone = [line for line in lines(run) if line["attackers_admitted"] == 1]
    assert alone and not any(line["caught"] or line["attack_delivered"] for line in alone)
    assert summary.strikes and not summary.uncaught_strikes
    assert f"not delivered in {len(alone)} of 12 steps" in summary.notes[0]
    assert verdict(run, [alone[-1]["step"], 12])[0]


def test_a_batch_that_a_backdoor_leaves_alone_is_no_strike(tmp_path):
    attack = [{"name": "backdoor", "count": 2, "portion": 0.05}]
    _, summary = simulated(tmp_path, attack=attack, audit=ALL_AUDITED)
    assert 0 < summary.strikes < 24 and not summary.uncaught_strikes and not summary.steps_not_delivered


def test_poisoned_data_strikes_in_the_steps_whose_batches_hold_some(tmp_path):
    attack = [{"name": "backdoor", "via": "data", "ids": [3, 7], "portion": 0.04, "value": 77}]
    spec = small_spec(tmp_path, attack=attack, worker={"local_steps": 2})
    manifest = run_apart(build_bundle, spec, tmp_path, tmp_path / "bundle", "run", bytes(32))
    task, rows = Task(tmp_path / "bundle"), changed_rows.ChangedRows(tmp_path / "bundle", manifest.files)
    for worker in (3, 7):
        holds = [any(77 in task.batch(step, worker, turn)[0] for turn in (0, 1)) for step in range(1, 40)]
        assert [rows.are_drawn(step, worker) for step in range(1, 40)] == holds and len(set(holds)) == 2


@pytest.mark.parametrize(
    ("poisoned", "dropped", "added"),
    [
        ([1, 2, 2, 3], [], []),
        ([2, 1, 2, 3], [0, 1], [0, 1]),
        ([9, 1, 2, 2, 3, 3], [], [0, 5]),
        ([2, 3], [0, 2], []),
    ],
)
def test_only_the_rows_that_a_poison_adds_drops_or_alters_are_changed(poisoned, dropped, added):
    shards = [(np.array(rows), np.zeros(len(rows))) for rows in ([1, 2, 2, 3], poisoned)]
    assert [np.flatnonzero(mask).tolist() for mask in changed_rows.compare(*shards)] == [dropped, added]
