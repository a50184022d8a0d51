"""What a loss divides a batch's sum by, which under class weights is not the number of its labels.

A row's gradient is that of its own term over the divisor. With the same logits and label in that row, the
term is the same in every batch, so its gradient tells the divisors apart. The loss keeps its batch's shape,
since it may read what the pass has left in the model.
"""

import math
from collections.abc import Sequence
from contextlib import suppress

import torch
from torch import Tensor

from turncoat.training.losses import Loss
from turncoat.training.randomness import seeded


def divisor_of(criterion: Loss, logits: Tensor, y: Tensor, anchor: Tensor) -> float:
    """Up to a factor that all batches with this `anchor` label share. NaN if the gradients do not tell."""

    def pulls(labels: Tensor) -> Tensor:
        blank = torch.zeros_like(logits, requires_grad=True)
        with seeded(bytes(32)), torch.enable_grad():
            [gradient] = torch.autograd.grad(criterion(blank.clone(), labels), blank)
        return gradient.square().sum(1).double().sqrt()

    if not y.is_floating_point():
        with suppress(Exception):  # a loss may refuse labels that do not go with its pass
            anchored = pulls(torch.cat([anchor[None], y[1:]]))
            change = 1.0 if y[0] == anchor else float(anchored[1:].sum() / pulls(y.clone())[1:].sum())
            return change / float(anchored[0])
    return math.nan


def mean_of(losses: Sequence[float], labels: Sequence[int], divisors: Sequence[float]) -> float:
    """Of batches: by their divisors if all are known, and else by their numbers of labels."""
    weights = divisors if divisors and all(0 < each < math.inf for each in divisors) else labels
    total = 0.0
    for loss, weight in zip(losses, weights, strict=True):  # `sum` rounds otherwise from Python 3.12 on
        total += weight * loss
    return total / sum(weights)
