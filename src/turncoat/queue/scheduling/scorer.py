"""One job's scorer on the scheduler's machine: restarted when it dies or hangs, and in the end given up."""

import time
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from turncoat.launch.relays import relay_for
from turncoat.launch.sandboxes import for_a_job, show_cluster_file, watch_rules
from turncoat.ledger.client import Ledger
from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.replication.health import problem_of, survey
from turncoat.ledger.trust.permit import permit_for
from turncoat.process.exits import MET_PASSING_ERROR
from turncoat.process.supervised import StartTerms, Supervised
from turncoat.protocol.lead import Status
from turncoat.protocol.manifest import FormatError, read_manifest
from turncoat.protocol.stalls import AWAITS_SCORER
from turncoat.queue.errors import NotNow
from turncoat.queue.files.blobs import has_name, unless_damaged
from turncoat.queue.files.job_files import JobFiles
from turncoat.queue.job import Job
from turncoat.queue.policy.demand import is_full
from turncoat.queue.table import QueueTable
from turncoat.queue.watch import ENDING_FILE, UNREADABLE
from turncoat.results import events
from turncoat.results.files import BUNDLE, METRICS_FILE, STATUS_FILE, SUMMARY_FILE
from turncoat.system.family import VANISH_S
from turncoat.system.files import write_atomically
from turncoat.system.processes.programs import module_command

HUNG_S = 120.0  # without writing its status, which it does every second once it has loaded
TRIES = 5  # that get no further, on a sound cluster, before a job closes without its summary
PATIENCE_S = 60.0  # and for so long
TRAINING_SET = "train_x.npy"  # the largest file, on which no score rests


def write_ending(job: Job, folder: Path) -> None:
    status = Status(job.outcome if job.outcome and job.outcome != "cancelled" else "stopped", job.reason)
    write_atomically(folder / ENDING_FILE, msgspec.json.encode(status), durable=False)


class SupervisedScorer:
    def __init__(
        self,
        cluster: Cluster,
        index: int,
        table: QueueTable,
        job_files: JobFiles,
        job: Job,
        before_start: Callable[[Job], None] = lambda _: None,
    ) -> None:
        self._before_start = before_start
        self._cluster, self._index, self._table, self._job_files = cluster, index, table, job_files
        self._job, self._folder = job, job_files.live_folder(job.run)
        command = module_command("turncoat.queue.watch", machine=index, folder=self._folder, turn=job.turns)
        self.child = Supervised(command, self._folder / "scorer.log", self._prepare, self._on_exit, warm=True)
        self._failed_at: list[float] = []
        self._measured_bytes = 0
        self._last_words = ""
        self._sources: dict[Path, tuple[int, str]] = {}  # the inode and blob of each file that it may map
        self._sign, self._sign_at = (0, 0), time.monotonic()
        self.is_ready = False  # whether the folder has been prepared for it
        self.is_told = False  # that its run has ended
        self.is_hindered = False  # by its machine, as it last ended
        self.saved_events_bytes = 0

    @property
    def trouble(self) -> str | None:
        return self._last_words if len(self._failed_at) > 1 else self.child.trouble

    @property
    def is_hopeless(self) -> bool:
        failed_at = self._failed_at
        return len(failed_at) >= TRIES and failed_at[-1] - failed_at[0] >= PATIENCE_S

    def events_bytes(self) -> int:
        with suppress(OSError):
            return (self._folder / events.FILE_NAME).stat().st_size
        return 0

    def kill_if_hung(self) -> bool:
        """Whether it does not even go when it is killed, as when it waits for a disk that hangs."""
        now, written_ns = time.monotonic(), 0
        with suppress(OSError):
            written_ns = (self._folder / STATUS_FILE).stat().st_mtime_ns
        if (sign := (self.child.pid or 0, written_ns)) != self._sign:
            self._sign, self._sign_at = sign, now
        elif sign[0] and now - self._sign_at > HUNG_S:
            self.child.kill()
            return now - self._sign_at > HUNG_S + VANISH_S
        return False

    def check_sources(self) -> bool:
        """Whether the bundle is still what it was started on. If not, the next scorer drops the tails."""
        with unless_damaged():
            sources = self._sources.items()
            if all(path.stat().st_ino == inode and has_name(path, name) for path, (inode, name) in sources):
                return True
        self._job_files.misled.add(self._job.run)
        return False

    def stop(self) -> None:
        self.child.stop(0.0)
        self.child.kill()

    def await_end(self) -> None:
        """After `stop`. A killed process writes nothing new, but a preparation may be rewriting logs."""
        self.child.join(VANISH_S)
        if not (self.child.done or self.child.pid):
            raise NotNow("its scorer has yet to stop")

    def _prepare(self) -> StartTerms:
        self.is_ready = False
        job = self._table.jobs.get(self._job.id, self._job)
        if not job.live:
            raise OSError("the job has closed")
        self.check_sources()
        try:
            self._job_files.begin_scoring(job)
            self._before_start(job)
        except NotNow as error:
            raise OSError(str(error)) from error
        files = {self._folder / path: name for path, name in self._job_files.bundle_of(job).items()}
        self._sources = {
            path: (path.stat().st_ino, files[path]) for path in files if path.name != TRAINING_SET
        }
        for name in (STATUS_FILE, SUMMARY_FILE):
            (self._folder / name).unlink(missing_ok=True)
        if job.phase == "closing":
            write_ending(job, self._folder)
        cluster, disk = self._cluster, self._job_files.folder.parent
        try:
            spec = read_manifest(self._folder / BUNDLE)[0].spec
            relay = relay_for(spec, cluster.path, disk)
        except FormatError as error:
            raise OSError(str(error)) from error
        permit = permit_for(known := cluster.reread(), job.run, show_cluster_file(cluster.path, disk), relay)
        self.is_ready = True
        blobs = map(self._job_files.blobs.path, files.values())
        sandbox = for_a_job(cluster.path, disk, self._folder, job.edition, blobs)
        needs_new_rules = watch_rules(cluster, sandbox, disk)
        return StartTerms(
            sandbox,
            msgspec.msgpack.encode(permit),
            spec.flaws,
            are_outdated=lambda: needs_new_rules() or cluster.keepers != known.keepers,
        )

    def _on_exit(self, code: int) -> bool:
        self.is_hindered = code == MET_PASSING_ERROR
        if code == 0:
            return True
        self._last_words = self.child.last_logged() if code > 0 else f"it was killed by signal {-code}"
        measured_bytes, is_own_fault = 0, False
        with suppress(OSError):
            is_own_fault = (self.is_told or self._holds_up_its_run()) and self._is_cluster_sound()
            measured_bytes = (self._folder / METRICS_FILE).stat().st_size
        earlier = self._failed_at if measured_bytes <= self._measured_bytes else []
        self._failed_at = [*earlier, time.monotonic()] if is_own_fault else []
        self._measured_bytes = measured_bytes
        return False

    def _holds_up_its_run(self) -> bool:
        with suppress(Unavailable), closing(Ledger(self._cluster, self._job.run, self._index)) as ledger:
            return ledger.read().status.reason == AWAITS_SCORER
        return False

    def _is_cluster_sound(self) -> bool:
        """A step that cannot be read may be on any keeper that is away."""
        own, reports = self._table.up().get(self._index), survey(self._cluster)
        sound = sum(not problem_of(report) for report in reports.values())
        needed = len(self._cluster.keepers) if UNREADABLE in self._last_words else self._cluster.majority
        return sound >= needed and own is not None and own.can_schedule and not is_full(own)
