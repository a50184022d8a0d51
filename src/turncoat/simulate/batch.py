"""Simulating the cells of a sweep side by side, with no cluster.

Every cell is checked before any starts. Each has a folder named by its spec, so the same call resumes,
and a sweep with more values runs only the new cells. Small cells scale badly over cores, so as many
run at once as there are cores, memory and disk for. A cell that fails harms no other. Most of a small
cell's folder is its data, which cells with the same seed share on disk.
"""

import filecmp
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from turncoat.bundle.bundle import (
    check_settings,
    check_sources,
    check_sources_here,
    check_task_here,
    check_with_task_here,
    open_bundle,
    plugin_files,
    with_encoding,
)
from turncoat.bundle.disk import disk_of, in_gb, with_storage_that_fits
from turncoat.bundle.needs import check_folder, estimate
from turncoat.bundle.planned import PLANNED_FILE, plan, read_planned, write_planned
from turncoat.bundle.rot import refuse_rotten
from turncoat.process.clean_process import CleanProcess, Crashed, despite_kills
from turncoat.protocol.manifest import FormatError, flaws_in, read_manifest
from turncoat.results.files import BUNDLE, SUMMARY_FILE, Progress, Summary
from turncoat.simulate.command import final_summary, simulate
from turncoat.spec import PluginError, Spec, SpecError
from turncoat.spec.sweep import Cell
from turncoat.spec.task import task_of
from turncoat.system.files import PARTIAL_SUFFIX, FolderBusy, lock_folder
from turncoat.system.room import free_disk_bytes, free_memory_bytes, usable_cores
from turncoat.training.checked_task import CheckedTask

RUNS = "runs"
MEMORY_SHARE = 0.8  # of what is free
MIN_SHARED_BYTES = 1 << 20


@dataclass(frozen=True)
class Ending:
    cell: Cell
    folder: Path
    state: str
    reason: str = ""
    result: str = ""  # in the task's own measure
    is_refused: bool = False  # so that any run in its folder is another experiment's

    @property
    def has_run(self) -> bool:
        """Whether it got far enough to leave a run's folder."""
        return not self.is_refused and (self.folder / BUNDLE).exists()


@dataclass(frozen=True)
class SweepNeeds:
    """Of the cells that have yet to begin."""

    at_once: int
    kept_bytes: int
    most_bytes: int  # while they run

    def __str__(self) -> str:
        kept, most = in_gb(self.kept_bytes), in_gb(self.most_bytes)
        return f"The new cells leave about {kept} on the disk, and take up to {most} while they run."


class _Abandoned(Exception):
    """The caller was interrupted."""


def simulate_all(
    cells: Sequence[Cell],
    base: Path,
    out: Path,
    cores: int | None = None,
    ended: Callable[[Ending], None] = lambda ending: None,
    checked: Callable[[SweepNeeds], None] = lambda needs: None,
) -> list[Ending]:
    """Run or resume every cell below `out`. The calling thread hears of each as it ends."""
    checked(needs := check_sweep(cells, base, out, cores))
    cores = usable_cores(cores)
    folders = [_folder_of(cell, out) for cell in cells]
    at_once, abandoned = needs.at_once, threading.Event()

    def go_on(_: Progress) -> None:
        if abandoned.is_set():
            raise _Abandoned

    def run(cell: Cell, folder: Path) -> Ending:
        try:
            summary = simulate(cell.spec, base, folder, go_on, cores // at_once)
        except (SpecError, PluginError, FormatError, Crashed, FolderBusy, OSError) as error:
            return Ending(cell, folder, "failed", str(error), is_refused=isinstance(error, SpecError))
        return Ending(cell, folder, summary.state, summary.reason, _result(folder, summary))

    out.mkdir(parents=True, exist_ok=True)
    originals: dict[bytes, Path] = {}
    planned = {
        folder: plan(cell.spec, base, str(folder.relative_to(out)), "waiting")
        for cell, folder in zip(cells, folders, strict=True)
    }
    with lock_folder(out), ThreadPoolExecutor(at_once, "cell") as pool:
        _keep_earlier_cells(out, {cell.key for cell in cells})
        write_planned(out, planned.values())
        try:
            futures = [pool.submit(run, cell, folder) for cell, folder in zip(cells, folders, strict=True)]
            for future in as_completed(futures):
                ending = future.result()
                _share_files(ending.folder / BUNDLE, originals)
                if not ending.has_run:
                    planned[ending.folder] = replace(
                        planned[ending.folder], state=ending.state, reason=ending.reason
                    )
                    write_planned(out, planned.values())
                ended(ending)
        finally:
            abandoned.set()
            pool.shutdown(cancel_futures=True)
    return [future.result() for future in futures]


def _keep_earlier_cells(out: Path, keys: set[str]) -> None:
    """List other sweeps' cells that never began beside the runs, for reports of the whole folder."""
    lacking = {}
    for file in (kept := out / RUNS / PLANNED_FILE, out / PLANNED_FILE):
        with suppress(FileNotFoundError, FormatError):
            for each in read_planned(file):
                if (key := Path(each.folder).name) not in keys and not (out / RUNS / key / BUNDLE).exists():
                    lacking[key] = replace(each, folder=key)
    if lacking:
        kept.parent.mkdir(exist_ok=True)
        write_planned(kept.parent, lacking.values())
    else:
        kept.unlink(missing_ok=True)


def check_sweep(cells: Sequence[Cell], base: Path, out: Path, cores: int | None = None) -> SweepNeeds:
    """Refuse the sweep if `out` or a cell is wrong, or if the disk cannot hold it."""
    _check_out(out)
    check = partial(_check_cells, cells, base, out, cores)
    return check() if any(plugin_files(cell.spec) for cell in cells) else despite_kills(check)


def _check_cells(cells: Sequence[Cell], base: Path, out: Path, cores: int | None) -> SweepNeeds:
    sizes, new = {}, []
    for cell in cells:
        with _naming(cell):
            if manifest := open_bundle(cell.spec, base, _folder_of(cell, out) / BUNDLE):
                with suppress(FormatError):  # a spoilt summary fails only its own cell
                    if not final_summary(cell.spec, manifest, _folder_of(cell, out)):
                        refuse_rotten(_folder_of(cell, out) / BUNDLE, manifest)
                sizes[cell.key] = manifest.spec, manifest.size
            else:
                check_settings(cell.spec, base)
    tasks = {}  # checking one loads its data, so each is checked once
    with CleanProcess() as process:
        for cell in cells:
            with _naming(cell):
                if cell.key in sizes:
                    bundle = _folder_of(cell, out) / BUNDLE
                    if "unpinned_numpy" in flaws_in(bundle):
                        check_sources(cell.spec, base, bundle)
                    else:
                        process.call(check_sources_here, cell.spec, base, bundle)
                    continue
                if (task := task_of(cell.spec, with_steps=True)) not in tasks:
                    tasks[task] = process.call(check_task_here, cell.spec, base)
                process.call(check_with_task_here, cell.spec, base, *tasks[task][:2])
                sizes[cell.key] = process.call(with_encoding, cell.spec, base), tasks[task][0]
                new.append((sizes[cell.key][0], tasks[task]))
    memory_bytes = max(estimate(spec, size, machines=1).memory_bytes for spec, size in sizes.values())
    memory_bytes += max((task.activation_bytes for task in tasks.values()), default=0)
    pending = sum(not (_folder_of(cell, out) / SUMMARY_FILE).exists() for cell in cells)
    at_once = min(usable_cores(cores), pending, int(MEMORY_SHARE * free_memory_bytes() / memory_bytes))
    return _within_disk(new, max(1, at_once), out)


def _within_disk(new: Sequence[tuple[Spec, CheckedTask]], most_at_once: int, out: Path) -> SweepNeeds:
    """A cell that has ended shares its data, files and fixed tensors with those that have the same."""
    shared, kept, passing, free = {}, 0, [], free_disk_bytes(out)
    for spec, task in new:
        size, data_bytes = task.size, task.data_bytes
        disk = disk_of(with_storage_that_fits(spec, size), size)
        shared[msgspec.json.encode([spec.data, spec.data.file and spec.seed])] = data_bytes
        shared[msgspec.json.encode([spec.model, spec.seed, "fixed"])] = task.fixed_bytes
        shared[msgspec.json.encode([spec.model, spec.data, "files"])] = task.files_bytes
        kept += disk.kept + 4 * size
        copied = (spec.data.name != "tokens") * data_bytes + task.fixed_bytes + task.files_bytes
        passing.append(max(0, disk.keeper - disk.kept) + copied)
    kept += sum(shared.values())
    for at_once in range(most_at_once, 0, -1):
        if (most := kept + sum(sorted(passing)[-at_once:])) <= free:
            return SweepNeeds(at_once, kept, most)
    shortfall = f"{len(new):,} new cells need {in_gb(most)} of disk, and {out} has {in_gb(free)}"
    raise SpecError("sweep", f"{shortfall}. Use fewer cells or steps, or another --out.")


def _result(folder: Path, summary: Summary) -> str:
    column = next((each for each in read_manifest(folder / BUNDLE)[0].columns if each.ranks), None)
    if (value := summary.figures.get(column.name) if column else summary.accuracy) is None:
        return ""
    return f"{value:.4g}" if column and not column.is_share else f"{value:.1%}"


def _check_out(out: Path) -> None:
    check_folder(out)
    if (out / BUNDLE).exists():
        raise SpecError("--out", f"{out} holds a single run. Name another folder for the sweep.")
    if out.exists():
        with lock_folder(out):  # refuses one that is in use
            pass


def _folder_of(cell: Cell, out: Path) -> Path:
    return out / RUNS / cell.key


@contextmanager
def _naming(cell: Cell) -> Iterator[None]:
    try:
        yield
    except SpecError as error:
        raise SpecError(error.field, f'{error.message} (In the cell "{cell.spec.name}".)') from error


def _share_files(bundle: Path, originals: dict[bytes, Path]) -> None:
    """Turn each large file that another cell has too into a hard link. Bundles never change."""
    with suppress(OSError, FormatError):  # no bundle, or no hard links here: it only costs disk
        for name, digest in read_manifest(bundle)[0].files.items():
            path = bundle / name
            original = originals.setdefault(digest, path)
            is_copy = path.stat().st_size >= MIN_SHARED_BYTES and not path.samefile(original)
            if is_copy and filecmp.cmp(path, original, shallow=False):
                link = bundle.with_name(f".link{PARTIAL_SUFFIX}")
                link.unlink(missing_ok=True)
                link.hardlink_to(original)
                link.replace(path)
