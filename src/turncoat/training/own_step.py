"""What an honest worker does to its gradient before momentum: it clips, adds noise, and calls a plug-in.

A plug-in remembers nothing but its slots. Those lie in the input's extras, so the next step has them from
the momentum, and they are committed, audited and got back after a crash exactly as momentum is.
"""

import inspect
import math
from collections.abc import Sequence
from functools import partial
from pathlib import Path

import numpy as np

from turncoat.kernels.combine import scale_and_add
from turncoat.spec.errors import PluginError, SpecError, Wavers
from turncoat.spec.layout import Floats
from turncoat.spec.plugins import load_plugin, plugin_errors, running
from turncoat.spec.schema import WorkerSpec
from turncoat.spec.seeds import derive, generator
from turncoat.training.plugins import keywords_for
from turncoat.training.randomness import seed_globals, seeded

BLOCK = 1 << 16  # values that are taken at once
TRIED_STEPS = 3


class OwnStep:
    def __init__(
        self,
        table: WorkerSpec,
        base: Path,
        sizes: Sequence[int],
        seed: bytes,
        sends_from: int = 0,
        top_seed: bytes | int = 0,
    ) -> None:
        """A plug-in that is new in a branch counts its steps after `sends_from`."""
        self._table, self._seed, self._sends_from = table, seed, sends_from
        self._sends = bool(table.file) and table.function == "send"
        if self._sends:
            self._path = path = base / str(table.file)
            with seeded(derive(top_seed, "worker")), plugin_errors():
                self._send = load_plugin(path, "send")
                told = inspect.signature(self._send), path, "send", "worker", table.settings
            self._keywords = partial(keywords_for, *told, 2, sizes=tuple(sizes))

    def apply(self, gradient: Floats, model: Floats, step: int, worker: int, slots: Floats) -> Floats:
        """Change the unpadded `gradient` in place, and return the next slots."""
        table, seed = self._table, derive(self._seed, "own step", step, worker)
        blocks = np.split(gradient, range(BLOCK, len(gradient), BLOCK))
        length = math.sqrt(math.fsum(np.square(block, dtype=np.float64).sum() for block in blocks))
        if not math.isfinite(length):  # divergence must show
            return slots
        if table.clip and length > table.clip:
            gradient *= np.float32(table.clip / length)
        if table.noise:
            random = generator(seed, "noise")
            for block in blocks:
                scale_and_add(table.noise, random.standard_normal(len(block), np.float32), block, block)
        if not self._sends:
            return slots
        (model := model[: len(gradient)]).flags.writeable = False
        step -= self._sends_from
        first, second = (
            self._call(gradient, slots, seed, model=model, step=step, worker=worker) for _ in "12"
        )
        if not all(
            np.array_equal(a.view(np.uint32), b.view(np.uint32)) for a, b in zip(first, second, strict=True)
        ):
            raise Wavers(
                f"The worker's step does not repeat itself: {self._path.name} has two results for step "
                f"{step}. Keep all that it remembers in `slots`, and draw only from the global generators."
            )
        gradient[:], slots = first
        return slots

    def _call(self, gradient: Floats, slots: Floats, seed: bytes, **offered: object) -> tuple[Floats, Floats]:
        gradient, slots, keywords = gradient.copy(), slots.copy(), self._keywords(**offered)
        seed_globals(seed)
        with running(), np.errstate(all="ignore"):  # divergence shows in the input
            sent = self._send(gradient, slots, **keywords)
            if sent is not None:
                if np.shape(sent) != gradient.shape:
                    raise PluginError(
                        f"send() in {self._path.name} must return {len(gradient):,} values, or None."
                    )
                gradient[:] = sent
        return gradient, slots


def vet_own_step(table: WorkerSpec, base: Path, model: Floats, sizes: Sequence[int]) -> None:
    """Try a plug-in on a few made-up gradients."""
    own, slots = OwnStep(table, base, sizes, b""), np.zeros((table.slots, len(model)), np.float32)
    for step in range(1, TRIED_STEPS + 1):
        gradient = generator(step, "trial").normal(0, 0.01, len(model)).astype(np.float32)
        try:
            slots = own.apply(gradient, model, step, 0, slots)
        except PluginError as error:
            cause = error.__cause__  # NumPy tells which index only in words
            if table.slots or not (isinstance(cause, IndexError) and "axis 0 with size 0" in str(cause)):
                raise
            raise SpecError(
                "worker.slots", "is 0, and send() uses a slot. Set it to their number."
            ) from error
