"""Keeps the running statistics from an attack plug-in's `write_input`, which deals in parameters alone.

It is shown a model whose padding is zero, and the statistics are put back for each pass that it asks for.
What it sends has no padding either, and reports only what such a pass through the step's model has measured.
"""

from dataclasses import replace
from typing import TYPE_CHECKING, Any, cast

import numpy as np

from turncoat.lab.attacks.encoded import clear_padding
from turncoat.spec.layout import Bytes, Floats
from turncoat.worker.hooks import InputJob

if TYPE_CHECKING:
    from turncoat.training.task import Tamper


class Screen:
    """Stands in for `job.task`."""

    def __init__(self, job: InputJob) -> None:
        self._job, self._task, self._shown = job, job.task, job.model
        if job.task.layout.statistics:
            self._shown = job.model.copy()
            self._shown[job.task.layout.size :] = 0
            self._shown.flags.writeable = False
        self._measured: set[bytes] = set()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._task, name)

    def job(self) -> InputJob:
        """As the plug-in may see it."""
        state = None if self._task.layout.statistics else self._job.state
        return replace(self._job, task=cast(Any, self), model=self._shown, state=state)

    def compute_input(
        self,
        model: Floats,
        step: int,
        worker: int,
        momentum: Bytes | None,
        out: Bytes,
        tamper: "Tamper | None" = None,
    ) -> float:
        layout = self._task.layout
        loss = self._task.compute_input(whole := self._whole(model), step, worker, momentum, out, tamper)
        if whole is self._job.model:
            self._measured.add(layout.report(out).tobytes())
        return loss

    def gradient(self, model: Floats, *arguments: Any) -> tuple[Floats, float]:
        return self._task.gradient(self._whole(model), *arguments)

    def clean(self, out: Bytes) -> None:
        layout = self._task.layout
        clear_padding(layout, range(layout.slices), layout.pieces(out))
        if layout.report(out).tobytes() not in self._measured:
            layout.report(out)[:] = 0

    def _whole(self, model: Floats) -> Floats:
        true, layout = self._job.model, self._task.layout
        if not layout.statistics:
            return model
        if model is self._shown or model[: layout.size].tobytes() == true[: layout.size].tobytes():
            return true
        return np.concatenate([model[: layout.size], true[layout.size :]])
