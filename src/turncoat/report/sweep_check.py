"""Checks a sweep's folder from its spec down to its tables.

The spec must expand to the listed cells, each cell's folder must hold a run of that cell, every run must be
sound, and the tables must be those that the runs give. A folder of other runs has only the last two checks.
"""

from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from turncoat.bundle.bundle import open_bundle
from turncoat.bundle.needs import engine_bytes
from turncoat.bundle.planned import PLANNED_FILE, Planned, read_planned
from turncoat.process.clean_process import CannotReproduce
from turncoat.protocol.manifest import FormatError
from turncoat.report.runs import StoredRun, find_runs, read_run
from turncoat.report.table_check import check_tables, check_tables_of_run
from turncoat.results.files import BUNDLE, REPORT_FILE, SEARCH_FILE
from turncoat.simulate.batch import MEMORY_SHARE
from turncoat.simulate.sweep_folder import SPEC_FILE
from turncoat.spec import SpecError, read_toml
from turncoat.spec.sweep import expand, experiment_of, without_keys
from turncoat.system.room import free_memory_bytes, usable_cores
from turncoat.verify.command import MAX_PROBLEMS_SHOWN, verify


def verify_sweep(
    out: Path,
    steps: Iterable[int] | None = None,
    report: Callable[[str], None] = print,
    cores: int | None = None,
    check_search: Callable[[Path, Callable[[str], None]], list[str]] | None = None,
) -> bool:
    """Whether all is sound. Raises `CannotReproduce` if nothing is wrong, but a run cannot be recomputed."""
    planned = read_planned(out / PLANNED_FILE) if (out / PLANNED_FILE).exists() else []
    keys = {each.spec.audit.key for each in planned}
    report = _unkeyed(report, keys)
    begun = [each for each in planned if (out / each.folder / BUNDLE).is_dir()]
    problems = [*_spec_problems(out, planned, report), *_misplaced(out, begun)]
    runs, unknown = [] if problems else [run for run in find_runs([out]) if not run.planned], list[str]()
    keys.update(run.spec.audit.key for run in runs)
    if not (runs or problems):
        raise SpecError(str(out), "is the folder of a sweep that holds no run yet.")
    for run, found in zip(runs, _verify_runs(runs, steps, cores), strict=True):
        name = run.folder.relative_to(out)
        if isinstance(found, CannotReproduce):
            unknown.append(f"{name}: {found}")
        else:
            problems += [f"{name}: {problem}" for problem in found]
            report(f"{name}: {'not ' * bool(found)}sound  {run.name}")
    if not problems:
        if lacking := len(planned) - len(begun):
            report(f"{lacking} of {len(runs) + lacking} cells have no run")
        is_of_search = check_search and is_search_page(out / REPORT_FILE)
        if check_search and (is_of_search or (out / SEARCH_FILE).exists()):
            problems += check_search(out, report)
        problems += check_tables(out, [out / each.folder for each in begun], report, not is_of_search)
        problems += [problem for run in runs for problem in check_tables_of_run(run.folder, lambda _: None)]
    if unknown and not problems:
        raise CannotReproduce(f"{len(unknown)} of {len(runs)} runs cannot be recomputed here. {unknown[0]}")
    return _conclude(problems, report)


def verify_reported_run(
    folder: Path,
    steps: Iterable[int] | None = None,
    report: Callable[[str], None] = print,
    cores: int | None = None,
) -> bool:
    """A single run, and then the page and the exports in its folder."""
    if not verify(folder, steps, lambda line: None if line == "verified" else report(line), cores):
        return False
    report = _unkeyed(report, [read_run(folder).spec.audit.key])
    return _conclude(check_tables_of_run(folder, report), report)


def _unkeyed(report: Callable[[str], None], keys: Collection[str | None]) -> Callable[[str], None]:
    return lambda line: report(without_keys(line, keys))


def is_search_page(page: Path) -> bool:
    return page.is_file() and b'<p class="brand">Turncoat search</p>' in page.read_bytes()


def _conclude(problems: Sequence[str], report: Callable[[str], None]) -> bool:
    for problem in problems[:MAX_PROBLEMS_SHOWN]:
        report(f"FAILED: {problem}")
    if len(problems) > MAX_PROBLEMS_SHOWN:
        report(f"FAILED: and {len(problems) - MAX_PROBLEMS_SHOWN} more")
    if not problems:
        report("verified")
    return not problems


def _spec_problems(out: Path, planned: Sequence[Planned], report: Callable[[str], None]) -> Iterator[str]:
    if not (out / SPEC_FILE).exists():
        report(f"there is no {SPEC_FILE}, so nothing shows that no cell is missing")
        return
    try:
        meant = {experiment_of(cell.spec): cell.spec for cell in expand(read_toml(out / SPEC_FILE), None)}
    except SpecError as error:
        yield f"{SPEC_FILE} is no sweep: {error}"
        return
    listed = {experiment_of(each.spec): each.spec for each in planned}
    for key in sorted(meant.keys() - listed.keys()):
        yield f'{SPEC_FILE} has the cell "{meant[key].name}", which {PLANNED_FILE} lacks'
    for key in sorted(listed.keys() - meant.keys()):
        yield f'{PLANNED_FILE} has the cell "{listed[key].name}", which {SPEC_FILE} lacks'


def _misplaced(out: Path, begun: Sequence[Planned]) -> Iterator[str]:
    for each in begun:
        try:
            manifest = open_bundle(each.spec, out, out / each.folder / BUNDLE, each.plugins)
            if manifest and manifest.spec.steps != each.spec.steps:
                yield f"{each.folder} has {manifest.spec.steps} steps, and its cell {each.spec.steps}"
        except SpecError as error:
            yield f'{each.folder} holds no run of "{each.spec.name}": they differ in {error.field}'
        except (FormatError, OSError) as error:
            yield f"{each.folder}: {error}"


def _verify_runs(
    runs: Sequence[StoredRun], steps: Iterable[int] | None, cores: int | None
) -> Iterator[list[str] | CannotReproduce]:
    """What is wrong with each, from as many at once as there are cores and memory for."""
    named, cores = None if steps is None else list(steps), usable_cores(cores)
    most_bytes = max((engine_bytes(run.spec, run.manifest.size, 1) for run in runs), default=1)
    at_once = max(1, min(cores, len(runs), int(MEMORY_SHARE * free_memory_bytes() / most_bytes)))

    def check(run: StoredRun) -> list[str] | CannotReproduce:
        said: list[str] = []
        try:
            verify(run.folder, named, said.append, cores // at_once)
        except CannotReproduce as error:
            return error
        return [line.removeprefix("FAILED: ") for line in said if line.startswith("FAILED: ")]

    pool = ThreadPoolExecutor(at_once, "cell")
    try:
        yield from pool.map(check, runs)
    finally:
        pool.shutdown(wait=False, cancel_futures=True)
