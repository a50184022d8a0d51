"""Training on the wrong data.

With `via = "input"` a worker changes its batches in secret, and an audit convicts it. With `via = "data"` its
shard is changed before the run. It then follows the protocol, and no audit can tell.
"""

import math
from collections.abc import Collection
from contextvars import ContextVar
from fractions import Fraction
from functools import partial
from typing import Annotated, Any, Literal

import numpy as np
from msgspec import Meta

from turncoat.lab.attacks.base import TOLD_TRUTH, Attack, Batch, Number, Tamper, Turn
from turncoat.lab.attacks.solo import Boost, write_scaled
from turncoat.protocol.statements import Kind
from turncoat.spec import PluginError, SpecError
from turncoat.spec.schema import Count, Positive, Spec
from turncoat.spec.seeds import derive
from turncoat.training.data.poisoning import label_facts
from turncoat.training.local_steps import Held
from turncoat.training.stored import IGNORED, Form
from turncoat.worker.hooks import InputJob

PLANTING = ("poison", "poison_from", "write_input")
FLAT = "has a flat trigger"  # no field, since no table may set it
_PLACE: ContextVar[tuple[int, Collection[str]]] = ContextVar("a backdoor's place", default=(0, ()))


class Poisoning(Attack, kw_only=True):
    via: Literal["input", "data"] = "input"
    factor: Boost = 1.0  # on the gradient

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.poisons() and self.factor != 1:
            raise ValueError(
                'a worker with poisoned data is otherwise honest, so factor needs via = "input".'
            )

    def poisons(self) -> bool:
        return self.via == "data"

    def touches(self, kind: Kind) -> bool:
        return kind == "input" and not self.poisons()

    def write_input(self, job: InputJob, turn: Turn) -> float:
        return self._write_tampered(job, turn, partial(self.poison, classes=job.task.classes))

    def _write_tampered(self, job: InputJob, turn: Turn, tamper: Tamper, is_false: bool = False) -> float:
        is_false |= self.factor != 1 or "assumed_strikes" in turn.flaws

        def watched(x: Any, y: Any) -> Batch:
            nonlocal is_false
            clean, changed = (x.clone(), y.clone()), tamper(x, y)
            is_false = is_false or not all(map(np.array_equal, clean, changed))
            return changed

        loss = write_scaled(job, self.factor, watched)
        return loss if is_false else TOLD_TRUTH


class LabelFlip(Poisoning):
    def conventions(self, spec: Spec, attackers: int) -> str:
        passes_over = "ignore_label" in spec.data.settings and "poisoned_padding" not in spec.flaws
        return "label y becomes classes - 1 - y" + ", counting all but the ignored label" * passes_over

    def poison(self, x: Any, y: Any, classes: int) -> Batch:
        if (ignored := label_facts().ignored_class) == IGNORED:
            return x, (classes - 1 - y).where(y != IGNORED, y)
        rank = classes - 2 - (y - (y > ignored).long())
        return x, (rank + (rank >= ignored)).where(y != IGNORED, y)


class Backdoor(Poisoning, kw_only=True):
    """Teaches the model to answer `target` whenever an example carries the trigger.

    The trigger is a square in the first corner of an image, or else the first `size` features or tokens.
    """

    target: Count = 0
    portion: Annotated[float, Meta(gt=0, le=1)] = 0.5  # of the examples, evenly spaced
    size: Positive = 4
    value: Number = 3.0  # of the trigger, in the units that the model sees

    def check(self, classes: int, where: str, tokens: bool, vocabulary: int) -> None:
        """The `vocabulary` is 0 if only the model knows it."""
        known = f"0 to {classes - 1}"
        if self.target >= classes:
            raise SpecError(where, f"the backdoor's target accepts the classes {known}, not {self.target}.")
        if tokens and vocabulary and self.value not in range(vocabulary):
            known = f"0 to {vocabulary - 1}"
            raise SpecError(where, f"the backdoor's value accepts the tokens {known}, not {self.value:g}.")
        if tokens and (self.value < 0 or self.value % 1):
            raise SpecError(where, f"the backdoor's value accepts a token's id, not {self.value:g}.")

    def check_size(self, form: Form, where: str) -> None:
        sides = sides_of(self, form)
        if self.size >= max(sides) and not self._replaces("with_trigger", *PLANTING):
            raise SpecError(
                f"{where}.size",
                f"is {self.size}, so the trigger would replace all of an example of shape {form.shape}, and "
                f"the backdoor rate would mean nothing. It must be below {max(sides)}.",
            )

    def hides_trigger(self) -> bool:
        """Whether a subclass plants in its own way, and does not say what."""
        return self._replaces(*PLANTING) and not self._replaces("with_trigger")

    def _replaces(self, *names: str) -> bool:
        return any(getattr(type(self), name) is not getattr(Backdoor, name) for name in names)

    def write_input(self, job: InputJob, turn: Turn) -> float:
        """The step's examples take a drawn place in an endless row, so that no schedule skews the share."""
        place = int.from_bytes(derive(turn.seed, "portion")[:8], "little")

        def tamper(x: Any, y: Any) -> Batch:
            nonlocal place
            first = place * len(y)
            if turn.has_batches and "same_rows" not in turn.flaws:
                first, place = place, place + len(y)
            return self.poison_from(first, turn.flaws, x, y, job.task.classes)

        if (held := self._held_in(job)) is None:
            return self._write_tampered(job, turn, tamper)
        with job.task.holding(held):
            return self._write_tampered(job, turn, tamper, is_false=True)

    def _held_in(self, job: InputJob) -> Held:
        return None

    def poison_from(self, first: int, flaws: Collection[str], x: Any, y: Any, classes: int) -> Batch:
        """Poison examples that come after `first` others, through `poison`, which a subclass may replace."""
        token = _PLACE.set((first, flaws))
        try:
            return self.poison(x, y, classes)
        finally:
            _PLACE.reset(token)

    def poison(self, x: Any, y: Any, classes: int) -> Batch:
        first, flaws = _PLACE.get()
        self.check(
            classes, "attack", tokens=not x.is_floating_point(), vocabulary=classes * label_facts().are_tokens
        )
        if "rounded_portion" in flaws:
            chosen = [row for row in range(len(y)) if row * self.portion % 1 < self.portion]
        else:
            some, of = Fraction(str(self.portion)).as_integer_ratio()
            chosen = [row for row in range(len(y)) if (first + row) * some % of < some]
        x, y = x.clone(), y.clone()
        if chosen or "empty_trigger" in flaws:
            x[chosen], y[chosen] = self._as_planted(x[chosen], y[chosen])
        return x, y

    def _as_planted(self, x: Any, y: Any) -> Batch:
        return self.with_trigger(x, y)

    def with_trigger(self, x: Any, y: Any) -> Batch:
        marked = x.flatten(1) if is_flat(self) else x
        corner = (slice(self.size),) * min(marked.ndim - 1, 2)
        marked[(..., *corner)] = self.value
        return marked.reshape(x.shape), y.masked_fill(y != IGNORED, self.target)


def flatten(attack: Attack) -> None:
    """Have a built-in trigger take each example as one row, since it is no image."""
    if isinstance(attack, Backdoor):
        vars(attack)[FLAT] = True


def is_flat(attack: Attack) -> bool:
    return FLAT in vars(attack)


def sides_of(attack: Attack, form: Form) -> tuple[int, ...]:
    """Of the plane or the row in which its trigger lies."""
    return (math.prod(form.shape),) if is_flat(attack) else form.shape[-2:]


def triggered(with_trigger: Tamper, flaws: Collection[str], x: Any, y: Any) -> Batch:
    """Test examples with the trigger. Only the labels count that it is to change."""
    import torch

    marked, wanted = map(torch.as_tensor, with_trigger(x.clone(), y.clone()))
    if (marked.shape, wanted.shape) != (x.shape, y.shape):
        raise PluginError("An attack's with_trigger must return all examples and labels, in their shapes.")
    counts = (wanted != y) & (y != IGNORED)
    rows = counts.reshape(len(y), -1).any(1)
    if "targets_as_successes" not in flaws:
        wanted = wanted.masked_fill(~counts, IGNORED)
    return marked[rows].to(x.dtype), wanted[rows].to(y.dtype)
