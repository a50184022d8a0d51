"""A sweep's folder as one tar archive, which stores the large files that its runs share once."""

import logging
import os
import tarfile
from collections.abc import Iterable, Iterator
from contextlib import nullcontext
from pathlib import Path

from turncoat.bundle.planned import read_planned
from turncoat.ledger.cluster import FILE_NAME as CLUSTER_FILE
from turncoat.report.own_files import RECORD_FILE, recorded_in, search_figures
from turncoat.report.runs import MAX_DEPTH, is_run, planned_files
from turncoat.report.table_check import exports_in, tables_in
from turncoat.results import files
from turncoat.results.events import FILE_NAME as EVENTS_FILE
from turncoat.results.files import BUNDLE, REPORT_FILE, SEARCH_FILE
from turncoat.simulate.sweep_folder import LIBRARIES_FILE, SPEC_FILE, SweepFolder, copies_in
from turncoat.spec import SpecError
from turncoat.system.files import PARTIAL_SUFFIX, sync

log = logging.getLogger(__name__)

SUFFIX = ".tar.gz"
LEVEL = 3  # most of the bytes are weights, for which a higher one only takes longer
RESULTS = (files.SUMMARY_FILE, files.METRICS_FILE, files.STEPS_FILE, files.STATUS_FILE, EVENTS_FILE)
OF_A_RUN = (BUNDLE, "machines", *RESULTS, REPORT_FILE, CLUSTER_FILE, "scratch", "outputs")


def pack(folder: Path, archive: Path | None = None) -> Path:
    """Only Turncoat's own files go in, below the folder's name, wherever links lead for them."""
    if (folder / BUNDLE).exists():
        raise SpecError(str(folder), "holds a single run, which shares no files. Any archiver packs it.")
    folder = folder.resolve()
    archive = archive or folder.with_name(folder.name + SUFFIX)
    if not archive.name.endswith(SUFFIX) or archive.exists() or not archive.parent.is_dir():
        raise SpecError("--out", f"accepts a new file in a folder, that ends in {SUFFIX}, and not {archive}.")
    lists = planned_files([folder])
    draft = archive.with_name(f".{archive.name}{PARTIAL_SUFFIX}")
    try:
        with SweepFolder(folder, None).held():
            runs = _runs_in(folder, [file.parent / it.folder for file in lists for it in read_planned(file)])
            if any(archive.resolve().is_relative_to(run.resolve()) for run in runs):
                raise SpecError("--out", f"{archive} lies in one of the runs. Name another place.")
            entries = dict.fromkeys([*lists, *_beside_the_runs(folder)], True)
            for run in runs:
                entries |= _below(run, filter(os.path.lexists, (run / name for name in OF_A_RUN)))
                entries |= dict.fromkeys(_exported(run), True)
            _write(draft, folder, entries, dict(copies_in((run / BUNDLE for run in runs), {})))
        sync(draft)
        return draft.replace(archive)
    finally:
        draft.unlink(missing_ok=True)


def _write(archive: Path, folder: Path, entries: dict[Path, bool], originals: dict[Path, Path]) -> None:
    """Each entry says whether a link is followed."""
    stored_as: dict[tuple[int, int], str] = {}
    with tarfile.open(archive, "w:gz", compresslevel=LEVEL) as tar:
        for path, tar.dereference in entries.items():
            if (entry := tar.gettarinfo(path, str(path.relative_to(folder.parent)))) is None:
                continue  # a socket
            entry.uid, entry.gid, entry.uname, entry.gname = 0, 0, "", ""  # reviews are often blind
            if entry.isreg():
                real = originals.get(path, path).stat()
                if (first := stored_as.setdefault((real.st_dev, real.st_ino), entry.name)) != entry.name:
                    entry.type, entry.linkname, entry.size = tarfile.LNKTYPE, first, 0
            with path.open("rb") if entry.isreg() else nullcontext() as file:
                tar.addfile(entry, file)


def _runs_in(folder: Path, planned: list[Path]) -> list[Path]:
    """Each once, and by the name that a list of planned runs knows, if links give it several."""
    found = sorted(_walk(folder, 0), key=lambda run: (run not in planned, run != run.resolve()))
    runs = {run.resolve(): run for run in reversed(found)}
    absent = [each for each in planned if each.resolve() not in runs]
    if spoilt := [str(each) for each in absent if any((each / name).exists() for name in RESULTS[:3])]:
        raise SpecError(", ".join(spoilt), "has results, but no run that can be packed.")
    if absent:
        names = ", ".join(os.path.relpath(each, folder) for each in absent)
        cells = len(runs) + len(absent)  # `fetch --all` lists only the latter
        log.warning("%d of %d cells have no run, and the archive lacks them: %s", len(absent), cells, names)
    return sorted({*runs.values(), *set(found).intersection(planned)})


def _walk(folder: Path, depth: int) -> Iterator[Path]:
    """Links are followed as deep as a report seeks runs."""
    if is_run(folder):
        yield folder
        return
    for child in sorted(folder.iterdir()):
        if not child.name.startswith((".", "lost+found")) and (depth < MAX_DEPTH or not child.is_symlink()):
            _require(child)
            if child.is_dir():
                yield from _walk(child, depth + 1)


def _below(run: Path, paths: Iterable[Path]) -> Iterator[tuple[Path, bool]]:
    """A link that a plug-in has made stays one, since it may lead to anything."""
    for path in paths:
        top, *rest = path.relative_to(run).parts
        is_followed = not rest or top == BUNDLE or (top == "machines" and rest[1:2] in ([], ["store"]))
        if is_followed:
            _require(path)
        yield path, is_followed
        if path.is_dir() and (is_followed or not path.is_symlink()):
            yield from _below(run, sorted(path.iterdir()))


def _require(path: Path) -> None:
    if path.is_symlink() and not path.exists():
        raise SpecError(
            str(path), f"links to {path.readlink()}, which is not there. The archive would lack it."
        )


def _beside_the_runs(folder: Path) -> Iterator[Path]:
    named = [folder / name for name in (SPEC_FILE, REPORT_FILE, SEARCH_FILE)]
    libraries = sorted(folder.glob(LIBRARIES_FILE.format("*")))
    return filter(Path.is_file, [*named, *libraries, *search_figures(folder), *_exported(folder)])


def _exported(folder: Path) -> Iterator[Path]:
    for place in exports_in(folder):
        names = RECORD_FILE, *recorded_in(place), *tables_in(place)
        yield from filter(Path.is_file, (place / name for name in names))
