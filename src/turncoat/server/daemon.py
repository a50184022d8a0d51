"""The duties of a node: everything that one machine of a shared cluster runs.

The node supervises the machine's keeper and hosts, serves the HTTP interface and, on a keeper, stands
ready to be the scheduler. It takes no part in a step and keeps no state but files that it can get
again, so it may be killed at any moment; its children die with it. Each duty is a loop in a thread of
its own, so that one that waits for a quorum or a disk holds up no other.
"""

import asyncio
import logging
import os
import shutil
import signal
import threading
import time
from collections.abc import Callable
from contextlib import suppress

import psutil

from turncoat.launch.machine import Machine
from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.gateway import FEW_CLIENTS
from turncoat.ledger.known_keepers import learn
from turncoat.ledger.replication.identity import DiskOwner
from turncoat.queue.failures import Failures
from turncoat.queue.files.job_files import JobFiles
from turncoat.queue.files.upkeep import Upkeep
from turncoat.queue.job import NODE_FOLDER, Health
from turncoat.queue.keeper_change import KeeperTender
from turncoat.queue.machine.crash_loops import CrashLoops
from turncoat.queue.machine.fitness import Fitness
from turncoat.queue.machine.helpers import Helpers
from turncoat.queue.machine.hosts import Hosts
from turncoat.queue.policy.demand import DISK_RESERVE_BYTES
from turncoat.queue.releases import upgrade_if_due, why_waiting
from turncoat.queue.roster import MachineRoster
from turncoat.queue.scheduling.job_actions import JobActions
from turncoat.queue.scheduling.retention import Retention
from turncoat.queue.scheduling.scheduler import Scheduler
from turncoat.queue.table import QueueTable, Removed, Replaced
from turncoat.server.http.context import Context
from turncoat.server.http.server import serving
from turncoat.server.own_etcd import OwnEtcd
from turncoat.system.milestones import reached
from turncoat.system.processes import PROCESSES_FILE, ProcessEntry, write_processes
from turncoat.system.release import RELEASE
from turncoat.system.room import free_memory_bytes, total_memory_bytes

TICK_S = 0.1
QUEUE_EVERY_S = 0.2  # each round is a linearizable read, which costs etcd about 2 ms
MAX_QUEUE_EVERY_S = 0.8  # on a node that is one of many and no keeper
HEALTH_EVERY_S = 1.0
FILES_EVERY_S = 1.0
TIDY_SHARE = 0.005  # of a core, for going over every job that ever ran, or every process
MAX_TIDY_GAP_S, MAX_RESTORE_GAP_S = 60.0, 3.0
PROBE_EVERY_S, DISK_EVERY_S = 2.0, 0.5
WAKE_EVERY_S, MAX_WAKE_GAP_S = 3.0, 7.0
RETENTION_EVERY_S = 3.0
LAST_HAND_OVER_S = 25.0  # of outputs, as the node stops

log = logging.getLogger(__name__)


class NodeDaemon:
    def __init__(self, cluster: Cluster, machine: Machine, owner: DiskOwner, keep_days: float | None) -> None:
        self._cluster = cluster
        self._machine = machine
        self._index = machine.index
        self._is_in_crowd = not self._keeper and len(cluster.machines) > FEW_CLIENTS
        self._store = store = OwnEtcd(cluster, self._index, owner)
        self._retention = Retention(cluster, store, self._index, keep_days)
        self._table = QueueTable(
            store, (self._index, cluster.machines[self._index].replaced), self._on_roster
        )
        self._job_files = JobFiles(cluster, self._index, machine.folder / NODE_FOLDER)
        self._hosts = Hosts(cluster, self._table, machine, self._job_files)
        self._job_actions = JobActions(cluster, self._index, self._table, self._job_files)
        self._scheduler = Scheduler(cluster, self._table, machine, self._job_actions)
        self._stopping = threading.Event()
        self._upkeep = Upkeep(cluster, self._index, self._table, self._job_files, self._stopping)
        self._fitness = Fitness(cluster, self._index, machine.folder / NODE_FOLDER)
        self._is_in_the_way = False
        self._crash_loops = CrashLoops(self._table, machine, self._fitness)
        self._tender = KeeperTender(cluster, machine, store)
        self._failures = Failures()
        self._helpers = Helpers()
        self._context = Context(
            cluster, self._index, self._table, self._job_files, self._upkeep, machine.folder / NODE_FOLDER
        )
        self._has_read = threading.Event()  # the queue, and noted any resume
        self._reporting = threading.Lock()
        self._replaced: Replaced | None = None
        self._reported: tuple[float, list[str]] = (0.0, [])
        self._reported_problem = ""
        self._listed: list[ProcessEntry] = []

    @property
    def _keeper(self) -> bool:
        return self._cluster.machines[self._index].keeper

    async def serve(self) -> Replaced | None:
        """Until SIGTERM or Ctrl-C, or until it finds that another machine has its place."""
        stop = asyncio.Event()
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, stop.set)
        duties = {
            self._follow_queue: QUEUE_EVERY_S,
            self._tend_keeper: FILES_EVERY_S,
            self._report: TICK_S,
            self._list_processes: TICK_S,
            self._restore_live: FILES_EVERY_S,
            self._keep_files: FILES_EVERY_S,
            self._hand_over: QUEUE_EVERY_S,
            self._scrub: FILES_EVERY_S,
            self._fitness.try_disk: DISK_EVERY_S,
            self._fitness.try_temporary_folder: DISK_EVERY_S,
            self._mind_disk: TICK_S,
            self._try_links: PROBE_EVERY_S,
            self._wake_helpers: WAKE_EVERY_S,
            self._retain: RETENTION_EVERY_S,
        }
        async with serving(self._context, lambda: self._fitness.disk_problem):
            for duty, every_s in duties.items():
                threading.Thread(
                    target=self._repeat, args=(duty, every_s), name=duty.__name__, daemon=True
                ).start()
            log.info("machine %d serves %s", self._index, self._context.url)
            await stop.wait()
            self._stopping.set()
            await asyncio.to_thread(self._sign_off)
        self._job_actions.close()
        self._hosts.stop()
        deadline = time.monotonic() + LAST_HAND_OVER_S
        if self._replaced is None or isinstance(self._replaced, Removed):
            self._job_actions.outbox.close(deadline)
            self._hosts.outbox.close(deadline)
        return self._replaced

    def _repeat(self, duty: Callable[[], None], every_s: float) -> None:
        while not self._stopping.is_set():
            try:
                with self._failures.noted(duty.__name__.strip("_")):
                    duty()
            except Replaced as error:
                self._replaced = error
                self._stopping.set()
                os.kill(os.getpid(), signal.SIGTERM)
            self._stopping.wait(every_s)

    def _follow_queue(self) -> None:
        if self._is_in_crowd and self._has_read.is_set():
            crowd_s = QUEUE_EVERY_S * len(self._cluster.machines) / FEW_CLIENTS
            self._stopping.wait(min(MAX_QUEUE_EVERY_S, crowd_s) - QUEUE_EVERY_S)
        self._cluster.take_in_added()
        self._table.refresh(healths=not (self._is_in_crowd and self._has_read.is_set()))
        if self._index in self._cluster.dropped:
            self._table.change_roster(lambda roster: roster.with_returned(self._index), None)
        elif self._index in self._cluster.removed and not self._is_needed():
            raise Removed(
                f"machine {self._index} has been removed from the cluster. "
                f"`turncoat machine restore {self._index}` takes it back"
            )
        if not self._has_read.is_set():
            self._table.resume_if_stopped(self._cluster)
            self._retention.announce(self._table.healths)
            self._has_read.set()
        reached("the node has read the queue")
        if why_waiting(self._table, self._index):
            if self._keeper:
                upgrade_if_due(self._cluster, self._table, self._index)
            return
        if self._keeper and not self._stopping.is_set():
            with self._failures.noted("scheduling"):
                self._scheduler.tick()
        elif not self._keeper:
            self._job_actions.score_only([])  # it may have been the scheduler
        if not self._stopping.is_set():
            self._hosts.tick()

    def _is_needed(self) -> bool:
        jobs = self._table.jobs_on(self._index, len(self._cluster.machines))
        return bool(
            self._hosts.hosted() or jobs or self._table.owed_by(self._index, not self._fitness.host_problem)
        )

    def _on_roster(self, roster: MachineRoster) -> None:
        own = self._cluster.machines[self._index]
        for other in roster.machines[self._index : self._index + 1]:
            if other.joined and (other.address, other.port) != (own.address, own.port):
                raise Replaced(
                    f"{other.address}:{other.port} has joined as machine {self._index}. "
                    "Take this one out of the cluster file, and start it with --join"
                )
        roster.apply(self._cluster)
        learn(self._cluster, self._store)

    def _mind_disk(self) -> None:
        """Jobs go on without a machine whose disk does not work, as without any that is paused.

        And without one that has stalled a job and alone cannot reach the keepers, to which it may owe inputs.
        """
        self._fitness.time_disk()
        self._machine.set_hosts_aside(bool(self._fitness.disk_problem) or self._is_in_the_way)

    def _tend_keeper(self) -> None:
        self._is_in_crowd &= self._index not in self._cluster.all_keepers
        self._tender.tick(self._table.in_touch)

    def _retain(self) -> None:
        if self._has_read.is_set():
            self._retention.tick(self._table)

    def _report(self) -> None:
        """At once when a host has come or gone, because the scheduler may be waiting for its room."""
        hosted, (then, before) = self._hosts.hosted(), self._reported
        problem = self._fitness.disk_problem + why_waiting(self._table, self._index)
        every_s = TICK_S if problem != self._reported_problem else HEALTH_EVERY_S
        if hosted != before or time.monotonic() - then >= every_s:
            self._reported_problem = problem
            self._write_health(hosted)

    def _sign_off(self) -> None:
        """While its etcd still runs, so that a majority of keepers can do so, in whatever order they stop."""
        if self._keeper and not self._replaced:
            with suppress(Unavailable, OSError):
                if self._has_read.is_set():
                    self._table.mark_stopped(self._index)
                self._write_health(self._hosts.hosted())

    def _write_health(self, hosted: list[str]) -> None:
        if self._has_read.is_set():  # a machine that was replaced must not speak for the new one
            with self._reporting:
                self._table.write_health(self._index, self._health(hosted))
                self._reported = (time.monotonic(), hosted)

    def _health(self, hosted: list[str]) -> Health:
        """Machines that share an address share a computer, so each reports its part of it."""
        address = self._cluster.machines[self._index].address
        members = [self._cluster.machines[each] for each in {self._index, *self._cluster.members}]
        neighbours = [machine for machine in members if machine.address == address]
        keepers = max(1, sum(machine.keeper for machine in neighbours))
        disk = shutil.disk_usage(self._machine.folder)
        free_bytes = 0 if self._fitness.is_full else disk.free // keepers
        waiting = why_waiting(self._table, self._index)
        problems = [waiting, self._machine.keeper_trouble(), self._fitness.problem]
        problems += [f"on machine {self._index}, {failure}" for failure in self._failures.lasting()]
        if free_bytes < DISK_RESERVE_BYTES:
            problems.append(f"the disk of machine {self._index} is full, or nearly")
        return Health(
            release=RELEASE,
            time=time.time(),
            keep_days=self._retention.days,
            load=psutil.cpu_percent() / 100,
            memory_bytes=total_memory_bytes() // len(neighbours),
            memory_free_bytes=free_memory_bytes() // len(neighbours),
            disk_bytes=disk.total // keepers,
            disk_free_bytes=free_bytes,
            jobs=hosted,
            ended=self._hosts.ended(),
            refused=self._crash_loops.given_up() | self._hosts.refused(),
            unsuited=self._hosts.unsuited(),
            problem="; ".join(filter(None, problems)),
            job_problems=self._hosts.job_problems(),
            listed=len(self._cluster.machines),
            can_host=not (waiting or self._fitness.host_problem),
            can_schedule=not (waiting or self._fitness.problem),
            stopped=self._stopping.is_set(),
        )

    def _list_processes(self) -> None:
        """Beside the node's files, because the keeper lists its own processes in the machine's folder."""
        folder, entries = self._machine.folder / NODE_FOLDER, self._machine.processes()
        entries.insert(0, ProcessEntry("node", self._index, os.getpid()))
        if entries != self._listed or not (folder / PROCESSES_FILE).exists():
            folder.mkdir(exist_ok=True)
            write_processes(folder, entries)
            self._listed = entries

    def _restore_live(self) -> None:
        began_s = time.thread_time()
        self._upkeep.restore_live()
        self._rest_after(began_s, MAX_RESTORE_GAP_S)

    def _keep_files(self) -> None:
        if self._has_read.is_set():
            began_s = time.thread_time()
            self._upkeep.restore_closed()
            self._upkeep.tidy()
            self._hosts.drop_old_logs()
            self._rest_after(began_s)

    def _hand_over(self) -> None:
        if self._has_read.is_set() and not why_waiting(self._table, self._index):
            self._hosts.outbox.tick()
            self._job_actions.outbox.tick()

    def _scrub(self) -> None:
        if self._has_read.is_set():
            self._upkeep.scrub()

    def _try_links(self) -> None:
        jobs, heads, now = self._table.jobs, self._table.heads, time.monotonic()
        hosted = [key for key in self._hosts.hosted() if key in jobs and key in heads]
        has_stalled_job = any(heads[key].is_stalled(jobs[key], now) for key in hosted)
        # Asked before the try, so that a cut from everybody that heals meanwhile does not count.
        is_suspect = has_stalled_job and self._fitness.lacks_keepers and self._do_keepers_work()
        if self._keeper or has_stalled_job or self._table.in_touch:  # or it counts as down anyway
            self._fitness.try_links(has_stalled_job, self._job_files.stuck_at, bool(self._hosts.problems))
        self._is_in_the_way = self._fitness.lacks_keepers and (self._is_in_the_way or is_suspect)

    def _do_keepers_work(self) -> bool:
        if self._is_in_crowd:  # which reads the healths only on demand
            with suppress(Unavailable):
                self._table.refresh()
        able = {machine for machine, health in self._table.up().items() if health.can_host} - {self._index}
        return len(able.intersection(self._cluster.keepers)) >= self._cluster.majority

    def _wake_helpers(self) -> None:
        began_s = time.thread_time()
        self._helpers.wake({entry.pid for entry in self._machine.processes()})
        self._rest_after(began_s, MAX_WAKE_GAP_S)

    def _rest_after(self, began_s: float, most_s: float = MAX_TIDY_GAP_S) -> None:
        self._stopping.wait(min(most_s, (time.thread_time() - began_s) / TIDY_SHARE))
