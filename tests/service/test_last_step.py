"""Workers log a finished job's last step, though their machine is busy."""

import subprocess
import sys
from types import SimpleNamespace

import pytest

from tests.service.lasting import lasting_cluster
from tests.support import eventually
from turncoat.host import daemon
from turncoat.protocol.timing import Timing
from turncoat.worker.adoptions import ADOPTED_FOLDER, last_adopted

BUSY_WORKER = """
import sys, time, pathlib
from turncoat.worker.adoptions import Adoption, AdoptionLog
while time.process_time() < 1.5:
    pass
AdoptionLog(pathlib.Path(sys.argv[1])).join(Adoption(7, b"", b"", True))
"""


def test_a_host_waits_for_a_worker_that_is_still_at_work(tmp_path, monkeypatch):
    monkeypatch.setattr(daemon, "FAREWELL_S", 0.3)
    (log := tmp_path / ADOPTED_FOLDER / "0.log").parent.mkdir()
    with subprocess.Popen([sys.executable, "-c", BUSY_WORKER, log]) as worker:
        host, logged = object.__new__(daemon.HostDaemon), []
        host._steps, host._config = 7, SimpleNamespace(folder=tmp_path)
        host._exit = lambda code: logged.append(last_adopted(log))
        host._node = SimpleNamespace(
            agent=SimpleNamespace(host=SimpleNamespace(step=7)),
            host_workers=SimpleNamespace(pids={0: worker.pid}, listeners=[0], tell_everyone=dict),
            inputs=SimpleNamespace(discard_saved=list),
            copies=SimpleNamespace(discard=list),
            timing=Timing(),
            untold=SimpleNamespace(tell_the_rest=list),
        )
        host._end()
    assert logged == [7]


@pytest.mark.cluster
def test_a_node_waits_for_a_host_that_is_held_up_at_the_end(tmp_path):
    fault = 'fault=[{action="pause",target="host",machine=3,step=10,phase="apply",seconds=12}]'
    with lasting_cluster(tmp_path) as cluster:
        [job] = cluster.admin.submit(cluster.spec, [fault], machines=4)
        assert cluster.admin.wait(job).state == "finished"
        eventually(lambda: not list(cluster.out.glob("machines/*/runs/*")))
    assert [last_adopted(log) for log in cluster.out.rglob("adopted/*.log")] == [10] * 6
