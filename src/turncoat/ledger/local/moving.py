"""Moving a stopped local cluster to free ports, when some of its own have been taken.

If a port between etcd's members is among them, the member with the highest log moves `alone`.

Ports are bound seconds after they were found free. So they are claimed first, or a cluster and its copy
that start together would both take them, and become one.
"""

import contextlib
import socket
import time
from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace

from turncoat.ledger.cluster import (
    LOOPBACK,
    Machine,
    port_claim,
    read_machines,
    reserve_ports,
    write_machines,
)
from turncoat.ledger.errors import ClusterError
from turncoat.ledger.local.local_disks import disk_of, keepers_here
from turncoat.ledger.network.messages import Report
from turncoat.ledger.quorum.alone import abandon_move, move_alone
from turncoat.ledger.quorum.plan import plan_restart
from turncoat.ledger.quorum.wal import Disk, read_disk, usable
from turncoat.system.claims import Claims
from turncoat.system.files import lock_folder, sync, write_atomically

MOVING_NAME = ".moving"  # exists while the cluster file and etcd's log may name different ports
DYING_S = 3.0  # for the cluster's own killed processes to let go of its ports: a move loses its clients
POLL_S = 0.05


def refresh_local_cluster(path: Path, claims: Claims | None = None) -> None:
    """Safe to interrupt and to repeat. Keep the `claims` on its ports until the cluster listens on them.

    Raises `FolderBusy` while a keeper runs on one of its disks, and then changes nothing.
    """
    machines = read_machines(path)
    with contextlib.ExitStack() as stack:
        for keeper in keepers_here(path, machines):
            if (folder := disk_of(path, keeper) / "keeper").is_dir():
                stack.enter_context(lock_folder(folder))
                abandon_move(disk_of(path, keeper) / "etcd")
        _refresh(path, machines, claims or stack.enter_context(contextlib.closing(Claims())))


def _refresh(path: Path, machines: list[Machine], claims: Claims) -> None:
    moving, deadline = path.with_name(MOVING_NAME), time.monotonic() + DYING_S
    own = [port for m in machines for port in (m.keeper_port, m.etcd_port, m.http_port)]
    peers = [machines[keeper].peer_port for keeper in keepers_here(path, machines)]
    is_first = not moving.exists() and claims.take(map(port_claim, own + peers))
    stays = claims.take(map(port_claim, own)) and all(_comes_free(port, deadline) for port in own)
    if not (is_first and all(_comes_free(port, deadline) for port in peers)):
        best, was_moving = _best_disk(path, machines), moving.exists()
        write_atomically(moving, b"")
        moved = [replace(machine, etcd_peer_port=UNSET) for machine in _moved(machines)]
        if stays:  # only etcd's members need other ports, so clients keep their addresses
            moved = [
                replace(old, etcd_peer_port=new.peer_port) for old, new in zip(machines, moved, strict=True)
            ]
        if best:
            keeper, disk = best
            try:
                move_alone(moved[keeper].peer_url, keeper, disk_of(path, keeper), disk)
            except (ClusterError, OSError):
                if not was_moving:
                    moving.unlink()
                raise
        write_machines(path, moved)
        moving.unlink()
        sync(path.parent)
    elif not stays:
        write_machines(path, _moved(machines))


def _moved(machines: list[Machine]) -> list[Machine]:
    moves = zip(machines, reserve_ports(len(machines)), strict=True)
    return [replace(machine, port=port, etcd_peer_port=machine.peer_port) for machine, port in moves]


def _comes_free(port: int, deadline: float) -> bool:
    while True:
        with contextlib.suppress(OSError):
            socket.create_server((LOOPBACK, port)).close()
            return True
        if time.monotonic() > deadline:
            return False
        time.sleep(POLL_S)


def _best_disk(path: Path, machines: list[Machine]) -> tuple[int, Disk] | None:
    """None if the cluster has never started."""
    keepers = keepers_here(path, machines)
    disks = {keeper: usable(read_disk(disk_of(path, keeper) / "etcd"), len(keepers)) for keeper in keepers}
    plan = plan_restart({keeper: Report(role="waiting", disk=disk) for keeper, disk in disks.items()})
    if not plan.start:
        raise ClusterError(plan.reason)
    return (plan.start[0], disk) if not plan.is_new and (disk := disks[plan.start[0]]) else None
