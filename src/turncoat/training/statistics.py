"""The running statistics of a module's BatchNorm and InstanceNorm layers, as one vector.

A run keeps that at the end of the model's padding, where no defense or optimizer reaches. An input holds
how its worker's passes changed it, apart from the pieces, and host/aggregation/statistics.py combines them.
"""

from itertools import groupby

import numpy as np
import torch
from torch import Tensor, nn

from turncoat.spec.layout import Floats, Norm

BUFFERS = ("running_mean", "running_var", "num_batches_tracked")


class Statistics:
    def __init__(self, module: nn.Module) -> None:
        """Those of a layer in evaluation mode are frozen, and no part of it."""
        self._places = [
            (layer, name)
            for layer in module.modules()
            if getattr(layer, "track_running_stats", False) and layer.training
            for name, _ in layer.named_buffers(recurse=False)
            if name in BUFFERS
        ]
        self._sizes = [tensor.numel() for tensor in self.tensors()]
        self.size = sum(self._sizes)

    @property
    def norms(self) -> tuple[Norm, ...]:
        return tuple(
            tuple((name, getattr(layer, name).numel()) for _, name in places)
            for layer, places in groupby(self._places, lambda place: place[0])
        )

    def tensors(self) -> list[Tensor]:
        return [getattr(layer, name) for layer, name in self._places]

    def values(self) -> Floats:
        parts = [tensor.detach().reshape(-1).float().numpy() for tensor in self.tensors()]
        return np.concatenate([np.empty(0, np.float32), *parts])

    def load(self, values: Floats) -> None:
        parts = torch.split(torch.from_numpy(values.copy()), self._sizes)
        for tensor, part in zip(self.tensors(), parts, strict=True):
            tensor.detach().copy_(part.view(tensor.shape))

    def within(self, model: Floats) -> Floats:
        """A view of a padded model's."""
        return model[len(model) - self.size :]
