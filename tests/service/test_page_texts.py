"""The words, colours and figures of a job's page, in a real browser."""

import json

import msgspec
import pytest
from playwright.sync_api import expect

from tests.service.made_runs import make_run
from tests.service.test_true_pages import cluster, open_job, show_run  # noqa: F401
from turncoat.ledger.phase_totals import Totals
from turncoat.protocol.manifest import read_manifest
from turncoat.report.page import render_report
from turncoat.results.events import Event, read_events
from turncoat.results.stalls import find_stalls
from turncoat.results.step_times import TimingLog, step_times
from turncoat.spec.schema import Column

LOOKS = "all => all.map(each => getComputedStyle(each)).map(style => [style.stroke, style.strokeDasharray])"


def with_figures(folder, columns, figures):
    manifest = msgspec.structs.replace(read_manifest(folder / "bundle")[0], columns=columns)
    (folder / "bundle/manifest.json").write_bytes(manifest.encode())
    for path in (folder / "metrics.jsonl", folder / "summary.json"):
        lines = [json.loads(line) | {"metrics": figures} for line in path.read_text().splitlines()]
        path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    return folder


def change_job(page, **fields):
    page.route("**/api/jobs/*", lambda route: route.fulfill(json=route.fetch().json() | fields))


def test_machines_that_report_only_once_the_job_has_stalled_are_counted(tmp_path):
    log, totals = TimingLog(tmp_path, [], None), Totals(8, 9, {"send": 8}, 8)
    log.on_totals({0: totals})
    assert "all workers" not in step_times(read_events(tmp_path)).notes[1]
    log.on_totals(dict.fromkeys(range(3), totals))
    assert "None of the 3 machines is much slower" in step_times(read_events(tmp_path)).notes[1]


def test_a_stall_in_which_the_job_gets_a_second_turn_is_one():
    states = [("stalled", "a"), ("starting", ""), ("stalled", "b"), ("running", "")]
    events = [Event(kind="state", time=at, state=s, step=7, text=text) for at, (s, text) in enumerate(states)]
    assert [(s.step, s.time, s.seconds, s.causes) for s in find_stalls(events)] == [(7, 0, None, ["a", "b"])]
    events[-1] = Event(kind="state", time=510, state="stopped", step=7, text="cancelled by bob")
    assert [stall.seconds for stall in find_stalls(events)] == [510]


@pytest.mark.cluster
class TestInABrowser:
    @pytest.fixture(autouse=True)
    def _with_cluster(self, cluster, page):  # noqa: F811
        self.cluster = cluster
        yield
        page.unroute_all(behavior="ignoreErrors")

    def test_the_phases_have_the_manuals_names_and_say_what_is_awaited(self, page, tmp_path):
        folder = make_run(tmp_path / "run")
        TimingLog(folder, [], None).on_totals({0: Totals(1, 9, {"craft": 1, "extension": 500}, 8)})
        show_run(page, self.cluster, folder)
        expect(page.locator("#times td:first-child")).to_have_text(["preview", "seal"])
        expect(page.locator("#times tr").last).to_contain_text("if any are late")
        assert "if any are late" in render_report([folder])

    def test_twelve_lines_all_look_different_and_like_their_keys(self, page, tmp_path):
        columns = [
            Column(name=f"c{n}", metric="classes", higher_is_better=True, is_share=True) for n in range(12)
        ]
        figures = {each.name: n / 12 for n, each in enumerate(columns)}
        show_run(page, self.cluster, with_figures(make_run(tmp_path / "run"), columns, figures))
        chart = page.locator("figure", has_text="Test classes")
        expect(lines := chart.locator("[role=img] polyline")).to_have_count(12)
        assert len(set(map(tuple, looks := lines.evaluate_all(LOOKS)))) == 12
        assert chart.locator(".keys polyline").evaluate_all(LOOKS) == looks

    def test_an_error_that_has_overflowed_is_infinite_as_in_the_report(self, page, tmp_path):
        rmse = Column(name="rmse", metric="rmse", higher_is_better=False, ranks=True)
        folder = with_figures(make_run(tmp_path / "run", state="diverged"), [rmse], {"rmse": None})
        show_run(page, self.cluster, folder)
        expect(tile := page.locator("#result .card", has_text="rmse").locator("dd")).to_be_visible()
        assert tile.inner_text() == "∞"
        assert page.locator("figure", has_text="Test rmse").locator("b").all_inner_texts() == ["∞"]

    def test_a_job_that_has_not_started_shows_its_settings(self, page):
        change_job(page, started=None, state="queued", step=0)
        open_job(page, self.cluster, {"steps": 1, "optimizer.rate": 0.125})
        expect(page.locator("#settings tr", has_text="optimizer.rate")).to_contain_text("0.125")

    @pytest.mark.parametrize(("step", "words"), [(9, "scoring"), (1, "about 4.0\N{NO-BREAK SPACE}s left")])
    def test_the_time_left_and_one_machine_are_well_worded(self, page, step, words):
        change_job(page, state="running", steps=9, step=step, steps_per_s=2, machines=[0], wait_s=None)
        open_job(page, self.cluster, {"steps": 1})
        said = page.locator("#job .note").first.text_content()
        assert words in said and "on machine 0" in said
