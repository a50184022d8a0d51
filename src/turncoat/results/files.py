"""The plain files in which a run reports on itself, and how they are read and written.

`steps.jsonl` and `metrics.jsonl` grow by whole lines, so a reader ignores a last line that is torn.
`summary.json` and `status.json` are replaced atomically. None means not measured, or not applicable.
"""

from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec import UNSET, Struct, UnsetType

from turncoat.protocol.lead import Slow, State
from turncoat.protocol.manifest import FORMAT, FormatError
from turncoat.protocol.record import Reason
from turncoat.system.files import write_atomically

T = TypeVar("T")

BUNDLE = "bundle"
STEPS_FILE = "steps.jsonl"
METRICS_FILE = "metrics.jsonl"
SUMMARY_FILE = "summary.json"
STATUS_FILE = "status.json"
SEARCH_FILE = "search.json"
REPORT_FILE = "report.html"
LATER_FIELDS = ("misseen", "attacker_share", "worst_attacker_share", "steps_misseen")  # None before 0.4.0


class Result(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What these files hold. docs/reference/results.md explains every field."""


class StepLine(Result, frozen=True, kw_only=True, omit_defaults=True):
    step: int
    record_hash: str
    model_hash: str
    inputs: int
    time: float
    resumed: bool = False  # the run was started again before this commit


class Scores(Result, frozen=True, kw_only=True):
    loss: float | None = None
    accuracy: float | None = None
    backdoor_rate: float | None = None
    metrics: dict[str, float | None] | UnsetType = UNSET  # only if the run has any

    @property
    def figures(self) -> dict[str, float | None]:
        return {} if self.metrics is UNSET else self.metrics

    @property
    def is_scored(self) -> bool:
        """Every task has an accuracy or a metric."""
        return self.accuracy is not None or self.metrics is not UNSET


class Evaluation(Scores, frozen=True, kw_only=True):
    # The optimizer's state, or the model on training data, which is tried only if the test loss is not finite
    overflows: bool | None = None

    def with_optimizer(self, overflows: bool) -> "Evaluation":
        return msgspec.structs.replace(self, overflows=True) if overflows else self


class Convicted(Result, frozen=True, kw_only=True):
    worker: int
    step: int
    reason: Reason


class Metrics(Evaluation, frozen=True, kw_only=True):
    step: int
    time: float
    step_s: float | None
    train_loss: float | None
    inputs: int
    left_out: list[int]
    honest_admitted: int
    honest_possible: int
    attackers_admitted: int
    attackers_possible: int
    struck: list[int]
    uncaught: list[int]
    attack_delivered: bool
    distance: float | None
    bound: float | None
    attacker_weight: float | None
    assumed: int
    peer_audits: int
    audits_by_peers: int
    spot_audits: int
    escalated: bool
    slices_by_owners: int
    caught: list[int]
    convicted: list[Convicted]
    misseen: list[int] | None = None
    drawn: list[int] | UnsetType = UNSET  # only if not everyone takes part
    attacks_struck: list[int] | UnsetType = UNSET  # the tables by which anybody struck, if the run has any
    detection_tpr: float | None = None
    detection_fpr: float | None = None
    detection_auc: float | None = None
    attackers_flagged: list[int] | UnsetType = UNSET  # only if the defense gave flags
    struck_unmet: list[int] | UnsetType = UNSET  # who struck with no false input that was admitted, if any


class Caught(Convicted, frozen=True, kw_only=True):
    first_strike: int | None
    steps_to_conviction: int | None
    seconds_to_conviction: float | None


class Summary(Scores, frozen=True, kw_only=True):
    format: int = FORMAT
    name: str
    state: State
    reason: str
    steps: int
    workers: int
    model_hash: str
    record_hash: str
    steps_per_s: float | None
    median_step_s: float | None
    p99_step_s: float | None
    longest_step_s: float | None
    attackers: list[int]
    convicted: list[Caught]
    void_convictions: list[Caught] = []
    honest_convicted: list[int]
    never_caught: list[int]
    strikes: int
    uncaught_strikes: int
    honest_included: float | None
    attackers_included: float | None
    slices_by_owners: float | None
    audits_by_peers: float | None
    steps_not_delivered: int
    steps_over_bound: int
    notes: list[str]
    attacker_share: float | None = None
    worst_attacker_share: float | None = None
    steps_misseen: list[int] | None = None
    attacks_never_struck: list[int] = []  # the tables, in a run that has its result
    detection_tpr: float | None = None
    detection_fpr: float | None = None
    detection_auc: float | None = None
    detection_delay: float | None = None
    backdoor_lifespan: int | None = None
    backdoor_outlasts_run: bool | None = None
    never_flagged: list[int] | None = None  # None if the defense gave no flags


# Those of the columns and measures beside which a metric's are shown.
TAKEN_NAMES = frozenset(
    {*Metrics.__struct_fields__, *Summary.__struct_fields__}
    | {"attack", "defense", "seed", "folder", "uncommitted_convictions", "timeline", "liars_caught"}
    | {"attackers_convicted", "steps_to_conviction"}
    | {"honest_left_out", "attackers_left_out", "audits_by_referees"}
)


class RunStatus(Result, frozen=True, kw_only=True):
    state: State
    step: int
    reason: str = ""
    slow: tuple[Slow, ...] | UnsetType = UNSET  # only while a machine is


class Progress(Scores, frozen=True, kw_only=True):
    """The newest of each figure, for a live display."""

    step: int = 0
    steps_per_s: float | None = None
    train_loss: float | None = None
    inputs: int = 0
    convictions: int = 0


def read_lines(path: Path, kind: type[T]) -> list[T]:
    """The whole lines of a file, or none if it is missing."""
    if not path.exists():
        return []
    decoder = msgspec.json.Decoder(kind)
    lines: list[T] = []
    for line in path.read_bytes().split(b"\n")[:-1]:
        try:
            lines.append(decoder.decode(line))
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise FormatError(f"step {len(lines) + 1}: its line in {path} is damaged: {error}") from error
    return lines


def read_steps(run: Path) -> list[StepLine]:
    return read_lines(run / STEPS_FILE, StepLine)


def read_metrics(run: Path) -> list[Metrics]:
    return read_lines(run / METRICS_FILE, Metrics)


def read_summary(run: Path) -> Summary:
    try:
        return msgspec.json.decode((run / SUMMARY_FILE).read_bytes(), type=Summary)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise FormatError(f"{run / SUMMARY_FILE} is damaged: {error}") from error


def read_written_status(run: Path) -> RunStatus | None:
    """What was last written to status.json. It is not synced, so a power loss may empty it."""
    try:
        return msgspec.json.decode((run / STATUS_FILE).read_bytes(), type=RunStatus)
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return None


def write_json(path: Path, value: Struct, durable: bool = True) -> None:
    write_atomically(path, msgspec.json.format(msgspec.json.encode(value)) + b"\n", durable=durable)


def write_status(run: Path, state: State, step: int, reason: str = "", slow: tuple[Slow, ...] = ()) -> None:
    write_json(
        run / STATUS_FILE, RunStatus(state=state, step=step, reason=reason, slow=slow or UNSET), durable=False
    )


def reconcile(steps: bytes, metrics: bytes) -> tuple[bytes, bytes]:
    """Make whole lines of the two logs agree, although they were written or copied at different times.

    Metrics that are ahead are left out. Scorers of releases up to 0.3.2 could also differ in what they took
    for a resume. There the metrics decide, as the summary follows them.
    """
    lines = steps.splitlines(keepends=True)
    measured = metrics.splitlines(keepends=True)[: len(lines)]
    for index, data in enumerate(measured[1:], start=1):
        with suppress(msgspec.DecodeError, UnicodeDecodeError):  # `verify` reports damage
            line = msgspec.json.decode(lines[index], type=StepLine)
            resumed = msgspec.json.decode(data, type=Metrics).step_s is None
            if line.resumed != resumed:
                lines[index] = msgspec.json.encode(msgspec.structs.replace(line, resumed=resumed)) + b"\n"
    return b"".join(lines), b"".join(measured)


class StepLog:
    """Appends one line per step. Opening it cuts off whatever a crash left after the last good line."""

    def __init__(self, path: Path, kind: type[StepLine] | type[Metrics], most: int | None = None) -> None:
        self.path = path
        self.steps = 0
        self._size = 0
        decoder = msgspec.json.Decoder(kind)
        with path.open("a+b") as file:
            file.seek(0)
            for line in islice(file, most):
                try:
                    if not line.endswith(b"\n") or decoder.decode(line).step != self.steps + 1:
                        break
                except (msgspec.DecodeError, UnicodeDecodeError):
                    break
                self.steps += 1
                self._size += len(line)
            file.truncate(self._size)

    def append(self, line: StepLine | Metrics) -> None:
        """A write that fails, as on a full disk, is overwritten by the next try."""
        assert line.step == self.steps + 1
        data = msgspec.json.encode(line) + b"\n"
        with self.path.open("r+b") as file:
            file.truncate(self._size)
            file.seek(self._size)
            file.write(data)
        self.steps += 1
        self._size += len(data)
