"""No fault outlasts a finished job, if it would keep a worker from logging the last steps."""

import pytest

from tests.service.lasting import lasting_cluster
from tests.support import eventually
from turncoat.worker.adoptions import last_adopted


@pytest.mark.cluster
def test_the_workers_of_a_host_that_is_kept_down_or_paused_log_the_last_step(tmp_path):
    with lasting_cluster(tmp_path, "--machines", 3) as cluster:
        for action, target in (("kill", "host"), ("pause", "worker")):
            fault = f'action="{action}",target="{target}",machine=2,step=10,phase="apply",seconds=1000'
            [job] = cluster.admin.submit(cluster.spec, [f"fault=[{{{fault}}}]"], machines=3)
            view = cluster.admin.wait(job)
            assert view.state == "finished"
            eventually(lambda: not list(cluster.out.glob("machines/*/runs/*/adopted")))
            logs = cluster.out.glob(f"machines/*/logs/{view.run}/adopted/*.log")
            assert len({log.stem for log in logs if last_adopted(log) == 10}) == 6
