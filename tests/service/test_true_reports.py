"""Runs are grouped by what they really ran, and no missing or stale figure improves a rank."""

import itertools
import json
import math
import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from tests.lab.small_runs import simulated
from tests.service.made_runs import make_run
from tests.service.test_comparisons import IPM, planned
from tests.service.test_report import ALIE, make_runs, read_csv
from turncoat import Experiment, Run, Runs
from turncoat.bundle.planned import write_planned
from turncoat.report.compare import ACCURACY, BACKDOOR, LOSS, MEASURES
from turncoat.report.contents import gather
from turncoat.report.exports import export
from turncoat.report.figures import heat_colours
from turncoat.report.latex import latex_table
from turncoat.report.own_files import RECORD_FILE
from turncoat.report.page import render_report
from turncoat.simulate.batch import simulate_all
from turncoat.spec.flaws import EDITION
from turncoat.spec.sweep import expand

MEDIAN, MEAN = {"name": "median"}, {"name": "mean"}
TINY = {"workers": 4, "steps": 2, "model": {"hidden": []}, "data": {"name": "arrays", "path": "a/d.npz"}}
SCREEN = "def stage(norms):\n    return norms <= 3 * norms.mean()\n"
DRAWN_DATA = """
import numpy as np

def load(path):
    arrays = dict(np.load(path))
    return arrays | {"x": arrays["x"] + np.random.normal(size=arrays["x"].shape)}
"""


def change_summary(folder, **fields):
    (file := folder / "summary.json").write_text(json.dumps(json.loads(file.read_text()) | fields))


def seeds_of_cells(folder):
    grids = gather([folder]).grids
    return sorted(
        sorted(run.spec.seed for run in group.runs) for grid in grids for group in grid.groups.values()
    )


@pytest.fixture
def base(tmp_path):
    for seed, name in enumerate("ab"):
        (tmp_path / name).mkdir()
        np.savez(
            tmp_path / name / "d.npz", x=np.random.default_rng(seed).normal(size=(60, 5)), y=np.arange(60) % 2
        )
    return tmp_path


def test_a_seed_whose_loss_overflowed_counts_against_its_defense(tmp_path):
    for seed in (1, 2):
        for defense in (MEAN, MEDIAN):
            for attack in (ALIE, IPM):
                name = f"{defense['name']} {attack[0]['name']} {seed}"
                make_run(tmp_path / "runs" / name, seed=seed, defense=defense, attack=attack)
    change_summary(tmp_path / "runs" / "mean alie 1", state="diverged", loss=None)
    change_summary(tmp_path / "runs" / "mean alie 2", loss=0.01)
    [grid] = gather([tmp_path / "runs"]).grids
    table = latex_table(grid, LOSS).decode()
    for row, note in (("alie", "1 diverged"), ("worst case", "1 diverged under alie")):
        assert rf"{{{row}}} & $\infty$ {{\scriptsize({note})}} & " in table
    colours = heat_colours(grid.outcomes(LOSS), LOSS)
    assert colours["alie", "mean"] != colours["alie", "median"] == colours["ipm", "mean"]
    export([tmp_path / "runs"], tmp_path / "out")
    worst = [
        row for row in read_csv((tmp_path / "out" / "worst.csv").read_bytes()) if row["measure"] == "loss"
    ]
    assert math.isinf(float(worst[0]["mean"])) and "∞" in render_report([tmp_path / "runs"])


def test_a_cell_in_which_only_some_seeds_have_a_figure_is_not_ranked(tmp_path):
    [measure] = (each for each in MEASURES if each.name == "steps_to_conviction")
    [grid] = make_runs(tmp_path, {"attack": ALIE, "seed": 1}, {"attack": ALIE, "convicted_at": 99}).grids
    [outcome] = grid.outcomes(measure).values()
    assert (outcome.whole, outcome.caveat) == (False, "1 without a figure")


def test_only_all_is_shown_as_100_percent_in_a_table(tmp_path):
    cells = ({"defense": MEAN, "accuracy": 0.9996}, {"defense": MEDIAN, "accuracy": 1.0})
    [grid] = make_runs(tmp_path, *cells).grids
    assert r"& \textgreater{}99.9 & 100.0" in latex_table(grid, ACCURACY).decode()


def test_a_finished_run_that_was_given_more_steps_has_no_result_yet(tmp_path):
    (make_run(tmp_path) / "bundle" / "extensions.json").write_text("[40]")
    [run] = gather([tmp_path]).runs
    assert not run.complete


def test_a_flaw_of_one_attack_does_not_take_it_out_of_an_earlier_releases_table(tmp_path):
    backdoor = [{"name": "backdoor", "share": 0.25, "via": "data"}]
    contents = make_runs(
        tmp_path, {"attack": ALIE}, {"attack": backdoor}, {"attack": backdoor, "defense": MEDIAN}
    )
    assert "rounded_portion" in contents.runs[-1].spec.flaws
    [grid] = contents.grids
    assert (len(grid.rows), len(grid.columns)) == (2, 2)


def test_an_earlier_releases_sweep_is_one_table_with_a_row_and_a_column_for_each_value(tmp_path):
    attacks = [[{"name": "center", "share": 0.25}], [{"name": "alie", "share": 0.25, "z": "tuned"}], []]
    cells = [{"attack": each, "defense": rule} for each in attacks for rule in (MEDIAN, {"name": "krum"})]
    contents = make_runs(tmp_path, *cells)
    assert {"center_by_slices", "rough_far_pairs"} <= {f for run in contents.runs for f in run.spec.flaws}
    [grid] = contents.grids
    assert (len(grid.rows), grid.columns) == (3, ["krum", "median"])


def test_branches_of_an_earlier_release_stand_beside_their_control(tmp_path):
    make_runs(tmp_path, {"attack": ALIE}, {})
    origin = {"name": "a", "step": 1, "record_hash": "ab", "steps_before": 1, "updates_before": 1}
    for file in tmp_path.glob("*/bundle/manifest.json"):
        manifest = json.loads(file.read_text())
        file.write_text(json.dumps(manifest | {"spec": manifest["spec"] | {"origin": origin}}))
    [grid] = gather([tmp_path]).grids
    assert (len(grid.rows), grid.columns) == (2, ["centered_clip"])


def test_a_run_with_a_flaw_is_not_averaged_with_one_without(tmp_path):
    backdoor = [{"name": "backdoor", "share": 0.25, "via": "data"}]
    make_runs(tmp_path, *({"attack": backdoor, "seed": seed} for seed in range(3)))
    file = tmp_path / "2" / "bundle" / "manifest.json"
    file.write_text(json.dumps(json.loads(file.read_text()) | {"edition": EDITION}))
    assert seeds_of_cells(tmp_path) == [[0, 1], [2]]


def test_an_empty_list_is_not_the_default(tmp_path):
    make_runs(tmp_path, {"model": {"hidden": []}}, {"seed": 1}, {"seed": 2, "defense": {"before": []}})
    assert seeds_of_cells(tmp_path) == [[0], [1, 2]]


def test_an_export_removes_what_the_last_one_wrote_and_nothing_else(tmp_path):
    make_runs(tmp_path / "first", {"attack": ALIE}, {"attack": IPM}, {"attack": IPM, "defense": MEAN})
    out, own = tmp_path / "out", {"accuracy.pdf", "grid-notes.tex"}
    export([tmp_path / "first"], out)
    for name in own:
        (out / name).touch()
    make_runs(tmp_path / "second", {"steps": 10}, {"steps": 15, "defense": MEAN})
    written = export([tmp_path / "second"], out)
    assert {path for path in out.rglob("*") if path.is_file()} == {
        *written,
        *(out / name for name in (*own, RECORD_FILE)),
    }


def test_an_export_destroys_no_file_that_is_the_researchers_or_was_edited(tmp_path):
    run, out = make_run(tmp_path / "run"), tmp_path / "out"
    out.mkdir()
    for name in ("runs.csv", "table.csv", "run1-accuracy.pdf"):
        (out / name).write_text("mine")
    export([run], out)
    (out / "accuracy.svg").write_text("mine")
    export([run], out)
    kept = {
        str(path.relative_to(out))
        for path in out.rglob("*")
        if path.is_file() and path.read_bytes() == b"mine"
    }
    assert kept == {"table.csv", "run1-accuracy.pdf", "replaced-1/runs.csv", "replaced-2/accuracy.svg"}
    assert len(list(out.glob("replaced-*/*"))) == 2


def test_nobody_is_listed_as_drawn_if_all_take_part(tmp_path):
    assert Run(make_run(tmp_path)).metrics.drawn.isna().all()


def test_the_tables_name_the_defense_and_the_variant_even_if_there_is_one_defense(tmp_path):
    make_runs(tmp_path / "runs", *({"defense": MEDIAN, "optimizer": {"rate": rate}} for rate in (0.1, 0.2)))
    export([tmp_path / "runs"], tmp_path / "out")
    rows = [
        row for row in read_csv((tmp_path / "out" / "table.csv").read_bytes()) if row["measure"] == "accuracy"
    ]
    assert [(row["defense"], row["variant"], row["difference"]) for row in rows] == [
        ("median", "optimizer.rate=0.1", ""),
        ("median", "optimizer.rate=0.2", "0.0"),
    ]


@pytest.mark.parametrize(
    "tables",
    [
        {"attack": [{"name": "delayed", "count": 1}]},
        {"defense": MEDIAN | {"before": ["bucketing"]}},
        {"defense": MEDIAN | {"before": ["arc", {"file": "screen.py"}]}},
        {"defense": MEDIAN | {"before": {"file": "screen.py"}}},
    ],
)
def test_a_seed_that_never_began_is_missed_in_its_own_cell(base, tables):
    (base / "screen.py").write_text(SCREEN)
    tables = TINY | {"workers": 8} | tables
    for name, more in {"it": {}, "bare": {"defense": MEDIAN, "attack": []}}.items():
        Experiment(base, **tables | more).simulate(base / "runs" / name, cores=1)
    write_planned(base / "runs", [planned(base, "x", "queued", **tables, seed=1)])
    assert seeds_of_cells(base / "runs") == [[0], [0, 1]]


def test_a_report_loads_no_first_stage_to_learn_its_scope(base):
    (base / "screen.py").write_text(SCREEN)
    defenses = [
        {"name": "krum"},
        {"name": "krum", "scope": "slice"},
        MEDIAN | {"before": {"file": "screen.py"}},
    ]
    for name, defense in enumerate(defenses):
        Experiment(base, **TINY | {"workers": 8}, defense=defense).simulate(
            base / "runs" / str(name), cores=1
        )
    assert seeds_of_cells(base / "runs") == [[0]] * 3


def test_branches_are_averaged_only_if_their_origins_would_be(base):
    for seed, defense in enumerate([MEAN, MEAN, MEDIAN]):
        trunk = Experiment(base, **TINY, seed=seed, defense=defense).simulate(base / f"trunk {seed}", cores=1)
        branch = Experiment(base, **TINY, seed=seed, defense={"name": "trimmed_mean"})
        branch.simulate(base / "runs" / str(seed), cores=1, start=(trunk, 2))
    assert seeds_of_cells(base / "runs") == [[0, 1], [2]]


def test_branches_off_several_seeds_count_as_so_many_whatever_their_own(base):
    for seed in (0, 1, 2):
        trunk = Experiment(base, **TINY, seed=seed).simulate(base / f"trunk {seed}", cores=1)
        branch = Experiment(base, **TINY).simulate(base / "branches" / str(seed), cores=1, start=(trunk, 1))
        Experiment(base, **TINY).simulate(base / "twigs" / str(seed), cores=1, start=(branch, 1))
    for folder in ("branches", "twigs"):
        [grid] = gather([base / folder]).grids
        assert [found.seeds for found in grid.estimates(ACCURACY).values()] == [3]


def test_a_data_plug_ins_runs_are_averaged_only_if_it_read_the_same(base):
    (base / "drawn.py").write_text(DRAWN_DATA)
    for seed, (source, number) in enumerate([("a", 0), ("a", 1), ("b", 1)]):
        path = f"files/{number}/d.npz"  # as submissions name them
        (base / path).parent.mkdir(parents=True, exist_ok=True)
        (base / path).write_bytes((base / source / "d.npz").read_bytes())
        tables = TINY | {"seed": seed, "data": {"file": "drawn.py", "path": path}}
        Experiment(base, **tables).simulate(base / "runs" / str(seed), cores=1)
    assert seeds_of_cells(base / "runs") == [[0, 1], [2]]
    manifest = base / "runs" / "0" / "bundle" / "manifest.json"
    manifest.write_text(json.dumps(json.loads(manifest.read_text()) | {"examples": ""}))  # as in 0.4.0
    assert seeds_of_cells(base / "runs") == [[0], [1], [2]]


def test_a_notebooks_objects_stay_true_when_a_run_is_extended(tmp_path):
    make_runs(tmp_path, {"defense": MEAN}, {"defense": MEDIAN})
    runs = Runs(tmp_path)
    first = Run(runs[0].folder)
    (first.folder / "bundle" / "extensions.json").write_text("[40]")
    assert first.spec.steps == 40
    assert list(runs.summaries.defense) == [run.spec.defense.name for run in runs] == ["mean", "median"]


def test_runs_that_were_opened_during_a_sweep_compare_the_cells_that_began_later(base):
    def simulate(seed):
        Experiment(base, **TINY, seed=seed).simulate(base / "runs" / str(seed), cores=1)

    simulate(0)
    write_planned(base / "runs", [planned(base, str(seed), "waiting", **TINY, seed=seed) for seed in (0, 1)])
    early = Runs(base / "runs")
    simulate(1)
    assert early.table.equals(Runs(base / "runs").table)
    assert len(early.summaries) == len(early) == 1


def test_a_refused_cell_is_missing_although_its_folder_holds_a_run(base):
    Experiment(base, **TINY).simulate(base / "runs" / "x", cores=1)
    write_planned(base / "runs", [planned(base, "x", "failed", **TINY)])
    assert [run.state for run in gather([base / "runs" / "planned.json"]).runs] == ["failed"]


@pytest.mark.parametrize("state", ["finished", "diverged"])
def test_a_job_that_has_a_result_and_was_not_fetched_is_named_in_its_cell(base, state):
    make_run(base / "runs" / "1", seed=1)
    write_planned(base / "runs", [planned(base, "2", state, seed=2)])
    assert set(Runs(base / "runs").table.caveat) == {f"1 {state} but absent"}


def test_a_model_that_diverged_or_was_wrecked_is_not_the_best_against_a_backdoor(tmp_path):
    attack = [{"name": "backdoor", "count": 1}]
    real, _ = simulated(tmp_path, "real", 1, workers=4, steps=1)
    for (name, accuracy, state, rate), seed in itertools.product(
        [
            ("mean", 0.9, "diverged", 0.0),
            ("krum", 0.35, "finished", 0.0),
            ("median", 0.9, "finished", 0.08),
            ("trimmed_mean", 0.9, "finished", 0.5),
        ],
        (1, 2),
    ):
        run = make_run(
            tmp_path / f"runs/{name}{seed}", accuracy, state, defense={"name": name}, attack=attack, seed=seed
        )
        shutil.copytree(real / "bundle/arrays", run / "bundle/arrays")
        shutil.copy(real / "bundle/task.json", run / "bundle")
        change_summary(run, backdoor_rate=rate)
    table = latex_table(gather([tmp_path / "runs"]).grids[0], BACKDOOR).decode()
    assert "(2 diverged)" in table and "(2 wrecked)" in table
    assert table.count("textbf") == 1 and r"\textbf{8.0 " in table


def test_a_job_of_an_earlier_release_that_never_began_has_that_releases_flaws(tmp_path):
    file = make_run(tmp_path / "1", defense=(bulyan := {"name": "bulyan"})) / "bundle/manifest.json"
    file.write_bytes(replace(gather([tmp_path]).runs[0].manifest, edition=EDITION).encode())
    write_planned(tmp_path, [replace(planned(tmp_path, "2", "cancelled", defense=bulyan, seed=1), edition=0)])
    assert seeds_of_cells(tmp_path) == [[0, 1]]


def test_a_folder_keeps_the_cells_that_an_earlier_sweep_never_began(base):
    (out := base / "out").mkdir()
    write_planned(out, [planned(base, "runs/earlier", "waiting", seed=7)])
    for _ in range(2):
        simulate_all(expand(TINY, base), base, out, cores=1)
    assert [run.spec.seed for run in gather([out]).runs] == [0, 7]
    assert [run.spec.seed for run in gather([out / "planned.json"]).runs] == [0]
