"""A sound record of a pool passes every rule, and each doctored one fails just the rule that it breaks."""

import json
import random
import subprocess

import pytest
import tomli_w
from msgspec.structs import replace

from checks.promises.evidence import Answer, Evidence, Fault, Recall, Step, read_lines
from checks.promises.machines import TURNCOAT
from checks.promises.pool import jobs, results, scripted
from checks.promises.pool.__main__ import of_each_job
from checks.promises.pool.load import first_traceback
from checks.promises.pool.record import ADMIN, REVOKED, STRANGER, Aftermath, Pool, Request
from checks.promises.pool.rules import RULES, covered
from turncoat.spec import spec_from_dict

KINDS = ("paused", "is killed (", "cut off", "cannot", "empty disk", "old disk", "all machines")
LATE = 200  # long after the faults
SPEC = {"name": "try", "storage": {"inputs_every": 2}}
SENT = {"specs": [SPEC], "machines": 2}
KILL = {"action": "kill", "target": "host", "step": 2}
LOST_DISK = "its outputs lack whatever was on the lost disk of machine {}"


def view(state, step, **fields):
    ended = 30.0 if state == "cancelled" else None
    named = {"id": "1", "name": "try", "owner": "ann", "submission": "1", "run": "1-ab", "reason": ""}
    times = {"submitted": 1.0, "started": 2.0, "ended": ended, "steps_per_s": None, "wait_s": None}
    sizes = {"step": step, "steps": 9, "workers": 4, "machines": [0, 1], "accuracy": None}
    return {"state": state, **named, **times, **sizes, **fields}


def machine(number, **fields):
    sound = {"up": True, "can_host": True, "problem": "", "job_problems": {}, "slow": []}
    sound |= {"keeper": number < 3, "keep_days": 500}
    return {"machine": number, "scheduler": number == 0, **sound, **fields}


def ask(at, method, path, status, body=None, who=ADMIN, sent=None):
    return Request(who, 0, method, path, at, at + 0.1, status, body, sent)


def listing(at, *views):
    return ask(at, "GET", "/api/jobs", 200, {"jobs": list(views)})


def health(at, *machines):
    return ask(at, "GET", "/api/machines", 200, {"quorum": True, "machines": list(machines)})


@pytest.fixture
def pool(tmp_path):
    steps = [Step(k, "", "", 4, 10.0 + k) for k in (1, 2, 3)]
    answers = [Answer(k, k + 0.1, "starting", machines=[0, 1, 2][: 2 + (k == 4)]) for k in (3, 4, 5)]
    answers.append(Answer(14, 14.1, "running", steps=steps))
    job = Evidence(4, set(), Recall(LATE, steps, [], [], "cancelled: "), {"client": answers}, {})
    requests = [
        ask(1, "PUT", "/api/submissions/try", 200, {"jobs": ["1"]}, "ann", SENT),
        listing(15, view("running", 3)),
        ask(30, "POST", "/api/jobs/1/cancel", 200, {}, "ann"),
        listing(31, view("cancelled", 3)),
        ask(32, "POST", "/api/jobs/1/cancel", 403, {"error": "not yours"}, STRANGER),
        ask(33, "GET", "/api/jobs", 401, {"error": "no token"}, REVOKED),
        health(LATE, *map(machine, range(3))),
    ]
    faults = [Fault(50, 70, text, machines=[2]) for text in KINDS]
    aftermath = Aftermath(2 * LATE, True, ["0/store/1-ab"], {"1-ab": ["hash"] * 3}, {}, {"1-ab": [[2]] * 3})
    return Pool(tmp_path, requests, faults, [], {"1": job}, aftermath)


def broken(pool):
    return {promise for promise, rule in RULES.items() if not all(holds for holds, _ in rule(pool))}


def also(*requests):
    return lambda pool: pool.requests.extend(requests)


def change(index, **fields):
    return lambda pool: pool.requests.__setitem__(index, replace(pool.requests[index], **fields))


def in_the_end(**fields):
    return lambda pool: setattr(pool, "aftermath", replace(pool.aftermath, **fields))


def together(*doctorings):
    return lambda pool: [doctor(pool) for doctor in doctorings]


def submitted(**tables):
    return change(0, sent=SENT | {"specs": [SPEC | tables]})


def write(path, lines):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("".join(f"{line if isinstance(line, str) else json.dumps(line)}\n" for line in lines))


def fetched(name, *lines):
    return lambda pool: write(pool.run("1") / name, lines)


def told(*answers):
    return lambda pool: pool.jobs["1"].answers.update(other=list(answers))


def paused(at):
    return Answer(at, at + 0.1, "paused", "gave way to job 2")


def closes(at, **fields):
    return also(ask(at, "GET", "/api/jobs/1/steps?after=3", 200, {"job": view("cancelled", 3, **fields)}))


def struck(*machines, text="kill host at send", **table):
    events = [{"kind": "fault", "time": 12.0, "step": 2, "machine": k, "text": text} for k in machines]
    return together(submitted(fault=[KILL | table]), fetched("events.jsonl", *events))


def noted(*workers, reason=""):
    """Worker 3 was left out of the one step that has metrics."""
    return together(
        submitted(outputs=["notes"]),
        fetched("metrics.jsonl", {"step": 1, "caught": [], "distance": 0, "bound": 1, "left_out": [3]}),
        fetched("outputs/0/host/notes/sent.log", *(f"1 {worker}" for worker in workers)),
        also(listing(35, view("cancelled", 3, reason=reason))),
    )


LACKING = fetched("outputs/lacking.txt", "")
DELETION = ask(40, "DELETE", "/api/jobs/1", 200, {}, "ann")
DOCTORINGS = {
    "The load did its part": {
        "no old disk": lambda pool: pool.faults.pop(KINDS.index("old disk")),
        "no change of width": lambda pool: pool.jobs["1"].answers["client"].pop(1),
    },
    "Any sound node answers, and truly": {
        "a crash": also(ask(60, "GET", "/api/jobs", 500, {"error": "oops"})),
        "silence without a fault": also(ask(LATE, "GET", "/api/jobs", 0)),
        "a refusal for another machine's fault": also(ask(65, "GET", "/api/jobs", 503, {"error": "later"})),
        "a step goes back": also(listing(16, view("running", 2))),
    },
    "Only owners and valid tokens": {
        "a stranger cancels": change(4, status=200),
        "a valid token is refused": change(5, who="ann"),
    },
    "A submission is queued once": {
        "two ids": also(listing(32, view("cancelled", 3), view("cancelled", 0, id="2"))),
        "missing for a moment": also(listing(20)),
        "a repeat is refused": also(ask(2, "PUT", "/api/submissions/try", 409, {"error": "no"}, "ann", SENT)),
    },
    "A job has one ending": {
        "alive again": also(listing(32, view("running", 3)), listing(33, view("cancelled", 3))),
        "another time": also(listing(32, view("cancelled", 3, ended=31.0))),
        "none": lambda pool: pool.requests.pop(3),
    },
    "Cancels and deletions hold": {
        "a step after the answer": change(2, asked=12.0, answered=12.5),
        "a refused cancel cancels": change(2, status=409, body={"error": "it has ended"}),
        "files are left": also(DELETION),
        "still listed": lambda pool: (
            in_the_end(folders=[])(pool),
            also(DELETION, listing(41, view("cancelled", 3)))(pool),
        ),
    },
    "One scheduler, and machines are shown as they are": {
        "two": also(health(60, machine(0), machine(1, scheduler=True))),
        "none": also(health(LATE, machine(1))),
        "a lost machine is up": also(health(65, machine(0), machine(2))),
        "a sound one is down": also(health(LATE, machine(0), machine(1, up=False))),
        "a sound one is blamed": also(health(LATE, machine(0), machine(1, slow=["link"]), machine(2))),
    },
    "Jobs start in order, in time and in place": {
        "too wide": also(listing(16, view("running", 3, machines=[0, 1, 2]))),
        "moved for nothing": also(listing(16, view("running", 3, machines=[0, 2]))),
        "waits without a reason": also(listing(16, view("paused", 3))),
    },
    "Keepers recover, and agree": {
        "not ready": in_the_end(keepers_ready=False),
        "a copy differs": in_the_end(commits={"1-ab": ["hash", "hash", "other"]}),
        "a copy is missing": in_the_end(commits={"1-ab": ["hash"] * 2}),
    },
    "No log has a traceback": {"one has": in_the_end(tracebacks={"node0.log": "KeyError"})},
    "A scripted fault strikes once": {
        "on two machines": struck(0, 1),
        "twice on one of all": struck(0, 1, 1, machine="all"),
    },
    "No commit while paused": {
        "for those who follow it": told(paused(6), paused(13.5)),
        "in a second pause": told(paused(1), Answer(2, 2.1, "running"), paused(6), paused(13.5)),
        "in listings": also(*(listing(at, view("paused", 0, reason="gave way")) for at in (6, 13.5))),
        "though an older answer comes late": told(paused(6), Answer(7, 20, "running"), paused(13.5)),
    },
    "A closed job never changes": {
        "its reason, after a semicolon": together(
            closes(30.5), also(listing(35, view("cancelled", 3, reason="; oh")))
        ),
        "its reason, for a follower": together(closes(30.5), told(Answer(35, 36, "cancelled", "; oh"))),
        "its step": together(closes(30.5), also(listing(35, view("cancelled", 2)))),
        "its accuracy comes late": together(
            closes(30.5), also(listing(35, view("cancelled", 3, accuracy=0.5)))
        ),
        "outputs that it never had": together(closes(30.5), closes(35, reason=LOST_DISK.format(2))),
    },
    "Permanent checkpoints last": {
        "one keeper lacks one": in_the_end(snapshots={"1-ab": [[2], [2], [1, 3]]}),
        "none has any": in_the_end(snapshots={}),
        "those of keep_every": submitted(storage={"keep_every": 3}),
    },
    "The retention time is remembered": {
        "one machine forgets": also(health(LATE, machine(0), machine(1, keep_days=400)))
    },
    "Outputs are whole, or say what they lack": {
        "a note is lost": noted(0, 2),
        "only the reason says so": noted(0, 2, reason=LOST_DISK.format(2)),
        "only the fetch says so": together(noted(0, 2), LACKING),
        "a sound machine is blamed": together(noted(0, 2, reason=LOST_DISK.format("2, 1")), LACKING),
    },
}
ALLOWED = {
    "a fault for all strikes each machine": struck(0, 1, machine="all"),
    "steps between two pauses": told(paused(6), Answer(7, 7.1, "running"), paused(13.5)),
    "steps as a pause begins": told(paused(7), paused(13.5)),
    "a reason changes while the job closes": together(
        also(listing(32, view("cancelled", 3, reason="; oh"))), closes(34)
    ),
    "whole outputs": noted(0, 1, 2),
    "outputs go with a disk": together(closes(30.5), noted(0, reason=LOST_DISK.format(2)), LACKING),
}


def test_a_sound_record_passes(pool):
    assert broken(pool) == set()
    assert DOCTORINGS.keys() == RULES.keys()


@pytest.mark.parametrize(
    ("promise", "name"),
    [(promise, name) for promise, doctorings in DOCTORINGS.items() for name in doctorings],
)
def test_a_doctored_record_fails(pool, promise, name):
    DOCTORINGS[promise][name](pool)
    assert broken(pool) == {promise}


@pytest.mark.parametrize("name", ALLOWED)
def test_what_the_manual_allows_passes(pool, name):
    ALLOWED[name](pool)
    assert broken(pool) == set()


def test_a_finished_job_needs_its_last_checkpoint(pool):
    change(3, body={"jobs": [view("finished", 3)]})(pool)
    assert "Permanent checkpoints last" in broken(pool)


def test_five_keepers_need_five_copies(pool):
    also(health(LATE, *(machine(k, keeper=True) for k in range(5))))(pool)
    assert broken(pool) == {"Keepers recover, and agree"}


def test_a_rough_load_must_meet_each_of_its_rules_and_faults(pool):
    pool.is_rough = True
    missed = "\n".join(text for holds, text in covered(pool) if not holds)
    for words in ("while paused", "Outputs", "own hosts", "its branch", "lose power", "corrupt", "backup"):
        assert words in missed


@pytest.mark.parametrize(
    ("strike", "gap_s", "holds"),
    [
        (struck(0), 9, True),
        (struck(0), 11, False),
        (struck(0, 1, 2, 3, machine="all"), 29, True),
        (struck(0, 1, 2, 3, machine="all"), 31, False),
        (struck(0, 1, text="pause host at send for 2 s", action="pause", seconds=2, machine="all"), 31, True),
        (struck(0, 1, 2, 3, text="kill worker 1 at send", target="worker", machine="all"), 11, False),
    ],
)
def test_a_scripted_fault_earns_only_the_time_of_a_real_one(pool, strike, gap_s, holds):
    job, pool.faults = pool.jobs["1"], []
    job.recall.steps[2] = replace(job.recall.steps[2], time=12.0 + gap_s)
    job.answers = {"client": [Answer(3, 3.1, "starting", machines=[0, 1, 2, 3])]}
    strike(pool)
    assert all(is_kept for is_kept, _ in of_each_job(pool, "Live")) == holds
    assert all(is_kept for is_kept, _ in scripted.strikes(pool))


def test_only_the_loads_own_plug_in_may_raise_and_only_of_a_bad_disk():
    own = b'Traceback (most recent call last):\n  File "/a/noting_worker.py"\n'
    own += b"    open()\nOSError: [Errno 28] full\n"
    assert not first_traceback(own * 2, True)
    assert first_traceback(own, False)
    assert first_traceback(own.replace(b"28", b"13"), True)
    assert "host.py" in first_traceback(own + own.replace(b"noting_worker", b"host") + own, True)


def test_a_branch_must_repeat_its_job(pool):
    spec = jobs.varied_job("try", random.Random(1), 0) | {"workers": 4, "steps": 15, "defense": {}}
    spec |= {"audit": {"key": jobs.KEY}, "fault": []}
    write(file := pool.run("1").with_name("spec.toml"), [tomli_w.dumps(spec)])
    subprocess.run([*TURNCOAT, "simulate", file, f"--out={pool.run('1')}", "--cores=1"], check=True)
    steps, job = read_lines(pool.run("1") / "steps.jsonl", Step), pool.jobs["1"]
    job.waits_for_all, job.recall.steps[:] = True, steps
    assert [holds for holds, _ in results.repeated(pool)] == [True]
    job.recall.steps[5] = replace(steps[5], model_hash=steps[4].model_hash)
    assert [holds for holds, _ in results.repeated(pool)] == [False]


def test_the_loads_specs_are_valid(tmp_path):
    specs = [jobs.main_job(1000), jobs.wide_job(), *map(jobs.own_job, range(len(jobs.OWN_DEFENSES)))]
    specs += [jobs.small_job("small", random.Random(seed)) for seed in range(20)]
    specs += [jobs.long_job("long"), *(jobs.varied_job("varied", random.Random(k), k) for k in range(24))]
    for name, data in (each for spec in specs for each in jobs.plugins_of(spec).items()):
        (tmp_path / name).write_bytes(data)
    assert [spec_from_dict(spec, tmp_path).workers for spec in specs] == [spec["workers"] for spec in specs]
