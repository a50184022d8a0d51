"""Cutting a table's text into its header and rows of cells, with Python's csv reader."""

import csv
import io
import re
import unicodedata
from collections import Counter
from typing import Any

from turncoat.spec.errors import suggestion

SEPARATORS = ",;\t| "  # the last stands for any run of spaces and tabs
EXCEL_HINT = re.compile(r"\Asep=.$", re.IGNORECASE | re.MULTILINE)
NUMBER = re.compile(r"\s*[-+]?[\d.,]+\s*")
PROSE = re.compile(r"^\s*(?!(?:nan?|null|none|inf)\s*$)[^\W\d_]{2}", re.IGNORECASE)
QUOTE_ADVICE = "Close or remove its quote."
# What people add or drop without meaning another class: spaces, quotes, stops, and a dash inside a label.
# Between two digits such a mark counts ("1.2" and "12"), as does a sign ("B-" and "B", "x=-1" and "x=1").
INNER_DASH = r"(?<=[^\W_])(?!\s+[-‐–—]\d)\s*[-‐–—]+\s*(?=[^\W_])"
SLIGHT_MARKS = re.compile(rf"""(\d\W\d)|{INNER_DASH}|[\s_.,;:!'"‘’“”]""")

Row = tuple[int, list[str]]  # with the number of its first line


def headed_rows(text: str, label: str, separator: str | None) -> tuple[list[str], list[Row]]:
    """The header is the first row that names the label. Titles above it and empty rows are skipped."""
    first_names: list[str] = []
    for each in separator or SEPARATORS:
        lines = _lines(text, each)
        reader = csv.reader(lines, delimiter=each, skipinitialspace=True)
        for header in map(_stripped, reader):
            if sum(map(bool, header)) > 1 and folded(label) in map(folded, header):
                column = list(map(folded, header)).index(folded(label))
                rows = _rows(lines, reader.line_num, reader.dialect, column, _ends_of_rows(text))
                return header, [(line, cells) for line, cells in rows if any(cells) and cells != header]
            if reader.line_num == 1:
                first_names = max(first_names, header, key=len)
    raise ValueError(
        f'no column is named "{label}".{suggestion(label, first_names)} Set data.label to its name, '
        "or data.header = false if the table has no header"
    )


def bare_rows(text: str, separator: str | None, label: int) -> tuple[list[str], list[Row]]:
    """The rows of a table with no header, whose columns are named by their numbers from 1.

    The `label` is that column's index.
    """
    if separator is None:
        last = text.strip().rpartition("\n")[2].rpartition("\r")[2]
        found = [each for each in SEPARATORS[:-1] if each in last] or [" "]
        if len(found) > 1:
            raise ValueError(
                f"its cells may be separated by {' or '.join(map(repr, found))}. Set data.separator"
            )
        (separator,) = found
    lines = _lines(text, separator)
    dialect = csv.reader([], delimiter=separator, skipinitialspace=True).dialect
    rows = [
        (line, cells) for line, cells in _rows(lines, 0, dialect, label, _ends_of_rows(text)) if any(cells)
    ]
    width = len(rows[0][1]) if rows else 0
    while width and not any(any(cells[width - 1 : width]) for _, cells in rows):
        width -= 1  # every line ends in a separator
    return [str(number + 1) for number in range(width)], rows


def folded(word: str) -> str:
    return unicodedata.normalize("NFKC", word).strip().casefold()


def without_marks(word: str) -> str:
    return SLIGHT_MARKS.sub(r"\1", word) or word


def _lines(text: str, separator: str) -> list[str]:
    if not text.strip():
        raise ValueError("it is empty")
    lines = io.StringIO(EXCEL_HINT.sub("", io.StringIO(text, newline=None).read()))
    return [line.expandtabs().strip() + "\n" for line in lines] if separator == " " else list(lines)


def _ends_of_rows(text: str) -> list[int]:
    """The lines that end in CR LF, and the last. Excel ends rows so, and breaks a cell's text with LF."""
    lines = list(io.StringIO(text, newline=""))
    return [number for number, line in enumerate(lines, 1) if line.endswith("\r\n") or number == len(lines)]


def _rows(lines: list[str], skipped: int, dialect: Any, label: int, ends: list[int]) -> list[Row]:
    """A stray quote would swallow the rows after it, so a row that spans lines must be quoted exactly,
    and its lines must not be rows by themselves, as they are between two stray quotes. No quote is stray
    if the rows have exactly these `ends`.
    """
    reader, start = csv.reader(lines[skipped:], dialect), skipped
    rows: list[Row] = []
    spanning: list[tuple[int, int, list[str]]] = []
    try:
        for cells in reader:
            end = skipped + reader.line_num
            if end > start + 1:
                next(csv.reader(lines[start:end], dialect, strict=True))
                spanning.append((start, end, cells))
            rows.append((start + 1, _stripped(cells)))
            start = end
    except csv.Error as error:
        raise ValueError(
            f"line {start + 1} has a cell that does not end ({error}). {QUOTE_ADVICE}"
        ) from error
    if len(rows) > 1 and [first - 1 for first, _ in rows[1:]] == [end for end in ends[:-1] if end > skipped]:
        return rows
    known = {_label(cells, label) for _, cells in rows} if spanning else set()
    for start, end, cells in spanning:
        alike = (_as_row(line, cells, dialect.delimiter) for line in lines[start:end])
        labels = Counter(_label(own, label) for own in alike if own)
        if sum(count for each, count in labels.items() if each in known or count > 1) > 1:
            raise ValueError(
                f"line {start + 1} has a cell that takes in the rows up to line {end}. {QUOTE_ADVICE} "
                "If they are meant as text, take the line breaks out."
            )
    return rows


def _as_row(line: str, cells: list[str], separator: str) -> list[str] | None:
    """The line's own cells, if it has as many, and no prose where the row has a number."""
    cut = " +" if separator == " " else re.escape(separator)
    quoted = rf'(^|{cut}) *"((?:[^"]|"")*)"(?={cut}|$)'
    for each in (line, re.sub(quoted, lambda found: found[1] + (_letters(found[2]) or "_"), line)):
        own = re.split(cut, each)
        if len(own) == len(cells) and not any(
            NUMBER.fullmatch(cell) and PROSE.search(it) for cell, it in zip(cells, own, strict=True)
        ):
            return own
    return None


def _label(cells: list[str], column: int) -> str:
    return _letters(folded("".join(cells[column:][:1])))


def _letters(text: str) -> str:
    return re.sub(r"[\W_]", "", text)


def _stripped(cells: list[str]) -> list[str]:
    return [cell.strip() for cell in cells]
