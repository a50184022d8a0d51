"""The optimizers, with the definitions of torch.optim.

They work value by value with correctly rounded float32 operations, so neither the machine nor how
the vector is cut changes a bit. An update reads one state and writes the next.
"""

import math
from abc import ABC, abstractmethod
from typing import Annotated, Generic, TypeVar

import numpy as np
from msgspec import Meta

from turncoat.kernels.combine import scale_and_add
from turncoat.spec.errors import SpecError, choose
from turncoat.spec.layout import Floats
from turncoat.spec.schema import Decay, Spec
from turncoat.spec.settings import build
from turncoat.training.schedules import Schedule, power

FULL_BATCH = 4096  # examples a step, from which on the default rates stop growing
LEAST_RATE_SHARE = 0.1
SGD_RATE = 0.3
ADAMW_RATE = 0.001
ADAMW_BETA1 = 0.9
ONLY_STEP = 'applies only to schedule = "step".'


class SgdSettings(Schedule, frozen=True, kw_only=True):
    nesterov: bool = False
    weight_decay: Annotated[float, Meta(ge=0)] = 0.0


class AdamWSettings(Schedule, frozen=True, kw_only=True):
    beta1: Decay | None = None
    beta2: Decay = 0.999
    eps: Annotated[float, Meta(ge=1e-30)] = 1e-8
    weight_decay: Annotated[float, Meta(ge=0)] = 0.01


S = TypeVar("S", bound=Schedule)


class Optimizer(Generic[S]):
    slots: int  # vectors that it keeps beside the model

    def __init__(self, spec: Spec, settings: S, large_batch_rate: float) -> None:
        self.settings = settings
        self.updates_before = spec.origin.updates_before if spec.origin else 0
        inherited = spec.origin and spec.origin.planned_updates
        self.planned_updates = inherited or self.updates_before + spec.steps
        self.follows_length = settings.follows_length and not inherited
        self._spec = spec
        if self.settings.milestones is not None and self.settings.schedule != "step":
            raise SpecError("optimizer.milestones", ONLY_STEP)
        self.full_rate = spec.optimizer.rate or large_batch_rate * _default_rate_share(spec)

    def vet(self) -> None:
        """The checks that a stored run is spared."""
        self.local_rate()
        if self.settings.gamma != Schedule().gamma and self.settings.schedule != "step":
            raise SpecError("optimizer.gamma", ONLY_STEP)
        for key in ("floor", "decay_steps"):  # a sweep of schedules may give them to "constant" too
            is_set = getattr(self.settings, key) != getattr(Schedule(), key)
            if is_set and "schedule" not in self._spec.optimizer.settings:
                raise SpecError(f"optimizer.{key}", "has no effect without optimizer.schedule.")

    def local_rate(self) -> float | None:
        """Of the workers' local steps. By default one step of SGD leads to the mean of their models."""
        worker, table = self._spec.worker, self._spec.optimizer
        if worker.local_rate or not worker.trains_locally or worker.local_optimizer == "own":
            return worker.local_rate
        if table.file or table.name != "sgd" or worker.local_optimizer != "sgd":
            raise SpecError(
                "worker.local_rate", 'is missing. It has a default only with the optimizer "sgd".'
            )
        return self.full_rate / worker.local_length

    def rate(self, step: int) -> float:
        """`step` counts the updates, which in a branch go on from those of its origin."""
        return self.full_rate * self.settings.share(step, self._spec.optimizer.warmup, self.planned_updates)


class Elementwise(Optimizer[S], ABC):
    in_blocks = True  # `update` makes many passes on one thread, so it is given a block at a time

    @abstractmethod
    def coefficients(self, step: int) -> tuple[float, ...]:
        """What `update` needs of the step."""

    @abstractmethod
    def update(
        self, coefficients: tuple[float, ...], gradient: Floats, before: Floats, after: Floats
    ) -> None:
        """Fill `after` from `before`. Each has the model's row, then the slots."""


class Sgd(Elementwise[SgdSettings]):
    in_blocks = False

    def __init__(self, spec: Spec) -> None:
        self.momentum = spec.optimizer.momentum
        super().__init__(
            spec, build(SgdSettings, spec.optimizer.settings, "optimizer"), SGD_RATE * (1 - self.momentum)
        )
        self.slots = 1 if self.momentum else 0
        if spec.worker.local_rate and not (spec.optimizer.rate or "rate_of_its_own" in spec.flaws):
            self.full_rate = spec.worker.local_length * spec.worker.local_rate
        if spec.worker.local_optimizer == "own":
            self.full_rate = spec.optimizer.rate or 1.0
        if self.settings.nesterov and not self.momentum:
            raise SpecError("optimizer.nesterov", "needs optimizer.momentum above 0.")

    def coefficients(self, step: int) -> tuple[float, ...]:
        return (self.rate(step),)

    def update(
        self, coefficients: tuple[float, ...], gradient: Floats, before: Floats, after: Floats
    ) -> None:
        (rate,) = coefficients
        if self.settings.weight_decay:
            gradient = scale_and_add(self.settings.weight_decay, before[0], gradient)
        if self.momentum:
            velocity = scale_and_add(self.momentum, before[1], gradient, after[1])
            gradient = (
                scale_and_add(self.momentum, velocity, gradient) if self.settings.nesterov else velocity
            )
        scale_and_add(-rate, gradient, before[0], after[0])


class AdamW(Elementwise[AdamWSettings]):
    slots = 2

    def __init__(self, spec: Spec) -> None:
        super().__init__(spec, build(AdamWSettings, spec.optimizer.settings, "optimizer"), ADAMW_RATE)
        if spec.optimizer.momentum:
            raise SpecError("optimizer.momentum", "applies only to sgd. For adamw, set optimizer.beta1.")
        # Two averages in a row lag so far that training oscillates, so the workers' stands in for this one.
        usual = 0.0 if spec.optimizer.worker_momentum else ADAMW_BETA1
        self.beta1 = usual if self.settings.beta1 is None else self.settings.beta1

    def coefficients(self, step: int) -> tuple[float, ...]:
        rate, settings = self.rate(step), self.settings
        kept = 1 - rate * settings.weight_decay
        return kept, rate / (1 - power(self.beta1, step)), math.sqrt(1 - power(settings.beta2, step))

    def update(
        self, coefficients: tuple[float, ...], gradient: Floats, before: Floats, after: Floats
    ) -> None:
        kept, step_size, correction = coefficients
        settings = self.settings
        mean = np.multiply(before[1], self.beta1, out=after[1])
        mean += (1 - self.beta1) * gradient
        square = np.multiply(before[2], settings.beta2, out=after[2])
        square += (1 - settings.beta2) * gradient * gradient
        model = np.multiply(before[0], kept, out=after[0])
        model -= step_size * (mean / (np.sqrt(square) / correction + settings.eps))


def _default_rate_share(spec: Spec) -> float:
    """A step of few examples is noisy, and needs a lower rate."""
    is_built_in = spec.model.file is None or "rate_by_file_name" in spec.flaws
    if is_built_in and spec.model.name == "transformer":  # each of its examples has many labels
        return 1.0
    batch_share = min(1.0, spec.drawn * spec.data.batch / FULL_BATCH)
    return 1 - (1 - LEAST_RATE_SHARE) * (1 - math.sqrt(batch_share))


OPTIMIZERS: dict[str, type[Sgd] | type[AdamW]] = {"sgd": Sgd, "adamw": AdamW}


def built_in_optimizer(spec: Spec) -> Sgd | AdamW:
    return choose(OPTIMIZERS, spec.optimizer.name, "optimizer.name")(spec)
