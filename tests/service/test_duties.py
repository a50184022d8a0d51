"""A node whose duty keeps failing says so, and goes on with the others."""

from unittest.mock import Mock

from turncoat.launch.machine import Machine
from turncoat.ledger.cluster import load_cluster, write_local_cluster
from turncoat.queue import failures
from turncoat.server.daemon import NodeDaemon


def test_a_schedulers_lasting_error_is_its_machines_problem_and_hosts_are_still_tended(tmp_path, monkeypatch):
    cluster = load_cluster(write_local_cluster(tmp_path, 1))
    with Machine(cluster.path, 0, tmp_path / "disk", keeper=False) as machine:
        daemon = NodeDaemon(cluster, machine, None, None)
    daemon._has_read.set()
    daemon._table.refresh, daemon._hosts.tick = Mock(), Mock()
    daemon._scheduler.tick = Mock(side_effect=[KeyError("a bug"), None])
    daemon._follow_queue()
    assert daemon._hosts.tick.called and "a bug" not in daemon._health([]).problem
    monkeypatch.setattr(failures, "LASTING_S", -1)
    assert "on machine 0, scheduling keeps failing ('a bug')" in daemon._health([]).problem
    daemon._follow_queue()
    assert "a bug" not in daemon._health([]).problem
