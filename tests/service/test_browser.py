"""The report and the dashboard in a real browser. The dashboard's cluster is real too."""

import json
import os
import re
import shutil
import subprocess

import pytest
from playwright.sync_api import expect

import turncoat
from tests import wavering
from tests.service.lasting import lasting_cluster
from tests.service.made_runs import AWKWARD, make_run
from tests.service.test_keys import https_cluster, running_node
from tests.support import eventually
from turncoat.report.page import write_report

FAILS_IN_A_RUN = """
def defend(rows, f):
    if "/runs/" in __file__:  # on a host, and not in the checks before
        raise ValueError("no luck")
    return rows.mean(axis=0)
"""
OWNER = "<b>=Zoë</b> \"o'/..\\ #?&%+"


@pytest.fixture
def cluster(tmp_path):
    with lasting_cluster(tmp_path, "--machines", 3) as cluster:
        yield cluster


def test_a_report_shows_its_table_and_figures_and_saves_csv(page, tmp_path):
    for seed, accuracy in ((1, 0.7), (2, 0.9)):
        make_run(
            tmp_path / str(seed), accuracy, name=AWKWARD, seed=seed, attack=[{"name": "ipm", "count": 2}]
        )
    page.set_viewport_size({"width": 400, "height": 800})
    page.goto(write_report([tmp_path], tmp_path / "report.html").as_uri())

    expect(page.locator("h1")).to_have_text(AWKWARD)
    expect(page.locator(".heat").first.locator("tr").last).to_have_text(
        "ipm 80.0 ± 14.1 2 seeds[-47.1, 207.1]"
    )
    expect(page.locator("#run1-timeline svg")).to_contain_text("struck, not caught")
    assert page.evaluate("document.documentElement.scrollWidth") <= 400
    with page.expect_download() as download:
        page.get_by_text("Save table.csv").click()
    assert ",ipm,centered_clip,accuracy,0.8," in download.value.path().read_text()


@pytest.mark.cluster
@pytest.mark.quick
def test_the_dashboard_shows_a_conviction_and_a_stall_to_whoever_has_a_token(page, cluster):
    url, admin = cluster.url(machine=2), cluster.admin
    token = admin.add_token(OWNER)
    attacks = [
        {"name": "sign_flip", "ids": [3], "from_step": 2},
        {"name": "silent", "ids": [5], "from_step": 5},
        {"name": "silent", "ids": [6], "from_step": 12},  # which leaves too few for a step
    ]
    changes = {"name": AWKWARD, "workers": 8, "steps": 20, "audit.spot": 8, "exchange.late": "drop"}
    [job] = (
        turncoat.Experiment.load(cluster.spec)
        .set(changes, attack=attacks)
        .submit(turncoat.Client(url, token), machines=3)
    )
    for path in (
        f"jobs/{job}/view",
        f"jobs/{job}/proofs/3",
        f"jobs/{job}/report",
        f"submissions/{job}/report",
    ):
        assert page.request.get(f"{url}/api/{path}").status == 401

    page.goto(url)
    page.fill("#token", "a wrong token")
    page.keyboard.press("Enter")
    expect(page.locator("#trouble")).to_contain_text("valid token")
    expect(page.locator("main")).to_be_empty()
    page.fill("#token", token)
    page.keyboard.press("Enter")
    expect(page.locator("#me")).to_have_text(OWNER)
    expect(page.locator(".machine .state.up")).to_have_count(3)
    page.get_by_role("link", name=OWNER).click()
    expect(page.locator("main h1")).to_have_text(f"Jobs of {OWNER}")
    page.get_by_role("link", name=AWKWARD).click()

    expect(page.locator("main h1")).to_have_text(AWKWARD)
    expect(page.locator("#stalls tbody td").first).to_have_text("11")  # a row has a date too
    expect(page.locator("#stalls tbody tr").first).to_contain_text(admin.job(job).reason[:10])
    workers = page.locator(".workers .worker")
    expect(workers.nth(0)).to_have_class("worker admitted")
    expect(workers.nth(3)).to_have_class("worker convicted")
    expect(workers.nth(5)).to_have_class("worker late struck")
    expect(workers.nth(6)).to_have_class("worker late")  # admitted in every committed step
    expect(page.locator("#workers h2")).to_contain_text("at step 12, which is stalled")
    expect(page.locator("#workers .keys")).to_contain_text("2 without a usable input for step 12")
    assert len(page.locator("svg[aria-label=Loss] polyline").first.get_attribute("points").split()) >= 5

    page.get_by_role("button", name="Proof").click()
    expect(page.locator("#proof")).to_contain_text("Worker 3 signed a false input")
    expect(page.locator("#proof")).to_contain_text("The signature is valid")
    signed, recomputed = page.locator("#proof dd").all_inner_texts()[:2]
    assert signed != recomputed and len(signed) == len(recomputed) == 64
    page.get_by_role("button", name="Close").click()

    admin.cancel(job)
    expect(page.locator("#job .state")).to_have_text("cancelled")
    expect(page.locator("#result")).to_contain_text("Attackers (3): 3, 5–6")
    expect(page.locator("#result")).to_contain_text("Struck and never caught (1): 5")
    expect(page.locator("#workers .keys")).to_contain_text("6 admitted in step 11")
    page.get_by_role("link", name=f"submission {job}").click()
    expect(page.locator("#ended tbody tr")).to_have_count(1)
    with page.expect_popup() as report:
        page.get_by_role("link", name="Report").click()
    expect(report.value.locator("#timeline svg")).to_contain_text("stall")
    report.value.close()

    page.get_by_role("button", name="Sign out").click()
    expect(page.locator("#sign-in")).to_be_visible()
    expect(page.locator("main")).to_be_empty()
    assert page.request.get(f"{url}/api/jobs/{job}/view").status == 401


@pytest.mark.cluster
def test_a_job_that_would_convict_the_innocent_fails_and_shows_its_convictions_as_void(page, cluster):
    (cluster.spec.parent / "own.py").write_text(wavering.NEVER_BEFORE_A_REFEREE)
    token = cluster.admin.add_token(OWNER)
    changes = {"model": {"file": "own.py"}, "steps": 2, "audit.expel": False, "audit.spot": 6}
    liar = {"name": "sign_flip", "ids": [0], "from_step": 1, "to_step": 1}
    experiment = turncoat.Experiment.load(cluster.spec).set(changes, attack=[liar])
    [job] = experiment.submit(turncoat.Client(cluster.url(), token), machines=3)
    page.goto(f"{cluster.url()}/#/job/{job}")
    page.fill("#token", token)
    page.keyboard.press("Enter")

    expect(page.locator("#job .state")).to_have_text("failed")
    expect(page.locator("#job .problem")).to_contain_text("followed the protocol")
    expect(page.locator("#convictions h2")).to_contain_text("Void convictions")
    expect(page.locator(".workers .convicted")).to_have_count(0)
    page.locator(".workers .void").first.click()
    expect(page.locator("#proof h2")).to_contain_text("is void")


@pytest.mark.cluster
@pytest.mark.skipif(not shutil.which("certutil") and not os.environ.get("CI"), reason="needs libnss3-tools")
def test_signing_in_over_https_leaves_nothing_for_other_ports_and_a_sweep_shows_every_cell(
    home, tmp_path, request
):
    cluster = https_cluster(tmp_path)
    trust = ["certutil", "-d", f"sql:{home}/.pki/nssdb"]
    subprocess.run([*trust, "-N", "--empty-password"], check=True)
    subprocess.run(
        [*trust, "-A", "-t", "C,,", "-n", "lab", "-i", cluster.out / "keys" / "ca.pem"], check=True
    )
    page = request.getfixturevalue("page")
    (cluster.spec.parent / "fragile.py").write_text(FAILS_IN_A_RUN)
    cluster.add('[sweep]\ndefense = [{ file = "fragile.py" }, "mean", "median", "krum"]\n')
    with running_node(cluster):
        admin, token = cluster.admin, cluster.admin.add_token("ann")
        fragile, _, _, krum = admin.submit(cluster.spec)
        admin.cancel(krum)
        page.goto(f"{cluster.url()}/api/jobs/{krum}/report")
        page.get_by_role("link", name="Sign in").click()
        page.fill("#token", token)
        page.keyboard.press("Enter")
        expect(page.locator("#me")).to_have_text("ann")
        [session] = page.evaluate("Object.values(localStorage)")
        assert page.context.cookies() == [] and token.partition(".")[0] not in session

        page.goto(f"{cluster.url()}/#/job/{fragile}")
        expect(page.locator("#job .problem")).to_contain_text("ValueError: no luck (fragile.py, line")
        expect(page.locator("#job .problem")).not_to_contain_text("Traceback")
        page.goto(f"{cluster.url()}/api/jobs/{krum}/report")
        expect(page.locator(".heat")).to_contain_text("1 cancelled")
        assert [admin.wait(job.id).state for job in admin.queue()][1:3] == ["finished"] * 2

        page.goto(f"{cluster.url()}/api/submissions/{fragile}/report")
        row = page.locator(".heat").first.locator("tr")
        expect(row.first).to_have_text("meanfragilekrummedian")
        expect(row.last).to_have_text(re.compile(r"1 seed\s+– 1 failed\s+– 1 cancelled\s+[0-9.]+ 1 seed"))
        assert str(tmp_path) not in page.content()
        with page.expect_download() as download:
            page.get_by_text("Save runs.csv").click()
        assert str(tmp_path) not in download.value.path().read_text()
        cluster.on("fetch", fragile, "--all", "--out", tmp_path / "all")
        assert sorted(turncoat.Runs(tmp_path / "all").table.caveat.unique()) == [
            "",
            "1 cancelled",
            "1 failed",
            "1 wrecked",  # ten steps leave both models below chance
        ]

        page.goto(cluster.url())
        page.get_by_role("button", name="Sign out").click()
        expect(page.locator("#sign-in")).to_be_visible()
        ask = "name => fetch('/api/jobs', {headers: {'Turncoat-Session': name}}).then(each => each.status)"
        assert page.evaluate(ask, session) == 401


@pytest.mark.cluster
def test_a_stalled_jobs_view_and_report_have_the_convictions_of_its_last_step(cluster):
    attacks = [
        {"name": "sign_flip", "ids": [0], "from_step": 3},
        {"name": "silent", "ids": [1], "from_step": 4},
    ]
    changes = {"audit.spot": 6, "exchange.late": "drop"}
    experiment = turncoat.Experiment.load(cluster.spec).set(changes, attack=attacks)
    [job] = experiment.submit(cluster.admin, machines=3)

    def get(path):
        return cluster.request("GET", f"/api/jobs/{job}/{path}", token=cluster.token)[1]

    cluster.await_job(job, lambda job: job.step == 3)
    eventually(lambda: json.loads(get("view"))["holding_up"] == [0, 1])
    assert json.loads(get("view"))["convicted"] == [{"worker": 0, "step": 3, "reason": "false_input"}]
    assert json.loads(get("proofs/0"))["authentic"]
    assert "Convictions (1)" in get("report")
