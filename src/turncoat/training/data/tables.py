"""A table with one example a row, and one column of labels.

Nothing is guessed where a guess could change a number: such a cell is refused with its line, its column
and the key that decides. So are two labels that may be one word spelled two ways.
"""

import re
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Literal

import numpy as np

from turncoat.spec.errors import suggestion
from turncoat.spec.schema import Positive
from turncoat.training.data.cells import (
    NUMBER,
    QUOTE_ADVICE,
    Row,
    bare_rows,
    folded,
    headed_rows,
    without_marks,
)
from turncoat.training.data.examples import Array, Labelled, held_out
from turncoat.training.data.reading import Feature

NO_VALUE = frozenset({"", "?", "??", "na", "n/a", "n.a.", "<na>", "nan", "null", "#n/a"})
NO_NUMBER = NO_VALUE | {"-", "--", "–", "—", ".", "none"}  # these can be words, and so classes
WORD = re.compile(r"[^\W\d]|\D*$")  # at the start of a cell. "12%" and "$5" are numbers that we cannot read
MAX_CATEGORIES = 1000
FEW_CODES = 5  # such as "2wd" and "4wd", which one word beside them makes words
DECIMAL_ADVICE = 'If its decimal mark is a comma, set data.decimal = ",". Remove separators of thousands.'
COLUMN_ADVICE = "Correct it, or list its column in data.categories or data.ignore."
MISSING_ADVICE = 'Set data.missing = "skip" to leave out such rows, or "fill" to use the column\'s mean.'

Column = str | Positive  # its name, or its number from 1


class TableFormat(Labelled, frozen=True, kw_only=True):
    label: Column | None = None  # None: "label", or without a header the last
    group: Column | None = None  # of client ids. None: "group", if there is one. Empty: none
    header: bool | None = None  # None: true, unless the first row looks like an example
    separator: Literal[",", ";", "\t", "|", " "] | None = None
    decimal: Literal[".", ","] = "."
    ignore: tuple[Column, ...] = ()
    categories: tuple[Column, ...] = ()
    missing: Literal["refuse", "skip", "fill"] = "refuse"


def read_table(
    path: Path,
    form: TableFormat,
    by_groups: bool,
    flaws: Collection[str] = (),
    before: list[Feature] | None = None,
) -> tuple[dict[str, Array], dict[str, str], list[Feature]]:
    """The arrays x, y and any group, remarks on what was skipped, filled in or taken as words, and how.

    A branch takes each column as its origin did `before`.
    """
    header, rows, label = _cut(path.read_bytes().decode("utf-8-sig"), form)
    ignored = {_column(name, header, "ignore") for name in form.ignore}
    as_words = {_column(name, header, "categories") for name in form.categories}
    remarks, is_loose = {}, "loose_clients" in flaws
    has_ids = form.group is None and "group" in map(folded, header) and not is_loose
    if by_groups or form.group or has_ids:
        group = _column(form.group or "group", header, "group")
        if not (by_groups or form.group or group in {label, *ignored, *as_words}):
            remarks["data.group"] = (
                f'the column {header[group]} is taken for client ids. data.group = "" makes it a feature'
            )
        if is_loose or group not in as_words:
            ignored.add(group)
    # pandas and R put row numbers in a column without a name
    columns = [column for column, name in enumerate(header) if name and column not in {label, *ignored}]
    total, rows = len(rows), _labelled(rows, label, form)
    known = _matched(columns, header, before) if before else {}
    for column in as_words & {column for column in known if known[column].words is None}:
        raise ValueError(
            f'data.categories lists "{header[column]}", which this branch\'s origin took as numbers'
        )
    if known:
        columns, as_words = list(known), {column for column in known if known[column].words is not None}
    else:
        as_words |= {column for column in columns if _holds_words(rows, column)}
    numbers = {
        column: _numbers(rows, column, header[column], form) for column in columns if column not in as_words
    }
    if form.missing == "skip" and numbers:
        is_whole = np.isfinite(np.array(list(numbers.values())).max(0))
        rows = [row for row, keep in zip(rows, is_whole, strict=True) if keep]
        numbers = {column: values[is_whole] for column, values in numbers.items()}
    if not rows or not columns:
        raise ValueError(f"no {'column of features' if rows else 'row without a missing cell'} is left")

    is_trained = ~held_out(len(rows))
    known = known or {
        column: Feature(folded(header[column]), words=_words(rows, column, header[column]))
        if column in as_words
        else Feature(folded(header[column]), fill=_mean(numbers[column][is_trained]))
        for column in columns
    }
    filled = sum(_fill(values, header[column], known[column].fill) for column, values in numbers.items())
    if filled or len(rows) < total:
        remarks["data.missing"] = f"{total - len(rows)} of {total} rows skipped, and {filled} cells filled in"
    if words := [header[column] for column in columns if column in as_words]:
        remarks["data.categories"] = f"one feature for each word of the columns {', '.join(words)}"
    features = [
        _one_hot(rows, column, header[column], known[column].words or [])
        if column in as_words
        else numbers[column]
        for column in columns
    ]
    is_regression = form.task == "regression"
    y = _numbers(rows, label, header[label], form) if is_regression else _labels(rows, label, form, flaws)
    groups = {"group": _clients(rows, group, is_loose)} if by_groups else {}
    return {"x": np.column_stack(features), "y": y, **groups}, remarks, list(known.values())


def _matched(columns: list[int], header: list[str], before: list[Feature]) -> dict[int, Feature]:
    """By their names, in the origin's order."""
    left, matched = list(columns), {}
    for feature in before:
        column = next((each for each in left if folded(header[each]) == feature.name), None)
        if column is None:
            raise ValueError(f'it has no feature "{feature.name}", which this branch\'s origin had')
        left.remove(column)
        matched[column] = feature
    if left:
        raise ValueError(f'this branch\'s origin had no feature "{header[left[0]]}". List it in data.ignore')
    return matched


def _cut(text: str, form: TableFormat) -> tuple[list[str], list[Row], int]:
    """The columns' names, rows of as many cells, and the label's column."""
    has_header = form.header is not False
    if has_header and not isinstance(form.label, int):
        name = "label" if form.label is None else form.label
        header, rows = headed_rows(text, name, form.separator)
        label = _column(name, header, "label")
    else:
        number = int(given) if (given := str(form.label).strip()).isdecimal() else 0
        header, rows = bare_rows(text, form.separator, number - 1)
        if has_header and rows:
            (_, header), *rows = rows
            if form.header is None and rows and _looks_alike(header, rows[0][1], form.decimal):
                raise ValueError(
                    "its first row has numbers where the next has. Set data.header = false if it is an "
                    "example, or true if it names the columns"
                )
        label = _column(form.label or len(header), header, "label")
    if not rows:
        raise ValueError("it has no rows below its header")
    for line, cells in rows:
        if len(cells) != len(header) and (any(cells[len(header) :]) or any(header[len(cells) :])):
            raise ValueError(f"line {line} has {len(cells)} cells, and the table has {len(header)} columns")
    return header, rows, label


def _looks_alike(one: list[str], other: list[str], decimal: str) -> bool:
    numbers = [[_number(cell, decimal) is not None for cell in cells] for cells in (one, other)]
    return any(map(all, zip(*numbers, strict=False)))


def _column(name: Column, header: Sequence[str], key: str) -> int:
    if isinstance(name, int):
        if not 1 <= name <= len(header):
            raise ValueError(f"data.{key} names column {name}, and there are {len(header)}")
        return name - 1
    names = [folded(each) for each in header]
    if folded(name) not in names:
        raise ValueError(f'data.{key} names "{name}", which is no column.{suggestion(name, names)}')
    if names.count(folded(name)) > 1:
        raise ValueError(f'two columns are named "{name}". Give their numbers in data.{key}')
    return names.index(folded(name))


def _labelled(rows: list[Row], label: int, form: TableFormat) -> list[Row]:
    is_numeric = sum(_number(cells[label], form.decimal) is not None for _, cells in rows) > len(rows) / 2
    kept = []
    for line, cells in rows:
        if "\n" in cells[label]:
            raise ValueError(f"the label in line {line} spans several lines. {QUOTE_ADVICE}")
        if folded(cells[label]) not in (NO_NUMBER if is_numeric else NO_VALUE):
            kept.append((line, cells))
        elif form.missing == "refuse":
            advice = 'Set data.missing = "skip" to leave out such rows'
            raise ValueError(f'line {line} has no label, only "{cells[label]}". {advice}')
    return kept


def _holds_words(rows: list[Row], column: int) -> bool:
    """One word among numbers is a mistake, and one number among words is a word."""
    given = {folded(cells[column]) for _, cells in rows} - NO_NUMBER
    others = [cell for cell in given if not WORD.match(cell)]
    are_codes = len(others) <= FEW_CODES and not any(map(NUMBER.fullmatch, others))
    return len(given) - len(others) > (0 if are_codes else len(others))


def _numbers(rows: list[Row], column: int, name: str, form: TableFormat) -> Array:
    """A column's values, with NaN for the missing ones."""
    values = np.full(len(rows), np.nan)
    for place, (line, cells) in enumerate(rows):
        cell = cells[column]
        if (value := _number(cell, form.decimal)) is not None:
            values[place] = value
        elif folded(cell) not in NO_NUMBER:
            advice = DECIMAL_ADVICE if "," in cell and NUMBER.fullmatch(cell) else COLUMN_ADVICE
            raise ValueError(f'"{cell}" in line {line}, column "{name}", is not a number. {advice}')
        elif form.missing == "refuse":
            raise ValueError(f'line {line}, column "{name}", has no value, only "{cell}". {MISSING_ADVICE}')
    return values


def _mean(values: Array) -> float | None:
    known = values[~np.isnan(values)]
    return float(known.mean()) if len(known) else None


def _fill(values: Array, name: str, mean: float | None) -> int:
    """Put the mean into the missing cells, and count those."""
    missing = np.isnan(values)
    if missing.any():
        if mean is None:
            raise ValueError(f'column "{name}" has no value to fill in from. List it in data.ignore')
        values[missing] = mean
    return int(missing.sum())


def _word_cells(rows: list[Row], column: int) -> list[str]:
    """A missing word is one more word."""
    return ["" if (word := folded(cells[column])) in NO_VALUE else word for _, cells in rows]


def _words(rows: list[Row], column: int, name: str) -> list[str]:
    cells = _word_cells(rows, column)
    words = sorted(set(cells))
    if len(words) > min(MAX_CATEGORIES, max(2, len(rows) // 2)):
        raise ValueError(
            f'column "{name}" has {len(words):,} different words in {len(rows):,} rows, as names or dates '
            f"would. The limit is half the rows, or {MAX_CATEGORIES:,}. List it in data.ignore"
        )
    _refuse_lookalikes(cells, rows, f'in column "{name}", the words')
    return words


def _one_hot(rows: list[Row], column: int, name: str, words: list[str]) -> Array:
    """A column of only one word says nothing, and gives no feature."""
    places, numbers = {word: place for place, word in enumerate(words)}, []
    for word, (line, _) in zip(_word_cells(rows, column), rows, strict=True):
        if word not in places:
            raise ValueError(
                f'this branch\'s model has no input for "{word}" in line {line}, column "{name}"'
            )
        numbers.append(places[word])
    return np.eye(len(words))[numbers] if len(words) > 1 else np.empty((len(rows), 0))


def _labels(rows: list[Row], label: int, form: TableFormat, flaws: Collection[str]) -> Array:
    words = [folded(cells[label]) for _, cells in rows]
    numbers = [_number(word, form.decimal) for word in words]
    if None not in numbers:
        return np.array(numbers)
    ignored = folded(str(form.ignore_label))
    others = {word for word, number in zip(words, numbers, strict=True) if number is None or number % 1}
    if others == {ignored} and "loose_labels" not in flaws:  # spelled so that they are known for integers
        return np.array([ignored if number is None else str(int(number)) for number in numbers])
    _refuse_lookalikes(words, rows, "the labels")
    return np.array(words)


def _clients(rows: list[Row], column: int, by_length: bool) -> Array:
    """As they are written. clients.py looks for two spellings of one."""
    for line, cells in rows:
        if folded(cells[column]) in NO_VALUE:
            raise ValueError(f'line {line} has no group, only "{cells[column]}"')
    return np.array([f"{len(cells[column]):06}" * by_length + cells[column] for _, cells in rows])


def _refuse_lookalikes(words: list[str], rows: list[Row], what: str) -> None:
    first_seen: dict[str, tuple[str, int]] = {}
    for word, (line, _) in zip(words, rows, strict=True):
        other, other_line = first_seen.setdefault(without_marks(word), (word, line))
        if other != word:
            raise ValueError(
                f'{what} "{other}" in line {other_line} and "{word}" in line {line} differ only in '
                "spaces or punctuation. Spell them alike, or give the two different words"
            )


def _number(cell: str, decimal: str) -> float | None:
    if "_" in cell or (decimal == "," and "." in cell):
        return None
    try:
        value = float(cell.replace(decimal, ".").replace("\N{MINUS SIGN}", "-"))
    except ValueError:
        return None
    return value if abs(value) < np.inf else None
