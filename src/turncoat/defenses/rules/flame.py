"""FLAME (Nguyen et al., 2022): keep the majority's cluster, clip it to the median length, and add noise.

The paper clusters by HDBSCAN on cosine distances, with `min_samples` 1 and clusters of more than half the
inputs. Only one such cluster can exist. Its members are those that single linkage has joined at the distance
at which it first has that size.
"""

from typing import Annotated

import numpy as np
from msgspec import Meta
from numpy.typing import NDArray

from turncoat.defenses.inputs import Inputs
from turncoat.defenses.pieces import Doubles
from turncoat.defenses.rule import median_of, shortening
from turncoat.defenses.rules.on_inputs import Given, OnInputs
from turncoat.spec.layout import Floats
from turncoat.spec.seeds import generator


class Flame(OnInputs, frozen=True):
    noise: Annotated[float, Meta(ge=0, le=1)] = 0.001

    def defend(self, inputs: Inputs, given: Given) -> Floats:
        kept, lengths = majority(1 - inputs.cosines()), np.sqrt(inputs.distances())[None]
        radius = median_of(lengths)
        given.report(flagged=~kept)
        mean = inputs.sum(kept * shortening(lengths, radius)[0] / np.count_nonzero(kept))
        if self.noise:
            random = generator(given.context.seed, "flame", given.context.step)
            mean += np.float32(self.noise * radius[0]) * random.standard_normal(len(mean), np.float32)
        return mean


def majority(distances: Doubles) -> NDArray[np.bool_]:
    """The members of that cluster."""
    count = len(distances)
    labels, level = np.arange(count), np.inf
    for length, one, other in sorted(_spanning_tree(distances)):
        if length > level:
            break
        labels[labels == labels[other]] = labels[one]
        if 2 * np.count_nonzero(labels == labels[one]) > count:
            level = length
    return np.asarray(labels == np.bincount(labels).argmax())


def _spanning_tree(distances: Doubles) -> list[tuple[float, int, int]]:
    """The edges of a shortest one, by Prim's algorithm."""
    reach, source = distances[0].copy(), np.zeros(len(distances), np.int64)
    is_outside, edges = np.arange(len(distances)) > 0, []
    while is_outside.any():
        new = int(np.where(is_outside, reach, np.inf).argmin())
        edges.append((float(reach[new]), int(source[new]), new))
        is_outside[new], is_nearer = False, distances[new] < reach
        reach[is_nearer], source[is_nearer] = distances[new, is_nearer], new
    return edges
