"""Labels as people write them, turned into classes that count from 0."""

import re
from collections.abc import Collection
from typing import NamedTuple

import numpy as np

from turncoat.spec.errors import SpecError
from turncoat.training.data.names import Array
from turncoat.training.data.reading import Reading
from turncoat.training.stored import IGNORED

MAX_CLASSES = 1 << 18
MAX_NAMED_CLASSES = 30
INTEGER = re.compile(r"0|-?[1-9][0-9]{0,17}")


class Numbered(NamedTuple):
    y: Array
    classes: int
    labels: Array | None  # what each class was written as, unless the labels keep their ids
    remarks: dict[str, str]


def checked_labels(y: Array, where: str) -> Array:
    y = y[:, 0] if y.ndim == 2 and y.shape[1] == 1 else y
    if y.dtype.kind in "biuf":
        require_finite(y, "label", where)
        if (fractional := y != np.floor(y)).any():
            raise SpecError(
                where,
                f"has the label {y[fractional][0]}. Labels are classes: whole numbers or words. "
                'To predict a number, set data.task = "regression".',
            )
        if y.ndim == 2 and ((y == 0) | (y == 1)).all() and (y.sum(1) == 1).all():
            y = y.argmax(1)
    elif y.dtype.kind not in "US":
        kinds = " and ".join(sorted({type(label).__name__ for label in y.flat}))
        raise SpecError(
            where, f"has labels of type {kinds}, and they must be all whole numbers or all words."
        )
    return y


def checked_targets(y: Array, where: str) -> Array:
    """A row of them for each example."""
    if y.dtype.kind not in "biuf" or y.ndim > 2:
        found = f"labels of type {y.dtype} and shape {y.shape}"
        raise SpecError(
            where, f"has {found}. Regression needs a number or a row of numbers for each example."
        )
    require_finite(y, "label", where)
    return y.reshape(len(y), -1).astype(np.float64)


def given_classes(given: int | None, found: int) -> int:
    if given is not None and given < found:
        raise SpecError("data.classes", f"is {given:,}, and the data has ids up to {found - 1:,}.")
    return given or found


def ignored_class(
    ignore_label: int | str, classes: int, flaws: Collection[str], labels: Array | None = None
) -> int:
    """The label has a class if the labels keep their ids, or if a branch has kept its origin's `labels`."""
    if "poisoned_padding" in flaws or (labels is not None and ignore_label == IGNORED):
        return IGNORED
    if labels is not None:
        return names.index(str(ignore_label)) if str(ignore_label) in (names := spelled(labels)) else IGNORED
    is_class = INTEGER.fullmatch(str(ignore_label)) and int(ignore_label) in range(classes)
    return int(ignore_label) if is_class else IGNORED


def fit_only_as_names(y: Array, classes: int, ignore_label: int | str) -> bool:
    """Whether these are texts such as "1" to "5", for fewer classes than their values would need."""
    names = set(np.unique(y).tolist()) - {str(ignore_label)} if y.dtype.kind == "U" else set()
    return len(names) <= classes and any(
        INTEGER.fullmatch(each) and int(each) not in range(classes) for each in names
    )


def numbered(
    y: Array,
    where: str,
    keeps_ids: bool,
    ignore_label: int | str | None,
    is_loose: bool,
    before: Reading | None = None,
) -> Numbered:
    """Number the labels that occur from 0, in sorted order. An empty class would mislead every attack.

    A branch keeps the numbers that they had `before`.
    """
    are_words, labels, remarks = y.dtype.kind in "US", None, {}
    counts = np.ones(y.shape, np.bool_)
    if ignore_label is not None and (are_words or isinstance(ignore_label, int)):
        counts = y.astype(str) != str(ignore_label) if are_words else y != ignore_label
    if ignore_label not in (None, IGNORED) and counts.all():
        raise SpecError("data.ignore_label", f"is {ignore_label!r}, and the data has no such label.")
    kept = y[counts]
    if y.dtype.kind == "U" and not is_loose and all(map(INTEGER.fullmatch, np.unique(kept))):
        kept, are_words = kept.astype(np.int64), False
    if before and before.labels is None:
        if are_words:
            raise SpecError(where, "has words as labels, and those of this branch's origin were numbers.")
        keeps_ids = True
    elif before and before.labels and keeps_ids and before.labels != spelled(np.arange(len(before.labels))):
        theirs = _listed(np.array(before.labels))
        raise SpecError(
            "data.classes", f"would keep the labels' ids, and this branch's origin numbered {theirs} from 0."
        )
    if are_words or not keeps_ids:
        labels, kept = np.unique(kept, return_inverse=True)
        if before and before.labels:
            kept = _classes_among(labels, before.labels, where)[kept]
            are_words = not all(map(INTEGER.fullmatch, before.labels))
            labels = np.array(before.labels).astype(str if are_words else np.int64)
        if are_words or not np.array_equal(labels, np.arange(len(labels))):
            remarks["data.classes"] = f"classes 0 to {len(labels) - 1} are the labels {_listed(labels)}"
    least, most = (int(kept.min()), int(kept.max())) if len(kept) else (0, 0)
    if least < 0 or not 0 < most < MAX_CLASSES or (least == most and not is_loose):
        raise SpecError(
            where,
            f"has classes from {least} to {most}, and needs 2 to {MAX_CLASSES:,} classes that count from 0. "
            f"data.ignore_label ({ignore_label}) names a label that is no class.",
        )
    if len(kept) < y.size:
        remarks["data.ignore_label"] = (
            f"{y.size - len(kept):,} of {y.size:,} labels are {ignore_label}, and count in no loss or score"
        )
    y = np.full(y.shape, IGNORED) if len(kept) < y.size else np.empty(y.shape, np.min_scalar_type(most))
    y[counts] = kept
    return Numbered(y, most + 1 if labels is None else len(labels), labels, remarks)


def spelled(labels: Array) -> list[str]:
    """The same for a label of any type."""
    if labels.dtype.kind == "S":
        return [each.decode(errors="backslashreplace") for each in labels]
    return [str(each if labels.dtype.kind == "U" else int(each)) for each in labels]


def _classes_among(labels: Array, known: list[str], where: str) -> Array:
    numbers = {label: number for number, label in enumerate(known)}
    classes = np.array([numbers.get(label, -1) for label in spelled(labels)], np.int64)
    if (classes < 0).any():
        raise SpecError(
            where,
            f"has the labels {_listed(labels[classes < 0])}, for which the model that this branch inherits "
            f"has no class. Its labels are {_listed(np.array(known))}.",
        )
    return classes


def has_label(y: Array) -> Array:
    """Which examples have one that counts."""
    counts: Array = (y != IGNORED).reshape(len(y), -1).any(1)
    return counts


def lone_classes(train_y: Array, test_y: Array, labels: Array) -> dict[str, str]:
    """Remarks on the classes that only one of the two sets has."""
    trained, tested = (np.isin(np.arange(len(labels)), y) for y in (train_y, test_y))
    remarks = {}
    if len(unseen := np.flatnonzero(tested & ~trained)):
        share = np.isin(test_y, unseen).sum() / (test_y != IGNORED).sum()
        remarks["data.untrained"] = (
            f"no training example has the labels {_listed(labels[unseen])}, "
            f"which are {share:.1%} of the test set"
        )
    if (trained & ~tested).any():
        remarks["data.untested"] = f"no test example has the labels {_listed(labels[trained & ~tested])}"
    return remarks


def require_finite(array: Array, noun: str, where: str) -> None:
    if array.dtype.kind == "f" and not (finite := np.isfinite(array)).all():
        row = np.unravel_index(finite.argmin(), finite.shape)[0]
        raise SpecError(where, f"has a value that is not finite in {noun} {row}, counting from 0.")


def _listed(labels: Array) -> str:
    names = [str(label).removesuffix(".0") for label in labels[:MAX_NAMED_CLASSES]]
    return ", ".join(names) + (", ..." if len(labels) > len(names) else "")
