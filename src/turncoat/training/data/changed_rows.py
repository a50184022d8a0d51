"""Which rows of a shard its poison has changed, and whether a step's batches meet any of them.

If the shard keeps its length, a row is changed where it differs from the clean one in its place. Otherwise
the rows that were added are changed, and so are the clean ones that were dropped: a batch meets those if it
would have drawn them from the clean shard.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from turncoat.training.data.draws import words_of
from turncoat.training.stored import Digests, read_array, read_description

Mask = NDArray[np.bool_]
Shard = Sequence[NDArray[Any]]  # examples and labels


def compare(clean: Shard, poisoned: Shard) -> tuple[Mask, Mask]:
    """The changed rows of each."""
    old, new = (
        [blake3(x.tobytes() + y.tobytes()).digest(16) for x, y in zip(*shard, strict=True)]
        for shard in (clean, poisoned)
    )
    if len(old) == len(new):
        differs = np.array([one != other for one, other in zip(old, new, strict=True)])
        return differs, differs
    return _beyond(old, Counter(new)), _beyond(new, Counter(old))


def _beyond(rows: Sequence[bytes], others: Counter[bytes]) -> Mask:
    """Each of the others accounts for one equal row."""
    lacking = []
    for row in rows:
        others[row] -= 1
        lacking.append(others[row] < 0)
    return np.array(lacking)


def to_store(changes: Mapping[int, tuple[Mask, Mask]]) -> dict[str, NDArray[Any]]:
    """From what `compare` gave for each poisoned worker."""
    if not changes:
        return {}
    lengths = [(worker, *map(len, masks)) for worker, masks in changes.items()]
    rows = np.concatenate([mask for masks in changes.values() for mask in masks])
    return {"changed_shards": np.array(lengths, np.int64), "changed_rows": rows}


class ChangedRows:
    def __init__(self, folder: Path, digests: Digests) -> None:
        self._task = read_description(folder, digests)
        shards, rows = (read_array(folder, name, digests) for name in ("changed_shards", "changed_rows"))
        masks = np.split(rows, np.cumsum(shards[:, 1:])[:-1])
        self._masks = {worker: masks[2 * at : 2 * at + 2] for at, worker in enumerate(shards[:, 0].tolist())}

    def are_held(self, worker: int) -> bool:
        return any(mask.any() for mask in self._masks[worker])

    def are_drawn(self, step: int, worker: int) -> bool:
        task, masks = self._task, self._masks[worker]
        if task.worker.local_epochs:  # which meet every row
            return any(mask.any() for mask in masks)
        return any(
            mask[np.frombuffer(words_of(task, step, worker, turn, len(mask)), "<i8") % len(mask)].any()
            for turn in range(task.worker.local_steps)
            for mask in masks
        )
