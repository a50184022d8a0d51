"""The workers' shards and the test set, as they are stored with a run and drawn from.

The examples are stored as they were loaded, so runs on one data set have the same file whatever their
seed, and can share it. `order` lists their rows worker by worker, and a shard is a range of that list.
A poisoned shard may hold values that bytes cannot, so it lies in a second table, as the model sees it.
"""

from collections.abc import Callable
from functools import cached_property, partial
from pathlib import Path
from typing import Any

import numpy as np
import torch
from blake3 import blake3
from numpy.typing import NDArray
from torch import Tensor

from turncoat.kernels.batches import WORD_BYTES, Room, Table
from turncoat.spec.errors import PluginError
from turncoat.training.data.checked_rows import GatheringTable, Rows, lasting_rows, make_table
from turncoat.training.data.examples import Array, Examples, Scaling
from turncoat.training.data.splits import Indexes
from turncoat.training.stored import IGNORED, Digests, Form, read_array, write_array

# Given a worker, its examples and labels as a model sees them, and the number of classes.
Poison = Callable[[int, Tensor, Tensor, int], tuple[Tensor, Tensor] | None]
Batch = tuple[Array, NDArray[np.int64]]


def write_shards(folder: Path, examples: Examples, shards: list[Indexes], poison: Poison | None) -> None:
    def seen(rows: Indexes) -> Batch:
        return examples.scaling.apply(examples.train_x[rows]), examples.train_y[rows].astype(np.int64)

    nothing = shards[0][:0]
    clean, poisoned = [nothing], [seen(nothing)]
    ranges = []  # for each worker: whether poisoned, first row, rows
    ends = [0, 0]
    for worker, rows in enumerate(shards):
        changed = None
        if poison is not None:
            x, y = map(torch.from_numpy, seen(rows))
            changed = poison(worker, x, y, examples.form.classes)
        if changed:
            poisoned.append(_checked(changed, poisoned[0], examples.form, worker))
        else:
            clean.append(rows)
        table, count = (1, len(poisoned[-1][0])) if changed else (0, len(rows))
        ranges.append((table, ends[table], count))
        ends[table] += count

    arrays = {
        "shards": np.array(ranges, np.int64),
        "order": np.concatenate(clean),
        "train_x": examples.train_x,
        "train_y": examples.train_y,
        "poisoned_x": np.concatenate([x for x, _ in poisoned]),
        "poisoned_y": np.concatenate([y for _, y in poisoned]),
        "test_x": examples.test_x,
        "test_y": examples.test_y,
        **{name: array for name, array in examples.scaling._asdict().items() if array is not None},
    }
    for name, array in arrays.items():
        write_array(folder, name, array)


def _checked(changed: tuple[Any, Any], like: Batch, form: Form, worker: int) -> Batch:
    x, y = (np.asarray(array).astype(model.dtype) for array, model in zip(changed, like, strict=True))
    keeps_shapes = (
        x.shape[1:] == like[0].shape[1:] and y.shape[1:] == like[1].shape[1:] and len(x) == len(y) > 0
    )
    counted = y[y != IGNORED] if y.ndim > 1 else y
    if not keeps_shapes or (counted < 0).any() or (counted >= form.classes).any():
        raise PluginError(
            f"The poisoned shard of worker {worker} must keep the data's shapes, with at least one example "
            f"and labels from 0 to {form.classes - 1}."
        )
    return x, y


class Shards:
    """Each set is read when it is first needed, since a scorer needs only the one and a worker the other."""

    def __init__(self, folder: Path, form: Form, digests: Digests | None) -> None:
        self._array = partial(read_array, folder, digests=digests)
        self._rows = partial(lasting_rows, folder, digests=digests)
        self._ranges: list[list[int]] = self._array("shards").tolist()
        self._moments = None if form.tokens else (self._array("mean"), self._array("gain"))
        self._scaling = Scaling(*self._moments or ())

    @cached_property
    def _train(self) -> tuple[Rows, Rows]:
        return self._rows("train_x"), self._rows("train_y")

    @cached_property
    def _tables(self) -> tuple[Table | GatheringTable, ...]:
        clean = make_table(*self._train, self._rows("order"), self._moments)
        return clean, make_table(self._rows("poisoned_x"), self._rows("poisoned_y"), None, None)

    @cached_property
    def _test(self) -> tuple[Array, Array]:
        return self._array("test_x"), self._array("test_y")

    @property
    def test_count(self) -> int:
        return len(self._test[0])

    def room(self, size: int) -> Room:
        return self._tables[0].room(size)

    def draw(self, worker: int, seed: bytes, room: Room) -> None:
        """Fill `room` with a batch from a worker's shard, drawn with replacement."""
        is_poisoned, first, count = self._ranges[worker]
        self._tables[is_poisoned].draw(first, count, blake3(seed).digest(WORD_BYTES * len(room.x)), room)

    def sample(self, size: int, seed: bytes) -> Batch:
        """Up to `size` different examples of the whole training set, as they were before any poisoning."""
        x, y = self._train
        rows = np.argsort(np.frombuffer(blake3(seed).digest(8 * len(x)), "<u8"), kind="stable")[:size]
        return self._scaling.apply(x[rows]), y[rows].astype(np.int64)

    def tests_by_contents(self) -> Indexes:
        """The test set's rows in an order that looks random and follows from the examples alone."""
        keys = [blake3(x.tobytes() + y.tobytes()).digest(8) for x, y in zip(*self._test, strict=True)]
        return np.argsort(np.frombuffer(b"".join(keys), "<u8"), kind="stable")

    def test(self, rows: Indexes) -> Batch:
        x, y = self._test
        return self._scaling.apply(x[rows]), y[rows].astype(np.int64)
