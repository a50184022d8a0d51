"""A machine is named for the part that is slow."""

import itertools
from collections import namedtuple
from unittest.mock import Mock

import pytest

from turncoat.host.health import gauges
from turncoat.protocol.lead import Lead, Slow
from turncoat.protocol.messages import Vitals
from turncoat.protocol.ports import Setting
from turncoat.protocol.relief import Relief
from turncoat.protocol.timing import Timing
from turncoat.protocol.vitals import Monitor
from turncoat.spec.schema import Spec

Times = namedtuple("Times", "user steal")


def test_a_machine_that_is_robbed_of_a_fifth_of_its_processor_is_not_named_for_its_link():
    relief = Relief(Setting(Spec(workers=16, steps=10), 16, [1] * 4, [0, 1, 2]), Timing(), [], 0.0)
    well = Vitals(Timing.vitals_s, 0.0, 0.008, 0.012, 0.03, 0.5, 0.001)
    robbed = Vitals(Timing.vitals_s, 0.2, 0.06, 0.08, 0.12, 0.5, 0.001)
    for report in range(30):
        step_s = 0.19 if report < 10 else 0.28
        for machine in range(4):
            vitals = robbed if machine == 2 and report >= 10 else well
            relief.on_vitals(machine, vitals, report * Timing.vitals_s, step_s, step_s)
    assert [(slow.machine, slow.part) for slow in relief.slow] == [(2, "processor")]


@pytest.mark.parametrize(("still", "input_s", "named"), [(0.3, 0.028, 1), (0.3, 0.015, 0), (0.1, 0.028, 0)])
def test_a_robbed_machine_whose_inputs_are_slower_loses_its_workers(still, input_s, named):
    relief = Relief(Setting(Spec(workers=16, steps=10), 16, [1] * 4, [0, 1, 2]), Timing(), [], 0.0)
    for report in range(12):
        relief.on_inputs({0: 0.011, 1: 0.012, 2: input_s, 3: 0.011})
        for machine in range(4):
            vitals = Vitals(Timing.vitals_s, still if machine == 2 else 0.03, 0.004, 0.006, 0, 0.4, 0.001)
            relief.on_vitals(machine, vitals, report * Timing.vitals_s, 0.19, 0.19)
    assert [(slow.machine, slow.taken) for slow in relief.slow] == [(2, "workers")] * named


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


@pytest.mark.parametrize(("reports", "is_named"), [(8, False), (30, True)])
def test_a_host_of_a_large_model_may_stand_still_for_part_of_a_step(reports, is_named):
    setting = Setting(Spec(workers=16, steps=10), 16, [1] * 4, [0, 1, 2])
    relief = Relief(setting, Timing.for_size(60_000_000), [], 0.0)
    for report, machine in itertools.product(range(2 + reports), range(4)):
        vitals = Vitals(Timing.vitals_s, 0.9 * (machine == 1 and report >= 2), 0.002, 0.002, 0.0, 0.9, 0.001)
        relief.on_vitals(machine, vitals, report * Timing.vitals_s, 10.0, 10.0)
    assert bool(relief.slow) == is_named


def test_a_slow_sync_with_nothing_to_compare_names_no_disk():
    known = [Slow(machine, "processor", "workers", "") for machine in (3, 4)]
    relief = Relief(Setting(Spec(workers=16, steps=10), 16, [1] * 5, [0, 1, 2]), Timing(), known, 0.0)
    relief.on_vitals(0, Vitals(Timing.vitals_s, 0.0, 0.008, 0.012, 0.03, 0.5, 9.0), 0.0, 0.2, 0.2)
    assert list(relief.slow) == known and not relief.suspicion(0)


@pytest.mark.parametrize("burden", [1.0, 2.0])
def test_a_machine_is_not_blamed_for_the_time_of_workers_that_it_has_taken_over(burden):
    relief = Relief(Setting(Spec(workers=16, steps=10), 16, [1] * 5, [0, 1, 2]), Timing(), [], 0.0)
    relief.burdens = {4: burden}
    relief.on_inputs({0: 1.0, 1: 1.0, 2: 1.0, 3: 1.0, 4: 2.0})
    for report, machine in itertools.product(range(10), range(5)):
        vitals = Vitals(Timing.vitals_s, 0.0, 0.002, 0.002, 0.0, 1.0 if machine == 4 else 0.5, 0.001)
        relief.on_vitals(machine, vitals, report * Timing.vitals_s, 4.0, 4.0)
    assert bool(relief.slow) == (burden == 1)
