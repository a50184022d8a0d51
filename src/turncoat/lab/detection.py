"""How well a defense's suspicions match the truth, which only the lab knows."""

from collections.abc import Collection
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from turncoat.defenses.suspicion import Suspicion


class Detection(NamedTuple):
    """Among a step's admitted inputs. A figure is None where those do not define it."""

    tpr: float | None = None
    fpr: float | None = None
    auc: float | None = None


def detection_of(suspicion: Suspicion | None, positives: Collection[int]) -> Detection:
    if suspicion is None:
        return Detection()
    workers, scores, flagged = suspicion
    is_positive = np.isin(workers, list(positives))
    return Detection(
        None if flagged is None else _share(flagged[is_positive]),
        None if flagged is None else _share(flagged[~is_positive]),
        None if scores is None or np.isnan(scores).any() else _auc(scores[is_positive], scores[~is_positive]),
    )


def _share(marks: NDArray[np.bool_]) -> float | None:
    return int(np.count_nonzero(marks)) / len(marks) if len(marks) else None


def _auc(positive: NDArray[np.float64], negative: NDArray[np.float64]) -> float | None:
    """The share of pairs in which the positive has the higher score. A tie counts half."""
    ordered, pairs = np.sort(negative), len(positive) * len(negative)
    halves = ordered.searchsorted(positive, "left") + ordered.searchsorted(positive, "right")
    return int(halves.sum()) / (2 * pairs) if pairs else None
