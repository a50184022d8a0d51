"""The keeper process: an etcd member, and a store of every run's files.

    python -m turncoat.ledger.keeper --cluster FILE --machine K --folder DIR

It acknowledges nothing until it has raised its incarnation, which voids all that an earlier process
on this disk acknowledged and no leader has committed yet. On SIGTERM it raises it once more, and
can then remove uncommitted files. It exits with 2 if starting it again would not help.
"""

import argparse
import contextlib
import functools
import logging
import os
import signal
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from turncoat.ledger import known_keepers
from turncoat.ledger.cluster import Cluster, load_cluster
from turncoat.ledger.errors import ClusterError, Unavailable
from turncoat.ledger.etcd import Etcd
from turncoat.ledger.files.items import StepFiles
from turncoat.ledger.keyspace import incarnation_key
from turncoat.ledger.network import messages
from turncoat.ledger.network.calls import Keepers
from turncoat.ledger.network.messages import (
    MAX_COMMITS,
    MAX_SMALL_ITEMS_BYTES,
    SMALL_BYTES,
    KeeperReply,
    Report,
    Request,
)
from turncoat.ledger.network.packed_aggregate import unpack_aggregate
from turncoat.ledger.network.server import KeeperServer, split
from turncoat.ledger.quorum.logged_values import LoggedValues
from turncoat.ledger.quorum.old_values import add_checksums
from turncoat.ledger.quorum.rejoin import EtcdMembership
from turncoat.ledger.replication.identity import DiskOwner
from turncoat.ledger.replication.replicas import TROUBLES, Replicas
from turncoat.ledger.run_clock import steady_clock
from turncoat.ledger.stops import come_back
from turncoat.spec import SpecError
from turncoat.system.files import FolderBusy, lock_folder, make_folder
from turncoat.system.heap import return_freed_memory
from turncoat.system.milestones import reached, start_log
from turncoat.system.processes import raise_open_files_limit, write_processes
from turncoat.system.room import require_disk

log = logging.getLogger("turncoat.ledger.keeper")

SWEEP_S = 0.5
IDLE_SWEEP_EVERY = 2  # times that
POLL_S = 0.02
INCARNATION_WAIT_S = 1.0
REJOIN_LIMIT_S, FENCE_LIMIT_S, FINISH_LIMIT_S = 3.0, 1.5, 8.0  # of the stages of stopping
HAND_OVER_S = 0.5
FATAL = 2


class Keeper:
    def __init__(self, cluster: Cluster, index: int, folder: Path) -> None:
        self._cluster, self._index, self._folder = cluster, index, folder
        self._owner = DiskOwner(cluster, index, folder)
        if index not in cluster.all_keepers and not self._owner.has_served:  # which may be needed yet
            known_keepers.ask_around(cluster)
            if index not in cluster.all_keepers:
                raise ClusterError(f"machine {index} is not one of the keepers {cluster.keepers}")
        self._heard = 0, time.monotonic()  # a version of the `KeeperSet`, and a moment after it was stored
        self._server = KeeperServer(cluster, index)
        self._etcd = Etcd(cluster, index)
        self._peers = Keepers(cluster, index, others_only=True)
        self._replicas = Replicas(cluster, index, folder)
        self._membership = EtcdMembership(cluster, index, folder, self._replicas.has_any, self._owner)
        self._incarnation = 0
        self._is_incarnate = threading.Event()
        self._steady_clock = steady_clock()
        self._stopping = threading.Event()  # no more writes are taken
        self._left = threading.Event()  # it no longer tends its etcd member
        self._is_finishing = False
        self._writes: set[int] = set()  # the threads that are in one
        self._hindrance = ""  # what kept the last sweep from its end
        self._failure: BaseException | None = None

    def run(self, is_told_to_stop: Callable[[], bool], keeps_room: bool) -> None:
        reached("the keeper has read its disk")
        self._spawn(lambda: self._server.serve(self._handle))
        tending = self._spawn(lambda: self._membership.run(self._left))
        self._spawn(lambda: self._membership.inspector.run(self._stopping))
        chores = [self._sweep, self._restore, lambda: self._replicas.scrub(self._stopping)]
        threads = [self._spawn(chore) for chore in chores]
        while not self._failure and not is_told_to_stop():
            time.sleep(2 * POLL_S)
        try:
            if self._failure:
                raise self._failure
            self._finish(threads)
            self._left.set()
            tending.join(POLL_S)
        finally:
            self._membership.stop(HAND_OVER_S if self._others_go_on() else 0.0, keeps_room)

    def _spawn(self, work: Callable[[], None]) -> threading.Thread:
        def guarded() -> None:
            try:
                work()
            except BaseException as error:
                self._failure = error

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def _sweep(self) -> None:
        while not self._stopping.is_set():
            try:
                if not self._incarnation:
                    self._membership.hold_place()
                    if not self._is_incarnate.is_set():
                        self._prepare()
                    self._incarnation = self._owner.raise_incarnation(self._etcd)
                    self._is_incarnate.set()
                    reached("the keeper has written to etcd")
                entry = self._replicas.sweep(also=incarnation_key(self._index))
                if not entry or entry.version != self._incarnation:  # a dead process's write came late
                    self._incarnation = 0
                self._hindrance = ""
            except TROUBLES as error:
                if not isinstance(error, Unavailable):  # of which `EtcdMembership` tells
                    self._note_hindrance(
                        f"it cannot follow the runs: {getattr(error, 'strerror', None) or error}"
                    )
            for _ in range(IDLE_SWEEP_EVERY):
                self._stopping.wait(SWEEP_S if self._incarnation else POLL_S)
                if not (self._incarnation and self._replicas.is_idle):
                    break

    def _prepare(self) -> None:
        """What must be known before the first acknowledgement."""
        log_of_etcd = functools.cache(lambda: LoggedValues(self._membership.process.data_folder))
        try:
            add_checksums(self._cluster, self._etcd, lambda stored: log_of_etcd().contradict(stored))
        except Unavailable as error:
            self._note_hindrance(str(error))
            raise
        come_back(self._cluster, self._etcd, self._index)
        for reply, _ in self._peers.answers(messages.GetLogged(), {}):
            self._replicas.hear(reply.logged)

    def _note_hindrance(self, hindrance: str) -> None:
        if hindrance != self._hindrance:
            log.warning("%s", hindrance)
        self._hindrance = hindrance

    def _restore(self) -> None:
        while not self._stopping.is_set():
            if not self._replicas.restore():
                self._stopping.wait(SWEEP_S / 2)

    def _finish(self, chores: list[threading.Thread]) -> None:
        """Leave complete copies, and stay until keepers that stop at the same time have theirs."""
        self._is_finishing = self._membership.is_stopping = True
        self._stopping.set()
        deadline = time.monotonic() + FINISH_LIMIT_S
        if self._is_incarnate.is_set():
            if self._index in self._cluster.keepers:
                _wait_until(lambda: self._membership.role == "voter", REJOIN_LIMIT_S)
            is_fenced = _wait_until(lambda: not self._writes, FENCE_LIMIT_S)
            _wait_until(lambda: not any(chore.is_alive() for chore in chores), FENCE_LIMIT_S)
            try:
                self._owner.raise_incarnation(self._etcd, FENCE_LIMIT_S)
            except Unavailable:
                is_fenced = False
            self._replicas.finish(is_fenced, deadline)
        self._is_finishing = False
        _wait_until(
            lambda: not any(report.finishing for report in self._peers.reports(self._peers.order).values()),
            deadline - time.monotonic(),
        )

    def _others_go_on(self) -> bool:
        reports = self._peers.reports(self._peers.order)
        return sum(each.ready for each in reports.values()) > len(self._cluster.all_keepers) // 2

    def _handle(self, request: Request, payload: memoryview) -> tuple[KeeperReply, bytes]:
        data: bytes | None = None
        match request:
            case _ if isinstance(request, messages.Put):
                return self._on_put(request, payload), b""
            case messages.GetCommits():
                return self._on_get_commits(request), b""
            case messages.GetSnapshots():
                return self._on_get_snapshots(request.run), b""
            case messages.GetFloor(run):
                return KeeperReply(floor=self._replicas.floor(run)), b""
            case messages.GetItem(run, item):
                data = self._replicas.read(run, item)
                if data is None and self._replicas.is_thinned(run, item):
                    return KeeperReply(thinned=True), b""
                if data is None:
                    self._replicas.suspect(run, item.step)
            case messages.GetSize(run, item):
                return KeeperReply(sizes=[self._replicas.store_reader(run).path(item).stat().st_size]), b""
            case messages.GetSmallItems():
                return self._on_get_small_items(request)
            case messages.Start():
                self._membership.on_start(request)
            case messages.Disown():
                self._membership.on_disown(request)
            case messages.Halt():
                self._membership.on_halt()
                return KeeperReply(report=self._report()), b""
            case messages.GetLogged():
                self._owner.confirm(self._etcd)  # the word of another cluster's disk stops no run
                return KeeperReply(logged=self._replicas.logged()), b""
            case messages.Scrub(after, for_s):
                scrubbed = self._replicas.scrub_now(after, for_s, self._stopping)
                return KeeperReply(report=self._report(), scrubbed=scrubbed), b""
            case messages.GetDate():
                return KeeperReply(date=time.time(), steady_s=self._steady_clock()), b""
            case messages.GetReport():
                return KeeperReply(report=self._report()), b""
        return KeeperReply(found=data is not None), data or b""

    def _on_put(self, request: Request, payload: memoryview) -> KeeperReply:
        _wait_until(lambda: self._is_incarnate.is_set() and self._membership.has_voted, INCARNATION_WAIT_S)
        incarnation = self._incarnation
        self._writes.add(threading.get_ident())
        try:
            if self._stopping.is_set():
                raise Unavailable("it is stopping")
            if not incarnation or not self._membership.has_voted:  # so no commit rests on one member's disk
                raise Unavailable(self._membership.reason or "it is waiting for etcd")
            match request:
                case messages.PutStep(run, sizes) if len(sizes) in (3, 4):
                    record, lab, *large = split(payload, sizes)
                    replica, files = self._replicas.open(run), StepFiles(bytes(record), bytes(lab), *large)
                    if lacking := replica.put_step(files):
                        return KeeperReply(lacking=[lacking])
                case messages.PutAggregate(run, step, packing):
                    self._replicas.open(run).put_ahead(step, "aggregate", unpack_aggregate(packing, payload))
                case messages.PutSnapshot(run, step):
                    self._replicas.open(run).put_ahead(step, "snapshot", payload)
                case messages.PutInputs(run, step, digests, sizes):
                    inputs = dict(zip(digests, split(payload, sizes), strict=True))
                    self._replicas.open(run).put_inputs(step, inputs)
                case messages.GetLacking(run, step, digests, wait):
                    return KeeperReply(lacking=self._replicas.open(run).lacking(step, digests, wait))
                case _:
                    raise ValueError("a step has three or four files")
        finally:
            self._writes.discard(threading.get_ident())
        return KeeperReply(incarnation=incarnation)

    def _on_get_commits(self, request: messages.GetCommits) -> KeeperReply:
        store_reader = self._replicas.store_reader(request.run)
        if request.first < 1 or request.run in self._replicas.rolled_back:
            return KeeperReply()
        if request.learn and request.first > store_reader.log_length() and not self._stopping.is_set():
            self._replicas.open(request.run).learn()
        count = min(request.count, MAX_COMMITS, store_reader.log_length() + 1 - request.first)
        commits = []
        for step, commit in enumerate(store_reader.commits(request.first, max(0, count)), request.first):
            if not commit:
                self._replicas.suspect(request.run, step)
                break
            commits.append(commit)
        return KeeperReply(commits=commits)

    def _on_get_small_items(self, request: messages.GetSmallItems) -> tuple[KeeperReply, bytes]:
        """Unchecked, since the caller checks each file, and asks again by itself for one that is wrong."""
        store_reader, room_bytes = self._replicas.store_reader(request.run), MAX_SMALL_ITEMS_BYTES
        files = [b""] * len(request.items)
        for index, item in enumerate(request.items):
            with contextlib.suppress(OSError), store_reader.path(item).open("rb", buffering=0) as file:
                if (size := os.fstat(file.fileno()).st_size) <= min(SMALL_BYTES, room_bytes):
                    files[index], room_bytes = file.read(size), room_bytes - size
        return KeeperReply(sizes=list(map(len, files))), b"".join(files)

    def _on_get_snapshots(self, run: str) -> KeeperReply:
        return KeeperReply(found=True, steps=self._replicas.open(run).snapshots())

    def _report(self) -> Report:
        report = self._membership.report()
        reason = report.reason or self._hindrance or self._replicas.trouble
        try:
            require_disk(self._folder, 0)
        except OSError as error:
            reason = error.strerror or reason
        if (heard := self._heard)[0] != (version := self._cluster.keeper_set.version):
            heard = self._heard = version, time.monotonic()
        votes = self._membership.is_serving and not self._membership.is_silent
        return replace(
            report,
            ready=votes and bool(self._incarnation) and not self._stopping.is_set(),
            restoring=self._replicas.behind,
            whole_at=version if self._replicas.holds_all_before(heard[1]) else 0,
            cluster_file=str(self._cluster.path.resolve()),
            finishing=self._is_finishing,
            reason=reason,
        )


def _wait_until(condition: Callable[[], bool], limit_s: float) -> bool:
    deadline = time.monotonic() + limit_s
    while not (holds := condition()) and time.monotonic() < deadline:
        time.sleep(POLL_S)
    return holds


def main() -> None:
    signals: list[int] = []
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, lambda received, _: signals.append(received))
    parser = argparse.ArgumentParser(description="Run one keeper of a cluster.")
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--machine", type=int, required=True)
    parser.add_argument("--folder", type=Path, required=True)
    parser.add_argument("--room", choices=["keep", "free"], help="what becomes of etcd's reserve at a stop")
    options = parser.parse_args()
    start_log(f"keeper {options.machine}:")
    raise_open_files_limit()
    return_freed_memory()
    try:
        cluster, folder = load_cluster(options.cluster), options.folder.absolute()
        make_folder(folder / "keeper")
        with lock_folder(folder / "keeper"):
            Keeper(cluster, options.machine, folder).run(lambda: bool(signals), options.room == "keep")
            with contextlib.suppress(OSError):
                write_processes(folder, [])
    except (ClusterError, FolderBusy, SpecError) as error:
        print(error, file=sys.stderr, flush=True)
        os._exit(FATAL)
    os._exit(0)  # other threads may be waiting for keepers that have gone


if __name__ == "__main__":
    main()
