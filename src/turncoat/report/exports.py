"""A report's numbers as CSV, LaTeX and TensorBoard events, and its figures as SVG and PDF."""

import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path

from turncoat.report import tensorboard
from turncoat.report.contents import Contents, Drawing, gather
from turncoat.report.figures import draw_heat_map, save, style
from turncoat.report.labels import variant_label
from turncoat.report.latex import latex_table
from turncoat.report.own_files import move_in
from turncoat.report.runs import StoredRun
from turncoat.report.tables import grid_rows, run_rows, step_rows, to_csv, worst_rows
from turncoat.results.files import read_metrics
from turncoat.system.files import PARTIAL_SUFFIX


def export(folders: Iterable[Path | str], out: Path) -> list[Path]:
    """Write the files into the folder `out`, and return their paths."""
    contents = gather(folders)
    out.mkdir(parents=True, exist_ok=True)
    names = []
    with tempfile.TemporaryDirectory(PARTIAL_SUFFIX, ".export-", out) as draft, style():
        for name, data in _files(contents):
            Path(draft, name).write_bytes(data)
            names.append(name)
        names = [*dict.fromkeys(names), *_write_events(contents, Path(draft))]
        move_in(Path(draft), names, out)
    return [out / name for name in names]


def summary_files(contents: Contents) -> dict[str, bytes]:
    files = {"runs.csv": to_csv(run_rows(contents.runs, contents.places))}
    grids = contents.variants
    files |= {"table.csv": to_csv(grid_rows(grids)), "worst.csv": to_csv(worst_rows(grids))}
    return {name: data for name, data in files.items() if data}


def _write_events(contents: Contents, out: Path) -> Iterator[str]:
    for name, run in event_files(contents).items():
        tensorboard.write_events(run, (out / name).parent)
        yield name


def event_files(contents: Contents) -> dict[str, StoredRun]:
    runs = {}
    for number, (run, place) in enumerate(zip(contents.begun, contents.places, strict=False), 1):
        labels = [place.defense, place.attack, variant_label(place.variant), f"seed={run.spec.seed}"]
        runs[f"{tensorboard.FOLDER}/{tensorboard.folder_name(number, labels)}/{tensorboard.FILE_NAME}"] = run
    return runs


def table_files(contents: Contents) -> Iterator[tuple[str, bytes]]:
    yield from summary_files(contents).items()
    for index, run in enumerate(contents.begun):
        yield (
            f"{contents.run_prefix(index)}steps.csv",
            to_csv(step_rows(read_metrics(run.folder), run.manifest.columns)),
        )
    for index, grid in enumerate(contents.grids):
        for measure in grid.measured():
            yield f"{contents.grid_prefix(index)}{measure.name}.tex", latex_table(grid, measure)


def _files(contents: Contents) -> Iterator[tuple[str, bytes]]:
    yield from table_files(contents)
    for name, figure in figures(contents):
        yield f"{name}.svg", save(figure, "svg")
        yield f"{name}.pdf", save(figure, "pdf")


def figures(contents: Contents) -> Iterator[Drawing]:
    yield from charts(contents)
    yield from heat_maps(contents)


def charts(contents: Contents) -> Iterator[Drawing]:
    for index in range(len(contents.detailed)):
        yield from contents.run_figures(index)
    for index in range(len(contents.grids)):
        yield from contents.grid_figures(index)


def heat_maps(contents: Contents) -> Iterator[Drawing]:
    for index, grid in enumerate(contents.grids):
        for measure in grid.measured():
            yield f"{contents.grid_prefix(index)}{measure.name}-map", draw_heat_map(grid, measure)
