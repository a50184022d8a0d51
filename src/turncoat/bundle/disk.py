"""The disk that a run takes, and the storage settings that keep a new run's within bounds."""

import math
from typing import NamedTuple

from msgspec.structs import asdict, replace

from turncoat.lab.delays import remembered_bytes
from turncoat.ledger.backlog import HELD_BYTES, most_held, most_unscored
from turncoat.ledger.files.store_reader import BLOCK_BYTES
from turncoat.ledger.files.window import COPIES, WINDOW_STEPS, hosts_hold_window
from turncoat.protocol.record import COPY_PERIOD, stores_inputs
from turncoat.spec.layout import aligned, layout_of
from turncoat.spec.schema import Spec, StorageSpec
from turncoat.training.state import state_rows

DEFAULT = StorageSpec()
ENDED_MB = 16
SNAPSHOT_PERIODS = (50, 25, 10)  # each divides COPY_PERIOD, so a replay starts no earlier for it
KEPT_SNAPSHOTS_SHARE = 3  # a third of `kept_mb`
GRID = 1000  # steps
RECORD_BYTES_PER_WORKER = 180  # its entry, and its signature as an owner
RECORD_BYTES = 8192  # the rest of the record and the lab's file, in whole blocks
MOMENTUM_BYTES = 34  # of its digest in a snapshot
COPIES_OF_A_MOMENTUM = 3
USUAL_WINDOW_STEPS = 125  # two periods, the steps of copying, and those until a host thins


class Disk(NamedTuple):
    """In bytes, on one machine, and without the bundle."""

    kept: int  # on a keeper, once the run has ended
    keeper: int  # on a keeper, at most
    host: int  # for a host on another machine, at most
    keepers_host: int  # for a host on a keeper's machine


def in_gb(size: float) -> str:
    return f"{size / 1e9:,.{1 if size >= 1e9 else 2}f} GB"


def with_storage_that_fits(spec: Spec, size: int) -> Spec:
    """A new run's spec, for a model of `size` parameters. Only settings at their defaults change."""
    given, (log_bytes, state_bytes) = spec.storage, _step_bytes(spec, size)
    budget = max(1, given.kept_mb * 10**6)
    keep_every = _spacing(DEFAULT.keep_every, spec.steps, state_bytes, budget / KEPT_SNAPSHOTS_SHARE)
    left = budget - min((spec.steps - 1) // keep_every * state_bytes, budget / KEPT_SNAPSHOTS_SHARE)
    inputs_every = _spacing(DEFAULT.inputs_every, spec.steps, momentum_checkpoint_bytes(spec, size), left)
    kept = with_storage_of(spec, replace(given, keep_every=keep_every)).storage
    if (
        inputs_every < spec.steps and inputs_every % kept.keep_every
    ):  # each momentum checkpoint then adds a snapshot too
        inputs_every = _spacing(
            DEFAULT.inputs_every, spec.steps, momentum_checkpoint_bytes(spec, size) + state_bytes, left
        )
    fitting = (each for each in SNAPSHOT_PERIODS if 2 * each * log_bytes <= HELD_BYTES)
    fitted = replace(
        given,
        keep_every=keep_every,
        inputs_every=inputs_every,
        snapshot_every=next(fitting, SNAPSHOT_PERIODS[-1]),
        ended_mb=ENDED_MB if given.aggregates_mb == DEFAULT.aggregates_mb else None,
    )
    return with_storage_of(spec, fitted)


def with_storage_of(spec: Spec, other: StorageSpec) -> Spec:
    """The spec with the other's settings in place of those that it leaves at their defaults."""
    chosen = {key: value for key, value in asdict(spec.storage).items() if value != getattr(DEFAULT, key)}
    return replace(spec, storage=replace(other, **chosen))


def _spacing(usual: int, steps: int, each_bytes: int, budget: float) -> int:
    """If not even one fits, an extension gets one for as many steps as it costs budgets."""
    if (steps - 1) // usual * each_bytes <= budget:
        return usual
    parts = 1 + budget // each_bytes if budget >= each_bytes else budget / each_bytes
    return min(aligned(int(-(-steps // parts)), GRID), GRID**3)


def momentum_checkpoint_bytes(spec: Spec, size: int) -> int:
    return spec.workers * layout_of(spec, size).input_bytes


def disk_of(spec: Spec, size: int, hosts: int = 0, holders: int = 0, logged_bytes: int = 0) -> Disk:
    """For a spec as its manifest has it. `holders` are the hosts beside no keeper. `simulate` has no hosts.

    What a defense or a plug-in remembers shows only in the `logged_bytes` of a step that has run.
    """
    storage, steps, inputs_bytes = spec.storage, spec.steps, momentum_checkpoint_bytes(spec, size)
    log_bytes, state_bytes = _step_bytes(spec, size, logged_bytes)

    def newest(count: int) -> int:
        return min(count, steps) * log_bytes + -(-min(count, steps) // storage.snapshot_every) * state_bytes

    def within(budget_mb: int, fewest: int) -> int:
        return min(newest(steps), max(budget_mb * 10**6, newest(fewest)))

    checkpoints = (steps - 1) // storage.inputs_every + stores_inputs(spec, steps)
    lasting = (
        steps * (RECORD_BYTES + spec.workers * RECORD_BYTES_PER_WORKER)
        + _lasting_snapshots(storage, steps)
        * aligned(state_bytes + spec.workers * MOMENTUM_BYTES, BLOCK_BYTES)
        + checkpoints * spec.workers * aligned(inputs_bytes // spec.workers, BLOCK_BYTES)
    )
    kept = lasting + within(storage.aggregates_mb if storage.ended_mb is None else storage.ended_mb, 1)
    held = storage.snapshot_every + most_unscored(storage, log_bytes, is_simulated=not hosts)
    held = min(held, most_held(storage, log_bytes) + 2) if hosts else held
    if not (hosts and spec.has_momentum):
        return Disk(kept, lasting + within(storage.aggregates_mb, held), 0, 0)

    saved = inputs_bytes // hosts  # by a host that is stopped
    copies = min(COPIES_OF_A_MOMENTUM, -(-steps // COPY_PERIOD)) * inputs_bytes
    copies += bool(spec.attack) * 2 * min(steps, USUAL_WINDOW_STEPS) * inputs_bytes // spec.workers
    if hosts_hold_window(spec, 4 * layout_of(spec, size).padded, holders):
        share = (copies + COPIES * newest(WINDOW_STEPS)) // holders
        return Disk(kept, lasting + within(storage.aggregates_mb, held), saved + share, saved)
    host = saved + (copies + (hosts > 4) * newest(USUAL_WINDOW_STEPS - COPY_PERIOD)) // hosts
    return Disk(kept, lasting + within(storage.aggregates_mb, max(held, WINDOW_STEPS)), host, host)


def _lasting_snapshots(storage: StorageSpec, steps: int) -> int:
    """How many before the last step are never thinned."""
    before, both = steps - 1, math.lcm(storage.keep_every, storage.inputs_every)
    return before // storage.keep_every + before // storage.inputs_every - before // both


def _step_bytes(spec: Spec, size: int, logged_bytes: int = 0) -> tuple[int, int]:
    """Those of an aggregate's file, and of a snapshot."""
    vector_bytes = 4 * layout_of(spec, size).padded
    remembered = max(remembered_bytes(spec, size), logged_bytes - vector_bytes)
    return vector_bytes + remembered, state_rows(spec) * vector_bytes + remembered
