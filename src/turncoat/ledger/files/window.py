"""The *window*: the aggregates and snapshots before the checkpoint that a replay of lost momenta may need.

For a large model it is most of a keeper's disk. So if a run has enough machines that are no keepers, three
of those sync each of its files. A keeper that is short of room lets go of what they are known to hold.
"""

from contextlib import suppress
from pathlib import Path

from turncoat.protocol.record import COPY_PERIOD
from turncoat.spec.schema import Spec, StorageSpec
from turncoat.system.room import free_disk_bytes, require_disk

WINDOW_STEPS = 3 * COPY_PERIOD  # at most, unless a machine's workers are away
COPIES = 3
FEWEST_HOLDERS = 5
LARGE = 8  # times `aggregates_mb`. A smaller window is not worth the hosts' writes


def hosts_hold_window(spec: Spec, aggregate_bytes: int, holders: int) -> bool:
    """`holders` is how many of the run's machines are no keepers."""
    is_large = WINDOW_STEPS * aggregate_bytes > LARGE * spec.storage.aggregates_mb * 10**6
    return spec.has_momentum and is_large and holders >= FEWEST_HOLDERS


def is_short_of_room(store: Path, aggregate_bytes: int) -> bool:
    return free_disk_bytes(store) < WINDOW_STEPS * aggregate_bytes


def first_with_room(store: Path, aggregate_bytes: int, storage: StorageSpec, head: int) -> int:
    """Where the window must begin. Beyond its usual length it only borrows room, perhaps another run's."""
    with suppress(OSError):
        require_disk(store, COPY_PERIOD * aggregate_bytes)
        return 0
    usual = max(0, head - head % COPY_PERIOD + COPY_PERIOD - WINDOW_STEPS)
    return usual - usual % storage.snapshot_every
