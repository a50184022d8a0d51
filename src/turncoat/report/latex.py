"""A grid as a LaTeX table. It needs the `booktabs` package, and no user's text in it is a command."""

from turncoat.report.compare import WORST_CASE, Grid, Measure, Outcome
from turncoat.report.ranking import best_cells
from turncoat.report.releases import Release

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
    """A row's best is bold. What a cell lacks or includes, and its interval, follow in small type."""
    outcomes, basis = grid.outcomes(measure), grid.shared_basis(measure)
    is_tested = grid.reported_by > Release.V0_7
    best = best_cells(grid, measure)

    def row(label: str) -> str:
        cells = [(label, column) for column in grid.columns]
        texts = (_cell(outcomes.get(cell), measure, cell in best, not basis, is_tested) for cell in cells)
        return _line([_escaped(grid.label(label)), *texts])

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


def _cell(outcome: Outcome | None, measure: Measure, is_best: bool, with_seeds: bool, is_tested: bool) -> str:
    if outcome is None:
        return MISSING
    text = _escaped(outcome.text(measure)) if outcome.estimate else MISSING
    note = outcome.note(with_seeds)
    small = filter(None, [note and f"({note})", outcome.interval(measure) * is_tested])
    return " ".join(
        [rf"\textbf{{{text}}}" if is_best else text, *(rf"{{\scriptsize{_escaped(it)}}}" for it in small)]
    )


def _line(cells: list[str]) -> str:
    """The braces keep a leading `[` or `*` from being read as a part of the line break before."""
    return " & ".join([f"{{{cells[0]}}}", *cells[1:]]) + r" \\"


def _escaped(text: str) -> str:
    return _printable(text).translate(ESCAPES)


def _printable(text: str) -> str:
    return "".join(char if char.isprintable() else " " for char in text)
