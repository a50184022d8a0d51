"""A run's state: a float32 array whose rows are the last aggregate, the model and the optimizer's slots."""

from pathlib import Path

import numpy as np

from turncoat.kernels.parallel import parallel
from turncoat.spec.layout import Floats
from turncoat.spec.memory import fixed_rows, memory_of
from turncoat.spec.schema import Spec
from turncoat.system.floats import with_floats
from turncoat.training.optimizers import AdamW, Sgd, built_in_optimizer
from turncoat.training.own_optimizer import OwnOptimizer
from turncoat.training.stored import INITIAL_MODEL, INITIAL_STATE, Digests, read_array, read_description

AGGREGATE_ROW = 0
MODEL_ROW = 1
STATISTICS = "statistics"  # the section of the memory that has the model's running ones
BLOCK = 1 << 17  # values that pass through all of an update while they are in cache


def make_optimizer(spec: Spec) -> Sgd | AdamW | OwnOptimizer:
    """It checks the settings, and runs no plug-in."""
    return built_in_optimizer(spec) if spec.optimizer.file is None else OwnOptimizer(spec)


def state_rows(spec: Spec) -> int:
    return MODEL_ROW + 1 + make_optimizer(spec).slots


def initial_state(spec: Spec, bundle_folder: Path, digests: Digests | None = None) -> Floats:
    if spec.origin:
        return np.array(read_array(bundle_folder, INITIAL_STATE, digests))
    model = read_array(bundle_folder, INITIAL_MODEL, digests)
    state = np.zeros((state_rows(spec), len(model)), np.float32)
    state[MODEL_ROW] = model
    return state


@with_floats()
def advance_state(spec: Spec, step: int, before: Floats, after: Floats, bundle_folder: Path) -> None:
    """Apply the aggregate that `after` already holds, filling its other rows. `before` is only read."""
    _optimize(spec, step, fixed_rows(before), fixed_rows(after), bundle_folder)
    place_statistics(after)


def place_statistics(state: Floats) -> None:
    """Write them over whatever the optimizer has made of the model's padding."""
    if section := memory_of(state).get(STATISTICS):
        values = np.frombuffer(section, np.float32)
        state[MODEL_ROW, -len(values) :] = values


def optimizer_overflows(state: Floats, bundle_folder: Path) -> bool:
    """Whether a parameter's slot is not finite. AdamW then leaves it finite, and trains it no more."""
    unsound = (slot for slot in fixed_rows(state)[MODEL_ROW + 1 :] if not np.isfinite(slot).all())
    return any(  # the padding does not count
        not np.isfinite(slot[: sum(read_description(bundle_folder).sizes) or None]).all() for slot in unsound
    )


def _optimize(spec: Spec, step: int, before: Floats, after: Floats, bundle_folder: Path) -> None:
    optimizer = make_optimizer(spec)
    step += optimizer.updates_before
    if isinstance(optimizer, OwnOptimizer):
        sizes = read_description(bundle_folder).sizes
        optimizer.update(
            bundle_folder, sizes, step, after[AGGREGATE_ROW], before[MODEL_ROW:], after[MODEL_ROW:]
        )
        return
    coefficients = optimizer.coefficients(step)
    if not optimizer.in_blocks:
        optimizer.update(coefficients, after[AGGREGATE_ROW], before[MODEL_ROW:], after[MODEL_ROW:])
        return

    def update(first: int, end: int) -> None:
        with np.errstate(all="ignore"):  # divergence shows in the state
            for start in range(first * BLOCK, end * BLOCK, BLOCK):
                old, new = before[:, start : start + BLOCK], after[:, start : start + BLOCK]
                optimizer.update(coefficients, new[AGGREGATE_ROW], old[MODEL_ROW:], new[MODEL_ROW:])

    parallel(update, -(-before.shape[1] // BLOCK), before.size)
