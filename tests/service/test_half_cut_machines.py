"""A machine reaches etcd and the other hosts, but not the keepers' stores or not their nodes."""

from unittest.mock import Mock

import pytest

from tests.service.test_scheduler import RUNNING, table_of
from turncoat.ledger.cluster import load_cluster, write_local_cluster
from turncoat.queue.machine.fitness import TRIES, Fitness
from turncoat.server.daemon import NodeDaemon


@pytest.fixture
def node(tmp_path):
    """Machine 3, which is no keeper and hosts a job. All of its links work at first."""
    cluster, node = load_cluster(write_local_cluster(tmp_path, 4)), NodeDaemon.__new__(NodeDaemon)
    fitness, table = Fitness(cluster, 3, tmp_path), table_of([RUNNING])
    fitness._reaches, fitness._answers = Mock(return_value=True), Mock(return_value=True)
    table.in_touch, table.heads[RUNNING.id] = True, Mock(**{"is_stalled.return_value": False})
    vars(node).update(_cluster=cluster, _index=3, _keeper=False, _is_in_crowd=False, _is_in_the_way=False)
    vars(node).update(_fitness=fitness, _table=table, _machine=Mock(), _job_files=Mock(stuck_at=0))
    node._hosts = Mock(hosted=lambda: [RUNNING.id], problems={})
    return node


def is_aside_after(node, tries):
    for _ in range(tries):
        node._try_links()
    node._mind_disk()
    return node._machine.set_hosts_aside.call_args.args[0]


@pytest.mark.parametrize("keepers_work", [True, False])
def test_without_the_stores_its_hosts_step_aside_from_a_stall_until_it_has_them_again(node, keepers_work):
    node._fitness._reaches.return_value, is_stalled = False, node._table.heads[RUNNING.id].is_stalled
    if not keepers_work:
        del node._table.healths[0], node._table.healths[1]
    assert not is_aside_after(node, TRIES + 1)
    is_stalled.return_value = True
    assert is_aside_after(node, 1) == keepers_work
    is_stalled.return_value = False
    assert is_aside_after(node, 1) == keepers_work
    node._fitness._reaches.return_value = True
    assert not is_aside_after(node, 1)


def test_without_the_nodes_it_cannot_host_from_when_it_lacks_files_until_it_has_them_again(node):
    node._fitness._answers.return_value = False
    assert not is_aside_after(node, TRIES) and not node._fitness.problem
    node._hosts.problems = {RUNNING.run: "no keeper has a file of the job just now"}
    assert not is_aside_after(node, TRIES) and "to get a job's files" in node._fitness.host_problem
    node._hosts.problems = {}  # its job has moved
    assert not is_aside_after(node, 1) and node._fitness.host_problem
    node._fitness._answers.return_value = True
    assert not is_aside_after(node, 1) and not node._fitness.problem
