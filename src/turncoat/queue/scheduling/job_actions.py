"""What the scheduler does for one job: prepare it, score it, save its logs, store its results, delete it.

Each action may block, may fail half-way, and is safe to run again on this keeper or another. None waits
for a scorer, which takes as long as a researcher's code does.
"""

import errno
import math
import secrets
import shutil
import threading
import time
from collections import Counter
from collections.abc import Collection
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from turncoat.bundle.bundle import plugin_files
from turncoat.launch.sandboxes import for_a_job
from turncoat.ledger.client import Ledger
from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.trust.signing import secret_of_job
from turncoat.process.clean_process import Crashed, Hung
from turncoat.protocol.audit import Diverged, NotRepeatable
from turncoat.protocol.lead import State, Status
from turncoat.protocol.manifest import FormatError, Manifest, read_manifest
from turncoat.protocol.statements import Signer, key_seed
from turncoat.queue.access import name_of_secret
from turncoat.queue.errors import NotNow
from turncoat.queue.files import job_logs, outputs
from turncoat.queue.files.job_files import JobFiles
from turncoat.queue.files.outbox import SCORER, Outbox, with_earlier_stays
from turncoat.queue.job import OUTCOMES, Job, Measure, Outcome, Pace, Speed
from turncoat.queue.machine.bundle_builder import BundleBuilder
from turncoat.queue.policy.demand import need_of
from turncoat.queue.policy.disks import disk_of_job
from turncoat.queue.policy.widths import TIMED_STEPS
from turncoat.queue.scheduling.retention import latest_time
from turncoat.queue.scheduling.scorer import PATIENCE_S, SupervisedScorer, write_ending
from turncoat.queue.table import AWAY_S, QueueTable
from turncoat.report.compare import LOSS, figure_of
from turncoat.results.events import Event, read_events
from turncoat.results.files import (
    STATUS_FILE,
    SUMMARY_FILE,
    RunStatus,
    Summary,
    read_summary,
    write_status,
)
from turncoat.spec import PluginError, SpecError
from turncoat.spec.errors import Hindered, as_reason
from turncoat.spec.frozen.boundary import SCRATCH
from turncoat.system.disk import FULL, OF_A_PATH, UNREADABLE, require_working
from turncoat.system.failures import Failure
from turncoat.system.scratch import written_in

PREPARE_TRIES = 3  # for a process that dies, as it does when memory runs short
LASTING_ERRORS = (*OF_A_PATH, errno.ENOENT, errno.EACCES, errno.EINVAL)  # on a disk that works
GATHER_S = 300.0  # in which no machine hands over a job's outputs, although they work
WEIGH_EVERY = 500  # steps at most


class JobActions:
    def __init__(self, cluster: Cluster, index: int, table: QueueTable, job_files: JobFiles) -> None:
        self._cluster = cluster
        self._index = index
        self._table = table
        self._job_files = job_files
        self._bundle_builder = BundleBuilder(partial(for_a_job, cluster.path, job_files.folder.parent))
        self._crashes: Counter[str] = Counter()
        self._hindered_at: dict[str, float] = {}  # by job: when this machine first failed its preparation
        self._scorers: dict[str, SupervisedScorer] = {}  # by run
        self._at_rest: dict[str, int] = {}  # by run: the turn after which its logs were saved whole
        self._weighed: dict[str, int] = {}  # by run that is scored: the last step that was
        self._gathering: dict[
            str, tuple[int, float]
        ] = {}  # by job: how many machines owe outputs, since when
        self._lock = threading.Lock()
        self.outbox = Outbox(
            table,
            job_files,
            index,
            SCORER,
            lambda run: [job_files.live_folder(run) / SCRATCH],
            self._is_scorer_at_work,
        )

    def prepare(self, job: Job) -> None:
        """Build the bundle, open the run in the ledger, and put the bundle on a majority of keepers."""
        if job.need.gpus and self._index not in self._cluster.with_gpus:
            raise NotNow("waits for a keeper with a GPU, which prepares it")
        package = self._job_files.need(job.package)
        with self._job_files.blobs.scratch() as scratch:
            try:
                bundle = self._bundle_builder.prepare(job, package, scratch, self._cluster.secret)
            except (SpecError, PluginError, Diverged, NotRepeatable, Crashed, OSError) as error:
                failure, now = Failure.of(error), time.monotonic()
                is_hindered = failure.errno in (*FULL, *UNREADABLE) or failure.is_a(Hindered)
                since = self._hindered_at.setdefault(job.id, now) if is_hindered else -math.inf
                if isinstance(error, OSError) and error.errno not in LASTING_ERRORS:
                    raise
                require_working(scratch)
                if now - since < PATIENCE_S:  # by when the office has gone to any keeper that has yet to try
                    raise NotNow(str(error)) from error
                self._crashes[job.id] += 1
                may_pass = isinstance(error, Crashed | OSError) and not isinstance(error, Hung)
                if may_pass and self._crashes[job.id] < PREPARE_TRIES:
                    raise NotNow(str(error)) from error
                self._store_without_bundle(job, self._pack_in(scratch, job))
                while current := self._unprepared(job):
                    self._table.end(current, "failed", str(error))
                return
            manifest, genesis = read_manifest(bundle)
            names = {self._job_files.blobs.adopt(file) for file in bundle.rglob("*") if file.is_file()}
            pack = self._pack_in(scratch, job)
        with self._ledger(job) as ledger:
            try:
                ledger.create(genesis, manifest.spec.storage)
            except ValueError:  # with another bundle, which nobody need have kept unless the job names it
                while current := self._unprepared(job):
                    self._table.change(current, run=f"{job.id}-{secrets.token_hex(4)}")
                if self._table.jobs.get(job.id, job).run != job.run:
                    ledger.delete()
                return
        while current := self._unprepared(job):
            packed = pack.added_to(current)
            self._table.name_blobs(
                current,
                partial(self._job_files.share, [*names, *pack.blobs]),
                results=packed.results,
                outputs_size=packed.outputs_size,
                outputs_lost=packed.outputs_lost,
                bundle=genesis.hex(),
                keyed_under=name_of_secret(self._cluster),
            )
        self._store_without_bundle(job, pack)

    def rekey(self, job: Job) -> None:
        """Make a job that was prepared before a rotation, and has never started, a run of the new secret."""
        run, old = self._rekeyed_run(job), self._manifest(job)
        secret = secret_of_job(self._cluster.secret, run)
        keys = [Signer(key_seed(secret, run, worker)).public for worker in range(job.workers)]
        with self._job_files.blobs.scratch() as scratch:
            (scratch / "manifest").write_bytes(replace(old, run=run, public_keys=keys).encode())
            name = self._job_files.blobs.adopt(scratch / "manifest")
        with self._ledger(replace(job, run=run)) as ledger:
            ledger.create(bytes.fromhex(name), old.spec.storage)
        share = partial(self._job_files.share, [name])
        self._table.name_blobs(job, share, run=run, bundle=name, keyed_under=name_of_secret(self._cluster))
        if self._table.jobs.get(job.id, job).run != job.run:
            with self._ledger(job) as ledger:
                ledger.delete()

    def score(self, job: Job) -> SupervisedScorer:
        if job.has_outputs:
            self._table.amend(job.id, partial(with_earlier_stays, self._cluster))
        with self._job_files.lock_of(job.run), self._lock:
            if job.run not in self._scorers:
                self._job_files.scoring.add(job.run)
                self._scorers[job.run] = SupervisedScorer(
                    self._cluster, self._index, self._table, self._job_files, job, self._before_scoring
                )
                self._scorers[job.run].child.start()
            return self._scorers[job.run]

    def score_only(self, runs: Collection[str]) -> None:
        for run, scorer in self._scorers.copy().items():
            if run not in runs or scorer.kill_if_hung():
                self._stop_scorer(run)

    def is_scored(self, job: Job) -> bool:
        return job.run in self._scorers

    def is_hindered(self, job: Job) -> bool:
        """Whether its code has met an error of this machine, such as a full temporary folder."""
        if job.bundle is None:
            return job.id in self._hindered_at
        return (scorer := self._scorers.get(job.run)) is not None and scorer.is_hindered

    def scorer_stopped(self, job: Job) -> bool:
        scorer = self._scorers.get(job.run)
        return scorer is not None and (scorer.child.done or scorer.trouble is not None)

    def awaits_scorer(self, job: Job) -> bool:
        """Whether `finish` has done all that it can for now."""
        scorer = self._scorers.get(job.run)
        return scorer is not None and scorer.is_told and not (scorer.child.done or scorer.is_hopeless)

    def trouble_of(self, job: Job) -> str:
        scorer = self._scorers.get(job.run)
        return f"its scorer keeps failing ({trouble})" if scorer and (trouble := scorer.trouble) else ""

    def status_of(self, job: Job) -> Pace | None:
        """What the job's scorer last wrote."""
        if (scorer := self._scorers.get(job.run)) is None or not scorer.is_ready:
            return None
        try:
            data = (self._job_files.live_folder(job.run) / STATUS_FILE).read_bytes()
            status = msgspec.json.decode(data, type=RunStatus)
        except (OSError, msgspec.DecodeError):
            return None
        state = status.state if status.state == "starting" or status.state == "stalled" else "running"
        return Pace(max(status.step, job.step), state, status.reason, slow=status.slow or ())

    def may_have_unsaved_logs(self, job: Job) -> bool:
        if scorer := self._scorers.get(job.run):
            return scorer.is_ready
        return job.phase == "paused" and job.bundle is not None and self._at_rest.get(job.run) != job.turns

    def has_unsaved_events(self, job: Job) -> bool:
        scorer = self._scorers.get(job.run)
        return scorer is not None and scorer.events_bytes() != scorer.saved_events_bytes

    def save_logs(self, job: Job) -> None:
        """Put their new lines on a majority of keepers, and name those in the job."""
        files, folder = self._job_files, self._job_files.live_folder(job.run)
        with files.lock_of(job.run):
            scorer = self._scorers.get(job.run)
            events_bytes = scorer.events_bytes() if scorer else 0
            files.copy_logs(job, self._cluster.keepers)
            is_held = job_logs.count_held(folder, job.logs) == len(job.logs)
            news = job_logs.cut(folder, job.logs) if is_held else None
            if scorer and not (scorer.check_sources() and is_held):
                self._stop_scorer(job.run)  # its disk has failed it, or another scheduler has saved lines
                return
        if news:
            segments, data = news
            with files.blobs.scratch() as scratch:
                (scratch / "segment").write_bytes(data)
                name = files.blobs.adopt(scratch / "segment")
            if not self._table.name_blobs(job, partial(files.share, [name]), logs=segments):
                return
        if scorer is None:
            self._at_rest[job.run] = job.turns
        else:
            scorer.saved_events_bytes = events_bytes

    def is_due_for_weighing(self, job: Job, step: int) -> bool:
        """Seldom, since it reads an aggregate."""
        last = self._weighed.get(job.run, 0)
        return job.run in self._scorers and step > last + min(last, WEIGH_EVERY)

    def weigh(self, job: Job) -> None:
        """Set more disk aside if its steps are larger than foreseen, as with a plug-in's `state`."""
        with suppress(Unavailable), self._ledger(job) as ledger:
            history = ledger.history()
            step = history.head()[0]
            if not step or (logged := history.aggregate(step)) is None:
                return
            manifest = self._manifest(job)
            cluster, width = self._cluster, len(job.placed(len(self._cluster.machines)))
            disk = disk_of_job(manifest.spec, manifest.size, 0, cluster, width, memoryview(logged).nbytes)
            need = need_of(now := self._table.jobs.get(job.id, job), cluster.keeper_set)
            disk_bytes = need.keepers * (disk.keeper - 4 * manifest.size) + need.bundle_bytes
            if disk_bytes <= need.disk_bytes or self._table.change(
                now, need=replace(need, disk_bytes=disk_bytes)
            ):
                self._weighed[job.run] = step

    def notice_end(self, job: Job) -> None:
        with self._ledger(job) as ledger:
            lead = ledger.read()
        if lead.status.ended:
            self._table.end(job, OUTCOMES[lead.status.state], lead.status.reason, step=lead.step)
        elif (scorer := self._scorers.get(job.run)) and scorer.is_hopeless:
            self._table.end(job, "failed", "it could not wait for its scorer any longer", step=lead.step)

    def finish(self, job: Job) -> None:
        """Make sure that the run commits no more. Once it is scored, store its results and close the job."""
        if job.bundle is None:
            self._close(job, reason=outputs.with_lack(job.reason, job))
            return
        folder = self._job_files.live_folder(job.run)
        folder.mkdir(parents=True, exist_ok=True)
        write_ending(job, folder)
        step = self._end_run(job)
        if job.started is None:
            self._close(job, reason=outputs.with_lack(job.reason, job))
            return
        scorer = self.score(job)
        scorer.is_told = True
        if not self.awaits_scorer(job):
            self._store_results(job, scorer, step)

    def delete(self, job: Job) -> None:
        """With the run that a `rekey` may have opened just before the job ended."""
        was_due = job.bundle and job.started is None and job.keyed_under != name_of_secret(self._cluster)
        for run in [job.run, self._rekeyed_run(job)] if was_due else [job.run]:
            with self._ledger(replace(job, run=run)) as ledger:
                ledger.delete()
        self._table.remove(job)

    def close(self) -> None:
        self.score_only([])

    def _ledger(self, job: Job) -> closing[Ledger]:
        return closing(Ledger(self._cluster, job.run, self._index))

    def _rekeyed_run(self, job: Job) -> str:
        return f"{job.id}-{name_of_secret(self._cluster)[:8]}"

    def _manifest(self, job: Job) -> Manifest:
        assert job.bundle is not None
        return msgspec.json.decode(self._job_files.need(job.bundle).read_bytes(), type=Manifest)

    def _pack_in(self, scratch: Path, job: Job) -> outputs.Pack:
        written = sorted(written_in(scratch / SCRATCH).items()) if job.has_outputs else []
        return outputs.pack(self._job_files, job, self._index, written)

    def _store_without_bundle(self, job: Job, pack: outputs.Pack) -> None:
        """If its preparation has failed, or it was cancelled meanwhile."""

        def change(now: Job) -> Job | None:
            takes_it = now.bundle is None and now.phase != "deleting" and pack.follows(now)
            return new if takes_it and (new := pack.added_to(now)) != now else None

        if job.has_outputs:
            share = partial(self._job_files.share, pack.blobs) if pack.blobs else None
            self._table.amend(job.id, change, share)

    def _unprepared(self, job: Job) -> Job | None:
        """The job as it is now, if it still waits for the bundle of this run."""
        now = self._table.jobs.get(job.id)
        return now if now and now.run == job.run and now.bundle is None and not now.outcome else None

    def _stop_scorer(self, run: str) -> None:
        with self._lock:
            if scorer := self._scorers.pop(run, None):
                scorer.stop()
            self._job_files.scoring.discard(run)
            self._weighed.pop(run, None)

    def _end_run(self, job: Job) -> int:
        """End the run in its leader's name, unless it has ended by itself. Returns its last step."""
        with self._ledger(job) as ledger:
            while not (lead := ledger.read()).status.ended:
                ledger.end(lead.epoch, Status("failed", job.reason))
        return lead.step

    def _store_results(self, job: Job, scorer: SupervisedScorer, step: int) -> None:
        files, folder, summary = self._job_files, self._job_files.live_folder(job.run), None
        if scorer.is_hopeless:
            scorer.stop()
            scorer.await_end()
        else:
            with suppress(FileNotFoundError, FormatError):
                summary = read_summary(folder)
        if job.has_outputs:
            self._await_outputs(job)
        is_sound = scorer.is_hopeless or summary is not None
        if not (scorer.check_sources() and is_sound) or job_logs.count_held(folder, job.logs) < len(job.logs):
            self._stop_scorer(job.run)
            raise NotNow("its results are scored again")
        outcome, reason = _ending(job, summary, self.trouble_of(job))
        state: State = "stopped" if outcome == "cancelled" else outcome
        if summary is None:
            write_status(folder, state, step, reason)
        with files.blobs.scratch() as scratch:
            for name in (*job_logs.LOGS, STATUS_FILE, *([SUMMARY_FILE] if summary else [])):
                if summary or (folder / name).exists():
                    try:
                        shutil.copy(folder / name, scratch)
                    except FileNotFoundError:
                        self._stop_scorer(job.run)
                        raise
            job_logs.end_events(scratch, Event(kind="state", step=step, state=state, text=reason))
            results = {file.name: files.blobs.adopt(file) for file in sorted(scratch.iterdir())}
        figures = {}
        if summary:
            figures = {
                "accuracy": summary.accuracy,
                **_measure_of(summary, self._manifest(job)),
                "speed": _speed_of(job, summary, folder),
            }
        fields = {"results": results | job.results, "reason": outputs.with_lack(reason, job), **figures}
        self._close(job, results.values(), step=step, outcome=outcome, **fields)

    def _await_outputs(self, job: Job) -> None:
        """From machines that work, and briefly from those that have just gone."""
        due, now = {*job.outputs_due.values()}, time.monotonic()
        count, since = self._gathering.get(job.id, (math.inf, now))
        if len(due) < count:
            self._gathering[job.id] = len(due), (since := now)
        lately = self._table.up(AWAY_S) if due else {}
        awaited = [
            m for m in due & lately.keys() if now - since < (GATHER_S if lately[m].can_host else AWAY_S)
        ]
        if awaited:
            raise NotNow(f"its outputs have yet to come from machine {min(awaited)}")
        del self._gathering[job.id]

    def _is_scorer_at_work(self, run: str) -> bool:
        return (scorer := self._scorers.get(run)) is not None and not scorer.child.done

    def _before_scoring(self, job: Job) -> None:
        """Only what a scorer runs can write there, and be missed if this machine dies."""
        if job.has_outputs and not all(
            where.startswith(("data", "defense")) for where in plugin_files(self._manifest(job).spec)
        ):
            self.outbox.begin(job)

    def _close(self, job: Job, names: Collection[str] = (), **fields: Any) -> None:
        fields |= {"phase": "closed", "logs": (), "closed": latest_time(self._cluster, self._table)}
        if names:
            self._table.name_blobs(job, partial(self._job_files.share, set(names)), **fields)
        else:
            self._table.change(job, **fields)


def _measure_of(summary: Summary, manifest: Manifest) -> dict[str, object]:
    """As in a report: the metric that ranks, or else the loss if there is no accuracy."""
    name, value, is_share = "loss", LOSS.of(summary) if summary.accuracy is None else None, False
    if column := next((each for each in manifest.columns if each.ranks), None):
        name, value, is_share = column.name, figure_of(column, summary), column.is_share
    if value is not None and math.isinf(value):
        return {"overflow": f"{name} {LOSS.shown(value)}"}
    return {"measure": None if value is None else Measure(name, value, is_share)}


def _speed_of(job: Job, summary: Summary, folder: Path) -> Speed | None:
    timings = [event.timing for event in read_events(folder) if event.timing]
    if summary.steps < TIMED_STEPS or not (summary.median_step_s and timings):
        return None
    speed = Speed(len(job.machines), summary.median_step_s, timings[-1].median_inputs_ms / 1000)
    return speed if timings[-1].machines == speed.width else None  # or else it has moved


def _ending(job: Job, summary: Summary | None, trouble: str) -> tuple[Outcome, str]:
    """The last steps' scores may change how a job ends, unless it was cancelled."""
    assert job.outcome is not None
    if summary is None:
        reason = "; ".join(filter(None, [job.reason, f"its results are incomplete, because {trouble}"]))
        return "cancelled" if job.outcome == "cancelled" else "failed", as_reason(reason)
    if job.outcome == "cancelled" or summary.state not in OUTCOMES:
        return job.outcome, job.reason
    return OUTCOMES[summary.state], as_reason(summary.reason)
