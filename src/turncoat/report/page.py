"""The report as one HTML page, which holds no script and loads nothing.

The template escapes every value. Only Matplotlib's SVG goes in as markup, and Matplotlib has escaped
the text inside it.
"""

import base64
import math
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import jinja2
from markupsafe import Markup
from msgspec.structs import asdict

from turncoat.protocol.lead import Status
from turncoat.report.compare import (
    BACKDOOR,
    DETECTION,
    LOSS,
    WORST_CASE,
    Grid,
    Measure,
    baseline_of,
    headline_of,
    metric_measures,
    percent,
    steps_to_conviction,
)
from turncoat.report.contents import MAX_DRAWN_GRIDS, Contents, Drawing, gather
from turncoat.report.curves import drawn_columns
from turncoat.report.exports import summary_files
from turncoat.report.figures import heat_colours, save, style
from turncoat.report.labels import shared_settings, variant_label
from turncoat.report.ranking import best_cells
from turncoat.report.releases import Release
from turncoat.report.runs import StoredRun
from turncoat.results.causes import cause_of
from turncoat.results.events import read_events
from turncoat.results.files import Caught, Metrics, Scores, Summary, read_metrics
from turncoat.results.stalls import read_stalls
from turncoat.results.step_times import step_times
from turncoat.results.summary import summarize
from turncoat.system.files import write_atomically

MAX_LISTED_EVENTS = 500
MISSING = "–"


@dataclass(frozen=True)
class Picture:
    name: str
    svg: Markup
    data: bytes  # as a file

    @property
    def url(self) -> str:
        return _data_url(self.data, "image/svg+xml")


@dataclass(frozen=True)
class PageCell:
    """One cell of a table."""

    text: str
    note: str
    interval: str
    style: str = ""
    is_best: bool = False


@dataclass(frozen=True)
class PageTable:
    title: str
    rows: list[str]
    entries: dict[tuple[str, str], PageCell]
    prominent: bool


def write_report(folders: Iterable[Path | str], out: Path) -> Path:
    """Report on the runs in or below `folders`."""
    page = render_report(folders)
    out.parent.mkdir(parents=True, exist_ok=True)
    write_atomically(out, page.encode(errors="replace"), durable=False)
    return out


def render_report(folders: Iterable[Path | str]) -> str:
    return render(gather(folders))


def template(name: str) -> jinja2.Template:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader(__package__, "templates"),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    environment.filters |= {"percent": _percent, "number": _number, "variant": variant_label}
    environment.filters |= {"cause": cause_of, "last_name": lambda source: Path(source).name}
    return environment.get_template(name)


def render(contents: Contents, is_drawn: bool = True) -> str:
    """Unless it `is_drawn`, its figures are empty."""
    with style():
        return template("report.html").render(
            title=_title(contents.runs),
            runs=list(zip(contents.runs, contents.places, strict=True)),
            doubts=[(run, doubt) for run in contents.runs for doubt in [*run.ending(), *run.doubts()]],
            details=[_run_section(contents, index, is_drawn) for index in range(len(contents.detailed))],
            grids=[_grid_section(contents, index, is_drawn) for index in range(len(contents.grids))],
            settings=shared_settings(contents.runs),
            files={name: _data_url(data, "text/csv") for name, data in summary_files(contents).items()},
            max_drawn_grids=MAX_DRAWN_GRIDS,
            headline=headline_of(contents.runs, metric_measures(contents.runs)),
            worst_case=WORST_CASE,
        )


def _title(runs: list[StoredRun]) -> str:
    """A sweep names its cells "name: which cell"."""
    if len(runs) == 1:
        return runs[0].name
    names = {run.name.partition(": ")[0] for run in runs}
    return names.pop() if len(names) == 1 else f"{len(runs)} runs compared"


def _run_section(contents: Contents, index: int, is_drawn: bool) -> dict[str, Any]:
    run = contents.runs[index]
    events = read_events(run.folder)
    metrics = [] if run.summary else read_metrics(run.folder)
    faults = [event for event in events if event.kind not in ("state", "conviction", "slow", "timing")]
    return {
        "run": run,
        "tiles": dict(_tiles(run, run.summary) if run.summary else _tiles_so_far(run, metrics)),
        "convictions": _convictions(run, metrics),
        "pictures": pictures_of(contents.run_figures(index), is_drawn),
        "times": step_times(events),
        "stalls": read_stalls(run.folder),
        "events": faults[-MAX_LISTED_EVENTS:],
        "event_count": len(faults),
    }


def _tiles(run: StoredRun, summary: Summary) -> Iterator[tuple[str, str]]:
    when = "" if summary.state == "finished" else f" at step {summary.steps:,}"
    yield from _score_tiles(run, summary, when)
    yield f"Test loss{when}", _number(LOSS.of(summary))
    if summary.backdoor_rate is not None:
        yield f"Backdoor success{when}", _percent(summary.backdoor_rate)
    yield "Steps a second", _number(summary.steps_per_s)
    yield "Honest inputs admitted", _percent(summary.honest_included)
    yield "Honest workers convicted", str(len(summary.honest_convicted))
    if summary.attackers:
        convicted = len(summary.convicted) - len(summary.honest_convicted)
        more = f", and {len(run.uncommitted)} in step {summary.steps + 1:,}" if run.uncommitted else ""
        yield "Attackers convicted", f"{convicted} of {len(summary.attackers)}{more}"
        yield "Struck, never caught", str(len(run.never_caught))
        yield "Median steps to conviction", _number(steps_to_conviction(summary))
        yield "Attackers' inputs admitted", _percent(summary.attackers_included)
        yield "Attackers' share of the inputs", _percent(summary.attacker_share)
        yield "Their largest share of a step's", _percent(summary.worst_attacker_share)
    for each in DETECTION:
        if (value := each.of(summary)) is not None:
            yield each.title.removesuffix(", %"), (_percent if each.is_share else _number)(value)
    yield "Slices done by owners", _percent(summary.slices_by_owners)
    yield "Audits done by peers", _percent(summary.audits_by_peers)


def _tiles_so_far(run: StoredRun, metrics: list[Metrics]) -> Iterator[tuple[str, str]]:
    yield "Steps measured", _number(len(metrics))
    if scored := next((line for line in reversed(metrics) if line.is_scored), None):
        yield from _score_tiles(run, scored, f" at step {scored.step:,}")


def _score_tiles(run: StoredRun, scores: Scores, when: str) -> Iterator[tuple[str, str]]:
    if scores.accuracy is not None or not run.manifest.columns:
        yield f"Test accuracy{when}", _percent(scores.accuracy)
    for each in drawn_columns(run.manifest.columns):
        yield (
            f"Test {each.name}{when}",
            (_percent if each.is_share else _number)(scores.figures.get(each.name)),
        )


def _convictions(run: StoredRun, metrics: list[Metrics]) -> list[Caught]:
    summary = run.summary or summarize(run.manifest, b"", (), 0, Status("running"), (), metrics)
    known = {conviction.worker for conviction in summary.convicted}
    stored = run.unmeasured or ([] if run.summary else run.stored_convictions(after=len(metrics)))
    latest = {
        each.worker: Caught(
            **asdict(each), first_strike=None, steps_to_conviction=None, seconds_to_conviction=None
        )
        for each in [*stored, *run.uncommitted]
        if each.worker not in known
    }
    return [*(summary.convicted or summary.void_convictions), *latest.values()]


def _grid_section(contents: Contents, index: int, is_drawn: bool) -> dict[str, Any]:
    grid = contents.grids[index]
    tables = [_heat_table(grid, measure, measure in (grid.headline, BACKDOOR)) for measure in grid.measured()]
    baseline = baseline_of(grid, contents.grids)
    if baseline and grid.differences(baseline, grid.headline):
        tables.insert(1, _difference_table(grid, baseline))
    return {
        "grid": grid,
        "tables": tables,
        "notes": _notes(grid),
        "pictures": pictures_of(contents.grid_figures(index), is_drawn),
    }


def _notes(grid: Grid) -> list[str]:
    """Those that differ only in their numbers are told once for each column, or for all if it is the same."""
    alike = defaultdict(list)
    for (_, column), group in grid.groups.items():
        for note in (note for run in group.runs if run.summary for note in run.summary.notes):
            alike[re.sub(r"[0-9]+", "", note)].append((column, note))
    told = []
    for pairs in alike.values():
        columns, notes = zip(*pairs, strict=True)
        is_of_all = set(columns) == set(grid.columns) and len(set(notes)) == 1
        if is_of_all or len(grid.columns) == 1 or grid.reported_by < Release.THIS:
            told.append(_counted(notes, ""))
        else:
            told += [
                _counted([note for its, note in pairs if its == column], f" of {column}")
                for column in grid.columns
                if column in columns
            ]
    return told


def _counted(notes: Sequence[str], whose: str) -> str:
    runs = f"{len(notes)} run{'s' * (len(notes) > 1)}{whose}"
    return f"{runs}{', of which one says' * (len(set(notes)) > 1)}: {notes[0]}"


def _heat_table(grid: Grid, measure: Measure, prominent: bool) -> PageTable:
    outcomes, entries = grid.outcomes(measure), {}
    best = best_cells(grid, measure)
    for cell, (fill, ink) in heat_colours(outcomes, measure).items():
        found = outcomes[cell]
        note = ", ".join(filter(None, (found.attack, found.note(with_seeds=True))))
        style = f"background:{fill};color:{ink}"
        entries[cell] = PageCell(found.text(measure), note, found.interval(measure), style, cell in best)
    return PageTable(measure.title, grid.rows_for(measure), entries, prominent)


def _difference_table(grid: Grid, baseline: Grid) -> PageTable:
    entries = {
        cell: PageCell(grid.headline.text(found, "+"), found.basis, grid.headline.interval(found, "+"))
        for cell, found in grid.differences(baseline, grid.headline).items()
    }
    against = variant_label(tuple(set(baseline.variant) - set(grid.variant)))
    what = f"{'Points of' if grid.headline.is_share else 'Difference in'} {grid.headline.name}"
    return PageTable(f"{what} against {against}, seed by seed", grid.rows, entries, prominent=True)


def pictures_of(drawings: Iterable[Drawing], is_drawn: bool = True) -> list[Picture]:
    pictures = []
    for name, figure in drawings:
        svg = save(figure, "svg") if is_drawn else b"<svg></svg>"
        inline = Markup(svg[svg.index(b"<svg") :].decode())
        pictures.append(Picture(name, inline, svg))
    return pictures


def _data_url(data: bytes, kind: str) -> str:
    return f"data:{kind};base64,{base64.b64encode(data).decode()}"


def _percent(share: float | None) -> str:
    return MISSING if share is None else f"{percent(share)}%"


def _number(value: float | None) -> str:
    if value is None:
        return MISSING
    if math.isinf(value):
        return "∞"
    return f"{value:,.0f}" if 1e2 <= abs(value) < 1e7 else f"{value:.3g}"
