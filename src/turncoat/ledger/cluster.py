"""The cluster file: which machines there are, where they listen, and which of them are keepers.

A machine's number is its place in the file. Its keys lie in `keys/`, beside the file. Once a cluster has
started, etcd says who the keepers are: see `known_keepers`.
"""

import contextlib
import socket
import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from functools import lru_cache
from pathlib import Path
from random import SystemRandom
from typing import Annotated, Any, Literal

import msgspec
import tomli_w
from msgspec import Meta, Struct

from turncoat.ledger.errors import ClusterError
from turncoat.ledger.trust import keys
from turncoat.ledger.trust.keys import KEYS_FOLDER
from turncoat.spec import SpecError, build, read_toml
from turncoat.system.claims import Claims
from turncoat.system.files import make_folder, write_atomically
from turncoat.system.room import usable_cores

FILE_NAME = "cluster.toml"
LOOPBACK, ALL_INTERFACES = "127.0.0.1", "0.0.0.0"
KEEPER_COUNTS = (1, 3, 5)
LOCAL_KEEPERS = 3
MAX_MACHINES = 256
FIXED_PORTS = 4
PORTS_PER_MACHINE = 36
LOCAL_PORTS = range(10_000, 32_700, PORTS_PER_MACHINE)  # below those that Linux gives to outgoing connections
TIME_WAIT_S = 70  # a minute, and the kernel ends it a few seconds late
_editing = threading.RLock()  # the machines of any `Cluster`

Address = Annotated[
    str,
    Meta(
        pattern=r"^[A-Za-z0-9][A-Za-z0-9.-]*\Z",
        max_length=253,
        description="an IPv4 address without a port, or a name of up to 253 letters, digits, dots and "
        "hyphens, in quotes",
    ),
]


class Machine(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    address: Address = LOOPBACK
    port: Annotated[int, Meta(ge=1024, le=65536 - PORTS_PER_MACHINE)] = 7400  # the first of its ports
    keeper: bool = False
    cores: Annotated[float, Meta(gt=0, le=4096)] = 1.0  # its capacity
    gpus: Annotated[int, Meta(ge=0, le=64)] | msgspec.UnsetType = msgspec.UNSET
    replaced: Annotated[int, Meta(ge=0)] = 0  # how many machines have held this place before
    etcd_peer_port: Annotated[int, Meta(ge=1024, le=65535)] | msgspec.UnsetType = msgspec.UNSET
    joined: bool | msgspec.UnsetType = msgspec.UNSET  # then etcd has it, whatever a file has in its place
    was_keeper: bool | msgspec.UnsetType = msgspec.UNSET  # before the keepers last changed
    host: bool | msgspec.UnsetType = msgspec.UNSET  # false for a keeper beside the only host of `run`

    @property
    def keeper_port(self) -> int:
        return self.port

    @property
    def etcd_port(self) -> int:
        return self.port + 1

    @property
    def http_port(self) -> int:
        return self.port + 3

    @property
    def host_ports(self) -> range:
        """A host listens on the first of these that is free."""
        return range(self.port + FIXED_PORTS, self.port + PORTS_PER_MACHINE)

    @property
    def peer_port(self) -> int:
        return self.port + 2 if self.etcd_peer_port is msgspec.UNSET else self.etcd_peer_port

    @property
    def peer_url(self) -> str:
        return f"https://{self.address}:{self.peer_port}"

    def shares_ports_with(self, other: "Machine") -> bool:
        return other.address == self.address and abs(other.port - self.port) < PORTS_PER_MACHINE

    def listen_address(self) -> str:
        """The address in numbers, because etcd binds to no name.

        Debian and others map a machine's own name to loopback, there and nowhere else. Then only all
        interfaces together serve both its own programs and the other machines.
        """
        number = socket.gethostbyname(self.address)
        means_loopback = self.address == number or self.address.lower().split(".")[0] == "localhost"
        return ALL_INTERFACES if number.startswith("127.") and not means_loopback else number


class _File(Struct, forbid_unknown_fields=True):
    machine: Annotated[list[dict[str, Any]], Meta(min_length=1, max_length=MAX_MACHINES)]
    format: Literal[1] = 1


class KeeperSet(Struct, frozen=True):
    """Who the keepers are, and how far a change of them has come: see `quorum.change`."""

    keepers: list[int]  # a commit needs a majority of these
    joining: list[int] = []
    leaving: list[int] = []
    version: int = 0  # etcd's first is 1, and 0 is the word of a cluster file
    machines: list[Machine] = []  # after a change, up to the last of these, for whoever has a shorter file
    first_count: int = 0  # of keepers before the first such change, for jobs that do not name theirs

    @property
    def wanted(self) -> list[int]:
        return sorted({*self.keepers, *self.joining})

    @property
    def everyone(self) -> list[int]:
        return sorted({*self.keepers, *self.joining, *self.leaving})

    @property
    def is_changing(self) -> bool:
        return bool(self.joining or self.leaving)


@dataclass
class Learned:
    keeper_set: KeeperSet | None = None


@dataclass(frozen=True)
class Cluster:
    path: Path
    machines: list[Machine]
    secret: bytes = field(repr=False)
    run: str | None = None  # with a `Permit`: the one run that the secret is for
    tls: tuple[bytes, bytes] | None = field(default=None, repr=False)  # the authority; a certificate and key
    relay: str = ""  # in place of those: the name of the socket that leads to etcd
    removed: list[int] = field(default_factory=list)  # as a node has read them from etcd
    dropped: list[int] = field(default_factory=list)  # of those, the ones that merely stayed silent
    learned: Learned = field(default_factory=Learned, compare=False, repr=False)

    @property
    def members(self) -> list[int]:
        return [index for index in range(len(self.machines)) if index not in self.removed]

    @property
    def keepers(self) -> list[int]:
        return [index for index, machine in enumerate(self.machines) if machine.keeper]

    @property
    def keeper_set(self) -> KeeperSet:
        return self.learned.keeper_set or KeeperSet(self.keepers)

    @property
    def all_keepers(self) -> list[int]:
        """With those that are joining or leaving. They hold files and may vote, but acknowledge nothing."""
        return self.keeper_set.everyone

    @property
    def former_keepers(self) -> list[int]:
        return [index for index, machine in enumerate(self.machines) if machine.was_keeper]

    @property
    def hosts(self) -> list[int]:
        return hosts_among(self.machines)

    @property
    def with_gpus(self) -> list[int]:
        return [index for index in self.members if self.machines[index].gpus]

    @property
    def majority(self) -> int:
        return len(self.keepers) // 2 + 1

    @property
    def keys_folder(self) -> Path:
        return self.path.parent / KEYS_FOLDER

    @property
    def ca_file(self) -> Path:
        """The machines' authority. In keys that 0.3.3 wrote it is the browsers' too."""
        own = self.keys_folder / keys.MACHINES_CA_NAME
        shared = self.keys_folder / keys.BROWSERS_CA_NAME
        return own if own.exists() or (self.keys_folder / keys.HTTPS_NAME).exists() else shared

    @property
    def cert_file(self) -> Path:
        return self.keys_folder / keys.CERT_NAME

    @property
    def key_file(self) -> Path:
        return self.keys_folder / keys.KEY_NAME

    def keepers_from(self, machine: int | None) -> list[int]:
        """The keepers in the order in which a machine should ask them: its own first, if it has one."""
        keepers = self.keepers
        first = keepers.index(machine) if machine in keepers else (machine or 0) % len(keepers)
        return keepers[first:] + keepers[:first]

    def holders_from(self, machine: int | None) -> list[int]:
        """Likewise, and then those that are joining or leaving."""
        keepers = self.keepers_from(machine)
        return keepers + [each for each in self.all_keepers if each not in keepers]

    def current(self, index: int) -> Machine:
        """A machine as the file has it now, so that running processes find a replaced keeper."""
        if index >= len(self.machines):
            self.take_in_added()
        if index >= len(machines := self.as_in_file()):
            raise OSError(f"{self.path} lacks machine {index}")
        return machines[index]

    def as_in_file(self) -> list[Machine]:
        """The same machines, each as the file has it now, if it can be read."""
        with contextlib.suppress(ClusterError, OSError):
            listed = _machines_while(self.path, self.path.read_bytes())[: len(self.machines)]
            listed = [old if old.joined else new for new, old in zip(listed, self.machines, strict=False)]
            return listed + self.machines[len(listed) :]
        return self.machines[:]

    def reread(self) -> "Cluster":
        """A copy with those machines. The file has no say about keepers that etcd has named."""
        known, listed = self.learned.keeper_set, self.as_in_file()
        machines = with_keepers(listed, known.keepers) if known else listed
        return replace(self, machines=machines, learned=Learned(known))

    def take_in(self, listed: Sequence[Machine]) -> None:
        """Add those of a longer list, and put any that has joined in its place. None is a keeper by that."""
        with _editing:
            for index, machine in enumerate(listed):
                if machine.joined or index >= len(self.machines):
                    self.machines[index : index + 1] = with_keepers([machine], ())

    def take_in_added(self) -> None:
        """Add the machines with which the file now ends, for all that share this object."""
        with contextlib.suppress(ClusterError, OSError):
            known = self.machines[:]
            if added := _machines_while(self.path, self.path.read_bytes())[len(known) :]:
                self.take_in(known + added)

    def follow(self, known: KeeperSet) -> None:
        """From now on these are the keepers, for all that share this object."""
        with _editing:
            self.take_in_added()
            self.take_in([*self.machines, *known.machines[len(self.machines) :]])
            if (last := max(known.everyone)) >= len(self.machines):
                raise ClusterError(f"machine {last} is a keeper, and {self.path} lacks it. Copy the new file")
            self.machines[:] = with_keepers(self.machines, known.keepers)
            self.learned.keeper_set = known


def with_keepers(machines: Sequence[Machine], keepers: Sequence[int]) -> list[Machine]:
    return [msgspec.structs.replace(each, keeper=index in keepers) for index, each in enumerate(machines)]


def hosts_among(machines: Sequence[Machine]) -> list[int]:
    return [index for index, machine in enumerate(machines) if machine.host is not False]


@lru_cache(maxsize=4)
def _machines_while(path: Path, contents: bytes) -> list[Machine]:
    """Every new connection asks, and parsing a large file takes longer than the handshake."""
    return read_machines(path)


def read_machines(path: Path) -> list[Machine]:
    try:
        tables = build(_File, read_toml(path), "").machine
        machines = [build(Machine, table, f"machine.{index}") for index, table in enumerate(tables)]
    except SpecError as error:
        problem = error.message if error.field == str(path) else error
        raise ClusterError(f"the cluster file {path}: {problem}") from error
    check_machines(machines, path)
    return machines


def check_machines(machines: Sequence[Machine], path: Path) -> None:
    keepers = sum(machine.keeper for machine in machines)
    if keepers not in KEEPER_COUNTS:
        raise ClusterError(f"{path}: {keepers} machines have `keeper = true`, and 3 or 5 (or just 1) must")
    for index, machine in enumerate(machines):
        check_next_machine(machines[:index], machine, path)


def check_next_machine(machines: Sequence[Machine], machine: Machine, path: Path) -> None:
    index = len(machines)
    if machine.address == ALL_INTERFACES:
        raise ClusterError(f"{path}: machine {index} needs the `address` at which the others reach it")
    for earlier, other in enumerate(machines):
        if machine.shares_ports_with(other):
            raise ClusterError(
                f"{path}: machines {earlier} and {index} share an address, "
                f"so their `port` must differ by at least {PORTS_PER_MACHINE}"
            )


def write_machines(path: Path, machines: Sequence[Machine]) -> None:
    check_machines(machines, path)
    tables = [f"[[machine]]\n{tomli_w.dumps(msgspec.to_builtins(machine))}" for machine in machines]
    make_folder(path.parent)
    write_atomically(path, "\n".join(["format = 1\n", *tables]).encode(), is_edit=True)


def load_cluster(path: Path | str) -> Cluster:
    path = Path(path).absolute()
    cluster = Cluster(
        path, read_machines(path), keys.read_secret(path.parent / KEYS_FOLDER / keys.SECRET_NAME)
    )
    for needed in (cluster.ca_file, cluster.cert_file, cluster.key_file):
        if not needed.is_file():
            raise ClusterError(f"{needed} is missing; `turncoat keys {path}` issues it again")
    return cluster


def generate_keys(path: Path) -> bool:
    """Write the keys for a cluster file. Returns whether browsers need a new authority."""
    return keys.write_keys(path.parent / KEYS_FOLDER, [machine.address for machine in read_machines(path)])


def replace_machine(path: Path, index: int, address: str | None, port: int | None) -> None:
    """Give a machine's place to another, which shuts the old one out for good once it has joined."""
    machines = read_machines(path)
    old = machines[index]
    fields = {"address": address or old.address, "port": port or old.port, "replaced": old.replaced + 1}
    fields |= {key: value for key in ("gpus", "was_keeper") if (value := getattr(old, key))}
    machines[index] = build(Machine, {"keeper": old.keeper, "cores": old.cores, **fields}, "")
    write_machines(path, machines)


def local_keepers(machines: int, keepers: int = LOCAL_KEEPERS) -> int:
    """With fewer machines than `keepers` there is one keeper, and so no second copy."""
    return keepers if machines >= keepers else 1


def write_local_cluster(
    folder: Path, machines: int, cores: float | None = None, keepers: int = LOCAL_KEEPERS, gpus: int = 0
) -> Path:
    """Write a cluster on this computer's loopback, whose machines share `cores`. The first has the `gpus`."""
    if not 1 <= machines <= MAX_MACHINES:
        raise ClusterError(f"a cluster has 1 to {MAX_MACHINES} machines, not {machines}")
    share = (cores or usable_cores()) / machines
    keepers = local_keepers(machines, keepers)
    ports = reserve_ports(machines)
    listed = [Machine(port=port, keeper=index < keepers, cores=share) for index, port in enumerate(ports)]
    listed[0] = msgspec.structs.replace(listed[0], gpus=gpus or msgspec.UNSET)
    keys.write_keys(folder / KEYS_FOLDER, [LOOPBACK])  # first, so that a cluster file always has its keys
    write_machines(folder / FILE_NAME, listed)
    return folder / FILE_NAME


def port_claim(port: int) -> str:
    return f"port {port}"


def reserve_ports(count: int) -> list[int]:
    """Each machine's first. It waits for those of clusters that have just ended, if others are too few."""
    chosen: list[int] = []
    deadline = time.monotonic() + TIME_WAIT_S
    while True:
        is_last = time.monotonic() >= deadline
        for port in SystemRandom().sample(LOCAL_PORTS, len(LOCAL_PORTS)):
            if port not in chosen and _reserve(port):
                chosen.append(port)
                if len(chosen) == count:
                    return chosen
        if is_last:
            raise ClusterError(f"there are not enough free ports on {LOOPBACK} for {count} machines")
        time.sleep(1)


def _reserve(port: int) -> bool:
    """Claim all of a machine's ports for a minute, by leaving the first in TIME_WAIT.

    That stops the plain bind of another cluster's search, but not a server, which sets SO_REUSEADDR.
    """
    ports = range(port, port + PORTS_PER_MACHINE)
    with contextlib.closing(Claims()) as claims, contextlib.suppress(OSError):
        if claims.take(map(port_claim, ports)):  # unless another search has them, or a cluster that restarts
            for each in ports:
                with socket.socket() as probe:
                    probe.bind((LOOPBACK, each))
            with socket.create_server((LOOPBACK, port)) as server, socket.create_connection((LOOPBACK, port)):
                server.accept()[0].close()
            return True
    return False
