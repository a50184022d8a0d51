"""Whether a task's gradients fit in 8 bits.

A piece has one scale, so values far below its largest drown in rounding noise. A median then loses them, and
an adaptive optimizer divides by the noise. A few gradients of the initial model show that. They follow
neither the seed nor the optimizer, defense or attack, so all cells of a comparison get one encoding.
journal/encoding.md has the figures behind the limits.
"""

import math
from collections.abc import Iterable

import numpy as np
from torch import Tensor

from turncoat.spec.layout import Layout
from turncoat.training.network import Network

TRIALS = 4
MOST_DROWNED = 1 / 2  # of the values that have a gradient, which may lie below the noise
DEEP = 1 / 16  # of the noise
MOST_DEEP = 1 / 100  # of one parameter's values, which may lie below that in every batch
MOST_RARE = 0.6  # of one parameter's values with a gradient, which may have it in a single batch
RESIDUE = 2.0**-11  # of the noise: what float32 leaves of a bias's gradient that cancels


def why_not_int8(
    network: Network, batches: Iterable[tuple[Tensor, Tensor]], slices: int, momentum: float
) -> str:
    """Nothing if 8 bits will do."""
    layout = Layout(slices, network.size, statistics=network.statistics.size)
    gradient, squares = np.zeros((2, layout.padded), np.float32)
    counts, largest = np.zeros(layout.padded, np.uint8), np.zeros(slices, np.float32)
    places = [
        slice(at, at + each.numel()) for at, each in zip(network.offsets, network.parameters, strict=True)
    ]
    with np.errstate(all="ignore"):
        for x, y in batches:
            network.loss(x, y).backward()  # type: ignore[no-untyped-call]
            for each, place in zip(network.parameters, places, strict=True):
                gradient[place] = 0 if each.grad is None else each.grad.to_dense().reshape(-1).numpy()
            counts += gradient != 0
            squares += np.square(gradient, out=gradient)
            largest += gradient.reshape(slices, -1).max(axis=1)
        # Rounding at random adds a sixth of a squared step, and a worker's momentum keeps it.
        noise = np.sqrt(largest) / 127 / math.sqrt(6 * (1 - momentum**2))
        sizes = np.sqrt(squares, out=squares)  # in units of the noise, from here on
        sizes.reshape(slices, -1)[noise > 0] /= noise[noise > 0, None]
    names = {each: name for name, each in network.module.named_parameters()}
    for each, place in zip(network.parameters, places, strict=True):
        own, seen = sizes[place], counts[place]
        if not seen.any():
            return f"{names[each]} has no gradient at first, so nothing shows that 8 bits would do"
        if momentum and np.mean(seen == 1) > MOST_RARE * np.mean(seen > 0):
            return f"the gradient of {names[each]} is sparse, and 8 bits would drown its fading momentum"
        share = np.mean((seen == TRIALS) & (own < DEEP) & ((own > RESIDUE) | (each.dim() > 1)))
        if share > MOST_DEEP:
            return f"8 bits would drown {share:.0%} of the gradient of {names[each]} in rounding noise"
    share = np.mean((sizes < 1) & (counts > 0)) / np.mean(counts > 0)
    return f"8 bits would drown {share:.0%} of the gradient in rounding noise" if share > MOST_DROWNED else ""
