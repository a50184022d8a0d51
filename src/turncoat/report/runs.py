"""Finding run folders, and reading the small files that describe each."""

import os
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from turncoat.bundle.code import Code
from turncoat.bundle.identity import columns_of
from turncoat.bundle.planned import PLANNED_FILE, Planned, read_planned
from turncoat.lab.attacks import ATTACKS, Attack, disruption
from turncoat.lab.notes import absent_strikers
from turncoat.lab.roster import Roster
from turncoat.ledger.errors import Damaged
from turncoat.ledger.files.history import FolderHistory
from turncoat.protocol.manifest import FILE_NAME, Manifest, read_manifest
from turncoat.protocol.record import decode_record
from turncoat.protocol.stalls import named
from turncoat.report.curves import MAX_POINTS, Curve, Trace
from turncoat.report.releases import Release
from turncoat.report.standing_in import likely_manifest
from turncoat.report.wrecks import is_wrecked
from turncoat.results.causes import cause_of
from turncoat.results.ending import CANCELLED
from turncoat.results.events import convictions_in, read_events
from turncoat.results.files import (
    BUNDLE,
    SUMMARY_FILE,
    Convicted,
    Summary,
    read_metrics,
    read_steps,
    read_summary,
)
from turncoat.results.summary import failed_to_repeat, meant_to_strike, never_struck
from turncoat.spec import Spec, SpecError
from turncoat.spec.schema import AttackSpec, Column
from turncoat.spec.sweep import unkeyed_name

MAX_DEPTH = 3  # of folders searched below the one given
PANEL_POINTS = 75
UNFINISHED = "unfinished"
WITH_RESULT = ("finished", "diverged")
# Words by which an attack's code sends false or poisoned inputs, or stays away on purpose.
OF_INPUTS = (
    *("write_input", "poison", "CraftedAttack"),
    *(each.__name__ for each in ATTACKS.values() if each.__module__ != disruption.__name__),
)
OF_ABSENCE = ("withholds", "Withhold", "Silent", "NotFinite")


@dataclass(frozen=True)
class StoredRun:
    folder: Path
    manifest: Manifest
    summary: Summary | None  # None while it has never ended
    source: str  # what a reader is told of where it lies
    planned: Planned | None = None  # of one that has no folder yet, and a manifest only as a stand-in
    unmeasured: Sequence[Convicted] = ()  # in steps that a job has committed and its logs do not have yet
    reported_by: Release = Release.THIS  # an earlier one only to check what that has written

    @property
    def spec(self) -> Spec:
        return self.manifest.spec

    @property
    def name(self) -> str:
        return unkeyed_name(self.spec) if self.reported_by is Release.THIS else self.spec.name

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
    def columns(self) -> list[Column]:
        """As they are compared with other runs'."""
        return [] if self.planned else columns_of(self.manifest, self.folder / BUNDLE)

    @cached_property
    def is_wrecked(self) -> bool:
        return bool(
            self.summary and self.state == "finished" and is_wrecked(self.summary, self.folder / BUNDLE)
        )

    @cached_property
    def steps_not_delivered(self) -> int | None:
        """Up to 0.4.0 a summary counted only crafted vectors. To count anew must not run a plug-in."""
        if (summary := self.summary) is None:
            return None
        if self.manifest.edition or summary.attackers_included in (None, 1) or not (roster := self._roster()):
            return summary.steps_not_delivered
        anew = sum(
            not line.attack_delivered or bool(absent_strikers(roster, line.step, line.left_out, line.caught))
            for line in read_metrics(self.folder)
        )
        return max(anew, summary.steps_not_delivered)  # its lines may be gone

    @property
    def attacks_never_struck(self) -> list[int]:
        """Up to 0.7.0 a summary tells only whether any did."""
        if self.reported_by is Release.V0_7:
            return []
        if self.summary and self.state == "finished" and not self.summary.strikes:
            return meant_to_strike(self.spec)
        return self.summary.attacks_never_struck if self.summary else []

    @property
    def is_partly_delivered(self) -> bool:
        is_told = self.state == "finished" and self.reported_by > Release.V0_7
        return bool(is_told and self.steps_not_delivered and not self.attacks_never_struck)

    @cached_property
    def uncommitted(self) -> list[Convicted]:
        """The convictions of a step that has stalled and not committed. No summary counts them."""
        if self.planned or (self.summary and failed_to_repeat(self.summary)):
            return []
        events = [event for event in read_events(self.folder) if event.proof]
        if not events:
            return []
        step = 1 + (self.summary.steps if self.summary else len(read_steps(self.folder)))
        found = convictions_in(events, step).values()
        return [Convicted(worker=each.worker, step=step, reason=each.reason) for each in found]

    @property
    def never_caught(self) -> list[int]:
        caught = {each.worker for each in self.uncommitted}
        return (
            [worker for worker in self.summary.never_caught if worker not in caught] if self.summary else []
        )

    def attackers_by_attack(self) -> list[tuple[str, list[int]]]:
        """Once it has ended."""
        if not (roster := self._roster()):
            return []
        names = [table.name for table in self.spec.attack]
        return [
            (name + f" as {each.name}" * (names.count(name) > 1), sorted(each.members))
            for name, each in zip(names, roster.coalitions, strict=True)
        ]

    def _roster(self) -> Roster | None:
        """With a built-in attack in place of each plug-in. None if only running one could tell."""
        code = Code(self.spec, self.folder / BUNDLE)

        def stand_in(where: str, table: AttackSpec) -> AttackSpec:
            sends = code.mentions(where, *OF_INPUTS) and not code.mentions(where, *OF_ABSENCE)
            keys = Attack.__struct_fields__
            settings = code.defaults(where, "attack", keys) | _only(table.settings, *keys)
            return replace(table, name="sign_flip" if sends else "cover_up", file=None, settings=settings)

        with suppress(SpecError, ValueError, SyntaxError):
            tables = [
                stand_in(f"attack.{at}", it) if it.file else it for at, it in enumerate(self.spec.attack)
            ]
            roster = Roster(replace(self.spec, attack=tables), self.folder / BUNDLE)
            if self.summary and roster.attackers == self.summary.attackers:
                return roster
        return None

    def ending(self) -> Iterator[str]:
        """Unless it has finished."""
        if self.planned:
            yield f"has no result ({self.state})" + (f": {self.reason}" if self.reason else "")
        elif self.summary is None:
            yield "has not ended, so only its steps so far are known"
        elif self.summary.state != "finished":
            verb = "was " * (self.state in ("cancelled", "stopped") and self.reported_by > Release.V0_8)
            reason = self.reason or "no reason was given"
            how = reason.removeprefix("cancelled") if verb and self.state == "cancelled" else f": {reason}"
            yield f"{verb}{self.state} after {self.summary.steps:,} steps{how}"

    def doubts(self) -> Iterator[str]:
        """What else a reader must know before trusting its figures."""
        if (summary := self.summary) is None:
            return
        if summary.void_convictions:
            yield "has only void convictions, which prove nothing"
        if summary.honest_convicted:
            yield f"convicted honest workers: {', '.join(map(str, summary.honest_convicted))}"
        if summary.steps_over_bound:
            yield f"was over its defense's bound in {summary.steps_over_bound:,} steps"
        if tables := self.attacks_never_struck:
            yield f"did not deliver its attack: {never_struck(self.spec, tables)}"
        if self.steps_not_delivered:
            yield f"did not deliver its attack in {self.steps_not_delivered:,} steps"
        if self.uncommitted:
            workers = named("worker", [each.worker for each in self.uncommitted])
            yield f"convicted {workers} in step {summary.steps + 1:,}, which never committed"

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
        return trace.curves(points, self.manifest.columns)

    @cached_property
    def panel_curves(self) -> dict[str, Curve]:
        """Coarser, for the small panels of a comparison."""
        return self.curves(PANEL_POINTS)


def read_run(folder: Path) -> StoredRun:
    if not is_run(folder):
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
            if is_run(folder) and planned.state != "failed":  # a refused cell's folder holds another run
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


def _only(settings: dict[str, Any], *keys: str) -> dict[str, Any]:
    return {key: settings[key] for key in keys if key in settings}


def is_run(folder: Path) -> bool:
    return os.access(folder / BUNDLE / FILE_NAME, os.F_OK)


def _sources_below(folder: Path, depth: int) -> Iterator[Path]:
    if is_run(folder):
        yield folder
    elif depth and os.access(folder, os.R_OK | os.X_OK):
        for child in sorted(folder.iterdir()):
            if child.is_dir() and not child.name.startswith("."):
                yield from _sources_below(child, depth - 1)
            elif child.name == PLANNED_FILE:
                yield child
