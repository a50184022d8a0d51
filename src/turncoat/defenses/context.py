"""What a defense may know of a step besides its inputs. None of it tells who attacks."""

from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field, replace
from typing import NoReturn

import numpy as np
from numpy.typing import NDArray

from turncoat.defenses.rounding import EXACT, Rounding, Twins
from turncoat.spec.errors import PluginError
from turncoat.spec.layout import Bytes, Floats
from turncoat.spec.memory import Buffer, Memory
from turncoat.spec.schema import MAX_WORKERS


def _not_given(*_: object) -> NoReturn:
    raise PluginError("The defense asks for something of the model or the root set that is not known here.")


@dataclass(frozen=True)
class Context:
    """An owner is told every decision on whole vectors, so it needs the step alone."""

    step: int = 1
    memory: Memory = field(default_factory=dict)  # as the step before left it
    root: Callable[[], Floats] = _not_given  # the padded gradient on the root set
    rounding: Rounding = EXACT  # of weighted sums. `combine` sets it
    flaws: Collection[str] = ()  # the spec's. `combine` sets them
    seed: bytes | int = 0  # for what a plug-in draws. `combine` sets it
    reach: float = 1.0  # a worker's own model is the run's less so many times its input. `combine` sets it
    has_true_slices: bool = True  # not so an attack's tries, whose numbers depend on the host
    only_adds: bool = False  # what follows this stage measures and adds whole vectors, and does no more
    twins: Twins = ()
    start: Floats | None = None  # all slices of it, if they are at hand
    model: Callable[[], Floats] = _not_given  # perhaps padded
    sizes: Callable[[], Sequence[int]] = _not_given  # of its parameters
    examples: Callable[[], NDArray[np.int64]] = _not_given  # by their ids
    root_loss: Callable[[Floats], float] = _not_given  # of parameters

    def with_stand_ins(self, size: int) -> "Context":
        """For vectors that are not the run's. The loss is the linear one that has the root's gradient."""

        def root_loss(parameters: Floats) -> float:
            root = self.root()[: len(parameters)]
            return float(np.multiply(root, parameters, dtype=np.float64).cumsum()[-1])

        model, examples = np.zeros(size, np.float32), np.ones(MAX_WORKERS, np.int64)
        made_up = replace(self, start=None, model=model.copy, sizes=[size].copy, examples=examples.copy)
        return replace(made_up, root_loss=root_loss)

    @property
    def fine_pairs(self) -> bool:
        """Whether distances between inputs that lie far apart get all their digits."""
        return "rough_far_pairs" not in self.flaws


def with_section(*answers: np.ndarray, section: bytes) -> Bytes:
    """A decision and its owner's new section of the memory, as one array for a link to carry."""
    return np.concatenate(
        [*(each.reshape(-1).view(np.uint8) for each in answers), np.frombuffer(section, np.uint8)]
    )


def split_section(decision: Bytes, count: int, dtype: type[np.generic]) -> tuple[np.ndarray, Buffer]:
    """Views of the `count` values and the section that `with_section` joined."""
    answer = np.frombuffer(decision, dtype, count)
    return answer, decision[answer.nbytes :].data
