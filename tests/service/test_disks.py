"""What jobs need of a cluster's disks."""

from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from tests.service.lasting import ENDLESS, lasting_cluster
from tests.service.test_demand import cluster_of
from tests.service.test_outlook import JOB
from turncoat.queue.errors import BadRequest
from turncoat.queue.job import Health
from turncoat.queue.machine.bundle_builder import Checked
from turncoat.queue.policy.demand import Experience, capacity_of, demand_of, task_of
from turncoat.queue.policy.disks import Disks
from turncoat.queue.policy.fair import why_too_large
from turncoat.queue.policy.pool import MachinePool, Resources
from turncoat.spec.schema import DataSpec, Spec
from turncoat.training.stored import TRAINING_SET

POOL = cluster_of([8] * 16)
LARGE = Checked(Spec(workers=512, steps=20_000), 60_000_000, 0.05, False, None)
TOKENS = Checked(Spec(workers=16, steps=100, data=DataSpec(name="tokens")), 10**6, 0.01, False, 8, "", 10**10)


def healths(keepers_gb, others_gb):
    sound = Health(memory_bytes=1 << 37, memory_free_bytes=1 << 37, disk_bytes=10**12, listed=256)
    return {
        k: replace(sound, disk_free_bytes=(keepers_gb if k < 3 else others_gb) * 10**9) for k in range(16)
    }


def fit(job, healths, live=()):
    return Disks(POOL, healths, live).fit(job, partial(demand_of, job.spec, job.size, job.gradient_s, POOL))


def task(demand, bundle=None):
    job = replace(
        JOB, phase="queued", started=None, step=0, need=demand.need, width=demand.width, bundle=bundle
    )
    return task_of(job, None, 16, Experience({}, 0, {}))


def test_the_largest_job_gets_enough_machines_to_start_on_disks_of_23_gb():
    demand = fit(LARGE, small := healths(23, 23))
    assert demand.width >= 12 and not why_too_large(task(demand), capacity_of(POOL, small, [], []))


@pytest.mark.parametrize(
    ("free_gb", "figures"),
    [((15, 100), r"2\d\.\d GB of disk on each keeper .* 14\.5 GB"), ((30, 9), r"on each machine .* 8\.5 GB")],
)
def test_a_job_that_would_wait_for_ever_is_refused_with_the_figures(free_gb, figures):
    with pytest.raises(BadRequest, match=figures):
        fit(LARGE, healths(*free_gb))


def test_it_waits_instead_while_disks_are_full_or_a_job_under_way_may_give_room_back():
    running = replace(JOB, started=1.0, need=Resources(1, 1, 3 * 10e9))
    for tight, live in ((healths(0, 100), []), (healths(15, 100), [running])):
        reason = why_too_large(task(fit(LARGE, tight, live)), capacity_of(POOL, tight, [], []))
        assert "needs more disk" in reason and "GB on each keeper" in reason


def test_tokens_count_once_on_every_machine_and_no_more_on_keepers_that_have_them():
    with pytest.raises(BadRequest, match=r"needs 10\.\d GB of disk on each machine"):
        fit(TOKENS, healths(100, 10))
    demand = fit(TOKENS, healths(12, 12))
    capacity = capacity_of(POOL, healths(2, 12) | {k: healths(2, 5)[k] for k in range(3, 8)}, [], [])
    assert "on each keeper" in why_too_large(task(demand), capacity)
    placed = MachinePool(capacity).place(task(demand, "prepared"), dict.fromkeys(range(16), 1.0))
    assert placed.machines == tuple(range(8, 16))


def test_a_sweep_is_told_what_it_leaves_and_whether_that_fits():
    demands = [fit(LARGE, healths(100, 100))] * 30
    notes = [Disks(POOL, healths(gb, 100), []).note_on([LARGE] * 30, demands) for gb in (900, 100)]
    assert "leave about 146.7 GB" in notes[0] and ["will wait" in note for note in notes] == [False, True]


@pytest.mark.cluster
def test_a_host_reads_its_nodes_own_tokens(tmp_path):
    with lasting_cluster(tmp_path, "--machines", 1) as cluster:
        np.random.default_rng(0).integers(9, size=4000, dtype="u2").tofile(cluster.spec.with_name("t.bin"))
        cluster.spec.with_name("own.py").write_text("def defend(rows): return rows.mean(0)")
        sets = [
            ENDLESS,
            "data={name='tokens',path='t.bin',context=4}",
            "model={name='transformer',width=8,layers=1,heads=1}",
        ]
        for more in ([], ["defense={file='own.py'}"]):
            [job] = cluster.admin.submit(cluster.spec, sets + more)
            seen = cluster.await_job(job, lambda job: job.step > 2 or job.ended)
            assert not seen.ended, seen.reason
            [hosts] = cluster.out.glob(f"machines/0/runs/{job}-*/bundle/{TRAINING_SET}")
            [nodes] = cluster.out.glob(f"machines/0/*/live/{job}-*/bundle/{TRAINING_SET}")
            assert hosts.samefile(nodes) and nodes.stat().st_size and hosts.is_symlink() == bool(more)
            cluster.admin.cancel(job)
