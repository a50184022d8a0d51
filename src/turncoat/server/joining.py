"""`turncoat node --join`: a machine finds its number in a running cluster, or gets the next."""

import socket
import sys
import time
from contextlib import closing
from functools import partial
from pathlib import Path

from turncoat.ledger.cluster import Cluster, Machine
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.etcd import Etcd
from turncoat.ledger.known_keepers import ask_around, recall
from turncoat.ledger.replication.identity import DiskOwner
from turncoat.queue.access import is_loopback, uses_tls
from turncoat.queue.roster import join
from turncoat.spec import SpecError, build
from turncoat.system.files import lock_folder, make_folder
from turncoat.system.room import usable_cores

RETRY_S = 0.2


def join_as(cluster: Cluster, where: str, sizes: dict[str, float], folder: Path) -> int:
    """Waits for the keepers. `sizes` are those keys of the cluster file that were given as flags."""
    address, colon, port = where.partition(":")
    given = {"address": address} | ({"port": int(port) if port.isdecimal() else port} if colon else {})
    machine = build(Machine, {"cores": usable_cores(), **sizes, **given}, "--join")
    if is_loopback(address) == uses_tls(cluster):
        keeper = cluster.machines[cluster.keepers[0]].address
        raise SpecError(
            "--join", f"needs the address at which {keeper} reaches this computer, not {address}."
        )
    try:
        socket.create_server((machine.listen_address(), machine.http_port)).close()
    except OSError as error:
        raise SpecError("--join", f"needs this computer's address and free ports: {error}.") from error
    has_said = False
    recall(cluster, folder)
    with closing(Etcd(cluster)) as store:
        while True:
            try:
                number = join(cluster, store, machine, partial(_try_disk, cluster, store, folder))
                break
            except Unavailable as error:
                if not has_said:
                    print(f"Waiting for the keepers: {error}", file=sys.stderr)
                has_said = True
                ask_around(cluster)
                time.sleep(RETRY_S)
    for key, size in sizes.items():
        if (known := getattr(cluster.machines[number], key) or 0) != size:
            raise SpecError(f"--{key}", f"machine {number} has {known:g}, which cannot change.")
    return number


def _try_disk(cluster: Cluster, store: Etcd, folder: Path, number: int) -> None:
    """Whatever would refuse the node must do so before the cluster has the machine."""
    owner = DiskOwner(cluster, number, folder)
    make_folder(folder)
    with lock_folder(folder):
        owner.confirm(store)
