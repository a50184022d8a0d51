"""Which of a file's arrays are the examples, and which the labels. None is passed over in silence."""

import math
import re
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from turncoat.spec.errors import SpecError

Array = NDArray[Any]
Pair = tuple[Array, Array]

WORDS = {
    "x": ("x", "images", "image", "features", "inputs", "data"),
    "y": ("y", "labels", "label", "targets", "target"),
}
GROUP_NAMES = ("traingroup", "traingroups", "grouptrain", "groupstrain", "group", "groups")
TEST_GROUP_NAMES = ("testgroup", "testgroups", "grouptest", "groupstest")
BLOCK_VALUES = 1 << 22
TRAIN_PARTS = ("train", "", "training")
TEST_PARTS = ("test", "testing", "val", "valid", "validation", "dev", "eval", "holdout")
EARLIER_TEST_PARTS = ("test", "val", "valid")  # all that 0.4.0 knew
NAMES_A_TEST = re.compile(r"(?<![a-z])(test|val)(?!ue)(?!.*(mean|std|mask|(?<![a-z])m(in|ax)(?![a-z])))")


class FoundArrays(NamedTuple):
    train: Pair
    test: Pair | None
    unused: list[str]
    has_later_name: bool


def find_arrays(named: Mapping[str, Any], where: str) -> FoundArrays:
    names = ", ".join(map(str, named)) or "none"
    missing = SpecError(
        where, f"needs the arrays train_x, train_y, test_x and test_y, or x and y. It has: {names}."
    )
    left = dict(named)

    def take(part: str, role: str) -> Array | None:
        if not (found := _names_of(left, part, role)):
            return None
        first = as_array(left.pop(found[0]))
        for name in found[1:]:  # one of another length holds something else, such as the classes' names
            if len(other := as_array(left[name])) == len(first):
                if not _are_alike(first, other):
                    raise SpecError(
                        where, f"has the arrays {found[0]} and {name}, which differ. Keep only one."
                    )
                del left[name]
        return first

    def first_pair(parts: tuple[str, ...]) -> Pair | None:
        for part in parts:
            x, y = take(part, "x"), take(part, "y")
            if x is None and y is None:
                continue
            if x is None or y is None:
                raise missing
            if len(x) != len(y) or not x.size or not y.size:
                raise SpecError(where, f"has examples of shape {x.shape} with labels of shape {y.shape}.")
            return x, y
        return None

    if (train := first_pair(TRAIN_PARTS)) is None:
        raise missing
    test_part = next((part for part in TEST_PARTS for role in WORDS if _names_of(left, part, role)), None)
    test = first_pair(TEST_PARTS)
    shapes = {name: tuple(shape) for name, each in left.items() if (shape := getattr(each, "shape", ()))}
    passed_over = {name for part in TEST_PARTS for role in WORDS for name in _names_of(left, part, role)} | {
        name for name in shapes if _is_mask(left[name], train[0])
    }
    if test_part and test:
        passed_over |= _other_forms(shapes, _names_of(named, test_part, "x")[0], test[0])
    if more := _more_examples({name: shapes[name] for name in shapes if name not in passed_over}, train):
        raise SpecError(
            where,
            f"has examples in {', '.join(more)}, which would not be used. Name them test_x and test_y, "
            "join them to the training set, or remove them.",
        )
    return FoundArrays(train, test, list(map(str, shapes)), test_part not in (None, *EARLIER_TEST_PARTS))


def take_groups(named: dict[str, Any], where: str) -> Array:
    """Each training example's client id."""
    if len(found := [name for name in named if _spelled(name) in GROUP_NAMES]) != 1:
        names = ", ".join(map(str, named))
        raise SpecError(where, f'needs one array train_group for data.split = "groups". It has: {names}.')
    return _take_ids(named, found[0], where)


def take_test_groups(named: dict[str, Any], where: str) -> Array | None:
    """Each test example's, if they are given."""
    found = next((name for name in named if _spelled(name) in TEST_GROUP_NAMES), None)
    return None if found is None else _take_ids(named, found, where)


def _take_ids(named: dict[str, Any], name: str, where: str) -> Array:
    ids = as_array(named.pop(name))
    if ids.size != len(ids) or ids.dtype.kind not in "biufUS" or (ids != ids).any():
        raise SpecError(where, f"needs one number or word for each example in {name}, with none missing.")
    return ids.ravel()


def blocks_of(array: Array) -> Iterator[Array]:
    """Its rows, a few contiguous ones at a time, since it may be mapped and larger than memory."""
    array = np.atleast_1d(array)
    rows = max(1, BLOCK_VALUES // max(1, math.prod(array.shape[1:])))
    return (np.ascontiguousarray(array[at : at + rows]) for at in range(0, len(array), rows))


def as_array(value: Any) -> Array:
    """NumPy lacks PyTorch's narrow floats, and pandas keeps words and mixed numbers as objects."""
    if hasattr(value, "is_floating_point"):
        is_narrow = value.is_floating_point() and str(value.dtype) != "torch.float16" and value.itemsize < 4
        value = (value.float() if is_narrow else value).numpy(force=True)
    array = np.atleast_1d(np.asarray(value))
    if array.dtype.kind in "OT":
        are_words = {isinstance(each, str) for each in array.flat}
        if are_words == {True} or all(isinstance(each, int | float | np.number) for each in array.flat):
            return np.array(array.tolist())
    return array


def _names_of(named: Mapping[str, Any], part: str, role: str) -> list[str]:
    """The likeliest first."""
    spellings = dict.fromkeys(spelling for word in WORDS[role] for spelling in (part + word, word + part))
    return [name for spelling in spellings for name in named if _spelled(name) == spelling]


def _spelled(name: object) -> str:
    return str(name).lower().replace("_", "").replace("-", "")


def _are_alike(one: Array, other: Array) -> bool:
    """The same values in another shape, or the same labels as one-hot rows."""
    few, many = sorted((one, other), key=lambda array: array.size)
    if few.size < many.size and many.ndim == 2 and many.dtype.kind in "biuf":
        many = many.argmax(1)
        if not np.array_equal(few.ravel(), many):  # labels need not count from 0, nor be numbers
            few = np.unique(few, return_inverse=True)[1]
    return np.array_equal(few.ravel(), many.ravel())


def _is_mask(value: Any, examples: Array) -> bool:
    return tuple(value.shape) == examples.shape and as_array(value).dtype == bool != examples.dtype


def _other_forms(shapes: dict[str, tuple[int, ...]], name: str, examples: Array) -> set[str]:
    """Such as test_x_raw beside test_x. With a number or with labels of its own, it may be a further part."""
    endings = {other: _spelled(other).removeprefix(_spelled(name)) for other in shapes}
    return {
        other
        for other, ending in endings.items()
        if shapes[other] == examples.shape
        and ending.isalpha()
        and ending != _spelled(other)
        and not any(
            _spelled(each).endswith(ending) and shapes[each][1:] != examples.shape[1:] for each in shapes
        )
    }


def _more_examples(shapes: dict[str, tuple[int, ...]], like: Pair) -> list[str]:
    """Those shaped like the examples that are named like a test set, or like examples with their labels."""

    def has_labels(name: str) -> bool:
        parts = {
            cut(_spelled(name), word) for word in WORDS["x"] for cut in (str.removeprefix, str.removesuffix)
        }
        labels = (other for part in parts for other in _names_of(shapes, part, "y"))
        return any(shapes[other][0] == shapes[name][0] for other in labels)

    return [
        str(name)
        for name, shape in shapes.items()
        if shape[1:] == like[0].shape[1:] and (NAMES_A_TEST.search(str(name).lower()) or has_labels(name))
    ]
