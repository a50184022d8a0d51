"""A report's numbers as CSV, LaTeX and TensorBoard events, and its figures as SVG and PDF."""

import csv
import re
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import islice
from pathlib import Path

from turncoat.report import tensorboard
from turncoat.report.compare import MEASURES
from turncoat.report.contents import PANELS, Contents, Drawing, gather
from turncoat.report.curves import CHARTS
from turncoat.report.figures import draw_heat_map, save, style
from turncoat.report.labels import variant_label
from turncoat.report.latex import latex_table
from turncoat.report.tables import grid_rows, run_rows, step_rows, to_csv, worst_rows
from turncoat.results.files import TAKEN_NAMES, read_metrics
from turncoat.system.files import write_atomically

TENSORBOARD_FOLDER = "tensorboard"


def export(folders: Iterable[Path | str], out: Path) -> list[Path]:
    """Write the files into the folder `out`, and return their paths."""
    contents = gather(folders)
    out.mkdir(parents=True, exist_ok=True)
    _clear(out)
    written = []
    with style():
        for name, data in _files(contents):
            write_atomically(out / name, data, durable=False)
            written.append(out / name)
    return written + _write_events(contents, out / TENSORBOARD_FOLDER)


def summary_files(contents: Contents) -> dict[str, bytes]:
    files = {"runs.csv": to_csv(run_rows(contents.runs, contents.places))}
    grids = contents.variants
    files |= {"table.csv": to_csv(grid_rows(grids)), "worst.csv": to_csv(worst_rows(grids))}
    return {name: data for name, data in files.items() if data}


def _clear(out: Path) -> None:
    """Remove what an earlier export wrote. Which names that were depends on how many runs it had."""
    try:
        with (out / "runs.csv").open(newline="", encoding="utf-8", errors="replace") as file:
            rows = list(islice(csv.reader(file), 3))
    except FileNotFoundError:
        return
    metrics = [
        name for row in rows[:1] for name in row if name not in TAKEN_NAMES and re.fullmatch(r"[\w-]+", name)
    ]
    charts = "|".join(["timeline", *(next(iter(chart.lines)) for chart in CHARTS), *metrics])
    measures, panels = "|".join([*(each.name for each in MEASURES), *metrics]), "|".join([*PANELS, *metrics])
    of_runs = rf"(run[0-9]+-){'?' if len(rows) <= 2 else ''}(steps\.csv|({charts})\.(svg|pdf))"
    of_grids = rf"grid[0-9]*-(({measures})\.tex|(({measures})-map|({panels})-curves)\.(svg|pdf))"
    for path in list(out.iterdir()):
        if re.fullmatch(rf"{of_runs}|{of_grids}|(table|worst)\.csv", path.name):
            path.unlink()


def _write_events(contents: Contents, out: Path) -> list[Path]:
    """Runs are numbered anew by each export, so those of an earlier one go."""
    for stale in out.glob(f"*/{tensorboard.FILE_NAME}"):
        stale.unlink()
        with suppress(OSError):
            stale.parent.rmdir()
    written = []
    for number, (run, place) in enumerate(zip(contents.begun, contents.places, strict=False), 1):
        labels = [place.defense, place.attack, variant_label(place.variant), f"seed={run.spec.seed}"]
        written.append(tensorboard.write_events(run, out / tensorboard.folder_name(number, labels)))
    return written


def _files(contents: Contents) -> Iterator[tuple[str, bytes]]:
    yield from summary_files(contents).items()
    for index, run in enumerate(contents.begun):
        yield (
            f"{contents.run_prefix(index)}steps.csv",
            to_csv(step_rows(read_metrics(run.folder), run.manifest.columns)),
        )
    for index, grid in enumerate(contents.grids):
        for measure in grid.measured():
            yield f"{contents.grid_prefix(index)}{measure.name}.tex", latex_table(grid, measure)
    for name, figure in _figures(contents):
        yield f"{name}.svg", save(figure, "svg")
        yield f"{name}.pdf", save(figure, "pdf")


def _figures(contents: Contents) -> Iterator[Drawing]:
    for index in range(len(contents.detailed)):
        yield from contents.run_figures(index)
    for index, grid in enumerate(contents.grids):
        yield from contents.grid_figures(index)
        for measure in grid.measured():
            yield f"{contents.grid_prefix(index)}{measure.name}-map", draw_heat_map(grid, measure)
