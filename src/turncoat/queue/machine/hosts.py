"""Keeps this machine's hosts in step with the queue: one for each running job that is placed here.

Without a quorum nothing changes, so a machine that is cut off leaves its hosts as they are. A paused
job's host gets SIGTERM, which makes it save its workers' momenta. One whose job has got other
machines is told of them, and goes on. An ended job's host leaves by itself; its logs are
then kept in `logs/RUN` for a day, or until the job is deleted. Its outputs go to the `Outbox`, and then
the rest of its folder goes. So does that of a job that moved.
If it comes back, the logs of each earlier stay end up in `logs/RUN/stay-N`.
"""

import itertools
import math
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from turncoat.host.lineup import Lineup
from turncoat.launch.machine import Machine
from turncoat.ledger.cluster import Cluster
from turncoat.ledger.network.link_priority import precedence
from turncoat.protocol.timing import Timing
from turncoat.queue.errors import NotNow
from turncoat.queue.failures import JobFailures
from turncoat.queue.files.job_files import JobFiles
from turncoat.queue.files.outbox import HOST, Outbox
from turncoat.queue.files.own_folders import is_of_a_job
from turncoat.queue.job import Job, id_of
from turncoat.queue.policy.demand import SHORTEST_STEP_S
from turncoat.queue.table import QueueTable
from turncoat.results.files import BUNDLE
from turncoat.spec.frozen.boundary import SCRATCH
from turncoat.system.files import sync
from turncoat.system.scratch import remove_tree
from turncoat.worker.adoptions import ADOPTED_FOLDER, mend_logs

LEAVE_S = 5.0  # for a host to see the end of its run
FAREWELL_S = (
    2 * Timing.muster_s + LEAVE_S
)  # of a finished one: to get the last step, and for its workers to log it
KEEP_LOGS_S = 86_400.0
LOG_PATTERNS = ("*.log", "*.jsonl", ADOPTED_FOLDER)
CHORES = 8
RETRY_S = 0.5
MAX_PROBLEM_LENGTH = 1000


class Placement(NamedTuple):
    """What the scheduler writes in one change, and all of a job's hosts must agree on."""

    machines: tuple[int, ...] = ()  # with the leavers last
    leaving: tuple[int, ...] = ()
    keepers: tuple[int, ...] = ()


class Hosts:
    def __init__(self, cluster: Cluster, table: QueueTable, machine: Machine, job_files: JobFiles) -> None:
        self._cluster = cluster
        self._table = table
        self._machine = machine
        self._job_files = job_files
        self._pool = ThreadPoolExecutor(CHORES, thread_name_prefix="hosts")
        self._chores: dict[str, Future[None]] = {}  # by run
        self._ids: dict[str, str] = {}  # run: job, of each host that was started and not yet retired
        self._placed: dict[str, Placement] = {}  # by run, what its host was last told
        self._ended_at: dict[str, float] = {}
        self._starting = threading.Lock()
        self._failures, self._tending = JobFailures(), f"hosting it on machine {machine.index}"
        self.problems: dict[str, str] = {}
        self.outbox = Outbox(table, job_files, machine.index, HOST, self._scratches, self._is_at_work)

    def tick(self) -> None:
        self._chores = {run: chore for run, chore in self._chores.items() if not chore.done()}
        jobs = {job.run: job for job in self._table.live_jobs() if job.bundle and not job.outcome}
        for run in [
            run for run, job in jobs.items() if self._machine.index not in self._placement(job).machines
        ]:
            with self._failures.noted(jobs.pop(run).id, self._tending):
                self._machine.stop_host(run, 0.0)
        self.problems = {run: problem for run, problem in self.problems.copy().items() if run in jobs}
        for run, job in jobs.items():
            self._ended_at.pop(run, None)
            with self._failures.noted(job.id, self._tending):
                self._tend(job)
        runs = set(self._ids)
        with suppress(OSError):  # hosts must end on a dead disk too
            folders = self._machine.folder.glob("runs/*")
            runs.update(folder.name for folder in folders if is_of_a_job(folder, LEAVE_S))
        for run in runs - set(jobs):
            ended_at = self._ended_at.setdefault(run, time.monotonic())
            ended = self._table.jobs.get(self._ids.get(run, ""))
            leave_s = LEAVE_S
            if ended and ended.outcome == "finished":
                leave_s = FAREWELL_S
                with suppress(KeyError):  # it has just been retired
                    self._machine.release_host(run)  # no fault keeps its workers from the last steps
                    self._machine.wake_host(run)
            if self._machine.host_state(run) != "running" or time.monotonic() - ended_at > leave_s:
                self._do(run, partial(self._retire, run))

    def stop(self) -> None:
        for run in self._ids.copy():
            self._machine.stop_host(run)

    def hosted(self) -> list[str]:
        """The jobs whose host holds memory here."""
        ids = self._ids.copy()
        return [ids[run] for run in ids if self._is_at_work(run)]

    def ended(self) -> list[str]:
        """The jobs whose host has seen the end of its run."""
        ids = self._ids.copy()
        return [ids[run] for run in ids if self._machine.host_state(run) == "ended"]

    def refused(self) -> dict[str, str]:
        ids = self._ids.copy()
        return {
            ids[run]: self._machine.refusal(run) or "no reason given"
            for run in ids
            if self._machine.host_state(run) == "refused"
        }

    def unsuited(self) -> list[str]:
        """Those of them whose host did not get to work."""
        return [job_id for run, job_id in self._ids.copy().items() if self._machine.is_unsuited(run)]

    def job_problems(self) -> dict[str, str]:
        """Why the host of a job cannot start here, or keeps failing."""
        problems = self._machine.host_troubles() | self.problems
        return self._failures.shown() | {
            id_of(run): text[-MAX_PROBLEM_LENGTH:] for run, text in problems.items()
        }

    def drop_old_logs(self) -> None:
        """And those of deleted jobs."""
        before, (jobs, last_id) = time.time() - KEEP_LOGS_S, self._table.jobs_and_last_id()
        for folder in filter(is_of_a_job, self._machine.folder.glob("logs/*")):
            job = jobs.get(job_id := id_of(folder.name))
            is_old = folder.stat().st_mtime < before and (job is None or (job.ended or math.inf) < before)
            is_old &= not (job and self._machine.index in job.outputs_due.values())  # 0.8.0 put them here
            if is_old or (job.phase == "deleting" if job else int(job_id) <= last_id):
                remove_tree(folder)

    def _is_at_work(self, run: str) -> bool:
        return self._machine.host_state(run) in ("running", "stopping")

    def _scratches(self, run: str) -> list[Path]:
        """With those that release 0.8.0 has set aside."""
        earlier = (self._machine.folder / "logs" / run).glob(f"{SCRATCH}-*")
        return [*earlier, self._machine.host_folder(run) / SCRATCH]

    def _tend(self, job: Job) -> None:
        run, placement = job.run, self._placement(job)
        is_hosted = self._machine.host_state(run) == "running"
        if job.phase != "running" or (is_hosted and self._placed[run].keepers != placement.keepers):
            self._machine.stop_host(run)
        elif (last := max(placement.machines)) >= len(self._cluster.machines):
            self.problems[run] = f"the cluster file of machine {self._machine.index} lacks machine {last}"
        elif is_hosted and self._placed[run] != placement:
            self._do(run, lambda: self._machine.change_lineup(run, self._place(job, placement)))
        elif not self._job_files.holds(job):
            self._do(run, partial(self._get_files, job))
        elif run not in self._chores:
            self._start(job)

    def _get_files(self, job: Job) -> None:
        with precedence(self._machine.folder):
            self._job_files.complete(job)
        if self._table.jobs.get(job.id) == job:
            self._start(job)

    def _placement(self, job: Job) -> Placement:
        """Also any that this node's cluster file lacks, since all of a job's hosts must count alike."""
        machines = job.machines or job.placed(len(self._cluster.machines))
        return Placement((*machines, *job.leaving), job.leaving, tuple(self._cluster.keepers))

    def _place(self, job: Job, placement: Placement) -> Lineup:
        before = self._placed.get(job.run, Placement())
        left = {*before.machines} & {*self._cluster.removed, *before.leaving} - {*placement.machines}
        self._placed[job.run] = placement
        return Lineup(placement.machines, (*placement.leaving, *left), tuple(self._cluster.machines))

    def _start(self, job: Job) -> None:
        """A host gets the cores that it could use while it computes, which is more than its job's share."""
        with self._starting:
            if self._machine.host_state(job.run) in ("absent", "stopped"):
                lineup, listed = self._place(job, self._placement(job)), self._cluster.machines
                wanted = job.need.cores * job.step_s / SHORTEST_STEP_S
                share = min(1.0, wanted / sum(listed[machine].cores for machine in lineup.machines))
                cores = math.ceil(share * listed[self._machine.index].cores)
                self._ids[job.run] = job.id
                bundle, check = self._job_files.folder_of(job) / BUNDLE, partial(self._prepare, job)
                self.problems.pop(job.run, None)
                self._machine.start_host(job.run, bundle, cores, lineup, check=check, edition=job.edition)

    def _prepare(self, job: Job) -> None:
        try:
            self._job_files.complete(job)
        except NotNow as error:
            raise OSError(str(error)) from error
        self.outbox.begin(job)

    def _do(self, run: str, chore: Callable[[], object]) -> None:
        def attempt() -> None:
            try:
                chore()
                self.problems.pop(run, None)
            except (NotNow, OSError) as error:
                self.problems[run] = f"run {run} cannot start here: {error}"
                time.sleep(RETRY_S)
            except Exception as error:
                self._failures.note(id_of(run), f"handling its files on machine {self._machine.index}", error)
                time.sleep(RETRY_S)

        if run not in self._chores:
            self._chores[run] = self._pool.submit(attempt)

    def _retire(self, run: str) -> None:
        folder, logs = self._machine.host_folder(run), self._machine.folder / "logs" / run
        self._machine.stop_host(run, 0.0)
        if (job := self._table.jobs.get(id_of(run))) and self.outbox.needs_scratch(job):
            return
        try:
            logs.mkdir(parents=True, exist_ok=True)
            mend_logs(folder / ADOPTED_FOLDER)
            earlier = next(stay for n in itertools.count(1) if not (stay := logs / f"stay-{n}").exists())
            for path in [path for pattern in LOG_PATTERNS for path in folder.glob(pattern)]:
                if (logs / path.name).exists():
                    earlier.mkdir(exist_ok=True)
                    (logs / path.name).replace(earlier / path.name)
                    sync(earlier)
                path.replace(logs / path.name)
            for path in [*logs.glob(f"{ADOPTED_FOLDER}/*"), *logs.glob(ADOPTED_FOLDER), logs]:
                sync(path)
        finally:
            self._machine.forget(run)
            self._ids.pop(run, None)
            self._placed.pop(run, None)
            self._ended_at.pop(run, None)
