"""A scripted fault that follows a role is claimed once, also when etcd is slow to answer."""

import signal
import threading
from unittest.mock import Mock

import pytest

from turncoat.faults.script import Faults
from turncoat.spec import spec_from_dict

PAUSE_S = 1.5


@pytest.mark.cluster
def test_a_claim_outlasts_a_pause_of_etcd_and_is_won_once(rig, tmp_path):
    spec = spec_from_dict({"workers": 4, "steps": 9}, tmp_path)
    first, second = (Faults(spec, machine, tmp_path, tmp_path, rig.cluster, "run") for machine in (0, 1))

    def signal_all(number):
        for keeper in rig.cluster.keepers:
            rig.signal(keeper, number)

    signal_all(signal.SIGSTOP)
    threading.Timer(PAUSE_S, signal_all, [signal.SIGCONT]).start()
    assert first._claim(3, ["0"]) == ["0"]
    assert [second._claim(3, ["0"]), first._claim(3, ["0"]), second._claim(2, ["0"])] == [[]] * 3
    assert second._claim(4, ["0"]) == ["0"] and second._claim(3, ["1"]) == ["1"]


@pytest.mark.cluster
@pytest.mark.parametrize("rig", [1], indirect=True)
def test_a_jobs_fault_strikes_its_own_second_machine_and_not_the_spare_as_well(rig, tmp_path):
    def strikes(machine, of_job):
        (folder := tmp_path / f"host-{machine}").mkdir()
        return bool(Faults(spec, machine, folder, folder, rig.cluster, "run", of_job)._aim(0, 5, Mock()))

    fault = {"action": "kill", "target": "host", "machine": 1, "step": 5}
    spec = spec_from_dict({"workers": 4, "steps": 9, "fault": [fault]}, tmp_path)
    assert [strikes(1, (1, 7)), strikes(7, (1, 7)), strikes(9, (1, 9))] == [False, True, False]
