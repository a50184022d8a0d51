"""Replacing the inputs by means of them: of random buckets, or of each one's nearest neighbours."""

import math
from functools import partial
from typing import ClassVar

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from turncoat.defenses.context import Context
from turncoat.defenses.local import LocalPieces
from turncoat.defenses.neighbours import Distances, decide_on_neighbours, drown_cut, nearest
from turncoat.defenses.pieces import Doubles, Scope
from turncoat.defenses.rule import Honest, Stage, Staged
from turncoat.defenses.store import Store
from turncoat.defenses.unmade_means import UnmadeMeans, pulled_to_members, spreads_of
from turncoat.kernels.combine import pack_buckets, pack_subsets
from turncoat.spec.layout import Floats
from turncoat.spec.schema import Positive


class Bucketing(Stage, frozen=True):
    """Means of random buckets (Karimireddy, He and Jaggi, 2022). A shorter last one counts alike.

    The shuffle is drawn from a hash of the inputs' norms: it is new at every step, and whoever has
    the inputs can repeat it.
    """

    copies: ClassVar[bool] = True

    size: Positive = 2
    shuffle: bool = True

    def outputs(self, inputs: int) -> int:
        return -(-inputs // self.size)

    def apply(
        self, pieces: LocalPieces, start: Floats, f: int, scope: Scope, context: Context, store: Store | None
    ) -> Staged:
        buckets = pieces.decide_on_distances(scope, lambda: None, self._buckets)
        sizes = np.bincount(buckets[0])

        def pull(weights: Doubles) -> Doubles:
            return np.take_along_axis(weights / sizes, buckets, axis=1)

        return Staged(pieces.mixed(pack_buckets(buckets, len(sizes)), store), pull)

    def _buckets(self, norms: Doubles) -> NDArray[np.int64]:
        """Each input's bucket, for each row of norms."""
        inputs = norms.shape[1]
        places = np.broadcast_to(np.arange(inputs), norms.shape)
        if self.shuffle:
            keys = [np.frombuffer(blake3(row.tobytes()).digest(length=8 * inputs), "<u8") for row in norms]
            places = np.argsort(np.argsort(keys, kind="stable"))
        return places // min(self.size, inputs)

    def bound(self, honest: Honest, f: int) -> tuple[Doubles, Doubles]:
        """For the worst shuffle, in which each bad input spoils a bucket of its own."""
        clean = self.outputs(honest.inputs) - honest.bad
        smallest = honest.inputs % self.size or self.size
        reach = honest.times(math.sqrt(honest.count / (smallest * clean)) if clean > 0 else math.inf)
        return reach, reach


class NearestNeighbourMixing(Stage, frozen=True):
    """Each input becomes the mean of its m − f nearest, itself included (Allouah et al., 2023)."""

    prefers_whole: ClassVar[bool] = True
    copies: ClassVar[bool] = True

    def apply(
        self, pieces: LocalPieces, start: Floats, f: int, scope: Scope, context: Context, store: Store | None
    ) -> Staged:
        count, may_stay_unmade = len(pieces) - f, context.only_adds and not pieces.block.is_float

        def choose(distances: Distances) -> NDArray[np.uint32]:
            """With each subset's spread in two more words."""
            marks = nearest(distances, count)[0]
            spreads = spreads_of(distances, marks) if may_stay_unmade else np.full(len(marks), np.nan)
            return np.vstack((pack_subsets(marks), spreads.view(np.uint32).reshape(-1, 2).T))

        decision = decide_on_neighbours(pieces, scope, context, partial(drown_cut, count), choose)
        subsets, spreads = decision[:, :-2], decision[0, -2:].T.ravel().view(np.float64)

        def pull(weights: Doubles) -> Doubles:
            slices = range(max(len(weights), len(subsets)))
            return np.stack(
                [
                    pulled_to_members(subsets[k % len(subsets)], weights[k % len(weights)] / count)
                    for k in slices
                ]
            )

        if not np.isnan(spreads).any():
            return Staged(UnmadeMeans(pieces, subsets[0], spreads), pull)
        mixed = pieces.mixed(subsets, store)
        mixed.workers = pieces.workers
        return Staged(mixed, pull)

    def bound(self, honest: Honest, f: int) -> tuple[Doubles, Doubles]:
        """A bad input gets into an honest one's mean only by being nearer than the one it displaces."""
        count = honest.inputs - f
        reach = honest.times(math.sqrt(8 * honest.bad * honest.count) / count + honest.subset_factor(count))
        return reach, reach
