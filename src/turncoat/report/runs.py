"""Finding run folders, and reading the small files that describe each."""

import os
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from turncoat.bundle.planned import PLANNED_FILE, Planned, read_planned
from turncoat.lab.notes import absent_strikers
from turncoat.lab.roster import Roster
from turncoat.ledger.errors import Damaged
from turncoat.ledger.history import FolderHistory
from turncoat.protocol.manifest import FILE_NAME, Manifest, read_manifest
from turncoat.protocol.record import decode_record
from turncoat.report.curves import MAX_POINTS, Curve, Trace
from turncoat.report.standing_in import likely_manifest
from turncoat.results.causes import cause_of
from turncoat.results.ending import CANCELLED
from turncoat.results.files import (
    BUNDLE,
    SUMMARY_FILE,
    Convicted,
    Summary,
    read_metrics,
    read_steps,
    read_summary,
)
from turncoat.spec import Spec, SpecError

MAX_DEPTH = 3  # of folders searched below the one given
PANEL_POINTS = 75
UNFINISHED = "unfinished"
WITH_RESULT = ("finished", "diverged")


@dataclass(frozen=True)
class StoredRun:
    folder: Path
    manifest: Manifest
    summary: Summary | None  # None while it has never ended
    source: str  # what a reader is told of where it lies
    planned: Planned | None = None  # of one that has no folder yet, and a manifest only as a stand-in
    unmeasured: Sequence[Convicted] = ()  # in steps that a job has committed and its logs do not have yet

    @property
    def spec(self) -> Spec:
        return self.manifest.spec

    @property
    def state(self) -> str:
        known = self.summary or self.planned
        if known and known.state == "stopped" and known.reason.startswith(CANCELLED):
            return "cancelled"  # as the queue calls it
        if self.planned and self.planned.state in WITH_RESULT:
            return f"{self.planned.state} but absent"  # as a job that ended while others were fetched
        return known.state if known else UNFINISHED

    @property
    def reason(self) -> str:
        known = self.summary or self.planned
        return cause_of(known.reason) if known else ""

    @property
    def complete(self) -> bool:
        """Whether its result stands for its spec. Divergence is a result; being stopped is not."""
        return self.summary is not None and self.state in WITH_RESULT

    @cached_property
    def steps_not_delivered(self) -> int | None:
        """Up to 0.4.0 a summary counted only crafted vectors. To count anew must not run a plug-in."""
        summary, has_plugin = self.summary, any(table.file for table in self.spec.attack)
        if summary is None:
            return None
        if self.manifest.edition or has_plugin or summary.attackers_included in (None, 1):
            return summary.steps_not_delivered
        roster = Roster(self.spec, self.folder / BUNDLE)
        anew = sum(
            not line.attack_delivered or bool(absent_strikers(roster, line.step, line.left_out, line.caught))
            for line in read_metrics(self.folder)
        )
        return max(anew, summary.steps_not_delivered)  # its lines may be gone

    def stored_convictions(self, after: int) -> list[Convicted]:
        """Of committed steps that are not measured yet, as far as the folder holds their records."""
        history, found = FolderHistory(self.folder), []
        with suppress(LookupError, Damaged):
            for line in read_steps(self.folder)[after:]:
                convictions = decode_record(history.record(line.step)).convictions
                found += [Convicted(worker=c.worker, step=line.step, reason=c.reason) for c in convictions]
        return found

    def curves(self, points: int = MAX_POINTS) -> dict[str, Curve]:
        trace = Trace(self.folder)
        trace.catch_up()
        return trace.curves(points)

    @cached_property
    def panel_curves(self) -> dict[str, Curve]:
        """Coarser, for the small panels of a comparison."""
        return self.curves(PANEL_POINTS)


def read_run(folder: Path) -> StoredRun:
    if not _is_run(folder):
        raise SpecError(str(folder), f"is not a run's folder: it has no {BUNDLE}/{FILE_NAME}.")
    manifest, _ = read_manifest(folder / BUNDLE)
    summary = read_summary(folder) if (folder / SUMMARY_FILE).exists() else None
    if summary and summary.state == "finished" and summary.steps < manifest.spec.steps:
        summary = None  # it has been given more steps since
    return StoredRun(folder, manifest, summary, str(folder))


def find_runs(paths: Iterable[Path | str]) -> list[StoredRun]:
    """The runs in or below folders, and all that a list of planned runs names, each once."""
    sources = _find_sources(paths)
    runs = [read_run(folder) for folder in sources if folder.is_dir()]
    found, lacking = {run.folder.resolve() for run in runs}, []
    for file in filter(Path.is_file, sources):
        for planned in read_planned(file):
            if (folder := file.parent / planned.folder).resolve() in found:
                continue
            if _is_run(folder) and planned.state != "failed":  # a refused cell's folder holds another run
                runs.append(read_run(folder))
            else:
                lacking.append((planned, folder))
    return runs + [stand_in(planned, runs, folder, str(folder)) for planned, folder in lacking]


def planned_files(paths: Iterable[Path | str]) -> list[Path]:
    return list(filter(Path.is_file, _find_sources(paths)))


def _find_sources(paths: Iterable[Path | str]) -> list[Path]:
    found: dict[Path, Path] = {}
    for path in map(Path, paths):
        if not (path.is_dir() or (path.name == PLANNED_FILE and path.is_file())):
            raise SpecError(str(path), "is not a folder.")
        below = list(_sources_below(path, MAX_DEPTH)) if path.is_dir() else [path]
        if not below:
            raise SpecError(str(path), "holds no run. Give the --out folder of a run, sweep or fetch.")
        found |= {source.resolve(): source for source in below}
    return list(found.values())


def stand_in(planned: Planned, runs: Sequence[StoredRun], folder: Path, source: str) -> StoredRun:
    """A run that never began."""
    return StoredRun(folder, likely_manifest(planned, [run.manifest for run in runs]), None, source, planned)


def _is_run(folder: Path) -> bool:
    return os.access(folder / BUNDLE / FILE_NAME, os.F_OK)


def _sources_below(folder: Path, depth: int) -> Iterator[Path]:
    if _is_run(folder):
        yield folder
    elif depth and os.access(folder, os.R_OK | os.X_OK):
        for child in sorted(folder.iterdir()):
            if child.is_dir() and not child.name.startswith("."):
                yield from _sources_below(child, depth - 1)
            elif child.name == PLANNED_FILE:
                yield child
