"""A job's page, its report and its exports give one account of stalls, endings and settings."""

import csv
import json
import os
import re
import signal
from contextlib import contextmanager

import msgspec
import pytest
from playwright.sync_api import expect

import turncoat
from tests.service.lasting import lasting_cluster
from tests.service.made_runs import make_run
from tests.service.test_tokens import pids
from tests.service.test_true_pages import cluster, open_job, show_run, sign_in, silent, submit  # noqa: F401
from tests.support import eventually
from turncoat.queue.job import Pace
from turncoat.queue.scheduling.scheduler import Turn
from turncoat.report.exports import export
from turncoat.report.page import write_report
from turncoat.results.events import Event, log_event
from turncoat.results.files import StepLine, read_steps

# ruff: noqa: F811
pytestmark = pytest.mark.cluster
HALF_LIE = {"workers": 8, "audit.spot": 8, "exchange.late": "drop"}


def show_report(page, *folders):
    page.goto(write_report(folders, folders[0].parent / "report.html").as_uri())


def exported(folder, name):
    export([folder], folder.parent / "export")
    return (folder.parent / "export" / name).read_text()


def cells(page, section, column):
    return page.locator(f"{section} tbody td:nth-child({column})")


@contextmanager
def stopped(processes):
    try:
        for pid in processes:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in processes:
            os.kill(pid, signal.SIGCONT)


def test_those_convicted_in_a_stalled_step_are_named_with_proofs_also_after_a_cancel(page, cluster, tmp_path):
    """There are more of them than one heartbeat carries."""
    liars = list(range(1, 20, 2))
    attack = {"name": "sign_flip", "ids": liars, "from_step": 6}
    job = open_job(page, cluster, HALF_LIE | {"workers": 20, "audit.spot": 20}, attack=[attack])
    expect(page.locator("#job .problem")).to_contain_text("10 convicted and expelled")
    assert "(workers 1, 3, 5," in page.locator("#job .problem").inner_text()
    expect(page.locator("#workers .keys")).to_contain_text("10 convicted in any step")
    expect(cells(page, "#convictions", 1)).to_have_text(list(map(str, liars)))
    expect(cells(page, "#convictions", 2)).to_have_text(["6, not committed"] * 10)
    cluster.admin.cancel(job)
    expect(page.locator("#result")).to_contain_text("Convicted (10): 1, 3, 5,")
    expect(page.locator("#result .problem")).to_contain_text("in step 6, which never committed")
    page.get_by_role("button", name="Proof").last.click()
    expect(page.locator("#proof")).to_contain_text("Worker 19 signed a false input")
    expect(page.locator("#proof")).to_contain_text("The signature is valid")

    cluster.on("fetch", job, "--out", tmp_path / "run")
    cluster.turncoat("verify", tmp_path / "run")
    show_report(page, tmp_path / "run")
    expect(page.locator("summary", has_text="Convictions")).to_have_text("Convictions (10)")
    expect(page.locator("#timeline svg")).to_contain_text("convicted")
    expect(page.locator(".tiles")).to_contain_text("0 of 10, and 10 in step 6")
    [row] = csv.DictReader(exported(tmp_path / "run", "runs.csv").splitlines())
    assert (row["convicted"], row["uncommitted_convictions"].split()) == ("", list(map(str, liars)))


@pytest.mark.filterwarnings("ignore:.*stalled")
def test_a_simulation_that_stalls_names_those_convicted_in_its_last_step(page, cluster, tmp_path):
    attack = {"name": "sign_flip", "share": 0.5, "from_step": 3}
    turncoat.Experiment.load(cluster.spec).set(HALF_LIE, attack=[attack]).simulate(tmp_path / "run")
    show_report(page, tmp_path / "run")
    assert page.locator("summary", has_text="Convictions").all_inner_texts() == ["Convictions (4)"]


@pytest.mark.parametrize(
    "states",
    [
        [(7.3, 5, "stalled", "too few"), (25.7, 6, "running", "")],
        [
            (7, 5, "stalled", "too few"),
            (25, 5, "running", ""),
            (25.1, 5, "stalled", "b"),
            (25.9, 6, "running", ""),
        ],
        [
            (7, 5, "stalled", "too few"),
            (25.9, 6, "running", ""),
            (26, 6, "stalled", "step 6: b"),
            (26.8, 6, "running", ""),
        ],
        [
            (7, 5, "stalled", "too few"),
            (15, 5, "starting", "turn 2"),
            (20, 5, "stalled", "b"),
            (26, 6, "running", ""),
        ],
        [(7, 3, "stalled", "too few"), (26, 6, "running", "")],
    ],
    ids=["seen late", "flickers", "old news", "new machines", "unseen steps"],
)
def test_an_outage_is_one_stall_that_lasts_from_commit_to_commit(page, cluster, tmp_path, states):
    folder = make_run(tmp_path / "run", steps=10)
    lines = [
        StepLine(step=step, record_hash="", model_hash="", inputs=8, time=step + 19.9 * (step > 5))
        for step in range(1, 11)
    ]
    (folder / "steps.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(lines))
    for at, step, state, text in [(1, 1, "running", ""), *states]:
        log_event(folder, Event(time=at, kind="state", step=step, state=state, text=text))
    show_run(page, cluster, folder)
    expect(page.locator("#stalls")).to_contain_text("too few")
    assert [cells(page, "#stalls", column).all_inner_texts() for column in (1, 3)] == [["5"], ["21\xa0s"]]
    show_report(page, folder)
    assert page.locator("details", has_text="Stalls (").locator("td").all_inner_texts()[:-1] == ["5", "20.9"]


def test_a_real_stall_lasts_as_long_as_its_gap(page, cluster, tmp_path):
    job = open_job(page, cluster, HALF_LIE | {"steps": 20000, "audit.spot": 1})
    cluster.await_job(job, lambda job: job.step > 5 and job.steps_per_s)
    with stopped(pids(cluster, [0], ("worker",))[:4]):
        expect(page.locator("#stalls .state")).to_have_text("stalled")
        cluster.await_job(job, lambda job: job.state == "stalled")
        stalled_at = cluster.admin.job(job).step
    cluster.await_job(job, lambda job: job.step > stalled_at + 2)
    cluster.admin.cancel(job)
    cluster.admin.wait(job)
    cluster.on("fetch", job, "--out", tmp_path / "run")
    before, after = read_steps(tmp_path / "run")[stalled_at - 1 : stalled_at + 1]
    show_report(page, tmp_path / "run")
    rows = [
        row.split("\t")[:2]
        for row in page.locator("details", has_text="Stalls (").locator("tr").all_inner_texts()
    ]
    assert [row for row in rows if row[0] == f"{stalled_at:,}"] == [
        [f"{stalled_at:,}", f"{after.time - before.time:.3g}"]
    ]


@pytest.mark.parametrize("stall", [range(21, 33), []], ids=["seen", "shared by the scheduler"])
def test_the_time_left_after_a_stall_follows_the_steps_since(page, cluster, stall):
    turn = Turn(0, 0, 0)
    for now in range(21):
        turn.pace(now, Pace(5 * now, "running"))
    for now in stall:
        turn.pace(now, Pace(100, "stalled"))
    now = stall[-1] + 1 if stall else 28
    turn.pace(now, Pace(101, "running"))
    pace = turn.pace(now + 1, Pace(106, "running"))
    figures = {"state": "running", "step": 106, "steps": 133, "steps_per_s": pace.steps_per_s}
    page.route(
        re.compile(r"/api/jobs/\d+$"), lambda route: route.fulfill(json=route.fetch().json() | figures)
    )
    open_job(page, cluster, {"steps": 1})
    expect(page.locator("#job")).to_contain_text("left")
    assert re.search(r"about [5-9]\.\d\xa0s left", page.locator("#job").inner_text())


def test_a_jobs_page_has_its_reports_warnings_its_settings_and_who_ran_which_attack(page, cluster):
    attacks = [
        {"name": "sign_flip", "count": 1, "factor": 1e30, "from_step": 4},
        silent([0], 2),
        {"name": "cover_up", "same_as": 0},
    ]
    job = open_job(page, cluster, HALF_LIE | {"seed": 2**60 + 1, "audit.expel": False}, attack=attacks)
    expect(page.locator("#result")).to_contain_text("Attackers (2)")
    text = page.locator("main").inner_text()
    [liar] = cells(page, "#convictions", 1).all_inner_texts()
    assert f"seed {2**60 + 1}" in text and "Ran silent (1): 0" in text
    assert f"Ran sign_flip (1): {liar}" in text and f"Ran cover_up (1): {liar}" in text
    page.get_by_text("Settings").click()
    expect(page.locator("#settings tr", has_text="attack.0.factor").locator("td").last).to_have_text("1e30")
    page.goto(f"{cluster.url()}/api/jobs/{job}/report")
    expect(page.locator("details", has_text="Attackers who ran sign_flip")).to_contain_text(f"Workers {liar}")


def test_no_plugin_is_run_to_tell_who_ran_it(page, cluster, tmp_path):
    files = {"plugins/mine.py": bytes(32)}
    folder = make_run(tmp_path / "run", files=files, attack=[{"file": "plugins/mine.py", "ids": [0, 1]}])
    (folder / "bundle/plugins/mine.py").write_text("raise SystemExit")
    show_run(page, cluster, folder)
    expect(page.locator("#result")).to_contain_text("Attackers (2)")
    assert "Ran mine (2): 0–1" in page.locator("#result").inner_text()


def test_a_reports_warning_is_on_the_jobs_page_too(page, cluster, tmp_path):
    folder = make_run(tmp_path / "run", attack=[{"name": "ipm", "ids": [0, 1]}])
    summary = json.loads((folder / "summary.json").read_text())
    (folder / "summary.json").write_text(
        json.dumps(summary | {"steps_not_delivered": 15, "steps_over_bound": 2})
    )
    show_report(page, folder)
    doubts = page.locator(".doubts li").all_inner_texts()
    assert "This run did not deliver its attack in 15 steps" in doubts
    show_run(page, cluster, folder)
    expect(page.locator("#result")).to_contain_text("Attackers (2)")
    assert page.locator("#result .problem").all_inner_texts() == [f"{doubt}." for doubt in doubts]


def test_a_worst_case_says_that_it_leaves_out_the_control_and_each_cell_its_seeds(page, tmp_path):
    for defense, seeds in (("mean", [1, 2]), ("median", [1])):
        for seed in seeds:
            for name in ("", "ipm", "alie"):
                attack = [{"name": name, "count": 2}] if name else []
                make_run(
                    tmp_path / "runs" / f"{defense}{seed}{name}",
                    seed=seed,
                    attack=attack,
                    defense={"name": defense},
                )
    show_report(page, tmp_path / "runs")
    worst = page.locator(".heat .worst").first
    assert worst.locator("th").inner_text() == "worst case, without the control"
    assert worst.locator("small:not([class])").all_inner_texts() == ["alie, 2 seeds", "alie, 1 seed"]
    [row] = [
        line for line in exported(tmp_path / "runs", "grid-accuracy.tex").splitlines() if "worst" in line
    ]
    assert re.search(r"without the control.*\(2 seeds\).*\(1 seed\)", row)
    drawn = (tmp_path / "export/grid-accuracy-map.svg").read_text()
    assert "control" in drawn and drawn.count(">1 seed<") == drawn.count(">2 seeds<") == 4


def test_a_large_setting_reads_as_it_was_written(page, tmp_path):
    for number, factor in enumerate((1e30, 2.5e16, 10.0, 1e6)):
        make_run(tmp_path / "runs" / str(number), attack=[{"name": "ipm", "count": 2, "factor": factor}])
    show_report(page, tmp_path / "runs")
    labels = [f"ipm (factor={factor})" for factor in ("10", "1000000", "2.5e16", "1e30")]
    assert page.locator(".heat").first.locator("th[scope=row]").all_inner_texts()[:4] == labels
    assert [
        row["attack"] for row in csv.DictReader(exported(tmp_path / "runs", "runs.csv").splitlines())
    ] == labels


def test_a_job_that_diverges_at_once_shows_an_endless_loss_and_nothing_final(page, cluster, tmp_path):
    attack = {"name": "sign_flip", "ids": [0], "factor": 1e30}
    job = open_job(page, cluster, {"audit.expel": False, "defense.name": "mean"}, attack=[attack])
    expect(page.locator("#job .state")).to_have_text("diverged")
    expect(page.locator("#result")).to_contain_text("Attackers (1)")
    text = page.locator("#result").inner_text()
    assert re.search(r"Test loss at step 1\s+∞", text) and "Final" not in text
    assert (
        page.locator("figure", has=page.locator("svg[aria-label=Loss]")).locator("b").last.inner_text() == "∞"
    )
    page.locator("svg[aria-label=Loss]").hover()
    page.goto(f"{cluster.url()}/#/submission/{job}")
    expect(cells(page, "#ended", 6)).to_have_text(re.compile("% at step 1$"))
    cluster.on("fetch", job, "--out", tmp_path / "run")
    [row] = csv.DictReader(exported(tmp_path / "run", "runs.csv").splitlines())
    assert row["loss"] == "inf"


@pytest.mark.parametrize("state", ["stopped", "failed", "finished"])
def test_only_a_finished_run_has_a_final_figure(page, cluster, tmp_path, state):
    show_run(page, cluster, folder := make_run(tmp_path / "run", state=state))
    expect(page.locator("#result")).to_contain_text("80.0%")
    label = page.locator("#result dt").first.inner_text()
    assert label == ("Final test accuracy" if state == "finished" else "Test accuracy at step 20")
    show_report(page, folder)
    assert ("at step 20" in page.locator(".tiles dt").first.inner_text()) == (state != "finished")


def test_a_regression_shows_its_metrics_in_place_of_accuracy(page, cluster, tmp_path):
    experiment = turncoat.Experiment.load(cluster.spec).set(
        {"data.task": "regression", "optimizer.rate": 1e-4}
    )
    run = experiment.set(steps=3, metric=[{"name": "r2"}]).simulate(tmp_path / "run", 2)
    assert run.summary.metrics["r2"] < 0
    show_run(page, cluster, run.folder)
    expect(page.locator("#result dt").first).to_have_text("Final test rmse")
    line = page.locator("svg[aria-label='Test r2'] polyline").get_attribute("points")
    assert all(0 < float(point.split(",")[1]) < 200 for point in line.split())
    show_report(page, run.folder)
    assert page.locator(".tiles dt").all_inner_texts()[:3] == ["Test rmse", "Test r2", "Test loss"]


@pytest.mark.parametrize("roles", [("node", "keeper", "etcd"), ("etcd",)], ids=["machines", "etcd"])
def test_the_banner_blames_the_keepers_that_are_away_and_no_other(page, tmp_path, roles):
    with lasting_cluster(tmp_path, "--machines", 3) as lab:
        sign_in(page, lab.url(), lab.token)
        with stopped(pids(lab, (1, 2), roles)):
            banners = []

            def names_both():
                banners.append(page.locator("#trouble").inner_text())
                return "keeper 1" in banners[-1] and "keeper 2" in banners[-1]

            eventually(names_both)
            assert not [banner for banner in banners if "keeper 0" in banner]


def test_an_unknown_submission_is_an_error(page, cluster):
    sign_in(page, cluster.url(), cluster.token)
    page.goto(f"{cluster.url()}/#/submission/999")
    expect(page.locator("#trouble:visible, #ended h2:visible")).to_have_text("There is no submission 999.")
    assert not page.locator("main").inner_text().strip()


def test_the_keyboards_focus_stays_with_its_job_as_the_tables_change(page, cluster):
    job = submit(cluster, {"name": "long", "steps": 20000})
    sign_in(page, f"{cluster.url()}/#/submission/{job}", cluster.token)
    page.locator("#running").get_by_role("link", name="long").focus()
    progress = page.locator("#running .progress")
    expect(progress).not_to_have_text(progress.inner_text())
    focused = "[document.activeElement.textContent, document.activeElement.closest('section')?.id]"
    seen = [page.evaluate(focused)]
    cluster.admin.cancel(job)
    expect(page.locator("#ended .state")).to_have_text("cancelled")
    assert [*seen, page.evaluate(focused)] == [["long", "running"], ["long", "ended"]]
