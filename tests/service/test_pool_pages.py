"""What the pages say of a job that turns slow, of the wait and of who uses the pool. In a real browser."""

import json
import re

import pytest
from playwright.sync_api import expect

import turncoat
from tests.service.lasting import ENDLESS
from tests.service.made_runs import make_run
from tests.service.test_cluster import with_cores
from tests.service.test_true_pages import cluster, open_job, show_run, sign_in  # noqa: F401
from turncoat.ledger.phase_totals import Totals
from turncoat.report.page import write_report
from turncoat.results.events import read_events
from turncoat.results.step_times import MAX_CHANGES, TimingLog

# ruff: noqa: F811
IPM = [{"name": "ipm", "count": 2}]


def go_on(log, totals, steps, inputs_ms):
    """One more reading, after so many steps in which each machine's inputs took that long."""
    for machine, ms in enumerate(inputs_ms):
        before = totals.get(machine, Totals())
        phases = {"send": steps * max(inputs_ms), "extension": steps * 14.0}
        totals[machine] = before + Totals(steps, before.last_step + steps, phases, steps * ms)
    log.on_totals(dict(totals))


def show_report(page, folder):
    page.goto(write_report([folder], folder / "report.html").as_uri())


@pytest.mark.cluster
def test_a_job_that_turns_slow_shows_its_recent_times_and_the_right_machine(page, cluster, tmp_path):
    folder = make_run(tmp_path / "run")
    log, totals = TimingLog(folder, [], None), {}
    for _ in range(100):
        go_on(log, totals, 150, [5.0, 5.1, 5.0])
    show_run(page, cluster, folder)
    times = page.locator("#times")
    expect(times).to_contain_text("None of the 3 machines is much slower")
    assert "Lately" not in times.inner_text() and "waits for late workers" not in times.inner_text()
    for _ in range(3):
        go_on(log, totals, 7, [5.0, 5.1, 700.0])
    page.reload()
    expect(times).to_contain_text("The slowest of 3 machines is machine 2")
    send = times.locator("tbody tr").first.locator("td").all_inner_texts()
    assert send[:2] == ["send", "700\xa0ms"] and float(send[2].split()[0]) < 7
    for _ in range(3):
        go_on(log, totals, 150, [5.0, 5.1, 5.0])
    page.reload()
    expect(times).to_contain_text("None of the 3 machines")
    assert "Lately" not in times.inner_text()


def test_times_that_keep_changing_log_little(tmp_path):
    log, totals = TimingLog(tmp_path, [], None), {}
    go_on(log, totals, 100_000, [5.0, 5.0, 5.0])
    for reading in range(600):
        go_on(log, totals, 1, [5.0, 5.0, 500.0 if reading % 6 < 3 else 5.0])
    assert len(read_events(tmp_path)) == 1 + MAX_CHANGES


@pytest.mark.cluster
def test_the_wait_its_end_and_the_shares_are_shown_and_only_an_owner_can_cancel(page, tmp_path):
    with with_cores(tmp_path, 1, cores=0.1) as cluster:
        ann, url = cluster.researcher("ann"), cluster.url()
        ids = ann.submit(cluster.spec, [ENDLESS, "sweep.seed=[1,2,3]"])
        cluster.await_job(ids[0], lambda job: job.steps_per_s)
        cluster.await_job(ids[-1], lambda job: job.wait_s and job.takes_s)
        sign_in(page, url, cluster.token)
        expect(page.locator("#waiting")).to_contain_text(re.compile(r"starts in about .+, ends in about \d"))
        expect(page.locator("#usage tr", has_text="ann")).to_contain_text(re.compile(r"ann[1-9][\d.]+%"))

        page.get_by_role("button", name="Sign out").click()
        sign_in(page, f"{url}/#/job/{ids[0]}", cluster.admin.add_token("bob"))
        expect(page.locator("#job .state")).to_be_visible()
        cancel = f"import('/static/api.js').then(it => it.request('jobs/{ids[0]}/cancel', 'POST'))"
        assert page.evaluate(f"{cancel}.catch(error => error.status)") == 403
        expect(page.get_by_role("button", name="Cancel")).to_have_count(0)

        page.get_by_role("button", name="Sign out").click()
        sign_in(page, f"{url}/#/job/{ids[-1]}", cluster.admin.add_token("ann"))
        page.on("dialog", lambda dialog: dialog.accept())
        page.get_by_role("button", name="Cancel").click()
        expect(page.locator("#job")).to_contain_text("cancelled by ann")
        page.goto(f"{url}/#/submission/{ids[0]}")
        expect(page.locator("#end")).to_contain_text("The last job ends in")
        page.get_by_role("button", name="Cancel all").click()
        expect(page.locator("#ended tbody tr")).to_have_count(len(ids))


@pytest.mark.cluster
@pytest.mark.parametrize("asked", [{"cookie": False}, {"cancels": True}])
def test_no_other_session_can_cancel(cluster, asked):
    _, body, _ = cluster.request("POST", "/api/session", {"token": cluster.token} | asked)
    headers = {"Turncoat-Session": json.loads(body)["session"]}
    assert cluster.request("GET", "/api/jobs", headers=headers)[0] == 200
    assert cluster.request("POST", "/api/jobs/1/cancel", headers=headers)[0] == 401


@pytest.mark.cluster
def test_a_phone_shows_an_ended_jobs_result_also_if_it_overflowed(page, cluster):
    attack = [{"name": "gaussian", "count": 1, "sigma": 1e30}]
    changes = {"data.task": "regression", "defense.name": "mean", "audit.expel": False, "steps": 4}
    [job] = turncoat.Experiment.load(cluster.spec).set(changes, attack=attack).submit(cluster.admin)
    cluster.await_job(job, lambda job: job.overflow)
    page.set_viewport_size({"width": 380, "height": 800})
    sign_in(page, cluster.url(), cluster.token)
    expect(result := page.locator("#ended td", has_text="rmse ∞")).to_be_visible()
    assert (box := result.bounding_box())["x"] + box["width"] <= 380
    assert "rmse ∞" in cluster.on("queue")
    page.goto(f"{cluster.url()}/#/job/999")
    expect(page.locator("#trouble")).to_have_text("there is no job '999'.")


def test_a_diverged_run_neither_flattens_the_other_curves_nor_gets_the_brightest_cell(page, tmp_path):
    make_run(tmp_path / "a", 0.5, defense={"name": "median"}, attack=IPM)
    wild = make_run(tmp_path / "b", 0.9, "diverged", defense={"name": "mean"}, attack=IPM) / "metrics.jsonl"
    lines = [json.loads(line) for line in wild.read_text().splitlines()]
    wild.write_text("".join(json.dumps(it | {"train_loss": 30.0 ** it["step"]}) + "\n" for it in lines))
    show_report(page, tmp_path)
    curves = page.locator("#grid-train_loss-curves svg").text_content()
    assert "1 of the curves leaves the chart" in curves and "e+" not in curves
    diverged = page.locator(".heat").first.locator("td", has_text="1 diverged")
    expect(diverged).to_have_css("background-color", "rgb(68, 1, 84)")


def test_losses_of_different_kinds_share_no_table(page, tmp_path):
    make_run(tmp_path / "a")
    make_run(tmp_path / "b", loss={"name": "mse"})
    show_report(page, tmp_path)
    assert {table.locator("th[scope=col]").count() for table in page.locator(".heat").all()} == {1}


def test_the_timeline_numbers_each_of_sixteen_workers(page, tmp_path):
    show_report(page, make_run(tmp_path / "run", workers=16, attack=IPM))
    ticks = page.locator("#timeline [id^=ytick] text").all_text_contents()
    assert sorted(map(int, ticks)) == list(range(16))
