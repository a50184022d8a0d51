"""Follows a run's committed steps and writes its results.

`catch_up` appends steps.jsonl at once. A thread writes metrics.jsonl behind it, with the
evaluations that are due. The store keeps their models until it is told that their lines are
safe, so a scorer that is slow or dies loses none.
"""

import threading
import time
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from statistics import median_low

import msgspec

from turncoat.defenses import make_defense
from turncoat.lab.roster import Roster
from turncoat.ledger.errors import Missing, Unavailable
from turncoat.ledger.files.history import History
from turncoat.ledger.keyspace import Resumes
from turncoat.process.clean_process import Crashed, Killed
from turncoat.protocol.lead import State, Status
from turncoat.protocol.manifest import FormatError, read_manifest
from turncoat.protocol.record import decode_record
from turncoat.results.ending import ending_of, unscored
from turncoat.results.evaluations import Evaluate, Evaluations
from turncoat.results.false_convictions import ending, first_innocent
from turncoat.results.files import (
    BUNDLE,
    METRICS_FILE,
    STEPS_FILE,
    SUMMARY_FILE,
    Convicted,
    Evaluation,
    Metrics,
    Progress,
    Scores,
    StepLine,
    StepLog,
    Summary,
    read_metrics,
    read_steps,
    write_json,
)
from turncoat.results.summary import step_line, step_metrics, summarize
from turncoat.results.trouble import STUCK_S, Trouble
from turncoat.spec import PluginError, SpecError
from turncoat.spec.errors import Hindered
from turncoat.system.disk import require_working
from turncoat.system.failures import Failure
from turncoat.system.files import sync
from turncoat.training.stored import Rotten

SPEED_WINDOW = 20  # steps behind the live speed
RETRY_S = 1.0


def _cannot_score(error: Exception) -> str:
    return f"steps cannot be scored ({error})"


class Scorer:
    """Make one each time a run starts or resumes."""

    def __init__(
        self, run: Path, evaluate: Evaluate | None = None, waits_for_disk: bool = True, is_job: bool = False
    ) -> None:
        self._waits_for_disk, self._is_job = waits_for_disk, is_job
        self.rot = ""  # in a job's bundle, which is mended before its next scorer starts
        self.hindered = ""  # a job's plug-in, by this machine. Another keeper may fare better
        self._run, self._bundle = run, run / BUNDLE
        self._began = time.time()
        self._manifest, self._genesis = read_manifest(self._bundle)
        self._spec = self._manifest.spec
        self._roster = Roster(self._spec, self._bundle)
        self._tolerated = make_defense(self._spec, self._bundle).tolerated
        self._steps = StepLog(run / STEPS_FILE, StepLine)
        self._metrics = StepLog(run / METRICS_FILE, Metrics, most=self._steps.steps)
        self._lines = read_steps(run)
        self.latest = Progress(step=len(self._lines))
        self._innocent: Convicted | None = None
        for metrics in read_metrics(run):
            self._show(metrics)

        self._evaluations = Evaluations(self._manifest, self._bundle, evaluate)
        self._unscored: Status | None = None  # once a model cannot be scored. Its line is never written
        self.trouble = ""  # why metrics are not being written, if it may pass
        self._killed: Status | None = None  # once the last scoring is given up for kills from outside
        self._listing, self._measuring = Trouble(), Trouble()

        self._history: History | None = None
        self._changed = threading.Condition()
        self._news = self._stopping = self._abandoned = False
        self._thread = threading.Thread(target=self._follow, name="scorer", daemon=True)
        self._thread.start()

    @property
    def failure(self) -> Status | None:
        """Why the run must end: it has convicted a worker who followed the protocol, or cannot be scored."""
        return ending(self._roster, self._innocent, Status("failed")) if self._innocent else self._unscored

    @property
    def lines_written(self) -> int:
        return self._steps.steps + self._metrics.steps

    @property
    def measured(self) -> int:
        return self._metrics.steps

    @property
    def hindrance(self) -> str:
        """Its `trouble`, or a step that cannot be read, which matters only to a run that waits for it."""
        return self._measuring.cause or self._listing.cause

    @property
    def stuck(self) -> str:
        """Why a run should wait for it no more, if so. A run that waits must keep asking."""
        return next((each.cause for each in (self._measuring, self._listing) if each.lasts), "")

    def sync_lines(self) -> int:
        """Returns the last step whose lines are now durable."""
        measured = self.measured
        for path in (self._steps.path, self._metrics.path, self._run):
            sync(path)
        return measured

    def catch_up(self, history: History, resumes: Resumes | None = None) -> None:
        """Log the steps committed since the last call. The thread goes on using `history`.

        A job outlives its scorers, so its `resumes` are the ledger's. Any other run starts with its scorer.
        """
        head = resumes.head if resumes else history.head()[0]
        try:
            for step in range(len(self._lines) + 1, head + 1):
                stored, committed = history.record(step), history.commit_time(step)
                resumed = step - 1 in resumes.after if resumes else self._began_since_last_step(committed)
                line = step_line(stored, decode_record(stored), committed, resumed)
                self._append(self._steps, line)
                self._lines.append(line)
                self._listing.clear()
        except (Unavailable, LookupError, FormatError) as error:
            self._note(self._listing, error)
            raise
        finally:
            with self._changed:
                self._history, self._news = history, True
                if self._lines:
                    last = self._lines[-1]
                    self._update(step=last.step, inputs=last.inputs, steps_per_s=self._speed())
                self._changed.notify()

    def measure_the_rest(self, has_diverged: bool = False) -> None:
        """Once no step will follow. After `Unavailable` it can be called again.

        A run that has diverged or has all its steps has a result to lose, so it waits for kills to pass.
        """
        self._stop_following()
        has_result = has_diverged or len(self._lines) == self._spec.steps
        killed_at: dict[int, float] = {}
        while not (self._killed or self._abandoned):
            try:
                return self._measure(final=True)
            except (Killed, Hindered) as error:
                if self.hindered:
                    raise
                self.trouble, step = _cannot_score(error), self.measured + 1
                killed_s = time.monotonic() - killed_at.setdefault(step, time.monotonic())
                if not has_result or killed_s >= STUCK_S:
                    self._killed = unscored(self._spec, step, str(error))
                else:
                    time.sleep(RETRY_S)

    def finish(self, state: State, reason: str = "") -> Summary:
        """Measure the remaining steps, evaluate the last, and write summary.json with the true ending.

        A run that convicted a worker who followed the protocol has failed, however else it ended.
        """
        try:
            with suppress(Unavailable):
                self.measure_the_rest(state == "diverged")
        finally:
            self.close()
        metrics = read_metrics(self._run)[: len(self._lines)]
        goes_on = state == "stopped" and len(self._lines) < self._spec.steps
        failure = self._unscored or (None if goes_on else self._killed)
        status = ending_of(self._spec, Status(state, reason), len(self._lines), metrics, failure)
        status = ending(self._roster, self._innocent, status)
        summary = summarize(
            self._manifest,
            self._genesis,
            self._roster.attackers,
            self._tolerated(self._spec.drawn),
            status,
            self._lines,
            metrics,
            tolerated_among=self._tolerated,
        )
        self.sync_lines()  # a summary must not outlast the lines that it sums up
        write_json(self._run / SUMMARY_FILE, summary)
        return summary

    def close(self) -> None:
        self._abandoned = True
        self._evaluations.interrupt()
        self._stop_following()
        self._evaluations.close()

    def _began_since_last_step(self, until: float) -> bool:
        return bool(self._lines) and self._lines[-1].time < self._began <= until

    def _append(self, log: StepLog, line: StepLine | Metrics) -> None:
        (self._run / SUMMARY_FILE).unlink(missing_ok=True)  # it is that of an earlier ending
        log.append(line)

    def _stop_following(self) -> None:
        with self._changed:
            self._stopping = True
            self._changed.notify()
        self._thread.join()

    def _follow(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._news or self._stopping, RETRY_S)
                if self._stopping:
                    return
                self._news = False
            try:
                self._measure(final=False)
            except (Unavailable, LookupError) as error:
                self._note(self._measuring, error)
            except Exception as error:  # the run would wait for ever for a thread that has died
                self.trouble = _cannot_score(error)
                self._note(self._measuring, error)

    def _note(self, trouble: Trouble, error: Exception) -> None:
        """A keeper that is away may return with the step, and a full disk may get room."""
        is_away = isinstance(error, Unavailable) and not isinstance(error, Missing)
        awaits_disk = isinstance(error, OSError) and self._waits_for_disk
        trouble.note(_cannot_score(error), counts=not (is_away or awaits_disk))

    def _measure(self, final: bool) -> None:
        """The newest step waits for its successor, because if the run ends there it must be evaluated."""
        while (history := self._history) is not None and (final or not self._stopping):
            step, newest = self._metrics.steps + 1, len(self._lines)
            if step > newest or (step == newest < self._spec.steps and not final) or self._unscored:
                return
            due = step == newest or self._evaluations.is_due(step)
            evaluation = self._evaluation(history, step, due)
            if self._abandoned or self._unscored:
                return
            record = decode_record(history.record(step))
            metrics = step_metrics(self._roster, record, history.lab(step), self._lines, evaluation)
            self._append(self._metrics, metrics)
            self.trouble = ""
            self._measuring.clear()
            with self._changed:
                self._show(metrics)

    def _evaluation(self, history: History, step: int, is_due: bool) -> Evaluation:
        try:
            _ = self._roster.changed_rows  # so that rot in those is met here too
            return self._evaluations.of(history, step) if is_due else Evaluation()
        except Killed:
            raise  # a fault, which says nothing against the run
        except (Crashed, PluginError, SpecError, Rotten) as error:
            if self._is_job and isinstance(error, Rotten):
                self.rot = str(error)
                raise
            if not self._abandoned:
                require_working(self._run)
                if Failure.of(error).blame == "machine" and not isinstance(error, Rotten):
                    self.hindered = str(error) if self._is_job else ""
                    raise Hindered(str(error)) from error
                self._unscored = unscored(self._spec, step, str(error))
            return Evaluation()

    def _speed(self) -> float | None:
        recent = self._lines[-SPEED_WINDOW - 1 :]
        recent = recent[max((index for index, line in enumerate(recent) if line.resumed), default=0) :]
        step_s = median_low(
            [now.time - then.time for then, now in pairwise(recent)] or [0.0]
        )  # not a stall's
        return 1 / step_s if step_s > 0 else None

    def _show(self, metrics: Metrics) -> None:
        self._innocent = self._innocent or first_innocent(self._roster, metrics.convicted)
        self._update(
            train_loss=metrics.train_loss, convictions=self.latest.convictions + len(metrics.convicted)
        )
        if metrics.is_scored:
            self._update(**{name: getattr(metrics, name) for name in Scores.__struct_fields__})

    def _update(self, **figures: object) -> None:
        self.latest = msgspec.structs.replace(self.latest, **figures)
