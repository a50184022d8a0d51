"""The checks of `verify` that compute no gradient, so they hold on any machine.

Each method returns the problems that it found, and assumes that the ones before it found none. The
chain is walked once for its standings, and runs of steps are then checked in parallel from those.
"""

import math
from collections.abc import Iterator
from functools import cached_property, partial
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from turncoat.bundle.bundle import bundle_problems
from turncoat.defenses import make_defense
from turncoat.lab.roster import Roster
from turncoat.ledger.errors import Damaged
from turncoat.process.fork_pool import ForkPool
from turncoat.protocol.lead import Status
from turncoat.protocol.manifest import SIMULATION, FormatError, planned_ends, read_manifest
from turncoat.protocol.record import (
    ChainState,
    Record,
    decode_record,
    decode_snapshot,
    last_momentum_checkpoint,
    outcome_of,
    stores_inputs,
)
from turncoat.protocol.statements import NOTHING
from turncoat.protocol.storing import is_spread
from turncoat.results.ending import CANCELLED, ending_of, overflowed
from turncoat.results.false_convictions import ending, first_innocent
from turncoat.results.files import (
    BUNDLE,
    LATER_FIELDS,
    METRICS_FILE,
    STEPS_FILE,
    SUMMARY_FILE,
    Evaluation,
    Metrics,
    StepLine,
    Summary,
    read_metrics,
    read_steps,
    read_summary,
    read_written_status,
)
from turncoat.results.summary import step_line, step_metrics, summarize
from turncoat.spec.flaws import EDITION_0_6, EDITION_0_8
from turncoat.training.stored import map_array
from turncoat.verify.chain import record_problems, stores_only_momenta
from turncoat.verify.listed_history import ListedHistory
from turncoat.verify.scored_steps import blanked_steps

# Up to 0.6.0, their last bits depend on the version of Python. Each has the margin for a sum that cancels.
SUMMED_FIELDS = {"attacker_weight": 1e-14, "seconds_to_conviction": 1e-7}
SUM_ROUNDING = 1e-14
WITH_RESULT = ("finished", "diverged")

R = TypeVar("R", Summary, Metrics)

STRETCH_SIGNATURES = 50_000  # a few seconds' work
STRETCHES_PER_CORE = 2  # in one batch of the pool


class Stretch(Struct, array_like=True):
    before: ChainState
    last: int


class StoredFiles:
    def __init__(self, run: Path) -> None:
        self.run, self.bundle = run, run / BUNDLE
        try:
            self.manifest, self._genesis = read_manifest(self.bundle)
            self._ends = planned_ends(self.bundle)
        except (FormatError, OSError) as error:
            raise Damaged(0, str(error)) from error
        self.history = ListedHistory(run)
        self.bases: dict[int, bytes] = {}  # what the statements of each step refer to
        self._checkpointed: set[bytes] = (
            set()
        )  # the momenta after each momentum checkpoint, which later steps may store
        self.convicting: list[int] = []  # the steps that have convictions
        # These are read in the reverse of the order in which they are written, with the head last, so
        # that in a live run none is ahead of the next.
        self._written = read_written_status(run)
        try:
            self.summary = read_summary(run) if (run / SUMMARY_FILE).exists() else None
        except FormatError as error:
            raise Damaged(self.head, str(error)) from error
        self.metrics: list[Metrics] = read_metrics(run)
        self._lines: list[StepLine] = read_steps(run)

    @cached_property
    def head(self) -> int:
        return self.history.head()[0]

    @cached_property
    def roster(self) -> Roster:
        """This may run an attack's plug-in, so it waits until the bundle has been checked."""
        return Roster(self.manifest.spec, self.bundle)

    def storage_problems(self) -> list[str]:
        found = sorted(self.history.check_files(), key=lambda problem: problem[0] or 0)
        problems = [str(Damaged(step, problem)) for step, problem in found]
        if not problems:
            problems = self._take_unlogged_steps()
        if not problems:
            start = self.history.outline(1).previous if self.head else self.history.head()[1]
            if start != self._genesis:
                return ["step 0: the manifest is not the one from which the chain starts"]
        bundles = [self.bundle, *sorted(self.run.glob(f"machines/*/runs/*/{BUNDLE}"))]
        changes = [
            (bundle, found)
            for bundle in bundles
            for found in bundle_problems(bundle, self.manifest, self._genesis, bundle != self.bundle)
        ]
        return [f"step 0: {bundle.relative_to(self.run)}: {found}" for bundle, found in changes] + problems

    def chain_problems(self, cores: int) -> list[str]:
        self._defense = make_defense(self.manifest.spec, self.bundle)
        length = min(STRETCH_SIGNATURES // self.manifest.spec.workers, self.head // cores + 1)
        chain_state = ChainState.initial(self.manifest, self._genesis)
        problems: list[str] = []
        with ForkPool([self._check_stretch], min(cores, self.head)) as pool:
            finish = pool.start(self._check_stretch, [])
            while chain_state.step < self.head and not problems:
                stretches: list[Stretch] = []
                while chain_state.step < self.head and len(stretches) < STRETCHES_PER_CORE * cores:
                    stretches.append(Stretch(chain_state, min(self.head, chain_state.step + length)))
                    chain_state = self._walk(stretches[-1])
                problems += [problem for done in finish() for problem in done.result]
                finish = pool.start(self._check_stretch, stretches)
            return problems + [problem for done in finish() for problem in done.result]

    def result_problems(self) -> list[str]:
        """A run that crashed or still runs has no summary, and its lines may lag."""
        lines, summary = self._lines, self.summary
        if len(lines) > self.head:
            return [f"step {self.head + 1}: {STEPS_FILE} lists it, and the store does not hold it"]
        if len(self.metrics) > len(lines):
            return [f"step {len(lines) + 1}: {METRICS_FILE} lists it, and {STEPS_FILE} does not"]
        if summary is None:
            if self._written and self._written.state in WITH_RESULT:  # nothing resumes these
                return [f"step {self.head}: {SUMMARY_FILE} is missing, and the run {self._written.state}"]
            return []
        problems = [
            f"step {count + 1}: its line in {name} is torn"
            for name, count in ((STEPS_FILE, len(lines)), (METRICS_FILE, len(self.metrics)))
            if (self.run / name).exists() and (self.run / name).read_bytes().rpartition(b"\n")[2].strip()
        ]
        if len(lines) < summary.steps:
            return [*problems, f"step {len(lines) + 1}: its line in {STEPS_FILE} is missing"]
        status = Status(summary.state, summary.reason)
        tolerated = self._defense.tolerated(self.manifest.spec.drawn)
        summed_up = partial(
            summarize,
            self.manifest,
            self._genesis,
            self.roster.attackers,
            tolerated,
            status,
            lines,
            self.metrics,
            tolerated_among=self._defense.tolerated,
        )
        expected = summed_up()
        if summary.convicted + summary.void_convictions != expected.convicted + expected.void_convictions:
            expected = summed_up(as_before=not self.manifest.edition)
        expected = self._as_then(summary, expected)
        if summary.notes != expected.notes and len(self.metrics) < len(lines):
            return [*problems, f"step {len(self.metrics) + 1}: its line in {METRICS_FILE} is missing"]
        if not self._may_end(status, len(lines)):
            problems.append(f"step {len(lines)}: {SUMMARY_FILE} is wrong about how the run ended")
        problems += [f"step {step}: {METRICS_FILE} lacks its score" for step in self._blanked(summary)]
        return problems + [
            f"step {len(lines)}: {wrong}" for wrong in differences(SUMMARY_FILE, summary, expected)
        ]

    def _take_unlogged_steps(self) -> list[str]:
        """Nothing is synced for the logs or the lines, so after a crash any of them may be the longest."""
        history, lines = self.history, self._lines
        history.take_listed(lines, self.metrics)
        if self.summary is None and not history.is_closed:
            for measured in self.metrics[len(lines) : self.head]:
                step, resumed = len(lines) + 1, measured.step_s is None
                lines.append(
                    step_line(history.record(step), self._record(step), history.commit_time(step), resumed)
                )
        return [str(Damaged(step, problem)) for step, problem in history.check_unlogged()]

    def _blanked(self, summary: Summary) -> list[int]:
        steps = {it.step for it in self.metrics[-1:] if summary.state in WITH_RESULT and not it.is_scored}
        if self.manifest.edition >= EDITION_0_6:  # earlier releases scored by the clock, or thinned too soon
            test_count = len(map_array(self.bundle, "test_y"))
            steps.update(blanked_steps(self.manifest, self._ends, test_count, self.metrics))
        return sorted(steps)

    def _may_end(self, status: Status, listed: int) -> bool:
        spec = self.manifest.spec
        innocent = first_innocent(self.roster, (each for step in self.metrics for each in step.convicted))
        if innocent and status == ending(self.roster, innocent, status):
            return True
        is_cancelled = status.state == "stopped" and status.reason.startswith(CANCELLED)
        if status.state in ("starting", "running") or (is_cancelled and self.manifest.run == SIMULATION):
            return False
        if status.state in WITH_RESULT and listed != self.head:
            return False
        was_diverged = self._written and self._written.state == "diverged" and len(self.metrics) == self.head
        if was_diverged and status.state not in WITH_RESULT and not is_cancelled:  # nothing resumes that
            return False
        if self.manifest.edition < EDITION_0_8 and len(self.metrics) == spec.steps:
            last = self.metrics[-1]  # earlier releases judged a test loss that overflows in other ways
            if last.loss is None and status in (Status("finished"), overflowed(listed)):
                return True
        return status == ending_of(spec, status, listed, self.metrics)

    def _record(self, step: int) -> Record:
        try:
            return decode_record(self.history.record(step))
        except FormatError as error:
            raise error if isinstance(error, Damaged) else Damaged(step, str(error)) from None

    def _walk(self, stretch: Stretch) -> ChainState:
        spec, chain_state = self.manifest.spec, stretch.before
        for step in range(chain_state.step + 1, stretch.last + 1):
            record = self._record(step)
            if not all(0 <= entry.worker < spec.workers for entry in record.entries):
                raise Damaged(step, "it has an input from a worker that the run does not have")
            if not stores_only_momenta(spec, chain_state, record, self._checkpointed):
                self._checkpointed.update(self._sent_across_a_momentum_checkpoint(record))
            if not stores_only_momenta(spec, chain_state, record, self._checkpointed):
                raise Damaged(step, "it stores inputs that are not momenta, or before the spec asks for any")
            if record.convictions:
                self.convicting.append(step)
            self.bases[step], chain_state = chain_state.basis, chain_state.after_record(record)
            if stores_inputs(spec, step) and is_spread(spec):
                self._checkpointed.update(chain_state.momenta)
        return chain_state

    def _sent_across_a_momentum_checkpoint(self, record: Record) -> set[bytes]:
        """Of its stored inputs. A host that missed the steps between takes these for that checkpoint's."""
        periods: dict[bytes, set[int]] = {digest: set() for digest in record.stored_inputs}
        for step in range(1, record.step):
            for entry in self._record(step).entries:
                if entry.digest in periods:
                    periods[entry.digest].add(last_momentum_checkpoint(self.manifest.spec, step))
        return {digest for digest, checkpoints in periods.items() if len(checkpoints) > 1}

    def _check_stretch(self, stretch: Stretch) -> list[str]:
        """Runs in the pool."""
        before, problems = stretch.before, []
        for step in range(before.step + 1, stretch.last + 1):
            record = self._record(step)
            after = before.after_record(record)
            assumed = self._defense.assumed(len(record.entries))
            was_end, first = step in self._ends, self.roster.first
            found = list(record_problems(self.manifest, before, record, assumed, was_end, first))
            try:
                found = found or [*self._snapshot_problems(record, after), *self._line_problems(record)]
            except FormatError as error:
                found.append(str(error))
            problems += [f"step {step}: {problem}" for problem in found]
            before = after
        return problems

    def _snapshot_problems(self, record: Record, after: ChainState) -> Iterator[str]:
        if record.snapshot != NOTHING and (snapshot := self.history.snapshot(record.step)) is not None:
            chain_state, state = decode_snapshot(snapshot)
            if chain_state != after or outcome_of(state) != record.outcome:
                yield "its snapshot is not the state that the chain gives"

    def _line_problems(self, record: Record) -> Iterator[str]:
        step, history = record.step, self.history
        if step <= len(self._lines):
            line = self._lines[step - 1]
            expected = step_line(history.record(step), record, history.commit_time(step), line.resumed)
            yield from differences(STEPS_FILE, line, expected)
        if step <= min(len(self.metrics), len(self._lines)):
            logged = self.metrics[step - 1]
            measure = partial(
                step_metrics, self.roster, record, history.lab(step), self._lines, evaluation_of(logged)
            )
            measured = self._as_then(logged, measure())
            if logged != measured and not self.manifest.edition:  # a later release may have resumed it
                measured = self._as_then(logged, measure(as_before=True))
            yield from differences(METRICS_FILE, logged, measured)

    def _as_then(self, written: R, expected: R) -> R:
        """Without what releases before 0.4.0 did not write, if one of them may have written it."""
        lacking: dict[str, object] = {
            name: None for name in LATER_FIELDS if getattr(written, name, ...) is None
        }
        if self.manifest.spec.audit.key or not lacking:
            return expected
        if isinstance(written, Summary) and isinstance(expected, Summary) and written.steps_misseen is None:
            lacking["notes"] = [note for note in expected.notes if note in written.notes]
        return replace(expected, **lacking)


def evaluation_of(metrics: Metrics) -> Evaluation:
    return Evaluation(**{name: getattr(metrics, name) for name in Evaluation.__struct_fields__})


def differences(file: str, written: Struct, expected: Struct) -> Iterator[str]:
    for field, value in msgspec.structs.asdict(expected).items():
        if not _is_same(field, found := getattr(written, field), value):
            yield f"{file} gives {field} as {str(found)[:80]}, and it should be {str(value)[:80]}"


def _is_same(field: str, found: object, value: object) -> bool:
    match found, value:
        case float(one), float(other) if field in SUMMED_FIELDS:
            return math.isclose(one, other, rel_tol=SUM_ROUNDING, abs_tol=SUMMED_FIELDS[field])
        case Struct() as written, Struct() as expected if type(found) is type(value):
            return not any(differences("", written, expected))
        case list(ones), list(others) if ones != others and len(ones) == len(others):
            return all(map(partial(_is_same, field), ones, others))
    return found == value
