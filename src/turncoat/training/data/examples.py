"""A data set in the one form that the rest of the product knows.

Arrays come as people save them: under several names, with channels first or last, with labels as
numbers, words or one-hot rows. Values are standardised. Bytes stay bytes until a batch is drawn,
which keeps images four times smaller on disk and in memory.
"""

import math
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from turncoat.spec.errors import SpecError
from turncoat.spec.layout import Floats
from turncoat.spec.seeds import generator
from turncoat.training.data.labels import MAX_CLASSES, checked_labels, lone_classes, numbered, require_finite
from turncoat.training.data.names import Array as Array
from turncoat.training.data.names import find_arrays
from turncoat.training.stored import IGNORED, Form

HELD_OUT_SHARE = 0.1  # of data that comes without a test set
MAX_HELD_OUT = 10_000
SAMPLE_VALUES = 1 << 22  # from which the mean and deviation of bytes are taken
SAMPLE_ERROR = 0.03  # of a deviation, beyond which all are taken
COLOUR_COUNTS = (1, 3, 4)
ROUNDING = 1e-13  # a column whose range is a smaller share of its mean is constant
UNLIKE = 4  # times a channel's range, beyond which that of all values would drown it
UNLIKE_IN_SQUARES = 256  # a picture's border may be all but blank
LEAST_SIDE = 8  # of such a picture
SECTIONS = 10  # sequences have no single label, so splits go by their tenth of the data


class Scaling(NamedTuple):
    """Turns stored examples into what the model sees. Without a mean, they are token ids."""

    mean: Floats | None = None
    gain: Floats | None = None

    def apply(self, stored: Array) -> Array:
        if self.mean is None or self.gain is None:
            return stored.astype(np.int64)
        values = stored.astype(np.float32)
        values -= self.mean
        values *= self.gain
        return values


@dataclass(frozen=True)
class Examples:
    train_x: Array
    train_y: Array
    test_x: Array
    test_y: Array
    form: Form
    scaling: Scaling
    remarks: dict[str, str] = field(default_factory=dict)  # on how it was read, by topic, for the manifest
    labels: Array | None = None  # what each class was written as
    was_misread: bool = False  # whether releases up to 0.4.0 took other examples from the same files

    @property
    def groups(self) -> Array:
        """What uneven splits go by."""
        count = len(self.train_y)
        return self.train_y if self.train_y.ndim == 1 else np.arange(count) * SECTIONS // count

    def with_labels_as_classes(self) -> "Examples":
        """As releases before 0.4.0 read them: a label from 0 up is its class, even if that leaves gaps."""
        if self.labels is None or self.labels.dtype.kind in "US" or self.labels[0] < 0:
            return self
        last = int(self.labels[-1])
        labels = self.labels.astype(np.min_scalar_type(last))
        return replace(
            self,
            train_y=labels[self.train_y],
            test_y=labels[self.test_y],
            form=Form(self.form.shape, last + 1, self.form.tokens),
            remarks={topic: text for topic, text in self.remarks.items() if topic != "data.classes"},
        )


def from_arrays(
    named: Mapping[str, Any],
    where: str,
    normalize: bool = True,
    tokens: bool = False,
    ignore_label: int | str = IGNORED,
    flaws: Collection[str] = (),
) -> Examples:
    """Check and convert train_x, train_y, test_x and test_y, or else x and y. Errors name `where`."""
    (x, y), test, unused, was_misread = find_arrays(named, where)
    count = len(x)
    if test is not None:
        test_x, test_y = test
        if test_x.shape[1:] != x.shape[1:] or test_y.shape[1:] != y.shape[1:]:
            shapes = (
                f"{x.shape} and {y.shape} for training, but {test_x.shape} and {test_y.shape} for testing"
            )
            raise SpecError(where, f"has arrays of shapes {shapes}.")
        if (y.dtype.kind in "US") != (test_y.dtype.kind in "US"):
            raise SpecError(where, "has words as labels in one of its two sets, and numbers in the other.")
        x, y = np.concatenate([x, test_x]), np.concatenate([y, test_y])
    x = _examples(x, where)
    y = checked_labels(y, where)
    is_whole = x.dtype.kind in "iu"
    tokens = tokens or (is_whole and x.ndim == 2 and x.shape == y.shape)
    counts_all = "no_ignored_label" in flaws
    y, classes, labels, remarks = numbered(
        y, where, tokens and y.ndim > 1, None if counts_all else ignore_label
    )
    if unused:
        remarks["data.unused"] = f"the arrays {', '.join(unused)} are not used"
    if test is None:
        if count < 2:
            raise SpecError(where, "has too few examples to hold any out for testing.")
        held = held_out(count)
        order = np.argsort(held, kind="stable")
        x, y, count = x[order], y[order], count - int(held.sum())

    if tokens:
        if not is_whole or x.min() < 0 or x.max() >= MAX_CLASSES:
            raise SpecError(where, f"has tokens that are not whole numbers from 0 to {MAX_CLASSES - 1:,}.")
        classes = max(classes, int(x.max()) + 1) if y.ndim > 1 else classes
        scaling = Scaling()
    else:
        x = _channels_first(x)
        axis = usual = 1 if x.ndim in (2, 4) else None
        if (
            normalize
            and "pooled_channels" not in flaws
            and (axis := _unlike_axis(x[:count]) or usual) != usual
        ):
            remarks["data.normalize"] = (
                f"axis {axis} holds channels of unlike ranges, each standardised by itself"
            )
        x, scaling, was_misscaled = _scaled(x, count, normalize, axis, where)
        was_misread |= was_misscaled
    if not (has_label := (y != IGNORED).reshape(len(y), -1).any(1)).all():  # so that no batch is without one
        remarks["data.unlabelled"] = (
            f"{(~has_label).sum():,} examples have no label that counts, and are left out"
        )
        x, y, count = x[has_label], y[has_label], int(has_label[:count].sum())
        if not 0 < count < len(y):
            raise SpecError(
                where, f"has no label but {ignore_label} in its {'test' if count else 'training'} set."
            )
    if labels is not None and not counts_all:
        remarks |= lone_classes(y[:count], y[count:], labels)
        if test is not None and not np.isin(y[count:], y[:count][y[:count] != IGNORED]).any():
            raise SpecError(where, f"has two sets with no class in common: {remarks['data.untrained']}.")
    form = Form(x.shape[1:], classes, tokens=scaling.mean is None)
    return Examples(x[:count], y[:count], x[count:], y[count:], form, scaling, remarks, labels, was_misread)


def held_out(count: int) -> NDArray[np.bool_]:
    """Which examples are for testing, in data that comes without a test set."""
    return generator(0, "held out").permutation(count) < min(MAX_HELD_OUT, math.ceil(count * HELD_OUT_SHARE))


def _examples(x: Array, where: str) -> Array:
    if x.dtype.kind not in "biuf":
        raise SpecError(where, f"has examples of type {x.dtype}, and they must be numbers.")
    x = x[:, None] if x.ndim == 1 else x
    require_finite(x, "example", where)
    return x


def _channels_first(x: Array) -> Array:
    is_last = x.ndim == 4 and x.shape[3] in COLOUR_COUNTS and x.shape[1] not in COLOUR_COUNTS
    return np.ascontiguousarray(x.transpose(0, 3, 1, 2)) if is_last else x


def _unlike_axis(x: Array) -> int | None:
    """The axis along which values differ most in range, if they differ too much to share a scale.

    Shapes alone do not tell a grey picture from a series, nor which axis of a series is time.
    """
    low, high = (each.astype(np.float64) for each in (x.min(0), x.max(0)))
    ratios = {}
    for axis, length in enumerate(low.shape):
        others = tuple(other for other in range(low.ndim) if other != axis)
        ranges = high.max(others) - low.min(others)
        ratio = (high.max() - low.min()) / ranges.min(where=ranges > 0, initial=np.inf)
        is_side = length >= LEAST_SIDE and low.shape.count(length) > 1
        if ratio > (UNLIKE_IN_SQUARES if is_side else UNLIKE):
            ratios[axis + 1] = ratio
    return max(ratios, key=ratios.__getitem__, default=None)


def _scaled(
    x: Array, train_count: int, normalize: bool, by: int | None, where: str
) -> tuple[Array, Scaling, bool]:
    """Standardise each column or channel along the axis `by`, or else all values together.

    It also says whether releases up to 0.4.0 gave other values.
    """
    unchanged, was_misread = Scaling(np.zeros(1, np.float32), np.ones(1, np.float32)), False
    if normalize:
        axes = tuple(axis for axis in range(x.ndim) if axis != by)
        if x.dtype == np.uint8:
            return x, *_scaling_of_bytes(x[:train_count], axes, max(1, x.size // SAMPLE_VALUES))
        mean, deviation, spread = _moments(x[:train_count], axes)
        varies = spread > ROUNDING * np.abs(mean)
        x, was_misread = (x - mean) * (1 / np.where(varies, deviation, 1)), bool(spread[~varies].any())
    if x.dtype != np.uint8:
        with np.errstate(over="ignore"):
            x = x.astype(np.float32)
        require_finite(x, "example", where)
    return x, unchanged, was_misread


def _scaling_of_bytes(x: Array, axes: tuple[int, ...], stride: int) -> tuple[Scaling, bool]:
    """That of every so many examples, unless those are unlike the rest, as when the classes take turns."""
    stride, is_unlike = stride if x.ndim > 2 else 1, False
    mean, deviation, _ = _moments(x[::stride], axes)
    if stride > 1:
        count = x.size // mean.size
        true_mean = x.sum(axes, np.int64, keepdims=True) / count
        squares = np.square(x, dtype=np.uint16).sum(axes, np.int64, keepdims=True) / count
        true_deviation = np.sqrt(np.maximum(squares - true_mean**2, 0))
        error = np.maximum(np.abs(mean - true_mean), np.abs(deviation - true_deviation))
        if is_unlike := bool((error > SAMPLE_ERROR * true_deviation).any()):
            mean, deviation = true_mean, true_deviation
    gain = 1 / np.where(deviation > 0, deviation, 1)
    return Scaling(mean.astype(np.float32), gain.astype(np.float32)), is_unlike


def _moments(x: Array, axes: tuple[int, ...]) -> tuple[Array, Array, Array]:
    """The mean, the deviation and the range."""
    x = x.astype(np.float64)
    return x.mean(axes, keepdims=True), x.std(axes, keepdims=True), np.ptp(x, axes, keepdims=True)
