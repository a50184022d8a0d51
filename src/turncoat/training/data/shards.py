"""The workers' shards and the test set, as they are stored with a run and drawn from.

The examples are stored as they were loaded, so runs on one data set have the same file whatever their
seed, and can share it. `order` lists their rows worker by worker, and a shard is a range of that list.
A poisoned shard may hold values that bytes cannot, so it lies in a second table, as the model sees it.
"""

from collections.abc import Callable
from functools import cached_property, lru_cache, partial
from pathlib import Path
from typing import Any

import numpy as np
import torch
from blake3 import blake3
from torch import Tensor

from turncoat.kernels.batches import BatchArrays, ExampleTable
from turncoat.spec.errors import PluginError, SpecError
from turncoat.training.data import changed_rows, poisoning
from turncoat.training.data.augment import augment
from turncoat.training.data.checked_rows import (
    CheckedRows,
    GatheringTable,
    Rows,
    Viewed,
    lasting_rows,
    make_table,
)
from turncoat.training.data.draws import seed_of, shuffled, words_of
from turncoat.training.data.examples import Array, Examples, Scaling, seen_labels
from turncoat.training.data.labels import has_label
from turncoat.training.data.one_copy import write_once
from turncoat.training.data.splits import Indexes
from turncoat.training.stored import (
    IGNORED,
    TEST_CLIENTS,
    Description,
    Digests,
    Form,
    array_path,
    read_array,
    write_array,
)

# Given a worker, its examples and labels as a model sees them, and the number of classes.
Poison = Callable[[int, Tensor, Tensor, int], tuple[Tensor, Tensor] | None]
Batch = tuple[Array, Array]

MAX_POISONED_TOKENS = 1 << 26  # in a token file. Each takes 16 bytes of memory once it is poisoned


def write_shards(folder: Path, examples: Examples, shards: list[Indexes], poison: Poison | None) -> None:
    def seen(rows: Indexes) -> Batch:
        return examples.seen(examples.train_x[rows], examples.train_y[rows])

    if poison and examples.handling.windows and examples.train_x.size > MAX_POISONED_TOKENS:
        limit = f"so it takes a file of at most {MAX_POISONED_TOKENS:,} tokens"
        raise SpecError(
            "attack", f'via = "data" holds poisoned shards in memory, {limit}. Use via = "input".'
        )
    nothing = shards[0][:0]
    clean, poisoned = [nothing], [seen(nothing)]
    ranges = []  # for each worker: whether poisoned, first row, rows
    ends, changes = [0, 0], {}
    for worker, rows in enumerate(shards):
        changed = poison and _changed(poison, worker, seen(rows), examples)
        if changed:
            poisoned.append(_checked(changed, poisoned[0], examples.form, worker))
            changes[worker] = changed_rows.compare(seen(rows), poisoned[-1])
        else:
            clean.append(rows)
        table, count = (1, len(poisoned[-1][0])) if changed else (0, len(rows))
        ranges.append((table, ends[table], count))
        ends[table] += count

    arrays = {
        "shards": np.array(ranges, np.int64),
        "order": np.concatenate(clean),
        "poisoned_x": np.concatenate([x for x, _ in poisoned]),
        "poisoned_y": np.concatenate([y for _, y in poisoned]),
        **changed_rows.to_store(changes),
        **examples.to_store,
        **({} if examples.test_clients is None else {TEST_CLIENTS: examples.test_clients}),
        **{name: array for name, array in examples.scaling._asdict().items() if array is not None},
    }
    for name, array in arrays.items():
        if name == "train_x" and examples.handling.windows:
            write_once(array_path(folder, name), array)
        else:
            write_array(folder, name, array)


def _changed(poison: Poison, worker: int, shard: Batch, examples: Examples) -> Any:
    form, (x, y) = examples.form, map(torch.from_numpy, shard)
    changed = poisoning.poisoned(
        lambda x, y: poison(worker, x, y, form.classes), x, y, form, examples.handling
    )
    if (
        not changed
        or examples.handling.ignored_class == IGNORED
        or not 0 < len(changed[0]) == len(changed[1])
    ):
        return changed
    kept = has_label(changed[1].numpy())
    return tuple(np.asarray(each)[kept] for each in changed)


def _checked(changed: tuple[Any, Any], like: Batch, form: Form, worker: int) -> Batch:
    x, y = (np.asarray(array).astype(model.dtype) for array, model in zip(changed, like, strict=True))
    keeps_shapes = (
        x.shape[1:] == like[0].shape[1:] and y.shape[1:] == like[1].shape[1:] and len(x) == len(y) > 0
    )
    counted = y[y != IGNORED] if y.ndim > 1 else y
    if not keeps_shapes or (not form.regression and ((counted < 0) | (counted >= form.classes)).any()):
        labels = "" if form.regression else f" and labels from 0 to {form.classes - 1}"
        raise PluginError(
            f"The poisoned shard of worker {worker} must keep the data's shapes, with at least one example"
            f"{labels}."
        )
    return x, y


@lru_cache(4)  # a root set is asked for in every step
def _sampled(count: int, size: int, seed: bytes) -> Indexes:
    return shuffled(count, seed)[:size].copy()


class Shards:
    """Each set is read when it is first needed, since a scorer needs only the one and a worker the other."""

    def __init__(self, folder: Path, description: Description, digests: Digests | None) -> None:
        form, self._handling, self._task = description.form, description.handling, description
        self._windows = partial(CheckedRows, folder, "train_x", digests)
        self._array = partial(read_array, folder, digests=digests)
        self._rows = partial(lasting_rows, folder, digests=digests)
        self._ranges: list[list[int]] = self._array("shards").tolist()
        self._moments = None if form.tokens else (self._array("mean"), self._array("gain"))
        self._scaling = Scaling(*self._moments or ())

    @cached_property
    def _train(self) -> tuple[Rows, Rows]:
        if not self._handling.windows:
            return self._rows("train_x"), self._rows("train_y")
        windows, ignored = self._windows(), self._handling.ignored_token
        return (
            Viewed(windows, lambda rows: rows[:, :-1].astype(np.int64)),
            Viewed(windows, lambda rows: seen_labels(rows[:, 1:], ignored)),
        )

    @cached_property
    def _tables(self) -> tuple[ExampleTable | GatheringTable, ...]:
        clean = make_table(*self._train, self._rows("order"), self._moments)
        return clean, make_table(self._rows("poisoned_x"), self._rows("poisoned_y"), None, None)

    @cached_property
    def _test(self) -> tuple[Array, Array]:
        return self._array("test_x"), self._array("test_y")

    @property
    def test_count(self) -> int:
        return len(self._test[0])

    @property
    def test_labels(self) -> Array:
        return seen_labels(self._test[1])

    def room(self, size: int) -> BatchArrays:
        return self._tables[0].room(size)

    def count(self, worker: int) -> int:
        return self._ranges[worker][2]

    def rows(self, worker: int, turn: int) -> int:
        """Of that batch. An epoch keeps its last, short one."""
        batch, count = self._task.batch, self.count(worker)
        return (
            min(batch, count - turn % -(-count // batch) * batch) if self._task.worker.local_epochs else batch
        )

    def draw(self, step: int, worker: int, turn: int, room: BatchArrays) -> None:
        """Fill a `room` of so many `rows`."""
        is_poisoned, first, count = self._ranges[worker]
        self._tables[is_poisoned].draw(first, count, words_of(self._task, step, worker, turn, count), room)
        if self._handling.augment:
            augment(room.x, self._handling, seed_of(self._task, "batch", step, worker, turn))

    def sample(self, size: int, seed: bytes) -> Batch:
        """Up to `size` different examples of the whole training set, as they were before any poisoning."""
        x, y = self._train
        rows = _sampled(len(x), size, seed)
        return self._scaling.apply(x[rows]), seen_labels(y[rows])

    def tests_by_contents(self) -> Indexes:
        """The test set's rows in an order that looks random and follows from the examples alone."""
        keys = [blake3(x.tobytes() + y.tobytes()).digest(8) for x, y in zip(*self._test, strict=True)]
        return np.argsort(np.frombuffer(b"".join(keys), "<u8"), kind="stable")

    def test(self, rows: Indexes) -> Batch:
        x, y = self._test
        return self._scaling.apply(x[rows]), seen_labels(y[rows])
