"""What a sweep's tables say of missing runs and of the worst case, and what is exported for a paper."""

import json
import struct

import pytest
from tensorboardX.proto.event_pb2 import Event

from tests.service.made_runs import AWKWARD, make_run
from tests.service.test_report import ALIE, Page, make_runs, read_csv
from turncoat.bundle.planned import plan, write_planned
from turncoat.protocol.statements import hash_of
from turncoat.report.compare import ACCURACY, BACKDOOR, WORST_CASE
from turncoat.report.contents import gather
from turncoat.report.estimates import critical_t
from turncoat.report.exports import export
from turncoat.report.figures import UNRANKED, heat_colours
from turncoat.report.latex import latex_table
from turncoat.report.page import render_report
from turncoat.report.tables import grid_rows
from turncoat.results.causes import cause_of
from turncoat.spec import spec_from_dict

IPM = [{"name": "ipm", "share": 0.25}]
CRASH = """machine 2: Traceback (most recent call last):
  File "/opt/turncoat/spec/plugins.py", line 45, in plugin_errors
    yield
  File "/srv/the cluster/runs/1-ab/bundle/plugins/defense/mine.py", line 7, in combine
    raise ValueError(message)
ValueError: no luck
on two lines
"""


def planned(base, folder, state, reason="", **tables):
    return plan(spec_from_dict({"workers": 8, "steps": 20, **tables}, base), base, folder, state, reason)


def cells(*accuracies):
    """Of the defenses mean and median, against no attack, alie and ipm."""
    pairs = [(defense, attack) for attack in ([], ALIE, IPM) for defense in ("mean", "median")]
    return [
        {"defense": {"name": defense}, "attack": attack, "accuracy": accuracy}
        for (defense, attack), accuracy in zip(pairs, accuracies, strict=False)
    ]


def test_runs_that_never_began_take_their_places_beside_those_that_did(tmp_path):
    (tmp_path / "mine.py").write_text("code")
    own, stored = {"file": "mine.py"}, {"mine.py": hash_of(b"code")}
    make_run(tmp_path / "1", 0.9, defense={**own, "scope": "whole"}, files=stored)
    make_run(tmp_path / "2", 0.7, defense={"name": "mean"})
    make_run(tmp_path / "3", 0.8, defense={"scope": "whole"})
    missing = [
        planned(tmp_path, "1", "queued", defense=own),  # which has run since
        planned(tmp_path, "4", "failed", CRASH, defense=own, seed=1),
        planned(tmp_path, "5", "failed", CRASH, defense=own, attack=ALIE),
        planned(tmp_path, "6", "cancelled", defense={"name": "mean"}, attack=ALIE),
        planned(tmp_path, "7", "queued", attack=ALIE),
        planned(tmp_path, "8", "queued", defense={"name": "krum"}),
    ]
    write_planned(tmp_path, missing)

    [grid] = gather([tmp_path]).grids
    assert {cell: group.caveat for cell, group in grid.groups.items() if group.caveat} == {
        ("no attack", "mine"): "1 failed",
        ("alie", "mine"): "1 failed",
        ("alie", "mean"): "1 cancelled",
        ("alie", "centered_clip"): "1 queued",
        ("no attack", "krum"): "1 queued",
    }
    colours = heat_colours(grid.outcomes(ACCURACY), ACCURACY)
    assert [cell for cell in colours if colours[cell] != UNRANKED] == [
        ("no attack", "mean"),
        ("no attack", "centered_clip"),
    ]
    text = " ".join(Page(render_report([tmp_path])).texts)
    assert "has no result (failed): machine 2: ValueError: no luck" in text
    assert "/srv/" not in text and str(tmp_path) not in text
    files = {path.name: path.read_bytes() for path in export([tmp_path], tmp_path / ".out")}
    assert [row["state"] for row in read_csv(files["runs.csv"])].count("failed") == 2
    rows = [row for row in read_csv(files["table.csv"]) if row["attack"] == "alie"]
    assert [(row["mean"], row["seeds"]) for row in rows] == [("", "0")] * 3


def test_the_worst_case_is_over_the_attacks_and_only_a_limit_while_one_has_no_result(tmp_path):
    make_runs(tmp_path, *cells(0.05, 0.9, 0.1, 0.8, 0.3))
    write_planned(tmp_path, [planned(tmp_path, "x", "failed", defense={"name": "median"}, attack=IPM)])
    [grid] = gather([tmp_path]).grids
    worst = [grid.outcomes(ACCURACY)[WORST_CASE, column] for column in ("mean", "median")]
    assert [(each.text(ACCURACY), each.attack, each.caveat) for each in worst] == [
        ("10.0", "alie", ""),
        ("≤ 80.0", "alie", "1 failed under ipm"),
    ]
    assert latex_table(grid, ACCURACY).decode().splitlines()[3:-2] == [
        r"{} & mean & median \\",
        r"\midrule",
        r"{no attack} & 5.0 & 90.0 \\",
        r"{alie} & 10.0 & 80.0 \\",
        r"{ipm} & 30.0 & -- {\scriptsize(1 failed)} \\",
        r"\midrule",
        r"{worst case, without the control} & 10.0 & $\le$ 80.0 {\scriptsize(1 failed under ipm)} \\",
    ]


@pytest.mark.parametrize(
    ("medians", "best"),
    [
        ((0.51, 0.611, 0.712), "median"),  # far within the spread, and ahead on every seed
        ((0.60, 0.58, 0.85), None),  # further ahead, by luck
        ((0.49, 0.589, 0.688), "mean"),
    ],
)
def test_a_cell_is_best_only_if_a_paired_test_agrees(tmp_path, medians, best):
    accuracies = {"mean": (0.5, 0.6, 0.7), "median": medians}
    runs = [
        {"defense": {"name": name}, "seed": seed, "accuracy": accuracy}
        for name, each in accuracies.items()
        for seed, accuracy in enumerate(each)
    ]
    [grid] = make_runs(tmp_path, *runs).grids
    [line] = (line for line in latex_table(grid, ACCURACY).decode().splitlines() if "no attack" in line)
    assert ["textbf" in cell for cell in line.split("&")[1:]] == [best == "mean", best == "median"]
    assert r"{\scriptsize[35.2, 84.8]}" in line  # 60 ± 4.303 × 10 / √3
    assert Page(render_report([tmp_path])).texts.count("best") == bool(best)
    rows = [row for row in grid_rows([grid]) if row["measure"] == "accuracy"]
    assert [row["defense"] for row in rows if row["best"]] == [best] * bool(best)
    assert (rows[0]["low"], rows[0]["high"]) == pytest.approx((0.351586, 0.848414))


def test_a_backdoor_that_outlasts_a_run_makes_its_cell_a_limit(tmp_path):
    lifespans = {"mean": [(3, False), (8, True)], "median": [(20, False), (21, False)]}
    for name, each in lifespans.items():
        for seed, (steps, outlasts) in enumerate(each):
            summary = make_run(tmp_path / f"{name}{seed}", defense={"name": name}, seed=seed) / "summary.json"
            figures = {"backdoor_lifespan": steps, "backdoor_outlasts_run": outlasts}
            summary.write_text(json.dumps(json.loads(summary.read_text()) | figures))
    [grid] = gather([tmp_path]).grids
    [measure] = (each for each in grid.measures if each.name == "backdoor_lifespan")
    table = latex_table(grid, measure).decode()
    assert (
        r"& $\ge$ 5.5 {\scriptsize(1 cut by the run's end)} & 20.5 $\pm$" in table and "textbf" not in table
    )
    row = next(row for row in grid_rows([grid]) if row["measure"] == measure.name)
    assert (row["limit"], row["spread"], row["low"]) == ("≥", None, None)


def test_the_critical_values_are_those_of_students_table():
    table = {1: 12.706, 2: 4.303, 4: 2.776, 9: 2.262, 30: 2.042, 999: 1.962}
    assert {freedom: round(critical_t(freedom), 3) for freedom in table} == table


@pytest.mark.parametrize("began", [False, True])
def test_the_worst_backdoor_is_only_a_limit_while_one_has_no_result_at_all(tmp_path, began):
    attacks = [[{"name": "backdoor", "count": 2, "factor": factor}] for factor in (1, 2, 3)]
    for name, attack in enumerate([*attacks[:2], ALIE]):
        summary = make_run(tmp_path / str(name), attack=attack) / "summary.json"
        if attack is not ALIE:
            summary.write_text(json.dumps(json.loads(summary.read_text()) | {"backdoor_rate": name / 10}))
    if began:
        make_run(tmp_path / "x", state="stopped", attack=attacks[2])
    else:
        write_planned(tmp_path, [planned(tmp_path, "x", "stopped", attack=attacks[2])])
    [grid] = gather([tmp_path]).grids
    worst = grid.outcomes(BACKDOOR)[WORST_CASE, grid.columns[0]]
    assert (worst.text(BACKDOOR), worst.caveat) == ("≥ 10.0", "1 stopped under backdoor (count=2, factor=3)")


def test_cells_that_read_the_same_look_the_same_and_close_ones_alike(tmp_path):
    [grid] = make_runs(tmp_path, *cells(0.85, 0.845, 0.1, 0.84, 0.85)).grids
    colours = heat_colours(grid.outcomes(ACCURACY), ACCURACY)
    order = [("no attack", "mean"), ("ipm", "mean"), ("no attack", "median"), ("alie", "median")]
    first, same, second, third = (bytes.fromhex(colours[cell][0][1:]) for cell in order)
    assert first == same and 0 < first[0] - second[0] < first[0] - third[0] < 20


def test_users_text_is_no_command_in_latex_and_no_path_for_tensorboard(tmp_path):
    for seed in (1, 2):
        make_run(tmp_path / "runs" / str(seed), seed=seed, defense={"name": AWKWARD + "%\n\\input{x}"})
    written = export([tmp_path / "runs"], tmp_path / "out")
    table = (tmp_path / "out" / "grid-accuracy.tex").read_text()
    assert r"\$\textbackslash{}frac\$ \&" in table and r"\% \textbackslash{}input\{x\}" in table
    logs = [path for path in written if "tfevents" in path.name]
    assert [path.parent.parent for path in logs] == [tmp_path / "out" / "tensorboard"] * 2

    data, events = logs[0].read_bytes(), []
    while data:
        [size] = struct.unpack_from("<Q", data)
        events.append(Event.FromString(data[12 : 12 + size]))
        data = data[16 + size :]
    points = {e.step: v.simple_value for e in events for v in e.summary.value if v.tag.endswith("/accuracy")}
    assert list(points) == [5, 10, 15, 20] and points[20] == pytest.approx(0.8)
    export([tmp_path / "runs" / "2"], tmp_path / "out")
    assert len(list((tmp_path / "out" / "tensorboard").iterdir())) == 1


def test_a_running_runs_report_lists_its_convictions(tmp_path):
    make_run(tmp_path, state=None, attack=ALIE)
    assert "Convictions (2)" in render_report([tmp_path])


@pytest.mark.parametrize(
    ("reason", "cause"),
    [
        (CRASH, "machine 2: ValueError: no luck\non two lines (mine.py, line 7)"),
        (f"{CRASH}\nDuring handling, another:\n\n{CRASH.replace('Value', 'Key')}", "machine 2: KeyError: no"),
        (CRASH[60:], "ValueError: no luck"),
        ('it hung\nStack:\n  File "/srv/own.py", line 3 in f\n', 'it hung\nStack:\n  File "own.py"'),
        (
            'it ended with signal 11\nThread 1:\n  File "/srv/own.py", line 13 in f\n\nExtension modules: a',
            'it ended with signal 11\nThread 1:\n  File "own.py", line 13',
        ),
        ("[Errno 28] No space: '/srv/the cluster/machines/0/x.log'", "[Errno 28] No space: 'x.log'"),
        ("/srv/my lab/runs/1/bundle/plugins/model/own.py does not define it", "own.py does not define it"),
        ("2/3 of https://a.example/b and/or /var/lib/x", "2/3 of https://a.example/b and/or x"),
    ],
)
def test_a_reason_is_shown_as_its_cause_and_without_folders(reason, cause):
    assert cause_of(reason).startswith(cause)
