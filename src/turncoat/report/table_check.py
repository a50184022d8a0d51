"""Whether the report and the exports in a sweep's folder say what its runs give.

They are made again and compared by what they say, so that those of a release with fewer columns or measures
still pass. Figures and TensorBoard's events are not compared, as they follow the libraries' versions.
"""

import csv
import io
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cached_property
from html.parser import HTMLParser
from pathlib import Path

from turncoat.bundle.planned import PLANNED_FILE
from turncoat.report.contents import gather
from turncoat.report.exports import table_files
from turncoat.report.own_files import RECORD_FILE, recorded_in
from turncoat.report.page import render
from turncoat.results.files import REPORT_FILE, SEARCH_FILE
from turncoat.simulate.sweep_folder import LIBRARIES_FILE

UNCOMPARED_COLUMNS = ("folder",)  # which says where the sweep lay
TESTED_MARKS = re.compile(r" \{\\scriptsize\[.*?\]\}|\\textbf|[{}]")

Table = list[list[str]]


def exports_in(out: Path) -> list[Path]:
    return sorted(file.parent for depth in ("", "*/") for file in out.glob(depth + RECORD_FILE))


def check_tables(out: Path, begun: Sequence[Path], report: Callable[[str], None]) -> Iterator[str]:
    """Each may be of the sweep's own cells, as from `sweep`, or of the whole folder, as from `report`."""
    is_tested = any(out.glob(LIBRARIES_FILE.format("*")))  # up to 0.7.0, tables had no intervals and tests
    candidates = {"the sweep's cells": _Expected([*begun, out / PLANNED_FILE], is_tested)} if begun else {}
    candidates["all runs in the folder"] = _Expected([out], is_tested)
    places = [*filter(Path.is_file, [out / REPORT_FILE]), *exports_in(out)]
    if (out / SEARCH_FILE).exists():
        report(
            f"{SEARCH_FILE} and {REPORT_FILE} are not checked: the same `search` writes them from the runs"
        )
        places = exports_in(out)
    for place in places:
        first: list[str] = []
        for basis, expected in candidates.items():
            if not (wrong := list(expected.differences(place))):
                report(f"{place.relative_to(out)}: its tables follow from {basis}")
                break
            first = first or wrong
        else:
            advice = "If the sweep has changed since, write it again with `sweep --export` or `report`"
            yield from (f"{problem}. {advice}" for problem in first)
    if not places:
        report("there is no report or export to check")
    elif not is_tested and any(expected.met_untested for expected in candidates.values()):
        report("some tables have no intervals, and their bold cells rest on no test: export them again")


class _Expected:
    def __init__(self, sources: Iterable[Path], is_tested: bool) -> None:
        self._sources, self._is_tested = sources, is_tested
        self.met_untested = False

    @cached_property
    def _files(self) -> dict[str, bytes]:
        return dict(table_files(gather(self._sources)))

    def differences(self, place: Path) -> Iterator[str]:
        if place.is_file():
            yield from self._in_page(place)
            return
        there = {file.name for suffix in ("csv", "tex") for file in place.glob(f"*.{suffix}")}
        for name in sorted(there & (self._files.keys() | recorded_in(place).keys())):
            stored, made = (
                data.decode(errors="replace")
                for data in ((place / name).read_bytes(), self._files.get(name, b""))
            )
            if where := (_csv_difference if name.endswith(".csv") else self._tex_difference)(stored, made):
                yield f"{place / name} does not follow from the runs: {where}"

    def _in_page(self, page: Path) -> Iterator[str]:
        stored, made = page.read_text("utf-8", "replace"), render(gather(self._sources))
        ours, theirs = (_HeatTables(text, self._is_tested).tables for text in (made, stored))
        if ours and not theirs:
            yield f"{page} has no table"
        for table in theirs:
            if table not in ours:
                yield f'{page} does not follow from the runs: its table "{table[0][0]}" differs'

    def _tex_difference(self, stored: str, made: str) -> str:
        ours, theirs = made.splitlines(), stored.splitlines()
        if ours != theirs and not self._is_tested and r"\scriptsize[" not in stored:
            ours, theirs = ([TESTED_MARKS.sub("", line) for line in lines] for lines in (ours, theirs))
            self.met_untested = True
        return _first_difference(theirs, ours)


def _csv_difference(stored: str, made: str) -> str:
    theirs, ours = (csv.DictReader(io.StringIO(text, newline="")) for text in (stored, made))
    columns = [name for name in theirs.fieldnames or () if name not in UNCOMPARED_COLUMNS]
    if unknown := [name for name in columns if name not in (ours.fieldnames or ())]:
        return f'they give no column "{unknown[0]}"'
    rows = list(theirs)
    measures = {row.get("measure") for row in rows}
    expected = [row for row in ours if row.get("measure") in measures or not rows]
    return _first_difference(
        *([columns, *([row[name] for name in columns] for row in each)] for each in (rows, expected))
    )


def _first_difference(stored: Sequence[object], made: Sequence[object]) -> str:
    for number, (theirs, ours) in enumerate(zip(stored, made, strict=False), 1):
        if theirs != ours:
            return f"line {number} differs"
    return "" if len(stored) == len(made) else f"it has {len(stored)} lines, and they give {len(made)}"


class _HeatTables(HTMLParser):
    """The texts of a report's tables of attacks against defenses, each with its caption as the first row."""

    def __init__(self, page: str, with_tests: bool) -> None:
        super().__init__()
        self.tables: list[Table] = []
        self._skipped = () if with_tests else ("interval", "best")
        self._is_inside = self._is_skipping = False
        self.feed(page)

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        self._is_skipping = dict(attrs).get("class") in self._skipped
        if tag == "table" and dict(attrs).get("class") == "heat":
            self._is_inside = True
            self.tables.append([[""]])
        elif self._is_inside and tag == "tr":
            self.tables[-1].append([""])
        elif self._is_inside and tag in ("td", "th"):
            self.tables[-1][-1].append("")

    def handle_endtag(self, tag: str) -> None:
        self._is_inside &= tag != "table"

    def handle_data(self, data: str) -> None:
        if self._is_inside and not self._is_skipping:
            self.tables[-1][-1][-1] += data.strip()
