"""A run's curves as a TensorBoard event file, with every step and under the names of the report's charts."""

import re
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from turncoat.report.curves import Trace, charts_for
from turncoat.report.runs import StoredRun
from turncoat.system.files import PARTIAL_SUFFIX

FILE_NAME = "events.out.tfevents.0.turncoat"  # always the same, so that another export replaces it
MAX_NAME_CHARS = 120


def folder_name(number: int, labels: Iterable[str]) -> str:
    """TensorBoard names a run by its folder, so this is the one file name that follows users' text."""
    return re.sub(r"[^A-Za-z0-9=.]+", "_", " ".join([str(number), *labels]))[:MAX_NAME_CHARS].strip("_.")


def write_events(run: StoredRun, folder: Path) -> Path:
    from tensorboardX.proto.event_pb2 import Event  # slow to import
    from tensorboardX.record_writer import RecordWriter

    trace = Trace(run.folder)
    trace.catch_up()
    measured, charts = trace.columns(run.manifest.columns), charts_for(run.manifest.columns)
    tags = {name: f"{chart.title}/{name}" for chart in charts for name in chart.lines if name in measured}
    folder.mkdir(parents=True, exist_ok=True)
    draft = folder / f".events{PARTIAL_SUFFIX}"
    writer = RecordWriter(str(draft.absolute()))
    try:
        writer.write(Event(file_version="brain.Event:2").SerializeToString())
        for index, time in enumerate(trace.times):
            event = Event(wall_time=time, step=index + 1)
            for name, tag in tags.items():
                if np.isfinite(value := measured[name][index]):
                    event.summary.value.add(tag=tag, simple_value=value)
            writer.write(event.SerializeToString())
    finally:
        writer.close()
    return draft.replace(folder / FILE_NAME)
