"""A sound record passes every rule, and each doctored one fails the rule that it breaks and no other."""

import pytest
from msgspec.structs import replace

from checks.promises.evidence import (
    Answer,
    Convicted,
    Evidence,
    Fault,
    Measured,
    Recall,
    Receipt,
    Sample,
    Step,
    truants_of,
)
from checks.promises.figures import drift, steps_to_verify
from checks.promises.rules import RULES
from turncoat.lab.roster import Roster
from turncoat.spec import spec_from_dict
from turncoat.worker.adoptions import Adoption, Rejoin

WORKERS, ATTACKER = 6, 5
TIMES = [1, 2, 3, 44, 45]  # a power loss from 3.5 to 30 lies between steps 3 and 4
LOG = "first/adopted/0.log"
REJOINS = "first/adopted/rejoins.jsonl"
CONVICTED = Convicted(ATTACKER, 2, "false_input")


def adoption(step, joined=False):
    return Adoption(step, bytes([step]) * 8, bytes([100 + step]) * 8, joined)


@pytest.fixture
def evidence():
    steps = [Step(k, f"{k:02x}" * 32, f"{100 + k:02x}" * 32, 5, time) for k, time in enumerate(TIMES, 1)]
    answers = [
        Answer(3.1, 3.2, "running", steps=steps[:3], convicted=[CONVICTED]),
        Answer(10, 14, "silent", "timed out"),
        Answer(35, 36, "stalled", "machine 1 away"),
        Answer(45.1, 45.2, "running", steps=steps[3:]),
    ]
    log = [adoption(0, True), adoption(1), adoption(2), adoption(2, True), adoption(4, True), adoption(5)]
    return Evidence(
        WORKERS,
        {ATTACKER},
        Recall(46, steps, [Receipt("probe", "2")], [CONVICTED]),
        {"client": answers},
        {f"first/adopted/{worker}.log": list(log) for worker in range(WORKERS)},
        [Receipt("probe", "2", 2.5)],
        [Fault(3.5, 30, "power loss", disabling=True)],
        [Measured(2, [ATTACKER], 1.0, 2.0)],
        rejoins={
            REJOINS: [*(Rejoin(step, worker) for step in (0, 2) for worker in range(WORKERS)), Rejoin(4)]
        },
    )


def broken(evidence):
    return {promise for promise, rule in RULES.items() if list(rule(evidence))}


def change(items, index, **fields):
    items[index] = replace(items[index], **fields)


def log_of(evidence, *adoptions):
    evidence.adoptions[LOG] = list(adoptions)


def commit_too_few(evidence):
    change(evidence.recall.steps, 0, inputs=4)
    change(evidence.answers["client"][0].steps, 0, inputs=4)


@pytest.mark.parametrize(
    ("drawn", "quorum"), [(4, 3), (4.4, 3), (4.5, 4), (6, 5), (9, 7), (10, 7), (100, 67)]
)
def test_a_draw_needs_over_two_thirds_of_its_own_number(drawn, quorum):
    for inputs in (quorum - 1, quorum):
        recall = Recall(1, [Step(1, "", "", inputs, 0)], [], [])
        evidence = Evidence(100, set(), recall, {}, {}, participation=drawn / 100)
        assert any(RULES["Bounded"](evidence)) == (inputs < quorum)


def apply_on_two_machines(evidence):
    for machine in "01":
        evidence.adoptions[f"workers/{machine}/7/runs/1-a/adopted/0.log"] = [adoption(1, True), adoption(2)]


def stop_a_log_early(evidence):
    later = range(6, 40)
    evidence.recall.steps.extend(Step(k, f"{k:02x}" * 32, f"{100 + k:02x}" * 32, 6, 40 + k) for k in later)
    evidence.metrics += [Measured(k, [], None, None, []) for k in later]
    for name, log in evidence.adoptions.items():
        log += [] if name == LOG else map(adoption, later)


def return_late(evidence):
    evidence.faults.append(Fault(45.5, 46, "machine 1 is paused"))
    evidence.recall.steps.extend(Step(k, "", "", 5 + (k > 20), 40 + k) for k in range(6, 23))
    evidence.away_s = 60


@pytest.mark.parametrize("silent_until", [20, 99])
@pytest.mark.parametrize(("away_until", "breaches"), [(8, set()), (19, {"Live"})])
def test_a_silent_attacker_neither_makes_a_return_late_nor_hides_a_late_one(
    evidence, silent_until, away_until, breaches
):
    return_late(evidence)
    for k in range(6, 23):
        left_out = [0] * (k <= away_until) + [ATTACKER] * (k <= silent_until)
        evidence.metrics.append(Measured(k, [], None, None, left_out))
    assert broken(evidence) == breaches


@pytest.mark.parametrize(
    ("attack", "convicted_at", "breaches"),
    [
        *((name, None, set()) for name in ("silent", "withhold", "slow", "flood", "not_finite")),
        *((name, None, {"Live"}) for name in ("alie", "sign_flip", "label_flip", "false_accuser")),
        ("sign_flip", 6, set()),
        ("sign_flip", 21, {"Live"}),
    ],
)
@pytest.mark.parametrize("away_until", [19, 99])
def test_an_attacker_must_return_too_unless_its_script_or_a_conviction_keeps_it_out(
    evidence, tmp_path, attack, convicted_at, breaches, away_until
):
    return_late(evidence)
    spec = spec_from_dict({"workers": 6, "steps": 22, "attack": [{"name": attack, "ids": [4]}]}, tmp_path)
    evidence.attackers.add(4)
    evidence.truants = truants_of(Roster(spec, tmp_path))
    evidence.recall.convicted.extend([Convicted(4, convicted_at, "false_input")] if convicted_at else [])
    evidence.metrics += [Measured(k, [], None, None, [4] * (k <= away_until)) for k in range(6, 23)]
    assert broken(evidence) == breaches


def recalled(evidence, **fields):
    evidence.recall = replace(evidence.recall, **fields)


DOCTORINGS = {
    "Complete record": {
        "a worker has no log": lambda e: log_of(e),
        "no client heard anything": lambda e: e.answers.clear(),
        "the metrics were forgotten": lambda e: e.metrics.clear(),
        "no submission got through": lambda e: vars(e).update(has_submitted=True, receipts=[]),
    },
    "Durable": {
        "a record changed": lambda e: change(e.answers["client"][0].steps, 1, record_hash="ff" * 32),
        "a model changed": lambda e: change(e.answers["client"][0].steps, 1, model_hash="ff" * 32),
        "a step is lost": lambda e: e.answers["client"][3].steps.append(replace(e.recall.steps[4], step=6)),
        "a submission is lost": lambda e: e.recall.jobs.clear(),
        "a submission is queued twice": lambda e: e.recall.jobs.append(Receipt("probe", "3")),
        "a submission got two ids": lambda e: e.receipts.append(Receipt("probe", "3", 2.6)),
    },
    "Ordered": {
        "applied twice": lambda e: log_of(e, adoption(1, True), adoption(2), adoption(2)),
        "applied on two machines": apply_on_two_machines,
        "a log that stops early": stop_a_log_early,
        "skipped": lambda e: log_of(e, adoption(1, True), adoption(3)),
        "rejoined in the past": lambda e: log_of(e, adoption(3, True), adoption(2, True)),
        "a repeat that only calls itself a rejoin": lambda e: e.rejoins[REJOINS].remove(Rejoin(2, 0)),
        "a gap that only calls itself a rejoin": lambda e: e.rejoins[REJOINS].remove(Rejoin(4)),
        "two repeats on one start": lambda e: e.adoptions[LOG].insert(3, adoption(2, True)),
        "a repeat on the host's rejoin": lambda e: e.adoptions[LOG].insert(5, adoption(4, True)),
        "never committed": lambda e: log_of(e, adoption(5, True), adoption(6)),
        "a losing record": lambda e: log_of(e, adoption(1, True)._replace(record=bytes(8))),
        "another model": lambda e: log_of(e, adoption(1, True)._replace(model=bytes(8))),
        "another start": lambda e: log_of(e, adoption(0, True)._replace(model=bytes(8))),
    },
    "Fair": {
        "convicted": lambda e: e.recall.convicted.append(Convicted(0, 3, "false_slice")),
        "convicted for a while": lambda e: e.answers["client"][0].convicted.append(
            Convicted(0, 3, "cover_up")
        ),
        "caught": lambda e: e.metrics[0].caught.append(0),
        "a conviction moved": lambda e: change(e.recall.convicted, 0, step=3),
    },
    "Bounded": {
        "over the bound": lambda e: change(e.metrics, 0, distance=2.1),
        "too few inputs": commit_too_few,
    },
    "Live": {
        "a stall without a fault": lambda e: (e.faults.clear(), e.answers["client"].pop(1)),
        "a stall for a minority's fault": lambda e: change(e.faults, 0, disabling=False),
        "a slow recovery": lambda e: change(e.faults, 0, end=10),
        "an early end": lambda e: setattr(e, "recall", replace(e.recall, outcome="diverged: overflow")),
        "a chain of excuses": lambda e: setattr(e, "faults", [Fault(at, at + 1, "", True) for at in (4, 30)]),
        "a hang until it is cancelled": lambda e: recalled(e, outcome="cancelled: ", cancelled=100),
        "a slow start": lambda e: recalled(e, started=-40),
        "a late return": return_late,
        "a small job fails": lambda e: change(e.recall.jobs, 0, state="failed"),
        "a stall that never ends": lambda e: setattr(e, "recall", replace(e.recall, asked=100)),
    },
    "Stalls are visible": {
        "called running": lambda e: change(e.answers["client"], 2, state="running"),
        "no reason": lambda e: change(e.answers["client"], 2, reason=""),
    },
}


def test_no_gap_is_excused_by_its_length(evidence):
    evidence.recall.steps.extend(replace(evidence.recall.steps[0], step=step) for step in range(6, 3000))
    evidence.adoptions[LOG].append(adoption(1, True)._replace(step=2999))
    assert list(RULES["Ordered"](evidence)) == [
        f"{LOG} went from step 5 to step 2999, and no logged rejoin explains it"
    ]


def test_a_sound_record_passes(evidence):
    assert broken(evidence) == set()
    assert steps_to_verify(evidence) == [3, 4]
    assert DOCTORINGS.keys() == RULES.keys()


@pytest.mark.parametrize(
    ("promise", "name"),
    [(promise, name) for promise, doctorings in DOCTORINGS.items() for name in doctorings],
)
def test_a_doctored_record_fails(evidence, promise, name):
    DOCTORINGS[promise][name](evidence)
    assert broken(evidence) == {promise}


def test_an_answer_with_the_next_step_is_after_the_stall_even_if_the_leaders_clock_is_ahead(evidence):
    steps, answers = evidence.recall.steps, evidence.answers["client"]
    answers[3] = Answer(43.8, 43.9, "running", steps=steps[2:4])
    assert broken(evidence) == set()
    change(answers, 3, steps=steps[2:3])
    assert broken(evidence) == {"Stalls are visible"}


def test_without_any_fault_a_node_must_answer_during_a_stall(evidence):
    evidence.faults.clear()
    assert broken(evidence) == {"Live", "Stalls are visible"}


def test_a_second_fault_stops_the_clock_while_it_lasts(evidence):
    evidence.faults = [Fault(4, 5, "power loss", True), Fault(20, 30, "another", True)]
    assert broken(evidence) == set()


def test_a_lesser_fault_does_not_lengthen_a_longer_grace(evidence):
    evidence.waits_for_all = True
    evidence.faults = [Fault(4, 5, "power loss", True), Fault(6, 20, "a pause", pauses_worker=True)]
    assert broken(evidence) == {"Live"}


def test_a_history_with_a_hole_fails(evidence):
    del evidence.recall.steps[2]
    assert {"Durable", "Ordered"} <= broken(evidence)


def test_drift_compares_the_second_tenth_with_the_last(evidence):
    steps = [Step(k, "", "", 5, k if k <= 90 else 2 * k - 90) for k in range(1, 101)]
    evidence.recall = replace(evidence.recall, steps=steps, outcome="finished: ")
    evidence.samples = [
        Sample(0, 5, {"host": 9e9}, 9, 1e9),
        Sample(0, 15, {"host": 1e9, "worker": 2e9}, 30, 5e9),
        Sample(0, 95, {"host": 2e9, "worker": 2e9}, 40, 4e9),
        Sample(0, 100, {}, 0, 3e9),
    ]
    assert list(drift(evidence)) == [
        "Second tenth: step 1.000 s, 3.00 GB, 30 open files",
        "Last tenth: step 2.000 s, 4.00 GB, 40 open files",
        "Disk: 5.00 GB at most, 3.00 GB at the end",
    ]


@pytest.fixture
def paused(evidence):
    """After 20 s of steps the job gives way to another researcher's, which runs for 14 s."""
    evidence.faults.clear()
    evidence.answers["client"][1] = Answer(5, 5.1, "paused", "gave way to job 3; waits for memory")
    evidence.recall.jobs.append(Receipt("rival", "3", owner="newcomer", started=6, ended=20, commits=[9, 19]))
    steps = evidence.recall.steps
    steps[:] = [replace(step, time=time) for step, time in zip(steps, [-15, -6, 3, 44, 45], strict=True)]
    evidence.answers["client"][0].steps[:] = steps[:3]
    return evidence


def test_a_pause_by_the_schedulers_rules_passes(paused):
    assert broken(paused) == set()


@pytest.mark.parametrize(
    "doctor",
    [
        pytest.param(
            lambda e: change(e.recall.jobs, 1, ended=10, commits=[9]), id="not resumed after the rival"
        ),
        pytest.param(
            lambda e: change(e.recall.jobs, 1, started=None, ended=None, commits=[]),
            id="the rival never starts",
        ),
        pytest.param(
            lambda e: change(e.recall.jobs, 1, started=40, ended=42, commits=[41]), id="the rival starts late"
        ),
        pytest.param(
            lambda e: change(e.recall.jobs, 1, started=-99, ended=42, commits=[-90, 41]),
            id="the rival resumes late",
        ),
        pytest.param(lambda e: change(e.recall.jobs, 1, ended=None, commits=[9]), id="the rival stalls"),
        pytest.param(lambda e: change(e.recall.jobs, 1, owner=""), id="for a job of its own owner"),
        pytest.param(lambda e: change(e.answers["client"], 1, reason="waits for disk"), id="for no job"),
        pytest.param(lambda e: change(e.answers["client"], 1, asked=20, answered=21), id="after a stall"),
        pytest.param(lambda e: [change(e.recall.steps, k, time=k) for k in (0, 1)], id="too short a turn"),
    ],
)
def test_any_other_pause_breaks_live(paused, doctor):
    doctor(paused)
    assert "Live" in broken(paused)


@pytest.mark.parametrize(("ended", "expected"), [(4, False), (2, True)])
def test_a_rival_that_had_ended_excuses_no_pause(paused, ended, expected):
    change(paused.recall.jobs, 1, started=1, ended=ended, commits=[])
    del paused.recall.steps[3:], paused.answers["client"][2:]
    paused.recall = replace(paused.recall, asked=20)
    assert ("Live" in broken(paused)) == expected


@pytest.mark.parametrize(("minutes", "expected"), [(60, set()), (80, {"Live"})])
def test_a_rival_that_never_ends_has_only_a_turn(paused, minutes, expected):
    del paused.recall.steps[3:], paused.answers["client"][2:]
    change(paused.recall.jobs, 1, ended=None, commits=list(range(9, 60 * minutes)))
    paused.recall = replace(paused.recall, asked=60 * minutes)
    assert broken(paused) - {"Ordered"} == expected


@pytest.mark.parametrize(
    ("fault", "expected"),
    [
        (Fault(3.5, 35, "a worker is paused", pauses_worker=True), set()),
        (Fault(3.5, 30, "and the job is slow to go on", pauses_worker=True), {"Live"}),
        (Fault(3.5, 43, "a machine is away, and its workers do not move"), {"Live"}),
    ],
)
def test_a_job_that_waits_for_all_waits_only_while_a_worker_is_missing(evidence, fault, expected):
    evidence.waits_for_all, evidence.faults = True, [fault]
    assert broken(evidence) == expected


def test_it_has_the_time_that_a_machines_workers_take_to_move(evidence):
    evidence.faults, steps = [Fault(3.5, 100, "a machine is away")], evidence.recall.steps
    steps[3:] = [replace(steps[3], time=18)]
    evidence.recall = replace(evidence.recall, asked=19)
    assert "Live" in broken(evidence)
    evidence.waits_for_all = True
    assert "Live" not in broken(evidence)
