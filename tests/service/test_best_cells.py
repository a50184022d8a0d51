"""Which cells of a table are marked best, and what colours and notes point to."""

import json
import re

import numpy as np
import pytest

from tests.service.made_runs import make_run
from turncoat.report import runs
from turncoat.report.compare import ACCURACY, WORST_CASE
from turncoat.report.contents import gather
from turncoat.report.figures import heat_colours
from turncoat.report.page import render_report
from turncoat.report.tables import grid_rows

IPM = {"name": "ipm", "count": 2}


def make(folder, defense, figures, attack=IPM, **common):
    """A run for each seed, with these `figures` in its summary."""
    for seed, own in enumerate(figures):
        name = f"{defense}-{attack['name']}-{seed}"
        run = make_run(folder / name, defense={"name": defense}, attack=[attack], seed=seed, **common)
        (run / "bundle/arrays").mkdir()
        np.save(run / "bundle/arrays/test_y.npy", np.arange(700) % 5)
        summary = run / "summary.json"
        summary.write_text(json.dumps(json.loads(summary.read_text()) | own))


def best(folder, measure):
    rows = grid_rows(gather([folder]).grids)
    return [row["defense"] for row in rows if row["measure"] == measure and row["best"]]


@pytest.mark.parametrize(
    ("measure", "values", "unit"),
    [
        ("accuracy", [600 / 700, 610 / 700, 620 / 700], 1 / 700),
        ("accuracy", [(600 + seed) / 700 for seed in range(12)], 1 / 700),
        ("honest_included", [0.5, 0.5, 0.5], 1 / 120),
        ("detection_delay", [30, 40, 50], -1),
        ("backdoor_lifespan", [60, 80, 100], -2),  # the steps between two evaluations
    ],
)
def test_a_lead_of_one_count_on_every_seed_is_none_and_of_ten_is(tmp_path, measure, values, unit):
    for lead, winners in ((1, []), (10, ["median"])):
        make(folder := tmp_path / str(lead), "mean", [{measure: value} for value in values])
        make(folder, "median", [{measure: value + lead * unit} for value in values])
        assert best(folder, measure) == winners


@pytest.mark.parametrize("measure", ["backdoor_lifespan", "detection_fpr", "detection_delay", "loss"])
def test_a_wrecked_model_wins_no_table(tmp_path, monkeypatch, measure):
    monkeypatch.setattr(runs, "is_wrecked", lambda summary, _: summary.accuracy < 0.3)
    unit = 0.01 if measure == "detection_fpr" else 1
    for defense, accuracy, value in (("mean", 0.9, 80), ("median", 0.9, 40), ("krum", 0.2, 1)):
        make(tmp_path, defense, [{measure: value * unit}] * 3, accuracy=accuracy)
    assert best(tmp_path, measure) == ([] if measure == "loss" else ["median"])
    rows = [row for row in grid_rows(gather([tmp_path]).grids) if row["measure"] == measure]
    assert [row["defense"] for row in rows if "3 wrecked" in row["caveat"]] == ["krum"] * (measure != "loss")


def test_a_defense_whose_only_rival_diverged_is_best_by_its_score(tmp_path):
    make(tmp_path, "mean", [{"accuracy": 0.1, "detection_delay": 50}] * 2, state="diverged")
    make(tmp_path, "median", [{"accuracy": it, "detection_delay": 1} for it in (0.714, 0.716)])
    assert (best(tmp_path, "accuracy"), best(tmp_path, "detection_delay")) == (["median"], [])


def test_a_worst_case_says_under_which_attack_something_happened(tmp_path):
    make(tmp_path, "mean", [{"accuracy": 0.6}] * 2)
    make(tmp_path, "mean", [{"attacks_never_struck": [0]}] * 2, {"name": "sign_flip", "count": 2})
    worst = gather([tmp_path]).grids[0].outcomes(ACCURACY)[WORST_CASE, "mean"]
    assert (worst.attack, worst.caveat) == ("ipm", "2 never struck under sign_flip")


def test_colours_go_by_the_size_of_a_gap(tmp_path):
    make(tmp_path, "mean", [{"accuracy": 0.1}] * 2, state="diverged")
    for defense, accuracy in (("krum", 0.623), ("median", 0.648), ("trimmed_mean", 0.715)):
        make(tmp_path, defense, [{"accuracy": accuracy + noise} for noise in (-0.04, 0.04)])
    colours = heat_colours(gather([tmp_path]).grids[0].outcomes(ACCURACY), ACCURACY)
    ruin, low, near, top = (
        sum(bytes.fromhex(colours["ipm", defense][0][1:5]))  # red and green, which rise along the scale
        for defense in ("mean", "krum", "median", "trimmed_mean")
    )
    assert ruin < low < near < top and low - ruin > 8 * (near - low)


def test_a_note_names_its_defense_and_a_cancelled_run_reads_as_a_sentence(tmp_path):
    make(tmp_path, "mean", [{"notes": ["The defense has no bound."]}] * 2)
    make(tmp_path, "median", [{"notes": []}], state="stopped", reason="cancelled by bob")
    page = render_report([tmp_path])
    assert (
        "2 runs of mean: The defense has no bound." in page and "was cancelled after 20 steps by bob" in page
    )


def test_a_curve_that_leaves_its_chart_has_coordinates_that_a_browser_takes(tmp_path):
    make(tmp_path, "mean", [{}, {}])  # Matplotlib cuts a line itself, but not its band
    make(tmp_path, "median", [{}])
    metrics = tmp_path / "mean-ipm-0/metrics.jsonl"
    metrics.write_text(metrics.read_text().replace('"distance":0.1', '"distance":1e37'))
    paths = " ".join(re.findall(r' d="([^"]*)"', render_report([tmp_path])))
    assert max(abs(float(each)) for each in re.findall(r"-?[\d.]+", paths)) < 3e38
