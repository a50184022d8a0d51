"""A sound record of a pool passes every rule, and each doctored one fails just the rule that it breaks."""

import random
from pathlib import Path

import pytest
from msgspec.structs import replace

from checks.promises.evidence import Answer, Evidence, Fault, Recall, Step
from checks.promises.pool import jobs
from checks.promises.pool.record import ADMIN, REVOKED, STRANGER, Aftermath, Pool, Request
from checks.promises.pool.rules import RULES
from turncoat.spec import spec_from_dict

KINDS = ("paused", "is killed (", "cut off", "cannot", "empty disk", "old disk", "all machines")
LATE = 200  # long after the faults
SENT = {"specs": [{"name": "try"}], "machines": 2}


def view(state, step, **fields):
    ended = 30.0 if state == "cancelled" else None
    named = {"id": "1", "name": "try", "owner": "ann", "submission": "1", "run": "1-ab", "reason": ""}
    times = {"submitted": 1.0, "started": 2.0, "ended": ended, "steps_per_s": None, "wait_s": None}
    sizes = {"step": step, "steps": 9, "workers": 4, "machines": [0, 1], "accuracy": None}
    return {"state": state, **named, **times, **sizes, **fields}


def machine(number, **fields):
    sound = {"up": True, "can_host": True, "problem": "", "job_problems": {}, "slow": []}
    return {"machine": number, "scheduler": number == 0, **sound, **fields}


def ask(at, method, path, status, body=None, who=ADMIN, sent=None):
    return Request(who, 0, method, path, at, at + 0.1, status, body, sent)


def listing(at, *views):
    return ask(at, "GET", "/api/jobs", 200, {"jobs": list(views)})


def health(at, *machines):
    return ask(at, "GET", "/api/machines", 200, {"quorum": True, "machines": list(machines)})


@pytest.fixture
def pool():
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
    aftermath = Aftermath(2 * LATE, True, ["0/store/1-ab"], {"1-ab": ["hash"] * 3}, {})
    return Pool(Path(), requests, faults, [], {"1": job}, aftermath)


def broken(pool):
    return {promise for promise, rule in RULES.items() if not all(holds for holds, _ in rule(pool))}


def also(*requests):
    return lambda pool: pool.requests.extend(requests)


def change(index, **fields):
    return lambda pool: pool.requests.__setitem__(index, replace(pool.requests[index], **fields))


def in_the_end(**fields):
    return lambda pool: setattr(pool, "aftermath", replace(pool.aftermath, **fields))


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


def test_the_loads_specs_are_valid():
    specs = [jobs.main_job(1000), jobs.wide_job(), *map(jobs.own_job, range(len(jobs.OWN_DEFENSES)))]
    specs += [jobs.small_job("small", random.Random(seed)) for seed in range(20)]
    assert [spec_from_dict(spec, jobs.EXAMPLES).workers for spec in specs] == [
        spec["workers"] for spec in specs
    ]
