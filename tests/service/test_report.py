"""What a report says about runs, and that users' text stays text in it."""

import csv
import io
import json
from html.parser import HTMLParser
from xml.etree import ElementTree

import numpy as np
import pytest
from typer.testing import CliRunner

from tests.service.made_runs import AWKWARD, make_run
from turncoat.cli.main import make_app
from turncoat.report import timeline
from turncoat.report.compare import ACCURACY, baseline_of
from turncoat.report.contents import gather
from turncoat.report.curves import MAX_POINTS, Trace, thin
from turncoat.report.exports import export
from turncoat.report.page import render_report
from turncoat.report.tables import grid_rows, to_csv
from turncoat.results.events import Event
from turncoat.results.files import read_metrics
from turncoat.results.stalls import find_stalls
from turncoat.spec import SpecError

ALIE = [{"name": "alie", "share": 0.25}]


class Page(HTMLParser):
    def __init__(self, html):
        super().__init__()
        self.tags, self.urls, self.texts = set(), [], []
        self.feed(html)

    def handle_starttag(self, tag, attributes):
        self.tags.add(tag)
        self.urls += [value for name, value in attributes if name in ("src", "href", "xlink:href")]

    def handle_data(self, data):
        self.texts.append(data)


def read_csv(data):
    return list(csv.DictReader(io.StringIO(data.decode(), newline="")))


def make_runs(folder, *runs):
    for index, settings in enumerate(runs):
        make_run(folder / str(index), **settings)
    return gather([folder])


def test_thinning_keeps_a_single_spike_and_skips_what_was_not_measured():
    values = np.ones(20_000)
    values[::2], values[12_345] = np.nan, 99
    curve = thin(values)
    assert len(curve.step) <= MAX_POINTS
    assert (max(curve.high), min(curve.low)) == (99, 1)
    assert curve.step[np.argmax(curve.high)] == pytest.approx(12_346, abs=50)


def test_a_trace_waits_for_a_torn_line_and_notices_a_file_written_anew(tmp_path):
    path = make_run(tmp_path / "run", attack=ALIE) / "metrics.jsonl"
    whole, trace = path.read_bytes(), Trace(path.parent)
    path.write_bytes(whole[:-30])
    trace.catch_up()
    assert trace.steps == 19
    path.write_bytes(whole)
    trace.catch_up()
    assert trace.curves()["train_loss"].step == list(range(1, 21))
    path.write_bytes((make_run(tmp_path / "other", steps=30, accuracy=0.5) / "metrics.jsonl").read_bytes())
    trace.catch_up()
    assert (trace.steps, trace.convicted, trace.curves()["accuracy"].mean[-1]) == (30, [], 0.5)


def test_a_stall_lasts_until_the_next_other_state():
    def state(time, state, text=""):
        return Event(kind="state", time=time, state=state, step=int(time), text=text)

    events = [state(1, "stalled", "a"), Event(kind="exit"), state(2, "stalled", "b"), state(4, "running")]
    stalls = find_stalls([*events, state(9, "stalled", "c")])
    assert [(s.step, s.seconds, s.causes) for s in stalls] == [(1, 3, ["a", "b"]), (9, None, ["c"])]


def test_the_timeline_follows_a_worker_from_strike_to_expulsion(tmp_path):
    [run] = make_runs(tmp_path, {"attack": ALIE, "convicted_at": 2}).runs
    states = timeline.worker_states(run.spec, read_metrics(run.folder))
    assert states[:3, 0].tolist() == [timeline.UNCAUGHT, timeline.STRUCK, timeline.EXPELLED]
    assert states[5:7, 7].tolist() == [timeline.ADMITTED, timeline.LEFT_OUT]


def test_a_cell_is_the_mean_and_sample_deviation_over_seeds_with_repeats_averaged_first(tmp_path):
    runs = [
        {"seed": seed, "accuracy": accuracy} for seed, accuracy in [(1, 0.4), (1, 0.6), (2, 0.7), (3, 0.9)]
    ]
    [grid] = make_runs(tmp_path, *runs).grids
    found = grid.estimates(ACCURACY)["no attack", "centered_clip"]
    assert (found.mean, found.spread, found.seeds) == (pytest.approx(0.7), pytest.approx(0.2), 3)


def test_a_diverged_run_counts_and_an_unfinished_one_does_not(tmp_path):
    states = {"finished": 0.9, "diverged": 0.1, "stopped": 0.3, "failed": 0.3, None: 0.3}
    runs = [{"seed": seed, "state": state, "accuracy": states[state]} for seed, state in enumerate(states)]
    [group] = make_runs(tmp_path, *runs).grids[0].groups.values()
    assert group.estimate(ACCURACY).mean == pytest.approx(0.5)
    assert group.caveat == "1 diverged, 1 failed, 1 stopped, 1 unfinished"


def test_runs_that_differ_in_any_setting_or_in_their_plugins_code_are_never_averaged(tmp_path):
    plugin = {"defense": {"file": "mine.py"}}
    contents = make_runs(
        tmp_path,
        {},
        {"attack": ALIE},
        {"attack": [{**ALIE[0], "z": 1.5}]},
        {"attack": [{**ALIE[0], "from_step": 9}]},
        {"attack": ALIE * 2},
        {"defense": {"iterations": 1}},
        {"defense": {"scope": "whole"}},
        {"optimizer": {"rate": 0.5}},
        {"workers": 12},
        {**plugin, "files": {"mine.py": b"a" * 32}},
        {**plugin, "files": {"mine.py": b"b" * 32}},
    )
    assert [len(group.runs) for grid in contents.grids for group in grid.groups.values()] == [1] * 11


def test_defenses_on_whole_vectors_share_a_table_whether_or_not_their_runs_say_so(tmp_path):
    whole = [{"name": "centered_clip", "scope": "whole"}, {"name": "multi_krum"}, {"name": "mean"}]
    sliced = [{"name": "centered_clip"}, {"name": "multi_krum", "scope": "slice"}]
    grids = make_runs(tmp_path, *({"defense": table} for table in whole + sliced)).grids
    assert {grid.variant: len(grid.groups) for grid in grids} == {
        (("defense.scope", "whole"),): 3,
        (("defense.scope", "slice"),): 2,
    }


def test_slices_are_compared_with_whole_vectors_beside_other_variants(tmp_path):
    cases = [(True, "whole"), (False, "whole"), (False, "slice")]
    tables = (
        {"audit": {"expel": expel}, "defense": {"name": name, "scope": scope}}
        for expel, scope in cases
        for name in ("centered_clip", "multi_krum")
    )
    grids = make_runs(tmp_path, *tables).grids
    assert grids[-1].title == "audit.expel=false, defense.scope=slice"
    assert baseline_of(grids[-1], grids).title == "audit.expel=false, defense.scope=whole"


def test_runs_whose_data_file_changed_between_them_are_never_averaged(tmp_path):
    files = [{"arrays/train_y.npy": bytes([edit]) * 32} for edit in (0, 0, 1)]
    data = {"name": "csv", "path": "table.csv"}
    [grid] = make_runs(tmp_path, *({"seed": k, "data": data, "files": files[k]} for k in range(3))).grids
    assert sorted(found.seeds for found in grid.estimates(ACCURACY).values()) == [1, 2]
    assert all(column.startswith("data.contents=") for column in grid.columns)


def test_a_variant_is_compared_with_its_nearest_seed_by_seed(tmp_path):
    runs = [
        {
            "seed": seed,
            "defense": {"name": name},
            "exchange": {"encoding": encoding},
            "accuracy": seed / 4 + gain,
        }
        for seed in (1, 2)
        for name in ("mean", "median")
        for encoding, gain in (("float32", 0.01), ("int8", 0))
    ]
    rows = [row for row in grid_rows(make_runs(tmp_path, *runs).grids) if row["measure"] == "accuracy"]
    assert [row["baseline"] for row in rows] == [None, None, *["exchange.encoding=int8"] * 2]
    assert (rows[-1]["difference"], rows[-1]["difference_spread"]) == pytest.approx((0.01, 0))


@pytest.mark.parametrize("text", ["=1+1", "+1", "-1", "@SUM(A1)", "\t=1", "\r=1", "  =1", "\n=1"])
def test_text_that_a_spreadsheet_would_run_is_quoted_and_numbers_are_not(text):
    assert read_csv(to_csv([{"name": text, "value": -1.5}])) == [{"name": f"'{text}", "value": "-1.5"}]


def test_awkward_names_stay_text_in_the_page_and_in_every_exported_file(tmp_path):
    label = AWKWARD + "\x01"
    for seed in (1, 2):
        tables = {
            "name": AWKWARD,
            "defense": {"name": f"{label}{seed}"},
            "attack": [{"name": label, "count": 2}],
        }
        make_run(tmp_path / "runs" / str(seed), state="diverged", reason=AWKWARD, **tables)
    page = Page(render_report([tmp_path / "runs"]))
    assert AWKWARD in page.texts
    assert "svg" in page.tags
    assert not page.tags & {"script", "img"}
    assert all(url.startswith(("data:", "#")) for url in page.urls)

    files = {path.name: path.read_bytes() for path in export([tmp_path / "runs"], tmp_path / "out")}
    written = {path.name for path in (tmp_path / "out").rglob("*") if path.is_file()}
    assert written == {*files, ".turncoat-export.json"}
    assert [row["name"] for row in read_csv(files["runs.csv"])] == [f"'{AWKWARD}"] * 2
    assert [row["step"] for row in read_csv(files["run2-steps.csv"])] == [str(n) for n in range(1, 21)]
    assert files["grid-accuracy-map.pdf"].startswith(b"%PDF")
    drawn = " ".join(ElementTree.fromstring(files["grid-accuracy-map.svg"]).itertext())
    assert "80.0" in drawn and "$\\frac$" in drawn


def test_a_run_that_has_no_step_yet_still_gets_a_page(tmp_path):
    (make_run(tmp_path, state=None) / "metrics.jsonl").unlink()
    assert "No step has been measured" in render_report([tmp_path])


def test_the_command_writes_the_page_into_the_folder_and_flags_an_honest_conviction(tmp_path):
    path = make_run(tmp_path, attack=ALIE, steps=1) / "summary.json"
    path.write_text(json.dumps({**json.loads(path.read_text()), "honest_convicted": [5]}))
    result = CliRunner().invoke(make_app(), ["report", str(tmp_path)], catch_exceptions=False)
    assert result.stdout.strip() == str(tmp_path / "report.html")
    assert "convicted honest workers: 5" in (tmp_path / "report.html").read_text()


def test_a_folder_without_runs_is_refused_by_name(tmp_path):
    with pytest.raises(SpecError, match="holds no run"):
        render_report([tmp_path])
