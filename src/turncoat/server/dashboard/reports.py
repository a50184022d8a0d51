"""The reports that a node serves.

Drawing takes seconds, so the latest pages are kept, and an ended job's is drawn while its dashboard
page is read. That happens in another process, at low priority and one at a time, so that the node
neither loads Matplotlib nor waits for it.
"""

import asyncio
import os
from contextlib import suppress
from dataclasses import replace
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

import msgspec

from turncoat.bundle.planned import Planned
from turncoat.process.clean_process import run_apart
from turncoat.queue.files.job_logs import LOGS
from turncoat.results.files import SUMMARY_FILE, Convicted

KEPT_PAGES = 8
NICENESS = 10


class Source(NamedTuple):
    job: str
    folder: Path | None
    planned: bytes = b""  # as JSON, if it has no folder
    unmeasured: tuple[Convicted, ...] = ()


class Reports:
    def __init__(self) -> None:
        self._drawing = asyncio.Lock()
        self._page = lru_cache(KEPT_PAGES)(lambda sources, _stamps: run_apart(_draw, list(sources)))
        self._ahead: tuple[Source, asyncio.Task[None]] | None = None

    async def page(self, sources: list[Source]) -> str:
        async with self._drawing:
            return await asyncio.to_thread(lambda: self._page(tuple(sources), _stamps(sources)))

    def draw_ahead(self, source: Source) -> None:
        async def draw() -> None:
            with suppress(Exception):  # whoever asks for the page gets the error
                await self.page([source])

        if not self._drawing.locked() and (self._ahead is None or self._ahead[0] != source):
            self._ahead = source, asyncio.create_task(draw())


def _stamps(sources: list[Source]) -> tuple[tuple[Path, int, int], ...]:
    """Changes with anything that a report shows."""
    stamps, folders = [], [source.folder for source in sources if source.folder]
    for path in (folder / name for folder in folders for name in (*LOGS, SUMMARY_FILE)):
        with suppress(FileNotFoundError):
            stat = path.stat()
            stamps.append((path, stat.st_size, stat.st_mtime_ns))
    return tuple(stamps)


def _draw(sources: list[Source]) -> str:
    """Runs are named by their jobs, and never by where this node keeps them."""
    os.nice(NICENESS)
    from turncoat.report.contents import arrange
    from turncoat.report.page import render
    from turncoat.report.runs import read_run, stand_in

    runs = [
        replace(read_run(each.folder), source=f"job {each.job}", unmeasured=each.unmeasured)
        for each in sources
        if each.folder
    ]
    planned = {each.job: msgspec.json.decode(each.planned, type=Planned) for each in sources if each.planned}
    missing = [stand_in(each, runs, Path(os.devnull), f"job {job}") for job, each in planned.items()]
    return render(arrange(runs + missing))
