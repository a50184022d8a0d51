"""When a keeper fetches a step's inputs from the others, and when it leaves them to the hosts."""

import pytest

from tests.ledger.rig import GENESIS, make_step
from tests.ledger.test_precedence import Behind
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.files.items import Commit
from turncoat.ledger.keyspace import Setup
from turncoat.ledger.network.link_priority import Deference
from turncoat.ledger.replication import replica as module
from turncoat.ledger.replication.replica import Replica
from turncoat.protocol.statements import hash_of
from turncoat.spec.schema import StorageSpec

STORAGE = StorageSpec(inputs_every=1)
FILES, INPUTS = make_step(1, GENESIS, STORAGE)
FIRST, SECOND, THIRD = INPUTS


class Peers:
    def __init__(self):
        self.files = {item.hash: data for item, data in FILES.by_item().items()} | INPUTS
        self.fetched = []
        self.meanwhile = lambda: None

    def fetch(self, run, item):
        if item.hash not in self.files:
            raise Unavailable("no keeper has it")
        self.fetched += [item.hash] * (item.kind == "input")
        self.meanwhile()
        return memoryview(self.files[item.hash])

    def fetch_small(self, run, items):
        return {item: self.fetch(run, item) for item in items if item.hash in self.files}


@pytest.fixture
def peers():
    return Peers()


@pytest.fixture
def replica(tmp_path, peers, monkeypatch):
    monkeypatch.setattr(module, "QUIET_S", 3600)
    return Replica("run", tmp_path, Setup(GENESIS, STORAGE), None, peers, Deference(tmp_path))


def test_it_fetches_only_once_the_hosts_have_gone_quiet(replica, peers, monkeypatch):
    replica.put_inputs(1, {FIRST: INPUTS[FIRST]})
    assert (replica.lacking(1, list(INPUTS), wait=True), peers.fetched) == ([SECOND, THIRD], [])
    monkeypatch.setattr(module, "QUIET_S", 0)
    while replica.lacking(1, list(INPUTS), wait=True):
        pass
    assert peers.fetched == [SECOND, THIRD]


def test_what_arrives_during_a_fetch_is_not_fetched(replica, peers):
    peers.meanwhile = lambda: replica.put_inputs(1, {THIRD: INPUTS[THIRD]})
    replica.put_step(FILES)
    assert peers.fetched == [FIRST, SECOND]


def test_a_fetch_that_fails_keeps_what_it_got(replica, peers):
    del peers.files[THIRD]
    with pytest.raises(Unavailable, match="not every input"):
        replica.put_step(FILES)
    assert replica.lacking(1, list(INPUTS), wait=False) == [THIRD]


def test_a_keeper_that_the_commit_did_not_wait_for_leaves_the_inputs_to_the_hosts_too(replica, peers):
    replica.put_inputs(1, {FIRST: INPUTS[FIRST]})
    replica.store.log([Commit(hash_of(FILES.record), 0.0)])
    replica.secure()
    assert (replica.fill(), replica.is_complete, peers.fetched) == (False, False, [])
    assert (replica.fill(patient=False), replica.is_complete, peers.fetched) == (False, True, [SECOND, THIRD])


def test_a_history_of_small_files_takes_two_calls_for_a_batch_of_steps(tmp_path):
    behind, calls = Behind(tmp_path, 3 * module.BATCH_STEPS), []
    behind.replica.secure()
    behind.fetch = None
    behind.fetch_small = lambda run, items: (
        calls.append(items) or {item: behind.files[item] for item in items}
    )
    while behind.replica.fill():
        pass
    assert behind.replica.is_complete
    assert len(calls) == 2 * 3
