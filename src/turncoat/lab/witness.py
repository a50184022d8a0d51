"""Tells whether a plug-in has written its worker's true input, which is no strike.

Computing the true input again would tell, at the price of a second gradient. So the plug-in's own calls are
watched first: most either compute the true input or the true gradient, and either one settles it.
"""

from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

from turncoat.defenses.pieces import Doubles
from turncoat.protocol.statements import hash_of
from turncoat.spec.layout import Bytes, Floats
from turncoat.worker.hooks import InputJob

if TYPE_CHECKING:
    from turncoat.training.task import Tamper

SAMPLED_VALUES = 1024
FLOAT_ROUNDING = 1e-5  # relative, and generous


class _Sample(NamedTuple):
    """Some values of a vector, each with the most by which rounding may have moved it."""

    values: Doubles
    error: Doubles

    def contradicts(self, other: "_Sample") -> bool:
        with np.errstate(all="ignore"):
            return bool((abs(self.values - other.values) > self.error + other.error).any())


class Witness:
    """Stands in for `job.task`."""

    def __init__(self, job: InputJob, decay: float) -> None:
        self._job, self._task, self._decay = job, job.task, decay
        self._stride = job.task.layout.padded // SAMPLED_VALUES | 1
        self._true_digest: bytes | None = None
        self._fresh: _Sample | None = None  # the true gradient's part in an input

    def __getattr__(self, name: str) -> Any:
        return getattr(self._task, name)

    def compute_input(
        self,
        model: Floats,
        step: int,
        worker: int,
        momentum: Bytes | None,
        out: Bytes,
        tamper: "Tamper | None" = None,
    ) -> float:
        loss = self._task.compute_input(model, step, worker, momentum, out, tamper)
        if self._is_asked(model, step, worker, tamper):
            if momentum is self._job.parent:
                self._true_digest = hash_of(out)
            else:
                self._fresh = self._fresh_part(out, momentum)
        return loss

    def gradient(
        self,
        model: Floats,
        step: int,
        worker: int,
        tamper: "Tamper | None" = None,
        momentum: Bytes | None = None,
    ) -> tuple[Floats, float]:
        gradient, loss = self._task.gradient(model, step, worker, tamper, momentum)
        if self._is_asked(model, step, worker, tamper):
            fresh = (1 - self._decay) * gradient[:: self._stride].astype(np.float64)
            self._fresh = _Sample(fresh, FLOAT_ROUNDING * abs(fresh))
        return gradient, loss

    def finds_truth(self) -> bool:
        """Whether `job.out` is what a referee would compute."""
        job = self._job
        if self._true_digest is not None:
            return hash_of(job.out) == self._true_digest
        if self._fresh is not None and self._fresh.contradicts(self._fresh_part(job.out, job.parent)):
            return False
        truth = np.empty_like(job.out)
        self._task.compute_input(job.model, job.step, job.worker, job.parent, truth)
        return hash_of(job.out) == hash_of(truth)

    def _is_asked(self, model: Floats, step: int, worker: int, tamper: object) -> bool:
        job = self._job
        return model is job.model and (step, worker, tamper) == (job.step, job.worker, None)

    def _sample(self, data: Bytes | None, factor: float = 1.0) -> _Sample:
        layout = self._task.layout
        slices, offsets = np.divmod(np.arange(0, layout.padded, self._stride), layout.width)
        if data is None:
            return _Sample(np.zeros(len(slices)), np.zeros(len(slices)))
        scales = factor * layout.scales(data)[slices].astype(np.float64)
        with np.errstate(all="ignore"):
            return _Sample(
                layout.pieces(data)[slices, offsets] * scales, scales * (layout.encoding == "int8")
            )

    def _fresh_part(self, data: Bytes, momentum: Bytes | None) -> _Sample:
        """What an input would owe to the gradient if it were built on this momentum."""
        sent, kept = self._sample(data), self._sample(momentum, self._decay).values
        with np.errstate(all="ignore"):
            rounding = FLOAT_ROUNDING * (abs(sent.values) + abs(kept)) + np.finfo(np.float32).tiny
            return _Sample(sent.values - kept, 2 * sent.error + rounding)
