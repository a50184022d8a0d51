"""How far a run's records let a copy be thinned.

A head allows a floor by the budget, and by what its record keeps for the replay of lost momenta. The second
falls back while a machine is away, so an earlier head may have allowed more than the present one.
"""

from typing import NamedTuple

from turncoat.ledger.files.items import Outline
from turncoat.ledger.files.store_reader import Label, StoreReader
from turncoat.protocol.record import COPY_PERIOD, MAX_KEPT_PERIODS, kept_from
from turncoat.spec.schema import StorageSpec


class Checkpoint(NamedTuple):
    """A committed snapshot, by whose step's files a budget is counted."""

    step: int
    snapshot_bytes: int
    aggregate_bytes: int

    def floor_within(self, budget_mb: int, storage: StorageSpec, head: int) -> int:
        step_bytes = self.aggregate_bytes + self.snapshot_bytes / storage.snapshot_every
        kept = int((budget_mb * 10**6 - self.snapshot_bytes) / max(1, step_bytes))
        return min(self.step, head + 1 - kept)


def checkpoint_of(copy: StoreReader, storage: StorageSpec, head: int) -> Checkpoint | None:
    """None if this copy lacks it."""
    for item in sorted(copy.items(max(0, head - storage.snapshot_every), head, "snapshot"), reverse=True):
        outline = copy.outline(item.step)
        if outline and outline.snapshot == item.hash:
            try:
                sizes = [copy.path(each).stat().st_size for each in (item, outline.item("aggregate"))]
            except FileNotFoundError:
                return None
            return Checkpoint(item.step, *sizes)
    return None


def window_start(storage: StorageSpec, head: Outline) -> int:
    """The snapshot from which a replay of lost momenta may have to begin."""
    if head.replay_from is None:
        return head.step
    needed = kept_from(head.step, head.replay_from)
    return needed - needed % storage.snapshot_every


def earlier_floor(copy: StoreReader, storage: StorageSpec, head: int) -> int:
    """The highest floor that a step before `head` allowed, or 0 if `head` allows as much."""
    own = highest = 0
    checkpoint = None
    for step in range(head, max(0, head - MAX_KEPT_PERIODS * COPY_PERIOD - storage.snapshot_every), -1):
        if not checkpoint or checkpoint.step > step:
            checkpoint = checkpoint_of(copy, storage, step)
        if checkpoint and (outline := copy.outline(step)):
            if (by_budget := checkpoint.floor_within(storage.aggregates_mb, storage, step)) <= highest:
                break
            highest = max(highest, min(by_budget, window_start(storage, outline)))
            own = highest if step == head else own
    return highest if highest > own else 0


def true_floor(copy: StoreReader, label: Label) -> int:
    """That of a closed copy. Up to 0.6.0 a keeper that had crashed could label it with too low a one."""
    first = max(1, label.floor)
    if any(copy.items(first, first, "aggregate")):
        return label.floor
    return max(label.floor, earlier_floor(copy, label.storage, label.whole))
