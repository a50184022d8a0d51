"""Keepers go from three to five and back under a job."""

from contextlib import closing

import pytest

from tests.service.lasting import ENDLESS, lasting_cluster
from tests.support import eventually
from turncoat import Run
from turncoat.ledger.cluster import load_cluster, write_local_cluster
from turncoat.ledger.errors import ClusterError, Unavailable
from turncoat.ledger.etcd import Etcd
from turncoat.ledger.replication.health import problem_of, survey
from turncoat.queue.keeper_change import set_keepers
from turncoat.results.files import read_steps

SLOWLY = """
import time

def defend(rows):
    time.sleep(0.2)
    return rows.mean(0)
"""


@pytest.mark.parametrize("wanted", [[0, 1, 2], [0, 1, 2, 3], [0, 1, 3, 4, 5], [0, 1, 2, 3, 6], [0]])
def test_one_set_of_keepers_must_hold_the_other(tmp_path, wanted):
    before = (file := write_local_cluster(tmp_path, 6)).read_bytes()
    with pytest.raises(ClusterError, match=r"two more|must be in"):
        set_keepers(load_cluster(file), wanted)
    assert file.read_bytes() == before


@pytest.mark.cluster
def test_a_job_goes_on_through_five_keepers_to_three_others(tmp_path):
    def is_taken(keepers):
        try:
            set_keepers(load_cluster(file), keepers)
        except ClusterError as error:
            assert "not all are ready" in str(error)
            return False
        except Unavailable:
            return False
        return True

    def are(keepers):
        reports = survey(load_cluster(file))
        seen = {k for k, it in reports.items() if it.keepers == keepers and not problem_of(it, True)}
        return seen == set(keepers)

    def change_to(keepers):
        eventually(lambda: is_taken(keepers))
        eventually(lambda: are(keepers))
        step = lab.admin.job(job).step
        lab.await_job(job, lambda view: view.step > step + 2)

    with lasting_cluster(tmp_path, "--machines", "5") as lab:
        lab.spec.with_name("slowly.py").write_text(SLOWLY)
        file, sets = lab.out / "cluster.toml", [ENDLESS, "workers=4", "defense={file='slowly.py'}"]
        [job] = lab.admin.submit(lab.spec, sets, machines=2)
        lab.await_job(job, lambda view: view.step)
        change_to([0, 1, 2, 3, 4])
        change_to([2, 3, 4])
        with closing(Etcd(load_cluster(file))) as store:
            eventually(
                lambda: sorted(it.name for it in store.members()) == [f"keeper-{k}" for k in (2, 3, 4)]
            )
        eventually(lambda: not (lab.out / "machines/0/keeper/identity").exists())
        lab.admin.cancel(job)
        last = read_steps(fetched := lab.admin.fetch(job, tmp_path / "out"))[-1]
        assert Run(fetched).verify([1, last.step])
        lab.admin.delete(job)  # the first scheduler was one of the first keepers
        eventually(lambda: not list(lab.out.glob("machines/*/node/live/*")))
