"""A machine is named for the part that is slow."""

import itertools
from collections import namedtuple
from unittest.mock import Mock

import pytest

from tests.protocol.judging import Judging
from tests.test_known_issues import holds, known
from turncoat.host.health import gauges
from turncoat.protocol.lead import Lead, Slow
from turncoat.protocol.messages import Vitals
from turncoat.protocol.timing import Timing
from turncoat.protocol.vitals import Monitor

Times = namedtuple("Times", "user steal")
LATE = known("on few machines or with long steps, a slow machine's debt takes long to reach a change's cost")


def only(victim, **gauges):
    return lambda machine: gauges if machine == victim else {}


def test_a_machine_that_is_robbed_of_a_fifth_of_its_processor_is_not_named_for_its_link():
    judging = Judging(4)
    for _ in range(20):
        judging.report(only(2, still=0.2), transit=lambda *pair: 0.75 if 2 in pair else 0.1)
    assert judging.found == {(2, "processor")}


@pytest.mark.parametrize(("still", "awaited", "named"), [(0.3, 0.3, 1), (0.3, 0.05, 0), (0.1, 0.9, 0)])
def test_a_robbed_machine_whose_inputs_are_awaited_loses_its_workers(still, awaited, named):
    judging = Judging(16)
    for _ in range(12):
        judging.relief.on_awaited([2], awaited * Timing.vitals_s)
        judging.report(only(2, still=still))
    assert [(slow.machine, slow.taken) for slow in judging.relief.slow] == [(2, "workers")] * named


@pytest.mark.parametrize(
    ("still", "awaited", "reports", "named"),
    [(0.3, 0.05, 41, 0), (0.1, 0.9, 41, 0), (0.3, 0.3, 41, 1), pytest.param(0.3, 0.3, 12, 1, marks=LATE)],
)
def test_so_does_one_of_only_four_machines(still, awaited, reports, named):
    judging = Judging(4, step_s=0.19)
    for _ in range(reports):
        judging.relief.on_awaited([2], awaited * Timing.vitals_s)
        judging.report(only(2, still=still))
    holds([(slow.machine, slow.taken) for slow in judging.relief.slow] == [(2, "workers")] * named)


@pytest.mark.parametrize(("machines", "named"), [(3, 0), (16, 1)])
def test_a_machine_stays_if_its_work_would_cost_the_others_more_than_they_wait_for_it(machines, named):
    judging = Judging(machines)
    for _ in range(100):
        judging.report(only(2, still=0.5), {2: 0.3})
    assert judging.found == set([(2, "processor")] * named)


def test_two_slow_machines_do_not_hide_each_other():
    judging = Judging(8)
    for _ in range(8):
        judging.report(lambda machine: {"still": 0.6 * (machine in (2, 5))}, {2: 0.3, 5: 0.3})
    assert judging.relief.relieved() == {2, 5}


def test_theft_in_pauses_too_short_to_see_counts_as_time_in_which_the_host_did_not_run(monkeypatch, tmp_path):
    def cpu_times(percpu):
        count = next(reads)
        return [Times(0.8 * count, 0.2 * count)]

    def measure_once(name, measure):
        with pytest.raises(StopIteration):
            measure()

    reads = itertools.count()
    monkeypatch.setattr(gauges, "psutil", Mock(cpu_times=cpu_times, **{"cpu_percent.side_effect": [[50.0]]}))
    monkeypatch.setattr(gauges, "start_thread", measure_once)
    ports = Mock(take_segments=dict, gauges=gauges.Gauges(tmp_path).read, **{"now.return_value": 0.0})
    monitor, lead = Monitor(Timing(), ports, 1, [0, 1]), Lead(step=1, record_hash=b"", leader=0)
    for ports.now.return_value in 0.0, Timing.vitals_s:
        monitor.on_tick(Timing.tick_s, lead, lambda *_: False, is_member=True)
    assert ports.send.call_args.args[1].still == pytest.approx(0.2)


@pytest.mark.parametrize(
    ("step_s", "reports", "is_named"),
    [(2, 8, False), (2, 30, True), (10, 8, False), (10, 63, True), pytest.param(10, 30, True, marks=LATE)],
)
def test_a_host_of_a_large_model_may_stand_still_for_part_of_a_step(step_s, reports, is_named):
    judging = Judging(4, Timing.for_size(60_000_000), step_s=step_s)
    for _ in range(reports):
        judging.report(only(1, still=0.9), {1: 0.9})
    holds(bool(judging.relief.slow) == is_named)


def test_a_slow_sync_with_nothing_to_compare_names_no_disk():
    slow = [Slow(machine, "processor", "workers", "") for machine in (3, 4)]
    relief = Judging(5, known=slow).relief
    for report in range(8):
        relief.on_vitals(0, Vitals(Timing.vitals_s, 0.0, 0.5, 9.0), report * Timing.vitals_s, 0.2)
    assert list(relief.slow) == slow and not relief.suspicion(0)


@pytest.mark.parametrize(
    ("machines", "step_s", "reports", "gone"),
    [
        (8, 0.2, 10, ()),
        (8, 0.2, 10, (3,)),
        (5, 4.0, 55, ()),
        (5, 4.0, 55, (3,)),
        pytest.param(5, 4.0, 10, (), marks=LATE),
    ],
    ids=str,
)
def test_a_machine_is_not_blamed_for_the_time_of_workers_that_it_has_taken_over(
    machines, step_s, reports, gone
):
    judging, last = Judging(machines, gone=gone, step_s=step_s), machines - 1
    judging.relief.on_inputs(dict.fromkeys(judging.machines, 1.0) | {last: 2.0})
    for _ in range(reports):
        judging.relief.on_awaited([last], Timing.vitals_s / 2)
        judging.report(only(last, busy=1.0))
    holds(bool(judging.relief.slow) == (not gone))


def out_s(judging, gauges):
    """Until machine 2 is relieved, and then until it is back."""
    times = [judging.now]
    while not judging.relief.slow:
        judging.report(only(2, still=0.4, stolen=0.4, busy=0.7), {2: 0.4})
    times.append(judging.now)
    while judging.relief.slow and judging.now < times[1] + 200:
        judging.report(only(2, **gauges))
    return times[1] - times[0], judging.now - times[1]


def test_an_idle_machine_stays_out_while_it_is_denied_much_of_the_little_time_that_it_wants():
    assert out_s(Judging(16), {"still": 0.06, "stolen": 0.06, "busy": 0.1})[1] == 200
    assert out_s(Judging(16), {"still": 0.02, "stolen": 0.02, "busy": 0.1})[1] == Timing.probation_s


def test_a_try_of_a_machine_that_is_still_robbed_is_short_and_ever_rarer_also_under_the_next_leader():
    judging = Judging(16)
    (first_s, *tries_s), outs_s = zip(*(out_s(judging, {}) for _ in range(3)), strict=True)
    assert outs_s == (7.0, 28.0, 112.0) and 2 * max(tries_s) < first_s
    assert out_s(Judging(16, known=[Slow(2, "processor", "workers", "", doublings=2)]), {}) == (0.0, 28.0)
