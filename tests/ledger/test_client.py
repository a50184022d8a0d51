"""The rules of the commit point, against real keepers."""

import contextlib
import http.client
import ssl
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pytest

from tests.ledger.rig import GENESIS, STORAGE, Rig, Writer, eventually, make_step
from turncoat.ledger import etcd
from turncoat.ledger.client import INPUT_BATCH_BYTES, Ledger
from turncoat.ledger.errors import NoSuchRun, Unavailable
from turncoat.ledger.etcd import Etcd
from turncoat.ledger.files.items import Item
from turncoat.ledger.files.store_reader import StoreReader
from turncoat.ledger.keyspace import COMMITS_KEPT, ELECTIONS_KEPT, RunKeys, incarnation_key
from turncoat.ledger.network.messages import PURPOSE
from turncoat.ledger.network.packed_aggregate import pack_aggregate
from turncoat.ledger.network.wire import Channel
from turncoat.ledger.replication.identity import DiskOwner
from turncoat.protocol.lead import Status
from turncoat.protocol.statements import hash_of
from turncoat.spec.schema import StorageSpec

pytestmark = pytest.mark.cluster


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    with contextlib.closing(Rig(tmp_path_factory.mktemp("keepers"))) as rig:
        rig.start()
        rig.ready()
        yield rig


@pytest.fixture
def run(request):
    return request.node.name[:90]


@pytest.fixture
def writer(shared, run):
    with contextlib.closing(Writer(shared.cluster, run)) as writer:
        yield writer


def test_creating_twice_changes_nothing_and_another_run_cannot_take_the_id(writer):
    writer.write(2)
    writer.ledger.create(GENESIS, STORAGE)
    assert writer.ledger.read().step == 2
    with pytest.raises(ValueError, match="another run"):
        writer.ledger.create(hash_of(b"other"), STORAGE)


def test_of_hosts_that_saw_the_same_exactly_one_takes_over(shared, writer, run):
    seen = writer.ledger.read()
    with ThreadPoolExecutor(6) as pool:
        won = list(
            pool.map(lambda machine: Ledger(shared.cluster, run, machine).take_over(seen, machine), range(6))
        )
    lead = writer.ledger.read()
    assert sum(won) == 1
    assert (lead.epoch, lead.leader) == (seen.epoch + 1, won.index(True))


def test_the_newest_elections_are_kept(writer):
    writer.write(2)
    for machine in range(ELECTIONS_KEPT):
        assert writer.ledger.take_over(writer.ledger.read(), machine)
    kept = [(won.epoch, won.leader, won.step) for won in writer.ledger.elections()]
    assert kept == [(writer.epoch + 1 + machine, machine, 2) for machine in range(ELECTIONS_KEPT)]


def test_a_beat_or_a_commit_since_stops_a_take_over(writer):
    seen = writer.ledger.read()
    assert writer.ledger.beat(writer.epoch, Status("stalled", "why"))
    assert not writer.ledger.take_over(seen, 1)
    seen = writer.ledger.read()
    assert seen.status == Status("stalled", "why")
    writer.write(1)
    assert not writer.ledger.take_over(seen, 1)


def test_a_deposed_leader_can_do_nothing(writer):
    assert writer.ledger.take_over(writer.ledger.read(), 1)
    assert not writer.try_step()
    assert not writer.ledger.beat(writer.epoch, Status("running"))
    assert not writer.ledger.end(writer.epoch, Status("failed"))
    assert writer.ledger.read().step == 0


def test_one_record_wins_a_step_and_the_loser_is_removed(shared, writer, run):
    writer.write(3)
    loser = writer.files(4, variant=1)
    acks = {keeper: writer.put(keeper, 4, *loser) for keeper in range(3)}
    with pytest.raises(LookupError):
        writer.ledger.history().record(4)
    writer.write(2)
    assert not writer.ledger.commit(writer.epoch, 4, writer.chain[3], hash_of(loser[0].record), acks)
    for step in (4, 5):  # a repeat, as after a timeout, learns that it went through
        assert writer.ledger.commit(writer.epoch, step, writer.chain[step - 1], writer.chain[step], acks)
    writer.check(writer.ledger.history())
    pattern = f"machines/*/store/{run}/steps/*/*.{hash_of(loser[0].aggregate).hex()}"
    eventually(lambda: not list(shared.folder.glob(pattern)))


def test_a_commit_needs_a_majority_of_current_incarnations(writer):
    files, inputs = writer.files(1)
    acks = {keeper: writer.put(keeper, 1, files, inputs) for keeper in (0, 1)}
    with pytest.raises(ValueError, match="needs 2"):
        writer.ledger.commit(writer.epoch, 1, GENESIS, hash_of(files.record), {0: acks[0], 7: 1})
    assert not writer.ledger.commit(writer.epoch, 1, GENESIS, hash_of(files.record), {**acks, 1: acks[1] - 1})


def test_a_step_may_be_put_before_the_one_it_follows_commits(writer):
    first, _ = writer.files(1)
    second, _ = make_step(2, hash_of(first.record))
    with pytest.raises(Unavailable, match="lacks the record before"):
        writer.ledger.put_step(0, second)
    assert writer.ledger.put_step(0, first) == writer.ledger.put_step(0, second)


def test_wrong_bytes_and_missing_inputs_get_no_acknowledgement(writer):
    writer.write(14)
    files, inputs = writer.files(15)
    with pytest.raises(Unavailable, match="input of step 15"):
        writer.ledger.put_step(0, files)
    writer.ledger.put_inputs(1, 15, inputs)
    with pytest.raises(Unavailable, match="aggregate of step 15 does not match"):
        writer.ledger.put_step(1, files._replace(aggregate=b"other"))
    assert writer.ledger.put_step(0, files)  # it fetches the inputs from keeper 1


def test_only_the_inputs_that_a_keeper_lacks_are_sent(writer):
    inputs = {hash_of(data): data for data in (bytes([n]) * INPUT_BATCH_BYTES for n in range(3))}
    assert next(writer.ledger.send_inputs(0, 15, inputs)) == 2  # and then the link breaks
    assert list(writer.ledger.send_inputs(0, 15, inputs)) == [1, 0]
    assert list(writer.ledger.send_inputs(0, 15, inputs)) == []


def test_a_hosts_port_from_before_a_move_is_not_called(shared, writer):
    writer.ledger.announce(2, 4567)
    assert writer.ledger.announce(1, port := shared.cluster.machines[1].host_ports[0]) == {1: port}


def test_the_end_is_final_and_etcd_keeps_no_step(shared, writer, run):
    client, keys = Etcd(shared.cluster), RunKeys(run)
    ports = {machine: shared.cluster.machines[machine].host_ports[machine] for machine in (1, 2)}
    assert writer.ledger.announce(2, ports[2]) == {2: ports[2]}
    assert writer.ledger.announce(1, ports[1]) == ports
    writer.write(COMMITS_KEPT + 5)
    assert len(client.range(keys.commits)) == COMMITS_KEPT
    assert writer.ledger.end(writer.epoch, Status("finished"))
    assert not writer.ledger.beat(writer.epoch, Status("running"))
    assert not writer.ledger.take_over(writer.ledger.read(), 1)
    assert writer.ledger.read().status.state == "finished"
    eventually(lambda: not client.range(keys.commits))
    writer.check(writer.ledger.history())


def test_a_deleted_run_stays_deleted(writer):
    writer.ledger.delete()
    assert not writer.ledger.beat(0, Status())
    for call in (writer.ledger.read, lambda: writer.ledger.create(GENESIS, STORAGE)):
        with pytest.raises(NoSuchRun, match="deleted"):
            call()


def test_an_old_read_does_not_keep_an_incarnation_from_rising(shared, monkeypatch):
    client = Etcd(shared.cluster)
    owner = DiskOwner(shared.cluster, 7, shared.folder / "no disk")
    assert [owner.raise_incarnation(client) for _ in range(2)] == [1, 2]
    monkeypatch.setattr(client, "get", lambda *_: None)
    assert owner.raise_incarnation(client) == 3
    assert client.read_surely(etcd.get(incarnation_key(7))).found[0].entries[0].version == 3


def test_a_range_can_ask_for_what_changed(shared):
    client = Etcd(shared.cluster)
    txn = partial(client.txn, repeatable=True)  # or an election would fail it
    first = txn([etcd.revision_is("t/a", 0)], [etcd.put("t/a", b"1"), etcd.put("t0", b"outside")])
    txn([], [etcd.put("t/b", b"2")])
    assert [entry.key for entry in client.range("t/")] == ["t/a", "t/b"]
    assert [entry.value for entry in client.range("t/", first.revision + 1)] == [b"2"]
    assert not txn([etcd.revision_is("t/a", 0)], [etcd.delete("t/a")]).has_won


def test_whoever_lacks_the_keys_gets_no_answer(shared):
    machine = shared.cluster.machines[0]
    with pytest.raises(OSError):
        Channel.connect(machine.address, machine.keeper_port, bytes(32), f"{PURPOSE} 0", 5)
    without_certificate = ssl.create_default_context(cafile=shared.cluster.ca_file)
    for port in (machine.etcd_port, machine.peer_port):
        connection = http.client.HTTPSConnection(
            machine.address, port, timeout=5, context=without_certificate
        )
        with pytest.raises(OSError):
            connection.request("GET", "/version")
            connection.getresponse()


def test_a_snapshot_that_was_put_ahead_counts_only_if_it_is_the_records(shared, run):
    writer = Writer(shared.cluster, run, StorageSpec(snapshot_every=1))
    files, _ = writer.files(1)
    for keeper in range(3):
        writer.ledger.put_aggregate(keeper, 1, files.aggregate)
    writer.ledger.put_snapshot(0, 1, [files.snapshot])
    writer.ledger.put_snapshot(1, 1, [b"of a wrong guess, or changed on its way"])
    acks = {0: writer.ledger.put_step(0, files._replace(snapshot=b"refused if it were sent"), is_ahead=True)}
    acks |= {keeper: writer.ledger.put_step(keeper, files, is_ahead=True) for keeper in (1, 2)}
    readers = [StoreReader(shared.disk(keeper) / "store" / run) for keeper in range(3)]
    assert all(each.read(item) == data for each in readers for item, data in files.by_item().items())
    assert writer.ledger.commit(writer.epoch, 1, writer.chain[0], hash_of(files.record), acks)
    eventually(lambda: set(readers[1].items(1, 1)) == set(files.by_item()))


def test_an_aggregate_that_was_put_ahead_counts_only_if_it_is_the_records(shared, run):
    writer = Writer(shared.cluster, run)
    files, _ = writer.files(1)
    writer.ledger.put_aggregate(0, 1, files.aggregate)
    writer.ledger.put_aggregate(1, 1, writer.files(1, variant=1)[0].aggregate)
    unsent = files._replace(aggregate=b"refused if it were sent")
    acks = {0: writer.ledger.put_step(0, unsent, is_ahead=True)}
    acks |= {keeper: writer.ledger.put_step(keeper, files, is_ahead=True) for keeper in (1, 2)}
    for keeper in range(3):
        store_reader = StoreReader(shared.disk(keeper) / "store" / run)
        assert all(store_reader.read(item) == data for item, data in files.by_item().items())
    assert writer.ledger.commit(writer.epoch, 1, writer.chain[0], hash_of(files.record), acks)
    store_reader = StoreReader(shared.disk(1) / "store" / run)
    eventually(lambda: set(store_reader.items(1, 1)) == set(files.by_item()))


def test_a_packed_aggregate_is_stored_as_it_was(shared, run, writer):
    for keeper, first, last in ((0, 1, 1), (1, 0.1, 1), (2, 0.1, 0.1)):
        data = np.array([first, *range(254), last], np.float32).tobytes() + b"what a plug-in remembers"
        packing, parts = pack_aggregate(memoryview(data), (2, 128))
        assert (bool(packing), sum(map(len, parts)) < len(data) / 2) == (last == 1, first == 1)
        writer.ledger.put_aggregate(keeper, 1, data, (2, 128))
        store_reader = StoreReader(shared.disk(keeper) / "store" / run)
        assert store_reader.read(Item(1, "aggregate", hash_of(data))) == data


def test_a_slow_keeper_hands_over_etcd_s_lead_to_a_fit_one(shared, run, writer):
    slow = shared.etcd_leader()
    fit, unfit = (keeper for keeper in shared.cluster.keepers if keeper != slow)
    with contextlib.closing(Ledger(shared.cluster, run)) as ledger:
        ledger.step_down(fit, {fit})
        assert shared.etcd_leader() == slow
        ledger.step_down(slow, {slow, unfit})
        assert shared.etcd_leader() == fit
        ledger.shun(shared.cluster.keepers)
        assert ledger.read().step == 0
