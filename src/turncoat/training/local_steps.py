"""Local steps, as in FedAvg: a worker takes plain SGD steps on a copy of the model.

Its gradient is (start − end) / (rate · steps). That is the mean of the steps' gradients, and is computed
so, because subtracting two near models would leave few digits.
"""

from collections.abc import Callable

import torch

from turncoat.kernels.combine import scale_and_add
from turncoat.spec.layout import Floats

Gradient = tuple[Floats, float]  # padded, with the loss


def descend(
    gradient_at: Callable[[Floats, int], Gradient], model: Floats, steps: int, rate: float
) -> Gradient:
    """`gradient_at` is given a model and the number of its local step, from 0. The loss is a mean too."""
    gradient, loss = gradient_at(model, 0)
    if steps == 1:
        return gradient, loss
    total, local = gradient, torch.empty(len(model), dtype=torch.float32).numpy()  # which is aligned
    for turn in range(1, steps):
        model = scale_and_add(-rate, gradient, model, local)
        gradient, its_loss = gradient_at(model, turn)
        scale_and_add(1.0, gradient, total, total)
        loss += its_loss
    total /= steps
    return total, loss / steps
