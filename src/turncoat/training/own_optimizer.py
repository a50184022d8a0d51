"""A researcher's own optimizer: a NumPy function of whole vectors, whose memory is rows of the state.

The spec says how many rows, so that a run's size is known without running anybody's code.
"""

import inspect
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Annotated, Any

import numpy as np
from msgspec import Meta

from turncoat.spec.errors import PluginError, SpecError
from turncoat.spec.layout import Floats
from turncoat.spec.schema import MAX_SLOTS, Spec
from turncoat.spec.seeds import data_seed, generator
from turncoat.spec.settings import build
from turncoat.training.optimizers import SGD_RATE, Optimizer
from turncoat.training.plugins import keywords_for
from turncoat.training.repeating import Function, PluginCall
from turncoat.training.schedules import Schedule

TRIED_STEPS = 3


class OwnSettings(Schedule, frozen=True, kw_only=True):
    slots: Annotated[int, Meta(ge=0, le=MAX_SLOTS)] = 0


def keys_of_schedule(settings: Mapping[str, Any]) -> tuple[str, ...]:
    """Those that the table's schedule reads. Any other may be the plug-in's."""
    match str(settings.get("schedule", "constant")).lower():
        case "constant":
            return ("schedule",)
        case "inverse_sqrt":
            return "schedule", "floor"
        case "step":
            return Schedule.__struct_fields__
    return "schedule", "floor", "decay_steps"


class OwnOptimizer(Optimizer[OwnSettings]):
    def __init__(self, spec: Spec) -> None:
        self._own = dict(spec.optimizer.settings)
        keys = ("slots", *keys_of_schedule(self._own))
        if "lost_optimizer_settings" in spec.flaws:
            keys = OwnSettings.__struct_fields__
        ours = {key: self._own.pop(key) for key in keys if key in self._own}
        super().__init__(spec, build(OwnSettings, ours, "optimizer"), SGD_RATE)
        self.slots = self.settings.slots
        if momentum := spec.optimizer.momentum:
            self._own["momentum"] = momentum

    def update(
        self, base: Path, sizes: Sequence[int], step: int, gradient: Floats, before: Floats, after: Floats
    ) -> None:
        """Fill `after` from `before`. Each has the model's row, then the slots."""
        path, size = base / str(self._spec.optimizer.file), sum(sizes)
        advice = "Keep all that it remembers in `slots`, and make any random generator inside the call."
        own = Function(path, "update", "The optimizer", advice)
        given = self._given(own.signature.parameters)
        keywords = keywords_for(own.signature, path, "update", "optimizer", given, 4, step=step, sizes=sizes)

        def updated(call: PluginCall) -> Floats:
            rows, its = call.lend(before.shape, np.float32), call.lend((size,), np.float32)
            rows[:], its[:] = before, gradient[:size]
            if not call(_update, rows, its, self.rate(step), keywords):
                raise PluginError(f"update() in {path.name} must return {size:,} values, or None.")
            return rows.copy()

        seed = 0 if "unseeded_optimizer" in self._spec.flaws else data_seed(self._spec.seed)
        after[:] = own.call(updated, step, seed, twice=True)

    def _given(self, parameters: Mapping[str, inspect.Parameter]) -> dict[str, Any]:
        """Its settings, less those that it lacks and that are true of it all the same."""
        if any(each.kind == each.VAR_KEYWORD for each in parameters.values()):
            return self._own
        idle = {"floor", "decay_steps"} | (set() if self._spec.optimizer.momentum else {"momentum"})
        return {key: value for key, value in self._own.items() if key in parameters or key not in idle}


def _update(
    function: Callable[..., Any], rows: Floats, gradient: Floats, rate: float, own: dict[str, Any]
) -> bool:
    """In the plug-in's process. Returns whether its result has the right shape."""
    size = len(gradient)
    with np.errstate(all="ignore"):  # divergence shows in the state
        model = function(rows[0, :size], gradient, rows[1:, :size], rate, **own)
        if is_whole := np.shape(model) == (size,):
            rows[0, :size] = model
    return is_whole or model is None


def vet_optimizer(spec: Spec, base: Path, model: Floats, sizes: Sequence[int]) -> None:
    """Try a plug-in on a few made-up gradients."""
    if spec.optimizer.file is None:
        return
    optimizer = OwnOptimizer(spec)
    gradient = generator(0, "trial").normal(0, 0.01, len(model)).astype(np.float32)

    state = np.zeros((1 + optimizer.slots, len(model)), np.float32)
    state[0] = model
    for step in range(1, TRIED_STEPS + 1):
        optimizer.update(base, sizes, step, gradient, state, state)
    if np.array_equal(state[0], model):
        raise SpecError("optimizer.file", "update() must return the new model, or change it in place.")
