"""A keeper says what keeps it from its work, also if every keeper answers."""

import contextlib
import os
import signal

import pytest

from tests.ledger.rig import Rig, Writer, eventually
from turncoat.ledger.replication.health import problems_now
from turncoat.system.files import PARTIAL_SUFFIX


@pytest.mark.cluster
def test_a_keeper_logs_when_etcd_loses_its_quorum_and_gets_it_back(tmp_path, capfd):
    def has_logged(words):
        logged.append(capfd.readouterr().err)
        return words in "".join(logged)

    with contextlib.closing(Rig(tmp_path, keepers=1)) as rig:
        rig.start()
        rig.ready()
        logged = []
        os.kill(pid := rig.etcd_pid(0), signal.SIGSTOP)
        eventually(lambda: has_logged("etcd has no quorum"))
        logged = []
        os.kill(pid, signal.SIGCONT)
        eventually(lambda: has_logged("etcd answers again"))


@pytest.mark.cluster
def test_a_keeper_that_cannot_follow_the_runs_says_why_and_is_not_ready(tmp_path):
    with contextlib.closing(Rig(tmp_path, keepers=1)) as rig:
        rig.start()
        writer = Writer(rig.cluster)
        writer.write(1)
        (obstacle := rig.disk(0) / f"store/run{PARTIAL_SUFFIX}").touch()  # of the folder's removal
        writer.ledger.delete()
        eventually(lambda: "cannot follow the runs: Not a directory" in problems_now(rig.cluster)[0])
        obstacle.unlink()
        eventually(lambda: not problems_now(rig.cluster)[0] and not (rig.disk(0) / "store/run").exists())
