"""How the vector is cut into slices and stripes, and how an encoded input lies in memory.

Neither cut depends on the machines. Every slice has the same width,
so the vector is padded with zeros. An encoded input is one scale per piece, any extras, then the pieces.
Its digest covers the extras, and no defense sees them.
"""

from collections.abc import Collection
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from turncoat.spec.schema import DefenseSpec, Encoding, Spec

Bytes = NDArray[np.uint8]
Floats = NDArray[np.float32]
Norm = tuple[tuple[str, int], ...]  # the name and the size of each of one layer's running statistics

ALIGN = 64  # a cache line, and one 512-bit vector of 8-bit values
LARGEST_GROUP = 8
FEW_STRIPES, MAX_STRIPES = 64, 256
SLICES_PER_STRIPE = 16  # beyond a few stripes: each has its own partial sums, which cost time
SHARED_SLICES = 1024  # more would be too narrow beside their scales and fingerprints
WEIGHTED_MEANS = "mean", "centered_clip", "norm_clip"


def slices_for(spec: Spec) -> int:
    """One for each worker. Very many share slices, if an owner need only add up the machines' sums."""
    if spec.origin and spec.origin.slices:
        return spec.origin.slices
    return most_shared(spec) if shares_slices(spec.defense) else spec.workers


def shares_slices(table: DefenseSpec) -> bool:
    is_summed = table.name in WEIGHTED_MEANS and not (table.file or table.settings.get("before"))
    return is_summed and (table.scope != "slice" or table.name == "mean")


def most_shared(spec: Spec) -> int:
    """The fewest slices that any defense leaves its run."""
    return spec.workers if "slice_for_each" in spec.flaws else min(spec.workers, SHARED_SLICES)


def stripes_for(workers: int) -> int:
    """For a new run. It can use as many machines, and keeps the number, which fixes the order of its sums."""
    return min(MAX_STRIPES, max(FEW_STRIPES, workers // SLICES_PER_STRIPE))


def group_for(workers: int, flaws: Collection[str]) -> int:
    """Machines get whole groups, so there are as many as there can be machines."""
    return 0 if "term_sums" in flaws else min(LARGEST_GROUP, max(1, workers // FEW_STRIPES))


def aligned(count: int, to: int = ALIGN) -> int:
    return -(-count // to) * to


@dataclass(frozen=True)
class Layout:
    slices: int
    size: int  # parameters, without padding
    encoding: Encoding = "int8"
    most_stripes: int = FEW_STRIPES
    statistics: int = 0  # running ones, which lie at the end of a model's padding
    group: int = 1  # workers, by id, whose sum is rounded as one. 0 in a run of arithmetic version 1
    slots: int = 0  # vectors that a worker's own step keeps
    norms: tuple[Norm, ...] = field(default=(), compare=False)  # none under the flaw `median_statistics`
    attackers: int = field(default=0, compare=False)  # reports in doubt, under `doubted_statistics`
    sharers: int = field(default=0, compare=False)  # the workers, if they are more than the slices

    @property
    def workers(self) -> int:
        return max(self.sharers, self.slices)

    @cached_property
    def width(self) -> int:
        return aligned(-(-(self.size + self.statistics) // self.slices))

    @cached_property
    def filled(self) -> int:
        """The slices that hold a parameter. They come first."""
        return -(-self.size // self.width)

    @cached_property
    def padded(self) -> int:
        return self.slices * self.width

    @cached_property
    def stripes(self) -> int:
        return min(self.slices, self.most_stripes)

    @cached_property
    def dtype(self) -> np.dtype[Any]:
        return np.dtype(self.encoding)

    @cached_property
    def extras_at(self) -> int:
        return aligned(4 * self.slices)

    @cached_property
    def scales_bytes(self) -> int:
        """With the extras."""
        return self.extras_at + aligned(4 * (self._reported + self.slots * self.size))

    @property
    def reports_end(self) -> int:
        return self.extras_at + 4 * self._reported

    @property
    def _reported(self) -> int:
        return self.statistics and 1 + self.statistics

    @cached_property
    def input_bytes(self) -> int:
        return self.scales_bytes + self.padded * self.dtype.itemsize

    def slices_of(self, first_stripe: int, end_stripe: int) -> range:
        """The slices of a run of stripes."""
        return range(first_stripe * self.slices // self.stripes, end_stripe * self.slices // self.stripes)

    def stripes_in(self, slices: range) -> list[range]:
        """`slices`, cut at the borders of stripes."""
        parts = (range(max(s.start, slices.start), min(s.stop, slices.stop)) for s in self._all_stripes)
        return [part for part in parts if part]

    @cached_property
    def _all_stripes(self) -> list[range]:
        return [self.slices_of(stripe, stripe + 1) for stripe in range(self.stripes)]

    def scales(self, inputs: Bytes) -> Floats:
        """The scales of one encoded input, or of several along leading axes: (..., slices)."""
        return inputs[..., : 4 * self.slices].view(np.float32)

    def extras(self, data: Bytes) -> Floats:
        return data[self.extras_at : self.scales_bytes].view(np.float32)

    def report(self, data: Bytes) -> Floats:
        """A 1 and then the change of each running statistic. Anything but that 1 means no report."""
        return self.extras(data)[: self._reported]

    def kept(self, data: Bytes) -> Floats:
        """(slots, size): what the worker remembers after this input."""
        return self.extras(data)[self._reported :][: self.slots * self.size].reshape(self.slots, self.size)

    def pieces(self, inputs: Bytes) -> NDArray[Any]:
        """The pieces of one encoded input, or of several along leading axes: (..., slices, width)."""
        values = inputs[..., self.scales_bytes : self.input_bytes].view(self.dtype)
        return values.reshape(*inputs.shape[:-1], self.slices, self.width)


def layout_of(
    spec: Spec, size: int, most_stripes: int = FEW_STRIPES, statistics: int = 0, norms: tuple[Norm, ...] = ()
) -> Layout:
    """Of 8 bits, while the encoding is not chosen."""
    encoding = "int8" if spec.exchange.encoding == "auto" else spec.exchange.encoding
    group = group_for(spec.workers, spec.flaws)
    named = {worker for table in spec.attack for worker in table.ids or ()}
    others = sum(table.count or int((table.share or 0) * spec.workers + 0.5) for table in spec.attack)
    slots, attackers = spec.worker.slots, (len(named) + others) * ("doubted_statistics" in spec.flaws)
    return Layout(
        slices_for(spec),
        size,
        encoding,
        most_stripes,
        statistics,
        group,
        slots,
        norms,
        attackers,
        spec.workers,
    )


def layout_in(step: int, layout: Layout, spec: Spec) -> Layout:
    """For `next_statistics`. No report is doubted in a step in which no attack changes examples."""
    tables = (each for each in spec.attack if each.file or each.name in ("label_flip", "backdoor"))
    is_poisoned = any(each.from_step <= step <= (each.to_step or step) for each in tables)
    return layout if is_poisoned or not layout.norms else replace(layout, attackers=0)
