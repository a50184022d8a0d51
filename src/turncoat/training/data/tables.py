"""A CSV file with a header, one example a row, and one column of labels.

Nothing is guessed where a guess could change a number: a cell that is not a plain number is refused
with its line and column. So are two labels that may be one word spelled two ways.
"""

import csv
import io
import re
import unicodedata
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np

from turncoat.spec.errors import suggestion
from turncoat.training.data.examples import Array

DELIMITERS = ",;\t|"
EXCEL_HINT = re.compile(r"\Asep=.$", re.IGNORECASE | re.MULTILINE)
NO_VALUE = ("", "na", "n/a", "nan", "null", "#n/a")
# What people add or drop without meaning another class: spaces, quotes, stops, and a dash inside a label.
# Between two digits such a mark counts ("1.2" and "12"), as does a sign at either end ("B-" and "B").
SLIGHT_MARKS = re.compile(r"""(\d\W\d)|[\s_.,;:!'"‘’“”]|(?<=.)[-‐–—](?=.)""")
DECIMAL_ADVICE = 'If its decimal mark is a comma, set data.decimal = ",". Remove separators of thousands.'
QUOTE_ADVICE = "Close or remove its quote."
IGNORE_ADVICE = "Correct it, or list its column in data.ignore."

Row = tuple[int, list[str]]  # with the number of its first line


def read_table(path: Path, label: str, decimal: str, ignore: Sequence[str]) -> dict[str, Array]:
    header, rows = _header_and_rows(EXCEL_HINT.sub("", path.read_text(encoding="utf-8-sig")), label)
    if not rows:
        raise ValueError("it has no rows below its header")
    names = [_folded(name) for name in header]
    if names.count(_folded(label)) > 1:
        raise ValueError(f'two columns are named "{label}"')
    label_column = names.index(_folded(label))
    for name in ignore:
        if _folded(name) not in names:
            raise ValueError(f'data.ignore names "{name}", which is no column.{suggestion(name, names)}')
    skipped = {"", *map(_folded, (label, *ignore))}  # pandas and R put row numbers in a column without a name
    columns = [column for column, name in enumerate(names) if name not in skipped]
    x = np.empty((len(rows), len(columns)))
    for values, (line, cells) in zip(x, rows, strict=True):
        if len(cells) != len(header) and (any(cells[len(header) :]) or any(header[len(cells) :])):
            raise ValueError(f"line {line} has {len(cells)} cells, and the header has {len(header)}")
        if _folded(cells[label_column]) in NO_VALUE:
            raise ValueError(f"line {line} has no label")
        if "\n" in cells[label_column]:
            raise ValueError(f"the label in line {line} spans several lines. {QUOTE_ADVICE}")
        for place, column in enumerate(columns):
            if (value := _number(cells[column], decimal)) is None:
                cell = f'"{cells[column]}" in line {line}, column "{header[column]}",'
                advice = DECIMAL_ADVICE if "," in cells[column] else IGNORE_ADVICE
                raise ValueError(f"{cell} is not a number. {advice}")
            values[place] = value
    words = [_folded(cells[label_column]) for _, cells in rows]
    numbers = [_number(word, decimal) for word in words]
    if None not in numbers:
        return {"x": x, "y": np.array(numbers)}
    _refuse_lookalikes(words, [line for line, _ in rows])
    return {"x": x, "y": np.array(words)}


def _refuse_lookalikes(labels: Sequence[str], lines: Sequence[int]) -> None:
    first_seen: dict[str, tuple[str, int]] = {}
    for label, line in zip(labels, lines, strict=True):
        other, other_line = first_seen.setdefault(SLIGHT_MARKS.sub(r"\1", label) or label, (label, line))
        if other != label:
            raise ValueError(
                f'the labels "{other}" in line {other_line} and "{label}" in line {line} differ only in '
                "spaces or punctuation. Spell them alike, or give the two classes different words"
            )


def _header_and_rows(text: str, label: str) -> tuple[list[str], list[Row]]:
    """The header is the first row that names the label. Titles above it and empty rows are skipped."""
    if not text.strip():
        raise ValueError("it is empty")
    lines = list(io.StringIO(text))
    first_names: list[str] = []
    for delimiter in DELIMITERS:
        reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True)
        for header in map(_stripped, reader):
            if sum(map(bool, header)) > 1 and _folded(label) in map(_folded, header):
                rows = _rows(lines, reader.line_num, reader.dialect)
                return header, [(line, cells) for line, cells in rows if any(cells) and cells != header]
            if reader.line_num == 1:
                first_names = max(first_names, header, key=len)
    raise ValueError(f'no column is named "{label}". Set data.label.{suggestion(label, first_names)}')


def _rows(lines: list[str], skipped: int, dialect: Any) -> Iterator[Row]:
    """A stray quote would swallow the rows after it, so a row that spans lines must be quoted exactly."""
    reader, start = csv.reader(lines[skipped:], dialect), skipped
    try:
        for cells in reader:
            end = skipped + reader.line_num
            if end > start + 1:
                next(csv.reader(lines[start:end], dialect, strict=True))
            yield start + 1, _stripped(cells)
            start = end
    except csv.Error as error:
        raise ValueError(
            f"line {start + 1} has a cell that does not end ({error}). {QUOTE_ADVICE}"
        ) from error


def _stripped(cells: list[str]) -> list[str]:
    return [cell.strip() for cell in cells]


def _folded(word: str) -> str:
    return unicodedata.normalize("NFKC", word).strip().casefold()


def _number(cell: str, decimal: str) -> float | None:
    if "_" in cell or (decimal == "," and "." in cell):
        return None
    try:
        value = float(cell.replace(decimal, ".").replace("\N{MINUS SIGN}", "-"))
    except ValueError:
        return None
    return value if abs(value) < np.inf else None
