"""Local training, as in FedAvg: a worker takes steps on a copy of the model, with a new optimizer.

Its gradient is (start − end) / (rate · length), where the length counts steps or epochs, and so is the same
for all. That is computed from the sum of the steps' directions, because subtracting two near models would
leave few digits. The optimizers are those of torch.optim, in correctly rounded float32 operations.
"""

import math
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from turncoat.kernels.combine import scale_and_add
from turncoat.spec.errors import SpecError
from turncoat.spec.layout import ALIGN, Floats
from turncoat.spec.schema import Spec, WorkerSpec

Gradient = tuple[Floats, float]  # padded, with the loss
Held = NDArray[np.int64] | None  # coordinates that training must not move

BETA1, BETA2, EPS = 0.9, 0.999, 1e-8


def vet_local_training(spec: Spec) -> None:
    table, usual = spec.worker, WorkerSpec()
    if table.local_epochs and table.local_steps > 1:
        raise SpecError("worker.local_epochs", "stands in place of worker.local_steps. Keep only one.")
    if table.local_optimizer == "adamw" and table.local_momentum:
        raise SpecError("worker.local_momentum", 'applies only to local_optimizer = "sgd".')
    if table.local_optimizer != "own":
        return
    if not table.file:
        raise SpecError("worker.local_optimizer", 'is "own", which needs a worker.file that defines train().')
    for key in ("local_rate", "local_momentum", "proximal"):
        if getattr(table, key) != getattr(usual, key):
            raise SpecError(
                f"worker.{key}", "would not reach train(). Leave it out, or give the setting another name."
            )
    for key, value in (("device", "cpu"), ("dtype", "float32")):
        if getattr(spec.compute, key) != value:
            raise SpecError(f"compute.{key}", f'accepts only "{value}" with a train() in worker.file.')


def descend(
    gradient_at: Callable[[Floats, int], Gradient],
    model: Floats,
    size: int,
    table: WorkerSpec,
    turns: int,
    held: Held = None,
) -> Gradient:
    """`gradient_at` is given a model and the number of its turn, from 0. The loss is the turns' mean."""
    turned = _Adam(size) if table.local_optimizer == "adamw" else _Momentum(table.local_momentum)
    start, local, total, loss = model, _aligned(len(model) * (turns > 1)), None, 0.0
    for turn in range(turns):
        direction, its_loss = gradient_at(model, turn)
        with np.errstate(all="ignore"):  # divergence shows in the input
            own = direction[:size]
            if table.proximal and turn:
                scale_and_add(table.proximal, model[:size] - start[:size], own, own)
            if held is not None:
                own[held] = 0
            turned.apply(own)
        if turn < turns - 1:
            model = scale_and_add(-(table.local_rate or 0.0), direction, model, local)
        total = direction if total is None else scale_and_add(1.0, direction, total, total)
        loss = loss + its_loss if turn else its_loss
    assert total is not None
    if (length := table.local_epochs or turns) > 1:
        total /= length
    return total, loss / turns


class _Momentum:
    def __init__(self, momentum: float) -> None:
        self._momentum = momentum
        self._velocity: Floats | None = None

    def apply(self, gradient: Floats) -> None:
        """Turn it into the direction of its step."""
        if self._velocity is not None:
            gradient[:] = scale_and_add(self._momentum, self._velocity, gradient, self._velocity)
        elif self._momentum:
            self._velocity = gradient.copy()


class _Adam:
    def __init__(self, size: int) -> None:
        self._mean, self._square = np.zeros((2, size), np.float32)
        self._faded = 1.0, 1.0

    def apply(self, gradient: Floats) -> None:
        self._faded = first, second = BETA1 * self._faded[0], BETA2 * self._faded[1]
        scale_and_add(BETA1, self._mean, (1 - BETA1) * gradient, self._mean)
        scale_and_add(BETA2, self._square, (1 - BETA2) * gradient * gradient, self._square)
        gradient[:] = self._mean / (1 - first) / (np.sqrt(self._square) / math.sqrt(1 - second) + EPS)


def _aligned(length: int) -> Floats:
    spare = np.empty(4 * length + ALIGN, np.uint8)
    return spare[-spare.ctypes.data % ALIGN :][: 4 * length].view(np.float32)
