"""A step's phases, its slowest machine and those that were slow are shown, kept and bounded."""

import json
from types import SimpleNamespace

import pytest
from playwright.sync_api import expect

import turncoat
from tests.service.lasting import lasting_cluster
from tests.service.made_runs import AWKWARD, make_run
from tests.service.test_saved_logs import no_scoring  # noqa: F401
from tests.support import eventually
from turncoat.ledger.keyspace import Resumes
from turncoat.ledger.phase_totals import Totals
from turncoat.protocol.lead import Lead, Slow, Status
from turncoat.report.page import render_report, write_report
from turncoat.results.events import FILE_NAME, read_events
from turncoat.results.follow import Follower
from turncoat.results.step_times import MAX_SLOW_EVENTS, PHASE_WORDS, SlowLog, TimingLog, step_times
from turncoat.spec.schema import MAX_STEPS

DAWDLE = """
import time
from turncoat.lab.attacks import Attack

class attack(Attack):
    def write_input(self, job, turn):
        time.sleep(0.5)
        return super().write_input(job, turn)
"""


def lead(step, *slow, state="running"):
    return Lead(step=step, record_hash=b"", status=Status(state, slow=slow))


def test_a_report_has_any_phases_the_slowest_machine_and_one_that_was_slow(page, tmp_path):
    make_run(run := tmp_path / "run", 0.7)
    totals = {
        0: Totals(3, 9, {AWKWARD: 30, "last": 6}, 3),
        4: Totals(1, 2, {AWKWARD: 20, "last": 2}, 8) + Totals(1, 9, {AWKWARD: 10, "last": 2}, 6),
    }
    TimingLog(run, [], SimpleNamespace(read_all=lambda: totals)).finish(9)
    log = SlowLog(run, [])
    for each in (*(lead(step, Slow(4, "link", "nothing", f"{step} ms")) for step in (3, 4)), lead(6)):
        log.on_lead(each)
    page.goto(write_report([run], tmp_path / "report.html").as_uri())
    expect(page.locator(".times tr")).to_have_text([f"{AWKWARD}12 ms", "last2 ms"])
    assert page.locator(".times p").all_inner_texts()[1:] == [
        "The slowest of 2 machines is machine 4. It had its workers' last input after 7.0 ms, "
        "and the median machine after 4.0 ms.",
        "From step 3: machine 4 has a slow link (3 ms).",
        "From step 6: machine 4 is no longer slow.",
    ]


def test_the_longest_run_on_many_flickering_machines_logs_little(tmp_path):
    log = TimingLog(tmp_path, [], None)
    for step in (*range(1, 1000), *range(1000, MAX_STEPS, 1000)):
        log.on_totals(dict.fromkeys(range(256), Totals(step, step, dict.fromkeys("abcdefg", step), step)))
    assert (tmp_path / FILE_NAME).stat().st_size < 32_000
    for step in range(50):  # and each time under a new follower
        SlowLog(tmp_path, read_events(tmp_path)).on_lead(lead(step, Slow(1, "disk", "nothing", "")))
    assert len(step_times(read_events(tmp_path)).slow) == MAX_SLOW_EVENTS


@pytest.mark.usefixtures("no_scoring")
def test_a_machine_that_is_slow_until_the_end_stays_named(tmp_path):
    leads = [lead(5, Slow(2, "processor", "workers", "it runs 20% of the time"))]
    ledger = SimpleNamespace(read=lambda: leads[-1], history=list, resumes=lambda: Resumes(1, frozenset()))
    with Follower(tmp_path, ledger, is_job=True) as follower:
        eventually(lambda: follower.lead)
        leads.append(lead(5, state="finished"))
        eventually(lambda: follower.status.ended)
    [line] = step_times(read_events(tmp_path)).slow
    assert "machine 2 has a slow processor" in line


@pytest.mark.cluster
def test_an_ended_job_s_page_and_its_fetched_report_name_the_machine_with_the_slow_worker(page, tmp_path):
    with lasting_cluster(tmp_path, "--machines", 3) as cluster:
        cluster.spec.with_name("dawdle.py").write_text(DAWDLE)
        changes = {"workers": 9, "steps": 12, "exchange.late": "wait"}
        experiment = turncoat.Experiment.load(cluster.spec).set(
            changes, attack=[{"file": "dawdle.py", "ids": [4]}]
        )
        [job] = experiment.submit(cluster.admin, machines=3)
        assert cluster.admin.wait(job).state == "finished"
        [log] = eventually(lambda: list(cluster.out.glob("machines/*/logs/*/adopted/4.log")))
        words = f"The slowest of 3 machines is machine {log.parts[-5]}."
        page.goto(f"{cluster.url()}/#/job/{job}")
        page.fill("#token", cluster.admin.add_token("reader"))
        page.keyboard.press("Enter")
        expect(page.locator("#times")).to_contain_text(words)
        keys = json.loads(log.parent.with_name("phases.jsonl").read_text().splitlines()[0])["ms"]
        names = [PHASE_WORDS[key][0] for key in keys]
        expect(page.locator("#times td:first-child")).to_have_text(names)
        cluster.on("fetch", job, "--out", tmp_path / "fetched")
    assert words in render_report([tmp_path / "fetched"])


@pytest.mark.cluster
def test_a_lone_host_s_means_are_those_of_its_log_across_an_extension(experiment):
    for steps in (5, 9):
        experiment.run("--machines", 1, "--set", f"steps={steps}")
    [log] = experiment.out.rglob("phases.jsonl")
    lines = [
        line["ms"] for line in map(json.loads, log.read_text().splitlines()) if line["step"] not in (1, 6)
    ]
    times = step_times(read_events(experiment.out))
    means = {PHASE_WORDS[key][0]: sum(line[key] for line in lines) / 7 for key in lines[0]}
    assert dict(times.phases) == pytest.approx(means, abs=0.06) and "times of machine" in times.notes[1]
