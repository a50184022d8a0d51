"""Simulating the cells of a sweep side by side, with no cluster.

Every cell is checked before any starts. Each has a folder named by its spec, so the same call resumes,
and a sweep with more values runs only the new cells. Small cells scale badly over cores, so as many
run at once as there are cores, memory and disk for. A cell that fails harms no other. Most of a small
cell's folder is its data, which cells with the same seed share on disk.
"""

import threading
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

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
from turncoat.bundle.planned import plan
from turncoat.bundle.rot import refuse_rotten
from turncoat.process.clean_process import CleanProcess, Crashed, despite_kills
from turncoat.protocol.manifest import FormatError, flaws_in, read_manifest
from turncoat.results.files import BUNDLE, SUMMARY_FILE, Progress, Summary, read_summary
from turncoat.simulate.command import final_summary, simulate
from turncoat.simulate.sweep_folder import (
    Shard,
    SweepFolder,
    as_begun,
    folder_of,
    refuse_if_in_use,
    share_files,
)
from turncoat.spec import PluginError, Spec, SpecError
from turncoat.spec.sweep import Cell, unkeyed_name
from turncoat.spec.task import task_of
from turncoat.system.files import FolderBusy
from turncoat.system.room import free_disk_bytes, free_memory_bytes, usable_cores
from turncoat.training.checked_task import CheckedTask

MEMORY_SHARE = 0.8  # of what is free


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
    tables: Mapping[str, Any] | None = None,
    shard: Shard | None = None,
) -> list[Ending]:
    """Run or resume every cell below `out`, or those of a shard. The calling thread hears of each as it ends.

    `tables` are those of the spec that expands to the cells.
    """
    cells = as_begun(cells, out)
    planned = [plan(cell.spec, base, str(folder_of(cell, Path())), "waiting") for cell in cells]
    cells = shard.of(cells) if shard else cells
    checked(needs := check_sweep(cells, base, out, cores, shard))
    cores = usable_cores(cores)
    folders = [folder_of(cell, out) for cell in cells]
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
    with (sweep := SweepFolder(out, shard)).held(), ThreadPoolExecutor(at_once, "cell") as pool:
        sweep.describe(planned, {str(folder.relative_to(out)) for folder in folders}, tables)
        if not all(map(_has_result, folders)):
            sweep.note_libraries()
        try:
            futures = [pool.submit(run, cell, folder) for cell, folder in zip(cells, folders, strict=True)]
            for future in as_completed(futures):
                ending = future.result()
                share_files(ending.folder / BUNDLE, originals)
                if not ending.has_run:
                    sweep.note_lack(ending.folder, ending.state, ending.reason)
                ended(ending)
        finally:
            abandoned.set()
            pool.shutdown(cancel_futures=True)
    return [future.result() for future in futures]


def check_sweep(
    cells: Sequence[Cell], base: Path, out: Path, cores: int | None = None, shard: Shard | None = None
) -> SweepNeeds:
    """Refuse the sweep if `out` or a cell is wrong, or if the disk cannot hold it."""
    _check_out(out)
    if not shard:
        refuse_if_in_use(out)
    check = partial(_check_cells, as_begun(cells, out), base, out, cores)
    return check() if any(plugin_files(cell.spec) for cell in cells) else despite_kills(check)


def _check_cells(cells: Sequence[Cell], base: Path, out: Path, cores: int | None) -> SweepNeeds:
    sizes, new = {}, []
    for cell in cells:
        with _naming(cell):
            if manifest := open_bundle(cell.spec, base, folder_of(cell, out) / BUNDLE):
                with suppress(FormatError):  # a spoilt summary fails only its own cell
                    if not final_summary(cell.spec, manifest, folder_of(cell, out)):
                        refuse_rotten(folder_of(cell, out) / BUNDLE, manifest)
                sizes[cell.key] = manifest.spec, manifest.size
            else:
                check_settings(cell.spec, base)
    tasks = {}  # checking one loads its data, so each is checked once
    with CleanProcess() as process:
        for cell in cells:
            with _naming(cell):
                if cell.key in sizes:
                    bundle = folder_of(cell, out) / BUNDLE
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
    pending = sum(not (folder_of(cell, out) / SUMMARY_FILE).exists() for cell in cells)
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


def _has_result(folder: Path) -> bool:
    with suppress(OSError, FormatError):
        return read_summary(folder).state in ("finished", "diverged")
    return False


def _result(folder: Path, summary: Summary) -> str:
    column = next((each for each in read_manifest(folder / BUNDLE)[0].columns if each.ranks), None)
    if (value := summary.figures.get(column.name) if column else summary.accuracy) is None:
        return ""
    return f"{value:.4g}" if column and not column.is_share else f"{value:.1%}"


def _check_out(out: Path) -> None:
    check_folder(out)
    if (out / BUNDLE).exists():
        raise SpecError("--out", f"{out} holds a single run. Name another folder for the sweep.")


@contextmanager
def _naming(cell: Cell) -> Iterator[None]:
    try:
        yield
    except SpecError as error:
        raise SpecError(error.field, f'{error.message} (In the cell "{unkeyed_name(cell.spec)}".)') from error
