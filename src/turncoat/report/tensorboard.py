"""A run's curves as a TensorBoard event file, with every step and under the names of the report's charts."""

import re
import tempfile
from collections.abc import Iterable
from contextlib import closing
from pathlib import Path

from turncoat.report.live import LiveRun, Stretch
from turncoat.report.runs import StoredRun
from turncoat.system.files import PARTIAL_SUFFIX

FOLDER = "tensorboard"
FILE_NAME = "events.out.tfevents.0.turncoat"  # always the same, so that another export replaces it
MAX_NAME_CHARS = 120


def folder_name(number: int | str, labels: Iterable[str]) -> str:
    """TensorBoard names a run by its folder, so this is the one file name that follows users' text."""
    return re.sub(r"[^A-Za-z0-9=.]+", "_", " ".join([str(number), *labels]))[:MAX_NAME_CHARS].strip("_.")


class EventFile:
    def __init__(self, path: Path) -> None:
        from tensorboardX.proto.event_pb2 import Event  # slow to import
        from tensorboardX.record_writer import RecordWriter

        self._writer, self._event = RecordWriter(str(path.absolute())), Event
        self._writer.write(Event(file_version="brain.Event:2").SerializeToString())

    def write(self, stretch: Stretch) -> None:
        for point in stretch.points:
            event = self._event(wall_time=point.time, step=point.step)
            for name, chart in stretch.charts.items():
                if name in point.values:
                    event.summary.value.add(tag=f"{chart}/{name}", simple_value=point.values[name])
            self._writer.write(event.SerializeToString())
        self._writer.flush()

    def close(self) -> None:
        self._writer.close()


def has_events_of(run: StoredRun, file: Path) -> bool:
    """The format fixes every byte."""
    with tempfile.TemporaryDirectory() as folder:
        return write_events(run, Path(folder)).read_bytes() == file.read_bytes()


def write_events(run: StoredRun, folder: Path) -> Path:
    folder.mkdir(parents=True, exist_ok=True)
    with closing(EventFile(draft := folder / f".events{PARTIAL_SUFFIX}")) as file:
        file.write(LiveRun(run.folder).after(0, most=None))
    return draft.replace(folder / FILE_NAME)
