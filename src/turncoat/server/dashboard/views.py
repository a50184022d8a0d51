"""What the dashboard shows of one run, and of one conviction.

A `Watch` reads only the lines of metrics that are new since it was last asked, and builds its answer
again only when something changed, so any number of open pages cost about as much as one.
"""

import math
import threading
from pathlib import Path

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from turncoat.ledger.client import Ledger
from turncoat.protocol.lead import Lead, State, Status
from turncoat.protocol.manifest import read_manifest
from turncoat.protocol.record import Record, decode_record
from turncoat.protocol.statements import hash_of, is_authentic
from turncoat.report.compare import DETECTION, LOSS, metric_measures
from turncoat.report.curves import Curve, Scale, Trace, charts_for, drawn_columns, thin
from turncoat.report.labels import shared_settings
from turncoat.report.runs import StoredRun
from turncoat.results.causes import cause_of
from turncoat.results.events import Event, convictions_in, read_events
from turncoat.results.files import BUNDLE, SUMMARY_FILE, Convicted, Evaluation, Metrics, Summary, read_summary
from turncoat.results.stalls import Stall, read_stalls
from turncoat.results.step_times import StepTimes, step_times
from turncoat.results.summary import failed_to_repeat, finite

MAX_STALLS = 100  # the latest
MAX_UNMEASURED = 32  # steps that are read from the keepers


class Latest(Struct):
    """A line's figure at the last step at which one was due, which its thinned curve does not tell."""

    step: int
    value: float | None
    infinite: str  # "∞" or "-∞", if it has overflowed


class ChartView(Struct):
    title: str
    scale: Scale
    lines: dict[str, Curve]
    latest: list[Latest]  # one for each line


class Result(Struct):
    """Figures of the whole run, from its summary."""

    state: str
    steps: int
    accuracy: float | None
    loss: float | None
    backdoor_rate: float | None
    honest_included: float | None
    worst_attacker_share: float | None
    attackers: list[int]
    never_caught: list[int]
    strikes: int
    uncaught_strikes: int
    notes: list[str]
    infinite: dict[str, str] = {}  # by the name of each figure that has overflowed
    shown_metrics: list[tuple[str, float | None, bool]] = []  # with whether each is a share
    detection: list[tuple[str, float, bool]] = []  # likewise
    doubts: list[str] = []  # as its report has them
    attackers_by_attack: list[tuple[str, list[int]]] = []


class RunView(Struct):
    step: int  # the last that has been measured, or of a job that stands still the last committed
    workers: int
    expel: bool
    defense: str
    attacks: list[str]
    seed: str  # which may be too large for a browser's numbers
    settings: dict[str, str]
    charts: list[ChartView]
    left_out: list[int]  # at that step
    drawn: list[int] | None  # likewise, if not everyone takes part
    holding_up: list[int]  # those without a usable input for the next step, while that is stalled
    struck: list[int]
    struck_at: int  # the last step that has been measured
    convicted: list[Convicted]  # those after `step` are of a step that has stalled, and not committed
    void: bool  # the run has failed in a way that makes those convictions prove nothing
    stalls: list[Stall]
    times: StepTimes
    result: Result | None  # once the job has ended
    is_final: bool  # its ending is logged too, which comes later


class Proof(Struct):
    """A worker's signed statement, beside what recomputation gave. Bytes are in hex."""

    worker: int
    step: int
    reason: str
    kind: str
    subject: int
    basis: str
    given: str
    signed_result: str
    recomputed_result: str
    signature: str
    public_key: str
    authentic: bool  # the signature was checked just now
    record_hash: str  # empty if its step has not committed


class Watch:
    def __init__(self, run: Path) -> None:
        self.run = run
        self._manifest, _ = read_manifest(run / BUNDLE)
        self._trace = Trace(run)
        self._lock = threading.Lock()
        self._seen: object = None
        self._view = b""
        self._unmeasured: dict[int, Record] = {}

    def view(self, at_rest: Ledger | None = None) -> bytes:
        """A `RunView` as JSON. Give the ledger of a job that is stalled or paused."""
        with self._lock:
            lead = self._catch_up(at_rest)
            holding_up = list(lead.status.lacking) if lead else []
            events = read_events(self.run)
            ended = (self.run / SUMMARY_FILE).exists()
            seen = (self._trace.last_line, list(self._unmeasured), holding_up, events, ended)
            if self._seen != seen:
                self._view, self._seen = msgspec.json.encode(self._build(events, holding_up)), seen
            return self._view

    def unmeasured_convictions(self, at_rest: Ledger | None) -> list[Convicted]:
        with self._lock:
            self._catch_up(at_rest)
            return self._convicted()[len(self._trace.convicted) :]

    def conviction_step(self, worker: int) -> int | None:
        with self._lock:
            self._trace.catch_up()
            return next((found.step for found in self._convicted() if found.worker == worker), None)

    def proof(self, worker: int, stored_record: bytes | None) -> Proof | None:
        """Without a record, that of the step which has not committed."""
        if stored_record:
            found = decode_record(stored_record).convictions
        else:
            events = read_events(self.run)
            found = list(
                convictions_in(events, max((e.step or 0 for e in events if e.proof), default=0)).values()
            )
        if (conviction := next((each for each in found if each.worker == worker), None)) is None:
            return None
        statement = conviction.signed.statement
        return Proof(
            worker=worker,
            step=statement.step,
            reason=conviction.reason,
            kind=statement.kind,
            subject=statement.subject,
            basis=statement.basis.hex(),
            given=statement.given.hex(),
            signed_result=statement.result.hex(),
            recomputed_result=conviction.truth.hex(),
            signature=conviction.signed.signature.hex(),
            public_key=self._manifest.public_keys[worker].hex(),
            authentic=is_authentic(conviction.signed, self._manifest.public_keys),
            record_hash=hash_of(stored_record).hex() if stored_record else "",
        )

    def _catch_up(self, at_rest: Ledger | None) -> Lead | None:
        """A step is measured only once the next has committed, so a job at rest has its last in no log."""
        self._trace.catch_up()
        if at_rest is None:
            self._unmeasured = {}
            return None
        lead = at_rest.read()
        self._unmeasured = {
            step: self._unmeasured.get(step) or decode_record(at_rest.history().record(step))
            for step in range(max(self._trace.steps, lead.step - MAX_UNMEASURED) + 1, lead.step + 1)
        }
        return lead

    def _convicted(self) -> list[Convicted]:
        return self._trace.convicted + [
            Convicted(worker=conviction.worker, step=step, reason=conviction.reason)
            for step, record in self._unmeasured.items()
            if step > self._trace.steps
            for conviction in record.convictions
        ]

    def _charts(self, run: StoredRun) -> list[ChartView]:
        columns, last = self._trace.columns(self._manifest.columns), self._trace.steps
        evaluated = {*Evaluation.__struct_fields__, *(each.name for each in self._manifest.columns)}
        scores = [columns[name] for name in evaluated if name in columns]
        scored = max((int(np.flatnonzero(np.isfinite(each))[-1]) + 1 for each in scores), default=0)
        if run.summary and run.summary.state == "diverged":
            scored = last
        infinite = _infinite(run) | {"loss": "∞"}
        for name in infinite if scored else ():  # also if it was never finite
            columns.setdefault(name, np.full(last, np.nan))

        def latest(name: str) -> Latest:
            step = scored if name in evaluated else last
            value = finite(columns[name][step - 1])
            return Latest(step, value, infinite.get(name, "") if value is None else "")

        charts = []
        for chart in charts_for(self._manifest.columns):
            if names := [name for name in chart.lines if name in columns]:
                lines = {chart.lines[name]: thin(columns[name]) for name in names}
                charts.append(ChartView(chart.title, chart.scale, lines, list(map(latest, names))))
        return charts

    def _build(self, events: list[Event], holding_up: list[int]) -> RunView:
        spec, trace = self._manifest.spec, self._trace
        measured = msgspec.json.decode(trace.last_line, type=Metrics) if trace.steps else None
        last = next(reversed(self._unmeasured.values()), measured)
        summary = read_summary(self.run) if (self.run / SUMMARY_FILE).exists() else None
        run, stalls = StoredRun(self.run, self._manifest, summary, ""), read_stalls(self.run)[-MAX_STALLS:]
        step = last.step if last else 0
        uncommitted = [
            Convicted(worker=worker, step=step + 1, reason=each.reason)
            for worker, each in convictions_in(events, step + 1).items()
        ]
        state: State = next((event.state for event in reversed(events) if event.state), "starting")
        return RunView(
            step=step,
            workers=spec.workers,
            expel=spec.audit.expel,
            defense=spec.defense.name,
            attacks=[attack.name for attack in spec.attack],
            seed=str(spec.seed),
            settings=shared_settings([run]),
            charts=self._charts(run),
            left_out=last.left_out if last else [],
            drawn=(last.drawn or None) if last and spec.is_partial else None,
            holding_up=holding_up,
            struck=measured.struck if measured else [],
            struck_at=trace.steps,
            convicted=self._convicted() + uncommitted,
            void=bool(summary and (summary.void_convictions or (uncommitted and failed_to_repeat(summary)))),
            stalls=[replace(stall, causes=list(map(cause_of, stall.causes))) for stall in stalls],
            times=step_times(events),
            result=_result(run, summary) if summary else None,
            is_final=bool(summary) and (state == "stopped" or Status(state).ended),
        )


def _infinite(run: StoredRun) -> dict[str, str]:
    figures = ((each, each.of_run(run) or 0.0) for each in (LOSS, *metric_measures([run])))
    return {each.name: each.shown(value) for each, value in figures if math.isinf(value)}


def _result(run: StoredRun, summary: Summary) -> Result:
    return replace(
        msgspec.convert(summary, Result, from_attributes=True),
        infinite=_infinite(run),
        shown_metrics=[
            (each.name, summary.figures.get(each.name), each.is_share)
            for each in drawn_columns(run.manifest.columns)
        ],
        detection=[
            (each.title.removesuffix(", %"), value, each.is_share)
            for each in DETECTION
            if (value := each.of(summary)) is not None
        ],
        never_caught=run.never_caught,
        doubts=list(run.doubts()),
        attackers_by_attack=run.attackers_by_attack(),
    )
