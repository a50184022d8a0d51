"""What changes under nodes that run: a machine is added to their file, and a host's bundle rots."""

import pytest

from tests.host.test_rotting_bundle import spoil
from tests.service.lasting import ENDLESS, Lasting
from tests.service.test_folders import running_node
from tests.support import eventually
from turncoat import Run
from turncoat.ledger.cluster import read_machines, write_local_cluster, write_machines


@pytest.mark.cluster
def test_an_added_machine_gets_work_at_once_and_its_job_outlasts_a_rotten_bundle(tmp_path):
    cluster = Lasting(tmp_path)
    machines = read_machines(file := write_local_cluster(cluster.out, 2))
    write_machines(file, machines[:1])
    with running_node(cluster, tmp_path / "first"):
        write_machines(file, machines)
        with running_node(cluster, tmp_path / "second", "--machine", "1"):
            eventually(lambda: [machine.up for machine in cluster.admin.machines()] == [True, True])
            [job] = cluster.admin.submit(cluster.spec, [ENDLESS], machines=2)
            assert cluster.await_job(job, lambda job: job.step > 3).machines == [0, 1]
            spoil(next(tmp_path.glob("second/runs/*/bundle/arrays/train_x.npy")))
            step = cluster.admin.job(job).step + 20
            assert not cluster.await_job(job, lambda job: job.step > step or job.over).over
            assert Run(cluster.admin.fetch(job, tmp_path / "out")).verify([step])
