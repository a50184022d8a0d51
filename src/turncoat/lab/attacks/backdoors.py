"""Backdoors that are made for federated learning."""

from typing import Annotated, Any

import numpy as np
from msgspec import Meta
from msgspec.structs import replace

from turncoat.lab.attacks.base import Batch
from turncoat.lab.attacks.poison import Backdoor, is_flat, sides_of
from turncoat.spec import SpecError
from turncoat.spec.schema import Count, Spec
from turncoat.training.local_steps import Held
from turncoat.training.stored import IGNORED, Form
from turncoat.worker.hooks import InputJob

PARTS = 4


class Dba(Backdoor, kw_only=True):
    """The distributed backdoor (Xie et al., 2020). Each worker plants a part, and the whole is scored.

    A part is a bar of `size` values. In an image they lie two by two, and else in a row.
    """

    gap: Count = 2
    parts: Annotated[list[Annotated[int, Meta(ge=0, lt=PARTS)]], Meta(min_length=1)] | None = None

    def dealt(self, rank: int, members: int) -> "Dba":
        """As one worker runs it. Fewer workers than parts take several each."""
        parts = sorted(set(self.parts or range(PARTS)))
        return self._with_parts(parts[rank % len(parts) :: members])

    def _with_parts(self, parts: list[int] | None) -> "Dba":
        vars(other := replace(self, parts=parts)).update(vars(self))
        return other

    def check_size(self, form: Form, where: str) -> None:
        sides = sides_of(self, form)
        bars = 2 if len(sides) > 1 else PARTS
        needed = [self.gap + 2, bars * (self.size + self.gap) - self.gap][-len(sides) :]
        if any(one > other for one, other in zip(needed, sides, strict=True)):
            raise SpecError(
                f"{where}.size",
                f"is {self.size} with a gap of {self.gap}, so the trigger has the shape {tuple(needed)}, "
                f"and an example {form.shape}. Lower size or gap.",
            )

    def with_trigger(self, x: Any, y: Any) -> Batch:
        return self._with_parts(None)._as_planted(x, y)

    def _as_planted(self, x: Any, y: Any) -> Batch:
        shape, x = x.shape, x.flatten(1) if is_flat(self) else x
        for part in self.parts or range(PARTS):
            row, bar = divmod(part, 2 if x.ndim > 2 else PARTS)
            first, rows = bar * (self.size + self.gap), [row * (1 + self.gap)] * (x.ndim > 2)
            x[(..., *rows, slice(first, first + self.size))] = self.value
        return x.reshape(shape), y.masked_fill(y != IGNORED, self.target)


class Neurotoxin(Backdoor, kw_only=True):
    """A backdoor that keeps off the coordinates that training moves most (Zhang et al., 2022)."""

    top: Annotated[float, Meta(ge=0, lt=1)] = 0.05  # their share

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.poisons():
            raise ValueError('neurotoxin changes how its workers train, so it needs via = "input".')

    def conventions(self, spec: Spec, attackers: int) -> str:
        return f"no local step moves the last aggregate's largest {100 * self.top:g}% of coordinates"

    def _held_in(self, job: InputJob) -> Held:
        assert job.state is not None
        sizes = abs(job.state[0, : job.task.layout.size])
        last_free = len(sizes) - 1 - int(self.top * len(sizes))
        held = np.flatnonzero(sizes > np.partition(sizes, last_free)[last_free])
        return held if len(held) else None
