"""What a defense may know of a step besides its inputs. None of it tells who attacks."""

from collections.abc import Callable, Collection
from dataclasses import dataclass, field

import numpy as np

from turncoat.defenses.rounding import EXACT, Rounding, Twins
from turncoat.spec.layout import Bytes, Floats
from turncoat.spec.memory import Buffer, Memory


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
    twins: Twins = ()

    @property
    def fine_pairs(self) -> bool:
        """Whether distances between inputs that lie far apart get all their digits."""
        return "rough_far_pairs" not in self.flaws


def with_section(answer: np.ndarray, section: bytes) -> Bytes:
    """A decision and its owner's new section of the memory, as one array for a link to carry."""
    return np.concatenate([answer.reshape(-1).view(np.uint8), np.frombuffer(section, np.uint8)])


def split_section(decision: Bytes, count: int, dtype: type[np.generic]) -> tuple[np.ndarray, Buffer]:
    """Views of the `count` values and the section that `with_section` joined."""
    answer = np.frombuffer(decision, dtype, count)
    return answer, decision[answer.nbytes :].data
