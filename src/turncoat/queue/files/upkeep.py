"""Looks after one node's files of jobs: gets what it lacks, finds rot, and removes what no job needs.

A keeper removes a blob only if no job names it in a whole reading of the queue, made after it raised the
fence (see `table`). That blob has also been idle for a while, but only so that the fence is seldom raised.
"""

import secrets
import threading
import time
from collections.abc import Iterable, Mapping
from contextlib import AbstractContextManager, suppress

from turncoat.ledger.cluster import Cluster
from turncoat.queue.failures import Failures
from turncoat.queue.files.job_files import JobFiles
from turncoat.queue.files.rehashing import Rehashing
from turncoat.queue.job import Job, Segment
from turncoat.queue.table import QueueTable
from turncoat.results.files import STEPS_FILE
from turncoat.system.files import write_atomically

GUEST_S = 600.0  # how long a node that is no keeper holds an ended job that someone looked at
IDLE_S = 600.0  # a blob arrives before the job that names it, and the next job may use it again
COLLECT_EVERY_S = 60.0
CATCH_UP_S = 2.0  # in which a keeper that lacks only the newest files gets them
HASH_S = 3.0
POLL_S = 0.1
SCRUB_BYTES_PER_S = 20e6
SCRUB_FILE_BYTES = 100_000  # what a file counts as, beyond its size
SCRUB_EVERY_S = 86_400.0
SCRUBBED_FILE = "scrubbed"  # the id of the job that was scrubbed last
FENCED_FILE = "fenced"  # which process last raised the fence for this disk


class Upkeep:
    def __init__(
        self, cluster: Cluster, index: int, table: QueueTable, job_files: JobFiles, stopping: threading.Event
    ) -> None:
        self._index, self._table, self._job_files, self._stopping = index, table, job_files, stopping
        self._cluster = cluster
        self._logs: dict[str, tuple[Segment, ...]] = {}  # by run, as last written to its folder
        self._collected_at = self._scrub_at = 0.0
        self._failures, self._rehashing = Failures(), Rehashing(job_files.blobs)
        self._life = secrets.token_hex(8).encode()

    @property
    def _keeper(self) -> bool:
        return self._index in self._cluster.all_keepers

    def restore_live(self) -> None:
        """Only keepers get a package. Others would await it from a machine that never saw it needed."""
        here = self._job_files.blobs.names()
        jobs = [job for job in self._table.live_jobs() if job.bundle or job.package not in here]
        self._logs = {job.run: self._logs.get(job.run, ()) for job in jobs}
        wanted = (job for job in jobs if self._keeper or (job.bundle and self._index in job.machines))
        for job in self._until_stop(wanted):
            with self._restoring(job):
                self._job_files.restore(job)
                has_logs = (self._job_files.folder_of(job) / STEPS_FILE).exists()
                if self._keeper and job.logs and (job.logs != self._logs[job.run] or not has_logs):
                    self._job_files.copy_logs(job)
                    self._logs[job.run] = job.logs

    def restore_closed(self) -> None:
        closed = [job for job in self._table.jobs.values() if job.phase == "closed" and self._keeper]
        for job in self._until_stop(reversed(closed)):
            with self._restoring(job):  # tidying must go on when the disk is full
                self._job_files.restore(job)

    def lacking(self) -> list[str]:
        """The jobs of which this keeper lacks a file that was stored before this call.

        A file counts once it has been hashed anew.
        """
        self._fence_once()
        self._table.refresh()
        wanted = {job.id: self._job_files.names_of(job) for job in self._table.jobs.values()}
        blobs = self._job_files.blobs
        since = self._rehashing.since({name for names in wanted.values() for name in names or ()}, HASH_S)
        deadline = time.monotonic() + CATCH_UP_S
        while True:
            jobs, here = self._table.jobs, blobs.hashed(since)
            for job_id, then in list(wanted.items()):
                job = jobs.get(job_id)
                now = self._job_files.names_of(job) if job and job.phase != "deleting" else set()
                if any(names is not None and names <= here for names in (then, now)):
                    del wanted[job_id]
            if not wanted or time.monotonic() > deadline:
                return sorted(wanted, key=int)
            time.sleep(POLL_S)

    def tidy(self) -> None:
        """Remove what no job needs here."""
        jobs, last_id = self._table.jobs_and_last_id()
        if not last_id or not self._table.in_touch:
            return
        self._drop_folders(jobs, last_id)
        blobs, named = self._job_files.blobs, self._named()
        if named is None or not (idle := blobs.idle(named, IDLE_S)):
            return
        if self._keeper:
            if time.monotonic() - self._collected_at < COLLECT_EVERY_S:
                return
            self._collected_at = time.monotonic()
            self._table.raise_fence()
        if (named := self._named()) is not None:
            blobs.remove({name: since for name, since in idle.items() if name not in named})

    def scrub(self) -> None:
        """Hash every file of every job slowly, at each start and then daily, going on where it stopped."""
        if not self._keeper or time.monotonic() < self._scrub_at:
            return
        self._table.refresh()
        mark, blobs, done = self._job_files.folder / SCRUBBED_FILE, self._job_files.blobs, set[str]()
        began, after = time.monotonic(), 0
        with suppress(OSError, ValueError):
            after = int(mark.read_bytes())
        for number in sorted(map(int, self._table.jobs), key=lambda number: (number <= after, number)):
            if (job := self._table.jobs.get(str(number))) is None or job.phase == "deleting":
                continue
            if job.bundle is None and job.package in done:  # a sweep's jobs share it
                continue
            with self._restoring(job):
                self._job_files.restore(job)
            for name in (self._job_files.names_of(job) or set()) - done:
                size = blobs.path(name).stat().st_size if blobs.has_sound(name) else 0
                done.add(name)
                if self._stopping.wait((size + SCRUB_FILE_BYTES) / SCRUB_BYTES_PER_S):
                    return
            with suppress(OSError):
                write_atomically(mark, b"%d\n" % number, durable=False)
            with self._restoring(job):
                self._job_files.restore(job)
        self._scrub_at = began + SCRUB_EVERY_S

    def _restoring(self, job: Job) -> AbstractContextManager[None]:
        """No job's trouble keeps another's files away."""
        return self._failures.noted(f"restoring the files of job {job.id}")

    def _until_stop(self, jobs: Iterable[Job]) -> Iterable[Job]:
        return (job for job in jobs if not self._stopping.is_set())

    def _fence_once(self) -> None:
        """Nobody may go on to name a blob that only this keeper's last disk acknowledged."""
        mark = self._job_files.folder / FENCED_FILE
        with suppress(FileNotFoundError):
            if mark.read_bytes() == self._life:
                return
        self._table.raise_fence()
        write_atomically(mark, self._life, durable=False)

    def _named(self) -> set[str] | None:
        """The blobs that this node should hold. None if a keeper cannot tell."""
        named: set[str] = set()
        for job in self._table.jobs.values():
            if job.phase != "deleting" and (self._keeper or self._job_files.folder_of(job).exists()):
                if (names := self._job_files.names_of(job)) is None and self._keeper:
                    return None
                named.update(names or ())
        return named

    def _drop_folders(self, jobs: Mapping[str, Job], last_id: int) -> None:
        files = self._job_files
        for folder in [*files.folder.glob("live/*"), *files.folder.glob("ended/*")]:
            job_id = folder.name.partition("-")[0]
            job = jobs.get(job_id)
            if job is None or job.phase == "deleting":
                unused = job_id.isdecimal() and int(job_id) <= last_id
            elif folder != files.folder_of(job):
                unused = not job.live and (not self._keeper or job.bundle is None or files.holds(job))
                unused &= self._index not in job.outputs_due.values()  # a scorer's may lie there
            else:
                unused = not (self._keeper or job.live) and time.time() - folder.stat().st_mtime > GUEST_S
            if unused:
                files.drop(folder, is_deleted=job is None or job.phase == "deleting")
