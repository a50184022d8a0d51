"""What the dashboard says is so, and is what the run's files and its report say. In a real browser."""

import json
import math
import random
import re
import time

import pytest
from playwright.sync_api import expect

import turncoat
from tests.service.lasting import lasting_cluster
from tests.service.made_runs import make_run
from tests.service.test_tokens import paused
from tests.support import eventually
from turncoat.report.compare import percent
from turncoat.report.page import write_report
from turncoat.results.events import Event, log_event, read_events
from turncoat.results.files import read_metrics
from turncoat.server.dashboard.views import Watch

pytestmark = pytest.mark.cluster

LIAR = {"name": "sign_flip", "ids": [0], "from_step": 3}
DROP = {"audit.spot": 6, "exchange.late": "drop"}
STATUS_OF = "name => fetch('/api/jobs', {headers: {'Turncoat-Session': name}}).then(each => each.status)"
HELD_AT_STEP_6 = """
import os, time

def send(gradient, slots, step, worker):
    while step == 6 and worker >= 3 and os.path.exists({flag!r}):  # a trial has other workers
        time.sleep(0.05)
    return gradient
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with lasting_cluster(tmp_path_factory.mktemp("pages"), "--machines", 1) as cluster:
        yield cluster


def sign_in(page, url, token):
    page.goto(url)
    page.fill("#token", token)
    page.keyboard.press("Enter")
    expect(page.locator("#me")).not_to_be_empty()


def submit(cluster, changes, **tables):
    [job] = turncoat.Experiment.load(cluster.spec).set(changes, **tables).submit(cluster.admin)
    return job


def open_job(page, cluster, changes, **tables):
    job = submit(cluster, changes, **tables)
    sign_in(page, f"{cluster.url()}/#/job/{job}", cluster.token)
    return job


def silent(ids, from_step):
    return {"name": "silent", "ids": ids, "from_step": from_step}


def show_run(page, cluster, folder):
    """A real job's page, with the view of a made-up run."""
    page.route("**/view", lambda route: route.fulfill(body=Watch(folder).view()))
    open_job(page, cluster, {"steps": 1})


def test_the_pages_round_and_word_figures_as_reports_do(page, cluster):
    draw = random.Random(0)
    shares = [0, 1, 1e-9, 0.0009, 0.001, 0.999, 0.9991, 1 - 2 / 6750, *(draw.random() for _ in range(100))]
    shares += [part / whole for whole in (16, 80, 2000) for part in range(whole)]
    values = [part / 16 for part in range(1, 1600)] + [part / 1000 + 1 for part in range(1000)]
    page.goto(cluster.url())
    call = "([name, all]) => import('/static/dom.js').then(dom => all.map(each => dom[name](each)))"
    assert page.evaluate(call, ["percent", shares]) == [f"{percent(share)}%" for share in shares]
    assert page.evaluate(call, ["number", values]) == [f"{value:.3g}" for value in values]
    assert page.evaluate(call, ["number", [100.5, 1001.5]]) == ["100", "1,002"]


def test_a_long_run_shows_its_last_steps_own_figures_and_hides_no_input_that_was_left_out(
    page, cluster, tmp_path
):
    folder = make_run(tmp_path / "run", steps=1203, workers=512)
    show_run(page, cluster, folder)
    last = read_metrics(folder)[-1]
    loss = page.locator("figure", has=page.locator("svg[aria-label=Loss]"))
    expect(loss.locator("h3")).to_contain_text("figures as of step 1,203")
    assert loss.locator("b").all_inner_texts() == [f"{last.train_loss:.3g}", f"{last.loss:.3g}"]
    expect(page.locator("#result")).to_contain_text("Honest inputs admitted>99.9%")


@pytest.mark.parametrize(("state", "has_overflowed"), [("diverged", True), (None, False)])
def test_no_earlier_loss_passes_for_that_of_the_last_step(page, cluster, tmp_path, state, has_overflowed):
    folder = make_run(tmp_path / "run", state=state, steps=12)
    *lines, last = (folder / "metrics.jsonl").read_text().splitlines()
    last = json.dumps(json.loads(last) | {"loss": None, "accuracy": 0.1 if has_overflowed else None})
    (folder / "metrics.jsonl").write_text("\n".join([*lines, last, ""]))
    show_run(page, cluster, folder)
    loss = page.locator("figure", has=page.locator("svg[aria-label=Loss]"))
    expect(loss.locator("h3")).to_contain_text("figures as of step 12")
    earlier = f"{0.5 + 2 / math.sqrt(10):.3g} at step 10"
    assert loss.locator("b").last.inner_text() == ("∞" if has_overflowed else earlier)


def test_a_jobs_scripted_faults_are_in_its_events_and_its_report(page, cluster, tmp_path):
    faults = [
        {"action": "kill", "target": "worker", "worker": 0, "step": 5, "every": 5},
        {"action": "kill", "target": "leader", "step": 7},
    ]
    job = open_job(page, cluster, {}, fault=faults)
    expect(page.locator("#job .state")).to_have_text("finished")
    cluster.on("fetch", job, "--out", tmp_path / "run")
    assert [(each.step, each.text) for each in read_events(tmp_path / "run") if each.kind == "fault"] == [
        (5, "kill worker 0 at send"),
        (7, "kill leader at send"),
        (10, "kill worker 0 at send"),
    ]
    page.goto(f"{cluster.url()}/api/jobs/{job}/report")
    expect(page.locator("td", has_text="kill worker 0 at send")).to_have_count(2)


def test_a_run_fetched_while_it_stalls_has_its_last_conviction_and_once_cancelled_is_called_so(
    page, cluster, tmp_path
):
    job = open_job(page, cluster, DROP, attack=[LIAR, silent([1], 4)])
    expect(page.locator("#workers h2")).to_contain_text("at step 4, which is stalled")
    expect(page.locator("#stalls .state")).to_have_text("stalled")
    cluster.on("fetch", job, "--out", tmp_path / "run")
    cluster.admin.cancel(job)
    page.goto(write_report([tmp_path / "run"], tmp_path / "report.html").as_uri())
    assert page.locator("summary", has_text="Convictions").all_inner_texts() == ["Convictions (1)"]

    page.goto(f"{cluster.url()}/#/job/{job}")
    expect(page.locator("#result")).to_contain_text("Attackers (2)")
    page.goto(f"{cluster.url()}/api/jobs/{job}/report")
    expect(page.locator("header .state")).to_have_text("cancelled")


def test_the_grid_counts_the_convicted_among_the_admitted_if_nobody_is_expelled(page, cluster):
    open_job(page, cluster, {"audit.spot": 6, "audit.expel": False}, attack=[LIAR | {"to_step": 3}])
    expect(page.locator("#workers h2")).to_contain_text("at step 10, the last")
    keys = page.locator("#workers .keys").inner_text()
    assert "6 admitted in step 10" in keys and "1 convicted in any step" in keys


def test_a_job_that_is_cancelled_before_its_first_step_is_stalled_no_longer(page, cluster):
    job = open_job(page, cluster, DROP, attack=[silent([0, 1], 1)])
    expect(page.locator("#workers h2")).to_contain_text("at step 1, which is stalled")
    cluster.admin.cancel(job)
    expect(page.locator("#job .state")).to_have_text("cancelled")
    assert "which is stalled" not in page.locator("main").inner_text()
    assert not page.locator("main .state.stalled").count()


def test_signing_out_while_offline_leaves_nothing_and_ends_the_session_later(page, cluster):
    open_job(page, cluster, {"name": "a secret name", "steps": 1})
    expect(page).to_have_title(re.compile("a secret name"))
    [session] = page.evaluate("Object.values(localStorage)")
    page.context.set_offline(True)
    expect(page.locator("#trouble")).to_contain_text("does not answer")
    page.get_by_role("button", name="Sign out").click()
    assert page.locator("#sign-in").is_visible() and page.locator("#trouble").is_hidden()
    assert "a secret name" not in page.content() and page.evaluate("localStorage.length") == 0
    page.context.set_offline(False)
    eventually(lambda: page.evaluate(STATUS_OF, session) == 401)


def test_every_tab_follows_the_session(page, cluster):
    other = page.context.new_page()
    other.goto(cluster.url())
    expect(other.locator("#sign-in")).to_be_visible()
    sign_in(page, cluster.url(), cluster.admin.add_token("ann"))
    expect(other.locator("#me")).to_have_text("ann")
    other.evaluate(
        "token => import('/static/api.js').then(api => api.signIn(token))", cluster.admin.add_token("bob")
    )
    expect(page.locator("#me")).to_have_text("bob")
    other.get_by_role("button", name="Sign out").click()
    expect(page.locator("#sign-in")).to_be_visible()
    expect(page.locator("main")).to_be_empty()


def test_a_restart_leaves_nothing_of_the_session_and_a_stall_lasts_until_its_cancel(page, cluster):
    submitted = time.time()
    job = open_job(page, cluster, DROP | {"name": "a secret name"}, attack=[silent([0, 1], 3)])
    expect(page.locator("#stalls .state")).to_have_text("stalled")
    expect(page.locator("#workers h2")).to_contain_text("at step 3, which is stalled")
    stalled = time.time()
    cluster.on("down")
    expect(page.locator("#trouble")).to_contain_text("does not answer")
    cluster.on("up")
    expect(page.locator("#sign-in")).to_be_visible()
    assert page.locator("#trouble").is_hidden() and page.title() == "Turncoat"

    sign_in(page, page.url, cluster.token)
    stalls = page.locator("#stalls tbody tr").filter(has=page.locator("td:first-child", has_text="2"))
    [folder] = cluster.out.glob(f"machines/0/node/live/{job}-*")
    eventually(
        lambda: re.search("running.*stalled.*starting.*stalled", str([e.state for e in read_events(folder)]))
    )
    expect(stalls.locator(".state")).to_have_text("stalled")
    least_s = time.time() - stalled
    cluster.admin.cancel(job)
    expect(page.locator("#result")).to_contain_text("Attackers (2)")
    expect(lasted := stalls.locator("td:nth-child(3)")).to_have_text([re.compile(r"^\d")])
    number, unit = lasted.inner_text().split()
    unit_s = {"s": 1, "min": 60}[unit]  # to which it is rounded
    assert least_s / unit_s - 0.5 <= float(number) <= (time.time() - submitted) / unit_s + 0.5


def test_a_page_that_has_the_result_still_awaits_the_jobs_ending(page, cluster, tmp_path):
    """A job's summary is written before its ending is logged, and only that gives its last stall a length."""
    folder = make_run(tmp_path / "run")
    step, views = len(read_metrics(folder)), []
    (folder / "events.jsonl").write_text("")
    for at, state in enumerate(["stalled", "starting"]):
        log_event(folder, Event(time=1000.0 + at, kind="state", step=step, state=state))
    [job] = cluster.admin.submit(cluster.spec, ["steps=1"])
    cluster.admin.wait(job)

    def serve(route):
        views.append(view := json.loads(Watch(folder).view()) | {"step": 1})
        route.fulfill(json=view)

    page.route("**/view", serve)
    sign_in(page, f"{cluster.url()}/#/job/{job}", cluster.token)
    expect(lasted := page.locator("#stalls tbody td:nth-child(3)")).to_have_text("unknown")
    assert views[0]["result"]
    log_event(folder, Event(time=1012.0, kind="state", step=step, state="stopped", text="cancelled by ann"))
    expect(lasted).to_have_text(re.compile(r"^12\ss$"))
    assert views[-1]["is_final"]


def test_a_stall_that_a_commit_ends_has_no_length_if_the_cluster_was_down(page, cluster, tmp_path, flag):
    (tmp_path / "held.py").write_text(HELD_AT_STEP_6.format(flag=str(flag)))
    flag.touch()
    job = open_job(page, cluster, DROP | {"worker.file": str(tmp_path / "held.py")})
    expect(page.locator("#workers h2")).to_contain_text("at step 6, which is stalled")
    cluster.on("down")
    flag.unlink()
    cluster.on("up")
    expect(page.locator("#sign-in")).to_be_visible()
    assert cluster.admin.wait(job).state == "finished"
    sign_in(page, page.url, cluster.token)
    expect(page.locator("#workers h2")).to_contain_text("at step 10, the last")
    stalls = page.locator("#stalls tbody tr").filter(has=page.locator("td:first-child", has_text="5"))
    assert stalls.locator("td:nth-child(3)").all_inner_texts() == ["unknown"]


def test_without_a_quorum_a_researchers_first_page_shows_who_answers_also_when_reloaded(page, tmp_path):
    with lasting_cluster(tmp_path, "--machines", 4) as cluster:
        token = cluster.admin.add_token("ann")
        sign_in(page, cluster.url(2), token)
        expect(page.locator("#machines h2")).to_contain_text("4 of 4 up")
        with paused(cluster, (0, 1)):
            expect(page.locator("#machines")).to_contain_text("no quorum")
            page.reload()
            expect(page.locator("#trouble")).to_contain_text("the keepers do not answer")
            expect(page.locator(".machine .state")).to_have_text(["down", "down", "up", "up"])
            expect(page.get_by_role("button", name="Sign out")).to_be_visible()
            metrics = cluster.request("GET", "/metrics", token=token, machine=2)[1]
            assert 'up{machine="0"} 0' in metrics and 'up{machine="2"} 1' in metrics
        expect(page.locator("#me")).to_have_text("ann")
        expect(page.locator("#machines h2")).to_contain_text("4 of 4 up")
