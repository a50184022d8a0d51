"""`turncoat up` and `down`: a shared cluster on this computer.

`up` leaves behind one process that restarts each machine's node when it dies, and keeps the cluster's
processes.json. That process holds a lock on the folder, which is how `up` and `down` know that the
cluster is up, and everything else dies with it.
"""

import argparse
import os
import signal
import subprocess
import threading
import time
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path

import psutil

from turncoat.client.connection import Connection
from turncoat.ledger.cluster import (
    FILE_NAME,
    Cluster,
    generate_keys,
    load_cluster,
    local_keepers,
    port_claim,
    write_local_cluster,
)
from turncoat.ledger.errors import ClusterError, Unavailable
from turncoat.ledger.etcd import Etcd
from turncoat.ledger.known_keepers import ask_around
from turncoat.ledger.local.local_disks import disk_of, has_disks, is_in_use
from turncoat.ledger.local.moving import DYING_S, refresh_local_cluster
from turncoat.ledger.local.torn import StoppedCluster
from turncoat.ledger.quorum.member import check_etcd
from turncoat.ledger.replication.health import diagnose, require_starting, survey
from turncoat.ledger.replication.identity import DiskOwner
from turncoat.ledger.trust.keys import TOKEN_FILE
from turncoat.process.supervised import Supervised
from turncoat.queue.access import admin_token, is_loopback, url_of
from turncoat.queue.errors import BadRequest, NotNow
from turncoat.queue.job import NODE_FOLDER, MachineView
from turncoat.queue.roster import read_roster
from turncoat.queue.scheduling.retention import keep_for
from turncoat.results.files import BUNDLE
from turncoat.server.node import EXIT_REMOVED
from turncoat.system.claims import Claims
from turncoat.system.family import await_death, family, session
from turncoat.system.files import FolderBusy, lock_folder, make_folder, write_atomically
from turncoat.system.gpus import gpu_names
from turncoat.system.processes import ProcessEntry, read_processes, write_processes
from turncoat.system.processes.programs import module_command

DEFAULT_MACHINES = 4
PID_FILE = "up.pid"
LOG_FILE = "up.log"
READY_S = 120.0
NODE_GRACE_S = 45.0
LOCK_S = 2.0  # another command may hold the lock for a moment, to see whether it is free
POLL_S = 0.1
ROSTER_EVERY_S = 1.0


def up(folder: Path, machines: int | None = None, keep_days: float | None = None) -> str:
    """Start the cluster in `folder` unless it is up, wait until it is ready, and return its address."""
    folder, file = folder.resolve(), folder.resolve() / FILE_NAME
    keepers = (
        len(load_cluster(file).keepers) if file.exists() else local_keepers(machines or DEFAULT_MACHINES)
    )
    check_etcd(keepers, folder.glob("machines/*"))
    make_folder(folder)
    with closing(Claims()) as claims:
        with ExitStack() as held:
            is_down = False
            with suppress(FolderBusy):
                held.enter_context(lock_folder(folder))
                is_down = True
            if is_down and claims.take([f"up {folder.stat().st_dev} {folder.stat().st_ino}"]):
                _prepare(folder, machines, claims)  # else another `up` is about to start it
        return _start(folder, machines, keep_days)


def _prepare(folder: Path, machines: int | None, claims: Claims) -> None:
    """Everything is refused before anything is changed."""
    file = folder / FILE_NAME
    if (folder / BUNDLE).exists():
        raise BadRequest(f"{folder} is the folder of a run. Name another for a cluster.")
    if not file.exists():
        write_local_cluster(folder, machines or DEFAULT_MACHINES, gpus=len(gpu_names()))
        return
    cluster = load_cluster(file)
    if not all(is_loopback(machine.address) for machine in cluster.machines):
        raise BadRequest(f"{file} names other computers. Run `turncoat node` on each of them.")
    deadline = time.monotonic() + DYING_S
    while _runs_under_nodes(cluster):
        if time.monotonic() > deadline:
            raise BadRequest(f"the cluster of {file} runs under `turncoat node`. Stop its nodes first.")
        time.sleep(POLL_S)
    for index in range(len(cluster.machines)):
        DiskOwner(cluster, index, disk_of(file, index))
    stopped = StoppedCluster(file)
    for run in stopped.runs:
        if problem := stopped.why_rolled_back(run):
            raise BadRequest(
                f"{folder} was copied while it was up: {problem}. Nothing was changed. Restore a copy "
                f"made while it was down. Or give that job up: delete machines/*/store/{run}, and cancel it."
            )
    generate_keys(file)
    refresh_local_cluster(file, claims)


def _runs_under_nodes(cluster: Cluster) -> bool:
    """Keepers that answer for a folder with disks, but under another file, are those of a copy."""
    answering = [report.cluster_file for report in survey(cluster).values()]
    is_original = str(cluster.path.resolve()) in answering or not has_disks(cluster.path, cluster.machines)
    return is_in_use(cluster.path, cluster.machines) or (bool(answering) and is_original)


def _start(folder: Path, machines: int | None, keep_days: float | None) -> str:
    file, started = folder / FILE_NAME, None
    cluster = load_cluster(file)
    if machines not in (None, len(cluster.machines)):
        raise BadRequest(f"--machines: the cluster in {folder} has {len(cluster.machines)} machines")
    write_atomically(folder / TOKEN_FILE, f"{admin_token(cluster)}\n".encode(), mode=0o600)
    if not _is_up(folder):
        with (folder / LOG_FILE).open("ab") as log:
            command = module_command("turncoat.server.up_down", folder=folder)
            started = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd="/", start_new_session=True
            )
    try:
        _await_ready(folder, keep_days)
    except (NotNow, ClusterError):
        if started:
            down(folder)
        raise
    return url_of(cluster, 0)


def down(folder: Path) -> bool:
    """Stop the cluster and wait until all of it has gone. Returns whether it was up."""
    if not (folder / FILE_NAME).is_file():
        raise BadRequest(f"--cluster: {folder} is not a folder that `turncoat up` made")
    if not _is_up(folder):
        write_processes(folder, [])
        return False
    supervisor = _supervisor(folder)
    everyone = family(supervisor.pid)  # etcd has a session of its own
    with suppress(psutil.NoSuchProcess):
        supervisor.terminate()
        supervisor.resume()
    deadline = time.monotonic() + 2 * NODE_GRACE_S
    while _is_up(folder):
        if time.monotonic() > deadline:
            supervisor.kill()
        time.sleep(POLL_S)
    await_death([*everyone, *session(supervisor.pid)])
    return True


def _stays_removed(cluster: Cluster, machine: int, stop: threading.Event, code: int) -> bool:
    """If its node has exited as removed, this waits until the machine is restored or the cluster stops."""
    if code != EXIT_REMOVED:
        return False
    with closing(Etcd(cluster)) as store:
        while not stop.wait(ROSTER_EVERY_S):
            try:
                if machine not in read_roster(store)[0].removed:
                    return False
            except Unavailable:
                ask_around(cluster)  # the keepers may have changed
    return True


def supervise(folder: Path) -> None:
    stop = threading.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, lambda *_: stop.set())
    write_atomically(folder / PID_FILE, f"{os.getpid()}\n".encode(), durable=False)
    nodes, cluster = {}, load_cluster(folder / FILE_NAME)
    for index in range(len(cluster.machines)):
        disk = disk_of(folder / FILE_NAME, index)
        flags = [
            f"--cluster={folder / FILE_NAME}",
            f"--machine={index}",
            f"--folder={disk}",
        ]
        command = [*module_command("turncoat"), "node", *flags]
        stays_removed = partial(_stays_removed, cluster, index, stop)
        nodes[disk] = Supervised(command, folder / f"node{index}.log", exited=stays_removed)
        nodes[disk].start()
    listed, claims = None, Claims()
    while not all(node.done for node in nodes.values()):
        # Nothing listens on a removed machine's ports. New clusters and stopped ones both heed this claim.
        claims.take(port_claim(machine.http_port) for machine in cluster.machines)
        if stop.is_set():
            for node in nodes.values():
                node.stop(NODE_GRACE_S)
        entries = [entry for disk, node in nodes.items() for entry in _processes_of(disk, node)]
        if entries != listed:
            with suppress(OSError):
                write_processes(folder, entries)
                listed = entries
        time.sleep(POLL_S)
    write_processes(folder, [])
    (folder / PID_FILE).unlink(missing_ok=True)


def _processes_of(disk: Path, node: Supervised) -> list[ProcessEntry]:
    """None if the list is one that an earlier node left behind."""
    entries = read_processes(disk / NODE_FOLDER)
    return entries if any(entry.pid == node.pid for entry in entries) else []


def _is_up(folder: Path) -> bool:
    try:
        with lock_folder(folder):
            return False
    except FolderBusy:
        return True


def _supervisor(folder: Path) -> psutil.Process:
    deadline = time.monotonic() + LOCK_S
    while time.monotonic() < deadline:
        with suppress(OSError, ValueError, psutil.Error):
            process = psutil.Process(int((folder / PID_FILE).read_text()))
            if "turncoat.server.up_down" in process.cmdline():
                return process
        time.sleep(POLL_S)
    raise FolderBusy(f"{folder} is in use by another turncoat command than `up`")


def _await_ready(folder: Path, keep_days: float | None) -> None:
    """Ready means that every node reports, one is the scheduler, and every node serves the queue.

    `keep_days` is stored as soon as etcd answers, before anything is deleted under an older setting.
    """
    cluster = load_cluster(folder / FILE_NAME)

    def seen_by(index: int) -> list[MachineView]:
        """Of those that `up` starts."""
        seen = Connection(url_of(cluster, index), admin_token(cluster), patience_s=0).seen_by_one()
        return [each for each in seen.machines if each.machine < len(cluster.machines)]

    deadline = time.monotonic() + READY_S
    while True:
        try:
            if keep_days is not None:
                with closing(Etcd(cluster)) as store:
                    keep_for(cluster, store, keep_days)
                keep_days = None
            for each in seen_by(cluster.keepers[0]):
                machines = seen_by(each.machine)
                if not (
                    all(machine.up for machine in machines) and any(machine.scheduler for machine in machines)
                ):
                    raise NotNow("not every machine has reported")
            return
        except (NotNow, Unavailable) as error:
            require_starting(cluster)
            if time.monotonic() > deadline:
                why = diagnose(cluster) or error
                raise NotNow(f"the cluster did not come up ({why}). See the logs in {folder}") from error
            time.sleep(POLL_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--folder", type=Path, required=True)
    flags = parser.parse_args()
    deadline = time.monotonic() + LOCK_S
    while time.monotonic() < deadline:
        with suppress(FolderBusy), lock_folder(flags.folder):
            return supervise(flags.folder)
        time.sleep(POLL_S / 10)


if __name__ == "__main__":
    main()
