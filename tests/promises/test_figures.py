"""What `check` says of each fault. A step commits every second, and machine K is the home of worker K."""

import pytest
from msgspec.structs import replace

from checks.promises.evidence import Answer, Evidence, Fault, Measured, Recall, Step, as_it_strikes
from checks.promises.figures import describe
from checks.promises.rules import live
from turncoat.worker.adoptions import Adoption

WORKERS, STEPS = 4, 200
CUT = Fault(10.5, 15.5, "cut")


def record(faults, left_out, times=range(1, STEPS + 1)):
    """`left_out` has each worker's missed steps. This cluster moves workers after a minute."""
    missing = {k: [worker for worker in left_out if k in left_out[worker]] for k in range(1, len(times) + 1)}
    steps = [Step(k, "", "", WORKERS - len(missing[k]), time) for k, time in enumerate(times, 1)]
    metrics = [Measured(k, [], None, None, workers) for k, workers in missing.items()]
    evidence = Evidence(WORKERS, set(), Recall(0, steps, [], [], "finished: "), {}, {}, [], faults, metrics)
    evidence.away_s = 60.0
    for worker in range(WORKERS):
        log(evidence, worker, worker, range(len(times)))  # a host that catches up adopts every step too
    return evidence


def log(evidence, machine, worker, steps):
    name = f"workers/m{machine}/1800000000/runs/1-ab/adopted/{worker}.log"
    evidence.adoptions[name] = [Adoption(step, b"", b"", step == steps[0]) for step in steps]


def moved(stand_in_steps):
    """Worker 3 is left out for a minute, and then runs on machine 0."""
    evidence = record([CUT], {3: range(11, 72)})
    log(evidence, 0, 3, stand_in_steps)
    return evidence


def said(evidence, text="cut"):
    [line] = [line for line in describe(evidence) if line.startswith(text)]
    return line


def test_a_machine_is_back_at_the_first_commit_with_its_inputs():
    evidence = record([CUT], {3: range(11, 18)})
    assert said(evidence).endswith("after step 10; back 2.5 s after its end")
    evidence.metrics.clear()
    assert said(evidence).endswith("after step 10; back 2.5 s after its end")


def test_workers_that_restarted_elsewhere_are_not_their_machines_return():
    evidence = moved(range(71, 130))
    assert said(evidence).endswith("; back 115.5 s after its end")
    assert said(evidence, "Of").endswith("0 gaps over 1.5 s, 1 returns over 10 s, 0 more never seen")


def test_the_end_of_the_copies_is_no_return():
    evidence = moved(range(71, 190))
    log(evidence, 3, 3, range(10))
    assert said(evidence).endswith("still away 184.5 s after its end; NOT BACK by the last commit")
    assert "1 returns over 10 s" in said(evidence, "Of")


@pytest.mark.parametrize("lack", ["all logs", "the stand-in's log", "the machines' names"])
def test_without_word_of_where_workers_ran_a_late_return_is_not_believed(lack):
    evidence = moved(range(71, 130))
    logs = evidence.adoptions.items()
    evidence.adoptions = {
        "all logs": {},
        "the stand-in's log": {name: log for name, log in logs if log[0].step == 0},
        "the machines' names": {name.replace("/m", "/").replace("/1800", "1800"): log for name, log in logs},
    }[lack]
    assert "; still away 55.5 s after its end; NOT SEEN BACK" in said(evidence)
    assert "1 returns over 10 s" in said(evidence, "Of")


def test_where_workers_move_within_seconds_an_early_return_needs_word_too():
    evidence = record([CUT], {3: range(11, 18)})
    evidence.away_s = 5.0
    assert "NOT SEEN BACK" in said(evidence)
    log(evidence, 0, 3, range(17, 20))
    assert said(evidence).endswith("; back 5.5 s after its end")


def test_a_fault_that_outlasts_the_move_is_not_counted_as_a_quick_return():
    evidence = record([Fault(10.5, 90.5, "cut")], {3: range(11, 72)})
    assert "NOT SEEN BACK" in said(evidence)
    assert said(evidence, "Of").endswith("0 returns over 10 s, 1 more never seen")
    log(evidence, 0, 3, range(71, 96))
    assert said(evidence).endswith("; back 6.5 s after its end")


def test_a_machine_is_followed_past_the_next_fault_and_each_fault_has_its_own_return():
    evidence = record([CUT, Fault(25.5, 30.5, "pause")], {3: range(11, 45), 2: range(26, 33)})
    assert said(evidence).endswith("; NOT BACK before the next fault; back 29.5 s after its end")
    assert said(evidence, "pause").endswith("after step 25; back 2.5 s after its end")

    evidence = record([CUT, Fault(25.5, 30.5, "pause")], {3: range(11, 28), 2: range(26, 60)})
    assert said(evidence).endswith("; NOT BACK before the next fault; back 12.5 s after its end")


def test_a_machine_that_is_struck_while_it_is_away_is_not_back_at_once():
    evidence = record([CUT, Fault(25.5, 30.5, "pause")], {3: range(11, 45)})
    assert said(evidence, "pause").endswith("; back 14.5 s after its end")


@pytest.mark.parametrize("earlier", [[], [Fault(2.5, 4.5, "pause")]])
def test_a_victim_that_also_missed_the_step_before_is_followed(earlier):
    evidence = record([*earlier, CUT], {3: range(10, 60), 1: [12]})
    assert said(evidence).endswith("; back 44.5 s after its end")


def test_an_absence_since_a_disabling_fault_is_counted_at_the_next():
    evidence = record([Fault(2.5, 4.5, "power", disabling=True), CUT], {3: range(3, 60), 1: [12]})
    assert "1 returns over 10 s" in said(evidence, "Of")


def test_a_step_that_was_under_way_is_no_return():
    evidence = record([Fault(10.5, 10.8, "cut")], {3: range(12, 30)})
    assert said(evidence).endswith("; back 19.2 s after its end")


def test_a_machine_that_stays_out_after_a_disabling_fault_is_shown():
    evidence = record([replace(CUT, disabling=True)], {3: range(11, 45)})
    assert said(evidence).endswith("; back 29.5 s after its end")
    assert said(evidence, "Of").startswith("Of 0 faults")


def test_the_gap_at_a_faults_start_is_not_charged_to_the_fault_before():
    faults = [CUT, Fault(20.5, 23.5, "pause")]
    evidence = record(faults, {}, [*range(1, 21), *range(24, 40)])
    assert "longest gap 1.00 s" in said(evidence)
    assert "longest gap 4.00 s" in said(evidence, "pause")
    assert "1 gaps over 1.5 s" in said(evidence, "Of")


def test_a_fault_keeps_what_it_cost_before_a_disabling_one_began():
    faults = [CUT, Fault(20.5, 23.5, "power", disabling=True)]
    assert "longest gap 3.50 s" in said(record(faults, {}, [*range(1, 18), *range(24, 40)]))
    assert "longest gap 14.00 s" in said(record(faults, {}, [*range(1, 11), *range(24, 40)]))


def resized(stays, faults, left_out):
    """The job borrows machine 4 at 20 s, and returns it at 120 s. `stays` are worker 3's."""
    evidence = record(faults, left_out)
    evidence.away_s, evidence.adoptions = 5.0, {}
    ends = [first for first, _ in stays[1:]] + [STEPS]
    runs = [(3, machine, range(first, end)) for (first, machine), end in zip(stays, ends, strict=True)]
    for copy, (worker, machine, steps) in enumerate([*runs, *((k, k, range(STEPS)) for k in range(3))]):
        name = f"workers/{machine}/{copy}/runs/1-ab/adopted/{worker}.log"
        evidence.adoptions[name] = [Adoption(step, b"", b"", step == steps[0]) for step in steps]
    evidence.adoptions["workers/3/9/runs/1-ab/adopted/4.log"] = [
        Adoption(step, b"", b"", not step) for step in range(STEPS)
    ]
    evidence.answers["client"] = [
        Answer(at, at + 0.1, "running", machines=list(range(4 + (20 < at <= 120)))) for at in range(STEPS)
    ]
    return evidence


@pytest.mark.parametrize("back_s", [3, 14])
@pytest.mark.parametrize("stand_in", [0, 3], ids=["on another machine", "on its old one"])
def test_a_worker_that_has_moved_to_a_borrowed_machine_is_at_home_there(stand_in, back_s):
    stays = [(0, 3), (30, 4), (55, stand_in), (60 + back_s, 4), (130, 3)]
    evidence = resized(stays, [Fault(50.5, 60.5, "cut")], {3: range(51, 56)})
    assert said(evidence).endswith(f"; back {back_s + 0.5} s after its end")
    assert any(live(evidence)) == (back_s > 10)


@pytest.mark.parametrize("back_s", [3, 14])
def test_it_is_at_home_on_its_old_machine_once_the_borrowed_one_is_given_back(back_s):
    stays = [(0, 3), (30, 4), (130, 3), (155, 0), (160 + back_s, 3)]
    evidence = resized(stays, [Fault(150.5, 160.5, "cut")], {3: range(151, 156)})
    assert said(evidence).endswith(f"; back {back_s + 0.5} s after its end")
    assert any(live(evidence)) == (back_s > 10)


def test_a_planned_move_during_another_machines_fault_is_no_absence():
    evidence = resized([(0, 3), (30, 4), (130, 3)], [Fault(27.5, 29.5, "cut")], {1: range(28, 32)})
    evidence.away_s = 60.0
    assert said(evidence).endswith("; back 2.5 s after its end") and not any(live(evidence))


def test_a_machine_that_the_job_keeps_and_that_never_returns_is_not_replaced_by_a_change():
    evidence = resized([(0, 3), (30, 4), (55, 0)], [Fault(50.5, 60.5, "cut")], {3: range(51, 56)})
    assert "still away 59.5 s" in said(evidence) or "back 60.5 s" in said(evidence)


@pytest.mark.parametrize(("at", "disabling"), [(50, False), (150, True)])
def test_what_disables_a_job_follows_its_width(at, disabling):
    evidence = resized([(0, 3)], [], {})
    assert as_it_strikes(evidence, Fault(at, at + 5, "cut", machines=[0, 1])).disabling
    evidence.answers["client"][121:] = [Answer(121, 122, "running", machines=[0, 1, 2])]
    assert as_it_strikes(evidence, Fault(at, at + 5, "cut", machines=[0])).disabling == disabling


@pytest.mark.parametrize(("steps", "is_broken"), [(range(50, 60), False), (range(50, 63), True)])
def test_without_a_fault_no_worker_is_left_out_for_long(steps, is_broken):
    assert any(live(record([], {3: steps}))) == is_broken


@pytest.mark.parametrize("back_s", [3, 14])
def test_a_worker_that_began_elsewhere_during_a_fault_has_its_home_all_the_same(back_s):
    faults = [Fault(-5, 0.5, "pause"), Fault(10.5, 12.5, "cut")]
    evidence = resized([(0, 0), (3, 3), (11, 0), (12 + back_s, 3)], faults, {})
    evidence.answers["client"] = [Answer(0, 0.1, "starting", machines=[0, 1, 2, 3])]
    evidence.recall = replace(evidence.recall, started=0.1)
    assert said(evidence).endswith(f"; back {back_s + 0.5} s after its end")
