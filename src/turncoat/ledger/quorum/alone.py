"""Giving a stopped etcd member a new address, when no quorum can do so.

etcd's log names the addresses between its members. So the member with the highest log drops the others
and moves itself, and they then join it like any keeper whose disk is old. A copy of this very cluster may
listen at the old addresses. So until they are forgotten it has keys and ports that nobody else knows.

All that is done to a copy of its files, which takes their place only once it has the new address.
"""

import contextlib
import shutil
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
from turncoat.system.files import sync, sync_tree
from turncoat.system.processes import write_processes

ALONE_S = 60.0
POLL_S = 0.05
SNAPSHOT_ENTRIES = 2  # so that no later start, and no joiner, replays the old addresses and dials them
DRAFT, FORMER = "moving", "former"  # in etcd's folder, and in the draft


def move_alone(url: str, keeper: int, folder: Path, disk: Disk) -> None:
    """Safe only for the highest log of all, and then safe to interrupt and to repeat."""
    with tempfile.TemporaryDirectory() as scratch:
        hidden = _hidden_cluster(Path(scratch, FILE_NAME), keeper)
        process = MemberProcess(hidden, keeper, folder, {"snapshot-count": SNAPSHOT_ENTRIES})
        own = process.data_folder
        process.data_folder = draft = own / DRAFT
        try:
            shutil.copytree(own / "member", draft / "member", ignore=shutil.ignore_patterns("*.tmp"))
            commit_whole_log(draft, disk)
            _run_until_moved(process, hidden, url)
            sync_tree(draft)
            sync(own)
            (own / "member").rename(draft / FORMER)
            (draft / "member").rename(own / "member")
        finally:
            process.stop()
            abandon_move(own)
            with contextlib.suppress(OSError):
                write_processes(folder, [])


def abandon_move(data_folder: Path) -> None:
    """Call before a stopped member's disk is judged. What has not taken the place of its files goes."""
    if (draft := data_folder / DRAFT).exists():
        if (draft / FORMER).exists() and not (data_folder / "member").exists():
            (draft / FORMER).rename(data_folder / "member")
        sync(data_folder)
        shutil.rmtree(draft)


def _run_until_moved(process: MemberProcess, hidden: Cluster, url: str) -> None:
    deadline = time.monotonic() + ALONE_S
    process.start(is_alone=True)
    with contextlib.closing(Etcd(hidden)) as client:
        while process.is_running and time.monotonic() < deadline:
            with contextlib.suppress(Unavailable):
                _move(client, url)
                client.close()  # or etcd waits 5 s for it
                process.stop(ALONE_S)  # which lets it complete its snapshot and its database
                if (moved := read_disk(process.data_folder)) and process.url_on(moved) == url:
                    return
            time.sleep(POLL_S)
    raise ClusterError(
        f"etcd does not start at its new address, and nothing was moved; see {process.log_path}"
    )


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
