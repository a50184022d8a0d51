"""`turncoat node`: starting a machine's programs.

After a power loss of all machines every job waits for this. So the starter, the keeper and the node's own
duties load their code side by side, and this module imports little.
"""

import logging
import os
import re
import socket
import sys
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import uvloop

from turncoat.launch.machine import Machine
from turncoat.launch.sandboxes import MARKER_FILE
from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import ClusterError
from turncoat.ledger.quorum.member import check_etcd
from turncoat.ledger.replication import identity
from turncoat.ledger.replication.identity import DiskOwner
from turncoat.ledger.trust.keys import HTTPS_NAME, TOKEN_VARIABLE
from turncoat.queue.access import uses_tls
from turncoat.queue.files.own_folders import is_of_a_job
from turncoat.queue.job import NODE_FOLDER
from turncoat.results.events import Event
from turncoat.system.files import lock_folder, make_folder, names_in
from turncoat.system.heap import return_freed_memory
from turncoat.system.labels import with_library
from turncoat.system.milestones import reached, start_log
from turncoat.system.processes import PROCESSES_FILE, raise_open_files_limit
from turncoat.system.processes.programs import keep_warm
from turncoat.system.sandbox import what_is_missing
from turncoat.training.arithmetic import worker_environment

EXIT_REPLACED, EXIT_REMOVED = 2, 4
MARKER, MAX_MARKER_BYTES = re.compile(rb'\{"format": 1, "machine": \d+}\n|\0*'), 100

log = logging.getLogger(__name__)


def machines_here(cluster: Cluster) -> list[int]:
    """The machines whose address is one of this computer's."""
    here = []
    for index, machine in enumerate(cluster.machines):
        with suppress(OSError), socket.socket() as probe:
            probe.bind((machine.address, 0))
            here.append(index)
    return here


def _is_marked(folder: Path) -> bool:
    """A marker is not synced, so a power loss can leave it empty or as zeros."""
    with suppress(OSError), (folder / MARKER_FILE).open("rb") as file:
        return bool(MARKER.fullmatch(file.read(MAX_MARKER_BYTES)))
    return False


def refuse_others_files(folder: Path) -> None:
    """A folder that no machine has marked must have nothing under the names that one uses.

    One that was wiped under a running node may have what that node has made since.
    """
    if _is_marked(folder) or (folder / identity.FILE).is_file():
        return
    taken = [name for name in ("etcd", "store", "machines") if names_in(folder / name)]
    taken += [name for name in ("runs", "logs") if not all(map(is_of_a_job, folder.glob(f"{name}/*")))]
    if (names := names_in(folder / NODE_FOLDER)) and PROCESSES_FILE not in names:
        taken.append(NODE_FOLDER)
    if taken:
        raise ClusterError(
            f"--folder: {folder} holds {', '.join(f'{name}/' for name in taken)}, which no node made. "
            "A node writes and deletes there. Name a new or empty folder"
        )


def run_node(cluster: Cluster, index: int, folder: Path, keep_days: float | None = None) -> NoReturn:
    """Ends the process itself, since Python's exit would shut down the pools under threads still at work."""
    start_log()
    raise_open_files_limit()
    return_freed_memory()
    if len(cluster.hosts) < len(cluster.machines):
        raise ClusterError(f"{cluster.path}: `host = false` is only for the file that `turncoat run` writes")
    refuse_others_files(folder)
    make_folder(folder)
    owner = DiskOwner(cluster, index, folder)
    os.environ.pop(TOKEN_VARIABLE, None)  # jobs get this environment
    keep_warm("turncoat.queue.machine.warm_up", with_library(worker_environment()))
    if missing := what_is_missing():
        log.warning("%s, or give tokens only to people you trust with the cluster", missing)
    if uses_tls(cluster) and not (cluster.keys_folder / HTTPS_NAME).exists():
        log.warning(
            "keys/ca.pem is of 0.3.3 or before, and can vouch for any site. Remove it from every browser, "
            "run `turncoat keys`, and copy keys/ to every machine"
        )

    def notify(event: Event) -> None:
        log.info("%s", event.text)

    if is_keeper := index in cluster.keepers:  # one that is joining or leaving is left to the tender
        check_etcd(len(cluster.keepers), [folder])
    with (
        lock_folder(folder),
        Machine(cluster.path, index, folder, is_keeper, notify, keeps_room=True) as machine,
    ):
        from turncoat.queue.table import Removed, Rewound
        from turncoat.server.daemon import NodeDaemon

        reached("the node has loaded its code")
        replaced = uvloop.run(NodeDaemon(cluster, machine, owner, keep_days).serve())
    if replaced:
        print("turncoat:", replaced.reason, file=sys.stderr, flush=True)
    if isinstance(replaced, Rewound):
        os.execv(sys.executable, sys.orig_argv)
    os._exit(EXIT_REMOVED if isinstance(replaced, Removed) else EXIT_REPLACED if replaced else 0)
