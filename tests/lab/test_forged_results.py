"""`verify` believes nothing in a run's results that it can recompute."""

import json
import re
import shutil
from itertools import product

import pytest
from msgspec.structs import replace

from tests.lab.small_runs import simulated, verdict
from tests.service.made_runs import make_run
from turncoat import Run
from turncoat.ledger.files.history import FolderHistory
from turncoat.protocol.manifest import FormatError
from turncoat.report.exports import export
from turncoat.report.page import write_report
from turncoat.report.table_check import check_tables, check_tables_of_run
from turncoat.results.files import Evaluation, read_metrics
from turncoat.results.score import Scorer
from turncoat.simulate.command import simulate
from turncoat.spec.flaws import EDITION
from turncoat.verify.stored_files import StoredFiles

BACKDOOR = {"name": "backdoor", "count": 3, "factor": 8, "to_step": 5}
OVERFLOW = {"name": "gaussian", "sigma": 1e35, "count": 2, "from_step": 4}
ALONE = {"defense": {"name": "mean"}, "audit": {"expel": False}}


@pytest.fixture(scope="module")
def finished(tmp_path_factory):
    tables = {"attack": [BACKDOOR], "defense": {"name": "norm_clip"}, "audit": {"expel": False}}
    return simulated(tmp_path_factory.mktemp("finished"), evaluate_every=2, **tables)[0]


@pytest.fixture(scope="module")
def diverged(tmp_path_factory):
    return simulated(tmp_path_factory.mktemp("diverged"), attack=[OVERFLOW], **ALONE)[0]


@pytest.fixture
def run(finished, tmp_path):
    return shutil.copytree(finished, tmp_path / "run")


def edit(file, line, **changes):
    lines = file.read_text().splitlines() if file.suffix == ".jsonl" else [file.read_text()]
    lines[line] = json.dumps(json.loads(lines[line]) | changes)
    file.write_text("".join(f"{each}\n" for each in lines))


def sum_up(run, state="finished", reason=""):
    """As a forger would, with the product's own code."""
    Scorer(run).finish(state, reason)
    (run / "status.json").unlink()


def problems_of(run):
    try:
        files = StoredFiles(run)
        return files.storage_problems() or files.chain_problems(1) + files.result_problems()
    except FormatError as error:
        return [str(error)]


def others(value):
    match value:
        case bool():
            return [not value]
        case int() | float():
            return [value + 1, None]
        case str():
            return ["stopped"]
        case list():
            return [value[1:] if value else [0]]
    return [1, True, [0]]


@pytest.mark.parametrize(("name", "line"), [("summary.json", 0), ("metrics.jsonl", 3), ("steps.jsonl", 3)])
def test_no_field_can_be_changed(run, name, line):
    text = (file := run / name).read_text()
    fields = json.loads(text.splitlines()[line] if name.endswith("l") else text)
    scores = Evaluation.__struct_fields__ if name == "metrics.jsonl" else ()  # those take a replay
    passed = []
    for field in fields.keys() - scores:
        for other in others(fields[field]):
            edit(file, line, **{field: other})
            passed += [(field, other)] * (not problems_of(run))
            file.write_text(text)
    assert len(fields) >= 5 and not passed and not problems_of(run)


def test_no_score_of_a_replayed_step_can_be_changed(run):
    changes = {2: {"loss": 9.0}, 4: {"accuracy": 0.01}, 8: {"overflows": False}, 10: {"loss": None}}
    changes[6] = {"backdoor_rate": abs(read_metrics(run)[5].backdoor_rate - 0.2)}
    for step, change in changes.items():
        edit(run / "metrics.jsonl", step - 1, **change)
    sum_up(run)
    said = verdict(run)[1]
    assert all(f"step {step}: metrics.jsonl gives {next(iter(it))}" in said for step, it in changes.items())


@pytest.mark.parametrize("step", [2, 8, 12])
def test_no_score_can_be_blanked(run, step):
    edit(run / "metrics.jsonl", step - 1, loss=None, accuracy=None, backdoor_rate=None)
    sum_up(run)
    assert problems_of(run) == [f"step {step}: metrics.jsonl lacks its score"]


def test_nor_can_the_score_of_a_step_that_was_thinned(tmp_path):
    storage = {"snapshot_every": 2, "keep_every": 50, "inputs_every": 50, "ended_mb": 1}
    run, _ = simulated(tmp_path, evaluate_every=3, model={"hidden": [4000]}, storage=storage)
    assert not FolderHistory(run).has_aggregate(3) and not problems_of(run)
    edit(run / "metrics.jsonl", 2, loss=None, accuracy=None)
    sum_up(run)
    assert problems_of(run) == ["step 3: metrics.jsonl lacks its score"]


def test_a_blanked_last_score_does_not_pass_for_an_overflow(run):
    edit(run / "metrics.jsonl", 11, loss=None, accuracy=None, backdoor_rate=None)
    sum_up(run)
    assert Run(run).summary.state == "diverged" and not verdict(run)[0]


def test_the_scores_on_which_a_lifespan_rests_are_always_repeated(tmp_path):
    storage = {"inputs_every": 2, "snapshot_every": 2}
    run, _ = simulated(tmp_path, steps=40, evaluate_every=1, storage=storage, attack=[BACKDOOR], **ALONE)
    lived = read_metrics(run)[14].backdoor_rate >= 0.5
    for step in range(5, 40):
        edit(
            run / "metrics.jsonl",
            step - 1,
            backdoor_rate=float(step <= 15) if step != 15 or not lived else 0.51,
        )
    sum_up(run)
    assert "FAILED: step 16: metrics.jsonl gives backdoor_rate" in verdict(run)[1]


def test_a_simulation_was_not_cancelled(run):
    sum_up(run, "stopped", "cancelled by nobody")
    assert problems_of(run) == ["step 12: summary.json is wrong about how the run ended"]


def stop_early(base):
    def interrupt(progress):
        if progress.step >= 3:
            raise KeyboardInterrupt

    run, _ = simulated(base, steps=2)
    spec = replace(StoredFiles(run).manifest.spec, steps=100_000)
    with pytest.raises(KeyboardInterrupt):
        simulate(spec, base, run, interrupt, 1)
    return run


def test_an_interrupted_run_has_not_diverged(tmp_path):
    run = stop_early(tmp_path)
    assert verdict(run)[0]
    sum_up(run, "diverged", f"the honest input of worker 0 overflows at step {len(read_metrics(run)) + 1}")
    assert "is wrong about how the run diverged: 0 of its 13 inputs overflow" in verdict(run)[1]


def test_a_divergence_is_recomputed_and_cannot_be_called_a_stop(diverged, tmp_path):
    summary = json.loads((diverged / "summary.json").read_text())
    assert summary["state"] == "diverged" and summary["steps"] < 12 and verdict(diverged, [1])[0]
    run = shutil.copytree(diverged, tmp_path / "run")
    edit(run / "summary.json", 0, reason="the defense is useless")
    assert "wrong about how the run diverged" in verdict(run, [1])[1]
    for state in ("stopped", "failed", "stalled"):
        edit(run / "summary.json", 0, state=state)
        assert "wrong about how the run ended" in problems_of(run)[0]


def test_a_runs_own_page_is_checked_unless_the_run_has_gone_on(tmp_path, capsys):
    run, summary = simulated(tmp_path, steps=2)
    true = write_report([run], page := run / "report.html").read_text()
    assert not check_tables_of_run(run, print)
    page.write_text(true.replace(f"<dd>{summary.accuracy:.1%}</dd>", "<dd>99.9%</dd>"))
    assert not Run(run).verify() and 'says "Test accuracy 99.9%"' in capsys.readouterr().out
    simulated(tmp_path, steps=3)
    assert not check_tables_of_run(run, print) and "before the run went on" in capsys.readouterr().out


def test_a_comparison_in_a_runs_folder_is_passed_over(tmp_path):
    runs, said = [simulated(tmp_path, f"run{seed}", steps=2, seed=seed)[0] for seed in (1, 2)], []
    write_report(runs, runs[0] / "report.html")
    export(runs, runs[0] / "export")
    assert not check_tables_of_run(runs[0], said.append)
    assert ["compares 2 runs" in line for line in said] == [True, True]


def test_a_runs_export_is_checked_by_its_own_age(tmp_path):
    run, _ = simulated(tmp_path, steps=2)
    write_report([run], run / "report.html")
    export([run], run / "earlier")
    _, summary = simulated(tmp_path, steps=3)
    export([run], run / "export")
    assert not check_tables_of_run(run, print)
    table = run / "export/runs.csv"
    table.write_text(table.read_text().replace(f",{summary.accuracy},", ",0.99,"))
    assert ["export/runs.csv does not follow" in it for it in check_tables_of_run(run, print)] == [True]


def test_the_titles_of_two_variants_cannot_be_swapped(tmp_path):
    for rate, defense in product([0.1, 0.2], ["mean", "median"]):
        run = tmp_path / f"{defense}-{rate}"
        make_run(run, 1 - rate, optimizer={"rate": rate}, defense={"name": defense})
        edit(run / "bundle/manifest.json", 0, edition=EDITION)
    true = write_report([tmp_path], page := tmp_path / "report.html").read_text()
    assert not list(check_tables(tmp_path, [], print))
    page.write_text(re.sub(r"(?<=<h2>optimizer.rate=0\.)[12]", lambda it: str(3 - int(it[0])), true))
    assert page.read_text() != true
    assert list(check_tables(tmp_path, [], print))
