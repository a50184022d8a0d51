"""Results as rows, for CSV files and data frames."""

import csv
import io
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import msgspec

from turncoat.report.compare import LOSS, WORST_CASE, Grid, baseline_of, metric_measures
from turncoat.report.estimates import Estimate
from turncoat.report.labels import Place
from turncoat.report.ranking import best_cells
from turncoat.report.runs import StoredRun
from turncoat.results.files import Metrics, Summary
from turncoat.spec.schema import Column

Row = dict[str, Any]

FORMULA_STARTS = ("=", "+", "-", "@", "＝", "＋", "－", "＠")
SUMMARY_COLUMNS = [
    name for name in Summary.__struct_fields__ if name not in ("format", "name", "state", "metrics")
]


def step_rows(metrics: Iterable[Metrics], columns: Sequence[Column]) -> Iterator[Row]:
    for line in metrics:
        fields = msgspec.structs.asdict(line).items()
        row = {name: None if value is msgspec.UNSET else value for name, value in fields}
        del row["metrics"]
        row["convicted"] = [conviction.worker for conviction in line.convicted]
        yield {"step": line.step, **row} | {each.name: line.figures.get(each.name) for each in columns}


def run_rows(runs: Sequence[StoredRun], places: Sequence[Place]) -> Iterator[Row]:
    metrics = metric_measures(runs)
    for run, place in zip(runs, places, strict=True):
        row = {"name": run.name, "attack": place.attack, "defense": place.defense, "seed": run.spec.seed}
        row["state"] = run.state
        row |= {name: getattr(run.summary, name, None) for name in SUMMARY_COLUMNS}
        if run.summary:
            for column in ("convicted", "void_convictions"):
                row[column] = [conviction.worker for conviction in getattr(run.summary, column)]
            row["loss"] = LOSS.of(run.summary)
        row["reason"], row["steps_not_delivered"] = run.reason, run.steps_not_delivered
        row["attacks_never_struck"] = run.attacks_never_struck
        row["uncommitted_convictions"] = [conviction.worker for conviction in run.uncommitted]
        row |= {measure.name: measure.of_run(run) for measure in metrics}
        yield row | {f"spec.{key}": value for key, value in place.variant} | {"folder": run.source}


def grid_rows(grids: Sequence[Grid]) -> Iterator[Row]:
    for grid in grids:
        baseline = baseline_of(grid, grids)
        for measure in grid.measures:
            differences = grid.differences(baseline, measure) if baseline else {}
            best, outcomes = best_cells(grid, measure), grid.outcomes(measure)
            for cell, group in sorted(grid.groups.items()):
                found, difference = group.estimate(measure), differences.get(cell)
                if found or measure is grid.headline:
                    yield {
                        "variant": grid.title,
                        "attack": cell[0],
                        "defense": cell[1],
                        "measure": measure.name,
                        **_estimate_columns(found),
                        "baseline": baseline.title if baseline and difference else None,
                        "difference": difference.mean if difference else None,
                        "difference_spread": difference.spread if difference else None,
                        "caveat": outcomes[cell].caveat,
                        **_interval_columns(found),
                        **_interval_columns(difference, "difference_"),
                        "best": cell in best,
                        "limit": outcomes[cell].limit(measure),
                    }


def worst_rows(grids: Sequence[Grid]) -> Iterator[Row]:
    for grid in grids:
        for measure in filter(grid.has_worst_case, grid.measured()):
            outcomes = grid.outcomes(measure)
            best = best_cells(grid, measure)
            for column in grid.columns:
                worst = outcomes[WORST_CASE, column]
                labels = {"variant": grid.title, "defense": column, "measure": measure.name}
                yield labels | {
                    "attack": worst.attack,
                    **_estimate_columns(worst.estimate),
                    "caveat": worst.caveat,
                    "limit": worst.limit(measure),
                    **_interval_columns(worst.estimate),
                    "best": (WORST_CASE, column) in best,
                }


def _estimate_columns(found: Estimate | None) -> Row:
    return vars(found) if found else {"mean": None, "spread": None, "seeds": 0}


def _interval_columns(found: Estimate | None, prefix: str = "") -> Row:
    low, high = (found and found.interval) or (None, None)
    return {f"{prefix}low": low, f"{prefix}high": high}


def to_csv(rows: Iterable[Row]) -> bytes:
    """UTF-8 CSV, in which no text can run as a spreadsheet's formula."""
    text = io.StringIO()
    writer = csv.writer(text)
    for index, row in enumerate(rows):
        if index == 0:
            writer.writerow(map(_field, row))
        writer.writerow(map(_field, row.values()))
    return text.getvalue().encode(errors="replace")


def _field(value: Any) -> Any:
    if isinstance(value, list):
        value = " ".join(map(str, value))
    if isinstance(value, str) and (value.lstrip().startswith(FORMULA_STARTS) or value[:1] in ("\t", "\r")):
        return f"'{value}"
    return value
