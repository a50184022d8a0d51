"""False inputs that a worker makes alone, without seeing any other."""

from typing import Annotated, Literal

import numpy as np
from msgspec import Meta

from turncoat.lab.attacks.base import NO_LOSS, Attack, Number, Size, Tamper, Turn
from turncoat.lab.attacks.encoded import clear, rescale, write_slices
from turncoat.lab.attacks.noise import normal
from turncoat.spec.layout import Floats
from turncoat.spec.schema import Spec
from turncoat.spec.seeds import derive
from turncoat.worker.hooks import InputJob

Boost = Annotated[float, Meta(ge=1e-6, le=1e30)]

LEAST_FACTOR = float(np.finfo(np.float32).tiny)


def write_scaled(job: InputJob, factor: float, tamper: Tamper | None = None) -> float:
    """Write the input that the worker's gradient times `factor` would give.

    An input is linear in the momentum and the gradient. So the momentum is divided by the factor and the
    result multiplied by it, and the gradient takes the same fast path as an honest one.
    """
    if in_the_worker := getattr(job, "write_scaled", None):  # for a plug-in, which has its own process
        return float(in_the_worker(factor, tamper))
    layout, momentum = job.task.layout, job.parent
    if momentum is not None and abs(factor) < LEAST_FACTOR:
        return _write_faint(job, factor, tamper)
    if momentum is not None and factor != 1:
        momentum = momentum.copy()
        rescale(layout, momentum, 1 / factor)
    loss = job.task.compute_input(job.model, job.step, job.worker, momentum, job.out, tamper)
    if factor != 1:
        rescale(layout, job.out, factor)
    return loss


def _write_faint(job: InputJob, factor: float, tamper: Tamper | None) -> float:
    """For a factor that the momentum cannot be divided by."""
    gradient, loss = job.task.gradient(job.model, job.step, job.worker, tamper)
    job.task.encode(np.float32(factor) * gradient, job.step, job.worker, job.parent, job.out)
    return loss


class SignFlip(Attack, kw_only=True):
    factor: Boost = 1.0

    def conventions(self, spec: Spec, attackers: int) -> str:
        return f"the attacker's own gradient times -{self.factor:g}, before worker momentum"

    def write_input(self, job: InputJob, turn: Turn) -> float:
        return write_scaled(job, -self.factor)


class Gaussian(Attack, kw_only=True):
    mean: Number = 0.0
    sigma: Size = 1.0

    def write_input(self, job: InputJob, turn: Turn) -> float:
        def draw(slices: range) -> Floats:
            shape = (len(slices), job.task.layout.width)
            return normal(derive(turn.seed, slices.start), shape, self.mean, self.sigma)

        write_slices(job, turn.seed, draw)
        return NO_LOSS


class NotFinite(Attack, kw_only=True):
    value: Literal["nan", "infinity"] = "nan"

    def write_input(self, job: InputJob, turn: Turn) -> float:
        layout = job.task.layout
        clear(layout, job.out)
        if layout.encoding == "float32":
            layout.pieces(job.out)[:] = float(self.value)
        else:
            layout.pieces(job.out)[:] = 1
            layout.scales(job.out)[:] = float(self.value)
        return NO_LOSS


class Rush(Attack):
    """Computes nothing and answers at once, so that two thirds are in sooner and the deadline is shorter."""

    def write_input(self, job: InputJob, turn: Turn) -> float:
        if job.parent is None:
            clear(job.task.layout, job.out)
        else:
            np.copyto(job.out, job.parent)
            if "loose_statistics" not in turn.flaws:
                job.task.layout.report(job.out)[:] = 0
        return NO_LOSS
