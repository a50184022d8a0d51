"""Supervises every machine of a cluster on this computer, for the length of one run.

The launcher takes no part in the protocol and keeps no state of its own. Whenever it dies its children
die with it, and a new one goes on from the ledger's head.
"""

import signal
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Self

import msgspec
import psutil

from turncoat.bundle.rot import check_arrays
from turncoat.launch.crashes import crash_loop
from turncoat.launch.machine import Machine
from turncoat.launch.standby import Standby
from turncoat.ledger.client import Ledger
from turncoat.ledger.cluster import FILE_NAME as CLUSTER_FILE
from turncoat.ledger.cluster import load_cluster
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.replication.health import diagnose
from turncoat.protocol.lead import Lead, Status
from turncoat.protocol.manifest import Manifest, read_manifest
from turncoat.protocol.timing import Timing
from turncoat.results.events import log_event
from turncoat.results.files import BUNDLE, STEPS_FILE, SUMMARY_FILE, Progress, StepLine, Summary, write_status
from turncoat.results.follow import POLL_S, Follower
from turncoat.system.family import await_death, family
from turncoat.system.files import salvage_lines, sync
from turncoat.system.processes import ProcessEntry, write_processes
from turncoat.system.scheduling import homes_for
from turncoat.system.stopwatch import Stopwatch
from turncoat.worker.adoptions import ADOPTED_FOLDER, last_adopted

MACHINES_FOLDER = "machines"
FALSE_START_FILE = ".starting"  # exists until there is a bundle, and says that the files beside it are ours
INTERRUPTS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)

Cpus = Sequence[Sequence[int]]  # the processors of each machine; empty if all share all
Watch = Callable[[Status, Progress], bool | None]


class Launcher:
    """The machines of the cluster file in `out`. Inside the `with` block their keepers run."""

    def __init__(self, out: Path, cpus: Cpus, standby: Standby | None = None) -> None:
        self.cluster = load_cluster(out / CLUSTER_FILE)
        self._out = out
        self._cpus = cpus
        self._standby = standby
        self._machines: list[Machine] = []
        self._hosting: list[Machine] = []  # those with a host
        self._listed: list[ProcessEntry] | None = None

    def __enter__(self) -> Self:
        write_status(self._out, "starting", len(salvage_lines(self._out / STEPS_FILE, StepLine)))
        for index, machine in enumerate(self.cluster.machines):
            folder = self._out / MACHINES_FOLDER / str(index)
            cpus = self._cpus[index] if self._cpus else None
            notify = partial(log_event, self._out)
            self._machines.append(Machine(self.cluster.path, index, folder, machine.keeper, notify, cpus))
        self._hosting = [self._machines[index] for index in self.cluster.hosts]
        self._list_processes(None)
        return self

    def __exit__(self, *_: object) -> None:
        """Keepers are asked together, so that they can finish their copies from each other."""
        everyone = self._family("host", "keeper")
        in_a_hurry = bool(self._family("host"))  # after a second Ctrl-C, or an error
        try:
            for machine in self._machines:
                if in_a_hurry:
                    machine.kill()
                machine.stop_keeper()
            for machine in self._machines:
                machine.close()
        finally:
            for machine in self._machines:
                machine.kill()
            await_death(everyone)
            self._list_processes(None)

    def run(self, watch: Watch) -> Summary:
        """Start the hosts on the bundle in `out`, and stay until the run ends or is stopped."""
        manifest, genesis = read_manifest(self._out / BUNDLE)
        (self._out / FALSE_START_FILE).unlink(missing_ok=True)
        (self._out / SUMMARY_FILE).unlink(missing_ok=True)
        sync(self._out)
        bundle = self._out / BUNDLE
        check = partial(check_arrays, bundle, manifest)
        for machine, home in zip(self._hosting, homes_for(len(self._hosting)), strict=True):
            if self._standby:
                pause_s = Timing.away_s * Timing.for_size(manifest.size).scale
                machine.start_host(manifest.run, bundle, check=check, standby=self._standby, pause_s=pause_s)
            elif self._cpus:
                machine.start_host(manifest.run, bundle, len(self._cpus[machine.index]), check=check)
            else:
                machine.start_host(manifest.run, bundle, home=home, check=check)
        ledger = Ledger(self.cluster, manifest.run, follows=True)
        troubles = partial(self._troubles, manifest.run)
        with (
            closing(ledger),
            Follower(
                self._out, ledger, troubles, partial(diagnose, self.cluster), totals=ledger.phase_totals
            ) as follower,
        ):
            try:
                status = self._await_end(manifest, genesis, ledger, follower, watch)
            except KeyboardInterrupt:
                self._conclude(manifest.run, follower, Status("stopped", "interrupted"))
                raise
            with _first_interrupt_deferred():
                return self._conclude(manifest.run, follower, status)

    def _await_end(
        self, manifest: Manifest, genesis: bytes, ledger: Ledger, follower: Follower, watch: Watch
    ) -> Status:
        step, committed_at = follower.step, time.monotonic()
        while not follower.status.ended:
            # A ledger that has lost a run with committed steps must not begin it again.
            if follower.lead is None and follower.step == 0:
                with suppress(Unavailable):
                    ledger.create(genesis, manifest.spec.storage, is_scored=True)
            self._list_processes(follower.lead)
            able = [machine for machine in self._hosting if machine.host_state(manifest.run) != "refused"]
            if not able:
                return Status(
                    "stopped", f"every machine was turned away: {self._hosting[0].refusal(manifest.run)}"
                )
            if follower.step != step:
                step, committed_at = follower.step, time.monotonic()
            now = time.monotonic()
            if all(crashes := [crash_loop(each.crashes(manifest.run), committed_at, now) for each in able]):
                return Status("stopped", f"every machine's host keeps failing: {crashes[0]}")
            if stuck := follower.stuck:
                return Status("stopped", stuck)
            if watch(follower.status, follower.scorer.latest):
                return Status("stopped", "stopped on request")
            time.sleep(POLL_S)
        return follower.status

    def _conclude(self, run_id: str, follower: Follower, status: Status) -> Summary:
        follower.stopping = True
        if status.state == "finished":
            self._await_farewells(run_id, follower)
        hosts = self._family("host")
        for machine in self._machines:
            machine.stop_host(run_id)
        while any(machine.host_state(run_id) == "stopping" for machine in self._machines):
            time.sleep(POLL_S)
        await_death(hosts)
        self._list_processes(None)
        if follower.status.ended:  # perhaps while the hosts were stopping
            status = follower.status
        return follower.finish(status.state, status.reason)

    def _await_farewells(self, run_id: str, follower: Follower) -> None:
        """Let every worker adopt the last step. No fault outlasts the run, if it would keep one from that."""
        self._await_hosts(run_id)
        last = follower.lead.step if follower.lead else follower.step
        folders = [machine.host_folder(run_id) / ADOPTED_FOLDER for machine in self._hosting]
        done = {log.stem for each in folders for log in each.glob("*.log") if last_adopted(log) == last}
        if len(done) < read_manifest(self._out / BUNDLE)[0].spec.workers:
            for machine in self._hosting:
                machine.release_host(run_id)
            self._await_hosts(run_id)

    def _await_hosts(self, run_id: str) -> None:
        """A host that has just been restarted needs a moment before it ends by itself."""
        stopwatch = Stopwatch()
        while stopwatch.read() < Timing.muster_s:
            for machine in self._hosting:
                machine.wake_host(run_id)
            if not any(machine.is_host_awake(run_id) for machine in self._machines):
                return
            time.sleep(POLL_S)

    def _troubles(self, run_id: str) -> list[str]:
        troubles = [trouble for machine in self._machines for trouble in machine.troubles()]
        for machine in self._machines:
            if refusal := machine.refusal(run_id):
                troubles.append(f"machine {machine.index} was turned away ({refusal})")
        return troubles

    def _family(self, *roles: str) -> list[psutil.Process]:
        """Our children in these roles, with all that they started."""
        entries = (entry for machine in self._machines for entry in machine.processes())
        return [process for e in entries if e.role in roles for process in family(e.pid)]

    def _list_processes(self, lead: Lead | None) -> None:
        """A paused host may still call itself the leader, so the ledger has the last word."""
        entries = [
            msgspec.structs.replace(entry, leader=False)
            if entry.leader and lead is not None and lead.leader != entry.machine
            else entry
            for machine in self._machines
            for entry in machine.processes()
        ]
        if entries != self._listed:
            with suppress(OSError):  # a full disk stalls the run, and must not end it
                write_processes(self._out, entries)
                self._listed = entries


@contextmanager
def _first_interrupt_deferred() -> Iterator[None]:
    """Let the block end before the first signal that would raise takes effect. A second does at once."""
    is_main = threading.current_thread() is threading.main_thread()  # no other thread is interrupted
    handlers = {
        each: handler for each in INTERRUPTS if is_main and callable(handler := signal.getsignal(each))
    }
    deferred: list[int] = []

    def restore() -> None:
        for each, handler in handlers.items():
            signal.signal(each, handler)

    def defer(number: int, _: object) -> None:
        deferred.append(number)
        restore()

    for each in handlers:
        signal.signal(each, defer)
    try:
        yield
    finally:
        restore()
    for number in deferred:
        signal.raise_signal(number)
