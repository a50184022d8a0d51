"""A scripted fault that follows a role is claimed once, also when etcd is slow to answer."""

import signal
import threading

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
