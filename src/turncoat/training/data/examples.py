"""A data set in the one form that the rest of the product knows.

Arrays come as people save them: under several names, with channels first or last, with labels as
numbers, words or one-hot rows. Values are standardised. Bytes stay bytes until a batch is drawn,
which keeps images four times smaller on disk and in memory.
"""

import math
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field, replace
from typing import Annotated, Any, Literal, NamedTuple

import numpy as np
from msgspec import Meta, structs
from numpy.typing import NDArray

from turncoat.spec.errors import SpecError
from turncoat.spec.layout import Floats
from turncoat.spec.schema import Table
from turncoat.spec.seeds import generator
from turncoat.training.data.augment import black_of
from turncoat.training.data.clients import last_examples, numbered_clients, remaining, spelled_alike
from turncoat.training.data.guesses import are_pictures, are_tokens, unlike_axis
from turncoat.training.data.kinds import (
    Kind,
    are_labels_tokens,
    kind_of_values,
    refuse_copied_tokens,
    scaled_axes,
)
from turncoat.training.data.labels import (
    MAX_CLASSES,
    checked_labels,
    checked_targets,
    fit_only_as_names,
    given_classes,
    has_label,
    ignored_class,
    lone_classes,
    numbered,
    require_finite,
    spelled,
)
from turncoat.training.data.names import Array as Array
from turncoat.training.data.names import find_arrays, take_groups, take_test_groups
from turncoat.training.data.overlap import fingerprints, held_as_before
from turncoat.training.data.pictures import (
    Channels,
    place_of_channels,
    stored_black,
)
from turncoat.training.data.reading import Precedent, Reading, Scale
from turncoat.training.stored import IGNORED, Augmentation, Form, Handling

HELD_OUT_SHARE = 0.1  # of data that comes without a test set
MAX_HELD_OUT = 10_000
SAMPLE_VALUES = 1 << 22  # from which the mean and deviation of bytes are taken
SAMPLE_ERROR = 0.03  # of a deviation, beyond which all are taken
ROUNDING = 1e-13  # a column whose range is a smaller share of its mean is constant
SECTIONS = 10  # sequences and targets have no class, so splits go by their tenth of the data

Classes = Annotated[int, Meta(ge=2, le=MAX_CLASSES)]


class Labelled(Table, frozen=True, kw_only=True):
    """The keys of any data that comes as examples and labels."""

    task: Literal["classification", "regression"] = "classification"
    classes: Classes | None = None
    ignore_label: int | str = IGNORED
    augment: tuple[Augmentation, ...] = ()
    channels: Channels | None = None
    kind: Kind | None = None
    augment_keeps_targets: bool = False
    labels_equal_tokens: bool = False

    def __post_init__(self) -> None:
        if self.task == "regression" and (self.classes or self.ignore_label != IGNORED):
            key = "classes" if self.classes else "ignore_label"
            raise SpecError(f"data.{key}", 'applies only to task = "classification".')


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


def seen_labels(y: Array, ignored: int = IGNORED) -> Array:
    """Stored labels as a loss gets them."""
    return y.copy() if y.dtype.kind == "f" else np.where(y == ignored, IGNORED, y.astype(np.int64))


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
    handling: Handling = field(default_factory=Handling)
    train_group: Array | None = None  # each training example's client, if the split goes by that
    windows: Array | None = None  # of a token file. `train_x` and `train_y` are views of these
    reading: Reading = field(default_factory=Reading)
    test_clients: Array | None = None  # of each test label that counts, or of each example's targets
    has_test_group: bool = False  # or else those are the clients of held-out examples

    def seen(self, x: Array, y: Array) -> tuple[Array, Array]:
        """Some of its examples and labels, as a model and a loss get them."""
        return self.scaling.apply(x), seen_labels(y, self.handling.ignored_token)

    @property
    def to_store(self) -> dict[str, Array]:
        x, y = (self.train_x, self.train_y) if self.windows is None else (self.windows, self.windows[:, :0])
        groups = {} if self.train_group is None else {"train_group": self.train_group}
        return {"train_x": x, "train_y": y, "test_x": self.test_x, "test_y": self.test_y, **groups}

    @property
    def groups(self) -> Array:
        """What uneven splits go by."""
        count = len(self.train_y)
        if self.train_group is not None:
            return self.train_group
        if self.form.regression:
            return self.train_y[:, 0].argsort(kind="stable").argsort() * SECTIONS // count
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
    keys: Labelled | None = None,
    flaws: Collection[str] = (),
    by_groups: bool = False,
    normalize: bool = True,
    tokens: bool = False,
    before: Precedent | None = None,
) -> Examples:
    """Check and convert train_x, train_y, test_x and test_y, or else x and y. Errors name `where`.

    A branch reads them as its origin did `before`.
    """
    theirs, scale = before.reading if before else None, None
    keys, named, handling = keys or Labelled(), dict(named), Handling()
    ignore_label, is_regression = keys.ignore_label, keys.task == "regression"
    given_ids = take_groups(named, where) if by_groups else None, take_test_groups(named, where)
    train_ids, test_ids = (None if each is None else spelled_alike(each, where, flaws) for each in given_ids)
    clients = None if train_ids is None else numbered_clients(train_ids, flaws)
    (x, y), test, unused, was_misread = find_arrays(named, where)
    count = len(x)
    if clients is not None and len(clients) != count:
        raise SpecError(where, f"has {count:,} examples, and the groups of {len(clients):,}.")
    if test_ids is not None and len(test_ids) != (tests := len(test[0]) if test else 0):
        raise SpecError(where, f"has {tests:,} test examples, and a test_group of {len(test_ids):,}.")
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
    x, rows = _examples(x, where), np.arange(given := len(x))  # where each was given
    y = (checked_targets if is_regression else checked_labels)(y, where)
    is_whole = x.dtype.kind in "iu"
    are_ids = keys.kind in ("tokens", "tags")
    if tokens and keys.kind and not are_ids:
        raise SpecError("data.tokens", f'is true, and data.kind is "{keys.kind}". Leave one out.')
    has_label_each = is_whole and x.ndim == 2 and x.shape == y.shape and not is_regression
    tokens = tokens or are_ids or (has_label_each and not keys.kind)
    counts_all, is_loose = "no_ignored_label" in flaws, "loose_labels" in flaws
    is_by_token = tokens and y.ndim > 1
    is_language = is_by_token and (
        "tags_as_tokens" in flaws or (not is_regression and _is_language(x, y, count, keys, flaws))
    )
    if is_regression:
        classes, labels, remarks = y.shape[1], None, dict[str, str]()
    else:
        keeps_ids = bool(keys.classes and not fit_only_as_names(y, keys.classes, ignore_label)) or is_language
        y, classes, labels, remarks = numbered(
            y, where, keeps_ids, None if counts_all else ignore_label, is_loose, theirs
        )
    if unused:
        some = f"arrays {', '.join(unused)} are" if unused[1:] else f"array {unused[0]} is"
        remarks["data.unused"] = f"the {some} not used"
    if test is None:
        if count < 2:
            raise SpecError(where, "has too few examples to hold any out for testing.")
        held = held_out(count)
        if clients is not None and "loose_clients" not in flaws:
            spared = last_examples(clients, has_label(y) | is_regression, held)
            held[spared] = False
            if not held.any():
                raise SpecError(where, "has no examples to hold out for testing that their groups can spare.")
            if len(spared):
                remarks["data.held_out"] = f"{len(spared):,} clients keep an example that would be held out"
        order = np.argsort(held, kind="stable")
        x, y, rows, count = x[order], y[order], rows[order], count - int(held.sum())
    if theirs and normalize != theirs.normalize and (is_regression or not tokens):
        kept_value = str(theirs.normalize).lower()
        raise SpecError(
            "data.normalize", f"must stay {kept_value}, as for the model that this branch inherits."
        )

    if tokens:
        if not is_whole or x.min() < 0 or x.max() >= MAX_CLASSES:
            raise SpecError(where, f"has tokens that are not whole numbers from 0 to {MAX_CLASSES - 1:,}.")
        classes = max(classes, int(x.max()) + 1) if is_language else classes
        scaling, black = Scaling(), None
        if x.shape == y.shape and ((x == y) | (y == IGNORED)).all():
            remarks["data.labels"] = "each label is its own token, not the next. Labels are never shifted"
    else:
        if "guessed_kinds" in flaws:
            x, axes = _as_guessed(x, count, keys, normalize and not theirs, flaws, remarks)
        else:
            x, axes = _as_said(x, keys, normalize, flaws, remarks)
        is_padded = "crop" in keys.augment and "zero_as_black" not in flaws
        black = stored_black(x[:count]) if is_padded else np.zeros((1,) * x.ndim)
        if theirs:
            scale = theirs.scale
        elif normalize:
            scale, was_misscaled = _scale_of(x, count, axes)
            was_misread |= was_misscaled
        x, scaling, black = _scaled(x, black, scale, where)
    if is_regression:
        y, handling = _scaled_targets(y, count, normalize, where, before)
    elif not (kept := has_label(y)).all():  # so that every batch has one
        remarks["data.unlabelled"] = f"{(~kept).sum():,} examples have no label that counts, and are left out"
        x, y, rows, count = x[kept], y[kept], rows[kept], int(kept[:count].sum())
        if not 0 < count < len(y):
            raise SpecError(
                where, f"has no label but {ignore_label} in its {'test' if count else 'training'} set."
            )
    if before and test is None:
        held = held_as_before(fingerprints(x, scaling.apply), np.arange(len(x)) >= count, before)
        if held.all() or not held.any():
            side = "held out" if held.any() else "trained on"
            raise SpecError(where, f"has too few examples besides those that this branch's origin {side}.")
        order = np.lexsort((rows, held))
        x, y, rows, count = x[order], y[order], rows[order], int((~held).sum())
    trained = rows[:count]
    if not counts_all and (labels is not None or not (is_regression or is_language or is_loose)):
        remarks |= lone_classes(y[:count], y[count:], np.arange(classes) if labels is None else labels)
        if test is not None and not np.isin(y[count:], y[:count][y[:count] != IGNORED]).any():
            raise SpecError(where, f"has two sets with no class in common: {remarks['data.untrained']}.")
    classes = given_classes(keys.classes, classes)
    is_tagging = is_by_token and not (is_language or is_regression)
    form = Form(
        x.shape[1:], classes, tokens, is_regression, max(classes, int(x.max()) + 1) if is_tagging else 0
    )
    handling = structs.replace(handling, ignored_class=ignored_class(ignore_label, classes, flaws, labels))
    if keys.augment:
        handling = structs.replace(handling, augment=keys.augment, black=black_of(form, y, black))
        if is_regression and "guessed_kinds" in flaws:
            remarks["data.augment"] = "augment moves images and not their targets, which must not be places"
        elif is_regression and not keys.augment_keeps_targets:
            raise SpecError(
                "data.augment",
                "moves images and not their targets. If no target is a place or a direction in its image, "
                "add this line to [data]:\n  augment_keeps_targets = true",
            )
    sets, groups = (x[:count], y[:count], x[count:], y[count:]), None if clients is None else clients[trained]
    if clients is not None and "loose_clients" not in flaws:
        groups, on_clients = remaining(clients, trained)
        remarks |= on_clients
    reading = Reading(labels=None if labels is None else spelled(labels), scale=scale, normalize=normalize)
    examples = Examples(
        *sets, form, scaling, remarks, labels, was_misread, handling, groups, reading=theirs or reading
    )
    if test_ids is not None:
        ids = test_ids[rows[count:] - (given - len(test_ids))]
    elif clients is not None and test is None:
        ids = clients[rows[count:]]
    else:
        return examples
    counted = 1 if is_regression else (seen_labels(y[count:]) != IGNORED).reshape(len(ids), -1).sum(1)
    return replace(
        examples, test_clients=numbered_clients(ids).repeat(counted), has_test_group=test is not None
    )


def held_out(count: int) -> NDArray[np.bool_]:
    """Which examples are for testing, in data that comes without a test set."""
    return generator(0, "held out").permutation(count) < min(MAX_HELD_OUT, math.ceil(count * HELD_OUT_SHARE))


def _examples(x: Array, where: str) -> Array:
    if x.dtype.kind not in "biuf":
        raise SpecError(where, f"has examples of type {x.dtype}, and they must be numbers.")
    x = x[:, None] if x.ndim == 1 else x
    require_finite(x, "example", where)
    return x


def _is_language(x: Array, y: Array, train_count: int, keys: Labelled, flaws: Collection[str]) -> bool:
    if "guessed_kinds" in flaws:
        return are_tokens(x, y, keys.ignore_label, keys.classes)
    for rows in () if keys.labels_equal_tokens else (slice(train_count), slice(train_count, None)):
        refuse_copied_tokens(x[rows], y[rows], keys.ignore_label)
    kind = keys.kind or ("tokens" if keys.labels_equal_tokens else None)
    return are_labels_tokens(x, y, kind, keys.ignore_label, keys.classes)


def _as_said(
    x: Array, keys: Labelled, normalize: bool, flaws: Collection[str], remarks: dict[str, str]
) -> tuple[Array, tuple[int, ...]]:
    """The examples as a model gets them, and the axes along which each place has its own scale."""
    shape = x.shape[1:]
    doubts_squares = normalize and not keys.augment and "any_squares" not in flaws
    kind = keys.kind or kind_of_values(x, keys.channels, normalize or bool(keys.augment), doubts_squares)
    if kind == "images":
        if normalize and len(shape) == 3 and not place_of_channels(shape, keys.channels, by_colours=False):
            advice = 'Add channels = "first" or channels = "last" to [data].'
            raise SpecError("data.channels", f"is missing, and the shape {shape} does not tell. {advice}")
        x = _channels_first(x, keys, "guessed_channels" in flaws, remarks)
    elif keys.augment:
        raise SpecError(
            "data.augment", f"takes images, and this data's examples are {kind} of shape {shape}."
        )
    return x, scaled_axes(kind, len(shape), keys.channels)


def _as_guessed(
    x: Array, count: int, keys: Labelled, scales: bool, flaws: Collection[str], remarks: dict[str, str]
) -> tuple[Array, tuple[int, ...]]:
    """As `_as_said`, for the flaw `guessed_kinds`."""
    x = _channels_first(x, keys, by_colours := "guessed_channels" in flaws, remarks)
    may_be_series = by_colours or not (keys.channels or are_pictures(x[:count]))
    axis = usual = 1 if x.ndim in (2, 4) else None
    if scales and may_be_series and "pooled_channels" not in flaws:
        axis = unlike_axis(x[:count]) or usual
    if axis != usual:
        remarks["data.normalize"] = (
            f"axis {axis} holds channels of unlike ranges, each standardised by itself"
        )
    return x, (axis,) if axis else ()


def _channels_first(x: Array, keys: Labelled, by_colours: bool, remarks: dict[str, str]) -> Array:
    shape = x.shape[1:]
    place = place_of_channels(shape, keys.channels, by_colours)
    if place is None and len(shape) == 3 and keys.augment:
        raise SpecError("data.channels", f'must say "first" or "last" to augment images of shape {shape}.')
    if place != place_of_channels(shape, keys.channels, by_colours=True):
        remarks["data.channels"] = (
            f"examples of shape {shape} are taken to have their channels {place or 'first'}"
        )
    return np.ascontiguousarray(x.transpose(0, 3, 1, 2)) if place == "last" else x


def _scale_of(x: Array, train_count: int, by: tuple[int, ...]) -> tuple[Scale, bool]:
    """What standardises each column or channel along the axes `by`, or else all values together.

    It also says whether releases up to 0.4.0 gave other values.
    """
    axes = tuple(axis for axis in range(x.ndim) if axis not in by)
    if of_bytes := x.dtype == np.uint8:
        scaling, was_misread = _scaling_of_bytes(x[:train_count], axes, max(1, x.size // SAMPLE_VALUES))
        mean, gain = map(np.asarray, scaling)
    else:
        mean, deviation, spread = _moments(x[:train_count], axes)
        varies = spread > ROUNDING * np.abs(mean)
        gain, was_misread = 1 / np.where(varies, deviation, 1), bool(spread[~varies].any())
    return Scale(mean.shape, mean.ravel().tolist(), gain.ravel().tolist(), of_bytes), was_misread


def _scaled(x: Array, black: Array, scale: Scale | None, where: str) -> tuple[Array, Scaling, Array]:
    """The examples to store, what is left to do for a batch, and what `black` has become."""
    if scale:
        if len(scale.shape) != x.ndim or any(
            a not in (1, b) for a, b in zip(scale.shape, x.shape, strict=True)
        ):
            raise SpecError("--from", f"that run has examples of another shape than {x.shape[1:]}.")
        mean, gain = np.reshape(scale.mean, scale.shape), np.reshape(scale.gain, scale.shape)
        if scale.of_bytes:
            scaling = Scaling(mean.astype(np.float32), gain.astype(np.float32))
            black = scaling.apply(np.zeros_like(x[:1]))
            if x.dtype == np.uint8:
                return x, scaling, black
            x = scaling.apply(x)
        else:
            x, black = (x - mean) * gain, (black - mean) * gain
    if x.dtype != np.uint8:
        with np.errstate(over="ignore"):
            x = x.astype(np.float32)
        require_finite(x, "example", where)
    return x, Scaling(np.zeros(1, np.float32), np.ones(1, np.float32)), black


def _scaled_targets(
    y: Array, train_count: int, normalize: bool, where: str, before: Precedent | None
) -> tuple[Array, Handling]:
    """Each is standardised, so that one rate and one radius serve prices as well as shares."""
    mean, deviation = np.zeros((1, y.shape[1])), np.ones((1, y.shape[1]))
    if before and len(before.target_mean) == y.shape[1]:  # a branch with other targets is refused later
        mean, deviation = np.array([before.target_mean]), np.array([before.target_deviation])
    elif normalize:
        mean, deviation, spread = _moments(y[:train_count], (0,))
        deviation = np.where(spread > ROUNDING * np.abs(mean), deviation, 1)
    with np.errstate(over="ignore"):
        y = ((y - mean) / deviation).astype(np.float32)
    require_finite(y, "label", where)
    return y, Handling(target_mean=tuple(mean[0].tolist()), target_deviation=tuple(deviation[0].tolist()))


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
