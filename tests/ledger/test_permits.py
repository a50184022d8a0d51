"""What a run's permit opens at real keepers and, through the relay, in etcd."""

import contextlib
import secrets
from dataclasses import replace

import pytest

from tests.ledger.rig import GENESIS, STORAGE, Rig, Writer, eventually
from turncoat.ledger import etcd
from turncoat.ledger.client import Ledger
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.etcd import Etcd
from turncoat.ledger.gateway import Refused
from turncoat.ledger.keyspace import ROOT, RunKeys, incarnation_key
from turncoat.ledger.network import messages
from turncoat.ledger.network.calls import Keepers
from turncoat.ledger.replication.health import survey
from turncoat.ledger.trust.permit import permit_for
from turncoat.process.supervised import Supervised
from turncoat.protocol.lead import Status
from turncoat.system.processes.programs import module_command

pytestmark = pytest.mark.cluster

OWN, OTHER = RunKeys("1"), RunKeys("10")


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    with contextlib.closing(Rig(tmp_path_factory.mktemp("permits"), 1)) as rig:
        name = secrets.token_hex(8)
        command = module_command("turncoat.ledger.trust.relay", cluster=rig.cluster.path, name=name)
        rig.relay = Supervised(command, rig.folder / "relay.log")
        rig.relay.start()
        rig.start()
        rig.ready()
        rig.permitted = permit_for(rig.cluster, "1", rig.cluster.path, name).cluster()
        eventually(lambda: Etcd(rig.permitted).read(etcd.get(OWN.head)))
        yield rig
        rig.relay.stop(0)
        rig.relay.join()


def test_a_run_commits_and_ends_with_its_permit_although_the_relay_is_killed(rig):
    assert rig.permitted.tls is None and survey(rig.permitted)
    writer = Writer(rig.permitted, "1")
    writer.write(3)
    rig.relay.kill()
    writer.write(3)
    ledger = Ledger(rig.permitted, "1")
    ledger.create(GENESIS, STORAGE)
    ledger.step_down(0, [0])
    assert ledger.announce(0, port := rig.cluster.machines[0].host_ports[0]) == {0: port}
    assert ledger.history().commit(1) and ledger.elections() and ledger.resumes().head == 6
    assert ledger.end(ledger.read().epoch, Status("finished"))
    assert Ledger(rig.cluster, "1").read().status.ended


@pytest.mark.parametrize(
    "asked",
    [messages.GetSnapshots("10"), messages.PutAggregate("10", 1), messages.Halt(), messages.Start(b"")],
)
def test_a_keeper_does_nothing_else_for_it(rig, asked):
    with pytest.raises(Unavailable, match="only about that run"):
        Keepers(rig.permitted).call(0, asked, patience_s=30)


@pytest.mark.parametrize("run", ["10", None])
def test_its_secret_does_not_pass_for_another(rig, run):
    with pytest.raises(Unavailable, match="another cluster key"):
        Keepers(replace(rig.permitted, run=run)).call(0, messages.GetReport(), patience_s=30)


@pytest.mark.parametrize(
    "operation",
    [
        etcd.put("queue/1/tokens/mine", b""),
        etcd.put(incarnation_key(0), b""),
        etcd.delete(OTHER.head),
        etcd.get(OTHER.setup),
        etcd.get_prefix(OWN.head),
        etcd.get_from(OWN.setup, ROOT),
        etcd.delete_prefix(OWN.all[:-1]),
        {"request_range": {"key": OWN.all.encode(), "range_end": b"\0"}},
        {"request_range": {"key": OWN.all.encode(), "rangeEnd": b"\0"}},
        {"request_txn": {"key": OWN.all.encode(), "success": [etcd.get(OTHER.head)]}},
        etcd.get(OWN.head) | etcd.delete(OTHER.head),
    ],
)
def test_the_relay_passes_on_nothing_beyond_the_run(rig, operation):
    for branches in (([operation], []), ([], [operation])):
        with pytest.raises(Refused, match="only its own keys"):
            Etcd(rig.permitted).txn([], *branches, timeout_s=30)


def test_nor_a_condition_on_another_key_or_a_change_of_members(rig):
    store = Etcd(rig.permitted)
    with pytest.raises(Refused, match="only its own keys"):
        store.txn([etcd.value_is(OTHER.head, b"guess")], [], timeout_s=30)
    with pytest.raises(Refused, match="only its own keys"):
        store.remove(store.members()[0])
