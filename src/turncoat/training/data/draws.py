"""Which rows of its shard a worker trains on in a step. Each batch is a *turn*."""

from functools import lru_cache

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from turncoat.kernels.batches import WORD_BYTES
from turncoat.spec.schema import WorkerSpec
from turncoat.spec.seeds import derive
from turncoat.training.stored import Description


def seed_of(task: Description, purpose: str, step: int, worker: int, turn: int = 0) -> bytes:
    """Step 0 is for what stays the same through a run and its branches."""
    purpose = f"{purpose} {turn}" if turn else purpose
    return derive(task.data_seed, purpose, int(step) and int(step) + task.steps_before, int(worker))


def turns_of(table: WorkerSpec, batch: int, count: int) -> int:
    """For a shard of `count` rows."""
    return table.local_epochs * -(-count // batch) if table.local_epochs else table.local_steps


def words_of(task: Description, step: int, worker: int, turn: int, count: int) -> bytes:
    """An int64 for each example of the batch, which is its row modulo `count`."""
    if not task.worker.local_epochs:
        return blake3(seed_of(task, "batch", step, worker, turn)).digest(WORD_BYTES * task.batch)
    epoch, place = divmod(turn, -(-count // task.batch))
    order = _order(count, seed_of(task, "epoch", step, worker, epoch))
    return order[place * task.batch : (place + 1) * task.batch].astype("<i8").tobytes()


def shuffled(count: int, seed: bytes) -> NDArray[np.int64]:
    return np.argsort(np.frombuffer(blake3(seed).digest(8 * count), "<u8"), kind="stable")


_order = lru_cache(1)(shuffled)  # an epoch's is asked for in each turn
