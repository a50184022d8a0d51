"""A linear layer and its loss at small batches, with the same bits on every processor.

The functions take spans, because their callers run so often that they keep them. Matrices are
contiguous float32, and `weight` is (outputs, inputs). c/linear.h says what each computes.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from turncoat.kernels.buffers import NO_SPAN, Malformed, Span, call, span, with_end
from turncoat.kernels.isa import native
from turncoat.spec.layout import Floats

ffi, lib = native("linear")


def span_at(address: int, count: int) -> Span:
    """Of so many values, which it does not keep alive."""
    start = ffi.cast("float *", address)
    return start, start + count


def forward(
    x: Span, weight: Span, bias: Span, y: Span, shape: tuple[int, int, int], relu: bool = False
) -> None:
    """`shape` is (rows, inputs, outputs)."""
    call(lib.forward, *x, *weight, *bias, *y, *shape, relu)


def backward(
    dy: Span, weight: Span, dx: Span, shape: tuple[int, int, int], relu_output: Span = NO_SPAN
) -> None:
    call(lib.backward, *dy, *weight, *relu_output, *dx, *shape)


class Layer(NamedTuple):
    inputs: int
    weight: int  # its place in the model
    bias: int | None
    y: Floats  # (rows, outputs)
    dy: Floats
    bias_gradient: Floats


class Layers:
    """Linear layers with a ReLU between each two, on the batch that `x` and `labels` hold at each call."""

    def __init__(self, layers: Sequence[Layer], x: Floats, labels: NDArray[np.int64]) -> None:
        self._layers, self._loss = layers, ffi.new("double[1]")
        table = ffi.new("Layer[]", len(layers))
        for entry, layer in zip(table, layers, strict=True):
            entry.inputs, entry.outputs = layer.inputs, layer.y.shape[1]
            entry.weight, entry.bias = layer.weight, -1 if layer.bias is None else layer.bias
            (entry.y, entry.y_end), (entry.dy, entry.dy_end) = span(layer.y), span(layer.dy)
            entry.bias_gradient, entry.bias_gradient_end = span(layer.bias_gradient)
        self._table = *with_end(table), len(layers)
        self._rest = *span(x), *span(labels), len(labels), *with_end(self._loss)

    def differentiate(self, model: Floats) -> float:
        """Fill the layers' arrays, and return the loss."""
        try:
            call(lib.differentiate_stack, *self._table, *span(model), *self._rest)
        except Malformed:
            highest = self._layers[-1].y.shape[1] - 1
            raise ValueError(f"labels must be int64 values from 0 to {highest}") from None
        loss: float = self._loss[0]
        return loss
