"""What a defense says of the workers whom it suspects. It decides nothing."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from turncoat.defenses.pieces import Doubles, Pieces, Scope


class Suspicion(NamedTuple):
    workers: NDArray[np.int64]  # those whose inputs reached the rule
    scores: Doubles | None  # higher is more suspect
    flagged: NDArray[np.bool_] | None

    def with_blanks(self, has_dropped: bool) -> "Suspicion":
        """With room for what a first stage says, where the rule gives no scores or no flags."""
        count = len(self.workers)
        scores = np.full(count, np.nan) if self.scores is None and has_dropped else self.scores
        return Suspicion(
            self.workers, scores, np.zeros(count, np.bool_) if self.flagged is None else self.flagged
        )

    def among(self, workers: NDArray[np.int64]) -> "Suspicion":
        """Of these workers, of whom a first stage has dropped the others. Those are the most suspect."""
        reached = np.isin(workers, self.workers)

        def filled(values: NDArray[Any], dropped: float) -> NDArray[Any]:
            everyone = np.full(len(workers), dropped, values.dtype)
            everyone[reached] = values
            return everyone

        return Suspicion(
            workers,
            None if self.scores is None else filled(self.scores, np.inf),
            None if self.flagged is None else filled(self.flagged, True),
        )


class Report:
    """A defense's `report`. Its `figures` are the scores and the flags, each all NaN until it is given."""

    def __init__(self, inputs: int) -> None:
        self.figures = np.full((2, inputs), np.nan)

    def __call__(self, scores: Any = None, flagged: Any = None) -> None:
        shape = self.figures.shape[1:]
        if scores is not None:
            if (given := np.asarray(scores, np.float64)).shape != shape or np.isnan(given).any():
                raise ValueError(f"`scores` are {shape[0]} numbers, none of them NaN")
            self.figures[0] = given
        if flagged is not None:
            if (marks := np.asarray(flagged)).shape != shape or marks.dtype != np.bool_:
                raise ValueError(f"`flagged` is a mask of {shape[0]} booleans")
            self.figures[1] = marks


def suspected(
    pieces: Pieces, scope: Scope, scores: Doubles | None, flagged: NDArray[np.bool_] | None
) -> Suspicion | None:
    """A built-in rule's report. Slice by slice it decides nothing about a whole input.

    Its scores keep the digits of float32, in which they take half the disk.
    """
    if scope != "whole":
        return None
    with np.errstate(over="ignore", under="ignore"):
        rounded = None if scores is None else scores.ravel().astype(np.float32).astype(np.float64)
    return Suspicion(pieces.workers, rounded, None if flagged is None else flagged.ravel())


def suspected_by_weight(pieces: Pieces, weights: Doubles) -> Suspicion | None:
    return suspected(pieces, "whole", 0 - weights, weights == 0)


def suspicion_of(workers: NDArray[np.int64], figures: Doubles) -> Suspicion | None:
    scores, flags = (None if np.isnan(each).any() else each for each in figures.reshape(2, -1))
    if scores is None and flags is None:
        return None
    return Suspicion(workers, scores, None if flags is None else flags != 0)
