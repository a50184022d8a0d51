"""A scripted fault strikes a worker once in a step, on whichever machines that step is tried."""

import contextlib
import subprocess
import sys
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from tests.ledger.rig import Rig
from turncoat.faults.script import Faults, read_strikes
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.etcd import Etcd
from turncoat.spec import spec_from_dict


@pytest.mark.cluster
def test_a_worker_that_has_moved_is_not_struck_again(tmp_path, monkeypatch):
    fault = {"action": "pause", "target": "worker", "count": 4, "step": 2, "every": 1, "seconds": 1}
    spec = spec_from_dict({"workers": 4, "steps": 9, "fault": [fault]}, tmp_path)
    with contextlib.closing(Rig(tmp_path, keepers=1)) as rig, contextlib.ExitStack() as stack:
        rig.start()
        rig.ready()
        victim = stack.enter_context(
            subprocess.Popen([sys.executable, "-c", "input()"], stdin=subprocess.PIPE)
        )
        stack.callback(victim.kill)

        def struck(host, step, workers):
            (folder := tmp_path / f"{host} {step}").mkdir()
            roles = SimpleNamespace(pids=dict.fromkeys(workers, victim.pid), owners=[], auditors=[])
            Faults(spec, 0, folder, folder, rig.cluster, "run").at(step, "send", lambda: roles)
            return [worker for strike in read_strikes(folder) for worker in strike.workers]

        assert struck("first", 2, [0, 1]) == [0, 1]
        assert struck("second", 2, [0, 1, 2, 3]) == [2, 3]
        assert struck("third", 2, [1]) == []
        assert struck("second", 3, [0, 1, 2, 3]) == [0, 1, 2, 3]
        monkeypatch.setattr(Etcd, "read", Mock(side_effect=Unavailable("no quorum")))
        assert struck("second", 4, [0]) == [0]
