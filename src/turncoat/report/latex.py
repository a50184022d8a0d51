"""A grid as a LaTeX table. It needs the `booktabs` package, and no user's text in it is a command."""

import math
from collections.abc import Iterable, Mapping

from turncoat.report.compare import WORST_CASE, Grid, Measure, Outcome

MISSING = "--"
ESCAPES = str.maketrans(
    {char: f"\\{char}" for char in "&%$#_{}"}
    | {
        "\\": r"\textbackslash{}",
        "~": r"\textasciitilde{}",
        "^": r"\textasciicircum{}",
        "<": r"\textless{}",
        ">": r"\textgreater{}",
        "|": r"\textbar{}",
        "±": r"$\pm$",
        "≤": r"$\le$",
        "≥": r"$\ge$",
        "∞": r"$\infty$",
    }
)


def latex_table(grid: Grid, measure: Measure) -> bytes:
    """The best whole result of each row is bold. What a cell lacks or includes follows it in small type."""
    outcomes, basis = grid.outcomes(measure), grid.shared_basis(measure)

    def row(label: str) -> str:
        found = {column: outcomes[label, column] for column in grid.columns if (label, column) in outcomes}
        return _line([_escaped(grid.label(label)), *_cells(grid.columns, found, measure, not basis)])

    worst = [r"\midrule", row(WORST_CASE)] if grid.has_worst_case(measure) else []
    lines = [
        f"% {_printable(' '.join(filter(None, [measure.title, grid.title, basis and f'({basis})'])))}",
        rf"\begin{{tabular}}{{l{'r' * len(grid.columns)}}}",
        r"\toprule",
        _line(["", *map(_escaped, grid.columns)]),
        r"\midrule",
        *map(row, grid.rows),
        *worst,
        r"\bottomrule",
        r"\end{tabular}",
    ]
    return "".join(f"{line}\n" for line in lines).encode()


def _cells(
    columns: Iterable[str], outcomes: Mapping[str, Outcome], measure: Measure, with_seeds: bool
) -> Iterable[str]:
    means = {column: each.estimate.mean for column, each in outcomes.items() if each.estimate and each.whole}
    ranks = {
        column: measure.rank(mean)
        for column, mean in means.items()
        if len(means) > 1 and math.isfinite(mean) and not outcomes[column].is_ruined
    }
    for column in columns:
        outcome = outcomes.get(column)
        text = _escaped(outcome.text(measure)) if outcome and outcome.estimate else MISSING
        if column in ranks and ranks[column] == max(ranks.values()):
            text = rf"\textbf{{{text}}}"
        note = outcome.note(with_seeds) if outcome else ""
        yield rf"{text} {{\scriptsize({_escaped(note)})}}" if note else text


def _line(cells: list[str]) -> str:
    """The braces keep a leading `[` or `*` from being read as a part of the line break before."""
    return " & ".join([f"{{{cells[0]}}}", *cells[1:]]) + r" \\"


def _escaped(text: str) -> str:
    return _printable(text).translate(ESCAPES)


def _printable(text: str) -> str:
    return "".join(char if char.isprintable() else " " for char in text)
