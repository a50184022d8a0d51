"""FLAME (Nguyen et al., 2022): keep the majority's cluster, clip it to the median length, and add noise.

The paper clusters the workers' models by HDBSCAN on cosine distances, with `min_samples` 1 and clusters of
more than half of them. Only one such cluster can exist. Its members are those that single linkage has joined
at the distance at which it first has that size.
"""

from typing import Annotated, ClassVar, Literal

import numpy as np
from msgspec import Meta
from numpy.typing import NDArray

from turncoat.defenses.context import Context
from turncoat.defenses.inputs import Inputs
from turncoat.defenses.pieces import Doubles, over
from turncoat.defenses.rule import median_of, shortening
from turncoat.defenses.rules.on_inputs import Given, OnInputs
from turncoat.kernels.measures import multiply
from turncoat.spec.layout import Floats
from turncoat.spec.seeds import generator

FAR_RATIO = 16  # of two models' lengths


class Flame(OnInputs, frozen=True):
    wanted: ClassVar[frozenset[str]] = frozenset({"model"})

    noise: Annotated[float, Meta(ge=0, le=1)] = 0.001
    between: Literal["models", "inputs"] = "models"

    def defend(self, inputs: Inputs, given: Given) -> Floats:
        lengths = np.sqrt(squares := inputs.distances())[None]
        model = given.context.model()[: given.layout.size]
        if self.between == "models" and model.any():
            kept = majority(_between_models(inputs, squares, model, given.context))
        else:
            kept = majority(1 - inputs.cosines())
        radius = median_of(lengths)
        given.report(flagged=~kept)
        mean = inputs.sum(kept * shortening(lengths, radius)[0] / np.count_nonzero(kept))
        if self.noise:
            random = generator(given.context.seed, "flame", given.context.step)
            mean += np.float32(self.noise * radius[0]) * random.standard_normal(len(mean), np.float32)
        return mean


def _between_models(inputs: Inputs, squares: Doubles, model: Floats, context: Context) -> Doubles:
    """1 − cos between all of model − reach · input.

    Models of like lengths point nearly one way, so a cosine would have no digit left, and their distance is
    used. That of unlike ones holds little but their lengths, so those need the cosine.
    """
    wide, reach, products = model.astype(np.float64), context.reach, inputs.products(model)
    square, growth = multiply(wide[None], wide)[0], reach * (reach * squares - 2 * products)
    lengths = np.sqrt(np.maximum(0, square + growth))
    along = over(growth[:, None] - growth, lengths[:, None] + lengths)
    areas = 2 * np.outer(lengths, lengths)
    gaps = over(reach * reach * inputs.pair_distances() - along * along, areas)
    is_far = lengths[:, None] > FAR_RATIO * lengths
    if is_far.any() and "cancelled_cosines" not in context.flaws:
        moves = reach * np.sqrt(squares)
        inner = square - reach * (products[:, None] + products) + np.outer(moves, moves) * inputs.cosines()
        gaps = np.where(is_far | is_far.T, 1 - over(2 * inner, areas), gaps)
    return np.where(areas > 0, gaps, 1)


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
