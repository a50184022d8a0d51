"""Which machine loses its workers when their inputs are late, and which does not."""

import math

import pytest

from tests.protocol.judging import Judging
from turncoat.protocol.timing import Timing


def seals(judging, *times_s):
    for took_s in times_s:
        judging.relief.on_inputs({machine: took_s if machine == 3 else 0.02 for machine in judging.machines})


@pytest.mark.parametrize("syncs_s", [(0.4,), (0.4, 0.4, 0.01), (0.4, 0.01)], ids=str)
@pytest.mark.parametrize(("first_s", "taken"), [(math.inf, "workers"), (0.02, "nothing")])
def test_a_disk_that_stalls_in_spells_loses_its_workers_if_steps_lack_them(syncs_s, first_s, taken):
    """The steps do not wait for them, and each report's last seal finds them in time."""
    judging = Judging(4)
    for report in range(10):
        seals(judging, first_s, 0.02)
        sync_s = syncs_s[report % len(syncs_s)]
        judging.report(lambda machine, sync_s=sync_s: {"sync_s": sync_s} if machine == 3 else {})
    assert [(slow.machine, slow.part, slow.taken) for slow in judging.relief.slow] == [(3, "disk", taken)]


@pytest.mark.parametrize("every", [3, 1000])
@pytest.mark.parametrize("scale", [1.0, 7.5])
def test_a_disk_that_hung_is_back_after_its_probation_though_a_sync_is_slow_now_and_then(every, scale):
    judging = Judging(4, Timing(scale))
    while not judging.relief.relieved():
        judging.report(lambda machine: {"sync_s": 20.0} if machine == 3 else {})
    for report in range(1, round(Timing.probation_s / Timing.vitals_s) + 3):
        sync_s = 0.001 if report % every else 0.06
        judging.report(lambda machine, sync_s=sync_s: {"sync_s": sync_s} if machine == 3 else {})
    assert not judging.relief.slow


def test_silent_workers_on_a_sound_disk_get_nobody_named():
    judging = Judging(4)
    for _ in range(40):
        seals(judging, math.inf)
        judging.report()
    assert not judging.found


@pytest.mark.xfail(strict=True, reason="the gauge counts the time of the run's own workers")
def test_nor_do_attackers_who_keep_its_cores_busy():
    judging = Judging(4)
    for _ in range(40):
        seals(judging, 0.2)
        judging.report(lambda machine: {"busy": 0.97 if machine == 3 else 0.22}, stragglers={3: 0.8})
    assert not judging.found
