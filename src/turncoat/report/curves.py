"""A run's curves, thinned to what a chart can show. Reports and the dashboard draw the same ones.

A `Trace` follows metrics.jsonl as it grows, and skips the long lists of worker ids, which are most of
the file. A thinned curve keeps the least and the greatest value of each stretch, so no spike is lost.
"""

import math
import os
from array import array
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from turncoat.protocol.manifest import FormatError
from turncoat.results.files import METRICS_FILE, Convicted
from turncoat.spec.schema import Column

MAX_POINTS = 400
MAX_DRAWN = 12  # figures of one metric

Scale = Literal["share", "linear", "log"]


class Chart(Struct, frozen=True):
    title: str
    scale: Scale
    lines: dict[str, str]  # the label of each curve that it draws


CHARTS = (
    Chart("Test accuracy", "share", {"accuracy": "accuracy", "backdoor_rate": "backdoor success"}),
    Chart("Loss", "log", {"train_loss": "training", "loss": "test"}),
    Chart("Distance from the honest mean", "log", {"distance": "of the aggregate", "bound": "its bound"}),
    Chart(
        "What attackers got",
        "share",
        {"attacker_weight": "weight in the aggregate", "attacker_share": "share of admitted inputs"},
    ),
    Chart(
        "Detection by the defense",
        "share",
        {
            "detection_tpr": "true positive rate",
            "detection_fpr": "false positive rate",
            "detection_auc": "AUC",
        },
    ),
    Chart("Inputs left out", "linear", {"honest_left_out": "honest", "attackers_left_out": "attackers'"}),
    Chart(
        "Drawn audits",
        "linear",
        {"audits_by_peers": "by peers", "audits_by_referees": "by referees", "liars_caught": "liars caught"},
    ),
    Chart("Seconds a step", "linear", {"step_s": "between commits"}),
)
NAMES = tuple(name for chart in CHARTS for name in chart.lines)


def drawn_columns(columns: Sequence[Column]) -> list[Column]:
    """Of a metric with many figures, such as one for each of 100 classes, only the first get a chart."""
    by_metric: dict[str, list[Column]] = {}
    for column in columns:
        by_metric.setdefault(column.metric, []).append(column)
    return [each for own in by_metric.values() for each in (own if len(own) <= MAX_DRAWN else own[:2])]


def charts_for(columns: Sequence[Column]) -> list[Chart]:
    """For a run with these metrics. A metric's shares lie in one chart."""
    charts: dict[str, Chart] = {}
    for each in drawn_columns(columns):
        title = f"Test {each.metric if each.is_share else each.name}"
        charts.setdefault(title, Chart(title, scale_of(each), {})).lines[each.name] = each.name
    return [*charts.values(), *CHARTS]


def scale_of(column: Column) -> Scale:
    return "share" if column.is_share else "linear" if column.code or column.higher_is_better else "log"


class Curve(Struct, frozen=True):
    step: list[float]
    mean: list[float]
    low: list[float]
    high: list[float]


class _Point(Struct, gc=False):
    """The part of a line of metrics that curves need."""

    step: int
    time: float
    step_s: float | None
    accuracy: float | None
    backdoor_rate: float | None
    train_loss: float | None
    loss: float | None
    distance: float | None
    bound: float | None
    attacker_weight: float | None
    honest_admitted: int
    honest_possible: int
    attackers_admitted: int
    attackers_possible: int
    peer_audits: int
    audits_by_peers: int
    spot_audits: int
    caught: list[int]
    convicted: list[Convicted]
    metrics: dict[str, float | None] = {}
    detection_tpr: float | None = None
    detection_fpr: float | None = None
    detection_auc: float | None = None

    @property
    def attacker_share(self) -> float:
        return self.attackers_admitted / max(self.attackers_admitted + self.honest_admitted, 1)

    @property
    def honest_left_out(self) -> int:
        return self.honest_possible - self.honest_admitted

    @property
    def attackers_left_out(self) -> int:
        return self.attackers_possible - self.attackers_admitted

    @property
    def audits_by_referees(self) -> int:
        return self.spot_audits + self.peer_audits - self.audits_by_peers

    @property
    def liars_caught(self) -> int:
        return len(self.caught)


class Trace:
    def __init__(self, run: Path) -> None:
        self._path = run / METRICS_FILE
        self._start_over()

    def _start_over(self) -> None:
        self.steps = 0
        self.convicted: list[Convicted] = []
        self.last_line = b""
        self.times = array("d")  # of each step's commit
        self._offset = 0
        self._values = array("d")  # a row for each step, a column for each of NAMES
        self._figures: dict[int, dict[str, float | None]] = {}  # of its metrics, by step from 0

    def catch_up(self) -> None:
        decode = msgspec.json.Decoder(_Point).decode
        for line in self._new_lines():
            try:
                point = decode(line)
            except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
                raise FormatError(f"line {self.steps + 1} of {self._path} is damaged: {error}") from error
            values = [getattr(point, name) for name in NAMES]
            self._values.extend([math.nan if value is None else value for value in values])
            if point.metrics:
                self._figures[self.steps] = point.metrics
            self.times.append(point.time)
            self.convicted += point.convicted
            self.steps += 1
            self.last_line = line
            self._offset += len(line)

    def _new_lines(self) -> Iterator[bytes]:
        if not self._path.exists():
            return
        with self._path.open("rb") as file:
            length = len(self.last_line)
            if os.pread(file.fileno(), length, self._offset - length) != self.last_line:
                self._start_over()  # the file was written anew
            file.seek(self._offset)
            for line in file:
                if not line.endswith(b"\n"):
                    return
                yield line

    def columns(self, metrics: Sequence[Column] = ()) -> dict[str, NDArray[np.float64]]:
        """A value for each step, or NaN, of everything that has a measurement."""
        columns = np.array(self._values).reshape(self.steps, len(NAMES)).T
        named = dict(zip(NAMES, columns, strict=True))
        for name in (column.name for column in drawn_columns(metrics)):
            named[name] = np.full(self.steps, np.nan)
            named[name][list(self._figures)] = [each.get(name) for each in self._figures.values()]
        return {name: values for name, values in named.items() if np.isfinite(values).any()}

    def curves(self, points: int = MAX_POINTS, metrics: Sequence[Column] = ()) -> dict[str, Curve]:
        return {name: thin(values, points) for name, values in self.columns(metrics).items()}


def thin(values: NDArray[np.float64], points: int = MAX_POINTS) -> Curve:
    """The curve of one value for each step from 1, where NaN means not measured."""
    measured = np.flatnonzero(np.isfinite(values))
    values = values[measured]
    starts = np.arange(0, len(values), -(-len(values) // points) or 1)
    counts = np.diff(starts, append=len(values))
    return Curve(
        step=(np.add.reduceat(measured + 1, starts) / counts).tolist(),
        mean=(np.add.reduceat(values, starts) / counts).tolist(),
        low=np.minimum.reduceat(values, starts).tolist(),
        high=np.maximum.reduceat(values, starts).tolist(),
    )
