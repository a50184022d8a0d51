"""Whether a model has been left useless. It then has no backdoor either, which is no merit of its defense."""

import math
from contextlib import suppress
from pathlib import Path

import numpy as np

from turncoat.results.files import Summary
from turncoat.training.stored import map_array, read_description

STANDARD_ERRORS = 2  # by which luck may beat the commonest label
LOSS_FACTOR = 10  # times the loss of an even guess


def is_wrecked(summary: Summary, bundle: Path) -> bool:
    """It does no better than to answer the commonest label, or is mostly wrong and far too sure."""
    if summary.accuracy is None:
        return False
    with suppress(OSError, ValueError):  # a copy for reports may lack the data
        labels = map_array(bundle, "test_y")
        counts = np.unique(labels[labels >= 0], return_counts=True)[1]
        guess = counts.max() / counts.sum()
        luck = STANDARD_ERRORS * math.sqrt(guess * (1 - guess) / counts.sum())
        most = LOSS_FACTOR * math.log(read_description(bundle).form.classes)
        is_too_sure = summary.loss is None or summary.loss > most
        halfway = (1 - guess) / 2
        return bool(summary.accuracy <= guess + (halfway if is_too_sure else min(luck, halfway)))
    return False
