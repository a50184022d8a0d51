"""Getting a committed version back from a history: a snapshot, then the logged aggregates after it.

A function that returns None has met a file that was thinned.
"""

from collections.abc import Callable
from pathlib import Path

import numpy as np

from turncoat.ledger.errors import Damaged
from turncoat.ledger.files.history import History
from turncoat.protocol.manifest import read_manifest
from turncoat.protocol.ports import Version
from turncoat.protocol.record import ChainState, Outcome, decode_record, decode_snapshot, outcome_of
from turncoat.protocol.statements import hash_of
from turncoat.spec.layout import Floats
from turncoat.spec.memory import Take, state_from_log
from turncoat.spec.schema import Spec
from turncoat.training.state import advance_state, initial_state

Advance = Callable[[Spec, int, Floats, Floats, Path], None]


def initial_version(bundle: Path) -> Version:
    manifest, genesis = read_manifest(bundle)
    state = initial_state(manifest.spec, bundle, manifest.files)
    return Version(ChainState.initial(manifest, genesis), state, genesis, manifest.model)


def newest_snapshot(history: History, step: int) -> int:
    """Up to this step, or 0."""
    return max((each for each in history.snapshots() if each <= step), default=0)


def snapshot_version(history: History, step: int) -> Version | None:
    if (snapshot := history.snapshot(step)) is None:
        return None
    data = history.record(step)
    return Version(*decode_snapshot(snapshot), hash_of(data), decode_record(data).outcome.model)


def next_version(
    spec: Spec,
    bundle: Path,
    history: History,
    version: Version,
    take: Take = np.empty,
    advance: Advance = advance_state,
    log: memoryview | None = None,
) -> Version | None:
    """Its state is not held against the record: see `check_state`."""
    step = version.chain_state.step + 1
    data, aggregate = history.record(step), log or history.aggregate(step)
    if aggregate is None:
        return None
    record, state = decode_record(data), state_from_log(version.state, aggregate, take)
    advance(spec, step, version.state, state, bundle)
    return Version(version.chain_state.after_record(record), state, hash_of(data), record.outcome.model)


def check_state(history: History, step: int, state: Floats) -> None:
    found, logged = outcome_of(state), history.outline(step).outcome
    for row in Outcome.__struct_fields__:
        if getattr(found, row) != getattr(logged, row):
            raise Damaged(step, f"the recomputed {row} is not the one in the record")


def stored_version(
    spec: Spec,
    bundle: Path,
    history: History,
    step: int,
    known: Version | None = None,
    advance: Advance = advance_state,
) -> Version | None:
    """The checked version after `step`. It starts from `known` when no snapshot is nearer."""
    version, nearest = known, newest_snapshot(history, step)
    if version is None or not nearest <= version.chain_state.step <= step:
        version = snapshot_version(history, nearest) if nearest else initial_version(bundle)
    while version and version.chain_state.step < step:
        version = next_version(spec, bundle, history, version, advance=advance)
    if version and step:
        check_state(history, step, version.state)
    return version
