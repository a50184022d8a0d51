"""Clusters on one computer never get each other's ports."""

import secrets
import socket
from types import SimpleNamespace

import pytest

from turncoat.ledger import cluster
from turncoat.ledger.cluster import LOCAL_PORTS, PORTS_PER_MACHINE, reserve_ports
from turncoat.ledger.errors import ClusterError

FIRST = LOCAL_PORTS.start - 2 * PORTS_PER_MACHINE
SECOND = FIRST + PORTS_PER_MACHINE


@pytest.fixture(autouse=True)
def address(monkeypatch):
    """A search has room for two machines, at an address and under claims that nothing else uses."""
    own = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}.{secrets.randbelow(256)}"
    monkeypatch.setattr(cluster, "LOOPBACK", own)
    monkeypatch.setattr(cluster, "port_claim", lambda port: f"{own} {port}")
    monkeypatch.setattr(cluster, "LOCAL_PORTS", range(FIRST, SECOND + 1, LOCAL_PORTS.step))
    monkeypatch.setattr(cluster, "TIME_WAIT_S", 0)
    return own


@pytest.mark.parametrize("used", [FIRST, SECOND - 1])
def test_no_port_of_a_running_machine_is_given_to_another(address, used):
    with socket.create_server((address, used)):
        assert reserve_ports(1) == [SECOND]
        with pytest.raises(ClusterError, match="not enough free ports"):
            reserve_ports(1)


def test_two_searches_at_once_get_different_ports(monkeypatch):
    def after_another_search(where, usual=socket.create_server):
        monkeypatch.setattr(socket, "create_server", usual)
        found.extend(port for port in where[1:] if cluster._reserve(port))
        return usual(where)

    found = []
    monkeypatch.setattr(socket, "create_server", after_another_search)
    assert reserve_ports(1) and not found


def test_a_search_waits_for_ports_that_come_free(address, monkeypatch):
    taken = socket.create_server((address, FIRST))
    monkeypatch.setattr(cluster, "TIME_WAIT_S", 60)
    monkeypatch.setattr(cluster, "time", SimpleNamespace(monotonic=lambda: 0, sleep=lambda _: taken.close()))
    assert reserve_ports(2) == [SECOND, FIRST]
