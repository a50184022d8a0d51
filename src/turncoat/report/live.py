"""A run's curves step by step, for those who follow it while it goes on."""

import math
import threading
from pathlib import Path
from typing import Any, NamedTuple

from msgspec import Struct

from turncoat.report.curves import Trace, charts_for
from turncoat.report.labels import settings_of
from turncoat.report.runs import UNFINISHED, read_run

MAX_POINTS = 1000


class Point(NamedTuple):
    step: int
    time: float
    values: dict[str, float]  # those that are measured and finite


class Stretch(Struct, frozen=True):
    """Some steps of a run, with what it takes to tell the run and to draw them."""

    name: str
    began: float | None  # the time of its first commit
    settings: dict[str, Any]
    charts: dict[str, str]  # the title of each curve's
    points: list[Point]
    state: str  # of the run, or "unfinished" while steps may follow these


class LiveRun:
    def __init__(self, folder: Path) -> None:
        self._folder, self._trace, self._lock = folder, Trace(folder), threading.Lock()

    def after(self, step: int, most: int | None = MAX_POINTS) -> Stretch:
        run = read_run(self._folder)  # before the steps, so that none comes after its ending
        with self._lock:
            self._trace.catch_up()
            times, columns = self._trace.times[:], self._trace.columns(run.manifest.columns)
        end = len(times) if most is None else min(len(times), step + most)
        values = {name: column[step:end].tolist() for name, column in columns.items()}
        points = [
            Point(step + at + 1, time, {name: it[at] for name, it in values.items() if math.isfinite(it[at])})
            for at, time in enumerate(times[step:end])
        ]
        charts = {name: chart.title for chart in charts_for(run.manifest.columns) for name in chart.lines}
        state = run.state if end >= len(times) else UNFINISHED
        settings = settings_of(run.spec) | {"name": run.name}
        return Stretch(run.name, times[0] if times else None, settings, charts, points, state)
