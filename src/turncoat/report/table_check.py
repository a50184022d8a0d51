"""Whether the report and the exports in a folder say what its runs give.

They are made again, by the rules of each release that could read those runs, and must be one release's in
full. That includes the drawings and TensorBoard's events. A file that is missing claims nothing.
"""

import csv
import io
import os
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import cached_property
from itertools import zip_longest
from pathlib import Path

from matplotlib.figure import Figure

from turncoat.bundle.planned import PLANNED_FILE
from turncoat.process.clean_process import CannotReproduce
from turncoat.protocol.manifest import planned_ends
from turncoat.report import tensorboard
from turncoat.report.contents import arrange
from turncoat.report.drawings.check import Stored, wrong_drawings
from turncoat.report.exports import charts, event_files, figures, table_files
from turncoat.report.figures import style
from turncoat.report.own_files import RECORD_FILE, recorded_in
from turncoat.report.page import render
from turncoat.report.page_check import drawings_in, page_difference, saved_files
from turncoat.report.releases import Release, able_to_read
from turncoat.report.runs import WITH_RESULT, StoredRun, find_runs, is_run, read_run
from turncoat.results.files import BUNDLE, REPORT_FILE

EXPORT_FOLDER = "export"
RUNS_TABLE = "runs.csv"
TABLE_NAME = re.compile(r"(runs|table|worst|(run\d+-)?steps)\.csv|grid\d*-.+(\.tex|-map\.svg)")
DRAWN_NAME = re.compile(r"(grid\d*-.+-(map|curves)|run\d+-\w+)\.(svg|pdf)|tensorboard/.+")
HEADS = {
    RUNS_TABLE: b"name,attack,defense,",
    "table.csv": b"variant,attack,",
    "worst.csv": b"variant,defense,",
}
STATE_LINE = re.compile(r'<p><span class="state (\w+)">\w+</span>\s*(?:([\d,]+) of )?[\d,.e+]+ steps ·')
COLUMNS_OF_0_8 = {"low", "high", "difference_low", "difference_high", "best", "limit"}


def exports_in(out: Path) -> list[Path]:
    """Also one that has lost its hidden record, as after `cp export/* ...`."""

    def is_export(place: Path) -> bool:
        return (
            (place / RECORD_FILE).exists()
            or place == out / EXPORT_FOLDER
            or any(
                (place / name).is_file() and (place / name).read_bytes().startswith(head)
                for name, head in HEADS.items()
            )
        )

    below = (
        it for it in sorted(out.glob("*/")) if not (is_run(it) or it.name.startswith((".", "replaced-")))
    )
    return [it for it in (out, *below) if os.access(it, os.R_OK | os.X_OK) and is_export(it)]


def tables_in(export: Path) -> list[str]:
    names = sorted(file.name for file in export.iterdir() if TABLE_NAME.fullmatch(file.name))
    return [name for name in names if (export / name).is_file()]


def check_tables(
    out: Path, begun: Sequence[Path], report: Callable[[str], None], with_page: bool = True
) -> Iterator[str]:
    """Each may be of the sweep's own cells, as from `sweep`, or of the whole folder, as from `report`."""
    bases = {"the sweep's cells": find_runs([*begun, out / PLANNED_FILE])} if begun else {}
    bases["all runs in the folder"] = find_runs([out])
    places = [*filter(Path.is_file, [out / REPORT_FILE] * with_page), *exports_in(out)]
    if with_page and not places:
        report("there is no report or export to check")
    advice = "If the sweep has changed since, write it again with `sweep --export` or `report`"
    return _check(out, places, bases, report, advice)


def check_tables_of_run(folder: Path, report: Callable[[str], None]) -> list[str]:
    run, places = read_run(folder), []
    for place in [*filter(Path.is_file, [folder / REPORT_FILE]), *exports_in(folder)]:
        if why := _why_not_of(run, place):
            report(f"{place.relative_to(folder)} {why}, so its tables are not checked")
        else:
            places.append(place)
    advice = "If the run has gone on since, write it again with `report`"
    try:
        return list(_check(folder, places, {"the run": [run]}, report, advice))
    except CannotReproduce as error:  # which says nothing against the run
        report(str(error))
        return []


def _why_not_of(run: StoredRun, place: Path) -> str:
    """If a page or an export says itself that it is of more than this run, or of less."""
    page = place.read_text("utf-8", "replace") if place.is_file() else ""
    rows: list[dict[str, str]] = []
    with suppress(OSError, csv.Error):
        table = saved_files(page).get(RUNS_TABLE, b"") if page else (place / RUNS_TABLE).read_bytes()
        rows = [*csv.DictReader(io.StringIO(table.decode("utf-8-sig", "replace"), newline=""), restval="")]
    if line := STATE_LINE.search(page):
        state, steps = line[1], (line[2] or "").replace(",", "")
    elif len(rows) > 1:
        return f"compares {len(rows):,} runs, which this folder does not hold"
    elif rows and not page:
        state, steps = rows[0].get("state", ""), rows[0].get("steps", "")
    else:
        return ""
    is_earlier = state and re.fullmatch(r"\d{0,18}", steps) and _has_gone_on(run, state, int(steps or 0))
    return "is from before the run went on" if is_earlier else ""


def _has_gone_on(run: StoredRun, state: str, steps: int) -> bool:
    if run.summary is None:
        return state not in WITH_RESULT or steps < run.spec.steps
    if state == "finished":
        return steps < run.spec.steps and steps in planned_ends(run.folder / BUNDLE)
    return (
        state != "diverged"
        and (steps, state) != (run.summary.steps, run.state)
        and steps <= run.summary.steps
    )


def _check(
    out: Path,
    places: Sequence[Path],
    bases: dict[str, list[StoredRun]],
    report: Callable[[str], None],
    advice: str,
) -> Iterator[str]:
    if not places:
        return
    candidates = [
        _Expected(basis, runs, release)
        for basis, runs in bases.items()
        for release in able_to_read(run.manifest.edition for run in runs if not run.planned)
    ]
    unknown = []
    for place in places:
        wrongs = []
        for expected in candidates:
            if not (wrong := expected.differences(place)):
                report(f"{place.relative_to(out)}: its tables follow from {expected.words}")
                break
            wrongs.append(wrong)
        else:
            if all(each.is_older for each in candidates):
                unknown.append(str(place))
            else:
                yield from (f"{problem}. {advice}" for problem in min(wrongs, key=len))
    if unknown:
        raise CannotReproduce(
            f"No table of {' and '.join(unknown)} is checked: it may be of a release before 0.7.0, "
            "whose rules are not known here. Write it again with `report`."
        )


class _Expected:
    def __init__(self, basis: str, runs: Sequence[StoredRun], release: Release) -> None:
        self._contents = arrange([replace(run, reported_by=release) for run in runs])
        self._release = release
        self._later = COLUMNS_OF_0_8 if release is Release.V0_7 else set()
        self.is_older = all(run.manifest.edition < Release.V0_7 for run in runs)
        rules = f", by the rules of {release.words}, with no check of curves. `report` writes them by today's"
        self.words = basis + rules * (release < Release.THIS)

    @cached_property
    def _files(self) -> dict[str, bytes]:
        return dict(table_files(self._contents))

    def differences(self, place: Path) -> list[str]:
        """The tables tell the releases apart, and take far less time than the drawings."""
        tables = self._in_page(place) if place.is_file() else self._in_export(place)
        drawn = self._drawn_in_page(place) if place.is_file() else self._drawn_in_export(place)
        found = [(file, where) for file, where in tables if where] or drawn
        return [f"{file} does not follow from the runs: {where}" for file, where in found]

    def _wrong_drawings(
        self, stored: list[Stored], drawn: Iterable[tuple[str, Figure]]
    ) -> Iterator[tuple[Path, str]]:
        """Earlier releases drew in the author's style, which can change all but a heat map's texts."""
        is_earlier = self._release < Release.THIS
        kept = [it for it in stored if it.name.endswith("-map") or not is_earlier]
        return wrong_drawings(kept, drawn, lambda _: is_earlier)

    def _drawn_in_page(self, page: Path) -> Iterator[tuple[Path, str]]:
        stored = [Stored(page, *each) for each in drawings_in(page.read_text("utf-8", "replace"))]
        yield from self._wrong_drawings(stored, charts(self._contents))

    def _drawn_in_export(self, export: Path) -> Iterator[tuple[Path, str]]:
        recorded, events = recorded_in(export), event_files(self._contents)
        with style():
            drawn = [*figures(self._contents)]
        own = {f"{name}.{kind}" for name, _ in drawn for kind in ("svg", "pdf")} | {*events, *recorded}

        def is_own(file: Path) -> bool:
            name = str(file.relative_to(export))
            return file.is_file() and (name in own or (not recorded and bool(DRAWN_NAME.fullmatch(name))))

        files = filter(is_own, sorted([*export.glob("*.svg"), *export.glob("*.pdf")]))
        yield from self._wrong_drawings([Stored(file, file.stem, file.read_bytes()) for file in files], drawn)
        for file in filter(is_own, sorted(export.glob(f"{tensorboard.FOLDER}/*/{tensorboard.FILE_NAME}"))):
            if not (run := events.get(str(file.relative_to(export)))):
                yield file, "there is no such run"
            elif not tensorboard.has_events_of(run, file):
                yield file, "its events differ"

    def _in_page(self, page: Path) -> Iterator[tuple[Path, str]]:
        stored = page.read_text("utf-8", "replace")
        made = render(self._contents, is_drawn=False).encode(errors="replace").decode()
        yield page, page_difference(stored, made, self._release)
        ours = saved_files(made)
        for name, data in saved_files(stored).items():
            where = self._difference(name, data, ours.get(name, b""))
            yield page, where and f"in the {name} that it holds, {where}"

    def _in_export(self, export: Path) -> Iterator[tuple[Path, str]]:
        recorded, names = recorded_in(export), tables_in(export)
        for name in (it for it in names if not it.endswith(".svg")):
            made = self._files.get(name)
            if made is not None or name in recorded or not recorded:
                yield export / name, self._difference(name, (export / name).read_bytes(), made or b"")

    def _difference(self, name: str, stored: bytes, made: bytes) -> str:
        theirs, ours = (data.decode("utf-8-sig", "replace") for data in (stored, made))
        if name.endswith(".tex"):
            return _first_difference(theirs.splitlines(), ours.splitlines())
        try:
            stored_rows, made_rows = ([*csv.reader(io.StringIO(text, newline=""))] for text in (theirs, ours))
        except csv.Error as error:
            return str(error)
        head = stored_rows[0] if stored_rows else []
        columns = made_rows[0] if made_rows else []
        empty = {name for name, *fields in zip(*made_rows, strict=True) if not any(fields)}
        later = self._later | empty if self._release < Release.THIS else ()  # which its runs do not fill
        kept = [column for column in columns if column in head or column not in later]
        if odd := sorted({*kept} ^ {*head}):
            return f'{"they give no" if odd[0] in head else "it lacks the"} column "{odd[0]}"'
        return _first_difference(_fields(stored_rows, head), _fields(made_rows, kept))


def _fields(rows: list[list[str]], columns: list[str]) -> list[list[str]]:
    """Those in these columns, and any beyond the last. Where a run lay says nothing, since it may move."""
    return [
        [
            field if column != "folder" or row is rows[0] else ""
            for column, field in zip_longest(rows[0], row, fillvalue="")
            if column in columns or not column
        ]
        for row in rows
    ]


def _first_difference(stored: Sequence[object], made: Sequence[object]) -> str:
    for number, (theirs, ours) in enumerate(zip(stored, made, strict=False), 1):
        if theirs != ours:
            return f"line {number} differs"
    return "" if len(stored) == len(made) else f"it has {len(stored)} lines, and they give {len(made)}"
