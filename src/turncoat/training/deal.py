"""Which examples each worker was dealt, before any poisoning, so that a branch can go on with them."""

from collections.abc import Collection
from pathlib import Path

import numpy as np

from turncoat.spec.schema import Spec
from turncoat.spec.seeds import generator
from turncoat.training.data.examples import Examples
from turncoat.training.data.splits import Indexes, share
from turncoat.training.stored import ARRAYS_FOLDER, BranchStart, map_array, write_array

POISONED_ROWS = "poisoned_rows"  # a worker and a row in each line. Releases up to 0.4.0 did not store it


def deal(
    spec: Spec, examples: Examples, sharers: Collection[int], start: BranchStart | None
) -> list[Indexes]:
    """`sharers` hold all the data between them, by default everyone. So it is with a client for each."""
    if start is not None and start.keeps_split:
        name = "train_group" if spec.data.split == "groups" else "train_y"
        then, now = map_array(start.bundle, name), examples.to_store[name]
        if len(then) == len(now) and (spec.data.split == "iid" or np.array_equal(then, now)):
            return _dealt(start, examples)
    everyone = range(spec.workers)
    is_one_each = spec.data.split == "groups" and int(examples.groups.max()) + 1 == spec.workers
    if is_one_each and "redealt_clients" not in spec.flaws:
        sharers = everyone
    random = generator(spec.seed, "split")
    return share(spec.data, examples.groups, spec.workers, sharers or everyone, random, spec.flaws)


def note_poisoned_rows(folder: Path, shards: list[Indexes]) -> None:
    """The written shards name the rows of only the clean ones."""
    if len(workers := np.flatnonzero(map_array(folder, "shards")[:, 0])):
        lines = [np.stack([np.full(len(shards[worker]), worker), shards[worker]], 1) for worker in workers]
        write_array(folder, POISONED_ROWS, np.concatenate(lines))


def _dealt(start: BranchStart, examples: Examples) -> list[Indexes]:
    ranges, order = map_array(start.bundle, "shards"), map_array(start.bundle, "order")
    shards = [np.array(order[first : first + count]) for _, first, count in ranges]
    workers = np.flatnonzero(ranges[:, 0]).tolist()
    if (start.bundle / ARRAYS_FOLDER / f"{POISONED_ROWS}.npy").exists():
        owners, rows = map_array(start.bundle, POISONED_ROWS).T
        for worker in workers:
            shards[worker] = rows[owners == worker]
    elif workers:
        again = deal(start.spec, examples, start.sharers, None)
        for worker in workers:
            shards[worker] = again[worker]
    return shards
