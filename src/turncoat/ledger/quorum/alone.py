"""Giving a stopped etcd member a new address, when no quorum can do so.

etcd's log names the addresses between its members. So the member with the highest log drops the others
and moves itself, and they then join it like any keeper whose disk is old. A copy of this very cluster may
listen at the old addresses. So until they are forgotten it has keys and ports that nobody else knows.
"""

import contextlib
import tempfile
import time
from pathlib import Path

from turncoat.ledger.cluster import (
    FILE_NAME,
    Cluster,
    Machine,
    generate_keys,
    load_cluster,
    reserve_ports,
    write_machines,
)
from turncoat.ledger.errors import ClusterError, Unavailable
from turncoat.ledger.etcd import Etcd
from turncoat.ledger.quorum.member import MemberProcess
from turncoat.ledger.quorum.wal import Disk, commit_whole_log, read_disk
from turncoat.system.processes import write_processes

ALONE_S = 60.0
POLL_S = 0.05
SNAPSHOT_ENTRIES = 2  # so that no later start, and no joiner, replays the old addresses and dials them


def move_alone(cluster: Cluster, keeper: int, folder: Path, disk: Disk) -> None:
    """Safe only for the highest log of all, and then safe to interrupt and to repeat."""
    url, deadline = cluster.machines[keeper].peer_url, time.monotonic() + ALONE_S
    with tempfile.TemporaryDirectory() as scratch:
        hidden = _hidden_cluster(Path(scratch, FILE_NAME), keeper)
        process = MemberProcess(hidden, keeper, folder, {"snapshot-count": SNAPSHOT_ENTRIES})
        commit_whole_log(process.data_folder, disk)
        try:
            process.start(is_alone=True)
            with contextlib.closing(Etcd(hidden)) as client:
                while process.is_running and time.monotonic() < deadline:
                    with contextlib.suppress(Unavailable):
                        _move(client, url)
                        client.close()  # or etcd waits 5 s for it
                        process.stop(ALONE_S)  # which lets it complete its snapshot and its database
                        if (moved := read_disk(process.data_folder)) and moved.peer_url == url:
                            return
                    time.sleep(POLL_S)
        finally:
            process.stop()
            with contextlib.suppress(OSError):
                write_processes(folder, [])
    raise ClusterError(f"etcd does not start at its new address; see {process.log_path}")


def _hidden_cluster(file: Path, keeper: int) -> Cluster:
    others = [Machine(address=f"unused-{index}.invalid") for index in range(keeper)]
    write_machines(file, [*others, Machine(port=reserve_ports(1)[0], keeper=True)])
    generate_keys(file)
    return load_cluster(file)


def _move(client: Etcd, url: str) -> None:
    client.read_surely()  # by then it has replayed its log, and dropped the others
    client.move(next(member for member in client.members() if not member.is_learner), url)
    for _ in range(SNAPSHOT_ENTRIES + 2):
        client.read_surely()
