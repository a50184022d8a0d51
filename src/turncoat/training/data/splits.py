"""Dealing the training examples out to the workers."""

from collections.abc import Collection
from typing import Any

import numpy as np
from numpy.typing import NDArray

from turncoat.spec.errors import SpecError
from turncoat.spec.schema import DataSpec, Spec

Indexes = NDArray[np.int64]

DEFAULT_ALPHA = 0.5


def check_split(spec: DataSpec) -> None:
    if spec.alpha is not None and spec.split != "dirichlet":
        raise SpecError("data.alpha", 'applies only to split = "dirichlet".')


def check_groups(spec: Spec, clients: NDArray[Any] | None) -> None:
    if spec.data.split != "groups":
        return
    if clients is None:
        raise SpecError("data.split", f'"groups" needs client ids, and {spec.data.name} has none.')
    if (count := int(clients.max()) + 1) < spec.workers:
        raise SpecError("workers", f"is more than the data's {count:,} groups, and no group is divided.")


def share(
    spec: DataSpec,
    groups: NDArray[Any],
    workers: int,
    sharers: Collection[int],
    random: np.random.Generator,
    flaws: Collection[str] = (),
) -> list[Indexes]:
    """Each worker's examples, such that the `sharers` hold every example exactly once.

    The others get evenly spaced shards of a second deal of the same kind. So together they span the
    classes, and neither the size nor the skew of a shard tells who holds it.
    """
    shards = dict(zip(sorted(sharers), split(spec, groups, len(sharers), random, flaws), strict=True))
    if others := [worker for worker in range(workers) if worker not in shards]:
        second = split(spec, groups, len(sharers), random, flaws)
        for place, worker in enumerate(others):
            shards[worker] = second[(2 * place + 1) * len(second) // (2 * len(others))]
    return [shards[worker] for worker in range(workers)]


def split(
    spec: DataSpec,
    groups: NDArray[Any],
    workers: int,
    random: np.random.Generator,
    flaws: Collection[str] = (),
) -> list[Indexes]:
    """Each worker's examples, given every example's group. There must be an example for each worker."""
    if spec.split == "groups":
        count = int(groups.max()) + 1
        holders = random.permutation(count) % workers if count > workers else np.arange(count)
        return _by_owner(np.arange(len(groups)), holders[groups], workers)
    order = random.permutation(len(groups))
    if spec.split == "iid":
        return np.array_split(order, workers)
    order = order[np.argsort(groups[order], kind="stable")]
    if spec.split == "sorted":
        return np.array_split(order, workers)

    alphas = np.full(workers, spec.alpha or DEFAULT_ALPHA)
    sizes = np.unique(groups, return_counts=True)[1]
    counts = (random.multinomial(size, random.dirichlet(alphas)) for size in sizes)
    owners = np.concatenate([np.repeat(np.arange(workers), count) for count in counts])
    least = min(spec.batch, len(groups) // workers)
    if "one_class_top_up" in flaws:
        return _topped_up_from_largest(_by_owner(order, owners, workers), least)
    _top_up(owners, workers, least, random)
    return _by_owner(order, owners, workers)


def _by_owner(rows: Indexes, owners: NDArray[Any], workers: int) -> list[Indexes]:
    ends = np.cumsum(np.bincount(owners, minlength=workers))
    return np.split(rows[np.argsort(owners, kind="stable")], ends[:-1])


def _top_up(owners: Indexes, workers: int, least: int, random: np.random.Generator) -> None:
    """Give each worker `least` of these examples, which are sorted by class.

    A random sample of what the others can spare is dealt in runs. So the classes keep their shares, and a
    worker's top-up is mostly of one.
    """
    sizes = np.bincount(owners, minlength=workers)
    if not (lacking := np.maximum(least - sizes, 0)).any():
        return
    shuffled = random.permutation(len(owners))
    spare = np.concatenate([rows[least:] for rows in _by_owner(shuffled, owners[shuffled], workers)])
    moved, takers = random.choice(spare, lacking.sum(), replace=False), random.permutation(workers)
    owners[np.sort(moved)] = np.repeat(takers, lacking[takers])


def _topped_up_from_largest(shards: list[Indexes], least: int) -> list[Indexes]:
    sizes = np.array([len(shard) for shard in shards])
    for worker in np.flatnonzero(sizes < least):
        while sizes[worker] < least:
            donor = sizes.argmax()
            moved = min(least - sizes[worker], sizes[donor] - least)
            shards[worker] = np.concatenate([shards[worker], shards[donor][-moved:]])
            shards[donor] = shards[donor][:-moved]
            sizes[worker] += moved
            sizes[donor] -= moved
    return shards
