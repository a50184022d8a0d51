"""Measures a run of slices layer by layer. A layer is one parameter, and may end anywhere in a slice."""

from collections.abc import Callable, Sequence

import numpy as np

from turncoat.defenses.pieces import Doubles, add_in_order
from turncoat.kernels.combine import Block
from turncoat.spec.layout import Floats, aligned

Kernel = Callable[[Block, Floats], Doubles]  # gives (slices, rows)


def in_all(kernel: Kernel, point: Floats, block: Block, slices: range) -> Doubles:
    """(rows,), for a `block` that has these slices of the whole `point`."""
    return add_in_order(kernel(block, point[slices.start : slices.stop]))


def by_layers(kernel: Kernel, sizes: Sequence[int], point: Floats, block: Block, slices: range) -> Doubles:
    """Likewise (rows, layers)."""
    width, ends = block.width, np.cumsum(sizes)
    found = np.zeros((block.rows, len(sizes)))
    for position, index in enumerate(slices):
        one, first = block.part(position, 1), index * width
        cuts = np.clip(np.append(0, ends) - first, 0, width)
        for layer in np.flatnonzero(np.diff(cuts)).tolist():
            found[:, layer] += kernel(*_narrowed(one, point[index : index + 1], *cuts[layer : layer + 2]))[0]
    return found


def _narrowed(one: Block, point: Floats, first: int, end: int) -> tuple[Block, Floats]:
    """Of one slice, these columns alone."""
    if end - first == one.width:
        return one, point
    source = one.values if len(one.values) or one.tail is None else one.tail
    values = np.zeros((1, one.rows, aligned(end - first)), source.dtype)
    part = np.zeros((1, values.shape[2]), np.float32)
    values[0, :, : end - first], part[0, : end - first] = source[0, one.slots, first:end], point[0, first:end]
    return Block(values, np.arange(one.rows), one.scales), part
