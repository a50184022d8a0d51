"""Drawn orders of the operator's commands on machines, in a real etcd, against a simple model."""

from contextlib import closing, nullcontext
from random import Random

import pytest
from msgspec.structs import replace

from tests.ledger.rig import Rig
from turncoat.ledger import etcd
from turncoat.ledger.checksums import with_checksum
from turncoat.ledger.cluster import Machine, load_cluster, read_machines, replace_machine, write_machines
from turncoat.ledger.errors import ClusterError
from turncoat.ledger.etcd import Etcd
from turncoat.ledger.keyspace import pack
from turncoat.ledger.replication.identity import FILE, Identity
from turncoat.queue.errors import BadRequest, NotFound
from turncoat.queue.removals import remove_machine, restore_machine
from turncoat.queue.roster import read_roster
from turncoat.queue.table import QueueTable
from turncoat.server import joining
from turncoat.system.files import FolderBusy, lock_folder

pytestmark = pytest.mark.cluster

PORTS = range(2000, 3000, 100)  # nothing listens on them
KEEPER = 0


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    with closing(Rig(tmp_path_factory.mktemp("roster"), keepers=1)) as rig:
        rig.start()
        rig.ready()
        yield rig.cluster


class Operator:
    """Each command meets a node that has just started."""

    def __init__(self, store, folder):
        self.store, self.table, self.folder = store, QueueTable(store), folder
        self.file = folder / "cluster.toml"
        write_machines(self.file, [Machine(port=port, keeper=port == PORTS[KEEPER]) for port in PORTS[:3]])
        (folder / "foreign/keeper").mkdir(parents=True)
        identity = pack(Identity(machine=0, cluster="another"))
        (folder / "foreign" / FILE).write_bytes(with_checksum(FILE.encode(), identity))

    def cluster(self):
        read_roster(self.store)[0].apply(cluster := load_cluster(self.file))
        return cluster

    def join(self, port, disk="new"):
        return joining.join_as(load_cluster(self.file), f"127.0.0.1:{port}", {}, self.folder / disk)

    def shorten_file(self):
        write_machines(self.file, read_machines(self.file)[:-1])


@pytest.fixture
def operator(running, tmp_path, monkeypatch):
    (tmp_path / "keys").symlink_to(running.keys_folder)
    monkeypatch.setattr(joining, "Etcd", lambda _: Etcd(running))
    monkeypatch.setattr(Machine, "http_port", 0)  # which is always free
    with closing(Etcd(running)) as store:
        store.txn([], [etcd.delete_prefix("queue/")])
        yield Operator(store, tmp_path)


def refused_if(is_refused):
    return pytest.raises((ClusterError, BadRequest, NotFound, FolderBusy)) if is_refused else nullcontext()


@pytest.mark.parametrize("seed", range(8))
def test_any_order_of_commands_leaves_a_cluster_that_takes_the_next_machine(operator, seed):
    random, ports, removed, in_file = Random(seed), list(PORTS[:3]), set(), 3
    for _ in range(40):
        port, number = random.choice(PORTS[:-1]), random.randrange(len(ports) + 1)
        match random.choice(["join", "bad join", "remove", "remove", "restore", "replace", "shorten"]):
            case "join":
                ports += [port] * (port not in ports)
                assert operator.join(port) == ports.index(port)
            case "bad join" if port not in ports:
                with refused_if(True), lock_folder(operator.folder):
                    operator.join(port, random.choice(["foreign", "."]))
            case "remove":
                with refused_if(number in (KEEPER, len(ports))):
                    remove_machine(operator.cluster(), operator.table, number, None)
                    removed.add(number)
            case "restore":
                with refused_if(
                    number == len(ports) or (number != KEEPER and ports[number] == ports[KEEPER])
                ):
                    restore_machine(operator.cluster(), operator.table, number, None)
                    removed.discard(number)
            case "replace":
                with refused_if(port in ports[1:in_file]):
                    replace_machine(operator.file, KEEPER, None, port)
                    ports[KEEPER] = port
            case "shorten" if in_file - 1 in removed:
                operator.shorten_file()
                in_file -= 1
        cluster = operator.cluster()
        assert ([machine.port for machine in cluster.machines], cluster.removed) == (ports, sorted(removed))
    assert operator.join(PORTS[-1]) == len(ports) == operator.cluster().members[-1]


def test_a_machine_that_an_earlier_release_removed_keeps_its_number(operator):
    operator.table.change_roster(lambda roster: replace(roster, removed=frozenset([2])), None)
    operator.shorten_file()
    with pytest.raises(ClusterError, match="lacks machine 2"):
        operator.join(PORTS[-1])
