"""What a defense may know of a step besides its inputs. None of it tells who attacks."""

from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np

from turncoat.defenses.rounding import EXACT, Rounding
from turncoat.spec.layout import Bytes, Floats
from turncoat.spec.memory import Buffer, Memory, memory_of
from turncoat.training.state import MODEL_ROW

if TYPE_CHECKING:
    from turncoat.training.task import Task


def _no_root() -> Floats:
    raise ValueError("this defense needs the gradient on the root set, and was given none")


@dataclass(frozen=True)
class Context:
    """An owner is told every decision on whole vectors, so it needs the step alone."""

    step: int = 1
    memory: Memory = field(default_factory=dict)  # as the step before left it
    root: Callable[[], Floats] = _no_root  # the padded gradient on the root set
    rounding: Rounding = EXACT  # of weighted sums. `combine` sets it
    flaws: Collection[str] = ()  # the spec's. `combine` sets them
    seed: bytes | int = 0  # for what a plug-in draws. `combine` sets it
    has_true_slices: bool = True  # not so an attack's tries, whose numbers depend on the host

    @property
    def fine_pairs(self) -> bool:
        """Whether distances between inputs that lie far apart get all their digits."""
        return "rough_far_pairs" not in self.flaws


class Contexts:
    """Makes each step's context from the state before it, for any thread."""

    def __init__(self, root_size: int, bundle: Path, task: "Task | None" = None) -> None:
        """With a root set and no `task` this loads PyTorch, which takes seconds."""
        if root_size and task is None:
            from turncoat.training.task import Task

            task = Task(bundle, in_memory=True)
        self._root_size, self._task = root_size, task

    def at(self, step: int, before: Floats) -> Context:
        @cache
        def root() -> Floats:
            assert self._task is not None
            gradient = self._task.root_gradient(before[MODEL_ROW], step, self._root_size)
            # That of a model which has diverged gives no direction.
            return gradient if np.isfinite(gradient).all() else np.zeros_like(gradient)

        return Context(step, memory_of(before), root)


def with_section(answer: np.ndarray, section: bytes) -> Bytes:
    """A decision and its owner's new section of the memory, as one array for a link to carry."""
    return np.concatenate([answer.reshape(-1).view(np.uint8), np.frombuffer(section, np.uint8)])


def split_section(decision: Bytes, count: int, dtype: type[np.generic]) -> tuple[np.ndarray, Buffer]:
    """Views of the `count` values and the section that `with_section` joined."""
    answer = np.frombuffer(decision, dtype, count)
    return answer, decision[answer.nbytes :].data
