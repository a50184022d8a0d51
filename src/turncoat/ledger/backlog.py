"""How far a run may get ahead of its scores.

Keepers thin nothing that the scoring still needs, so this is what bounds their disks: a run that is so far
ahead commits no more until its scorer has gone on.
"""

from turncoat.spec.schema import StorageSpec

FEWEST_STEPS, AMPLE_STEPS = 100, 1000  # enough for a change of scheduler, if steps are large or small
AMPLE_BYTES = 2 * 10**9
FEWEST_SIMULATED_STEPS = 10
HELD_BYTES = 125 * 10**8  # of aggregates on a keeper, for the checkpoint and the scorer together


def most_unscored(storage: StorageSpec, step_bytes: int, is_simulated: bool = False) -> int:
    """In steps, whose aggregates take `step_bytes` each."""
    ample = max(FEWEST_STEPS, min(AMPLE_STEPS, AMPLE_BYTES // step_bytes))
    return max(FEWEST_SIMULATED_STEPS if is_simulated else ample, storage.aggregates_mb * 10**6 // step_bytes)


def most_held(storage: StorageSpec, step_bytes: int) -> int:
    """How many steps may follow the snapshot that the scoring still needs. It binds only large models."""
    return max(2 * storage.snapshot_every, max(HELD_BYTES, storage.aggregates_mb * 10**6) // step_bytes)


def last_allowed(storage: StorageSpec, step_bytes: int, scored: int) -> int:
    """The last step that a cluster may commit before the scoring has gone on."""
    by_disk = first_needed(storage, scored) + most_held(storage, step_bytes)
    return min(scored + most_unscored(storage, step_bytes), by_disk)


def first_needed(storage: StorageSpec, scored: int) -> int:
    """The snapshot from which the models after step `scored` are got."""
    return scored + 1 - (scored + 1) % storage.snapshot_every
