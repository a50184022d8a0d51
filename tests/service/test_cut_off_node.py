"""A client does not take the word of a node that is cut off for the state of the cluster."""

import io

import msgspec
import pytest

from tests.service.test_scheduler import table_of
from turncoat import Client
from turncoat.client.connection import Connection
from turncoat.ledger.cluster import load_cluster, write_local_cluster
from turncoat.queue.policy.outlook import view_machines

CUT_OFF = 3


@pytest.mark.parametrize(
    ("quorums", "believed"),
    [
        ({0: True, 1: True, 2: True}, 0),
        ({1: True, 2: True}, 1),
        ({0: False, 1: True, 2: True}, 1),
        ({0: False}, CUT_OFF),
        ({}, CUT_OFF),
    ],
)
def test_machines_are_listed_by_a_node_with_a_quorum_if_there_is_one(
    tmp_path, monkeypatch, quorums, believed
):
    """Keepers that `quorums` lacks are down. Each node gives its own number as every machine's problem."""

    def answer(_, url, method, path, read, *rest):
        asked.append(node := [each.url for each in views].index(url))
        if node not in (*quorums, CUT_OFF):
            raise ConnectionRefusedError
        machines = [msgspec.structs.replace(each, problem=str(node)) for each in views]
        return read(
            io.BytesIO(msgspec.json.encode({"machines": machines, "quorum": bool(quorums.get(node))}))
        )

    views, asked = view_machines(load_cluster(write_local_cluster(tmp_path, 4)), table_of([])), []
    monkeypatch.setattr(Connection, "_try", answer)
    client = Client(views[CUT_OFF].url, "a token")
    assert {each.problem for each in client.machines()} == {str(believed)}
    asked.clear()
    client.machines()
    assert asked[0] == believed and (believed == CUT_OFF or len(asked) == 1)
