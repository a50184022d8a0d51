"""The gradient of a plain stack of Linear and ReLU layers, with no PyTorch at all.

A worker wakes with cold caches, and then walking through PyTorch's dispatcher and autograd costs about
as much as the arithmetic. For a stack, the passes are one native call on buffers made once.
recognition.py says which modules are stacks.
"""

import numpy as np
from torch import Tensor

from turncoat.kernels import linear
from turncoat.kernels.batches import Array, BatchArrays
from turncoat.kernels.codec import Factors, Part, Parts
from turncoat.spec.layout import ALIGN, Floats
from turncoat.training.autograd import Encode
from turncoat.training.network import Network
from turncoat.training.recognition import Affine
from turncoat.training.stored import IGNORED


class Stack:
    """Linear layers with a ReLU between each two, for batches of one shape."""

    def __init__(
        self, network: Network, affines: list[Affine], batch_shape: tuple[int, ...], slices: int
    ) -> None:
        self._slices = range(slices)
        rows = batch_shape[0]
        offsets: dict[Tensor, int] = dict(zip(network.parameters, network.offsets, strict=True))
        parts: dict[int, Part] = {offset: parameter.numel() for parameter, offset in offsets.items()}
        x = _buffer(rows, affines[0].weight.shape[1])
        self.batch = BatchArrays(x.reshape(batch_shape), np.zeros(rows, np.int64))
        layers = []
        for weight, bias in affines:
            outputs, inputs = weight.shape
            y, dy, bias_gradient = _buffer(rows, outputs), _buffer(rows, outputs), _buffer(1, outputs)
            bias_offset = None if bias is None else offsets[bias]
            layers.append(linear.Layer(inputs, offsets[weight], bias_offset, y, dy, bias_gradient))
            parts[offsets[weight]] = Factors(dy, x)
            if bias_offset is not None:
                parts[bias_offset] = bias_gradient
            x = y
        self._parts = Parts(list(parts.values()))
        self._layers = linear.Layers(layers, self.batch.x, self.batch.y)

    def take(self, x: Array, y: Array) -> bool:
        """Make this the batch, if it has the right shape and all its labels count."""
        is_alike = x.shape == self.batch.x.shape and y.shape == self.batch.y.shape and y.dtype == np.int64
        if fits := is_alike and IGNORED not in y:
            self.batch.x[:], self.batch.y[:] = x, y
        return fits

    def differentiate(self, model: Floats, encode: Encode) -> float:
        """Encode the gradient on `batch`, and return the loss."""
        loss = self._layers.differentiate(model)
        encode(self._parts, self._slices)
        return loss


def _buffer(rows: int, columns: int) -> Floats:
    """Zeros that start on a cache line."""
    spare = np.zeros(4 * rows * columns + ALIGN, np.uint8)
    start = -spare.ctypes.data % ALIGN
    return spare[start : start + 4 * rows * columns].view(np.float32).reshape(rows, columns)
