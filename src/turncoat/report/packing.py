"""A sweep's folder as one tar archive, which stores the large files that its runs share once."""

import tarfile
from collections.abc import Iterator
from pathlib import Path

from turncoat.report.own_files import RECORD_FILE, recorded_in
from turncoat.report.runs import find_runs, planned_files
from turncoat.report.table_check import exports_in
from turncoat.results.files import BUNDLE, REPORT_FILE, SEARCH_FILE
from turncoat.simulate.sweep_folder import LIBRARIES_FILE, SPEC_FILE, SweepFolder, copies_in
from turncoat.spec import SpecError
from turncoat.system.files import PARTIAL_SUFFIX, sync

SEARCH_FIGURES = ("breakdown", "worst")
SUFFIX = ".tar.gz"
LEVEL = 3  # most of the bytes are weights, for which a higher one only takes longer


def pack(folder: Path, archive: Path | None = None) -> Path:
    """Only Turncoat's own files go in, below the folder's name."""
    if (folder / BUNDLE).exists():
        raise SpecError(str(folder), "holds a single run, which shares no files. Any archiver packs it.")
    folder = folder.resolve()
    archive = archive or folder.with_name(folder.name + SUFFIX)
    if not archive.name.endswith(SUFFIX) or archive.exists() or not archive.parent.is_dir():
        raise SpecError("--out", f"accepts a new file in a folder, that ends in {SUFFIX}, and not {archive}.")
    runs = [run.folder for run in find_runs([folder]) if not run.planned]
    if any(archive.resolve().is_relative_to(run) for run in runs):
        raise SpecError("--out", f"{archive} lies in one of the runs. Name another place.")

    def name_of(path: Path) -> str:
        return str(path.relative_to(folder.parent))

    draft = archive.with_name(f".{archive.name}{PARTIAL_SUFFIX}")
    try:
        with SweepFolder(folder, None).held(), tarfile.open(draft, "w:gz", compresslevel=LEVEL) as tar:
            copies = copies_in((run / BUNDLE for run in runs), {})
            originals, stored_as = {name_of(copy): name_of(it) for copy, it in copies}, dict[str, str]()

            def once(entry: tarfile.TarInfo) -> tarfile.TarInfo:
                first = stored_as.setdefault(originals.get(entry.name, entry.name), entry.name)
                if first != entry.name and entry.isreg():
                    entry.type, entry.linkname, entry.size = tarfile.LNKTYPE, first, 0
                entry.uid, entry.gid, entry.uname, entry.gname = 0, 0, "", ""  # reviews are often blind
                return entry

            for path in [*_beside_the_runs(folder), *runs]:
                tar.add(path, name_of(path), filter=once)
        sync(draft)
        return draft.replace(archive)
    finally:
        draft.unlink(missing_ok=True)


def _beside_the_runs(folder: Path) -> Iterator[Path]:
    exported = [place / name for place in exports_in(folder) for name in (RECORD_FILE, *recorded_in(place))]
    named = [folder / SPEC_FILE, folder / REPORT_FILE, *sorted(folder.glob(LIBRARIES_FILE.format("*")))]
    if (folder / SEARCH_FILE).exists():
        named += [
            folder / SEARCH_FILE,
            *(it for name in SEARCH_FIGURES for it in sorted(folder.glob(f"{name}.*"))),
        ]
    return filter(Path.is_file, [*planned_files([folder]), *named, *exported])
