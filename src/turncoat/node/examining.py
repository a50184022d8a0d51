"""All that a host finds out about one input, in a row, while its bytes are in a core's cache."""

import math
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from turncoat.defenses.pieces import Doubles
from turncoat.kernels.codec import check_input
from turncoat.kernels.combine import Block, RoundedPoint
from turncoat.protocol.statements import hash_of
from turncoat.spec.layout import Bytes, Floats, Layout

_ONE_SLOT = np.zeros(1, np.int64)


@dataclass(frozen=True)
class Examined:
    data: Bytes  # where no worker can write
    digest: bytes
    norm: float  # NaN if it is malformed
    from_start: Doubles | None  # each piece's squared distance from the last aggregate


class Examiner:
    """For the inputs on top of one state. Safe on any thread."""

    def __init__(self, layout: Layout, start: Floats | None) -> None:
        """`start` is the last aggregate, if the defense will ask for distances from it."""
        self._layout, self._start = layout, start

    @cached_property
    def _point(self) -> RoundedPoint | None:
        return None if self._start is None else RoundedPoint(self._start.reshape(self._layout.slices, -1))

    def examine(self, source: Bytes, copy: Bytes | None = None) -> Examined:
        """With `copy`, everything is judged from that, so the source may change meanwhile."""
        layout, data, from_start = self._layout, source if copy is None else copy, None
        norm = check_input(layout, source, copy)
        digest = hash_of(data)
        if self._point and not math.isnan(norm):
            block = Block(layout.pieces(data)[:, None], _ONE_SLOT, layout.scales(data)[:, None])
            from_start = block.distances(self._point)[:, 0]
        return Examined(data, digest, norm, from_start)
