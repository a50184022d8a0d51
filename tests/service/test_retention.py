"""How long ended jobs are kept is a setting that the cluster stores."""

import pytest

from tests.service.lasting import lasting_cluster
from tests.service.test_job_files import ended_job
from tests.support import eventually
from turncoat.ledger.cluster import load_cluster, write_local_cluster
from turncoat.ledger.etcd import Etcd
from turncoat.queue.job import KEEP_DAYS, Health
from turncoat.queue.scheduling import retention
from turncoat.queue.scheduling.retention import Retention
from turncoat.queue.table import QueueTable


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    with lasting_cluster(tmp_path_factory.mktemp("retention"), "--machines", 1, "--keep-days", 1000) as up:
        yield up


@pytest.fixture
def store(running):
    return Etcd(load_cluster(running.out / "cluster.toml"))


@pytest.mark.cluster
def test_a_plain_up_keeps_the_setting_and_a_flag_changes_it_while_up(running, store, monkeypatch):
    monkeypatch.setattr(retention, "DELETE_EVERY_S", 0)
    table = QueueTable(store)
    for age_days in (500, 1001):
        table.submit("ann", str(age_days), lambda first, age_days=age_days: [ended_job(first, age_days)])
    running.on("down")
    running.on("up")
    assert [machine.keep_days for machine in running.admin.machines()] == [1000]
    scheduler = Retention(load_cluster(running.out / "cluster.toml"), store, 0, None)

    def left():
        table.refresh()
        scheduler.tick(table)
        return [job.id for job in running.admin.queue()]

    eventually(lambda: "2" not in left())
    assert left() == ["1"]
    running.on("up", "--keep-days", 30)
    eventually(lambda: not left())
    assert "Invalid value for '--keep-days'" in running.on("up", "--keep-days", "nan", code=2)


@pytest.mark.cluster
def test_the_longest_counts_whether_or_not_its_keeper_is_up(store, tmp_path):
    three = load_cluster(write_local_cluster(tmp_path, 3))

    def start(machine, days=None, healths=None):
        node = Retention(three, store, machine, days)
        node.announce(healths or {})
        return node.days

    store.delete(retention.KEY)
    assert [start(0), start(2, 1000), start(0), start(1, 30), start(2)] == [KEEP_DAYS] + [1000] * 4
    assert [start(2, 30), start(0, 30)] == [KEEP_DAYS, 30]

    store.delete(retention.KEY)  # as 0.3.3 leaves it, with the setting only in the last reports
    assert start(0, healths={0: Health(keep_days=400), 2: Health(keep_days=1000)}) == 1000
    assert start(1, healths={0: Health(keep_days=5), 2: Health(keep_days=5)}) == 1000


@pytest.mark.cluster
def test_a_removed_machines_value_counts_until_every_keeper_is_told_a_new_one(store, tmp_path):
    four = load_cluster(write_local_cluster(tmp_path, 4))

    def start(machine, days):
        node = Retention(four, store, machine, days)
        node.announce({})
        return node.days

    store.delete(retention.KEY)
    assert [start(machine, days) for machine, days in enumerate([30, 30, 30, 1000])][-2:] == [30, 1000]
    four.removed.append(3)
    assert [start(keeper, 30) for keeper in range(3)] == [1000] * 3
    assert [start(keeper, 60) for keeper in range(3)] == [1000, 1000, 60]
