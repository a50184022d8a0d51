"""Every part goes by the keepers of the moment."""

import asyncio
import os
import random
import subprocess
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tests.command import COMMAND
from tests.service.test_outlook import JOB
from tests.support import eventually, spare_port
from tests.test_known_issues import holds, known
from turncoat.launch.sandboxes import MARKER_FILE
from turncoat.ledger import known_keepers
from turncoat.ledger.cluster import KeeperSet, Machine, load_cluster, write_local_cluster, write_machines
from turncoat.ledger.errors import ClusterError, NoQuorum
from turncoat.ledger.etcd import Etcd
from turncoat.ledger.gateway import Gateway
from turncoat.ledger.network.calls import Keepers
from turncoat.queue.job import FORMAT, KEEP_DAYS
from turncoat.queue.policy.demand import Experience, task_of
from turncoat.queue.policy.pool import Resources
from turncoat.queue.scheduling.retention import RetentionSetting
from turncoat.server import joining
from turncoat.server.http.last_grants import LastGrants

FIVE = [0, 1, 2, 3, 4]


@pytest.fixture
def cluster(tmp_path):
    return load_cluster(write_local_cluster(tmp_path, 5))


@pytest.mark.parametrize("leaving", [[], [0, 1]])
def test_clients_that_are_open_ask_the_new_keepers_and_any_that_may_still_vote(cluster, leaving):
    store, keepers = Etcd(cluster, 0), Keepers(cluster, 0)
    cluster.follow(KeeperSet([2, 3, 4], leaving=leaving, version=4))
    with pytest.raises(NoQuorum) as raised:
        store.get("any")
    assert [k for k in FIVE if f"keeper {k}" in str(raised.value)] == [*leaving, 2, 3, 4]
    assert keepers.order == [2, 3, 4, *leaving]


def test_a_machine_that_has_joined_asks_the_keepers_that_it_remembers(cluster, tmp_path, monkeypatch):
    (tmp_path / "node").mkdir()
    cluster.follow(KeeperSet([2, 3, 4], version=5))
    known_keepers.Memory(cluster, tmp_path / known_keepers.OF_NODE).keep()
    monkeypatch.setattr(joining, "join", lambda started, *_: started.keepers)
    where = f"127.0.0.1:{spare_port(cluster)}"
    assert joining.join_as(load_cluster(cluster.path), where, {}, tmp_path) == [2, 3, 4]


@pytest.mark.cluster
@pytest.mark.parametrize("role", ["joining", "leaving"])
def test_an_unfit_etcd_does_not_keep_a_node_from_hearing_how_a_change_has_ended(cluster, tmp_path, role):
    disk, programs, log = tmp_path / "disk", tmp_path / "bin", tmp_path / "node.log"
    (disk / "node").mkdir(parents=True)
    (disk / MARKER_FILE).touch()
    cluster.follow(KeeperSet([0, 1, 2], version=2, **{role: [3, 4]}))
    known_keepers.Memory(cluster, disk / known_keepers.OF_NODE).keep()
    programs.mkdir()
    (programs / "etcd").write_text("#!/bin/sh\necho etcd Version: 3.3.25\n")
    (programs / "etcd").chmod(0o755)
    command = [*COMMAND, "node", f"--cluster={cluster.path}", "--machine=4", f"--folder={disk}"]
    environment = os.environ | {"PATH": f"{programs}{os.pathsep}{os.environ['PATH']}"}
    with log.open("w") as file, subprocess.Popen(command, env=environment, stdout=file, stderr=file) as node:
        try:
            eventually(lambda: node.poll() is not None or "machine 4 serves" in log.read_text())
            assert node.poll() is None, log.read_text()
            eventually(lambda: "is etcd 3.3" in log.read_text())
        finally:
            node.kill()


def test_an_old_file_has_no_say_once_etcd_has_spoken(cluster):
    cluster.follow(KeeperSet([2, 3, 4], version=5))
    assert cluster.reread().keepers == [2, 3, 4]


def test_a_relay_finds_keepers_that_were_appended_since_it_started(cluster):
    gateway = Gateway(cluster, [5, 6])
    with pytest.raises(NoQuorum, match=r"lacks machine 5"):
        gateway.call("/version", b"", 1, True)
    added = [Machine(port=port, keeper=True) for port in (1100, 1200)]
    write_machines(cluster.path, [*cluster.machines, *added])
    assert cluster.current(6).port == 1200 and cluster.keepers == [0, 1, 2]


def test_a_machine_remembers_the_keepers_of_its_own_cluster_only(cluster, tmp_path):
    (tmp_path / "node").mkdir()
    cluster.follow(KeeperSet([2, 3, 4], version=5))
    known_keepers.Memory(cluster, tmp_path / known_keepers.OF_NODE).keep()
    for each, keepers in (cluster.path, [2, 3, 4]), (write_local_cluster(tmp_path / "other", 5), [0, 1, 2]):
        known_keepers.recall(started := load_cluster(each), tmp_path)
        assert started.keepers == keepers


def test_a_former_keeper_vouches_for_no_token_and_a_new_one_does(cluster, tmp_path):
    table = Mock(kept=SimpleNamespace(revision=7, grants={"hash": "grant"}))
    former, new = (LastGrants(Mock(cluster=cluster, index=k, table=table, folder=tmp_path)) for k in (0, 4))
    cluster.follow(KeeperSet([2, 3, 4], version=5))
    assert [asyncio.run(each.of_a_keeper()) for each in (former, new)] == [{}, {"hash": "grant"}]


@pytest.mark.parametrize(("stamp", "first_count"), [(5, 3), (0, 5)], ids=["stamped", "of an earlier release"])
def test_a_job_needs_as_much_on_each_keeper_as_before(stamp, first_count):
    job = replace(JOB, step=0, bundle=None, need=Resources(1, 1, 5e9, keepers=stamp))
    three = KeeperSet([0, 1, 2], first_count=first_count)
    assert task_of(job, None, 5, Experience({}, 0, {}), three).need.disk_bytes == pytest.approx(3e9)


@known("0.8.0 stored a sum over the keepers, and not their number")
def test_a_job_from_before_an_earlier_releases_change_needs_as_much_on_each_keeper_as_before():
    job = replace(JOB, step=0, bundle=None, need=Resources(1, 1, 5e9, bundle_bytes=5e6))
    three = KeeperSet([0, 1, 2], version=2)
    holds(task_of(job, None, 5, Experience({}, 0, {}), three).need.disk_bytes == pytest.approx(3e9))


def changed(setting, cluster, keepers):
    setting = setting.for_keepers(keepers, cluster)
    cluster.follow(KeeperSet(keepers))
    return setting


def test_no_change_of_keepers_changes_how_long_jobs_are_kept(cluster):
    draw = random.Random(0)
    setting = RetentionSetting(FORMAT, {})
    for turn in range(300):
        for machine in draw.sample(FIVE, draw.randrange(6)):
            setting = setting.after({machine: draw.choice([7, 30, 1000])}, cluster)
        days = setting.days(cluster)
        setting = changed(setting, cluster, sorted(draw.sample(FIVE, 3)) if turn % 2 else FIVE)
        assert setting.days(cluster) == days


def test_a_former_keepers_days_count_until_every_keeper_is_told_new_ones(cluster):
    cluster.follow(KeeperSet(FIVE))
    setting, seen = changed(RetentionSetting(FORMAT, {0: 7, 1: 7, 2: 7, 3: 90}), cluster, [0, 1, 2]), []
    for machine, days in (0, 7), (1, 7), (2, 7), (0, 8), (1, 8), (2, 8), (3, 90):
        seen.append((setting := setting.after({machine: days}, cluster)).days(cluster))
    assert seen == [KEEP_DAYS] * 5 + [8, 8]


@pytest.mark.parametrize("address", ["gpu_node1", "10.0.0.5:7400", "::1"])
def test_a_refused_address_is_told_what_one_looks_like(tmp_path, address):
    (file := tmp_path / "cluster.toml").write_text(f'[[machine]]\naddress = "{address}"\nkeeper = true\n')
    with pytest.raises(ClusterError, match="IPv4 address without a port, or a name of up to 253 letters"):
        load_cluster(file)
